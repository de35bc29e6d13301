package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/shell"
	"github.com/hulvane/epilog/internal/cli/stages"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// stageList is a text that system.ParseStages accepts. An unset shell variable must not skip the stages.
type stageList string

func (l stageList) AfterApply() error {
	_, err := system.ParseStages(string(l))
	return err
}

// checkScript keeps an unset shell variable from skipping the check.
type checkScript string

func (s checkScript) AfterApply() error {
	if strings.TrimSpace(string(s)) == "" {
		return errors.New("--check is empty")
	}
	return nil
}

// rolloutFlags is embedded by apply.
type rolloutFlags struct {
	Stages        stageList        `group:"Rollout:" placeholder:"SELECTOR:DURATION,..." help:"Show the version to these sites in turn, each for that long, and then to all. A selector is LABEL=VALUE or percent=N."`
	Check         checkScript      `group:"Rollout:" placeholder:"COMMAND" help:"Shell command that must succeed throughout each stage. $$EPILOG_ROLLOUT_SELECTOR and $$EPILOG_ROLLOUT_SITES name what to test."`
	CheckInterval time.Duration    `group:"Rollout:" default:"5s" help:"Pause between two runs of --check."`
	Only          selectorList     `group:"Rollout:" placeholder:"SELECTOR" help:"Show the version only to these sites, until 'epilog rollout' continues. Repeatable."`
	RevertAfter   positiveDuration `group:"Rollout:" placeholder:"DURATION" help:"Time after which the leader aborts the rollout unless it is renewed (default: 1h, or 90s with --stages, which renews it)."`
}

func (c *applyCommand) Validate() error {
	switch {
	case c.Stages != "" && len(c.Only) > 0:
		return errors.New("pass either --stages or --only, not both")
	case c.Check != "" && c.Stages == "":
		return errors.New("--check needs --stages")
	case c.RevertAfter != 0 && c.Stages == "" && len(c.Only) == 0:
		return errors.New("--revert-after needs --only or --stages")
	case c.Stages != "" && (c.CheckInterval <= 0 || c.Timeout <= 0):
		return fmt.Errorf("--check-interval is %s and --timeout is %s, expected positive durations",
			c.CheckInterval, c.Timeout)
	}
	return nil
}

// listStages returns nothing without --stages.
func (f *rolloutFlags) listStages() []system.Stage {
	list, _ := system.ParseStages(string(f.Stages)) // AfterApply has refused any other error.
	return list
}

// connect refuses a stage without a site before the first one starts.
func (c *applyCommand) connect(ctx context.Context, streams *console) (*client.Client, error) {
	flags := c.waitFlags
	if c.Stages != "" {
		flags.MinPercent = nil // It applies to the stages, and so needs no --wait.
	}
	connection, err := flags.connect(ctx, streams)
	c.connectedAt = flags.connectedAt
	if err != nil {
		return nil, err
	}
	for _, stage := range c.listStages() {
		selector := client.SiteSelector{Only: []string{string(stage.Selector)}}
		if err := checkSelection(ctx, connection, selector); err != nil {
			return nil, fmt.Errorf("stage %s: %w", stage, err)
		}
	}
	return connection, nil
}

func (f *rolloutFlags) getRevertAfter() time.Duration {
	if f.Stages != "" {
		return cmp.Or(time.Duration(f.RevertAfter), stages.DefaultRevertAfter)
	}
	return cmp.Or(time.Duration(f.RevertAfter), txn.DefaultRevertAfter)
}

// buildRolloutStart returns nil if the version goes to every site at once.
func (f *rolloutFlags) buildRolloutStart() *client.RolloutStart {
	start := &client.RolloutStart{Only: f.Only, RevertAfter: f.getRevertAfter().String()}
	if f.Stages != "" {
		start.Only, start.PlannedStages = []string{string(f.listStages()[0].Selector)}, string(f.Stages)
	} else if len(f.Only) == 0 {
		return nil
	}
	return start
}

