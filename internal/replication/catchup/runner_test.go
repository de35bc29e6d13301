package catchup

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

// startCompactedSource returns a cluster whose only node has trimmed its early log.
func startCompactedSource(t *testing.T) (*testCluster, *testNode) {
	cluster := newTestCluster(t)
	source := cluster.addNode(peer.Voter)
	cluster.commitWrites(300)
	cluster.compactLog(source)
	cluster.commitWrites(300)
	return cluster, source
}

// startStalledReceiver returns a node that has everything but the last chunk.
func (c *testCluster) startStalledReceiver(manifest *store.Manifest, sources ...*testNode) *testNode {
	receiver := c.addNode(peer.Replica)
	receiver.useSources(sources...)
	c.commitWrites(10)
	c.waitUntil("only the last chunk is missing", func() bool {
		log := receiver.readLocalState().Log
		return receiver.store.HasChunk(manifest.Chunks[0].Hash) && log.getLast().First == manifest.Position.Sequence+1
	})
	return receiver
}

// damageFiles flips a bit in each file under directory whose path contains pattern.
func damageFiles(t *testing.T, directory, pattern string) {
	t.Helper()
	damagedCount := 0
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, pattern) {
			return err
		}
		data, readError := os.ReadFile(path)
		file, openError := os.OpenFile(path, os.O_WRONLY, 0)
		requireNoError(t, errors.Join(readError, openError))
		_, err = file.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2))
		damagedCount++
		return errors.Join(err, file.Close())
	}))
	if damagedCount == 0 {
		t.Fatalf("no file matches %q", pattern)
	}
}

func TestGapWithinRetentionIsReplayedFromSeveralPeers(t *testing.T) {
	cluster := newTestCluster(t)
	first, second, dead, receiver := cluster.addNode(peer.Replica), cluster.addNode(peer.Replica),
		cluster.addNode(peer.Replica), cluster.addNode(peer.Replica)
	cluster.commitWrites(10)
	receiver.stop()
	dead.stop()
	cluster.commitWrites(1000)
	// Each source refuses every other piece.
	for parity, source := range []*testNode{first, second} {
		source.refuseRequests(func(request Request) bool {
			return request.Kind == FetchLog && int(request.Span.First/pieceLength%2) == parity
		})
	}
	cluster.startNode(receiver)
	receiver.useSources(first, second, dead)
	cluster.waitUntilCurrent(receiver, 0)
}

func TestSnapshotResumesAfterRestartWithDamagedSpool(t *testing.T) {
	cluster, source := startCompactedSource(t)
	manifest := source.withholdLastChunk()
	receiver := cluster.startStalledReceiver(manifest, source)
	progress := receiver.Progress()
	if progress.Phase != PhaseDownloading || progress.TotalBytes <= progress.ReceivedBytes {
		t.Errorf("progress = %+v, expected an unfinished download", progress)
	}
	if head := receiver.store.Head(); head != block.Origin {
		t.Errorf("head = %v before the switch, expected the origin", head)
	}
	receiver.stop()
	damageFiles(t, filepath.Join(receiver.directory, "spool"), ".log")
	cluster.commitWrites(50)
	source.interceptResponses(func(request Request, response []byte) []byte {
		if request.Hash == manifest.Chunks[0].Hash {
			t.Error("a received chunk was requested again")
		}
		return response
	})
	cluster.startNode(receiver)
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
}

func TestSnapshotEndsWhenSourceMovesOn(t *testing.T) {
	cluster, source := startCompactedSource(t)
	manifest := source.withholdLastChunk()
	receiver := cluster.startStalledReceiver(manifest, source)
	cluster.commitWrites(300)
	cluster.compactLog(source)
	cluster.waitUntilCurrent(receiver, 1)
}

func TestSnapshotRestartsWhenItsLogIsGone(t *testing.T) {
	cluster, source := startCompactedSource(t)
	receiver := cluster.startStalledReceiver(source.withholdLastChunk(), source)
	receiver.stop()
	cluster.commitWrites(300)
	cluster.compactLog(source)
	cluster.startNode(receiver)
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
}

func TestReceiverServesChunksWithoutCompressing(t *testing.T) {
	cluster, source := startCompactedSource(t)
	manifest, _ := source.store.NewestCheckpoint()
	source.refuseRequests(func(request Request) bool {
		return request.Kind == FetchChunk
	})
	first, second := cluster.addNode(peer.Replica), cluster.addNode(peer.Replica)
	first.useSources(source)
	second.useSources(source, first)
	cluster.waitUntil("second polls first for chunks", func() bool {
		cluster.commitWrites(1)
		first.cache.mutex.Lock()
		defer first.cache.mutex.Unlock()
		return !first.cache.expiresAt.IsZero()
	})
	// Only first learns the source's new address.
	source.stop()
	cluster.startNode(source)
	first.useSources(source)
	cluster.waitUntilCurrent(second, 1)
	// A request can arrive between the installation of a chunk and its caching.
	if stats := first.Stats(); stats.CompressedChunks >= uint64(len(manifest.Chunks)) {
		t.Errorf("stats = %+v, expected chunks served from the cache", stats)
	}
}

