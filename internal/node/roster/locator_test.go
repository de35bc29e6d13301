package roster

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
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
	registry.snapshot.Store(&snapshot{})
	return registry
}

func (c *locatorCluster) startProcess(name string, role peer.Role) *locatorProcess {
	endpoint := c.network.Listen(name, role)
	process := &locatorProcess{address: endpoint.LocalAddress(), Locator: NewLocator(LocatorConfig{
		Registry: newStorelessRegistry(system.Site{Name: name, Address: endpoint.LocalAddress().String()}),
		Endpoint: endpoint, ListVoters: func() []LoggedVoter { return c.voters },
		ListPeers: func() map[string]peer.Info { return nil },
		LogAddresses: func(moved []LoggedVoter) {
			for _, voter := range moved {
				c.proposed[voter.ID] = voter.Address
			}
		},
	})}
	c.processes = append(c.processes, process)
	return process
}

// runRounds runs more rounds than a move needs, while the processes in each pair of cuts cannot reach each other.
func (c *locatorCluster) runRounds(cuts ...[2]*locatorProcess) {
	c.setCuts(cuts...)
	for range 4 * minSilentRounds {
		c.runRound()
	}
}

func (c *locatorCluster) setCuts(cuts ...[2]*locatorProcess) {
	c.network.SetConditions(transporttest.Conditions{Drop: func(from, to netip.AddrPort, _ []byte) bool {
		for _, cut := range cuts {
			if from == cut[0].address && to == cut[1].address || from == cut[1].address && to == cut[0].address {
				return true
			}
		}
		return false
	}})
}

func (c *locatorCluster) runRound() {
	for _, process := range c.processes {
		testutil.RequireNoError(c.t, process.UpdateMoves(c.t.Context()))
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

func TestMoveThatOneLinkCausedIsWithdrawnWhileTheCloneRuns(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, original := newLocatorCluster(t)
		cluster.startProcess("c", peer.Voter)
		cluster.runRounds([2]*locatorProcess{a, original})
		cluster.requireRaftPeer(nil, a)
		cluster.runRounds()
		cluster.requireRaftPeer(original, a, b)
	})
}

func TestRestartBesideACloneExcludesNoVoterWhileAnotherIsDown(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, original := newLocatorCluster(t)
		clone := cluster.startProcess("c", peer.Voter)
		running := []*locatorProcess{a, clone}
		cluster.runRounds(listCuts(running, []*locatorProcess{b, original})...)
		cluster.runRounds(listCuts(append(running, original), []*locatorProcess{b})...)
		cluster.requireRaftPeer(original, a)
	})
}

// listCuts separates each process of first from each of second.
func listCuts(first, second []*locatorProcess) (cuts [][2]*locatorProcess) {
	for _, a := range first {
		for _, b := range second {
			cuts = append(cuts, [2]*locatorProcess{a, b})
		}
	}
	return cuts
}

// An original that is cut off together with the copies would otherwise lead with their votes.
func TestCopiesOfAMajorityNeedAConfirmation(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, c := newLocatorCluster(t)
		copyOfB, copyOfC := cluster.startProcess("b", peer.Voter), cluster.startProcess("c", peer.Voter)
		directory := t.TempDir()
		testutil.RequireNoError(t, copyOfB.config.Registry.LoadMoves(filepath.Join(directory, MovesFileName), nil))
		// This is the confirmation of an earlier move, which the copied disk still holds.
		testutil.RequireNoError(t, ConfirmMove(directory, b.address.String()))
		cuts := listCuts([]*locatorProcess{a, copyOfB, copyOfC}, []*locatorProcess{b, c})
		cluster.runRounds(cuts...)
		cluster.requireRaftPeer(nil, a, copyOfB)
		if !copyOfB.NeedsConfirmation() || !copyOfC.NeedsConfirmation() {
			t.Fatal("NeedsConfirmation = false on a copy, expected true")
		}
		if address, _ := a.config.Registry.FindMovedVoter("b"); address.IsValid() {
			t.Fatalf("a has voter b at %v, expected no address", address)
		}

		testutil.RequireNoError(t, ConfirmMove(directory, copyOfB.address.String()))
		cluster.runRounds(cuts...)
		cluster.requireRaftPeer(copyOfC, a)

		cluster.voters[1].Address = copyOfB.address.String()
		cluster.runRounds(cuts...)
		if _, err := os.Stat(filepath.Join(directory, ConfirmationFileName)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Stat of the used confirmation = %v, expected ErrNotExist", err)
		}
	})
}

func TestLearnerMovesWhileAVoterIsDown(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, original := newLocatorCluster(t)
		cluster.voters[2].IsLearner = true
		moved := cluster.startProcess("c", peer.Voter)
		cluster.runRounds(listCuts([]*locatorProcess{a, moved}, []*locatorProcess{b, original})...)
		if expected := (map[uint64]string{3: moved.address.String()}); !maps.Equal(cluster.proposed, expected) {
			t.Fatalf("proposed addresses = %v, expected %v", cluster.proposed, expected)
		}
	})
}

func TestVoterWithAnOutdatedLogAnnouncesItsAddress(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cluster, a, b, stopped := newLocatorCluster(t)
		returned := cluster.startProcess("c", peer.Voter)
		outdated := slices.Clone(cluster.voters)
		outdated[2].Address = returned.address.String()
		returned.config.ListVoters = func() []LoggedVoter { return outdated }
		returned.config.IsLeaderSilent = func() bool { return true }
		cuts := listCuts([]*locatorProcess{a, b}, []*locatorProcess{stopped})
		cluster.setCuts(cuts...)
		for startTime := time.Now(); time.Since(startTime) < minReturnSilence/2; time.Sleep(time.Second) {
			cluster.runRound()
		}
		cluster.requireRaftPeer(stopped, a, b) // It may be restarting.
		cluster.runRounds(cuts...)
		cluster.requireRaftPeer(returned, a, b)
	})
}

func TestDamagedMovesFileIsRemovedOnlyAfterTheIDIsRevoked(t *testing.T) {
	path, registry := filepath.Join(t.TempDir(), MovesFileName), newStorelessRegistry(system.Site{})
	testutil.RequireNoError(t, os.WriteFile(path, []byte(`{"c":{"From"`), 0o600))
	errRevocation := errors.New("the witness is read-only")
	if err := registry.LoadMoves(path, func() error { return errRevocation }); !errors.Is(err, errRevocation) {
		t.Fatalf("LoadMoves = %v, expected %v", err, errRevocation)
	}
	revocationCount := 0
	for range 2 {
		testutil.RequireNoError(t, registry.LoadMoves(path, func() error { revocationCount++; return nil }))
	}
	if revocationCount != 1 {
		t.Errorf("two starts revoked the ID %d times, expected 1", revocationCount)
	}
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
	testutil.RequireNoError(t, registry.LoadMoves(filepath.Join(disk.Root, MovesFileName), nil))
	testutil.RequireNoError(t, registry.storeMoves(moveSet{
		"c": {From: LoggedVoter{ID: 3, Name: "c", Address: "192.0.2.3:7400"}, To: "192.0.2.9:7400"},
	}))
	image, restarted := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced), newStorelessRegistry(system.Site{})
	testutil.RequireNoError(t, restarted.LoadMoves(filepath.Join(image, MovesFileName), nil))
	if address, hasMoved := restarted.FindMovedVoter("c"); !hasMoved || address.IsValid() {
		t.Errorf("FindMovedVoter after a power loss = %v, %t, expected an invalid address and true", address, hasMoved)
	}
}
