package report

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// HostGroupUsage is the CPU use of each host of one kind, outside its Steal faults.
type HostGroupUsage struct {
	Name      string `json:"name"`
	HostCount int    `json:"host_count"`
	// BusyPercent includes NicePercent and HypervisorPercent; see record.Ticks.
	BusyPercent        Spread `json:"busy_percent"`
	WithoutNicePercent Spread `json:"without_nice_percent"`
	NicePercent        Spread `json:"nice_percent"`
	HypervisorPercent  Spread `json:"hypervisor_percent"`
}

func (a *analysis) summarizeHostUsage(windowIndexes []int) []HostGroupUsage {
	var unstolen, stolen, voters []record.Ticks
	isCounted := map[int]bool{}
	for _, node := range a.nodes {
		var ticks record.Ticks
		for _, i := range windowIndexes {
			ticks = ticks.Add(node.host.Machine[i].OutsideSteals)
		}
		switch {
		case isCounted[node.HostIndex] || ticks.Total == 0:
		case a.plan.Hosts[node.HostIndex].VoterCount > 0:
			voters = append(voters, ticks)
		case slices.ContainsFunc(node.outages, func(o outage) bool { return o.Action == plan.Steal }):
			stolen = append(stolen, ticks)
		default:
			unstolen = append(unstolen, ticks)
		}
		isCounted[node.HostIndex] = true
	}
	return slices.DeleteFunc([]HostGroupUsage{
		summarizeHostGroup("replica hosts without a steal fault", unstolen),
		summarizeHostGroup("replica hosts between steal faults", stolen),
		summarizeHostGroup("voter hosts", voters),
	}, func(group HostGroupUsage) bool { return group.HostCount == 0 })
}

func summarizeHostGroup(name string, hosts []record.Ticks) HostGroupUsage {
	var busy, withoutNice, nice, hypervisor []float64
	for _, ticks := range hosts {
		percentPerTick := 100 / float64(ticks.Total)
		busy = append(busy, float64(ticks.Busy)*percentPerTick)
		withoutNice = append(withoutNice, float64(ticks.Busy-ticks.Nice)*percentPerTick)
		nice = append(nice, float64(ticks.Nice)*percentPerTick)
		hypervisor = append(hypervisor, float64(ticks.Hypervisor)*percentPerTick)
	}
	return HostGroupUsage{
		name, len(hosts), newSpread(busy), newSpread(withoutNice), newSpread(nice), newSpread(hypervisor),
	}
}

// pauseCursor searches one host's pauses for times that are close to each other.
type pauseCursor struct {
	host     *record.Host
	position int
}

// skipPause returns the end of the pause that contains at, or else at.
func (c *pauseCursor) skipPause(at time.Duration) time.Duration {
	pauses := c.host.Pauses
	for c.position > 0 && pauses[c.position-1].End() > at {
		c.position--
	}
	for c.position < len(pauses) && pauses[c.position].End() <= at {
		c.position++
	}
	if c.position < len(pauses) && pauses[c.position].Start <= at {
		return pauses[c.position].End()
	}
	return at
}
