package catchup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// testCluster runs real stores and Runners on loopback sockets. The test seals
// the blocks and delivers them, in place of consensus and gossip.
type testCluster struct {
	t      *testing.T
	listen func(peer.Info) *transport.Endpoint
	// linkBytesPerSecond and maxSpoolSize apply to the nodes started afterwards.
	linkBytesPerSecond, maxSpoolSize int64
	chain                            *blocktest.Chain
	random                           *rand.Rand
	nodes                            []*testNode
	// verifier replaces blocktest.Key in the nodes started afterwards.
	verifier block.Verifier
}

type testNode struct {
	*Runner
	Applier   *applier.Applier
	info      peer.Info
	directory string
	store     *store.Store
	// requestedHashes has a key for each hash that an intercepted request named.
	requestedHashes sync.Map
	// stop is nil while the node is stopped.
	stop func()
}

var requireNoError = testutil.RequireNoError

func newTestCluster(t *testing.T) *testCluster {
	t.Parallel()
	authority := transporttest.NewNetwork(t)
	return newClusterOnNetwork(t, func(info peer.Info) *transport.Endpoint {
		credentials := authority.Credentials(info.Name, info.Role)
		endpoint, err := transport.Listen(transport.Config{
			Address: "127.0.0.1:0", Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		})
		requireNoError(t, err)
		return endpoint
	})
}

// runInVirtualTime is for a test whose outcome depends on a timeout of the nodes, which a busy machine could exceed.
func runInVirtualTime(t *testing.T, test func(t *testing.T, cluster *testCluster)) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		test(t, newClusterOnNetwork(t, func(info peer.Info) *transport.Endpoint {
			return network.Listen(info.Name, info.Role)
		}))
	})
}

func newClusterOnNetwork(t *testing.T, listen func(peer.Info) *transport.Endpoint) *testCluster {
	return &testCluster{t: t, listen: listen, chain: blocktest.NewChain(), random: rand.New(rand.NewPCG(1, 1))}
}

func (c *testCluster) addNode(role peer.Role) *testNode {
	node := &testNode{info: peer.Info{Name: fmt.Sprint(role, len(c.nodes)), Role: role}, directory: c.t.TempDir()}
	c.nodes = append(c.nodes, node)
	c.startNode(node)
	return node
}

func (c *testCluster) startNode(node *testNode) {
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.info.Name)
	endpoint := c.listen(node.info)
	var err error
	node.info.Address = endpoint.LocalAddress()
	node.store, err = store.Open(store.Options{
		Directory: filepath.Join(node.directory, "store"), Retention: time.Minute, Logger: logger,
	})
	requireNoError(c.t, err)
	node.Applier, err = applier.Open(applier.Config{
		Store: node.store, Directory: filepath.Join(node.directory, "spool"),
		MaxSpoolSize: cmp.Or(c.maxSpoolSize, applier.DefaultMaxSpoolSize), Logger: logger,
	})
	requireNoError(c.t, err)
	node.Runner = NewRunner(Config{
		Self: node.info, Endpoint: endpoint, Store: node.store, Applier: node.Applier,
		Verifier:           cmp.Or[block.Verifier](c.verifier, blocktest.Key{}),
		LinkBytesPerSecond: c.linkBytesPerSecond, Capacity: new(capacity.Meter), Logger: logger,
	})

	ctx, cancel := context.WithCancel(context.Background())
	results := make(chan error)
	go func() { results <- node.Run(ctx) }()
	go func() { results <- node.Applier.Run(ctx) }()
	go func() { results <- node.store.Run(ctx) }()
	node.stop = sync.OnceFunc(func() {
		cancel()
		node.stop = nil
		requireNoError(c.t, errors.Join(<-results, <-results, <-results))
		requireNoError(c.t, errors.Join(endpoint.Close(), node.Applier.Close(), node.store.Close()))
	})
	c.t.Cleanup(node.stop)
}

func (n *testNode) useSources(sources ...*testNode) {
	var peers []peer.Info
	for _, source := range sources {
		peers = append(peers, source.info)
	}
	n.Receiver.SetPeers(peers)
}

