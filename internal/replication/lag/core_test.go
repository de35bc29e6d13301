package lag

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

// network connects the leader, at index 0, and replicas in three regions, with 5% loss.
type network struct {
	*testing.T
	now    time.Duration
	random *rand.Rand
	peers  []peer.Info
	cores  []*Core
	// lags holds each replica's delay. A replica that isDown neither sends nor receives.
	lags                      []time.Duration
	isDown, isCatchingUp      []bool
	sentCounts, receiveCounts []int
	// busyIndex is the replica with 0.25 spare cores. The others have 1.
	busyIndex int
	loss      float64
	routes    []Route
	isBlocked func(sender, recipient int) bool
	// kindCounts counts the sent datagrams by their first byte. The other counts are those of direct reports.
	kindCounts [256]int
}

func newNetwork(t *testing.T, replicaCount int) *network {
	count := replicaCount + 1
	n := &network{
		T: t, random: rand.New(rand.NewPCG(1, 1)), lags: make([]time.Duration, count), isDown: make([]bool, count),
		sentCounts: make([]int, count), receiveCounts: make([]int, count), routes: make([]Route, count),
		isBlocked: func(int, int) bool { return false }, loss: 0.05, isCatchingUp: make([]bool, count),
	}
	n.routes[0].IsLeader = true
	for i := range count {
		n.peers = append(n.peers, peer.Info{
			Name: fmt.Sprint("site-", i), Role: peer.Replica, Region: fmt.Sprint(i % 3),
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)),
		})
	}
	n.peers[0].Role = peer.Voter
	for i, info := range n.peers {
		n.cores = append(n.cores, NewCore(info))
		n.cores[i].SetPeers(slices.Delete(slices.Clone(n.peers), i, i+1), nil)
	}
	n.runFor(3 * time.Second)
	return n
}

func buildProgress(now, lag time.Duration) Progress {
	return Progress{
		BlockTime: int64(time.Hour + now - lag), AppliedAt: now, KnownHead: block.Position{Sequence: uint64(now)},
		Staleness: lag, IsStalenessKnown: true,
	}
}

func (n *network) runFor(duration time.Duration) {
	for end := n.now + duration; n.now < end; {
		n.now += SampleInterval
		for i := 1; i < len(n.cores); i++ {
			if !n.isDown[i] {
				progress := buildProgress(n.now, n.lags[i])
				if progress.SpareCores = 1; i == n.busyIndex {
					progress.SpareCores = 0.25
				}
				progress.IsCatchingUp = n.isCatchingUp[i]
				n.cores[i].AddSample(n.now, progress)
				n.sendDatagrams(i)
			}
		}
	}
}

func (n *network) sendDatagrams(sender int) {
	for _, datagram := range n.cores[sender].TakeDatagrams(n.now, n.routes[sender]) {
		recipient, kind := int(datagram.To.Port()), datagram.Payload[0]
		n.kindCounts[kind]++
		if kind == reportVersion {
			n.sentCounts[sender]++
		}
		if n.isDown[recipient] || n.isBlocked(sender, recipient) || n.random.Float64() < n.loss {
			continue
		}
		if kind == reportVersion {
			n.receiveCounts[recipient]++
		}
		from := n.peers[sender]
		err := n.cores[recipient].HandleDatagram(n.now, n.routes[recipient], from.Name, from.Address, datagram.Payload)
		if err != nil {
			n.Fatal(err)
		}
		n.sendDatagrams(recipient)
	}
}

func (n *network) expectSlowest(expectedName string, expectedLag time.Duration) {
	n.Helper()
	name, lag := "", time.Duration(0)
	for _, report := range n.cores[0].ListReports(n.now) {
		if reported := time.Hour + n.now - time.Duration(report.LogTime); reported > lag {
			name, lag = report.Replica, reported
		}
	}
	if name != expectedName || lag != expectedLag {
		n.Fatalf("slowest = %q by %v, expected %q by %v", name, lag, expectedName, expectedLag)
	}
}

func TestVoterLearnsOfEverySlowReplicaDespiteDeadOnes(t *testing.T) {
	n := newNetwork(t, 120)
	for i := 1; i <= 120; i++ {
		// The first recipient dies without the members knowing.
		if dead := n.cores[i].recipients[0].Port(); dead != 0 {
			n.isDown[dead] = true
		}
		n.lags[i] = 2 * time.Second
		n.runFor(1200 * time.Millisecond)
		n.expectSlowest(n.peers[i].Name, 2*time.Second)
		n.lags[i] = 0
		clear(n.isDown)
		n.runFor(4 * time.Second)
		n.expectSlowest("", 0)
	}
}

