package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// certifyCheckpoint writes the pending checkpoints and logs the attestation of the newest.
func certifyCheckpoint(t testingT, s *Store, chain *blocktest.Chain) Checkpoint {
	t.Helper()
	writePendingCheckpoint(t, s)
	manifest, _ := s.NewestCheckpoint()
	attestation := block.CheckpointAttestation{Sequence: manifest.Position.Sequence, ManifestHash: manifest.Hash()}
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{Certificate: &attestation})))
	checkpoint, _ := s.CertifiedCheckpoint()
	return checkpoint
}

func countPatches(manifest *Manifest) (count int) {
	for _, info := range manifest.Chunks {
		if info.IsPatch {
			count++
		}
	}
	return count
}

func TestEveryNodeWritesTheSameManifest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		m, patchCount := newModel(seed), 0
		voter := openStore(t, Options{Directory: t.TempDir(), Voter: true})
		restarted, installed := openStore(t, Options{Directory: t.TempDir()}),
			openStore(t, Options{Directory: t.TempDir()})
		for round := range 30 {
			checkpoint := addCertifiedCheckpoint(t, voter, m, 1+m.random.IntN(3))
			patchCount += countPatches(checkpoint.Manifest)
			checkHead(t, voter, m)
			applyLog(t, restarted, m)
			if round%4 == 0 {
				restarted = reopenStore(t, restarted)
				writePendingCheckpoint(t, restarted)
			}
			if round == 15 {
				installer, _, err := transferChunks(voter, installed, checkpoint, nil)
				requireNoError(t, errors.Join(err, installer.Finish(t.Context(), m)))
			}
		}
		expected, _ := voter.NewestCheckpoint()
		lagging := openStore(t, Options{Directory: t.TempDir()})
		for _, s := range []*Store{restarted, installed, lagging} {
			applyLog(t, s, m)
			writePendingCheckpoint(t, s)
			actual, _ := s.NewestCheckpoint()
			requireEqual(t, "manifest", *actual, *expected)
			requireNoError(t, s.CheckIntegrity())
		}
		if patchCount < 30 {
			t.Errorf("seed %d: the manifests had %d patches, expected the test to exercise them", seed, patchCount)
		}
	}
}

// A change of this digest is a change of format: nodes of different releases would report each other's checkpoints
// as damage. After a change of the model, compute it with the previous release.
func TestChunksOfKeysAreKnown(t *testing.T) {
	t.Parallel()
	digest := sha256.New()
	for seed := range uint64(6) {
		m, s := newModel(seed), openStore(t, Options{Directory: t.TempDir()})
		m.hasRestatements = seed%2 == 0
		for range 40 {
			manifest := addCertifiedCheckpoint(t, s, m, 1+m.random.IntN(6)).Manifest
			keyChunks := slices.DeleteFunc(slices.Clone(manifest.Chunks), func(info ChunkInfo) bool {
				return info.Space > kv.System
			})
			digest.Write((&Manifest{Stamp: block.Stamp{Format: manifest.Format}, Chunks: keyChunks}).Encode())
		}
	}
	requireEqual(t, "digest", fmt.Sprintf("%.8x", digest.Sum(nil)), "790d5218439b309b")
}

func TestFullCheckpointDependsOnlyOnState(t *testing.T) {
	t.Parallel()
	m := newModel(1)
	for range 10 {
		m.extendLog(4, true)
	}
	m.sealRandomBlock(block.Body{Checkpoint: true, IsFullCheckpoint: true})
	var manifests []Manifest
	for _, maxPatchCount := range []int{0, 3} {
		options := Options{Directory: t.TempDir(), layout: testLayout}
		options.layout.MaxPatchCount = maxPatchCount
		s := openStore(t, options)
		applyLog(t, s, m)
		writePendingCheckpoint(t, s)
		manifest, _ := s.NewestCheckpoint()
		manifests = append(manifests, *manifest)
	}
	requireEqual(t, "manifest after other earlier checkpoints", manifests[0], manifests[1])
}

// smallLayout is DefaultLayout with about 50 shards in 25 key ranges for openLoadedStore.
var smallLayout = func() checkpoint.Layout {
	layout := checkpoint.DefaultLayout
	layout.ChunkSize, layout.RangeChunkCount = 32<<10, 2
	return layout
}()

// openLoadedStore returns a store with 10,000 keys in its base.
func openLoadedStore(t *testing.T, options Options) (*Store, *workload) {
	return openLoadedStoreOfFormat(t, options, block.FormatVersion)
}

