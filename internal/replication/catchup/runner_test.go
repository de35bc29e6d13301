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
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
	"github.com/hulvane/epilog/internal/replication/catchup/source"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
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
		log := receiver.Applier.GetState().Log
		return receiver.store.HasChunk(manifest.Chunks[0].Hash) && log.GetLast().First == manifest.Position.Sequence+1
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
		source.refuseRequests(func(request protocol.Request) bool {
			return request.Kind == protocol.FetchLog && int(request.Span.First/64%2) == parity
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
	if progress.Phase != "downloading" || progress.TotalBytes <= progress.ReceivedBytes {
		t.Errorf("progress = %+v, expected an unfinished download", progress)
	}
	if head := receiver.store.Head(); head != block.Origin {
		t.Errorf("head = %v before the switch, expected the origin", head)
	}
	receiver.stop()
	damageFiles(t, filepath.Join(receiver.directory, "spool"), ".log")
	cluster.commitWrites(50)
	source.interceptResponses(func(request protocol.Request, response []byte) []byte {
		if request.Hash == manifest.Chunks[0].Hash {
			t.Error("a received chunk was requested again")
		}
		return response
	})
	cluster.startNode(receiver)
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
}

func TestSourceKeepsCheckpointThatIsBeingDownloaded(t *testing.T) {
	cluster, source := startCompactedSource(t)
	manifest := source.withholdLastChunk()
	receiver := cluster.startStalledReceiver(manifest, source)
	for range 2 {
		cluster.commitWrites(300)
		cluster.chain.Time += int64(time.Hour)
		cluster.commitCheckpoint(source)
	}
	time.Sleep(time.Second) // The source drops its expired checkpoints meanwhile.
	newest, _ := source.store.NewestCheckpoint()
	source.refuseRequests(func(protocol.Request) bool { return false })
	cluster.waitUntilCurrent(receiver, 1)
	if _, wasRequested := source.requestedHashes.Load(newest.Hash()); wasRequested {
		t.Error("the receiver changed its target")
	}
}

func TestSnapshotMovesOnWhenItsCheckpointIsGone(t *testing.T) {
	cluster, source := startCompactedSource(t)
	receiver := cluster.startStalledReceiver(source.withholdLastChunk(), source)
	receiver.stop()
	source.stop() // It forgets that the checkpoint was asked for.
	cluster.startNode(source)
	cluster.commitWrites(300)
	cluster.compactLog(source)
	cluster.startNode(receiver)
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
}

func TestReceiverServesChunksBeforeItIsCurrent(t *testing.T) {
	cluster, source := startCompactedSource(t)
	manifest := source.withholdLastChunk()
	first, second := cluster.startStalledReceiver(manifest, source), cluster.addNode(peer.Replica)
	source.refuseRequests(func(request protocol.Request) bool { return request.Kind == protocol.FetchChunk })
	second.useSources(source, first)
	cluster.waitUntil("second has a chunk from first", func() bool {
		cluster.commitWrites(1)
		return second.store.HasChunk(manifest.Chunks[0].Hash)
	})
	source.refuseRequests(func(protocol.Request) bool { return false })
	cluster.waitUntilCurrent(second, 1)
}

func TestInvalidSourceIsReplaced(t *testing.T) {
	findLastByte := func(response []byte) int { return len(response) - 1 }
	tests := map[string]struct {
		kind       protocol.Kind
		findOffset func(response []byte) int
	}{
		"chunk":           {protocol.FetchChunk, func(response []byte) int { return len(response) / 2 }},
		"block signature": {protocol.FetchLog, findLastByte},
		"manifest":        {protocol.FetchCheckpoint, findLastByte},
		"certificate signature": {protocol.FetchCheckpoint, func(response []byte) int {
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
			invalid.interceptResponses(func(request protocol.Request, response []byte) []byte {
				response = bytes.Clone(response)
				if request.Kind == test.kind {
					response[test.findOffset(response)] ^= 1
				}
				return response
			})
			receiver := cluster.addNode(peer.Replica)
			receiver.useSources(invalid)
			cluster.commitWrites(1)
			cluster.waitUntil("a response is rejected", func() bool {
				return receiver.Stats().Receiver.InvalidResponses > 0
			})
			receiver.useSources(invalid, valid)
			cluster.waitUntilCurrent(receiver, 1)
		})
	}
}

func TestVoterReplacesReplicaThatIsAlwaysBusy(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, cluster *testCluster) {
		voter, busy := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
		cluster.commitWrites(100)
		cluster.compactLog(voter, busy)
		busy.refuseRequests(func(request protocol.Request) bool { return request.Kind != protocol.Poll })
		receiver := cluster.addNode(peer.Replica)
		receiver.useSources(voter, busy)
		cluster.waitUntilCurrent(receiver, 1)
	})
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
	cluster.maxSpoolSize = 1
	receiver := cluster.addNode(peer.Replica)
	cluster.commitWrites(1)
	refused := cluster.chain.SealBody(&block.Body{})
	if err := receiver.Applier.Deliver(refused); !errors.Is(err, applier.ErrSpoolFull) {
		t.Fatalf("Deliver error = %v, expected ErrSpoolFull", err)
	}
	receiver.useSources(source)
	cluster.waitUntil("the refused block is applied", func() bool {
		return receiver.Applier.Deliver(refused) == nil && receiver.store.Head() == refused.Position()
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
	source.interceptResponses(func(request protocol.Request, response []byte) []byte {
		if request.Kind == protocol.FetchChunk {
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
	source.interceptResponses(func(request protocol.Request, response []byte) []byte {
		if request.BaseIndex == 0 {
			return response
		}
		request.BaseIndex = math.MaxUint64 // This omits items that the receiver lacks.
		response, _ = source.Source.ServeCall(t.Context(), transport.Identity{}, protocol.EncodeRequest(request))
		return response
	})
	cluster.startNode(receiver)
	receiver.useSources(source)
	cluster.waitUntilCurrent(receiver, 1)
	if count := receiver.Stats().Receiver.InvalidResponses; count != 0 {
		t.Errorf("InvalidResponses = %d, expected 0", count)
	}
}

// The voter that wrote the receiver's target and its spooled blocks is lost, and the replica is behind both.
func TestReceiverTakesTheStateOfAnOutdatedSourceAfterAVouch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
		lost, outdated := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
		cluster.commitWrites(300)
		cluster.compactLog(lost, outdated)
		cluster.commitWrites(100)
		expected := cluster.chain.Head
		outdated.stop()
		cluster.commitWrites(300)
		cluster.compactLog(lost)
		receiver := cluster.startStalledReceiver(lost.withholdLastChunk(), lost)
		lost.stop()
		cluster.startNode(outdated)
		receiver.useSources(lost, outdated)
		time.Sleep(time.Minute)
		if head := receiver.store.Head(); head != block.Origin {
			t.Fatalf("head = %v, expected the origin while a current source may return", head)
		}
		receiver.Receiver.AcceptOutdatedSources(true)
		time.Sleep(15 * time.Second)
		if head := receiver.store.Head(); head != expected {
			t.Errorf("head = %v with progress %+v, expected %v", head, receiver.Progress(), expected)
		}
	})
}

func TestStalledDownloadYieldsToTheLogOfAnOutdatedSourceAfterAVouch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
		lost, outdated := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
		cluster.commitWrites(100)
		expected := cluster.chain.Head
		outdated.stop()
		cluster.commitWrites(300)
		cluster.compactLog(lost)
		receiver := cluster.startStalledReceiver(lost.withholdLastChunk(), lost)
		lost.stop()
		cluster.startNode(outdated)
		receiver.useSources(lost, outdated)
		receiver.Receiver.AcceptOutdatedSources(true)
		time.Sleep(time.Minute)
		if head := receiver.store.Head(); head != expected {
			t.Errorf("head = %v with progress %+v, expected %v", head, receiver.Progress(), expected)
		}
	})
}

