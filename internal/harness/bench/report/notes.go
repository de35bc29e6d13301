package report

import (
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// referenceDataSize is the size of the reference scenario's keys and values, in bytes.
const referenceDataSize = 3e9

// addNotes says what a reader must know before comparing the figures with a target.
func (r *Report) addNotes(nodes []*node) {
	addNote := func(format string, arguments ...any) { r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...)) }
	if size := float64(r.Dataset.KeyCount) * float64(r.Dataset.MeanItemSize); size != referenceDataSize {
		addNote("The data is scaled to %.3g GB, %.3g times that of the reference scenario.", size/1e9,
			size/referenceDataSize)
	}
	if r.FollowerCount > 0 {
		addNote("A follower on its upstream's host uses loopback as its LAN, and shares the files of the initial data.")
	}
	if slices.ContainsFunc(r.plan.Hosts, func(host plan.Host) bool { return host.CountSites() > 1 }) {
		addNote("Sites that share a host bypass its loss, delay and link rate when they relay to each other.")
	}
	if r.MemoryLimitMiB <= 0 {
		return
	}
	unlimited := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.observed.MemoryLimitError == "" })
	if len(unlimited) == 0 {
		addNote("A cgroup limited each replica to %d MiB, with its page cache.", r.MemoryLimitMiB)
		return
	}
	addNote("The memory limit of %d MiB was NOT ENFORCED on %d replicas. %s: %s", r.MemoryLimitMiB, len(unlimited),
		unlimited[0].Name, unlimited[0].observed.MemoryLimitError)
}

// checkDiskLimit compares the sampled sizes with the limit. No quota stops a replica at it.
func (r *Report) checkDiskLimit(nodes []*node) {
	for _, n := range nodes {
		var peakMiB int64
		for _, usage := range n.observed.Usage {
			peakMiB = max(peakMiB, usage.PeakDiskMiB)
		}
		if n.Role == plan.Replica && r.DiskLimitMiB > 0 && peakMiB > r.DiskLimitMiB {
			r.Verification.Failures.Addf("%s used %d MiB of disk, expected at most %d", n.Name, peakMiB, r.DiskLimitMiB)
		}
	}
}
