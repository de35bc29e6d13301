package store

import (
	"errors"
	"runtime/debug"
	"testing"
	"weak"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/delta"
)

func TestReplicaWithFullMemoryContinuesFromACheckpointOrASnapshot(t *testing.T) {
	t.Parallel()
	const memoryLimit = 3 << 20
	source := openStore(t, Options{Directory: t.TempDir(), Voter: true, MemoryLimit: memoryLimit})
	s, load := openStore(t, Options{Directory: t.TempDir(), MemoryLimit: memoryLimit}), newWorkload(10_000, 10)
	var next *block.Block
	applyUntilRefused := func() (err error) {
		for range 100 {
			next = load.sealPuts(1000, load.drawUniform, false)
			requireNoError(t, source.Apply(next))
			if err = s.Apply(next); err != nil {
				break
			}
		}
		return err
	}
	mark := load.sealPuts(5000, load.drawUniform, true)
	requireNoError(t, errors.Join(source.Apply(mark), s.Apply(mark)))
	requireEqual(t, "error is ErrBacklogged", errors.Is(applyUntilRefused(), ErrBacklogged), true)
	requireNoError(t, s.CheckStopped())
	writePendingCheckpoint(t, source)
	writePendingCheckpoint(t, s)
	requireNoError(t, s.Apply(next))

	requireEqual(t, "error is ErrMemoryFull", errors.Is(applyUntilRefused(), ErrMemoryFull), true)
	requireEqual(t, "CheckStopped", s.CheckStopped(), ErrMemoryFull)
	requireNoError(t, source.Apply(load.sealPuts(1, load.drawUniform, true)))
	writePendingCheckpoint(t, source)
	manifest, _ := source.NewestCheckpoint()
	requireNoError(t, source.Apply(load.chain.SealBody(&block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: manifest.Position.Sequence, ManifestHash: manifest.Hash()},
	})))
	for range 50 {
		requireNoError(t, source.Apply(load.sealPuts(1000, load.drawUniform, false)))
	}
	certified, _ := source.CertifiedCheckpoint()
	installer, _, err := transferChunks(source, s, certified, nil)
	requireNoError(t, err)
	requireNoError(t, installer.Finish(t.Context(), source))
	// A replay of the source's whole log would have filled the memory again.
	requireNoError(t, s.CheckStopped())
	requireEqual(t, "the head is beyond the checkpoint", s.Head().Compare(manifest.Position), 1)
}

func TestReplicaFollowsAChangedMemoryLimit(t *testing.T) {
	t.Parallel()
	log, s := newStagingLog(t), openStore(t, Options{Directory: t.TempDir(), MemoryLimit: 100 * smallMemoryLimit})
	log.stageFragments(s, 20)
	s.SetMemoryLimit(smallMemoryLimit)
	log.stageFragments(s, 1)
	commit := log.sealCommit()
	requireEqual(t, "error is ErrMemoryFull", errors.Is(s.Apply(commit), ErrMemoryFull), true)
	s.SetMemoryLimit(100 * smallMemoryLimit)
	requireNoError(t, errors.Join(s.CheckStopped(), s.Apply(commit)))
	requireEqual(t, "keys", countStagedKeys(s), 21*stagedKeyCount)
}

// It stops the collector, so it is not parallel.
func TestSnapshotFreesTheLayersOfAFullReplicaAtOnce(t *testing.T) {
	log, s := newStagingLog(t), openStore(t, Options{Directory: t.TempDir(), MemoryLimit: smallMemoryLimit})
	log.stageFragments(s, 7)
	requireNoError(t, s.Apply(log.sealCommit()))
	var replaced []weak.Pointer[delta.Layer]
	for _, layer := range s.generation.Load().layers {
		replaced = append(replaced, weak.Make(layer.Layer))
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	log.installSnapshot(s)
	for _, layer := range replaced {
		requireEqual(t, "a replaced layer is freed", layer.Value() == nil, true)
	}
}
