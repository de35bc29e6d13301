package gossip_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// testNode is a Runner on a loopback socket. Its log keeps only the head block.
type testNode struct {
	*gossip.Runner
	info       peer.Info
	stop       func()
	head       atomic.Pointer[block.Block]
	gapCount   atomic.Int64
	isDiskFull atomic.Bool
}

func (n *testNode) Head() block.Position {
	if head := n.head.Load(); head != nil {
		return head.Position()
	}
	return block.Origin
}

func (n *testNode) ReadBlocks(from uint64, _ int) ([]*block.Block, error) {
	if head := n.head.Load(); head != nil && head.Sequence == from {
		return []*block.Block{head}, nil
	}
	return nil, errors.New("compacted")
}

func (n *testNode) applyBlock(applied *block.Block) error {
	if n.isDiskFull.Load() {
		return errors.New("disk full")
	}
	if !applied.Follows(n.Head()) {
		n.gapCount.Add(1)
	}
	n.head.Store(applied)
	n.NoteApplied(applied.Position())
	return nil
}

func (n *testNode) startRunner(t testing.TB, network *transporttest.Network) {
	credentials := network.Credentials(n.info.Name, n.info.Role)
	endpoint, err := transport.Listen(transport.Config{Address: "127.0.0.1:0", Credentials: credentials})
	if err != nil {
		t.Fatal(err)
	}
	n.info.Address = endpoint.LocalAddress()
	n.Runner = gossip.NewRunner(gossip.Config{
		Self: n.info, Endpoint: endpoint, Verifier: credentials, Log: n, Deliver: n.applyBlock,
	})
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- n.Run(ctx) }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		if err := errors.Join(<-result, endpoint.Close()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(n.stop)
}

// testCluster has one voter, which is nodes[0].
type testCluster struct {
	network *transporttest.Network
	nodes   []*testNode
	chain   *blocktest.Chain
	random  *rand.ChaCha8
}

func startCluster(t testing.TB, replicaCount int) *testCluster {
	c := &testCluster{
		network: transporttest.NewNetwork(t), chain: blocktest.NewChain(), random: rand.NewChaCha8([32]byte{}),
	}
	c.chain.Signer = c.network.Credentials("voter", peer.Voter)
	c.nodes = []*testNode{{info: peer.Info{Name: "voter", Role: peer.Voter}}}
	for i := range replicaCount {
		c.nodes = append(c.nodes, &testNode{info: peer.Info{Name: fmt.Sprint("replica-", i), Role: peer.Replica}})
	}
	c.startNodes(t)
	return c
}

func (c *testCluster) startNodes(t testing.TB) {
	var peers []peer.Info
	for _, node := range c.nodes {
		node.startRunner(t, c.network)
		peers = append(peers, node.info)
	}
	for _, node := range c.nodes {
		node.SetPeers(peers)
	}
	c.nodes[0].SetLeader(true)
}

func (c *testCluster) commitBlock(size int) block.Position {
	value := make([]byte, size)
	_, _ = c.random.Read(value)
	sealed, leader := c.chain.SealOps(kv.Op{Kind: kv.Put, Key: []byte("key"), Value: value}), c.nodes[0]
	leader.Publish(sealed)
	_ = leader.applyBlock(sealed)
	leader.Confirm(sealed.Position(), time.Now())
	return sealed.Position()
}

func (c *testCluster) waitForReplicas(t testing.TB, description string, isDone func(*testNode) bool) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for _, node := range c.nodes[1:] {
		for ; !isDone(node); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s timed out waiting for %s: %+v", node.info.Name, description, node.Stats())
			}
		}
	}
}

func TestRunnerDeliversAndRetriesAfterFullDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 5)
	isCurrent := func(n *testNode) bool { return n.Head() == cluster.chain.Head && n.IsCurrent() }
	for _, size := range []int{0, 6500, 300_000, 1} {
		cluster.commitBlock(size)
	}
	cluster.waitForReplicas(t, "the first blocks", isCurrent)

	full := cluster.nodes[1]
	full.isDiskFull.Store(true)
	gapCount := full.gapCount.Load()
	cluster.commitBlock(100)
	outdatedAt := time.Now()
	head := cluster.commitBlock(100)
	cluster.waitForReplicas(t, "the known head", func(n *testNode) bool { return n.KnownHead() == head })
	actual := time.Since(outdatedAt)
	if reported, isKnown := full.Staleness(); !isKnown || reported < actual {
		t.Errorf("staleness = %v (known: %t), expected at least %v", reported, isKnown, actual)
	}
	full.isDiskFull.Store(false)
	cluster.waitForReplicas(t, "the retried blocks", isCurrent)
	if full.gapCount.Load() != gapCount {
		t.Error("a failed delivery was skipped")
	}
}

func TestRunnerServesHeadBlockFromLogAfterRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	replica := cluster.nodes[1]
	replica.stop()
	cluster.commitBlock(100)
	head := cluster.commitBlock(100)
	cluster.nodes[0].stop()

	cluster.startNodes(t)
	cluster.waitForReplicas(t, "the jump", func(n *testNode) bool { return n.Head() == head })
	if replica.gapCount.Load() != 1 || replica.IsCurrent() {
		t.Errorf("%d gaps and current %t, expected one gap and no confirmation", replica.gapCount.Load(),
			replica.IsCurrent())
	}
}

// BenchmarkImport sends 256 KB blocks to five replicas, with up to 16 in flight.
func BenchmarkImport(b *testing.B) {
	const blockSize, inFlightCount = 256 << 10, 16
	cluster := startCluster(b, 5)
	cluster.waitForReplicas(b, "parents", func(n *testNode) bool { return len(n.Stats().Parents) > 0 })
	b.SetBytes(blockSize)
	for b.Loop() {
		head := cluster.commitBlock(blockSize)
		cluster.waitForReplicas(b, "blocks", func(n *testNode) bool {
			return n.Head().Sequence+inFlightCount > head.Sequence
		})
	}
	var received, useful uint64
	for _, node := range cluster.nodes[1:] {
		stats := node.Stats()
		received, useful = received+stats.BytesReceived, useful+stats.BlockBytesReceived
	}
	b.ReportMetric(float64(received)/float64(useful), "x-payload")
}