func TestOutdatedSourceOffersItsStateDuringAStalledDownload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
		lost, outdated := cluster.addNode(peer.Voter), cluster.addNode(peer.Replica)
		cluster.commitWrites(300)
		cluster.compactLog(lost, outdated)
		cluster.commitWrites(100)
		expected := cluster.chain.Head
		outdated.stop()
		cluster.commitWrites(300)
		cluster.compactLog(lost)
		manifest := lost.withholdLastChunk()
		cluster.startNode(outdated)
		outdated.useSources(lost)
		receiver := cluster.startStalledReceiver(manifest, lost)
		cluster.waitUntil("it downloads too", func() bool { return outdated.store.HasChunk(manifest.Chunks[0].Hash) })
		lost.stop()
		receiver.useSources(lost, outdated)
		receiver.Receiver.AcceptOutdatedSources(true)
		time.Sleep(time.Minute)
		if head := receiver.store.Head(); head != expected {
			t.Errorf("head = %v with progress %+v, expected %v", head, receiver.Progress(), expected)
		}
	})
}

func TestSourceLearnsTheLagOfItsOwnDownload(t *testing.T) {
	var usage source.Usage
	describeCatchUp(&usage, receiver.Progress{Phase: receiver.PhaseDownloading, LagShare: 0.25}, new(capacity.Meter))
	if !usage.IsCatchingUp || usage.LagShare != 0.25 {
		t.Errorf("usage = %+v, expected IsCatchingUp and a LagShare of 0.25", usage)
	}
}
