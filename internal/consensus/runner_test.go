package consensus

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// positionStore is a Store that keeps only its position.
type positionStore struct {
	hasWriteError atomic.Bool
	mutex         sync.Mutex
	head          block.Position
	changed       chan struct{}
}

func (s *positionStore) Apply(next *block.Block) error {
	if head := s.Head(); next.Sequence > head.Sequence && !next.Follows(head) {
		return fmt.Errorf("block %d does not follow block %d", next.Sequence, head.Sequence)
	}
	s.advanceHead(next.Position())
	return nil
}

func (s *positionStore) advanceHead(position block.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if position.Compare(s.head) > 0 {
		close(s.changed)
		s.head, s.changed = position, make(chan struct{})
	}
}

func (s *positionStore) Sync() (block.Position, error) { return s.Head(), nil }

func (s *positionStore) Head() block.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.head
}

func (*positionStore) HeadStamp() block.Stamp { return block.NewStamp(0, 0) }

func (*positionStore) CheckIntegrity() error    { return nil }
func (*positionStore) CheckCheckpoints() error  { return nil }
func (s *positionStore) IsLowOnSpace() bool     { return s.hasWriteError.Load() }
func (s *positionStore) ReportWriteError(error) { s.hasWriteError.Store(true) }

func (*positionStore) GetKnownHead() block.Position { return block.Position{} }

func (*positionStore) PrepareBranch(context.Context, *BranchRequest) (Branch, error) {
	return Branch{}, errors.ErrUnsupported
}

func (*positionStore) InstallBranch(context.Context, uint64) error { return nil }

func (s *positionStore) Changed() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}

func newPositionStore() *positionStore {
	return &positionStore{head: block.Origin, changed: make(chan struct{})}
}

// runnerCluster runs Runners on loopback sockets and real files.
type runnerCluster struct {
	t       testing.TB
	network *transporttest.Network
	// isInMemory selects network instead of loopback sockets.
	isInMemory bool
	members    []Member
	voters     []*runnerVoter
	// committed is at the newest committed block. hashes maps each sequence to
	// its block.Hash.
	committed *positionStore
	hashes    sync.Map
}

type runnerVoter struct {
	*Runner
	member                 Member
	directory, witnessPath string
	endpoint               *transport.Endpoint
	store                  *positionStore
	stopRunner             func()
	// chain is nil unless the voter leads.
	chain     atomic.Pointer[blocktest.Chain]
	confirmed atomic.Uint64
}

func newRunnerCluster(t testing.TB, voterCount int) *runnerCluster {
	c := &runnerCluster{t: t, network: transporttest.NewNetwork(t), committed: newPositionStore()}
	for range voterCount {
		c.members = append(c.members, c.addVoter().member)
	}
	return c
}

func (c *runnerCluster) openEndpoint(name string, role peer.Role) *transport.Endpoint {
	if c.isInMemory {
		return c.network.Listen(name, role)
	}
	endpoint, err := transport.Listen(
		transport.Config{Address: "127.0.0.1:0", Credentials: c.network.Credentials(name, role)},
	)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { requireNoError(c.t, endpoint.Close()) })
	return endpoint
}

func (c *runnerCluster) addVoter() *runnerVoter {
	name, root := fmt.Sprint("voter-", len(c.voters)), c.t.TempDir()
	endpoint := c.openEndpoint(name, peer.Voter)
	voter := &runnerVoter{
		member:    Member{Name: name, Address: fmt.Sprint("127.0.0.1:", endpoint.LocalAddress().Port()-1)},
		directory: filepath.Join(root, "raft"), witnessPath: filepath.Join(root, "witness"),
		endpoint: endpoint, store: newPositionStore(),
	}
	requireNoError(c.t, voter.prepareBootstrap())
	c.voters = append(c.voters, voter)
	return voter
}

func (c *runnerCluster) recordCommit(committed *block.Block) {
	if hash, _ := c.hashes.LoadOrStore(committed.Sequence, committed.Hash()); hash != committed.Hash() {
		c.t.Errorf("two different blocks committed at sequence %d", committed.Sequence)
	}
	c.committed.advanceHead(committed.Position())
}

