package control

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/membership/membershiptest"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

const (
	voterCount = len(simnet.VoterRegions)
	// minSiteCount leaves each region a site besides the ones that fail.
	minSiteCount = 2 * simnet.RegionCount
	// The nodes get their member tables over loadDuration, which bounds the memory of their queues.
	loadDuration = 10 * time.Second
	warmUpTime   = 20 * time.Second
	// startWindow is how long the traffic of a restarted site is counted.
	startWindow = time.Minute
	// headerSize is what IPv4 and UDP add to a packet.
	headerSize = 28
)

// result has rates in bytes per second, sent and received.
type result struct {
	// The rates omit the sites that have failed.
	meanReplicaRate, maxReplicaRate, maxVoterRate float64
	// handshakeRate is the mean of the replicas, per second.
	handshakeRate float64
	// start is the traffic of the restarted site in startWindow.
	start traffic
	// convincedShare is the share of the nodes that have declared the crashed site dead.
	convincedShare float64
	electionCount  int32
}

func (r result) String() string {
	return fmt.Sprintf("%d elections; a replica has %.0f B/s and %.2f handshakes/s, the busiest %.0f B/s, a voter "+
		"%.0f B/s; a restart takes %d KB and %d handshakes in %v; %.1f%% know of the crash", r.electionCount,
		r.meanReplicaRate, r.handshakeRate, r.maxReplicaRate, r.maxVoterRate, r.start.byteCount/1000,
		r.start.handshakeCount, startWindow, 100*r.convincedShare)
}

type traffic struct{ byteCount, handshakeCount uint64 }

func (n *node) countTraffic() traffic {
	s := n.endpoint.Stats()
	return traffic{s.BytesSent + s.BytesReceived + headerSize*(s.PacketsSent+s.PacketsReceived), s.Handshakes}
}

// simulateFleet measures a fleet that has been running, from the moment when one site crashes and another restarts
// with an empty disk. It fails t on an election, a false death, or a region whose lag the leader does not know.
func (c *Command) simulateFleet(t *testing.T, siteCount int) (r result) {
	f := startFleet(t, siteCount, c.Loss)
	time.Sleep(warmUpTime)
	leadershipCount, survivors := f.leadershipCount.Load(), f.nodes[:len(f.nodes)-2]
	before := make([]traffic, len(survivors))
	for i, n := range survivors {
		before[i] = n.countTraffic()
	}
	crashed, restarted := f.nodes[len(f.nodes)-1], f.nodes[len(f.nodes)-2]
	crashed.crash()
	restarted.crash()
	restarted = f.startNode(restarted.info)
	restarted.membership.SetSeeds(f.listPeers(restarted.info))
	time.Sleep(startWindow)
	if r.start = restarted.countTraffic(); restarted.membership.Stats().AliveMembers < len(survivors) {
		t.Errorf("the restarted site has %+v, expected %d live members", restarted.membership.Stats(), len(survivors))
	}
	time.Sleep(c.Duration - startWindow)

	replicaCount := float64(len(survivors) - voterCount)
	for i, n := range survivors {
		after := n.countTraffic()
		rate := float64(after.byteCount-before[i].byteCount) / c.Duration.Seconds()
		if n.info.Role == peer.Voter {
			r.maxVoterRate = max(r.maxVoterRate, rate)
		} else {
			r.meanReplicaRate, r.maxReplicaRate = r.meanReplicaRate+rate/replicaCount, max(r.maxReplicaRate, rate)
			handshakeCount := float64(after.handshakeCount - before[i].handshakeCount)
			r.handshakeRate += handshakeCount / c.Duration.Seconds() / replicaCount
		}
		if member, _ := n.membership.FindMember(crashed.info.Name); !member.Alive {
			r.convincedShare += 1 / float64(len(survivors))
		}
		if stats := n.membership.Stats(); stats.Deaths > 1 {
			t.Fatalf("%s has %+v, expected at most 1 death", n.info.Name, stats)
		}
	}
	if r.electionCount = f.leadershipCount.Load() - leadershipCount; r.electionCount > 0 || leadershipCount == 0 {
		t.Errorf("%d elections followed the first %d, expected 0 after at least 1", r.electionCount, leadershipCount)
	}
	if regionCount := f.countReportedRegions(); regionCount != simnet.RegionCount {
		t.Errorf("the leader has lag reports of %d regions, expected %d", regionCount, simnet.RegionCount)
	}
	return r
}

// startFleet returns once each node knows all others. They get their tables directly, because a simultaneous start
// of thousands of nodes takes an hour to compute.
func startFleet(t *testing.T, siteCount int, loss float64) *fleet {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // memberlist's timers outlive its shutdown.
	f := &fleet{t: t, network: transporttest.NewNetwork(t), startTime: time.Now()}
	f.network.SetConditions(transporttest.Conditions{Loss: loss})
	for i := range voterCount + siteCount {
		info := peer.Info{Name: fmt.Sprintf("site-%05d", i), Role: peer.Replica, Address: f.network.NewAddress()}
		region := simnet.Region(i % simnet.RegionCount)
		if i < voterCount {
			info.Role, region = peer.Voter, simnet.VoterRegions[i]
		}
		info.Region, info.FailureDomain = region.String(), info.Name
		f.infos = append(f.infos, info)
	}
	for _, info := range f.infos {
		f.nodes = append(f.nodes, f.startNode(info))
	}
	const groupCount = 20
	table := membershiptest.EncodeTableCall(f.infos)
	for group := range slices.Chunk(f.nodes, len(f.nodes)/groupCount+1) {
		time.Sleep(loadDuration / groupCount)
		var loads sync.WaitGroup
		for _, n := range group {
			loads.Go(func() { n.loadTable(table) })
		}
		loads.Wait()
	}
	return f
}

func (f *fleet) listPeers(self peer.Info) []peer.Info {
	return slices.DeleteFunc(slices.Clone(f.infos), func(info peer.Info) bool { return info == self })
}

func (f *fleet) countReportedRegions() int {
	regions := map[string]bool{}
	for _, voter := range f.nodes[:voterCount] {
		for _, report := range voter.lag.ListReports() {
			if sender, _ := voter.membership.FindMember(report.Sender); voter.isLeader.Load() {
				regions[sender.Region] = true
			}
		}
	}
	return len(regions)
}
