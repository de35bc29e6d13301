package cli

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset"
)

type historyCommand struct {
	Show   historyShowCommand   `cmd:"" default:"withargs" help:"List the commits under a prefix, or those of a key in an archive, newest first (the default)."`
	Mark   historyMarkCommand   `cmd:"" help:"Keep the last 20 versions of a prefix, however old. apply does this by itself."`
	Unmark historyUnmarkCommand `cmd:"" help:"Stop keeping versions of a prefix, and delete those kept."`
	Marks  historyMarksCommand  `cmd:"" help:"List the prefixes whose versions are kept."`
}

type historyShowCommand struct {
	keyHistoryFlags
	Prefix  string `placeholder:"PREFIX" help:"Key prefix (default: every key)."`
	Limit   uint   `short:"n" default:"20" help:"Number of commits to list. With --archive, 0 lists all."`
	Applied bool   `help:"List only the kept versions from apply and rollback, and not the other writes between them."`
	clientFlags
}

func (*historyShowCommand) Help() string {
	return `Each index is a target for 'epilog rollback'.

Examples:

	epilog history --prefix routes/
	epilog history --prefix routes/ --applied
	epilog history --prefix routes/ --limit 100 --json
	epilog history block/192.0.2.1 --archive s3://epilog/production --since 7d --values`
}

func (c *historyShowCommand) Run(ctx context.Context, streams *console) error {
	if c.keyHistoryFlags != (keyHistoryFlags{}) {
		return c.showKeyHistory(ctx, streams)
	}
	connection, err := c.connect(ctx, streams)
	if err != nil {
		return err
	}
	history, err := c.fetchHistory(ctx, connection)
	if err != nil {
		return err
	}
	buildRow := func(entry client.HistoryEntry) []any {
		author, changes := describeAuthor(&entry.Commit), summarizeChanges(&entry)
		for _, event := range entry.Overlays {
			changes = strings.TrimPrefix(changes+"; ", "; ") + describeOverlayEvent(event)
		}
		return []any{entry.Index, formatTime(entry.Time), author, entry.Tag, changes, entry.Message}
	}
	err = printTable(streams, c.outputFlags, history.Entries, "INDEX TIME AUTHOR TAG CHANGES MESSAGE", buildRow)
	if history.CompactedIndex != 0 {
		streams.printNotice("The log up to index %d is no longer retained. Up to that index, only the kept "+
			"versions of rule sets are listed, and other changes are no longer known.", history.CompactedIndex)
	}
	return err
}

func (c *historyShowCommand) fetchHistory(ctx context.Context, connection *client.Client) (client.History, error) {
	limit := int(min(c.Limit, math.MaxInt32))
	if !c.Applied {
		return ruleset.ListHistory(ctx, connection, c.Prefix, limit, client.WithDeletedCounts())
	}
	ruleSet, err := connection.GetRuleSet(ctx, c.Prefix)
	if err == nil && len(ruleSet.Versions) == 0 {
		err = newExitError(exitNotFound,
			"prefix %q has no applied version; `epilog history marks` lists those that do", c.Prefix)
	}
	return client.History{Entries: ruleSet.Versions[:min(limit, len(ruleSet.Versions))]}, err
}

// describeOverlayEvent omits the reason of an abort, which is long, and usually the message of the commit.
func describeOverlayEvent(event client.OverlayEvent) string {
	detail, _, _ := strings.Cut(event.Detail, " reason=")
	return fmt.Sprintf("%s %.60s %.200s", event.Action, event.Prefix, detail)
}

// summarizeChanges names the key of a single change, and counts those of a larger commit.
func summarizeChanges(entry *client.HistoryEntry) string {
	counts := []int{entry.PutCount, entry.DeleteCount, entry.DeleteRangeCount}
	var suffix string
	if len(entry.DeletedRanges) == 1 && entry.DeletedRanges[0].KeyCount != nil {
		suffix = " (" + english.Plural(*entry.DeletedRanges[0].KeyCount, "key", "") + ")"
	}
	var parts []string
	for i, kind := range []string{"put", "delete", "range delete"} {
		if counts[i] == 1 && counts[0]+counts[1]+counts[2] == 1 && len(entry.Keys) == 1 {
			return fmt.Sprintf("%s %.60s", kind, entry.Keys[0]) + suffix
		}
		if counts[i] > 0 {
			parts = append(parts, english.Plural(counts[i], kind, ""))
		}
	}
	return strings.Join(parts, ", ") + suffix
}

type historyMarkCommand struct {
	policyFlags
	messageFlags
}

func (*historyMarkCommand) Help() string { return "Example:\n\n\tepilog history mark --prefix limits/" }

func (c *historyMarkCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	index, err := connection.MarkVersioned(ctx, c.Prefix, c.withMessage())
	return c.reportWrite(streams, index, err)
}

type historyUnmarkCommand struct {
	policyFlags
	messageFlags
	confirmFlags
}

func (*historyUnmarkCommand) Help() string {
	return "Example:\n\n\tepilog history unmark --prefix limits/"
}

func (c *historyUnmarkCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if err := c.confirm(ctx, streams, fmt.Sprintf("delete the kept versions of prefix %q", c.Prefix)); err != nil {
		return err
	}
	index, err := connection.UnmarkVersioned(ctx, c.Prefix, c.withMessage())
	return c.reportWrite(streams, index, err)
}

type historyMarksCommand struct{ clientFlags }

func (*historyMarksCommand) Help() string { return "Example:\n\n\tepilog history marks" }

func (c *historyMarksCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	marks, err := connection.ListVersioned(ctx)
	if err != nil {
		return err
	}
	return printTable(streams, c.outputFlags, marks, "PREFIX", func(mark client.VersionedPrefix) []any {
		return []any{strconv.Quote(mark.Prefix)}
	})
}