func (c *runnerCluster) startVoters(voters ...*runnerVoter) {
	for _, voter := range voters {
		config := Config{
			Name: voter.member.Name, Paths: Paths{Directory: voter.directory, Witness: voter.witnessPath},
			InitialMembers: c.members, Endpoint: voter.endpoint, Store: voter.store, OnCommit: c.recordCommit,
			FindAddresses: parseConsensusAddresses,
			OnConfirm:     func(position block.Position, _ time.Time) { voter.confirmed.Store(position.Sequence) },
			OnLeadership: func(term uint64, leading bool) {
				voter.chain.Store(nil)
				if leading {
					voter.chain.Store(&blocktest.Chain{Head: voter.store.Head(), Term: term, Signer: blocktest.Key{}})
				}
			},
		}
		if test, isTest := c.t.(*testing.T); isTest {
			config.Logger = slog.New(slog.NewTextHandler(test.Output(), nil)).With("voter", config.Name)
		}
		runner, err := NewRunner(config)
		requireNoError(c.t, err)
		ctx, cancel := context.WithCancel(c.t.Context())
		var group sync.WaitGroup
		group.Go(func() {
			if err := runner.Run(ctx); err != nil {
				c.t.Error(err)
			}
		})
		group.Go(func() { // Catch-up.
			for ticks := time.Tick(100 * time.Millisecond); newSignal().wait(ctx, ticks); {
				voter.store.advanceHead(c.committed.Head())
			}
		})
		voter.Runner, voter.stopRunner = runner, func() { cancel(); group.Wait() }
		c.t.Cleanup(voter.stopRunner)
	}
}

func (c *runnerCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, description, condition)
}

// callLeader retries request until it succeeds at a leader, which it returns.
func (c *runnerCluster) callLeader(request func(*runnerVoter, *blocktest.Chain) error) (leader *runnerVoter) {
	c.t.Helper()
	c.waitUntil("a successful request at the leader", func() bool {
		return slices.ContainsFunc(c.voters, func(voter *runnerVoter) bool {
			leader = voter
			chain := voter.chain.Load()
			return chain != nil && request(voter, chain) == nil
		})
	})
	return leader
}

func generateValue(size int) string {
	value := make([]byte, size)
	rand.Read(value)
	return string(value)
}

func (c *runnerCluster) commitBlocks(count, size int) *runnerVoter {
	c.t.Helper()
	return c.callLeader(func(leader *runnerVoter, chain *blocktest.Chain) (err error) {
		for range count {
			err = cmp.Or(err, leader.Propose(chain.Term, chain.SealOps(blocktest.Put("key", generateValue(size)))))
		}
		isCommitted := func() bool { return c.committed.Head() == chain.Head }
		c.waitUntil("a commit", func() bool { return isCommitted() || leader.chain.Load() != chain })
		if !isCommitted() {
			return ErrNotLeader
		}
		return err
	})
}

func (c *runnerCluster) waitForVoters(voters ...*runnerVoter) {
	c.t.Helper()
	target := c.commitBlocks(1, 100).Stats().CommitIndex
	for _, voter := range voters {
		c.waitUntil(
			voter.member.Name+" to vote",
			func() bool { return !voter.Status().Recovering && voter.Stats().CommitIndex >= target },
		)
	}
}

func TestRunnerCommitsReadsAndRestarts(t *testing.T) {
	t.Parallel()
	c := newRunnerCluster(t, 3)
	c.startVoters(c.voters...)
	c.waitForVoters(c.voters...)
	c.commitBlocks(4, 256<<10)
	for range 9 {
		c.commitBlocks(defaultRetainedEntryCount/4, 1)
	}
	c.callLeader(func(leader *runnerVoter, _ *blocktest.Chain) error {
		position, err := leader.ReadPosition(t.Context())
		if expected := c.committed.Head(); err == nil &&
			(position != expected || leader.confirmed.Load() != expected.Sequence) {
			t.Errorf("ReadPosition = %+v, OnConfirm at %d, expected %+v", position, leader.confirmed.Load(), expected)
		}
		return err
	})
	for _, voter := range c.voters {
		c.waitUntil("compaction", func() bool { return voter.Stats().RetainedEntries <= 2*defaultRetainedEntryCount })
	}
	for _, voter := range c.voters {
		voter.stopRunner()
		if _, err := voter.ReadPosition(t.Context()); !errors.Is(err, ErrNotLeader) || voter.chain.Load() != nil {
			t.Errorf("a stopped voter leads: ReadPosition = %v", err)
		}
	}
	c.startVoters(c.voters[1:]...)
	c.waitForVoters(c.voters[1:]...)
}

