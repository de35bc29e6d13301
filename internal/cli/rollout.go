package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/stages"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/system"
)

type rolloutCommand struct {
	Status  rolloutStatusCommand  `cmd:"" default:"withargs" help:"Show the rollouts in progress, and the last ended one of each prefix (the default)."`
	Promote rolloutPromoteCommand `cmd:"" help:"Show a rollout to more sites, and renew its deadline."`
	Finish  rolloutFinishCommand  `cmd:"" help:"Make a rollout the version of every site."`
	Abort   rolloutAbortCommand   `cmd:"" help:"Withdraw a rollout from every site."`
}

// selectorList keeps an unset shell variable from selecting every site.
type selectorList []string

func (l selectorList) AfterApply() error {
	if len(l) == 0 {
		return errors.New("--only is empty, expected a selector such as ring=canary")
	}
	_, err := system.ParseSelectors(l)
	return err
}

// rolloutChangeFlags is embedded by promote, finish and abort.
type rolloutChangeFlags struct {
	requiredPrefix
	ID uint64 `name:"id" placeholder:"ID" help:"Act only on this rollout, and not on a later one of the prefix."`
	writeFlags
	waitFlags
}

// rolloutRecord is the result of promote, finish and abort.
type rolloutRecord struct {
	Index   uint64          `json:"index"`
	Rollout *client.Rollout `json:"rollout,omitempty"`
	waitRecord
}

// findRollout returns the newest rollout of the prefix. That may have ended, and the leader then says how.
func (f *rolloutChangeFlags) findRollout(
	ctx context.Context, connection *client.Client,
) (*rolloutHandle, *client.Rollout, error) {
	prefix := string(f.Prefix)
	list, err := connection.ListRollouts(ctx, prefix, client.WithLinearizable())
	if err != nil {
		return nil, nil, err
	}
	// An ended rollout of this prefix must not make an abort succeed while the intended one goes on.
	if len(list.Items) > 0 && list.Items[0].Prefix != prefix {
		return nil, nil, newExitError(exitNotFound, "prefix %q has no rollout in progress, but prefix %q has one",
			prefix, list.Items[0].Prefix)
	}
	rollouts := slices.Concat(list.Items, list.Ended)
	index := slices.IndexFunc(rollouts, func(rollout client.Rollout) bool { return rollout.Prefix == prefix })
	if index < 0 {
		return nil, nil, newExitError(exitNotFound, "prefix %q has no rollout", prefix)
	}
	change := client.RolloutChange{
		Prefix: prefix, ID: cmp.Or(f.ID, rollouts[index].ID), Message: f.Message, Override: f.Override,
	}
	return &rolloutHandle{connection: connection, change: change, versionTimeout: f.Timeout}, &rollouts[index], nil
}

type rolloutPromoteCommand struct {
	Only        selectorList     `placeholder:"SELECTOR" help:"Sites to add: LABEL=VALUE or percent=N. Repeatable. Without it, only the deadline is renewed."`
	RevertAfter positiveDuration `placeholder:"DURATION" help:"Time from now after which the leader aborts the rollout (default: as before)."`
	rolloutChangeFlags
}

func (*rolloutPromoteCommand) Help() string {
	return `--wait waits for every site that then has the rollout.

Examples:

	epilog rollout promote --prefix routes/ --only region=europe --wait
	epilog rollout promote --prefix routes/ --revert-after 2h`
}

func (c *rolloutPromoteCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	handle, before, err := c.findRollout(ctx, connection)
	if err != nil {
		return err
	}
	if c.RevertAfter != 0 {
		handle.change.RevertAfter = time.Duration(c.RevertAfter).String()
	}
	index, err := handle.PromoteRollout(ctx, c.Only...)
	if err != nil {
		return err
	}
	record := &rolloutRecord{Index: index}
	record.Rollout, record.only = handle.loadStep(ctx, &record.waitRecord), append(listSelectors(before), c.Only...)
	summary := fmt.Sprintf("rollout %d is promoted", handle.change.ID)
	if record.Rollout != nil {
		summary = summarizeRollout(record.Rollout)
	}
	return c.reportCommit(ctx, streams, connection, index, string(c.Prefix), summary, record)
}

type rolloutFinishCommand struct{ rolloutChangeFlags }

func (*rolloutFinishCommand) Help() string {
	return `The rollout becomes an ordinary version, which 'epilog rollback' can undo.

Example:

	epilog rollout finish --prefix routes/ --wait`
}

func (c *rolloutFinishCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	handle, _, err := c.findRollout(ctx, connection)
	if err != nil {
		return err
	}
	result, err := handle.FinishRollout(ctx)
	if err != nil {
		return err
	}
	record := &rolloutRecord{Index: max(result.Index, result.VersionIndex)}
	record.Rollout = handle.loadStep(ctx, &record.waitRecord)
	return c.reportCommit(ctx, streams, connection, record.Index, string(c.Prefix), handle.describeFinish(result),
		record)
}

type rolloutAbortCommand struct{ rolloutChangeFlags }

func (*rolloutAbortCommand) Help() string {
	return `No freeze refuses an abort. The command names each site that has not confirmed it after 5 s, and with --wait that is exit code 9.

Example:

	epilog rollout abort --prefix routes/ -m 'errors at the canary' --wait`
}

