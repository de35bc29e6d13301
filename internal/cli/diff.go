package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/txn"
)

type diffCommand struct {
	planFlags
	Summary  bool `help:"Print only the counts."`
	Unified  bool `help:"Print the changes in the format of diff -u, with JSON values indented, as for a pull request."`
	ExitCode bool `help:"Exit with code 9 if there is a difference."`
	clientFlags
}

func (*diffCommand) Help() string {
	return `A line that starts with - shows a stored value, and one with + its replacement. The exit code is 6 if a guard or a freeze would refuse the change. A token that may only read the prefix is enough.

Examples:

	epilog diff --prefix routes/ routes.yaml
	epilog diff --prefix routes/ routes.yaml --unified > routes.diff
	epilog diff --prefix block/ blocklist.txt --summary --exit-code`
}

func (c *diffCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	if c.Unified && (c.Summary || c.JSON) {
		return newExitError(exitUsage, "--unified cannot be combined with --summary or --json")
	}
	plan, err := c.buildPlan(ctx, streams, connection, c.buildOptions(), announceConfirmation)
	if err != nil {
		return err
	}
	record := describePlan(plan, c.Summary)
	record.Rollouts = listRolloutsInProgress(ctx, connection, plan.Prefix)
	if c.Unified {
		err = printUnifiedDiff(streams.stdout, record.Changes)
		streams.printNotice("compared with index %d: %s", record.Index, record.Summary)
	} else {
		err = printPlan(streams.stdout, record, c.outputFlags)
	}
	if err != nil {
		return err
	}
	for i := range record.Rollouts {
		streams.printNotice("In progress: %s. This compares with the version before it, and apply is refused until "+
			"`epilog rollout finish` or `epilog rollout abort`.", summarizeRollout(&record.Rollouts[i]))
	}
	for _, consequence := range []string{plan.Planner.DescribeRemovedAdditions(0), plan.Planner.DescribeLoss()} {
		if consequence != "" {
			_ = announceConfirmation(ctx, streams, consequence)
		}
	}
	if err := plan.CheckRules(ctx, connection); client.CodeOf(err) == client.GuardFailed {
		return fmt.Errorf("apply would be refused: %w", err)
	} else if err != nil {
		return fmt.Errorf("check the guards and freezes: %w", err)
	}
	if c.ExitCode && len(plan.Changes) > 0 {
		return newExitError(exitCheckFailed, "prefix %q differs from the input", plan.Prefix)
	}
	return nil
}

// announceConfirmation is the confirmFunc of diff, which accepts everything.
func announceConfirmation(_ context.Context, streams *console, consequence string) error {
	streams.printNotice("apply would ask for confirmation, because it would %s.", consequence)
	return nil
}

// planRecord is the JSON form of a ruleset.Plan.
type planRecord struct {
	Index uint64 `json:"index"`
	txn.Summary
	Changes []changeRecord `json:"changes,omitzero"`
	// Rollouts holds those in progress that overlap the prefix.
	Rollouts []client.Rollout `json:"rollouts,omitempty"`
}

type changeRecord struct {
	Action ruleset.Action `json:"action"`
	Old    *client.Item   `json:"old,omitzero"`
	New    *client.Item   `json:"new,omitzero"`
}

func describeChange(change *ruleset.Change, now time.Time) changeRecord {
	record := changeRecord{Action: change.Action, Old: change.Stored}
	if change.Action == ruleset.Delete {
		record.New = change.Remaining
		return record
	}
	record.New = &client.Item{Key: change.Desired.Key, Value: []byte(change.Desired.Value)}
	if change.Desired.TTL != 0 {
		record.New.ExpiresAt = now.Add(change.Desired.TTL)
	} else if change.Desired.ExpiresAt != 0 {
		record.New.ExpiresAt = time.Unix(0, change.Desired.ExpiresAt)
	}
	return record
}

func describePlan(plan *ruleset.Plan, summaryOnly bool) planRecord {
	record := planRecord{Index: plan.BaseIndex, Summary: plan.Planner.Summary}
	if !summaryOnly {
		record.Changes = make([]changeRecord, len(plan.Changes))
		for i := range plan.Changes {
			record.Changes[i] = describeChange(&plan.Changes[i], plan.Time)
		}
	}
	return record
}

func printPlan(destination io.Writer, record planRecord, flags outputFlags) error {
	if flags.JSON {
		return printJSON(destination, record)
	}
	output := bufio.NewWriter(destination)
	for _, change := range record.Changes {
		printDiffLine(output, '-', change.Old)
		printDiffLine(output, '+', change.New)
	}
	fmt.Fprintf(output, "compared with index %d: %s\n", record.Index, record.Summary)
	return output.Flush()
}

func printDiffLine(output io.Writer, sign rune, item *client.Item) {
	if item == nil {
		return
	}
	fmt.Fprintf(output, "%c %s = %s%s\n", sign, terminal.Escape(item.Key), terminal.Escape(string(item.Value)),
		describeExpiry(item.ExpiresAt))
}

// describeExpiry returns the text to append to a value that expires, or "".
func describeExpiry(expiresAt time.Time) string {
	if expiresAt.IsZero() {
		return ""
	}
	return " (expires " + formatTime(expiresAt) + ")"
}
