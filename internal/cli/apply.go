package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/ruleset"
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
	source, progress, err := f.openSource(ctx, streams, connection, f.Path, options.Prefix, "comparing", confirm)
	if err != nil {
		return nil, err
	}
	plan, err := ruleset.BuildPlan(ctx, connection, options, source.Load)
	progress.Stop()
	if keyType := source.UnguardedType(); err == nil && keyType != 0 {
		streams.printNotice("prefix %q has no key type, so only this file's keys are converted; declare it with %s",
			options.Prefix, notation.FormatGuard(options.Prefix, keyType))
	}
	return plan, err
}

// waitFlags is embedded by each command that can follow its commit to the sites.
type waitFlags struct {
	Wait    bool          `help:"Wait until every site has the result and has rendered it, and name those that do not."`
	Timeout time.Duration `default:"1m" help:"Time limit of --wait."`
	selectorFlags
	clientFlags
}

// connect refuses a selection that is invalid before anything is committed.
func (f *waitFlags) connect(ctx context.Context, streams *console) (*client.Client, error) {
	if f.hasSelection() && !f.Wait {
		return nil, newExitError(exitUsage,
			"--site, --region and --min-percent select what --wait checks; a change always goes to every site")
	}
	connection, err := f.clientFlags.connect(ctx, streams)
	if err == nil && len(f.Site)+len(f.Region) > 0 {
		_, err = connection.WaitFleet(ctx, 1, time.Millisecond, client.WithSites(f.buildSelector()),
			client.WithNamesOnly())
	}
	return connection, err
}

// waitRecord is embedded by the result of each command with waitFlags.
type waitRecord struct {
	Wait *client.WaitResult `json:"wait,omitempty"`
}

func (r *waitRecord) setWait(result *client.WaitResult) { r.Wait = result }

// commitRecord is a pointer to a struct that embeds waitRecord.
type commitRecord interface{ setWait(*client.WaitResult) }

// chooseRenderPrefix returns the prefix whose renderers --wait checks, for keys that share commonPrefix.
// The keys of routes/ and rates/ share the prefix r, which their token may not read. "" needs no right.
func (f *waitFlags) chooseRenderPrefix(ctx context.Context, connection *client.Client, commonPrefix string) string {
	if f.Wait {
		_, err := connection.WaitFleet(ctx, 1, time.Millisecond, client.WithRenderers(commonPrefix),
			client.WithNamesOnly())
		if client.CodeOf(err) == client.Forbidden {
			return ""
		}
	}
	return commonPrefix
}

// reportCommit prints summary, or record with --json, and with --wait waits for index, which changed prefix.
func (f *waitFlags) reportCommit(
	ctx context.Context, streams *console, connection *client.Client, index uint64, prefix, summary string,
	record commitRecord,
) error {
	var printErr, waitErr error
	if summary != "" {
		summary = ": " + summary
	}
	if !f.JSON {
		printErr = streams.printLine("index %d%s", index, summary)
	}
	if f.Wait {
		wait := fleetWait{connection, index, f.Timeout, f.buildSelector(), &prefix}
		result, err := wait.reportOutcome(ctx, streams, f.outputFlags)
		record.setWait(result)
		if err != nil {
			// The commit has succeeded, so no failure of the wait may look retryable.
			waitErr = newExitError(exitCheckFailed, "index %d is committed, but: %w", index, err)
		}
	}
	if f.JSON {
		printErr = printJSON(streams.stdout, record)
	}
	return errors.Join(printErr, waitErr)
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
	waitRecord
}

// reportPublication prints what the leader has committed under prefix.
func (f *publishFlags) reportPublication(
	ctx context.Context, streams *console, connection *client.Client, prefix string, result client.PublishResult,
) error {
	for _, notice := range result.Notices {
		streams.printNotice("%s", notice)
	}
	record := &publication{Index: result.Index, PreviousIndex: result.Index, RestoredIndex: result.RestoredIndex}
	if result.Committed {
		record.PreviousIndex--
	}
	summary := "done by an earlier attempt"
	if result.Summary != nil {
		record.Summary, summary = *result.Summary, result.Summary.String()
	}
	if result.RestoredIndex != 0 {
		summary += fmt.Sprintf("; restored index %d", result.RestoredIndex)
	}
	return f.reportCommit(ctx, streams, connection, result.Index, prefix, summary, record)
}

// versionTag is refused before the input is read.
type versionTag string

func (t versionTag) AfterApply() error { return txn.ValidateTag(string(t)) }

type applyCommand struct {
	planFlags
	Tag              versionTag `placeholder:"NAME" help:"Name this version, for 'epilog rollback --to NAME'."`
	IfUnchangedSince uint64     `placeholder:"INDEX" help:"Fail if the rule set has changed since this index, such as the one that diff printed."`
	publishFlags
}

func (*applyCommand) Help() string {
	return `Deletes the keys that the input lacks, but keeps nested rule sets and what other writers have put with a ttl. Nothing is applied if a line is invalid. It needs confirmation to delete more than half of the keys and leave fewer than before, or to delete permanent keys that were added since the last apply.

The input is JSON Lines of {"key", "value"} with full keys, or JSON, YAML, CSV or a plain list with keys relative to the prefix.

Examples:

	epilog apply --prefix routes/ routes.yaml -m 'move api to pool b' --tag v42 --wait
	epilog apply --prefix block/ blocklists/`
}

func (c *applyCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	options := c.buildOptions()
	options.Tag, options.UnchangedSince = string(c.Tag), c.IfUnchangedSince
	plan, err := c.buildPlan(ctx, streams, connection, options, c.confirm)
	if err != nil {
		return err
	}
	confirmed, err := c.askForConfirmation(ctx, streams, plan)
	if err != nil {
		return err
	}
	progress := terminal.StartSpinner(streams.stderr, "committing "+plural.FormatCount(len(plan.Changes), "change"))
	result, err := plan.Commit(ctx, connection, c.annotateTxn(client.Txn{}), confirmed)
	progress.Stop()
	if err != nil {
		return err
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