func openLoadedStoreOfFormat(t *testing.T, options Options, format byte) (*Store, *workload) {
	options.Directory, options.layout = t.TempDir(), smallLayout
	s, load, number := openStore(t, options), newWorkload(10_000, 100), -1
	load.chain.IsBeforeSwitch = format == block.Format2
	requireNoError(t, s.Apply(load.sealPuts(load.keyCount, func() int { number++; return number }, true)))
	writePendingCheckpoint(t, s)
	return s, load
}

// A change of the digest is a change of format: nodes of different releases would
// report each other's checkpoints as damage.
func TestCheckpointsWriteAboutWhatChanged(t *testing.T) {
	t.Parallel()
	requireIncrementalCheckpoints(t, block.Format2, "c4e44f3fdfc16afb")
	requireIncrementalCheckpoints(t, block.FormatVersion, "c2732c731a84f355")
}

func requireIncrementalCheckpoints(t *testing.T, format byte, expectedDigest string) {
	const markCount, changeCount = 60, 100 // Each mark changes 1% of the keys.
	s, load := openLoadedStoreOfFormat(t, Options{Retention: time.Nanosecond}, format)
	initial, digest := s.Stats(), sha256.New()
	for range markCount {
		before := s.Stats().CheckpointBytes
		requireNoError(t, s.Apply(load.sealPuts(changeCount, load.drawUniform, true)))
		writePendingCheckpoint(t, s)
		stats := s.Stats()
		if written := int64(stats.CheckpointBytes - before); written > initial.BaseBytes/4 {
			t.Errorf("one checkpoint wrote %d of %d bytes, expected compactions to be spread", written,
				initial.BaseBytes)
		}
		if stats.BaseBytes > initial.BaseBytes*13/10 {
			t.Errorf("the base grew from %d to %d bytes, expected at most 30%%", initial.BaseBytes, stats.BaseBytes)
		}
		manifest, _ := s.NewestCheckpoint()
		digest.Write((&Manifest{Stamp: block.Stamp{Format: format}, Chunks: manifest.Chunks}).Encode())
	}
	written := int64(s.Stats().CheckpointBytes - initial.CheckpointBytes)
	if written > initial.BaseBytes*markCount/10 {
		t.Errorf("checkpoints wrote %d bytes, expected under a tenth of %d rewrites of %d", written, markCount,
			initial.BaseBytes)
	}
	requireEqual(t, "keys", s.Stats().BaseKeys, int64(load.keyCount))
	requireEqual(t, "digest of the manifests", fmt.Sprintf("%x", digest.Sum(nil)[:8]), expectedDigest)
}

func TestShardsSplitAndMerge(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{})
	checkShards := func(ops []kv.Op) {
		t.Helper()
		for batch := range slices.Chunk(ops, len(ops)/10) {
			transactions := []block.Transaction{{Modifies: true, Ops: batch}}
			requireNoError(t, s.Apply(load.chain.SealBody(&block.Body{Checkpoint: true, Transactions: transactions})))
			writePendingCheckpoint(t, s)
		}
		base := s.Acquire().base
		shards := base.Spaces[kv.User]
		if meanSize := int(base.Size) / len(shards); meanSize < smallLayout.ChunkSize/4 {
			t.Errorf("%d shards have a mean of %d bytes, expected small ones to merge", len(shards), meanSize)
		}
		for _, file := range base.Files {
			if file.Info.Size > smallLayout.ChunkSize*21/10 {
				t.Errorf("a chunk has %d bytes, expected it to split", file.Info.Size)
			}
		}
	}
	var inserts, deletes []kv.Op
	for i := range 5000 {
		inserts = append(inserts, kv.Op{
			Key: fmt.Appendf(appendWorkloadKey(nil, 5000), "/%d", i), Value: load.drawValue(),
		})
	}
	for i := range load.keyCount * 95 / 100 {
		deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: appendWorkloadKey(nil, i*7919%load.keyCount)})
	}
	checkShards(inserts)
	checkShards(append(deletes, kv.DeletePrefix(kv.User, append(appendWorkloadKey(nil, 5000), '/'))))
	requireEqual(t, "keys", s.Stats().BaseKeys, int64(load.keyCount*5/100))
}

func TestReplicaKeepsRecentAndRetainedCheckpoints(t *testing.T) {
	t.Parallel()
	requireRetainedCheckpoints(t, 0, 2)
}

func TestEveryDownloadedCheckpointIsKeptWhileTheDiskHasSpace(t *testing.T) {
	t.Parallel()
	requireRetainedCheckpoints(t, 3<<30, 3)
}