func TestRunnerRejoinsAfterDiskFault(t *testing.T) {
	t.Parallel()
	c := newRunnerCluster(t, 3)
	c.startVoters(c.voters...)
	c.waitForVoters(c.voters...)
	voter, backup := c.voters[2], filepath.Join(t.TempDir(), "backup")
	faults := []func() error{
		func() error { return errors.Join(os.RemoveAll(voter.directory), os.Rename(backup, voter.directory)) },
		func() error { return os.RemoveAll(voter.directory) },
		func() error { return errors.Join(os.RemoveAll(voter.directory), voter.prepareBootstrap()) },
		func() error {
			paths, err := listSegments(voter.disk.getWALDirectory())
			overwriteBytes(t, paths[0], 100, []byte("damage"))
			return err
		},
	}
	voter.stopRunner()
	requireNoError(t, os.CopyFS(backup, os.DirFS(voter.directory)))
	for i, injectFault := range faults {
		requireNoError(t, injectFault())
		c.startVoters(voter)
		c.waitForVoters(c.voters...)
		if count := voter.Stats().Recoveries; count != 1 {
			t.Errorf("fault %d: Recoveries = %d, expected 1", i, count)
		}
		voter.stopRunner()
	}
}

// startWithAddedMember returns a cluster of one voter that has just added a second.
func startWithAddedMember(t *testing.T) (c *runnerCluster, first, second *runnerVoter) {
	c = newRunnerCluster(t, 1)
	first, second = c.voters[0], c.addVoter()
	requireNoError(t, os.Remove(second.witnessPath))
	c.startVoters(first, second)
	c.callLeader(func(leader *runnerVoter, _ *blocktest.Chain) error {
		return leader.AddMember(t.Context(), second.member)
	})
	return c, first, second
}

func TestRunnerMovesClusterToNewVoter(t *testing.T) {
	t.Parallel()
	c, first, second := startWithAddedMember(t)
	c.waitForVoters(first, second)
	for _, target := range []*runnerVoter{second, first} {
		c.callLeader(func(leader *runnerVoter, _ *blocktest.Chain) error {
			return leader.TransferLeadership(t.Context(), target.member.Name)
		})
	}
	c.callLeader(func(leader *runnerVoter, _ *blocktest.Chain) error {
		if len(leader.Status().Members) == 1 {
			return nil
		}
		return leader.RemoveMember(t.Context(), first.member.Name)
	})
	c.waitUntil("the removed voter to stop voting", func() bool { return first.Status().Recovering })
	first.stopRunner()
	c.waitForVoters(second)
}

func TestRunnerRejectsReplicaIdentity(t *testing.T) {
	t.Parallel()
	c := newRunnerCluster(t, 2)
	voter := c.voters[0]
	c.startVoters(voter)
	replica := c.openEndpoint(c.voters[1].member.Name, peer.Replica)
	payload := encodeProbe(
		&probe{
			isFormed:      true,
			configuration: Configuration{History: 1, Index: 1, Members: assignInitialIDs(c.members)},
		},
	)
	c.waitUntil("a rejection", func() bool { // The endpoint discards messages until Run has set its handler.
		requireNoError(t, replica.SendMessage(voter.endpoint.LocalAddress(), transport.ChannelRaft, payload))
		return voter.Stats().RejectedMessages > 0
	})
	if count := voter.Stats().Recoveries; count != 0 {
		t.Errorf("Recoveries = %d after a replica's probe, expected 0", count)
	}
}

var lossDuration = flag.Duration("loss-duration", 5*time.Second, "virtual time at 20% loss in TestRunnerOnLossyWAN")

