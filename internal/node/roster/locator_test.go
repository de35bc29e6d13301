package roster

import (
	"log/slog"
	"maps"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// locatorCluster has the logged voters a, b and c, and the processes that a test starts under any name.
type locatorCluster struct {
	t         *testing.T
	network   *transporttest.Network
	voters    []LoggedVoter
	processes []*locatorProcess
	// proposed collects the arguments of LogAddresses.
	proposed map[uint64]string
}

type locatorProcess struct {
	*Locator
	address netip.AddrPort
}

// newLocatorCluster also returns the processes at the logged addresses.
func newLocatorCluster(t *testing.T) (cluster *locatorCluster, a, b, c *locatorProcess) {
	cluster = &locatorCluster{t: t, network: transporttest.NewNetwork(t), proposed: map[uint64]string{}}
	for i, name := range []string{"a", "b", "c"} {
		address := cluster.startProcess(name, peer.Voter).address.String()
		cluster.voters = append(cluster.voters, LoggedVoter{ID: uint64(i + 1), Name: name, Address: address})
	}
	return cluster, cluster.processes[0], cluster.processes[1], cluster.processes[2]
}

func newStorelessRegistry(self system.Site) *Registry {
	registry := &Registry{config: Config{Self: self, Logger: slog.New(slog.DiscardHandler)}}
	registry.moves.Store(&moveSet{})
	return registry
}

func (c *locatorCluster) startProcess(name string, role peer.Role) *locatorProcess {
	endpoint := c.network.Listen(name, role)
	process := &locatorProcess{address: endpoint.LocalAddress(), Locator: NewLocator(LocatorConfig{
		Registry: newStorelessRegistry(system.Site{Name: name, Address: endpoint.LocalAddress().String()}),
		Endpoint: endpoint, ListVoters: func() []LoggedVoter { return c.voters },
		ListPeers:    func() map[string]peer.Info { return nil },
		LogAddresses: func(addresses map[uint64]string) { maps.Copy(c.proposed, addresses) },
	})}
	c.processes = append(c.processes, process)
	return process
}

// runRounds runs more rounds than a move needs, while the processes in each pair of cuts cannot reach each other.
func (c *locatorCluster) runRounds(cuts ...[2]*locatorProcess) {
	c.network.SetConditions(transporttest.Conditions{Drop: func(from, to netip.AddrPort, _ []byte) bool {
		for _, cut := range cuts {
			if from == cut[0].address && to == cut[1].address || from == cut[1].address && to == cut[0].address {
				return true
			}
		}
		return false
	}})
	for range 4 * minSilentRounds {
		for _, process := range c.processes {
			testutil.RequireNoError(c.t, process.UpdateMoves(c.t.Context()))
		}
	}
}

// requireRaftPeer checks with which process of the voter c each of observers exchanges Raft messages. nil means none.
func (c *locatorCluster) requireRaftPeer(expected *locatorProcess, observers ...*locatorProcess) {
	c.t.Helper()
	var expectedAddress netip.AddrPort
	if expected != nil {
		expectedAddress = peer.ConsensusAddress(expected.address)
	}
	for _, observer := range observers {
		registry := observer.config.Registry
		actual, hasMoved := registry.FindMovedVoter("c")
		if !hasMoved || actual.IsValid() && actual == expectedAddress {
			actual = registry.GetConsensusAddress(c.voters[2].Address)
		}
		if actual != expectedAddress {
			c.t.Fatalf("%s has voter c at %v, expected %v", registry.config.Self.Name, actual, expectedAddress)
		}
	}
}

func TestCloneOfVoterIsUsedOnlyAfterEveryVoterExcludesTheOriginal(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, original := newLocatorCluster(t)
		clone := cluster.startProcess("c", peer.Voter)
		cluster.runRounds()
		cluster.requireRaftPeer(original, a, b)

		cluster.runRounds([2]*locatorProcess{a, original})
		cluster.requireRaftPeer(nil, a)
		cluster.requireRaftPeer(original, b)
		if len(cluster.proposed) > 0 {
			t.Fatalf("proposed addresses = %v, expected none without an agreement", cluster.proposed)
		}

		cluster.runRounds([2]*locatorProcess{a, original}, [2]*locatorProcess{b, original})
		cluster.requireRaftPeer(clone, a, b)
		if expected := (map[uint64]string{3: clone.address.String()}); !maps.Equal(cluster.proposed, expected) {
			t.Fatalf("proposed addresses = %v, expected %v", cluster.proposed, expected)
		}
		cluster.runRounds()
		cluster.requireRaftPeer(clone, a, b)
	})
}

func TestVoterReturnsToItsLoggedAddressAfterAnUnfinishedMove(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, original := newLocatorCluster(t)
		clone := cluster.startProcess("c", peer.Voter)
		cluster.runRounds([2]*locatorProcess{a, original})
		cluster.requireRaftPeer(nil, a)
		cluster.runRounds([2]*locatorProcess{a, clone}, [2]*locatorProcess{b, clone})
		cluster.runRounds([2]*locatorProcess{a, clone}, [2]*locatorProcess{b, clone})
		cluster.requireRaftPeer(original, a, b)
	})
}

func TestSiteCertificateCannotMoveAVoter(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, original := newLocatorCluster(t)
		site := cluster.startProcess("c", peer.Replica)
		// Even a hint that names the site's address must fail the check of the responder.
		a.announcements["c"] = announcement{address: site.address.String(), receivedAt: time.Now().Add(time.Hour)}
		cluster.runRounds([2]*locatorProcess{a, original}, [2]*locatorProcess{b, original})
		cluster.requireRaftPeer(original, a, b)
	})
}

func TestExclusionOfMovedVoterSurvivesPowerLoss(t *testing.T) {
	disk, registry := powerloss.NewDisk(t), newStorelessRegistry(system.Site{})
	testutil.RequireNoError(t, registry.LoadMoves(filepath.Join(disk.Root, MovesFileName)))
	testutil.RequireNoError(t, registry.storeMoves(moveSet{
		"c": {From: LoggedVoter{ID: 3, Name: "c", Address: "192.0.2.3:7400"}, To: "192.0.2.9:7400"},
	}))
	image, restarted := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), newStorelessRegistry(system.Site{})
	testutil.RequireNoError(t, restarted.LoadMoves(filepath.Join(image, MovesFileName)))
	if address, hasMoved := restarted.FindMovedVoter("c"); !hasMoved || address.IsValid() {
		t.Errorf("FindMovedVoter after a power loss = %v, %t, expected an invalid address and true", address, hasMoved)
	}
}