// The parent has no sample of its own, so it does not count. journal/dense-fleet.md has a run with such a parent.
func TestStarvedParentDoesNotAddToTheLagOfItsChild(t *testing.T) {
	const parentDelay, maxLag = 3 * time.Second, 100 * time.Millisecond
	n := newNetwork(t, 120)
	childIndex := slices.IndexFunc(n.cores, func(c *Core) bool { return len(c.recipients) == 2 })
	child, parentInfo := n.cores[childIndex], n.peers[n.cores[childIndex].recipients[0].Port()]
	parent := NewCore(parentInfo)
	parent.SetPeers(n.peers[:1], nil)
	sentAt := n.now + refreshInterval
	child.AddSample(sentAt, buildProgress(sentAt, 0))
	sent, _ := child.TakeReport(sentAt)
	now := sentAt + parentDelay
	if err := parent.ReceiveReport(now, child.self.Name, sent); err != nil {
		t.Fatal(err)
	}
	forwarded, _ := parent.TakeReport(now)
	report, _ := decodeReport(forwarded) // A parent that forwards nothing names no replica.
	if lag := time.Hour + now - time.Duration(report.LogTime); report.Replica != "" && lag > maxLag {
		t.Errorf("the parent reports a lag of %v for %s, expected at most %v", lag, report.Replica, maxLag)
	}
}

func TestLeaderLearnsOfEverySlowReplicaBelowParentsThatDoNotCount(t *testing.T) {
	const replicaCount = 120
	for slow := 1; slow <= replicaCount; slow++ {
		n := newNetwork(t, replicaCount)
		parents := n.cores[slow].recipients
		if len(parents) < 2 {
			continue
		}
		for i := 1; i <= replicaCount; i++ {
			n.routes[i].NextHop = n.peers[0].Address
		}
		for _, parent := range parents {
			n.isCatchingUp[parent.Port()] = true
		}
		n.runFor(2 * time.Second)
		n.lags[slow] = 2 * time.Second
		n.runFor(1200 * time.Millisecond)
		n.expectSlowest(n.peers[slow].Name, 2*time.Second)
	}
}

func TestVoterLearnsOfTheLeastSpareCPUAmongReplicasThatCount(t *testing.T) {
	n := newNetwork(t, 120)
	expectLeast := func(expected float64) {
		t.Helper()
		n.runFor(4 * time.Second)
		least := 1.0
		for _, report := range n.cores[0].ListReports(n.now) {
			least = min(least, report.SpareCores)
		}
		if least != expected {
			t.Fatalf("with busyIndex %d, the least spare CPU is %.2f, expected %.2f", n.busyIndex, least, expected)
		}
	}
	n.lags[2] = 500 * time.Millisecond
	for n.busyIndex = 1; n.busyIndex <= 120; n.busyIndex += 7 {
		expectLeast(0.25)
	}
	n.busyIndex, n.isDown[5] = 5, true
	expectLeast(1)
}

func TestTrafficOfANodeDoesNotGrowWithTheFleet(t *testing.T) {
	const seconds = 5
	for _, replicaCount := range []int{150, 1500} {
		n := newNetwork(t, replicaCount)
		clear(n.sentCounts)
		clear(n.receiveCounts)
		n.runFor(seconds * time.Second)
		sent, received := slices.Max(n.sentCounts)/seconds, slices.Max(n.receiveCounts)/seconds
		if sent > 4 || received > 32 || n.receiveCounts[0]/seconds > 12 {
			t.Errorf("%d replicas: up to %d packets/s sent and %d received, %d by the voter; expected 4, 32 and 12",
				replicaCount, sent, received, n.receiveCounts[0]/seconds)
		}
	}
}

func TestReplicaCountsOnlyAfterItHasKeptUp(t *testing.T) {
	n := newNetwork(t, 30)
	n.lags[7] = 4 * time.Second
	n.runFor(5 * time.Second)
	n.expectSlowest("site-7", 4*time.Second)

	n.isDown[7] = true
	n.runFor(4 * time.Second)
	n.expectSlowest("", 0)
	n.isDown[7] = false
	n.runFor(5 * time.Second)
	n.expectSlowest("", 0)

	n.lags[7] = 300 * time.Millisecond
	n.runFor(2 * time.Second)
	n.expectSlowest("site-7", 300*time.Millisecond)

	for i, core := range n.cores {
		core.SetPeers(slices.Delete(slices.Clone(n.peers), i, i+1), map[string]bool{"site-7": true})
	}
	n.runFor(4 * time.Second)
	n.expectSlowest("", 0)
}

