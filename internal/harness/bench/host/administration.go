package host

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// runFollowers enrolls and starts the followers among runners one after another, and returns when ctx ends.
func runFollowers(ctx context.Context, runners []*nodeRunner) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, runner := range runners {
		if !runner.node.Role.IsFollower() {
			continue
		}
		if err := runner.enrollFollower(ctx); err != nil {
			runner.reportFailure(fmt.Errorf("enroll the follower within the startup time: %w", err))
			continue
		}
		tasks.Go(func() { runner.run(ctx) })
	}
}

func (r *nodeRunner) getAdministrator() (driver.Administrator, error) {
	administrator, isSupported := r.System.(driver.Administrator)
	if !isSupported {
		return nil, fmt.Errorf("system %q has no followers and no operations", r.Plan.System)
	}
	return administrator, nil
}

// enrollFollower retries until the startup time ends. An enrollment takes an index, so a later one
// would look like a write that was applied twice.
func (r *nodeRunner) enrollFollower(ctx context.Context) error {
	const retryInterval = 500 * time.Millisecond
	administrator, err := r.getAdministrator()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, r.clock.start.Add(r.Plan.StartupTime))
	defer cancel()
	for {
		if err := administrator.EnrollFollower(ctx, r.node); err == nil || !syncutil.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// runOperations runs the plan's operations through this voter, and returns their steps.
func (r *nodeRunner) runOperations(ctx context.Context) (steps []record.Step) {
	for i, operation := range r.Plan.Operations {
		r.clock.sleepUntil(ctx, operation.At)
		administrator, err := r.getAdministrator()
		if err == nil {
			err = administrator.RunOperation(ctx, r.node, operation, func(name string, run func() error) error {
				start, err := r.clock.now(), run()
				steps = append(steps, record.Step{
					OperationIndex: i, Name: name, Start: start, End: r.clock.now(), HasFailed: err != nil,
				})
				return err
			})
		}
		if err != nil {
			r.reportFailure(fmt.Errorf("the %s at %v: %w", operation.Kind, operation.At, err))
		}
	}
	return steps
}
