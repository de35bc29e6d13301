package report

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// node is a planned node and its observations on the writer's clock.
type node struct {
	plan.Node
	observed record.Node
	outages  []outage
	host     *record.Host
	// lateCounts counts, for each window, the commits later than 3 s here.
	lateCounts []atomic.Int64
}

// getReportedName gives the followers of a host one name, so that a list of late servers stays short.
func (n *node) getReportedName() string {
	if n.Role.IsFollower() {
		return fmt.Sprintf("%ss of host %d", n.Role, n.HostIndex)
	}
	return n.Name
}

func findRecordFiles(paths []string) ([]string, error) {
	var files []string
	for _, root := range paths {
		if err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) == record.Extension {
				files = append(files, path)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// loadRecords refuses to mix runs. Copies of one file are harmless.
func loadRecords(p *plan.Plan, paths []string, missing *record.Messages) (map[int]*record.Host, *record.Writer, error) {
	files, err := findRecordFiles(paths)
	if err != nil {
		return nil, nil, err
	}
	hosts := map[int]*record.Host{}
	var writer *record.Writer
	var startTime time.Time
	for _, path := range files {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		file, err := record.Decode(data)
		switch {
		case err != nil:
			missing.Addf("%s is unreadable: %v", path, err)
			continue
		case file.PlanID != p.ID:
			return nil, nil, fmt.Errorf("%s belongs to plan %s, expected %s", path, file.PlanID, p.ID)
		case !startTime.IsZero() && !startTime.Equal(file.StartTime):
			return nil, nil, fmt.Errorf("%s is from the run of %v, but other files are from %v", path, file.StartTime,
				startTime)
		case file.Host != nil:
			hosts[file.Host.Index] = file.Host
		default:
			writer = file.Writer
		}
		startTime = file.StartTime
	}
	if writer == nil {
		return nil, nil, fmt.Errorf(
			"none of the %d record files under %v is a readable writer's record, which holds the history", len(files),
			paths)
	}
	return hosts, writer, nil
}

// collectNodes returns the nodes that have a record, and reports the others.
func (r *Report) collectNodes(hosts map[int]*record.Host) []*node {
	estimates := r.estimateClocks(hosts)
	var nodes []*node
	for _, planned := range r.plan.Nodes {
		var records []record.Node
		if host := hosts[planned.HostIndex]; host != nil && len(host.Machine) == len(r.plan.Windows) {
			records = host.Nodes
		}
		i := slices.IndexFunc(records, func(observed record.Node) bool {
			return observed.Name == planned.Name && len(observed.Usage) == len(r.plan.Windows)
		})
		if i < 0 {
			r.Verification.MissingRecords.Addf("no record of %s on host %d (%s)", planned.Name, planned.HostIndex,
				planned.Address)
			continue
		}
		convertTimes(&records[i], estimates[planned.HostIndex])
		nodes = append(nodes, &node{
			Node: planned, observed: records[i], host: hosts[planned.HostIndex],
			lateCounts: make([]atomic.Int64, len(r.plan.Windows)),
		})
	}
	for hostIndex, host := range hosts {
		for i := range host.Pauses {
			host.Pauses[i].Start = estimates[hostIndex].ConvertTime(host.Pauses[i].Start)
			r.Accuracy.LongestPause = max(r.Accuracy.LongestPause, Milliseconds(host.Pauses[i].Duration))
		}
		host.ProbeDelays = convertProbeDelays(host.ProbeDelays, estimates[hostIndex])
		if host.HasPauseMeter {
			r.Accuracy.PauseMeterCount++
		}
	}
	return nodes
}

func (r *Report) estimateClocks(hosts map[int]*record.Host) map[int]clocksync.Estimate {
	estimates := map[int]clocksync.Estimate{}
	var observerCores []float64
	for hostIndex := range r.plan.Hosts {
		host := hosts[hostIndex]
		if host == nil {
			continue
		}
		if len(host.ClockSamples) == 0 && !host.SharesClock {
			r.Verification.MissingRecords.Addf("host %d has no clock offset, so its times are uncorrected", hostIndex)
		}
		estimate, accuracy := clocksync.NewEstimate(host.ClockSamples), &r.Accuracy
		estimates[hostIndex] = estimate
		accuracy.ClockErrorBound = max(accuracy.ClockErrorBound, Milliseconds(estimate.ErrorBound))
		accuracy.ClockResidual = max(accuracy.ClockResidual, Milliseconds(estimate.Residual))
		accuracy.ClockDriftPPM = max(accuracy.ClockDriftPPM, math.Abs(estimate.DriftPPM))
		accuracy.Resolution = max(accuracy.Resolution, Milliseconds(host.Resolution))
		observerSeconds := host.ObserverCPU.Seconds()
		for _, fault := range r.plan.ListStealFaults(hostIndex) {
			observerSeconds -= fault.StolenShare * fault.Duration.Seconds() * float64(host.CoreCount)
		}
		observerCores = append(observerCores, observerSeconds/(r.plan.End()-r.plan.StartupTime).Seconds())
	}
	r.Accuracy.ObserverCores = newSpread(observerCores)
	return estimates
}

func convertTimes(observed *record.Node, clock clocksync.Estimate) {
	for i := range observed.Progress {
		observed.Progress[i].At = clock.ConvertTime(observed.Progress[i].At)
	}
	for i := range observed.Outages {
		outage := &observed.Outages[i]
		outage.Start, outage.End = clock.ConvertTime(outage.Start), clock.ConvertTime(outage.End)
	}
}
