package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node/roster"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/transport"
)

// startResolveTimeout keeps a site that is cut off from its name service from
// waiting long at its start. It moves to its own address once that is known.
// After a handover, clients wait meanwhile.
const startResolveTimeout, handoverResolveTimeout = 2 * time.Second, 200 * time.Millisecond

// openRoster loads the peers, and with them chooses the node's own addresses.
func (n *Node) loadGenesis() error {
	if bundle := n.config.getRevertedBundle(); bundle != nil {
		n.genesis = bundle.Genesis
		return nil
	}
	return fsutil.ReadJSON(filepath.Join(n.config.BundleDirectory, GenesisFileName), &n.genesis)
}

func (n *Node) openRoster() (err error) {
	if err := n.loadGenesis(); err != nil {
		return err
	}
	n.peerRegistry = roster.NewRegistry(roster.Config{
		Self: system.Site{Name: n.credentials.Name(), Address: n.config.Address}, Store: n.store,
		Genesis: n.genesis, Logger: n.config.Logger,
		AddressCachePath: filepath.Join(n.config.DataDirectory, roster.AddressCacheFileName),
	})
	n.clones, n.connectivity.Logger = roster.NewCloneDetector(), n.config.Logger
	n.membersChanged = make(chan struct{}, 1)
	if _, err := netip.ParseAddrPort(n.config.Address); err != nil {
		timeout := startResolveTimeout
		if n.config.Inheritance != nil {
			timeout = handoverResolveTimeout
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		n.peerRegistry.ResolveNames(ctx)
	}
	if n.binding, err = n.chooseBinding(); err != nil {
		return err
	}
	n.logBinding()
	n.binding.Secondary = netip.AddrPort{} // The first followOwnAddress binds it.
	host := n.binding.Advertised.Addr().String()
	if n.binding.Advertised.Addr().IsUnspecified() {
		host, _, _ = net.SplitHostPort(n.config.Address) // chooseBinding has parsed it.
	}
	n.self = peer.Info{
		Name: n.credentials.Name(), Role: n.config.Role, Region: n.config.Region, Address: n.binding.Advertised,
		FailureDomain: cmp.Or(n.config.FailureDomain, host),
	}
	return nil
}

func (n *Node) chooseBinding() (roster.Binding, error) {
	binding, err := n.peerRegistry.ChooseBinding()
	if err != nil || n.config.ListenAddress == "" {
		return binding, err
	}
	binding.Secondary, binding.Reason = netip.AddrPort{}, ""
	if binding.Listen, err = netip.ParseAddrPort(n.config.ListenAddress); err != nil {
		return binding, fmt.Errorf("listen address %q: %w", n.config.ListenAddress, err)
	}
	return binding, nil
}

func (n *Node) logBinding() {
	if b := n.binding; b.Reason == "" {
		n.config.Logger.Info("listening for peers", "address", b.Listen, "advertised", b.Advertised)
	} else {
		n.config.Logger.Info("listening for peers on every interface",
			"port", b.Listen.Port(), "advertised", b.Advertised, "reason", b.Reason)
	}
}

func (n *Node) openEndpoint(
	address netip.AddrPort, isRevoked func(transport.Identity) bool,
) (*transport.Endpoint, error) {
	endpoint, err := transport.Listen(transport.Config{
		Address: address.String(), UseBothIPVersions: n.config.ListenAddress == "" && !address.Addr().IsLoopback(),
		Credentials: n.credentials, IsRevoked: isRevoked, Logger: n.config.Logger,
		MaxRequestSize: budget.ComputeCeiling(n.config.MemoryLimit),
	})
	if err != nil {
		return nil, err
	}
	n.endpoints, n.closers = append(n.endpoints, endpoint), append(n.closers, endpoint.Close)
	return endpoint, nil
}

// followOwnAddress moves the node when the host's addresses or its DNS record change.
func (n *Node) followOwnAddress(context.Context) error {
	binding, err := n.chooseBinding()
	if err != nil || binding == n.binding {
		return err
	}
	if binding.Listen != n.binding.Listen || binding.Secondary != n.binding.Secondary {
		n.binding.Listen = netip.AddrPort{} // A failure leaves nothing bound.
		err = n.endpoint.Rebind(binding.Listen, binding.Secondary)
		if n.voter != nil {
			listen, secondary := peer.ConsensusAddress(binding.Listen), peer.ConsensusAddress(binding.Secondary)
			err = errors.Join(err, n.voter.endpoint.Rebind(listen, secondary))
		}
		if err != nil {
			return err
		}
	}
	n.binding = binding
	n.membership.SetAddress(binding.Advertised)
	n.logBinding()
	return nil
}

func (n *Node) observeConnectivity(context.Context) error {
	n.connectivity.Observe(n.buildObservation())
	if n.voter == nil {
		n.link.observeLink(time.Now(), new(n.gossip.Stats()), n.describeCatchup(), n.gossip.IsCurrent())
	}
	return nil
}

func (n *Node) buildObservation() roster.Observation {
	return roster.Observation{
		Connectivity: n.endpoint.GetConnectivity(), Time: time.Now(),
		HasPeers: n.peerRegistry.HasPeers(), NameError: n.peerRegistry.CheckVoterNames(),
		CertificateError: n.credentials.CheckExpiry(),
	}
}

// recordSession reports whether identity is revoked. The transport calls it for
// every session, which also shows the addresses that each name uses.
func (n *Node) recordSession(identity transport.Identity) (isRevoked bool) {
	if n.peerRegistry.IsRevoked(identity) {
		return true
	}
	n.clones.RecordSession(identity)
	return false
}

// publishPeers tells the parts of replication which peers exist, at each change.
func (n *Node) publishPeers(ctx context.Context) error {
	needsSurvivingState := false
	var gossipPeers map[string]peer.Info
	peers := map[string]peer.Info{}
	for ticks := time.Tick(settingsInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-n.peerRegistry.Changed():
		case <-n.membersChanged:
		case <-ticks:
			if !n.isHistorySuperseded() && !needsSurvivingState && !n.needsSurvivingState() &&
				!addSessionVoters(n.endpoint, peers) {
				continue
			}
		}
		needsSurvivingState = n.needsSurvivingState()
		n.catchup.Receiver.SetKnownHead(n.gossip.KnownHead())
		peers = n.peerRegistry.ListPeers(nil)
		n.membership.SetSeeds(listInfos(peers))
		members := n.membership.Members()
		n.peerRegistry.AddMembers(peers, members)
		if n.isHistorySuperseded() {
			n.adoptParentAddresses(peers)
		}
		infos := listInfos(peers)
		n.publishLagPeers(infos)
		if !maps.Equal(peers, gossipPeers) { // Most changes are of liveness, and ordering a group takes milliseconds.
			n.gossip.SetPeers(infos)
			gossipPeers = maps.Clone(peers)
		}
		aliveNames := make([]string, 0, len(members))
		for _, member := range members {
			if member.Alive {
				aliveNames = append(aliveNames, member.Name)
			}
		}
		addSessionVoters(n.endpoint, peers)
		if needsSurvivingState {
			n.ownFollowerIndex.Store(n.noteSearch()) // An only voter gets no poll, and cannot lead without a state.
			aliveNames = append(aliveNames, addSessionPeers(n.endpoint, peers)...)
		}
		if len(peers) > len(infos) {
			infos = listInfos(peers)
		}
		n.catchup.Receiver.SetPeers(infos)
		n.catchup.Receiver.AcceptOutdatedSources(needsSurvivingState) // The search must start with all peers.
		n.catchup.Receiver.SetAlivePeers(aliveNames)
	}
}

