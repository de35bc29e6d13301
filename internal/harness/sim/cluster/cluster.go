// Package cluster simulates a whole Epilog cluster under faults: the production
// Cores of consensus, sequencer, gossip, prefetch and catchup, connected as package node
// connects their Runners, with models of the transport, the disks and the
// clients. A run is a function of its Config. See docs/design/simulator.md.
package cluster

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// defaultFaultDuration outlasts the gossip window and the longest retention.
	defaultFaultDuration = 15 * time.Second
	adminSecret          = "simulated-admin"
)

// Config describes one run. The seed chooses everything else.
type Config struct {
	Seed uint64
	// ReplicaCount 0 lets the seed choose up to 7.
	ReplicaCount int
	// FaultDuration is the virtual time for which faults are injected. 0 selects 15 s.
	FaultDuration time.Duration
	// Trace, if not nil, receives the faults and the nodes' logs.
	Trace io.Writer
	// skipsStalenessCheck serves the search for a stale read, whose cause would nearly always fail that check first.
	skipsStalenessCheck bool
}

// Report is the outcome of a run.
type Report struct {
	// Violation is the first failed check, or nil.
	Violation *Violation
	// Digest covers the time, the endpoints and the content of every datagram.
	Digest uint64
	// Duration is virtual time.
	Duration time.Duration
	// Counts says how often each fault and each notable event occurred.
	Counts map[string]int
}

// Violation is a failed check.
type Violation struct {
	Seed           uint64
	Time           time.Duration
	Check, Message string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d at %v: check %q failed: %s", v.Seed, v.Time, v.Check, v.Message)
}

type simulation struct {
	*simnet.Network
	config Config
	random *rand.Rand
	logger *slog.Logger
	digest *xxhash.Digest
	report Report

	// nodes and peers are in the order of Host.Index. voters is a prefix of nodes,
	// and includes those that are not members.
	nodes, voters []*node
	peers         []peer.Info
	nodesByName   map[string]*node

	consensusConfig consensus.CoreConfig
	settings        sequencer.Settings
	// isRaftUnordered sends every Raft message as a datagram, which Core permits.
	isRaftUnordered bool
	maxSyncDelay    time.Duration

	transport transportState
	// history is the last of histories, and the only one that may grow.
	history   *history
	histories []*history
	// preparedHistories also holds the branches that have not committed, by number.
	preparedHistories map[uint64]*history
	// keptLostIndexes are those that a vouch has lost, although keys still have them.
	keptLostIndexes map[uint64]bool
	isVouchPending  bool
	// lastRestoredOrdinal is that of the last history that a restore began, or 0.
	lastRestoredOrdinal int
	// hasHadWrongMajority is set once half of the voters that one poll asked have had a wrong clock.
	hasHadWrongMajority bool
	clients             clientState
	faults              faultState
}

// Run injects faults under load, heals them and waits for convergence.
func Run(config Config) (report Report) {
	s := newSimulation(config)
	defer func() {
		if cause := recover(); cause != nil {
			if violation, isViolation := cause.(*Violation); isViolation {
				s.report.Violation = violation
			} else {
				s.report.Violation = &Violation{
					config.Seed, s.Now(), checkNoPanic, fmt.Sprintf("%v\n%s", cause, debug.Stack()),
				}
			}
		}
		s.report.Digest, s.report.Duration = s.digest.Sum64(), s.Now()
		report = s.report
	}()
	for _, n := range s.nodes {
		s.ScheduleAfter(s.drawDuration(100*time.Millisecond), n.startProcess)
	}
	s.startClients()
	s.injectFaults(cmp.Or(config.FaultDuration, defaultFaultDuration), allFaults)
	s.awaitConvergence()
	if config.Seed%disasterSeedInterval == disasterSeedInterval-1 {
		s.runDisasters()
	}
	return s.report
}

