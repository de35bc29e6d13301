package membership

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// notifyInterval merges a burst of changes into one OnChange call.
	notifyInterval = time.Second
	// saveInterval bounds the fsyncs of a fleet that starts all at once.
	saveInterval = 15 * time.Second
	// rejoinInterval is the mean time between chances to contact a missing peer.
	rejoinInterval = 2 * time.Second
	// rejoinFanIn is how many members together contact each missing peer per
	// rejoinInterval, so that a returning node is not joined by the whole fleet.
	rejoinFanIn = 4
	// comparisonInterval separates the comparisons of a node's table with that of a peer, up to 32 members. Each
	// doubling beyond that adds as much again, as in memberlist.
	comparisonInterval = 20 * time.Second
	// contactTimeout allows a handshake and a call, with retransmissions, on the
	// longest path.
	contactTimeout = 3 * time.Second
)

// Endpoint is the part of *transport.Endpoint that membership uses.
type Endpoint interface {
	SendDatagrams(to netip.AddrPort, channel transport.Channel, payloads ...[]byte)
	HandleDatagrams(channel transport.Channel, handler func(from transport.Identity, payload []byte))
	Call(ctx context.Context, to netip.AddrPort, channel transport.Channel, request []byte) ([]byte, error)
	HandleCalls(
		channel transport.Channel,
		handler func(ctx context.Context, from transport.Identity, request []byte) ([]byte, error),
	)
}

// Config configures a Membership.
type Config struct {
	Self     peer.Info
	Endpoint Endpoint
	// Directory holds the file of remembered peers. If it is empty, none are remembered.
	Directory string
	// OnChange, if set, is called after Members changed, at most once a second.
	// It may call any method.
	OnChange func()
	Logger   *slog.Logger
}

// Member is a node that this node has known at some time.
type Member struct {
	peer.Info
	// Alive is also true while the member is only suspected.
	Alive bool
	// DiedAt is when this process declared the member dead. It is zero for one that it has only remembered.
	DiedAt time.Time
}

// Stats holds gauges and counters since the start.
type Stats struct {
	AliveMembers, DeadMembers int
	// Suspicions counts this node's own failed probes.
	Suspicions uint64
	// Refutations counts the times that this node denied being suspect or dead.
	Refutations uint64
	// Deaths counts the members that this node marked dead, on anyone's evidence.
	Deaths uint64
	// Joins counts table exchanges with peers that were missing.
	Joins uint64
}

// Membership is one node's view of the fleet. It is safe for concurrent use.
type Membership struct {
	config Config
	table  *table
	// address is the one to advertise, and addressChanged signals a new one.
	address        atomic.Pointer[netip.AddrPort]
	addressChanged chan struct{}
	// hasMassJoin is set from a call of dropAnnouncements until the next comparison.
	hasMassJoin atomic.Bool

	suspicions, refutations, joins atomic.Uint64
}

// New loads the remembered peers. Nothing is sent before Run.
func New(config Config) (*Membership, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if size := len(encodeMetadata(config.Self)); size > memberlist.MetaMaxSize {
		return nil, fmt.Errorf("role, region and failure domain take %d bytes, limit is %d", size,
			memberlist.MetaMaxSize)
	}
	m := &Membership{config: config, table: newTable(config.Self), addressChanged: make(chan struct{}, 1)}
	m.address.Store(&config.Self.Address)
	if config.Directory == "" {
		m.table.pendingFiles = nil
	} else if err := m.table.loadPeers(config.Directory); err != nil {
		config.Logger.Warn("cannot load the remembered peers", "error", err)
	}
	return m, nil
}

// SetSeeds replaces the peers to contact in addition to the remembered ones. It keeps seeds.
func (m *Membership) SetSeeds(seeds []peer.Info) { m.table.setSeeds(seeds) }

// SetAddress changes the address that this node advertises. Its peers accept the
// new one once they have declared the old one dead.
func (m *Membership) SetAddress(address netip.AddrPort) {
	if *m.address.Swap(&address) != address {
		syncutil.Notify(m.addressChanged)
	}
}

// Members returns every known node, this one included, in no particular order.
func (m *Membership) Members() []Member { return m.table.listMembers() }

// FindMember returns the known node called name.
func (m *Membership) FindMember(name string) (member Member, isKnown bool) {
	return m.table.findMember(name)
}

// Stats returns the current counters.
func (m *Membership) Stats() Stats {
	stats := m.table.countMembers()
	stats.Suspicions, stats.Refutations, stats.Joins = m.suspicions.Load(), m.refutations.Load(), m.joins.Load()
	return stats
}