func (c *rolloutAbortCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	handle, _, err := c.findRollout(ctx, connection)
	if err != nil {
		return err
	}
	index, err := handle.AbortRollout(ctx, c.Message)
	if err != nil {
		return err
	}
	record := &rolloutRecord{Index: index, Rollout: handle.findStatus(ctx)}
	record.only = listExposedSelectors(record.Rollout)
	summary := fmt.Sprintf("rollout %d is aborted", handle.change.ID)
	err = c.reportCommit(ctx, streams, connection, index, string(c.Prefix), summary, record)
	if !c.Wait {
		streams.printNotice("%s", handle.describeWithdrawal(ctx, record.only, index))
	}
	return err
}

type rolloutStatusCommand struct {
	Prefix string `placeholder:"PREFIX" help:"Show only the rollouts that overlap this prefix."`
	clientFlags
}

func (*rolloutStatusCommand) Help() string {
	return "Examples:\n\n\tepilog rollout status\n\tepilog rollout status --prefix routes/ --json"
}

func (c *rolloutStatusCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	list, err := connection.ListRollouts(ctx, c.Prefix)
	if err != nil {
		return err
	}
	var paragraphs []string
	if len(list.Items) == 0 {
		paragraphs = []string{"no rollout is in progress"}
	}
	for _, rollout := range slices.Concat(list.Items, list.Ended) {
		paragraphs = append(paragraphs, describeRollout(&rollout))
	}
	return c.printResult(streams, list, "%s", terminal.Lines(strings.Join(paragraphs, "\n\n")))
}

// describeReach names the sites that have an active rollout.
func describeReach(rollout *client.Rollout) string {
	return fmt.Sprintf("only at %d of %s (%s)", len(rollout.Sites), plural.FormatCount(rollout.SiteCount, "site"),
		plural.JoinNames(rollout.Sites))
}

// summarizeRollout returns one line.
func summarizeRollout(rollout *client.Rollout) string {
	text := fmt.Sprintf("rollout %d of prefix %q", rollout.ID, rollout.Prefix)
	if rollout.Tag != "" {
		text += " (" + rollout.Tag + ")"
	}
	switch rollout.State {
	case client.RolloutActive:
		return fmt.Sprintf("%s is active, %s, and reverts in %s", text, describeReach(rollout),
			formatMilliseconds(new(max(rollout.RevertInMs, 0))))
	case client.RolloutFinishing:
		return text + " is finishing: every site has it, and the leader is making it an applied version"
	case client.RolloutFinished:
		return fmt.Sprintf("%s is finished, as the version at index %d", text, rollout.VersionIndex)
	}
	return text + " is " + string(rollout.State)
}

func describeStageSites(stage *client.RolloutStage) string {
	if len(stage.UncertainSites) == 0 {
		return cmp.Or(plural.JoinNames(stage.Sites), "no site")
	}
	return fmt.Sprintf("%s for certain (unknown for %s, changed on the roster since the end)",
		cmp.Or(plural.JoinNames(stage.Sites), "no site"), plural.JoinNames(stage.UncertainSites))
}

// describeRollout returns the summary, and a line for each step.
func describeRollout(rollout *client.Rollout) string {
	lines := []string{summarizeRollout(rollout), fmt.Sprintf("  by %s: %s", rollout.Author, rollout.Summary)}
	if rollout.Message != "" {
		lines = append(lines, fmt.Sprintf("  message: %q", rollout.Message))
	}
	for i, stage := range rollout.Stages {
		line := fmt.Sprintf("  stage %d at index %d, %s: %s adds %s", i+1, stage.Index, formatTime(stage.Time),
			plural.JoinNames(stage.Only), describeStageSites(&stage))
		if stage.Author != "" {
			line += ", promoted by " + stage.Author
		}
		if stage.Message != "" {
			line += fmt.Sprintf(": %q", stage.Message)
		}
		lines = append(lines, line)
	}
	if overridden := rollout.Overridden; overridden != nil {
		lines = append(lines, fmt.Sprintf("  overridden at %s (keys: %s)", plural.JoinNames(overridden.Sites),
			joinQuoted(overridden.Keys)))
	}
	if evidence := rollout.Evidence; evidence != nil && len(evidence.Sites) < len(rollout.Sites) {
		lines = append(lines, fmt.Sprintf("  served whole at %d of its %s: %s", len(evidence.Sites),
			plural.FormatCount(len(rollout.Sites), "site"), stages.ExplainUnserved(rollout, rollout.Sites)))
	}
	for i := range lines {
		lines[i] = terminal.Escape(lines[i])
	}
	end := rollout.End
	if end == nil {
		return strings.Join(append(lines, "  deadline: "+formatTime(rollout.RevertAt)), "\n")
	}
	action := "finish"
	if rollout.State == client.RolloutAborted {
		action = "abort"
	}
	text := strings.Join(lines, "\n") +
		fmt.Sprintf("\n  %s at index %d, %s, by %s", action, end.Index, formatTime(end.Time), end.Author)
	if end.Reason != "" {
		text += fmt.Sprintf(": %q", end.Reason)
	}
	return text
}
