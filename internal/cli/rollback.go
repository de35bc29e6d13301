package cli

import (
	"context"
	"fmt"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

type rollbackCommand struct {
	scopeFlags
	To     string `required:"" placeholder:"VERSION" help:"previous, a tag, or an index from 'epilog history'."`
	Freeze bool   `help:"Also freeze the prefix, in the same commit, so that automation cannot overwrite it."`
	DryRun bool   `help:"Print the difference and change nothing."`
	publishFlags
}

func (*rollbackCommand) Help() string {
	return `The rollback is a new commit, and other writers cannot make it fail. It reaches any index in the retained log and the last 20 applied versions. It keeps nested rule sets and other writers' expiring keys, and does not restore keys that have expired since.

Examples:

	epilog rollback --prefix routes/ --to previous --freeze --wait
	epilog rollback --prefix routes/ --to v42
	epilog rollback --prefix routes/ --to 42 --dry-run`
}

func (c *rollbackCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	progress := terminal.StartSpinner(streams.stderr, "comparing")
	rollback, err := ruleset.PlanRollback(ctx, connection, c.buildOptions(), c.To)
	progress.Stop()
	if err != nil {
		return err
	}
	if c.DryRun {
		return printPlan(streams.stdout, rollback.Plan, c.outputFlags, false)
	}
	if rollback.FollowsRollback {
		consequence := fmt.Sprintf("go back one more version, to index %d, because prefix %q is already rolled back",
			rollback.RestoredIndex, rollback.Prefix)
		if err := c.confirm(ctx, streams, consequence); err != nil {
			return err
		}
	}
	if c.Message != "" {
		c.Message = ": " + c.Message
	}
	c.Message = fmt.Sprintf("rollback to index %d%s", rollback.RestoredIndex, c.Message)
	var freezes []client.Freeze
	if c.Freeze {
		freezes = []client.Freeze{{Prefix: rollback.Prefix, Reason: c.Message}}
	}
	return c.publishPlan(ctx, streams, connection, rollback.Plan, freezes)
}