func TestInvalidSourceIsReplaced(t *testing.T) {
	findLastByte := func(response []byte) int { return len(response) - 1 }
	tests := map[string]struct {
		kind       ActionKind
		findOffset func(response []byte) int
	}{
		"chunk":           {FetchChunk, func(response []byte) int { return len(response) / 2 }},
		"block signature": {FetchLog, findLastByte},
		"manifest":        {FetchCheckpoint, findLastByte},
		"certificate signature": {FetchCheckpoint, func(response []byte) int {
			reader := wire.NewReader(response[1:])
			reader.Bytes()
			return len(response) - reader.Len() - 1
		}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			valid, invalid := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
			cluster.commitWrites(100)
			cluster.compactLog(valid, invalid)
			invalid.interceptResponses(func(request Request, response []byte) []byte {
				response = bytes.Clone(response)
				if request.Kind == test.kind {
					response[test.findOffset(response)] ^= 1
				}
				return response
			})
			receiver := cluster.addNode(peer.Replica)
			receiver.useSources(invalid)
			cluster.commitWrites(1)
			cluster.waitUntil("a response is rejected", func() bool { return receiver.Stats().InvalidResponses > 0 })
			receiver.useSources(invalid, valid)
			cluster.waitUntilCurrent(receiver, 1)
		})
	}
}

func TestVoterReplacesReplicaThatIsAlwaysBusy(t *testing.T) {
	cluster := newTestCluster(t)
	voter, busy := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
	cluster.commitWrites(100)
	cluster.compactLog(voter, busy)
	busy.refuseRequests(func(request Request) bool { return request.Kind != Poll })
	receiver := cluster.addNode(peer.Replica)
	receiver.useSources(voter, busy)
	cluster.waitUntilCurrent(receiver, 1)
}

func TestDamagedStoreIsRepaired(t *testing.T) {
	for name, patterns := range map[string][]string{"chunks": {"/chunks/"}, "chunks and log": {"/chunks/", ".log"}} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			source, damaged := cluster.addNode(peer.Replica), cluster.addNode(peer.Replica)
			cluster.commitWrites(100)
			cluster.compactLog(source, damaged)
			cluster.commitWrites(300)
			for _, pattern := range patterns {
				damageFiles(t, filepath.Join(damaged.directory, "store"), pattern)
			}
			cluster.waitUntil("the damage is detected", func() bool { return damaged.store.CheckIntegrity() != nil })
			damaged.useSources(source)
			cluster.waitUntilCurrent(damaged, 1)
		})
	}
}

func TestHigherHistoryReplacesLongerLog(t *testing.T) {
	cluster := newTestCluster(t)
	source, receiver := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
	cluster.commitWrites(500)
	source.stop()
	source.directory, cluster.chain.Head = t.TempDir(), block.Position{History: 2, Sequence: 5, Index: 1000}
	restored := maps.All(map[kv.Space]kv.Item{
		kv.User: {Key: []byte("restored"), ModIndex: 2, CreateIndex: 2, Version: 1},
	})
	requireNoError(t,
		store.Create(filepath.Join(source.directory, "store"), cluster.chain.Head, cluster.chain.Time, restored))
	cluster.startNode(source)
	manifest, _ := source.store.NewestCheckpoint()
	cluster.commitBody(&block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: 5, ManifestHash: manifest.Hash()},
	})
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
}

func TestFullSpoolRefusesLiveBlocksAndStillFinishes(t *testing.T) {
	cluster, source := startCompactedSource(t)
	receiver := cluster.addNode(peer.Replica)
	receiver.spool.mutex.Lock()
	receiver.spool.maxSize = 1
	receiver.spool.mutex.Unlock()
	cluster.commitWrites(1)
	refused := cluster.chain.SealBody(&block.Body{})
	if err := receiver.Deliver(refused); !errors.Is(err, ErrSpoolFull) {
		t.Fatalf("Deliver error = %v, expected ErrSpoolFull", err)
	}
	receiver.useSources(source)
	cluster.waitUntil("the refused block is applied", func() bool {
		return receiver.Deliver(refused) == nil && receiver.store.Head() == refused.Position()
	})
}

func TestSnapshotOmitsItemsThatReceiverHas(t *testing.T) {
	cluster := newTestCluster(t)
	source, receiver := cluster.addNode(peer.Replica), cluster.addNode(peer.Replica)
	value := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	cluster.commitBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{blocktest.Put("key2-large", string(value))}}},
	})
	cluster.commitWrites(300)
	receiver.stop()
	cluster.commitWrites(300)
	cluster.compactLog(source)
	var chunkBytes atomic.Int64
	source.interceptResponses(func(request Request, response []byte) []byte {
		if request.Kind == FetchChunk {
			chunkBytes.Add(int64(len(response)))
		}
		return response
	})
	cluster.startNode(receiver)
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
	if chunkBytes.Load() >= int64(len(value)) {
		t.Errorf("chunks took %d bytes, expected fewer than the unchanged value's %d", chunkBytes.Load(), len(value))
	}
}

func TestWholeChunkReplacesUnusableDifference(t *testing.T) {
	cluster := newTestCluster(t)
	source, receiver := cluster.addNode(peer.Replica), cluster.addNode(peer.Replica)
	cluster.commitWrites(100)
	receiver.stop()
	cluster.commitWrites(100)
	cluster.compactLog(source)
	source.interceptResponses(func(request Request, response []byte) []byte {
		if request.BaseIndex == 0 {
			return response
		}
		request.BaseIndex = math.MaxUint64 // This omits items that the receiver lacks.
		return source.buildTransfer(t.Context(), request)
	})
	cluster.startNode(receiver)
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
	if count := receiver.Stats().InvalidResponses; count != 0 {
		t.Errorf("InvalidResponses = %d, expected 0", count)
	}
}
