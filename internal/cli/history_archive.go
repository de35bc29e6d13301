package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/archive"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxArchiveLag is far above the lag of a running archiver.
const maxArchiveLag = time.Minute

type keyHistoryFlags struct {
	Key     string   `arg:"" optional:"" help:"Key whose changes to list. It needs --archive."`
	Archive string   `group:"Archive:" placeholder:"LOCATION" help:"Output of 'epilog archive' to search. No node is asked."`
	Since   pastTime `group:"Archive:" placeholder:"AGE" help:"List only changes since this long ago (7d, 12h) or since this date (2027-01-31)."`
	Values  bool     `group:"Archive:" help:"Also print the value of each put."`
}

// keyChange is an archive.Change in JSON. A value that is not UTF-8 is in ValueBase64.
type keyChange struct {
	Index       uint64            `json:"index"`
	Time        time.Time         `json:"time"`
	Author      string            `json:"author"`
	Override    bool              `json:"override,omitzero"`
	Message     string            `json:"message,omitzero"`
	Action      archive.Action    `json:"action"`
	Range       string            `json:"range,omitzero"`
	Overlay     string            `json:"overlay,omitzero"`
	Selectors   []system.Selector `json:"selectors,omitzero"`
	ExpiresAt   time.Time         `json:"expires_at,omitzero"`
	Value       *string           `json:"value,omitzero"`
	ValueBase64 []byte            `json:"value_base64,omitzero"`
}

func (c *historyShowCommand) showKeyHistory(ctx context.Context, streams *console) error {
	if c.Key == "" || c.Archive == "" || c.Prefix != "" || c.Applied {
		return newExitError(exitUsage, "pass either a key and --archive, with --since and --values, or --prefix and "+
			"--applied, which list what the cluster still has")
	}
	source, err := openArchive(c.Archive)
	if err != nil {
		return err
	}
	history, err := source.FindChanges(ctx, archive.Query{
		Key: []byte(c.Key), Since: time.Time(c.Since), Limit: int(min(c.Limit, math.MaxInt32)), NeedsValues: c.Values,
	})
	if err != nil {
		return err
	}
	defer c.reportCoverage(streams, history)
	output, printChanges := bufio.NewWriter(streams.stdout), c.printKeyTable
	if c.JSON {
		printChanges = printKeyChangesJSON
	}
	err = printChanges(ctx, output, history)
	return cmp.Or(err, output.Flush())
}

// printKeyChangesJSON holds one value at a time, as printKeyTable does. Flush reports a failed write of either.
func printKeyChangesJSON(ctx context.Context, output *bufio.Writer, history *archive.History) error {
	_ = output.WriteByte('[')
	for i := range history.Changes {
		value, err := history.ReadValue(ctx, &history.Changes[i])
		if err != nil {
			return err
		} else if i > 0 {
			_ = output.WriteByte(',')
		}
		encoded := apitypes.Marshal(convertChange(&history.Changes[i], value))
		if _, err := output.Write(terminal.EscapeJSON(encoded)); err != nil {
			return err
		}
	}
	_, err := output.WriteString("]\n")
	return err
}

// printKeyTable aligns the columns with an empty cell for each value, and then prints the value in its place.
func (c *historyShowCommand) printKeyTable(ctx context.Context, output *bufio.Writer, history *archive.History) error {
	header := []string{"INDEX", "TIME", "AUTHOR", "CHANGE", "MESSAGE", "VALUE"}
	if !c.Values {
		header = header[:len(header)-1]
	}
	var aligned strings.Builder
	table := terminal.NewTable(&aligned, header...)
	for _, change := range history.Changes {
		author := describeAuthor(&client.Commit{Author: change.Author, Override: change.Override})
		row := []any{change.Index, formatTime(change.Time), author, describeKeyChange(&change), change.Message, ""}
		table.AddRow(row[:len(header)]...)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	lines := strings.Split(aligned.String(), "\n")
	fmt.Fprintln(output, lines[0])
	for i := range history.Changes {
		value, err := history.ReadValue(ctx, &history.Changes[i])
		if err != nil {
			return err
		}
		line := lines[i+1]
		if value != nil {
			line = strings.TrimSuffix(line, "-") + cmp.Or(terminal.Escape(string(value)), `""`)
		}
		if _, err := output.WriteString(line + "\n"); err != nil {
			return err
		}
	}
	return nil
}

func convertChange(change *archive.Change, value []byte) keyChange {
	converted := keyChange{
		Index: change.Index, Time: change.Time, Author: change.Author, Override: change.Override,
		Message: change.Message, Action: change.Action, Overlay: change.Overlay, Selectors: change.Selectors,
		ExpiresAt: change.ExpiresAt,
	}
	if change.Action == archive.ActionDeleteRange {
		converted.Range = describeDeletedRange(change.Range)
	}
	if !utf8.Valid(value) {
		converted.ValueBase64 = value
	} else if value != nil {
		converted.Value = new(string(value))
	}
	return converted
}

func describeDeletedRange(keys kv.Range) string {
	if string(kv.PrefixRange(keys.Start).End) == string(keys.End) {
		return fmt.Sprintf("prefix %q", keys.Start)
	}
	return fmt.Sprintf("from %q to %q", keys.Start, keys.End)
}

func describeKeyChange(change *archive.Change) string {
	text := string(change.Action)
	if change.Action == archive.ActionDeleteRange {
		text = "delete " + describeDeletedRange(change.Range)
	}
	if change.Overlay != "" {
		text = change.Overlay + " " + text
	}
	if len(change.Selectors) > 0 {
		text += fmt.Sprintf(" at %s", change.Selectors)
	}
	if !change.ExpiresAt.IsZero() {
		text += " until " + formatTime(change.ExpiresAt)
	}
	return text
}

// reportCoverage names every reason for which the list may lack a change.
func (c *historyShowCommand) reportCoverage(streams *console, history *archive.History) {
	since := time.Time(c.Since)
	if history.HasMore {
		streams.printNotice("These are the newest %d changes. --limit 0 lists all.", c.Limit)
		since = history.Changes[len(history.Changes)-1].Time
	} else if history.From.Time.After(since) {
		streams.printNotice("The archive starts after index %d, at %s.", history.From.Index,
			formatTime(history.From.Time))
	}
	for _, gap := range history.Gaps {
		consequence := "The archive has a gap"
		if gap.IsRestore {
			consequence = "The cluster was restored, which may have changed the key,"
		}
		if !gap.To.Time.Before(since) {
			streams.printNotice("%s between index %d at %s and index %d at %s.", consequence, gap.From.Index,
				formatTime(gap.From.Time), gap.To.Index, formatTime(gap.To.Time))
		}
	}
	for _, index := range history.IncompleteIndexes {
		streams.printNotice("The archive has only part of the transaction at index %d.", index)
	}
	if time.Since(history.To.Time) > maxArchiveLag {
		streams.printNotice("The archive ends at index %d, at %s.", history.To.Index, formatTime(history.To.Time))
	}
}