func listInfos(peers map[string]peer.Info) []peer.Info {
	return slices.AppendSeq(make([]peer.Info, 0, len(peers)), maps.Values(peers))
}

// addSessionVoters adds each voter that has a session and that peers lacks, and reports whether there was one.
// A voter that was added during this node's absence may be the only source of the log that names it.
func addSessionVoters(endpoint *transport.Endpoint, peers map[string]peer.Info) (isChanged bool) {
	for _, subject := range endpoint.ListVoterCertificates() {
		_, isKnown := peers[subject.Name]
		if address, found := endpoint.FindSessionAddress(subject.Name); found && !isKnown {
			peers[subject.Name], isChanged = peer.Info{Name: subject.Name, Role: peer.Voter, Address: address}, true
		}
	}
	return isChanged
}

// addSessionPeers returns the peers that have a session, and adds those that peers lacks. After a vouch, the
// site that holds the newest state may be on no roster that the leader has, and membership takes minutes to meet it.
func addSessionPeers(endpoint *transport.Endpoint, peers map[string]peer.Info) (names []string) {
	for name, address := range endpoint.ListSessionAddresses() {
		if _, isKnown := peers[name]; !isKnown {
			peers[name] = peer.Info{Name: name, Role: peer.Replica, Address: address}
		}
		names = append(names, name)
	}
	return names
}

func (n *Node) isHistorySuperseded() bool {
	return n.gossip.KnownHead().History > n.store.Head().History
}

// adoptParentAddresses follows voters that a restore has moved. Membership accepts a
// new address only once it has declared the old one dead, which can take minutes.
func (n *Node) adoptParentAddresses(peers map[string]peer.Info) {
	for _, parent := range n.gossip.Stats().Parents {
		if info, found := peers[parent.Name]; found {
			info.Address = parent.Address
			peers[parent.Name] = info
		}
	}
}