// interceptResponses lets rewrite replace what the node sends.
func (n *testNode) interceptResponses(rewrite func(request protocol.Request, response []byte) []byte) {
	n.endpoint.HandleCalls(transport.ChannelCatchup,
		func(ctx context.Context, from transport.Identity, encoded []byte) ([]byte, error) {
			request, _ := protocol.DecodeRequest(encoded)
			n.requestedHashes.Store(request.Hash, true)
			response, err := n.Source.ServeCall(ctx, from, encoded)
			return rewrite(request, response), err
		})
}

// refuseRequests makes the node answer Busy to the selected requests.
func (n *testNode) refuseRequests(isRefused func(protocol.Request) bool) {
	n.interceptResponses(func(request protocol.Request, response []byte) []byte {
		if isRefused(request) {
			return []byte{byte(protocol.Busy)}
		}
		return response
	})
}

// withholdLastChunk makes the node refuse the last chunk of its present checkpoint.
func (n *testNode) withholdLastChunk() *store.Manifest {
	manifest, _ := n.store.NewestCheckpoint()
	n.refuseRequests(func(request protocol.Request) bool {
		return request.Hash == manifest.Chunks[len(manifest.Chunks)-1].Hash && n.store.HasChunk(request.Hash)
	})
	return manifest
}

func (c *testCluster) commitBody(body *block.Body) {
	sealed := c.chain.SealBody(body)
	for _, node := range c.nodes {
		if node.stop != nil {
			requireNoError(c.t, node.Applier.Deliver(sealed))
		}
	}
}

// commitWrites changes random keys of both spaces, which have separate chunks.
func (c *testCluster) commitWrites(blockCount int) {
	for range blockCount {
		op := blocktest.Put(fmt.Sprint("key", c.random.IntN(500)), strings.Repeat(fmt.Sprint(c.random.Uint64()), 20))
		op.Space = kv.Space(c.random.IntN(2))
		if c.random.IntN(5) == 0 {
			op.Kind, op.Value = kv.Delete, nil
		}
		c.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{op}}}})
	}
}

// commitCheckpoint marks a checkpoint, and attests it once source has written it.
func (c *testCluster) commitCheckpoint(source *testNode) (manifest *store.Manifest) {
	c.commitBody(&block.Body{Checkpoint: true})
	c.waitUntil("the checkpoint is written", func() (found bool) {
		manifest, found = source.store.NewestCheckpoint()
		return found && manifest.Position == c.chain.Head
	})
	c.commitBody(&block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: manifest.Position.Sequence, ManifestHash: manifest.Hash()},
	})
	return manifest
}

// compactLog commits a checkpoint, and waits until the sources have trimmed the log before it.
func (c *testCluster) compactLog(sources ...*testNode) {
	manifest := c.commitCheckpoint(sources[0])
	c.chain.Time += int64(time.Hour)
	c.commitBody(&block.Body{})
	for _, source := range sources {
		c.waitUntil("the log is trimmed", func() bool {
			return source.store.FirstSequence() > manifest.Position.Sequence
		})
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, description, condition)
}

// waitUntilCurrent keeps writing until the node has the same state as the first node.
func (c *testCluster) waitUntilCurrent(node *testNode, expectedSnapshots uint64) {
	c.t.Helper()
	c.waitUntil(node.info.Name+" is current", func() bool {
		c.commitWrites(1)
		return node.store.Head() == c.chain.Head && node.store.CheckIntegrity() == nil &&
			node.Stats().Receiver.SnapshotsInstalled >= expectedSnapshots
	})
	c.waitUntil("the spool is empty", func() bool {
		return node.Applier.Stats().SpoolBytes == 0 && node.Progress().Phase == PhaseIdle
	})
	if digestState(node.store) != digestState(c.nodes[0].store) {
		c.t.Errorf("%s has a different state", node.info.Name)
	}
	if actual := node.Stats().Receiver.SnapshotsInstalled; actual != expectedSnapshots {
		c.t.Errorf("%s installed %d snapshots, expected %d", node.info.Name, actual, expectedSnapshots)
	}
}

func digestState(source *store.Store) string {
	view, digest := source.Acquire(), sha256.New()
	defer view.Release()
	for _, space := range []kv.Space{kv.User, kv.System} {
		for item := range view.Scan(space, kv.Range{}) {
			fmt.Fprintln(digest, space, string(item.Key), string(item.Value), item.ModIndex, item.CreateIndex,
				item.Version)
		}
	}
	return string(digest.Sum(nil))
}
