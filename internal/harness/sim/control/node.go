package control

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/lag"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

var silentLogger = slog.New(slog.DiscardHandler)

type fleet struct {
	t         *testing.T
	network   *transporttest.Network
	startTime time.Time
	// infos parallels nodes. The voters are first.
	infos []peer.Info
	nodes []*node
	// leadershipCount counts the times that a voter has begun to lead.
	leadershipCount atomic.Int32
}

// node is a voter or a replica whose log is always current. A voter has one endpoint, so Raft shares its link and
// its handshakes with the rest.
type node struct {
	fleet      *fleet
	info       peer.Info
	endpoint   *capturingEndpoint
	membership *membership.Membership
	lag        *lag.Runner
	isLeader   atomic.Bool
	stop       func()
}

// capturingEndpoint keeps the call handler of membership, for loadTable.
type capturingEndpoint struct {
	*transport.Endpoint
	handler atomic.Pointer[transport.CallHandler]
}

func (e *capturingEndpoint) HandleCalls(channel transport.Channel, handler transport.CallHandler) {
	e.handler.Store(&handler)
	e.Endpoint.HandleCalls(channel, handler)
}

func (f *fleet) startNode(info peer.Info) *node {
	n := &node{fleet: f, info: info}
	n.endpoint = &capturingEndpoint{Endpoint: f.network.ListenAt(info.Address, info.Name, info.Role)}
	// The network is a star around us-east, which overstates the round trips among the other regions.
	region := simnet.Region(slices.Index(simnet.RegionNames[:], info.Region))
	link := transporttest.Link{
		BitsPerSecond: 8 * simnet.ReplicaLinkRate, Buffer: 100 * time.Millisecond,
		Delay: simnet.RoundTrip(simnet.USEast, region) / 2,
	}
	n.lag = lag.NewRunner(lag.Config{
		Self: info, Endpoint: n.endpoint.Endpoint, GetProgress: f.getProgress, Logger: silentLogger,
		GetRoute: func() lag.Route { return lag.Route{IsLeader: n.isLeader.Load()} },
	})
	var err error
	n.membership, err = membership.New(membership.Config{
		Self: info, Endpoint: n.endpoint, OnChange: n.publishPeers, Logger: silentLogger,
	})
	testutil.RequireNoError(f.t, err)
	parts := []func(context.Context) error{n.lag.Run, n.membership.Run}
	if info.Role == peer.Voter {
		link.BitsPerSecond, parts = 8*simnet.VoterLinkRate, append(parts, n.openConsensus().Run)
	}
	f.network.SetLink(info.Address, link)
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	for _, run := range parts {
		running.Go(func() {
			if err := run(ctx); err != nil {
				f.t.Errorf("%s: %v", info.Name, err)
			}
		})
	}
	n.stop = func() { cancel(); running.Wait() }
	f.t.Cleanup(n.stop)
	return n
}

func (n *node) crash() {
	n.endpoint.SetIsolated(true)
	n.stop()
}

func (n *node) loadTable(request []byte) {
	if _, err := (*n.endpoint.handler.Load())(n.fleet.t.Context(), transport.Identity{}, request); err != nil {
		n.fleet.t.Errorf("load the table of %s: %v", n.info.Name, err)
	}
}

func (n *node) publishPeers() {
	members := n.membership.Members()
	live := make([]peer.Info, 0, len(members))
	for _, member := range members {
		if member.Alive && member.Name != n.info.Name {
			live = append(live, member.Info)
		}
	}
	n.lag.SetPeers(live, nil)
}

func (f *fleet) getProgress() (lag.Progress, time.Time) {
	elapsed := time.Since(f.startTime)
	return lag.Progress{
		BlockTime: int64(elapsed), KnownHead: block.Position{Sequence: uint64(elapsed)}, IsStalenessKnown: true,
		SpareCores: 1, GuaranteedBytesPerSecond: 1e6,
	}, time.Now()
}

func (n *node) openConsensus() *consensus.Runner {
	f, directory := n.fleet, n.fleet.t.TempDir()
	config := consensus.Config{
		Name: n.info.Name, Endpoint: n.endpoint.Endpoint, Store: emptyStore{}, Logger: silentLogger,
		Paths: consensus.Paths{
			Directory: filepath.Join(directory, "raft"), Witness: filepath.Join(directory, "witness"),
		},
		OnCommit: func(*block.Block) {}, OnConfirm: func(block.Position, time.Time) {},
		OnLeadership: func(_ uint64, isLeading bool) {
			if n.isLeader.Store(isLeading); isLeading {
				f.leadershipCount.Add(1)
			}
		},
		FindAddresses: func(configured []string) (addresses []netip.AddrPort) {
			for _, address := range configured {
				addresses = append(addresses, netip.MustParseAddrPort(address))
			}
			return addresses
		},
	}
	for _, voter := range f.infos[:voterCount] {
		config.InitialMembers = append(config.InitialMembers,
			consensus.Member{Name: voter.Name, Address: voter.Address.String()})
	}
	testutil.RequireNoError(f.t, consensus.PrepareBootstrap(config.Paths, block.Origin))
	runner, err := consensus.NewRunner(config)
	testutil.RequireNoError(f.t, err)
	return runner
}

// emptyStore is the consensus.Store of a cluster without writes.
type emptyStore struct{}

func (emptyStore) Apply(*block.Block) error                    { return errors.ErrUnsupported }
func (emptyStore) Sync() (block.Position, error)               { return block.Origin, nil }
func (emptyStore) Head() block.Position                        { return block.Origin }
func (emptyStore) HeadStamp() block.Stamp                      { return block.NewStamp(0, 0) }
func (emptyStore) Changed() <-chan struct{}                    { return nil }
func (emptyStore) CheckIntegrity() error                       { return nil }
func (emptyStore) IsLowOnSpace() bool                          { return false }
func (emptyStore) ReportWriteError(error)                      {}
func (emptyStore) CheckCheckpoints() error                     { return nil }
func (emptyStore) GetKnownHead() block.Position                { return block.Position{} }
func (emptyStore) InstallBranch(context.Context, uint64) error { return errors.ErrUnsupported }

func (emptyStore) PrepareBranch(context.Context, *consensus.BranchRequest) (consensus.Branch, error) {
	return consensus.Branch{}, errors.ErrUnsupported
}
