package reachability

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

const tickInterval = 100 * time.Millisecond

type pendingProbe struct {
	name   string
	endsAt time.Time
	result Result
}

// simulation runs the Monitor of site-0, from the time of its last confirmation.
type simulation struct {
	monitor *Monitor
	random  *rand.Rand
	now     time.Time
	// isReachable decides by the name of a node. isGossipSilent withholds the contact that gossip otherwise has.
	isReachable    func(name string) bool
	isGossipSilent bool
	// peers, if set, has the simulation of each reachable site, whose verdict its answers carry.
	peers       map[string]*simulation
	pending     []pendingProbe
	probeCounts map[string]int
}

func buildNodes(prefix string, count int) (nodes []system.Site) {
	for index := range count {
		nodes = append(nodes, system.Site{Name: fmt.Sprintf("%s-%d", prefix, index)})
	}
	return nodes
}

func startSimulation(seed uint64, replicas []system.Site, isReachable func(string) bool) *simulation {
	return startSimulationOf("site-0", seed, replicas, isReachable)
}

func startSimulationOf(name string, seed uint64, replicas []system.Site, isReachable func(string) bool) *simulation {
	s := &simulation{
		monitor: NewMonitor(name, seed), random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0),
		isReachable: isReachable, probeCounts: map[string]int{},
	}
	s.monitor.SetRoster(buildNodes("voter", 5), replicas)
	s.monitor.RecordConfirmation(s.now)
	return s
}

// selectNames returns a function that accepts the names of nodes.
func selectNames(nodes []system.Site) func(string) bool {
	names := map[string]bool{}
	for _, node := range nodes {
		names[node.Name] = true
	}
	return func(name string) bool { return names[name] }
}

// advanceTime returns for how much of duration the node was connected. A round trip takes 300 ms, and a first probe
// needs two. A tenth of the probes lose a packet, which costs a second, and one to an unreachable node fails after 3 s.
func (s *simulation) advanceTime(duration time.Duration) (connected time.Duration) {
	for range duration / tickInterval {
		s.now = s.now.Add(tickInterval)
		if !s.isGossipSilent {
			s.monitor.RecordContact(s.now)
		}
		s.pending = slices.DeleteFunc(s.pending, func(probe pendingProbe) bool {
			hasEnded := !probe.endsAt.After(s.now)
			if hasEnded {
				s.monitor.RecordResult(s.now, probe.name, probe.result)
			}
			return hasEnded
		})
		for _, name := range s.monitor.StartProbes(s.now) {
			delay, result := 300*time.Millisecond, Answered
			if peer := s.peers[name]; peer != nil && !peer.monitor.HasConnectionEvidence(s.now) {
				result = CutOff
			}
			if s.probeCounts[name]++; s.probeCounts[name] == 1 {
				delay *= 2
			}
			if !s.isReachable(name) {
				delay, result = 3*time.Second, NoAnswer
			} else if s.random.IntN(10) == 0 {
				delay += time.Second
			}
			s.pending = append(s.pending, pendingProbe{name, s.now.Add(delay), result})
		}
		if s.monitor.IsConnected(s.now) {
			connected += tickInterval
		}
	}
	return connected
}

func TestSitesThatAreCutOffTogetherFailWithinTheEvidenceLifetime(t *testing.T) {
	for _, size := range []struct{ minority, fleet int }{{2, 8}, {2, 20}, {32, 64}, {10, 100}, {180, 900}} {
		replicas := buildNodes("site", size.fleet)
		for seed := range uint64(8) {
			s := startSimulation(seed, replicas, selectNames(replicas))
			s.advanceTime(time.Duration(seed) * 3 * time.Second) // The voters may have been down for a while.
			s.isReachable = selectNames(replicas[:size.minority])
			s.advanceTime(evidenceLifetime + 2*time.Second) // The answers on their way still arrive.
			if connected := s.advanceTime(time.Minute); connected != 0 {
				t.Errorf("%+v, seed %d: connected for %v, expected 0s", size, seed, connected)
			}
			s.isReachable = selectNames(replicas)
			if s.advanceTime(15 * time.Second); !s.monitor.IsConnected(s.now) {
				t.Errorf("%+v, seed %d: not connected 15 s after the partition has ended", size, seed)
			}
		}
	}
}

func TestOutageOfTheVotersFailsNoSiteAndCostsLittle(t *testing.T) {
	const duration, nodeCount = time.Minute, 30
	for _, siteCount := range []int{900, 10_000} {
		replicas := buildNodes("site", siteCount)
		isReachable := selectNames(replicas[:siteCount*4/5])
		var probeCount, handshakeCount, voterProbeCount int
		for seed := range uint64(nodeCount) {
			s := startSimulation(seed, replicas, isReachable)
			if connected := s.advanceTime(duration); connected != duration {
				t.Errorf("%d sites, seed %d: connected for %v, expected %v", siteCount, seed, connected, duration)
			}
			handshakeCount += len(s.probeCounts)
			for name, count := range s.probeCounts {
				if probeCount += count; strings.HasPrefix(name, "voter") {
					voterProbeCount += count
				}
			}
		}
		probeRate := float64(probeCount) / nodeCount / duration.Seconds()
		t.Logf("%d sites, for each node: %.1f probes/s, %d handshakes, %.2f probes of voters",
			siteCount, probeRate, handshakeCount/nodeCount, float64(voterProbeCount)/nodeCount)
		if probeRate > 12 || voterProbeCount > nodeCount {
			t.Errorf("%d sites: the cost exceeds 12 probes/s or one probe of a voter for each node", siteCount)
		}
	}
}

