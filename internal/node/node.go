package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node/revocation"
	"github.com/hulvane/epilog/internal/node/roster"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/replication/lag"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/replication/prefetch"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/fleet"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// Node is one voter or replica.
type Node struct {
	localState
	offers follower.OfferReceiver
	// ownFollowerIndex is the last result of noteSearch while needsSurvivingState holds.
	ownFollowerIndex atomic.Uint64
	lagTracker       lagTracker
	self             peer.Info
	credentials      *auth.Credentials
	verifier         *revocation.Verifier

	capacity   capacity.Meter
	endpoint   *transport.Endpoint
	gossip     *gossip.Runner
	catchup    *catchup.Runner
	prefetch   *prefetch.Runner
	membership *membership.Membership
	lagReports *lag.Runner
	fleet      *fleet.Fleet
	leader     checkedLeader

	genesis        system.Genesis
	peerRegistry   *roster.Registry
	clones         *roster.CloneDetector
	link           linkMonitor
	connectivity   roster.ConnectivityMonitor
	membersChanged chan struct{}
	// lacksConnectionEvidence is the verdict that the probes of other nodes get; see reachability.CutOff.
	lacksConnectionEvidence atomic.Bool
	// binding belongs to followOwnAddress once the node runs.
	binding roster.Binding

	// voter is nil on a replica.
	voter *voter
	// endpoints is endpoint and, on a voter, the consensus endpoint.
	endpoints []*transport.Endpoint

	// discardedBlocksMutex guards the changes of the file discardedBlocksFileName.
	discardedBlocksMutex sync.Mutex
	// isPreparingBranch is set during prepareBranch.
	isPreparingBranch atomic.Bool
}

// Open loads the node's state and binds its peer ports. The caller must then
// call Run, which releases them.
func Open(config Config) (*Node, error) {
	if config.Role == peer.Voter {
		if err := config.resolveWitnessPath(); err != nil {
			return nil, err
		}
	}
	n := &Node{}
	n.localState = localState{config: config.withDefaults(), startTime: time.Now(), feed: n}
	for _, openPart := range []func() error{
		n.loadIdentity, n.claimDataDirectory, n.openStore, n.openReportingApplier, n.openRoster, n.openReplication,
		n.openLagReports, n.openService,
	} {
		if err := openPart(); err != nil {
			if n.voter != nil {
				err = errors.Join(err, n.voter.consensus.Close())
			}
			return nil, errors.Join(err, n.closeParts())
		}
	}
	return n, nil
}

func (n *Node) loadIdentity() (err error) {
	if bundle := n.config.getRevertedBundle(); bundle != nil {
		n.credentials, err = auth.RestoreCredentials(n.config.BundleDirectory, bundle.Credentials)
	} else {
		n.credentials, err = auth.LoadCredentialsIgnoringExpiry(n.config.BundleDirectory)
	}
	if err != nil {
		return err
	}
	if role := n.credentials.Role(); role != n.config.Role {
		return fmt.Errorf("the certificate of %s is for a %s, not a %s", n.credentials.Name(), role, n.config.Role)
	}
	return nil
}

func (n *Node) openStore() error {
	return n.openStoreWithHooks(store.Options{
		BeforeReplace: n.saveLostWrites, BeforeDiscard: n.saveRetainedState, CheckRedundancy: n.checkRedundancy,
		IsFollowing: func() bool { return n.voter != nil && !n.voter.IsLeading() },
		OnApply: func(position block.Position) {
			if n.gossip != nil { // It is nil during recovery.
				n.gossip.NoteApplied(position)
			}
		},
	})
}

func (n *Node) openReplication() (err error) {
	if n.endpoint, err = n.openEndpoint(n.binding.Listen, n.recordSession); err != nil {
		return err
	}
	roster.ServeInstanceID(n.endpoint, n.self.Name, n.lacksConnectionEvidence.Load)
	n.verifier = revocation.NewVerifier(revocation.Config{
		Credentials: n.credentials, Store: n.store, Endpoint: n.endpoint, IsRevoked: n.peerRegistry.IsRevoked,
		IsUnlisted: func(identity transport.Identity) bool {
			return n.peerRegistry.IsUnlistedVoter(identity) && !n.peerRegistry.IsCertificateRevoked(identity)
		},
		ListVoterAddresses: n.listVoterGossipAddresses, ListVoterCertificates: n.listVoterCertificates,
		ListCertificateSources: n.listCertificateSources, Logger: n.config.Logger,
	})
	uplink, logger := cmp.Or(int64(n.config.UplinkBytesPerSecond), n.self.GetDefaultUplink()), n.config.Logger
	n.catchup = catchup.NewRunner(catchup.Config{
		Self: n.self, Endpoint: n.endpoint, Verifier: revocation.WaitingVerifier{Verifier: n.verifier},
		Store: n.store, Applier: n.applier, Capacity: &n.capacity, LinkBytesPerSecond: uplink, Logger: logger,
		HasDiverged: func() bool { return n.divergence.hasDiverged(n.store) }, MemoryLimit: n.config.MemoryLimit,
		NoteSearch: n.noteSearch,
	})
	n.gossip = gossip.NewRunner(gossip.Config{
		Self: n.self, Endpoint: n.endpoint, Verifier: n.verifier, Log: n.store,
		Deliver: n.applier.Deliver, OnContradiction: n.noteContradiction, UplinkBytesPerSecond: uplink,
		Logger: logger, GetSpare: n.capacity.GetSpare, IsPaused: n.catchup.Receiver.IsGossipPaused,
		MemoryLimit: n.config.MemoryLimit, HasDiverged: n.divergence.coversPosition,
	})
	n.openPrefetch(uplink)
	n.membership, err = membership.New(membership.Config{
		Self: n.self, Endpoint: n.endpoint, Directory: n.config.DataDirectory, Logger: logger,
		OnChange: func() { syncutil.Notify(n.membersChanged) },
	})
	if err == nil && n.config.Role == peer.Voter {
		n.voter, err = openVoter(n, peer.ConsensusAddress(n.binding.Listen))
	}
	return err
}

