package host

import (
	"context"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// diskInterval is longer than record.UsageInterval because a measurement visits every file.
const diskInterval = 5 * time.Second

// usageBaseline holds the previous readings of one process.
type usageBaseline struct {
	processUsage
	process  *process
	uptime   time.Duration
	counters map[driver.Counter]uint64
}

// sampleUsage adds each interval's cost to the window that contains the interval.
func (r *nodeRunner) sampleUsage(ctx context.Context) {
	var baseline usageBaseline
	for {
		end := r.clock.now().Truncate(record.UsageInterval) + record.UsageInterval
		if !r.clock.sleepUntil(ctx, end) {
			return
		}
		running := r.process.Load()
		if running == nil {
			continue
		}
		if running != baseline.process {
			baseline = usageBaseline{process: running}
		}
		midpoint := end - record.UsageInterval/2
		r.sampleProcess(midpoint, &baseline)
		r.sampleStatus(ctx, midpoint, &baseline)
		if end%diskInterval == 0 {
			diskMiB := measureDiskUsage(r.GetDataDirectory(r.node)) >> 20
			r.updateUsage(midpoint, func(usage *record.Usage) { usage.PeakDiskMiB = max(usage.PeakDiskMiB, diskMiB) })
		}
	}
}

func (r *nodeRunner) sampleProcess(at time.Duration, baseline *usageBaseline) {
	current := readProcessUsage(baseline.process.Pid)
	if current.cpu < baseline.cpu || current.writtenBytes < baseline.writtenBytes {
		return // The process has exited.
	}
	cgroupBytes := r.cgroup.readUsage()
	uptime := time.Since(baseline.process.startedAt).Round(time.Millisecond)
	r.updateUsage(at, func(usage *record.Usage) {
		usage.Uptime += uptime - baseline.uptime
		usage.CPU += current.cpu - baseline.cpu
		usage.SystemCPU += current.systemCPU - baseline.systemCPU
		usage.PeakMemoryMiB = max(usage.PeakMemoryMiB, current.anonymousBytes>>20)
		usage.PeakCgroupMiB = max(usage.PeakCgroupMiB, cgroupBytes>>20)
		usage.WrittenBytes += current.writtenBytes - baseline.writtenBytes
	})
	baseline.uptime, baseline.processUsage = uptime, current
}

func (r *nodeRunner) sampleStatus(ctx context.Context, at time.Duration, baseline *usageBaseline) {
	status, err := r.getStatus(ctx)
	if err != nil {
		return // The next sample includes this interval's counts.
	}
	r.updateUsage(at, func(usage *record.Usage) {
		for name, value := range status.Counters {
			if previous := baseline.counters[name]; value > previous {
				usage.Counters[name] += value - previous
			}
		}
		usage.Term = max(usage.Term, status.Term)
		usage.WasLeader = usage.WasLeader || status.IsLeader
		usage.DeadMemberCount = status.DeadMemberCount
		if status.Admission != nil {
			r.record.Admissions = append(r.record.Admissions,
				record.AdmissionSample{At: at, Admission: *status.Admission})
		}
		for _, parent := range status.Parents {
			if parent.RoundTrip > 0 {
				usage.LossPermille += int(math.Round(parent.Loss * 1000))
				usage.LossSampleCount++
				r.record.RoundTrips[parent.Region] = parent.RoundTrip.Round(100 * time.Microsecond)
			}
		}
	})
	baseline.counters = status.Counters
}

func (r *nodeRunner) getStatus(ctx context.Context) (driver.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.client.GetStatus(ctx)
}