// Run takes part in the protocol until ctx ends. It announces no departure: most
// stops are restarts, which end before the suspicion timeout.
func (m *Membership) Run(ctx context.Context) error {
	for {
		if err := m.runList(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		m.table.markOthersDead(m.config.Self.Name)
	}
}

// runList runs one memberlist, whose address is fixed, until SetAddress or the end of ctx.
func (m *Membership) runList(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	self := m.config.Self
	self.Address = *m.address.Load()
	adapter := newTransportAdapter(ctx, self, m.config.Endpoint, m.table)
	list, err := memberlist.Create(m.buildListConfig(adapter))
	if err != nil {
		return fmt.Errorf("start membership: %w", err)
	}
	var workers sync.WaitGroup
	workers.Go(func() { m.rejoinMissingPeers(ctx, list, adapter) })
	workers.Go(func() { runOnSignal(ctx, m.table.peersChanged, saveInterval, m.savePeers) })
	workers.Go(func() { m.compareTables(ctx, list, adapter) })
	workers.Go(func() {
		runOnSignal(ctx, m.table.membersChanged, notifyInterval, func() {
			if joinedNames := m.table.takeJoinedNames(); len(joinedNames) >= minMassJoinCount {
				dropAnnouncements(list, joinedNames, self.Name)
				m.hasMassJoin.Store(true)
			}
			if m.config.OnChange != nil {
				m.config.OnChange()
			}
		})
	})
	syncutil.Wait(ctx, m.addressChanged)
	cancel()
	workers.Wait()
	if len(m.table.peersChanged) > 0 {
		m.savePeers()
	}
	return list.Shutdown()
}

func (m *Membership) buildListConfig(adapter *transportAdapter) *memberlist.Config {
	config := memberlist.DefaultWANConfig()
	config.Name, config.Transport = m.config.Self.Name, adapter
	config.Delegate, config.Events, config.Alive = metadataDelegate(encodeMetadata(m.config.Self)), m.table, m.table
	config.Logger = log.New(logAdapter{m}, "", 0)
	// Most probes start with a handshake: three round trips of up to 320 ms. The
	// rest of the interval is for indirect probes and a retransmitted call.
	config.ProbeTimeout, config.ProbeInterval = 1500*time.Millisecond, 5*time.Second
	// A suspect has 20 s to refute in a small cluster and 60 s among 1,000 nodes.
	config.SuspicionMult = 4
	// Each new gossip target costs a handshake, so fewer get each message.
	config.GossipNodes, config.RetransmitMult = 3, 3
	config.PushPullInterval = 0 // compareTables replaces it.
	// Certificates protect names, so a dead node may return at a new address.
	config.DeadNodeReclaimTime = time.Second
	// LZW allocates 64 KB for each packet. The adapter compresses streams instead.
	config.EnableCompression = false
	const checksumSize = 5
	config.UDPBufferSize = transport.BaseDatagramPayload - checksumSize
	return config
}

// rejoinMissingPeers contacts seeds and known peers that are not alive, which
// memberlist never does, and exchanges tables with those that answer.
func (m *Membership) rejoinMissingPeers(ctx context.Context, list *memberlist.Memberlist, adapter *transportAdapter) {
	for joined := true; ; {
		m.table.retryLoadPeers(m.config.Directory)
		missing, aliveCount := m.table.listMissingPeers()
		// One success suggests a healed partition, so the next attempt is certain.
		isSelected := len(missing) > 0 && (joined || rand.IntN(aliveCount) < rejoinFanIn*len(missing))
		joined = false
		if isSelected {
			target := missing[rand.IntN(len(missing))]
			err := adapter.checkName(target)
			if err == nil {
				_, err = list.Join([]string{target.Address.String()})
			}
			joined = err == nil
			if joined {
				m.joins.Add(1)
			}
		}
		if !syncutil.Sleep(ctx, rejoinInterval/2+rand.N(rejoinInterval)) {
			return
		}
	}
}

// compareTables repairs what gossip has missed. It exchanges tables with a random member, but only if their digests
// differ: a table of 10,000 members takes 100 KB and about 100 ms of CPU on each side.
//
// After a mass join, members may be spreading without gossip. The node then compares at once, and doubles the
// interval after each comparison that adds nothing. One such peer proves little: it may lack the same members.
func (m *Membership) compareTables(ctx context.Context, list *memberlist.Memberlist, adapter *transportAdapter) {
	dueAt, interval := time.Now().Add(rand.N(comparisonInterval)), comparisonInterval
	for syncutil.Sleep(ctx, rejoinInterval+rand.N(rejoinInterval)) {
		if m.hasMassJoin.Swap(false) {
			interval = rejoinInterval
		} else if time.Now().Before(dueAt) {
			continue
		}
		target, aliveCount := m.table.chooseLivePeer(m.config.Self.Name)
		interval = min(2*interval, comparisonInterval*time.Duration(max(1, bits.Len(uint(aliveCount-1))-4)))
		dueAt = time.Now().Add(interval)
		if aliveCount > 1 && adapter.hasOtherDigest(target) {
			_, _ = list.Join([]string{target.Address.String()}) // The next round tries another member.
			if m.table.countMembers().AliveMembers > aliveCount {
				dueAt, interval = time.Now(), rejoinInterval
			}
		}
	}
}

func (m *Membership) savePeers() {
	if m.config.Directory == "" {
		return
	} else if err := m.table.savePeers(m.config.Directory); err != nil {
		m.config.Logger.Warn("cannot save the known peers", "error", err)
		syncutil.Notify(m.table.peersChanged)
	}
}

// runOnSignal calls action after each signal, at most once per interval.
func runOnSignal(ctx context.Context, signals <-chan struct{}, interval time.Duration, action func()) {
	for syncutil.Wait(ctx, signals) {
		action()
		if !syncutil.Sleep(ctx, interval) {
			return
		}
	}
}

// logAdapter forwards memberlist's log at debug level. It also counts suspicions
// and refutations, for which memberlist has no per-instance callback.
type logAdapter struct{ membership *Membership }

func (a logAdapter) Write(data []byte) (int, error) {
	line := strings.TrimSpace(string(data))
	switch {
	case strings.HasPrefix(line, "[INFO] memberlist: Suspect "):
		a.membership.suspicions.Add(1)
	case strings.HasPrefix(line, "[WARN] memberlist: Refuting a "):
		a.membership.refutations.Add(1)
	}
	a.membership.config.Logger.Debug(line)
	return len(data), nil
}