// continueRollout follows the commit that has started a rollout.
func (c *applyCommand) continueRollout(
	ctx context.Context, streams *console, connection *client.Client, started client.PublishResult,
) error {
	rollout := &rolloutHandle{
		connection: connection, minPercent: c.buildSelector().MinPercent, versionTimeout: c.Timeout,
		change: client.RolloutChange{Prefix: string(c.Prefix), ID: started.Index, Override: c.Override},
	}
	record, summary := describePublication(streams, started)
	if c.Stages != "" {
		return c.driveStages(ctx, streams, rollout, record, summary)
	}
	record.only, record.Rollout = c.Only, rollout.loadStep(ctx, &record.waitRecord)
	if record.Rollout != nil {
		summary += "; " + describeReach(record.Rollout)
	}
	if !c.JSON {
		defer streams.printNotice("Continue with `epilog rollout promote|finish|abort --prefix %s` within %s, or the "+
			"leader aborts it.", quoteForShell(string(c.Prefix)), c.getRevertAfter())
	}
	return c.reportCommit(ctx, streams, connection, record.Index, string(c.Prefix), summary, record)
}

func (c *applyCommand) driveStages(
	ctx context.Context, streams *console, rollout *rolloutHandle, record *publication, summary string,
) error {
	streams.printNotice("rollout %d of prefix %q: %s", rollout.change.ID, c.Prefix, summary)
	driver := stages.Driver{
		Cluster: rollout, Stages: c.listStages(), RevertAfter: c.getRevertAfter(), Timeout: c.Timeout,
		CheckInterval: c.CheckInterval, ReportProgress: streams.printNotice,
		RunCheck: func(ctx context.Context, subject stages.Subject) error {
			return c.runCheck(ctx, rollout.change.ID, subject)
		},
	}
	finished, err := driver.Run(ctx)
	if err != nil {
		ctx = context.WithoutCancel(ctx)
		status, statusErr := rollout.FetchRollout(ctx)
		if statusErr == nil {
			record.Rollout = &status
		}
		if status.State == client.RolloutAborted {
			withdrawal := rollout.describeWithdrawal(ctx, listExposedSelectors(&status), status.End.Index)
			err = fmt.Errorf("%w. %s", err, withdrawal)
		}
		if c.JSON {
			err = errors.Join(err, printJSON(streams.stdout, record))
		}
		if errors.Is(err, stages.ErrUnknownEnd) && status.State != client.RolloutAborted {
			return &exitError{err, exitOutcomeUnknown}
		}
		return &exitError{err, exitCheckFailed}
	}
	record.Index, record.Rollout = max(finished.Index, finished.VersionIndex), rollout.loadStep(ctx, &record.waitRecord)
	// Writes from during the rollout are part of the state that the version replaces.
	record.PreviousIndex = record.Index - 1
	if status := record.Rollout; status != nil && status.State == client.RolloutFinished {
		if count := countChanges(record.Summary) - countChanges(status.Summary); count > 0 {
			streams.printNotice("The version lacks the change of %s, which another write or an expiry has ended "+
				"meanwhile. `epilog diff` shows the difference from the input.", plural.FormatCount(count, "key"))
		}
		record.Summary, summary = status.Summary, status.Summary.String()
	} else {
		summary += " at the start"
	}
	summary += "; " + rollout.describeFinish(finished)
	return c.reportCommit(ctx, streams, rollout.connection, record.Index, string(c.Prefix), summary, record)
}

func countChanges(summary txn.Summary) int { return summary.Added + summary.Updated + summary.Deleted }

func (c *applyCommand) runCheck(ctx context.Context, rolloutID uint64, subject stages.Subject) error {
	err := shell.RunScript(ctx, string(c.Check), c.Timeout,
		"EPILOG_ROLLOUT_PREFIX="+string(c.Prefix),
		fmt.Sprint("EPILOG_ROLLOUT_ID=", rolloutID),
		"EPILOG_ROLLOUT_SELECTOR="+subject.Selector,
		"EPILOG_ROLLOUT_SITES="+strings.Join(subject.Sites, " "),
		"EPILOG_ROLLOUT_REACHED_SITES="+strings.Join(subject.ReachedSites, " "))
	if err != nil {
		return fmt.Errorf("check %w", err)
	}
	return nil
}
