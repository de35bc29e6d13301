package catchup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// commitRandomValues writes one incompressible value of 256 KiB to each of keyCount keys.
func (c *testCluster) commitRandomValues(keyCount int) {
	value, random := make([]byte, 256<<10), rand.NewChaCha8([32]byte{byte(c.chain.Head.Sequence)})
	for index := range keyCount {
		_, _ = random.Read(value)
		ops := []kv.Op{blocktest.Put(fmt.Sprintf("large/%03d", index), string(value))}
		c.commitBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: ops}}})
	}
}

func TestDamagedChunkCostsOneChunkWhileCheckpointTrails(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
		source, damaged := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
		cluster.commitRandomValues(48)
		cluster.compactLog(source, damaged)
		manifest, _ := damaged.store.NewestCheckpoint()
		damagedChunk := manifest.Chunks[len(manifest.Chunks)/2]
		damageFiles(t, filepath.Join(damaged.directory, "store"), damagedChunk.Hash.String())
		cluster.waitUntil("a read meets the damage", func() bool {
			view := damaged.store.Acquire()
			defer view.Release()
			_ = slices.Collect(view.Scan(kv.User, kv.Range{}))
			return len(damaged.store.ListDamagedChunks()) == 1
		})
		// The damaged node cannot write this checkpoint, which rewrites its chunk.
		cluster.commitWrites(10)
		cluster.commitRandomValues(1)
		cluster.commitCheckpoint(source)

		view := damaged.store.Acquire()
		if _, _, found := view.Get([]byte("large/000")); !found || view.Err() != nil {
			t.Errorf("read of an intact range: found = %v, error %v, expected the value", found, view.Err())
		}
		view.Release()
		damaged.useSources(source)
		cluster.waitUntilCurrent(damaged, 0)
		if actual := damaged.Stats().Receiver.ReceivedBytes; actual != uint64(1+damagedChunk.Size) {
			t.Errorf("received %d bytes, expected one chunk of %d", actual, damagedChunk.Size)
		}
	})
}

func TestSnapshotReplacesChunksThatNoPeerHas(t *testing.T) {
	for name, patterns := range map[string][]string{"chunks": {"/chunks/"}, "chunks and log": {"/chunks/", ".log"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtualtime.RunTest(t, func(t *testing.T) {
				network := transporttest.NewNetwork(t)
				cluster := newClusterOnNetwork(t, func(info peer.Info) *transport.Endpoint {
					return network.Listen(info.Name, info.Role)
				})
				source, damaged := cluster.addNode(peer.Replica), cluster.addNode(peer.Replica)
				cluster.commitWrites(100)
				cluster.compactLog(source, damaged)
				cluster.commitWrites(300)
				for _, pattern := range patterns {
					damageFiles(t, filepath.Join(damaged.directory, "store"), pattern)
				}
				source.interceptResponses(func(request protocol.Request, response []byte) []byte {
					if request.Kind == protocol.FetchChunk && !damaged.store.NeedsSnapshot() {
						return []byte{byte(protocol.Unavailable)}
					}
					return response
				})
				damaged.useSources(source)
				cluster.waitUntil("the repair is given up", damaged.store.NeedsSnapshot)
				cluster.waitUntilCurrent(damaged, 1)
			})
		})
	}
}

func TestSourceNoticesThatItsOnlyCertificateIsUnreadable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
		source := cluster.addNode(peer.Voter)
		cluster.commitWrites(10)
		manifest := cluster.commitCheckpoint(source)
		paths, _ := filepath.Glob(filepath.Join(source.directory, "store", "*", "log", "*.log")) // It is valid.
		requireNoError(t, os.Truncate(paths[0], 0))
		poll := protocol.EncodeRequest(protocol.Request{Kind: protocol.Poll})
		_, err := source.Source.ServeCall(t.Context(), transport.Identity{}, poll)
		requireNoError(t, err)
		if last := source.Source.FindUnreadableSpan().Last; last <= manifest.Position.Sequence {
			t.Errorf("last unreadable block = %d, expected one after the checkpoint", last)
		}
	})
}
