package cli

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/txn"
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

// scopeFlags is embedded by apply, diff and rollback.
type scopeFlags struct {
	requiredPrefix
	Prune bool `help:"Also delete nested rule sets and temporary keys."`
}

func (f *scopeFlags) buildOptions() ruleset.Options {
	return ruleset.Options{Prefix: string(f.Prefix), Prune: f.Prune}
}

// planFlags is embedded by apply and diff.
type planFlags struct {
	Path string `arg:"" help:"File or directory, or - for standard input."`
	scopeFlags
	inputFlags
}

func (f *planFlags) buildPlan(
	ctx context.Context, streams *console, connection *client.Client, options ruleset.Options, confirm confirmFunc,
) (*ruleset.Plan, error) {
	var source *input.Source
	var progress *terminal.Progress
	// The key types and the stored keys each take a round trip to a majority of the voters, and these overlap.
	plan, err := ruleset.BuildPlan(ctx, connection, options, func() (_ []ruleset.Entry, err error) {
		source, progress, err = f.openSource(ctx, streams, connection, f.Path, options.Prefix, "comparing", confirm)
		if err != nil {
			return nil, err
		}
		return source.Load()
	})
	if progress != nil {
		progress.Stop()
	}
	if err == nil && source.UnguardedType() != 0 {
		streams.printNotice("prefix %q has no key type, so only this file's keys are converted; declare it with %s",
			options.Prefix, notation.FormatGuard(options.Prefix, source.UnguardedType()))
	}
	return plan, err
}

// publishFlags is embedded by apply and rollback.
type publishFlags struct {
	DeleteAdded bool `help:"Do not ask before deleting permanent keys that were added since the last apply."`
	writeFlags
	confirmFlags
	waitFlags
}

// buildConfirmation returns what the flags accept.
func (f *publishFlags) buildConfirmation() client.Confirmation {
	confirmed := client.Confirmation{All: f.Yes}
	if f.DeleteAdded {
		confirmed.AddedIndex = math.MaxInt64
	}
	return confirmed
}

// publication is the result of apply and rollback.
type publication struct {
	// Index is an index at which the prefix is as desired.
	Index uint64 `json:"index"`
	// PreviousIndex is an index to roll back to.
	PreviousIndex uint64 `json:"previous_index"`
	RestoredIndex uint64 `json:"restored_index,omitzero"`
	txn.Summary
	// Rollout is the last known status of the rollout that apply has started.
	Rollout *client.Rollout `json:"rollout,omitempty"`
	waitRecord
}

// reportPublication prints what the leader has committed under prefix.
func (f *publishFlags) reportPublication(
	ctx context.Context, streams *console, connection *client.Client, prefix string, result client.PublishResult,
) error {
	record, summary := describePublication(streams, result)
	return f.reportCommit(ctx, streams, connection, result.Index, prefix, summary, record)
}

// describePublication prints the notices of result, and returns the rest for JSON and as text.
func describePublication(streams *console, result client.PublishResult) (record *publication, summary string) {
	for _, notice := range result.Notices {
		streams.printNotice("%s", notice)
	}
	record = &publication{Index: result.Index, PreviousIndex: result.Index, RestoredIndex: result.RestoredIndex}
	record.Overridden, record.isPublication = result.Overridden, true
	if result.Committed {
		record.PreviousIndex--
	}
	summary = "done by an earlier attempt"
	if result.Summary != nil {
		record.Summary, summary = *result.Summary, result.Summary.String()
	}
	if result.RestoredIndex != 0 {
		summary += fmt.Sprintf("; restored index %d", result.RestoredIndex)
	}
	return record, summary
}

// versionTag is refused before the input is read.
type versionTag string

func (t versionTag) AfterApply() error { return txn.ValidateTag(string(t)) }

type applyCommand struct {
	planFlags
	Tag              versionTag `placeholder:"NAME" help:"Name this version, for 'epilog rollback --to NAME'."`
	IfUnchangedSince uint64     `placeholder:"INDEX" help:"Fail if the rule set has changed since this index, such as the one that diff printed."`
	rolloutFlags
	publishFlags
}

func (*applyCommand) Help() string {
	return `Deletes the keys that the input lacks, but keeps nested rule sets and what other writers have put with a ttl. Nothing is applied if a line is invalid. It needs confirmation to delete more than half of the keys and leave fewer than before, or to delete permanent keys that were added since the last apply.

The input is JSON Lines of {"key", "value"} with full keys, or JSON, YAML, CSV or a plain list with keys relative to the prefix.

With --stages, the version goes to some sites first, and is withdrawn if they fail; the exit code is then 9. With --only, you continue with 'epilog rollout'.

Examples:

	epilog apply --prefix routes/ routes.yaml -m 'move api to pool b' --tag v42 --wait
	epilog apply --prefix block/ blocklists/
	epilog apply --prefix routes/ routes.yaml --stages ring=canary:5m,region=europe:10m --check ./health.sh
	epilog apply --prefix routes/ routes.yaml --only ring=canary --revert-after 10m`
}

func (c *applyCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	options := c.buildOptions()
	options.Tag, options.UnchangedSince, options.Rollout = string(c.Tag), c.IfUnchangedSince, c.buildRolloutStart()
	options.IsForCommit = true
	plan, err := c.buildPlan(ctx, streams, connection, options, c.confirm)
	if err != nil {
		return err
	}
	confirmed, err := c.askForConfirmation(ctx, streams, plan)
	if err != nil {
		return err
	}
	stopProgress := showCommitProgress(ctx, streams, connection,
		"committing "+plural.FormatCount(plan.ChangeCount, "change"))
	result, err := plan.Commit(ctx, connection, c.annotateTxn(client.Txn{}), confirmed)
	stopProgress()
	switch {
	case options.Rollout != nil && client.CodeOf(err) == client.OutcomeUnknown:
		return fmt.Errorf("%w; if the rollout has started, the leader aborts it after %s", err,
			options.Rollout.RevertAfter)
	case err != nil:
		return err
	case options.Rollout != nil && result.Committed:
		return c.continueRollout(ctx, streams, connection, result)
	case options.Rollout != nil:
		streams.printNotice("Prefix %q already equals the input, so there is no rollout.", plan.Prefix)
	}
	return c.reportPublication(ctx, streams, connection, plan.Prefix, result)
}

// askForConfirmation returns what the flags and the user accept. Without a terminal it asks nothing,
// because the leader refuses whatever else the commit would do.
func (c *applyCommand) askForConfirmation(
	ctx context.Context, streams *console, plan *ruleset.Plan,
) (confirmed client.Confirmation, err error) {
	if confirmed = c.buildConfirmation(); !streams.isInteractive() {
		return confirmed, nil
	}
	if consequence := plan.Planner.DescribeRemovedAdditions(confirmed.AddedIndex); consequence != "" {
		confirmed.AddedIndex, err = plan.BaseIndex, c.confirm(ctx, streams, consequence)
	}
	if consequence := plan.Planner.DescribeLoss(); consequence != "" && err == nil {
		confirmed.Loss, err = true, c.confirm(ctx, streams, consequence)
	}
	return confirmed, err
}
