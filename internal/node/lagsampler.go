package node

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node/reachability"
	"github.com/hulvane/epilog/internal/node/roster"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// probeTimeout lets the transport detect an unreachable peer first, which also discards its session.
	probeTimeout = 6 * time.Second
	// rosterInterval limits how often the sample is drawn, which takes time in proportion to the fleet.
	rosterInterval = 5 * time.Second
)

// lagSampler feeds a node's lagTracker, and sends the probes of its reachability.Monitor.
type lagSampler struct {
	node   *Node
	probes sync.WaitGroup

	// mutex guards monitor. The other fields belong to run.
	mutex     sync.Mutex
	monitor   *reachability.Monitor
	peers     map[string]peer.Info
	peersAt   time.Time
	knownHead block.Position
}

func newLagSampler(n *Node) *lagSampler {
	return &lagSampler{node: n, monitor: reachability.NewMonitor(n.self.Name, rand.Uint64())}
}

func (s *lagSampler) run(ctx context.Context) error {
	n := s.node
	defer s.probes.Wait()
	if n.hasInheritedConnection() { // The previous program's evidence bridges the time until the first answers.
		s.monitor.RecordConfirmation(time.Now())
	}
	syncutil.Repeat(ctx, lagSampleInterval, nil, func() {
		now := time.Now()
		n.lagTracker.addSample(lagSample{
			time: now, isConnected: s.checkConnection(ctx, now, n.gossip.KnownHead()),
			known: n.gossip.GetAvailableHead(), applied: n.store.Head(),
		}, n.hasInheritedConnection())
	})
	return nil
}

// checkConnection reports whether the node reaches a voter or a majority of the sites, and starts the due probes.
func (s *lagSampler) checkConnection(ctx context.Context, now time.Time, knownHead block.Position) bool {
	n := s.node
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bound, isKnown := n.Staleness(); isKnown {
		s.monitor.RecordConfirmation(now.Add(-bound))
	}
	// A node that is behind gets no confirmation, but hears of new blocks, and probes would only load its slow link.
	// That cannot start a connection, because the news may be old and come from a site that is cut off too.
	if knownHead != s.knownHead && s.monitor.IsConnected(now) {
		s.monitor.RecordConfirmation(now)
	}
	s.knownHead = knownHead
	if s.monitor.IsConfirmed(now) {
		n.lacksConnectionEvidence.Store(false)
		return true
	}
	if now.Sub(s.peersAt) >= rosterInterval {
		s.peers, s.peersAt = n.peerRegistry.ListPeers(n.membership.Members()), now
		s.monitor.SetRoster(n.peerRegistry.ListVoters(), n.peerRegistry.ListReplicas())
	}
	silence, _ := n.connectivity.MeasureSilence(n.buildObservation())
	s.monitor.RecordContact(now.Add(-max(silence, n.gossip.Stats().ReplySilence)))
	// Until it has caught up, the node fails the check anyway. So the start of a fleet causes no probes.
	if n.hasCaughtUp.Load() {
		for _, name := range s.monitor.StartProbes(now) {
			address := s.peers[name].Address
			s.probes.Go(func() { s.probeNode(ctx, name, address) })
		}
		n.lacksConnectionEvidence.Store(!s.monitor.HasConnectionEvidence(now))
	}
	return s.monitor.IsConnected(now)
}

// probeNode uses the call for the instance ID, which every release answers from memory.
func (s *lagSampler) probeNode(ctx context.Context, name string, address netip.AddrPort) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if sessionAddress, found := s.node.endpoint.FindSessionAddress(name); found { // The peer may be behind NAT.
		address = sessionAddress
	}
	response, err := s.node.endpoint.CallNode(ctx, name, address, transport.ChannelInstance,
		[]byte(roster.VerdictQuery), false)
	result := reachability.Answered
	if err != nil {
		result = reachability.NoAnswer
	} else if string(response) == roster.CutOffVerdict {
		result = reachability.CutOff
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.monitor.RecordResult(time.Now(), name, result)
}