func (n *Node) openService() error {
	isOpen := make(chan struct{}) // A peer may call before the service exists.
	defer close(isOpen)
	routing := forward.Config{Endpoint: n.endpoint, GetRoute: n.getReplicaRoute, ListVoters: n.listVoterAddresses}
	if n.voter != nil {
		routing.Local, routing.Endpoint, routing.GetRoute = n.voter, n.voter.endpoint, n.voter.getRoute
		routing.TunnelEndpoint = n.endpoint
		routing.ReserveWrite = func(ctx context.Context, write forward.WriteSummary) (release func(), err error) {
			<-isOpen
			return n.service.ReserveForwardedWrite(ctx, write)
		}
	} else {
		routing.ListTunnels = n.listTunnelAddresses
	}
	n.endpoint.RouteTunnels(n.findTunnelHop)
	n.leader = checkedLeader{Router: forward.NewRouter(routing), state: &n.localState}
	// Only the service's status includes readiness.
	getStatus := func() apitypes.Status { <-isOpen; return n.service.GetStatus() }
	var copyDirectory string
	if n.voter != nil {
		copyDirectory = filepath.Join(n.config.DataDirectory, "renderer-copies")
	}
	n.fleet = fleet.New(fleet.Config{
		Name: n.self.Name, Endpoint: n.endpoint, Store: n.store, Status: getStatus,
		FindMember: n.membership.FindMember,
		ListVoters: n.peerRegistry.ListVoters, ResolveAddress: n.peerRegistry.ResolveAddress,
		CopyDirectory: copyDirectory, Followers: &n.followers,
	})
	n.closers = append(n.closers, func() error { n.fleet.Close(); return nil })
	var site overlay.Site
	if n.config.Role != peer.Voter {
		site = overlay.Site{Name: n.self.Name, IsNode: true}
	}
	err := n.startService(service.Config{
		Node: n, Leader: n.leader, Fleet: n.fleet, ClusterID: n.credentials.ClusterID(), Site: site,
	}, follower.SourceConfig{
		Name: n.self.Name, GetAuthorities: n.credentials.GetAuthorities, RequestCheckpoint: n.requestCheckpoint,
	})
	if n.voter != nil {
		n.voter.memory.Store(n.service.Budget.Limit)
	}
	return err
}

// GetStore returns the replicated state, which only the node may change.
func (n *Node) GetStore() *store.Store { return n.store }

// Run replicates until ctx ends or a part fails, and then closes the node.
func (n *Node) Run(ctx context.Context) error {
	// A stopping leader transfers its leadership first, and needs the other parts until then.
	partsContext, stopParts := context.WithCancel(context.WithoutCancel(ctx))
	defer stopParts()
	parts, partsContext := errgroup.WithContext(partsContext)
	for _, runPart := range n.listParts() {
		parts.Go(func() error { return runPart(partsContext) })
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(partsContext, stop)

	var err error
	if n.voter != nil {
		err = n.runConsensus(ctx)
	} else {
		<-ctx.Done()
	}
	stopParts()
	return errors.Join(err, parts.Wait(), n.closeParts())
}

func (n *Node) runConsensus(ctx context.Context) error {
	if err := n.checkSiteFormats(ctx); err != nil {
		return errors.Join(err, n.voter.consensus.Close())
	}
	return n.voter.consensus.Run(ctx)
}

// getReplicaRoute trusts the log's leader only while a majority has recently
// confirmed it. A write to a leader that is gone has an unknown outcome, where
// the client could have had a definite refusal.
func (n *Node) getReplicaRoute() forward.Route {
	const maxRouteStaleness = 3 * time.Second
	if staleness, isKnown := n.Staleness(); !isKnown || staleness > maxRouteStaleness {
		return forward.Route{}
	}
	return forward.Route{Address: n.peerRegistry.GetConsensusAddress(n.peerRegistry.GetLeader().Address)}
}

// listVoterAddresses returns the consensus addresses of the other voters.
func (n *Node) listVoterAddresses() (addresses []netip.AddrPort) {
	for _, voter := range n.peerRegistry.ListVoters() {
		address := n.peerRegistry.GetConsensusAddress(voter.Address)
		if address.IsValid() && voter.Name != n.self.Name {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
