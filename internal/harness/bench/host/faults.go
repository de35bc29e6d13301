package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// applyFaults applies and records the plan's faults for this node. startMachineTasks applies a Steal fault.
func (r *nodeRunner) applyFaults(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	faults := slices.DeleteFunc(slices.Clone(r.Plan.Faults), func(fault plan.Fault) bool {
		return !slices.Contains(fault.Nodes, r.node.Name)
	})
	for len(faults) > 0 && r.clock.sleepUntil(ctx, faults[0].At) {
		fault := faults[0]
		faults = faults[1:]
		if !r.meetsCondition(ctx, fault.OnlyIf) {
			continue
		}
		r.Logger.Info("fault starts", "node", r.node.Name, "action", fault.Action, "at", fault.At, "duration",
			fault.Duration)
		outage := record.Outage{Action: fault.Action, Start: fault.At, End: fault.End(), Emptied: fault.Empty}
		if running := r.process.Load(); fault.Action == plan.Starve && running != nil {
			workers.Go(func() {
				ctx, cancel := context.WithDeadline(ctx, r.clock.start.Add(fault.End()))
				defer cancel()
				running.starve(ctx, cmp.Or(fault.RunShare, plan.DefaultRunShare))
			})
		} else if fault.Action == plan.Kill {
			faults = mergeOverlappingKills(&outage, faults)
			r.killAndRestart(ctx, &outage)
		}
		r.updateRecord(func(node *record.Node) { node.Outages = append(node.Outages, outage) })
	}
}

// mergeOverlappingKills extends outage by the kills that start during it and
// returns the other faults. A stopped node meets no condition.
func mergeOverlappingKills(outage *record.Outage, faults []plan.Fault) []plan.Fault {
	var remaining []plan.Fault
	for _, fault := range faults {
		if fault.Action != plan.Kill || fault.At >= outage.End {
			remaining = append(remaining, fault)
		} else if fault.OnlyIf == "" {
			outage.End, outage.Emptied = max(outage.End, fault.End()), outage.Emptied || fault.Empty
		}
	}
	return remaining
}

// killAndRestart replaces the planned times of outage with the actual ones.
func (r *nodeRunner) killAndRestart(ctx context.Context, outage *record.Outage) {
	outage.Start = r.clock.now()
	r.stopNode()
	if directory := r.GetDataDirectory(r.node); outage.Emptied {
		if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
			r.reportFailure(err)
		}
	}
	if r.clock.sleepUntil(ctx, outage.End) {
		outage.End = r.clock.now()
		r.startNode()
	}
}

func (r *nodeRunner) meetsCondition(ctx context.Context, condition plan.Condition) bool {
	switch condition {
	case "":
		return true
	case plan.IsSource:
		return r.isBusySource()
	}
	status, err := r.getStatus(ctx)
	if err != nil {
		r.reportFailure(fmt.Errorf("evaluate the fault condition %q: %w", condition, err))
	}
	if condition == plan.IsLeader {
		return status.IsLeader
	}
	return slices.ContainsFunc(status.Parents, func(parent driver.Parent) bool {
		return parent.Region != r.node.Region
	})
}

func (r *nodeRunner) isBusySource() (isBusy bool) {
	const busyBytesPerSecond = plan.ReplicaBitsPerSecond / 8 / 10
	now := r.clock.now()
	r.updateUsage(now, func(usage *record.Usage) {
		isBusy = float64(usage.Counters[driver.BytesServed]) > busyBytesPerSecond*usage.Uptime.Seconds()
	})
	return isBusy
}