// requireRetainedCheckpoints requires the recent checkpoints, and expectedCount of three leased ones.
func requireRetainedCheckpoints(t *testing.T, freeSize int64, expectedCount int) {
	s, load := openLoadedStore(t, Options{Retention: 10 * time.Minute, freeSpace: func() int64 { return freeSize }})
	var checkpoints []Checkpoint
	for minute := range 12 {
		load.chain.Time += int64(time.Minute)
		requireNoError(t, s.Apply(load.sealPuts(1000, load.drawUniform, true)))
		checkpoints = append(checkpoints, certifyCheckpoint(t, s, load.chain))
		if minute < 3 {
			s.RetainCheckpoint(checkpoints[minute].Manifest.Hash())
		}
	}
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			s = reopenStore(t, s)
		}
		for minute, checkpoint := range checkpoints {
			_, found := s.FindCheckpoint(checkpoint.Manifest.Hash())
			requireEqual(t, fmt.Sprint("checkpoint ", minute, " is kept"), found, minute < expectedCount || minute >= 6)
			for i := 0; found && i < len(checkpoint.Manifest.Chunks); i++ {
				_, err := readChunk(s, checkpoint.Manifest.Chunks[i].Hash)
				requireNoError(t, err)
			}
		}
	}
	requireNoError(t, s.dropOldCheckpoints())
	requireEqual(t, "chunk files", len(listFiles(t, s.options.Directory, "*/chunks/*")),
		len(listChunks(s.generation.Load().checkpoints...)))
	requireEqual(t, "manifest files", len(listFiles(t, s.options.Directory, "*/manifests/*")), 6)
}

func TestCheckpointIsNeededAfterAMinuteOfReferenceLoad(t *testing.T) {
	t.Parallel()
	s, load := openStore(t, Options{Directory: t.TempDir()}), newWorkload(1000, 1)
	requireNoError(t, s.Apply(load.sealPuts(1, load.drawUniform, true)))
	writePendingCheckpoint(t, s)
	for second := 1; second <= 60; second++ {
		requireEqual(t, fmt.Sprint("NeedsCheckpoint before second ", second), s.NeedsCheckpoint(), false)
		load.chain.Time += int64(time.Second)
		requireNoError(t, s.Apply(load.sealPuts(3000, load.drawUniform, false)))
	}
	requireEqual(t, "NeedsCheckpoint", s.NeedsCheckpoint(), true)
	requireNoError(t, s.Apply(load.sealPuts(1, load.drawUniform, true)))
	requireEqual(t, "NeedsCheckpoint with a pending mark", s.NeedsCheckpoint(), false)
}

func TestCheckpointIsNeededAfterALargeRangeDeletion(t *testing.T) {
	t.Parallel()
	const keyCount = 2 * maxReplayOpCount
	s, load := openStore(t, Options{Directory: t.TempDir()}), newWorkload(keyCount, 1)
	for number := 0; number < keyCount; {
		drawNext := func() int { number++; return number }
		requireNoError(t, s.Apply(load.sealPuts(keyCount/12, drawNext, number == keyCount/12*11)))
	}
	writePendingCheckpoint(t, s)
	for _, step := range []struct {
		deleted  kv.Range
		expected bool
	}{{kv.PrefixRange([]byte("absent/")), false}, {kv.Range{}, true}} {
		op := kv.Op{Kind: kv.DeleteRange, Key: step.deleted.Start, End: step.deleted.End}
		requireNoError(t, s.Apply(load.chain.SealBody(&block.Body{
			Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{op}}},
		})))
		requireEqual(t, fmt.Sprintf("NeedsCheckpoint after deleting %q", op.Key), s.NeedsCheckpoint(), step.expected)
	}
}

func TestRestsShrinkGraduallyWithMemoryLoad(t *testing.T) {
	for load, expected := range map[float64]time.Duration{0: 100, 1: 100, 1.5: 50, 2: 0, 5: 0} {
		requireEqual(t, fmt.Sprint("rest at load ", load), shortenRest(100, load), expected)
	}
}

func TestReplicaSpeedsUpAsItFallsBehind(t *testing.T) {
	t.Parallel()
	for age, expected := range map[time.Duration]float64{0: 40, 40 * time.Second: 10, time.Hour: 4} {
		requireEqual(t, fmt.Sprint("slowdown after ", age), getReplicaSlowdown(age), expected)
	}
	s, load := openStore(t, Options{Directory: t.TempDir()}), newWorkload(1000, 1)
	for markCount := 1; markCount <= 3; markCount++ {
		requireNoError(t, s.Apply(load.sealPuts(1, load.drawUniform, true)))
		isPaced := shortenRest(time.Second, s.getPacingLoad()) > 0
		requireEqual(t, fmt.Sprint("is paced with ", markCount, " pending marks"), isPaced, markCount < 3)
	}
}
