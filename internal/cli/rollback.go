package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
)

type rollbackCommand struct {
	scopeFlags
	To        string `required:"" placeholder:"VERSION" help:"previous, a tag, or an index from 'epilog history'."`
	Freeze    bool   `help:"Also freeze the prefix, in the same commit, so that automation cannot overwrite it."`
	DryRun    bool   `help:"Print the difference and change nothing."`
	RequestID string `name:"request-id" placeholder:"ID" help:"Roll back at most once, however often the command is repeated within 10 minutes."`
	publishFlags
}

func (*rollbackCommand) Help() string {
	return `The rollback is a new commit. It needs confirmation to delete permanent keys that were added since the last apply. It reaches any index in the retained log and the last 20 applied versions. It keeps nested rule sets and what other writers have put with a ttl, and does not restore keys that have expired since.

Examples:

	epilog rollback --prefix routes/ --to previous --freeze --wait
	epilog rollback --prefix routes/ --to v42
	epilog rollback --prefix routes/ --to 42 --dry-run`
}

func (c *rollbackCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if txn.ValidateTarget(c.To) != nil {
		return newExitError(exitUsage, "--to is %.200q, expected previous, a tag, or an index from `epilog history`", c.To)
	}
	if c.DryRun {
		return c.printPreview(ctx, streams, connection)
	}
	c.RequestID = cmp.Or(c.RequestID, new(requestid.Generator).GenerateID())
	result, err := c.commitRollback(ctx, streams, connection, c.buildConfirmation())
	if client.CodeOf(err) == client.GuardFailed && !c.Yes && streams.isInteractive() {
		result, err = c.confirmAndRetry(ctx, streams, connection, err)
	}
	if client.CodeOf(err) == client.OutcomeUnknown {
		return fmt.Errorf("%w; repeat the command with --request-id %s, or it may roll back twice", err, c.RequestID)
	} else if err != nil {
		return err
	}
	return c.reportPublication(ctx, streams, connection, string(c.Prefix), result)
}

func (c *rollbackCommand) commitRollback(
	ctx context.Context, streams *console, connection *client.Client, confirmed client.Confirmation,
) (client.PublishResult, error) {
	defer showCommitProgress(ctx, streams, connection, "rolling back")()
	request := c.annotateTxn(client.Txn{RequestID: c.RequestID})
	if c.Freeze {
		request.Freeze = []client.Freeze{{Prefix: string(c.Prefix), Reason: c.Message}}
	}
	return ruleset.CommitRollback(ctx, connection, c.buildOptions(), c.To, request, confirmed)
}

// confirmAndRetry follows a refusal, which it returns unless the rollback needs confirmation.
func (c *rollbackCommand) confirmAndRetry(
	ctx context.Context, streams *console, connection *client.Client, refusal error,
) (client.PublishResult, error) {
	preview, err := connection.PreviewRollback(ctx, string(c.Prefix), c.To, c.Prune, client.WithLinearizable())
	if err != nil || len(preview.Rollback.Consequences) == 0 {
		return client.PublishResult{}, refusal
	}
	confirmed, consequences := preview.Rollback.Confirmation, preview.Rollback.Consequences
	if c.DeleteAdded {
		if confirmed.AddedIndex != 0 {
			consequences = consequences[1:] // The added keys come first.
		}
		confirmed.AddedIndex = c.buildConfirmation().AddedIndex
	}
	for _, consequence := range consequences {
		if err := c.confirm(ctx, streams, consequence); err != nil {
			return client.PublishResult{}, err
		}
	}
	return c.commitRollback(ctx, streams, connection, confirmed)
}

func (c *rollbackCommand) printPreview(ctx context.Context, streams *console, connection *client.Client) error {
	progress := terminal.StartSpinner(streams.stderr, "comparing")
	preview, err := connection.PreviewRollback(ctx, string(c.Prefix), c.To, c.Prune, client.WithLinearizable(),
		client.WithChanges())
	progress.Stop()
	if err != nil {
		return err
	}
	for _, notice := range preview.Rollback.Notices {
		streams.printNotice("%s", notice)
	}
	for _, consequence := range preview.Rollback.Consequences {
		streams.printNotice("rollback would ask for confirmation, because it would %s.", consequence)
	}
	record := planRecord{
		Index: preview.Index, Summary: *cmp.Or(preview.Rollback.Summary, &txn.Summary{}),
		Changes: make([]changeRecord, len(preview.Changes)),
	}
	for i, change := range preview.Changes {
		record.Changes[i] = changeRecord{Action: ruleset.Update, Old: change.Old, New: change.New}
		if change.Old == nil {
			record.Changes[i].Action = ruleset.Add
		} else if change.New == nil {
			record.Changes[i].Action = ruleset.Delete
		}
	}
	return printPlan(streams.stdout, record, c.outputFlags)
}