func TestCheckpointBacklogIsReportedAsLag(t *testing.T) {
	var m meter
	for now := SampleInterval; now <= 5*time.Second; now += SampleInterval {
		progress := buildProgress(now, 0)
		progress.IsBacklogged = true
		m.addSample(now, progress)
	}
	if lag := time.Hour - m.getOffset(); !m.isKeepingUp || lag != backlogLag {
		t.Errorf("isKeepingUp = %t with a lag of %v, expected true and %v", m.isKeepingUp, lag, backlogLag)
	}
}

func TestStalledReplicaReportsUntilTheStallTimeout(t *testing.T) {
	var m meter
	now := SampleInterval
	for ; now <= 2*time.Second; now += SampleInterval {
		m.addSample(now, buildProgress(now, 0))
	}
	stalled := buildProgress(now, 0)
	for ; now <= 5*time.Second; now += SampleInterval {
		stalled.KnownHead.Sequence++
		m.addSample(now, stalled)
	}
	if lag := time.Hour - m.getOffset(); !m.isKeepingUp || lag < 2400*time.Millisecond {
		t.Errorf("isKeepingUp = %t with a lag of %v, expected true and 2.5s", m.isKeepingUp, lag)
	}
	for ; now <= time.Minute; now += SampleInterval {
		stalled.KnownHead.Sequence++
		if m.addSample(now, stalled); m.isKeepingUp && now-stalled.AppliedAt > stallTimeout {
			t.Fatalf("the replica counts %v after it last applied a block", now-stalled.AppliedAt)
		}
	}
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(encodeReport(Report{Replica: "site-1", LogTime: 1 << 60, SpareCores: 0.29}))
	f.Add(encodeReport(Report{Replica: "site-1", LogTime: -1}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		report, err := decodeReport(payload)
		if err != nil {
			return
		}
		if again, err := decodeReport(encodeReport(report)); err != nil || again != report || report.LogTime < 0 {
			t.Errorf("%+v decodes again as %+v, %v", report, again, err)
		}
	})
}

func TestLeaderLearnsTheLeastPrefetchPosition(t *testing.T) {
	n := newNetwork(t, 90)
	for _, least := range []block.PrefetchPosition{{ID: 3, Count: 99}, {ID: 5, Count: 1}, {ID: 5, Count: 7}} {
		for i, core := range n.cores {
			if core.SetPrefetch(block.PrefetchPosition{ID: 5, Count: 8}, true); i == 47 {
				core.SetPrefetch(least, true)
			}
		}
		n.runFor(time.Second)
		actual := slices.MinFunc(n.cores[0].ListReports(n.now), func(a, b Report) int {
			return a.Prefetch.Compare(b.Prefetch)
		}).Prefetch
		if actual != least {
			t.Errorf("least position = %+v, expected %+v", actual, least)
		}
	}
}

func TestPrefetchPositionOutlastsAShortAbsence(t *testing.T) {
	for name, setAbsent := range map[string]func(n *network, i int){
		"paused":      func(n *network, i int) { n.isDown[i] = true },
		"catching up": func(n *network, i int) { n.isCatchingUp[i] = true },
	} {
		for slowIndex := 1; slowIndex <= 30; slowIndex++ {
			n := newNetwork(t, 30)
			n.busyIndex = slowIndex
			for i, core := range n.cores {
				if core.SetPrefetch(block.PrefetchPosition{ID: 5, Count: 400}, true); i == slowIndex {
					core.SetPrefetch(block.PrefetchPosition{ID: 5, Count: 7}, true)
				}
			}
			getLeastCount := func() uint64 {
				return slices.MinFunc(n.cores[0].ListReports(n.now), func(a, b Report) int {
					return a.Prefetch.Compare(b.Prefetch)
				}).Prefetch.Count
			}
			n.runFor(time.Second)
			n.cores[slowIndex].meter.shortfall.isCarryingRate = false // Otherwise it counts throughout a catch-up.
			setAbsent(n, slowIndex)
			n.runFor(2500 * time.Millisecond)
			earlyCount := getLeastCount()
			if n.runFor(3500 * time.Millisecond); earlyCount != 7 || getLeastCount() != 400 {
				t.Errorf("site %d is %s: the least count is %d after 2.5s and %d after 6s, expected 7 and 400",
					slowIndex, name, earlyCount, getLeastCount())
			}
		}
	}
}

func TestUnchangedPrefetchPositionIsRepeatedTenTimesASecond(t *testing.T) {
	n := newNetwork(t, 1)
	n.cores[1].SetPrefetch(block.PrefetchPosition{ID: 5, Count: 7}, true)
	reportCount := 0
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
		if payload, _ := n.cores[1].TakeReport(n.now + elapsed); payload != nil {
			reportCount++
		}
	}
	if reportCount != 10 {
		t.Errorf("%d reports in a second, expected 10", reportCount)
	}
}
