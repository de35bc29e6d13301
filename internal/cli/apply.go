package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/ruleset"
	"github.com/hulvane/epilog/internal/terminal"
)

// requiredPrefix is embedded by each command that acts on a whole rule set.
type requiredPrefix struct {
	Prefix nonEmptyPrefix `required:"" placeholder:"PREFIX" help:"Key prefix of the rule set, such as routes/."`
}

// nonEmptyPrefix keeps an unset shell variable from selecting every key.
type nonEmptyPrefix string

func (p nonEmptyPrefix) AfterApply() error {
	if p == "" {
		return errors.New("--prefix is empty, which would select every key")
	}
	return nil
}

// planFlags is embedded by apply and diff.
type planFlags struct {
	Path string `arg:"" help:"File or directory, or - for standard input."`
	requiredPrefix
	inputFlags
}

func (f *planFlags) buildPlan(ctx context.Context, streams *console, connection *client.Client, baseIndex uint64) (*ruleset.Plan, error) {
	source, err := f.openSource(ctx, streams, f.Path, string(f.Prefix))
	if err != nil {
		return nil, err
	}
	progress := terminal.StartByteProgress(streams.stderr, "comparing", source.Size())
	defer progress.Stop()
	source.Progress = progress
	desired, err := source.Load()
	if err != nil {
		return nil, err
	}
	return ruleset.BuildPlan(ctx, connection, string(f.Prefix), desired, baseIndex)
}

// publishFlags is embedded by apply and rollback.
type publishFlags struct {
	writeFlags
	confirmFlags
	Wait    bool          `help:"Wait until every site has the result, and name those that do not."`
	Timeout time.Duration `default:"1m" help:"Time limit of --wait."`
	clientFlags
}

// publication is the result of apply and rollback.
type publication struct {
	// Index is an index at which the prefix is as desired.
	Index uint64 `json:"index"`
	// PreviousIndex is an index to roll back to.
	PreviousIndex uint64 `json:"previous_index"`
	ruleset.Summary
	Wait *client.WaitResult `json:"wait,omitempty"`
}

// publishPlan commits plan, together with freezes.
func (f *publishFlags) publishPlan(ctx context.Context, streams *console, connection *client.Client, plan *ruleset.Plan, freezes []client.Freeze) error {
	if plan.EmptiesPrefix() {
		if err := f.confirm(ctx, streams, fmt.Sprintf("delete all %d keys under prefix %q", plan.Deleted, plan.Prefix)); err != nil {
			return err
		}
	}
	result := publication{Index: plan.BaseIndex, PreviousIndex: plan.BaseIndex, Summary: plan.Summary}
	if plan.NeedsCommit() || len(freezes) > 0 {
		var err error
		progress := terminal.StartSpinner(streams.stderr, fmt.Sprintf("committing %d changes", len(plan.Changes)))
		result.Index, err = plan.Commit(ctx, connection, f.annotateTxn(client.Txn{Freeze: freezes}))
		if progress.Stop(); err != nil {
			return err
		}
	}
	var printErr, waitErr error
	if !f.JSON {
		printErr = streams.printLine("index %d: %s", result.Index, result.Summary)
	}
	if f.Wait {
		// The commit has succeeded, so no failure of the wait may look retryable.
		if result.Wait, waitErr = waitForFleet(ctx, streams, connection, result.Index, f.Timeout, f.outputFlags); waitErr != nil {
			waitErr = newExitError(exitCheckFailed, "index %d is committed, but: %w", result.Index, waitErr)
		}
	}
	if f.JSON {
		printErr = printJSON(streams.stdout, result)
	}
	return errors.Join(printErr, waitErr)
}

type applyCommand struct {
	planFlags
	IfUnchangedSince uint64 `placeholder:"INDEX" help:"Fail if the prefix has changed since this index, such as the one that diff printed."`
	publishFlags
}

func (*applyCommand) Help() string {
	return `Sends only the difference, and deletes the keys under the prefix that the input lacks. Nothing is applied if a line is invalid or duplicated, or if another writer changes the prefix meanwhile. Emptying a prefix needs confirmation.

The input is JSON Lines of {"key", "value"} with full keys, or JSON, YAML, CSV or a plain list with keys relative to the prefix.

Examples:

	epilog apply --prefix routes/ routes.yaml -m 'move api to pool b' --wait
	epilog apply --prefix block/ blocklists/`
}

func (c *applyCommand) Run(ctx context.Context, streams *console) error {
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	plan, err := c.buildPlan(ctx, streams, connection, c.IfUnchangedSince)
	if err != nil {
		return err
	}
	return c.publishPlan(ctx, streams, connection, plan, nil)
}

type diffCommand struct {
	planFlags
	Summary  bool `help:"Print only the counts."`
	ExitCode bool `help:"Exit with code 9 if there is a difference."`
	clientFlags
}

func (*diffCommand) Help() string {
	return `A line that starts with - shows a stored value, and one with + its replacement.

Examples:

	epilog diff --prefix routes/ routes.yaml
	epilog diff --prefix block/ blocklist.txt --summary --exit-code`
}

func (c *diffCommand) Run(ctx context.Context, streams *console) error {
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	plan, err := c.buildPlan(ctx, streams, connection, 0)
	if err != nil {
		return err
	}
	if err := printPlan(streams.stdout, plan, c.outputFlags, c.Summary); err != nil {
		return err
	}
	if c.ExitCode && len(plan.Changes) > 0 {
		return newExitError(exitCheckFailed, "prefix %q differs from the input", plan.Prefix)
	}
	return nil
}

type rollbackCommand struct {
	requiredPrefix
	To     uint64 `required:"" placeholder:"INDEX" help:"Index whose state to restore; see 'epilog history'."`
	Freeze bool   `help:"Also freeze the prefix, in the same commit, so that automation cannot overwrite it."`
	DryRun bool   `help:"Print the difference and change nothing."`
	publishFlags
}

func (*rollbackCommand) Help() string {
	return `The rollback is a new commit. It reaches any index in the retained log and, for a prefix that apply manages, the last 20 versions. Keys that have expired since are not restored.

Examples:

	epilog rollback --prefix routes/ --to 42 --dry-run
	epilog rollback --prefix routes/ --to 42 --freeze --wait`
}

func (c *rollbackCommand) Run(ctx context.Context, streams *console) error {
	if c.To == 0 {
		return newExitError(exitUsage, "--to is 0, expected an index from `epilog history`")
	}
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	progress := terminal.StartSpinner(streams.stderr, "comparing")
	plan, err := ruleset.PlanRollback(ctx, connection, string(c.Prefix), c.To)
	if progress.Stop(); err != nil {
		return err
	}
	if c.DryRun {
		return printPlan(streams.stdout, plan, c.outputFlags, false)
	}
	if c.Message != "" {
		c.Message = ": " + c.Message
	}
	c.Message = fmt.Sprintf("rollback to index %d%s", c.To, c.Message)
	var freezes []client.Freeze
	if c.Freeze {
		freezes = []client.Freeze{{Prefix: plan.Prefix, Reason: c.Message}}
	}
	return c.publishPlan(ctx, streams, connection, plan, freezes)
}
