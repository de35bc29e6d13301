package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/realtime"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// checkStealFaults returns an error unless this host can apply its Steal faults.
func checkStealFaults(ctx context.Context, config Config) error {
	if len(config.Plan.ListStealFaults(config.HostIndex)) == 0 {
		return nil
	}
	return realtime.StealCPU(ctx, plan.MaxStolenShare, 0)
}

// startMachineTasks starts the faults and measurements that concern the machine rather than one node.
func startMachineTasks(
	ctx context.Context, config Config, clock timeline, tasks *sync.WaitGroup, hostRecord *record.Host,
	reportFailure func(error),
) {
	steals := config.Plan.ListStealFaults(config.HostIndex)
	for _, fault := range steals {
		tasks.Go(func() {
			if clock.sleepUntil(ctx, fault.At) {
				if err := realtime.StealCPU(ctx, fault.StolenShare, fault.Duration); err != nil {
					reportFailure(err)
				}
			}
		})
	}
	tasks.Go(func() { hostRecord.Machine = measureMachineUsage(ctx, config.Plan, steals, clock) })
	tasks.Go(func() { hostRecord.Loads = measureLoads(ctx, clock) })
	if config.SharesClock {
		return // The hosts are one machine, on which a pause of one core says nothing about a node.
	}
	tasks.Go(func() {
		var err error
		hostRecord.Pauses, err = realtime.MeasurePauses(ctx, clock.start, config.Plan.End()+plan.DrainTime)
		if hostRecord.HasPauseMeter = err == nil; err != nil {
			config.Logger.Warn("the host's pauses are not measured", "error", err)
		}
	})
}

// measureLoads returns the machine's load in each record.LoadInterval until ctx ends.
func measureLoads(ctx context.Context, clock timeline) (loads []record.Load) {
	previous := ReadMachineTicks()
	for clock.sleepUntil(ctx, time.Duration(len(loads)+1)*record.LoadInterval) {
		current := ReadMachineTicks()
		// If the reading is late, it covers several intervals.
		for elapsedCount := int(clock.now() / record.LoadInterval); len(loads) < elapsedCount; {
			loads = append(loads, current.Subtract(previous).ComputeLoad())
		}
		previous = current
	}
	return loads
}

// measureMachineUsage reads the machine's counters wherever a window or one of steals starts or ends.
func measureMachineUsage(ctx context.Context, p *plan.Plan, steals []plan.Fault, clock timeline) []record.MachineUsage {
	var ends []time.Duration
	for _, window := range p.Windows {
		ends = append(ends, window.End())
	}
	for _, fault := range steals {
		ends = append(ends, fault.At, fault.End())
	}
	slices.Sort(ends)
	usages := make([]record.MachineUsage, len(p.Windows))
	var start time.Duration
	previous, previousLink, previousCPU := ReadMachineTicks(), readLinkBytes(), readOwnCPUTime()
	for _, end := range slices.Compact(ends) {
		clock.sleepUntil(ctx, end)
		current, usage := ReadMachineTicks(), &usages[p.FindWindow(start)]
		elapsed := current.Subtract(previous)
		usage.All = usage.All.Add(elapsed)
		isActive := func(fault plan.Fault) bool { return fault.At <= start && start < fault.End() }
		if !slices.ContainsFunc(steals, isActive) {
			usage.OutsideSteals = usage.OutsideSteals.Add(elapsed)
		}
		link := readLinkBytes()
		usage.Link.Received += link.Received - previousLink.Received
		usage.Link.Sent += link.Sent - previousLink.Sent
		ownCPU := readOwnCPUTime()
		usage.ObserverCPU += ownCPU - previousCPU
		start, previous, previousLink, previousCPU = end, current, link, ownCPU
	}
	return usages
}