func TestWhatCountsAsAConnection(t *testing.T) {
	sites, inMaintenance, oneSite := buildNodes("site", 5), buildNodes("site", 5), buildNodes("site", 5)
	inMaintenance[3].Maintenance, inMaintenance[4].Maintenance = true, true
	for index := 1; index < 4; index++ {
		oneSite[index].Labels = map[string]string{system.SiteLabel: "large"}
	}
	for _, test := range []struct {
		name                     string
		replicas, reachable      []system.Site
		isGossipSilent, expected bool
	}{
		{"three of five", sites, sites[:3], false, true},
		{"three of five that gossip does not find", sites, sites[:3], true, true},
		{"two of five", sites, sites[:2], false, false},
		{"one voter", buildNodes("site", 900), buildNodes("voter", 5)[4:], false, true},
		{"the only site", sites[:1], nil, true, true},
		{"two of three outside maintenance", inMaintenance, sites[:2], false, true},
		{"a site in maintenance that answers", inMaintenance, sites[4:], false, false},
		{"one replica of a site with three", oneSite, sites[3:4], false, true},
	} {
		s := startSimulation(1, test.replicas, selectNames(test.reachable))
		s.isGossipSilent = test.isGossipSilent
		connected := s.advanceTime(time.Minute)
		if test.expected && connected != time.Minute || !test.expected && connected > evidenceLifetime {
			t.Errorf("%s: connected for %v of a minute, expected isConnected = %t", test.name, connected, test.expected)
		}
	}
}

func TestNodeWithoutAnyAnswerFailsEarlyAndLimitsItsProbes(t *testing.T) {
	s := startSimulation(1, buildNodes("site", 900), selectNames(nil))
	s.isGossipSilent = true
	if connected := s.advanceTime(time.Minute); connected != maxSilence {
		t.Errorf("connected for %v, expected %v", connected, maxSilence)
	}
	if len(s.pending) != maxSearchCount {
		t.Errorf("%d probes are pending, expected %d", len(s.pending), maxSearchCount)
	}
}

func TestShortElectionCausesNoProbe(t *testing.T) {
	s := startSimulation(1, buildNodes("site", 900), selectNames(nil))
	if s.advanceTime(3 * time.Second); len(s.probeCounts) != 0 {
		t.Errorf("probes = %v, expected none", s.probeCounts)
	}
}

func TestVerdictsOfPeersCorrectAMisleadingSample(t *testing.T) {
	replicas := buildNodes("site", 500)
	minority, peers := replicas[:200], map[string]*simulation{}
	for seed, site := range minority {
		peers[site.Name] = startSimulationOf(site.Name, uint64(seed), replicas, selectNames(minority))
		peers[site.Name].peers = peers
	}
	countAfter := func(duration time.Duration) (evidenceCount, connectedCount int) {
		for range duration / tickInterval {
			for _, site := range minority {
				peers[site.Name].advanceTime(tickInterval)
			}
		}
		for _, s := range peers {
			if s.monitor.HasConnectionEvidence(s.now) {
				evidenceCount++
			}
			if s.monitor.IsConnected(s.now) {
				connectedCount++
			}
		}
		return evidenceCount, connectedCount
	}
	if misledCount, connectedCount := countAfter(evidenceLifetime + verdictLifetime); misledCount == 0 ||
		connectedCount != 0 {
		t.Errorf("%d samples mislead and %d nodes are connected, expected some and 0", misledCount, connectedCount)
	}
	for _, s := range peers {
		s.isReachable = selectNames(replicas)
	}
	if _, connectedCount := countAfter(15 * time.Second); connectedCount != len(minority) {
		t.Errorf("%d nodes are connected after the partition, expected %d", connectedCount, len(minority))
	}
}

func TestOutageOfTheVotersFailsNoSiteOfASmallMajority(t *testing.T) {
	const siteCount, seedCount = 900, 300
	replicas := buildNodes("site", siteCount)
	isReachable := selectNames(replicas[:siteCount*3/5])
	for seed := range uint64(seedCount) {
		connected := startSimulation(seed, replicas, isReachable).advanceTime(time.Minute)
		if connected != time.Minute {
			t.Errorf("seed %d: a site that reaches 60%% of the sites was connected for %v of a minute", seed, connected)
		}
	}
}

func TestLargeMinorityLimitsItsProbes(t *testing.T) {
	const maxProbeRate = 25
	replicas := buildNodes("site", 900)
	for seed := range uint64(20) {
		s := startSimulation(seed, replicas, selectNames(replicas[:360]))
		s.advanceTime(20 * time.Second)
		probeCount, isReachable := 0, s.isReachable
		s.isReachable = func(name string) bool { probeCount++; return isReachable(name) }
		if s.advanceTime(time.Minute); !s.monitor.HasConnectionEvidence(s.now) && probeCount > 60*maxProbeRate {
			t.Errorf("seed %d: %d probes in a minute, expected at most %d a second", seed, probeCount, maxProbeRate)
		}
	}
}