// The real transport runs in virtual time, with round trips of 20, 60, 80 and
// 140 ms from the first voter.
func TestRunnerOnLossyWAN(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		c := newRunnerCluster(t, 0)
		c.isInMemory = true
		for _, delay := range []time.Duration{5, 5, 25, 35, 65} {
			voter := c.addVoter()
			c.members = append(c.members, voter.member)
			c.network.SetLink(voter.endpoint.LocalAddress(), transporttest.Link{Delay: delay * time.Millisecond})
		}
		c.network.SetConditions(transporttest.Conditions{Loss: 0.2})
		c.startVoters(c.voters...)
		c.waitForVoters(c.voters...)
		leader := c.commitBlocks(1, 100)
		term := leader.Status().Term
		for startTime := time.Now(); time.Since(startTime) < *lossDuration; {
			c.commitBlocks(4, 2000)
		}
		if actual := c.commitBlocks(1, 100).Status().Term; actual != term {
			t.Fatalf("term = %d, expected %d", actual, term)
		}

		c.network.SetConditions(transporttest.Conditions{Loss: 0.05})
		leader.endpoint.SetIsolated(true)
		startTime := time.Now()
		c.commitBlocks(1, 100)
		t.Logf("write gap after the leader's failure: %d ms", time.Since(startTime).Milliseconds())
	})
}

// BenchmarkCommit measures Propose to OnCommit on five voters that share a disk.
func BenchmarkCommit(b *testing.B) {
	for _, test := range []struct{ size, depth int }{{300, 1}, {16 << 10, 1}, {16 << 10, 64}} {
		b.Run(fmt.Sprintf("size=%d/depth=%d", test.size, test.depth), func(b *testing.B) {
			c := newRunnerCluster(b, 5)
			c.startVoters(c.voters...)
			c.waitForVoters(c.voters...)
			leader := c.commitBlocks(1, 1)
			chain, put := leader.chain.Load(), blocktest.Put("key", generateValue(test.size))
			var latencies []time.Duration
			b.SetBytes(int64(test.size))
			for b.Loop() {
				sealed := chain.SealOps(put)
				startTime := time.Now()
				requireNoError(b, leader.Propose(chain.Term, sealed))
				changed := c.committed.Changed()
				for c.committed.Head().Sequence+uint64(test.depth) <= sealed.Sequence {
					<-changed
					changed = c.committed.Changed()
				}
				latencies = append(latencies, time.Since(startTime))
			}
			if test.depth == 1 {
				reportPercentiles(b, latencies)
			}
		})
	}
}

func TestRunnerTransfersRightAfterPromotion(t *testing.T) {
	t.Parallel()
	c, first, second := startWithAddedMember(t)
	c.waitUntil("the promotion", func() bool {
		return !slices.ContainsFunc(first.Status().Members, func(member Member) bool { return member.Learner })
	})
	requireNoError(t, first.TransferLeadership(t.Context(), second.member.Name))
}

func parseConsensusAddresses(configured []string) (addresses []netip.AddrPort) {
	for _, address := range configured {
		parsed, _ := netip.ParseAddrPort(address) // An invalid address models a name without a record.
		addresses = append(addresses, peer.ConsensusAddress(parsed))
	}
	return addresses
}

func (v *runnerVoter) prepareBootstrap() error {
	return PrepareBootstrap(Paths{Directory: v.directory, Witness: v.witnessPath}, block.Origin)
}

func TestRunnerRefusesRemovalRightAfterACrash(t *testing.T) {
	t.Parallel()
	c := newRunnerCluster(t, 3)
	c.startVoters(c.voters...)
	c.waitForVoters(c.voters...)
	leader := c.commitBlocks(1, 100)
	followers := slices.DeleteFunc(slices.Clone(c.voters), func(voter *runnerVoter) bool { return voter == leader })
	followers[0].stopRunner()
	// A starved host may end the leadership, which is a refusal too.
	err := leader.RemoveMember(t.Context(), followers[1].member.Name)
	if !errors.Is(err, ErrInvalidChange) && !errors.Is(err, ErrNotLeader) {
		t.Errorf("error = %v, expected a refusal", err)
	}
}
