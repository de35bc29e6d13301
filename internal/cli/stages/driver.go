package stages

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// DefaultRevertAfter is how long after its last renewal the leader aborts a driven rollout. It outlasts several
	// elections, and keeps the abort within 2 minutes of the Driver's death.
	DefaultRevertAfter = 90 * time.Second
	// maxRenewalInterval is also how soon the Driver notices an abort or a finish by someone else.
	maxRenewalInterval = 5 * time.Second
	// guardRetryTimeout is how long a stage that a guard refuses is retried. The guard measures the previous stage
	// in the cluster's elapsed time, which may fall behind the Driver's clock at an election.
	guardRetryTimeout = 5 * time.Second
	retryInterval     = time.Second
)

// Cluster is what a Driver needs of a client, for one rollout.
type Cluster interface {
	// PromoteRollout adds the sites of selectors, renews the deadline, and returns the new index that this takes.
	PromoteRollout(ctx context.Context, selectors ...string) (index uint64, err error)
	FinishRollout(ctx context.Context) (client.RolloutResult, error)
	AbortRollout(ctx context.Context, reason string) (index uint64, err error)
	// FetchRollout returns a status that reflects every earlier call.
	FetchRollout(ctx context.Context) (client.Rollout, error)
	// FetchEvidence is FetchRollout with client.WithServedSince, unless sinceIndex is 0. index is that of the status.
	FetchEvidence(ctx context.Context, sinceIndex uint64) (rollout client.Rollout, index uint64, err error)
	// WaitForSites returns an error that names the sites of selectors which have not applied and rendered index
	// within timeout, unless enough others have.
	WaitForSites(
		ctx context.Context, selectors []string, index uint64, timeout time.Duration,
	) (client.WaitResult, error)
}

// Subject is what one run of the check should test.
type Subject struct {
	Selector string
	// Sites holds the sites that the stage has added, and ReachedSites all that have the rollout. Both have only
	// those that store a part of the change, and that have just confirmed the newest index.
	Sites, ReachedSites []string
}

// Driver takes a rollout that has been started for the first of Stages to its finish, or aborts it.
type Driver struct {
	Cluster Cluster
	Stages  []system.Stage
	// RevertAfter is that of the rollout.
	RevertAfter time.Duration
	// Timeout is how long the sites of a stage may take to load the rollout.
	Timeout time.Duration
	// RunCheck returns an error if the sites are unhealthy. CheckInterval is the pause between two runs.
	RunCheck      func(context.Context, Subject) error
	CheckInterval time.Duration
	// ReportProgress is given each step, as a sentence.
	ReportProgress func(format string, arguments ...any)
}

// Run returns the result of the finish. After any failure, and once ctx ends, it aborts the rollout, and returns
// an error that has the cause and says what became of the rollout.
func (d *Driver) Run(ctx context.Context) (client.RolloutResult, error) {
	err := d.runStages(ctx)
	if err == nil {
		var result client.RolloutResult
		if result, err = retryCall(ctx, d.RevertAfter, d.Cluster.FinishRollout); err == nil {
			return result, nil
		}
		err = fmt.Errorf("finish the rollout: %w", err)
	}
	if ctx.Err() != nil {
		err = interruption{ctx.Err()}
	}
	return d.endFailedRollout(context.WithoutCancel(ctx), err)
}

// interruption is the failure of a Driver whose context has ended.
type interruption struct{ error }

func (interruption) Error() string   { return "the command was interrupted" }
func (i interruption) Unwrap() error { return i.error }

// runStages renews the deadline meanwhile, because one wait or one check may take longer than RevertAfter.
func (d *Driver) runStages(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer cancel(nil)
	renewals.Go(func() {
		for syncutil.Sleep(ctx, min(d.RevertAfter/4, maxRenewalInterval)) {
			if _, err := d.promoteRollout(ctx); err != nil {
				cancel(fmt.Errorf("renew the rollout: %w", err))
			}
		}
	})
	for i, stage := range d.Stages {
		if err := d.runStage(ctx, i); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return fmt.Errorf("stage %d (%s) failed: %w", i+1, stage.Selector, err)
		}
	}
	return nil
}

func (d *Driver) promoteRollout(ctx context.Context, selectors ...string) (uint64, error) {
	return retryCall(ctx, d.RevertAfter, func(ctx context.Context) (uint64, error) {
		return d.Cluster.PromoteRollout(ctx, selectors...)
	})
}

func (d *Driver) runStage(ctx context.Context, stageIndex int) error {
	stage, label := d.Stages[stageIndex], fmt.Sprintf("stage %d of %d", stageIndex+1, len(d.Stages))
	monitor := newStageMonitor(d, stageIndex)
	if err := monitor.startStage(ctx); err != nil {
		return err
	}
	d.ReportProgress("%s: %s has loaded it (%s); checking for %s", label, stage.Selector,
		plural.JoinNames(monitor.subject.Load().Sites), stage.Duration)

	for duration := stage.Duration; ; {
		if err := d.checkStage(ctx, monitor, duration); err != nil {
			return err
		}
		var isExtended bool
		if duration, isExtended = monitor.takeExtension(stage.Duration); !isExtended {
			d.ReportProgress("%s: passed", label)
			return nil
		}
		d.ReportProgress("%s: its sites could not be observed for a while; checking for another %s", label,
			duration.Round(time.Second))
	}
}

// checkStage runs the check and the reviews side by side, so that neither pauses while the other waits.
func (d *Driver) checkStage(ctx context.Context, monitor *stageMonitor, duration time.Duration) error {
	end, hasPassedChecks := time.Now().Add(duration), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := repeatUntil(ctx, end, d.CheckInterval, func() error { return d.RunCheck(ctx, *monitor.subject.Load()) })
		if err == nil {
			close(hasPassedChecks)
		}
		return err
	})
	group.Go(func() error { return monitor.reviewUntil(ctx, hasPassedChecks) })
	return group.Wait()
}

// repeatUntil calls step until it fails. Its last call starts at end or later, so the calls span the whole time.
func repeatUntil(ctx context.Context, end time.Time, interval time.Duration, step func() error) error {
	for {
		isLast := !time.Now().Before(end)
		if err := step(); err != nil || isLast {
			return err
		}
		if !syncutil.Sleep(ctx, min(interval, time.Until(end))) {
			return ctx.Err()
		}
	}
}

// retryCall repeats call for up to timeout while the cluster is unavailable. Every call of a Cluster is idempotent.
func retryCall[Result any](
	ctx context.Context, timeout time.Duration, call func(context.Context) (Result, error),
) (Result, error) {
	for start := time.Now(); ; {
		result, err := call(ctx)
		switch client.CodeOf(err) {
		case client.Unreachable, client.NoQuorum, client.NotReady, client.Overloaded, client.OutcomeUnknown,
			client.TooStale, client.IndexNotReached:
		case client.GuardFailed:
			timeout = min(timeout, guardRetryTimeout)
		default:
			return result, err
		}
		if time.Since(start) >= timeout || !syncutil.Sleep(ctx, retryInterval) {
			return result, err
		}
	}
}
