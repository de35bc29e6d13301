package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

type auditCommand struct {
	Since  pastTime `placeholder:"AGE" help:"List only entries since this long ago (30d, 12h) or since this date (2027-01-31)."`
	Prefix string   `placeholder:"PREFIX" help:"List only entries that concern keys under this prefix."`
	Author string   `placeholder:"NAME" help:"List only the commits of the token with this name."`
	clientFlags
}

func (*auditCommand) Help() string {
	return `It lists every administrative commit, apply, rollback and override, newest first, also beyond the retained log. It needs an administrator's token.

Examples:

	epilog audit --since 30d
	epilog audit --prefix block/ --author deploy-bot --json`
}

func (c *auditCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	filter := client.AuditFilter{Since: time.Time(c.Since), Prefix: c.Prefix, Author: c.Author}
	audit, err := connection.GetAudit(ctx, filter)
	if err != nil {
		return err
	}
	if audit.CompleteSince.After(filter.Since) {
		streams.printNotice("The audit has reached its size limit, so some entries before %s are no longer kept.",
			formatTime(audit.CompleteSince))
	} else if start := cmp.Or(audit.StartsAt, time.Now()); !filter.Since.IsZero() && start.After(filter.Since) {
		streams.printNotice("The audit starts at %s, later than --since. It has no record of earlier changes.",
			formatTime(start))
	}
	if c.JSON {
		return printJSON(streams.stdout, audit.Entries)
	}
	table := terminal.NewTable(streams.stdout, "INDEX", "TIME", "AUTHOR", "ACTION", "SUBJECT", "DETAIL", "MESSAGE")
	for _, entry := range audit.Entries {
		author := describeAuthor(&client.Commit{Author: entry.Author, Override: entry.Override})
		if entry.OmittedCount > 0 {
			entry.Changes = append(entry.Changes,
				client.AuditChange{Detail: fmt.Sprint(entry.OmittedCount, " more changes")})
		}
		for _, change := range entry.Changes {
			table.AddRow(entry.Index, formatTime(entry.Time), author, change.Action, change.Subject, change.Detail,
				entry.Message)
		}
	}
	return table.Flush()
}
