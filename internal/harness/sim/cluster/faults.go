package cluster

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

const (
	// maxFaultDuration exceeds the gossip window, so that some nodes need catch-up.
	maxFaultDuration = 9 * time.Second
	// maxReplayDelay lets a duplicate arrive in a later term or process.
	maxReplayDelay = 3 * time.Second
)

type faultState struct {
	partitions []*partition
	// Until replayUntil, some datagrams arrive a second time much later.
	replayUntil time.Duration
}

type partition struct {
	isBlocked func(from, to *simnet.Host) bool
}

// fault is one kind of fault. inject affects target, and ends within duration.
type fault struct {
	name   string
	inject func(target *node, duration time.Duration)
}

// recoverableFaultCount is how many of allFaults come before those that destroy data or change the members.
const recoverableFaultCount = 16

var allFaults = []fault{
	{"loss", func(n *node, duration time.Duration) {
		setTemporarily(n, &n.Conditions.Loss, n.random.Float64()/2, duration)
	}},
	{"burst loss", func(n *node, duration time.Duration) {
		n.Conditions.BurstDuration = time.Millisecond + n.drawDuration(time.Second)
		setTemporarily(n, &n.Conditions.BurstLoss, n.random.Float64()/2, duration)
	}},
	{"delay", func(n *node, duration time.Duration) {
		setTemporarily(n, &n.Conditions.Jitter, n.drawDuration(time.Second), duration)
	}},
	{"duplication", func(n *node, duration time.Duration) {
		setTemporarily(n, &n.Conditions.Duplication, 0.3, duration)
		n.faults.replayUntil = n.Now() + duration
	}},
	{
		"reordering",
		func(n *node, duration time.Duration) { setTemporarily(n, &n.Conditions.Reordering, 0.3, duration) },
	},
	{"partition", func(n *node, duration time.Duration) {
		group := n.drawGroup()
		n.addPartition(duration, func(from, to *simnet.Host) bool { return group[from.Index] != group[to.Index] })
	}},
	{"one-way partition", func(n *node, duration time.Duration) {
		group, isOutbound := n.drawGroup(), n.drawChance(2)
		n.addPartition(duration, func(from, to *simnet.Host) bool {
			return group[from.Index] == isOutbound && group[to.Index] != isOutbound
		})
	}},
	{"partial partition", func(n *node, duration time.Duration) {
		salt, fraction := n.random.Uint64(), n.random.Float64()/2
		n.addPartition(duration, func(from, to *simnet.Host) bool { return n.HashPath(from, to, salt) < fraction })
	}},
	{"pause", func(n *node, duration time.Duration) { n.host.Pause(duration) }},
	{"clock step", func(n *node, duration time.Duration) { n.stepWallClocks([]*node{n}, duration) }},
	{"clock step of voters", (*node).stepVoterClocks},
	{"outage of all voters", (*node).stopAllVoters},
	{"crash", (*node).crashFor},
	{"crash of a group", func(n *node, duration time.Duration) {
		for index, isIncluded := range n.drawGroup() {
			if isIncluded {
				n.nodes[index].crashFor(duration - n.drawDuration(duration/2))
			}
		}
	}},
	{"stalled WAL", func(n *node, duration time.Duration) { n.walStalledUntil = n.Now() + duration }},
	{"full disk", func(n *node, duration time.Duration) { n.storeFullUntil = n.Now() + duration }},
	{"emptied disk", requireRedundancy((*node).emptyDisk)},
	{"rolled-back disk", requireRedundancy((*node).rollBackDisk)},
	{"damaged Raft files", requireRedundancy((*node).damageRaftFiles)},
	{"damaged chunk", requireRedundancy((*node).damageChunk)},
	{"damaged block logs", (*node).damageBlockLogs},
	{"member change", (*node).changeMembers},
	{"leadership transfer", (*node).transferLeadership},
}

// injectFaults runs for duration. Each seed uses a random subset of the kinds,
// which reaches states that a uniform mix does not.
func (s *simulation) injectFaults(duration time.Duration, faults []fault) {
	end := s.Now() + duration
	s.Conditions = simnet.Conditions{Loss: drawElement(s, 0, 0.01, 0.05), Jitter: drawElement(s, 0, 5*time.Millisecond)}
	s.IsBlocked = func(from, to *simnet.Host) bool {
		return from != to &&
			slices.ContainsFunc(s.faults.partitions, func(p *partition) bool { return p.isBlocked(from, to) })
	}
	enabled := s.random.Perm(len(faults))[:2+s.random.IntN(len(faults)-1)]
	maxInterval := drawElement(s, 500*time.Millisecond, 1500*time.Millisecond, 3*time.Second)
	const minFaultDuration = 10 * time.Millisecond
	for {
		s.RunFor(min(s.drawDuration(maxInterval), end-s.Now()))
		remaining := end - s.Now()
		if remaining < minFaultDuration {
			s.RunFor(remaining)
			return
		}
		s.updateLostData()
		s.drawTarget().saveBackup()
		injected, target := faults[drawElement(s, enabled...)], s.drawTarget()
		faultDuration := min(minFaultDuration+s.drawDuration(maxFaultDuration)>>s.random.IntN(5), remaining)
		s.logger.Info("fault", "kind", injected.name, "target", target.info.Name, "duration", faultDuration, "head",
			s.history.getHead().Sequence)
		s.countEvent("faults drawn")
		injected.inject(target, faultDuration)
	}
}

// drawTarget favors the leader, then the voters.
func (s *simulation) drawTarget() *node {
	if leader := s.findLeader(); leader != nil && s.drawChance(3) {
		return leader.node
	}
	return drawElement(s, drawElement(s, s.voters, s.nodes)...)
}

// drawGroup returns, by Host.Index, a set of nodes that includes n.
func (n *node) drawGroup() []bool {
	isIncluded := drawElement(n.simulation,
		func(*node) bool { return false },
		func(*node) bool { return n.drawChance(3) },
		func(*node) bool { return !n.drawChance(10) },
		func(other *node) bool { return other.info.Region == n.info.Region },
		func(other *node) bool { return other.info.Role == n.info.Role },
	)
	group := make([]bool, len(n.nodes))
	for index, other := range n.nodes {
		group[index] = other == n || isIncluded(other)
	}
	return group
}

// setTemporarily resets condition to zero after duration.
func setTemporarily[T any](n *node, condition *T, value T, duration time.Duration) {
	*condition = value
	n.ScheduleAfter(duration, func() { *condition = *new(T) })
}

func (s *simulation) addPartition(duration time.Duration, isBlocked func(from, to *simnet.Host) bool) {
	added := &partition{isBlocked}
	s.faults.partitions = append(s.faults.partitions, added)
	s.ScheduleAfter(duration, func() {
		s.faults.partitions = slices.DeleteFunc(s.faults.partitions, func(p *partition) bool { return p == added })
	})
}

func (n *node) crashFor(duration time.Duration) { n.stopFor(duration, n.drawChance(2)) }

func (n *node) stopFor(duration time.Duration, isRebooted bool) {
	n.countEvent("crashes")
	n.crashProcess()
	if isRebooted {
		n.rebootHost()
	}
	n.ScheduleAfter(duration, n.startProcess)
}

func (n *node) transferLeadership(time.Duration) {
	if leader := n.findLeader(); leader != nil {
		leader.scheduleAfter(0, func() {
			// A refusal is as valid an outcome as a transfer.
			_ = leader.core.TransferLeadership(leader.readClock(), drawElement(n.simulation, n.voters...).info.Name)
			leader.dispatchEffects()
		})
	}
}