func newSimulation(config Config) *simulation {
	s := &simulation{
		Network: simnet.NewNetwork(config.Seed), config: config, digest: xxhash.New(),
		report:      Report{Counts: map[string]int{}},
		nodesByName: map[string]*node{}, transport: transportState{messages: map[uint64]*message{}},
		history: newHistory(), preparedHistories: map[uint64]*history{}, keptLostIndexes: map[uint64]bool{},
		clients: clientState{writes: map[string]*write{}, timesToLive: map[int64]timeToLive{}},
	}
	s.histories = []*history{s.history}
	s.random, s.logger = s.NewRandom(), s.newLogger("simulator")
	s.isRaftUnordered = s.drawChance(3)
	s.maxSyncDelay = drawElement(s, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)
	s.consensusConfig = consensus.CoreConfig{
		RetainedEntryCount: drawElement(s, 4, 30, 1000), PreferredRegion: drawElement(s, "", simnet.USWest.String()),
	}
	s.settings = sequencer.Settings{
		Signer: blocktest.Key{}, CheckpointInterval: drawElement(s, time.Second, 2*time.Second, 5*time.Second),
		MaxKeysPerSecond: drawElement(s, 0, 0, 0, 150),
		Genesis: system.Genesis{
			// The divisor is coprime to those that select disasters and attachments.
			HasShortIndexes: config.Seed%3 == 0,
			Tokens:          []system.Token{{Name: "admin", SecretHash: system.HashSecret(adminSecret), Admin: true}},
		},
	}
	if config.Seed/disasterSeedInterval%2 == 1 {
		s.settings.ForcedAttachmentSize = simulatedAttachmentSize
	}
	s.addNodes()
	return s
}

func (s *simulation) addNodes() {
	founderCount, spareCount := drawElement(s, 3, 5), s.random.IntN(2)
	replicaCount, regionCount := s.random.IntN(8), 1+s.random.IntN(simnet.RegionCount)
	if s.config.ReplicaCount > 0 {
		replicaCount, regionCount = s.config.ReplicaCount, simnet.RegionCount
	}
	for i := range founderCount + spareCount {
		voter := s.addNode(peer.Voter, simnet.VoterRegions[i%len(simnet.VoterRegions)]%simnet.Region(regionCount),
			simnet.VoterLinkRate)
		s.voters = append(s.voters, voter)
		if i < founderCount {
			voter.raftDisk.Witness.Permission = consensus.PermissionBootstrap
			s.consensusConfig.InitialMembers = append(s.consensusConfig.InitialMembers, voter.describeMember())
		}
	}
	for i := range replicaCount {
		s.addNode(peer.Replica, simnet.Region(i%regionCount), simnet.ReplicaLinkRate)
	}
	// The sequencer only counts the roster's sites, so they need not be the simulated replicas.
	siteCount := min(drawElement(s, replicaCount, admission.LargeFleetSiteCount), admission.LargeFleetSiteCount)
	for i := range siteCount {
		s.settings.Genesis.Sites = append(s.settings.Genesis.Sites, system.Site{Name: fmt.Sprint("site", i)})
	}
	if siteCount == admission.LargeFleetSiteCount {
		s.countEvent("runs with the longest block interval")
	}
	s.logger.Info("cluster", "founders", founderCount, "spares", spareCount, "replicas", replicaCount, "regions",
		regionCount,
		"retention", s.settings.CheckpointInterval, "retained_entries", s.consensusConfig.RetainedEntryCount,
		"max_sync_delay", s.maxSyncDelay)
}

func (s *simulation) addNode(role peer.Role, region simnet.Region, linkRate int64) *node {
	index := len(s.nodes)
	info := peer.Info{
		// Gossip ranks come from names, so the seed must change them.
		Name: fmt.Sprintf("%s%d.%d", role, index, s.config.Seed%1000), Role: role, Region: region.String(),
		Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}),
			7000),
	}
	added := &node{simulation: s, info: info, host: s.AddHost(info.Address, region, linkRate)}
	added.rebootHost()
	added.store, added.backup.store = s.newStoreModel(), s.newStoreModel()
	s.nodes, s.peers, s.nodesByName[info.Name] = append(s.nodes, added), append(s.peers, info), added
	return added
}

func (s *simulation) newLogger(name string) *slog.Logger {
	if s.config.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(s.Now().Truncate(time.Millisecond))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(s.config.Trace, &slog.HandlerOptions{ReplaceAttr: useVirtualTime})).With("node",
		name)
}

// failCheck ends the run. It unwinds to Run, so no driver continues on a state
// that violates its assumptions.
func (s *simulation) failCheck(check, format string, arguments ...any) {
	panic(&Violation{s.config.Seed, s.Now(), check, fmt.Sprintf(format, arguments...)})
}

func (s *simulation) countEvent(name string) { s.report.Counts[name]++ }

// drawChance returns true once in denominator calls.
func (s *simulation) drawChance(denominator int) bool { return s.random.IntN(denominator) == 0 }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// drawSequence returns a number from first to last, both included.
func (s *simulation) drawSequence(first, last uint64) uint64 {
	return first + s.random.Uint64N(last-first+1)
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}
