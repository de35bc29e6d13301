package store

import (
	"context"
	"errors"
	"testing"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// openPanickingStore opens a store that panics once the block at sequence has made all its changes.
func openPanickingStore(t *testing.T, options Options, sequence uint64) *Store {
	options.afterChanges = func(applied *block.Block) {
		if applied.Sequence == sequence {
			panic("injected bug")
		}
	}
	return openStore(t, options)
}

func requireStoppedAt(t *testing.T, s *Store, m *model, head *block.Block) {
	t.Helper()
	requireEqual(t, "CheckApplyPanic is ErrApplyPanic", errors.Is(s.CheckApplyPanic(), ErrApplyPanic), true)
	requireEqual(t, "head", s.Head(), head.Position())
	requireNoError(t, s.CheckIntegrity())
	checkView(t, s.Acquire(), m, m.drawRange())
	checkView(t, s.Acquire(), m, kv.Range{})
}

func TestPanicStopsBeforeItsBlockUntilSnapshot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		m := newModel(seed)
		m.extendLog(10, true)
		m.extendLog(5, false)
		source := openStore(t, Options{Directory: t.TempDir()})
		s := openPanickingStore(t, Options{Directory: t.TempDir(), Voter: seed%2 == 0}, 16)
		applyLog(t, s, m)
		head, failing := m.blocks[14], m.sealRandomBlock(block.Body{Checkpoint: true})
		for range 2 {
			requireEqual(t, "Apply is ErrApplyPanic", errors.Is(s.Apply(failing), ErrApplyPanic), true)
			requireStoppedAt(t, s, m, head)
		}

		// The earlier mark is still written, which publishes a new view. That of the failing block is not.
		writePendingCheckpoint(t, s)
		written, _ := s.NewestCheckpoint()
		requireEqual(t, "newest checkpoint", written.Position, m.blocks[9].Position())
		requireStoppedAt(t, s, m, head)
		s = reopenStore(t, s)
		requireStoppedAt(t, s, m, head)

		installer, _, err := transferChunks(source, s, addCertifiedCheckpoint(t, source, m, 5), nil)
		requireNoError(t, err)
		requireNoError(t, installer.Finish(t.Context(), nil))
		requireNoError(t, s.CheckApplyPanic())
		requireEqual(t, "retained generations", listFiles(t, s.options.Directory, "retained-*"), nil)
		applyLog(t, s, m)
		checkHead(t, s, m)
	}
}

func TestPanicDuringReplayKeepsTheLogForAFixedBinary(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		m := newModel(seed)
		options := Options{Directory: t.TempDir(), Voter: true}
		source, s := openStore(t, Options{Directory: t.TempDir()}), openStore(t, options)
		checkpoint := addCertifiedCheckpoint(t, source, m, 15)
		m.extendLog(5, false)
		applyLog(t, s, m)
		requireNoError(t, s.Close())

		s = openPanickingStore(t, options, seed+2)
		requireStoppedAt(t, s, m, m.blocks[seed])
		// The log goes beyond the checkpoint, so not even a full disk removes it.
		s.disk.freeSpace = func() int64 { return installReserve + checkpoint.Manifest.Size() - 1 }
		_, _, err := transferChunks(source, s, checkpoint, nil)
		requireEqual(t, "IsDiskFull", IsDiskFull(err), true)
		requireNoError(t, s.Close())

		s = openStore(t, options)
		requireNoError(t, s.CheckApplyPanic())
		requireEqual(t, "head", s.Head(), m.chain.Head)
		checkHead(t, s, m)
	}
}

// panickingPacer is a bug in the worker of a checkpoint.
type panickingPacer struct{ noPacer }

func (panickingPacer) restAfterWork(context.Context) { panic("bug") }

func TestPanicInACheckpointFailsOnlyThatAttempt(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{})
	number := -1
	requireNoError(t, s.Apply(load.sealPuts(load.keyCount, func() int { number++; return number }, true)))
	if err := s.writeCheckpoint(t.Context(), panickingPacer{}); !errors.Is(err, syncutil.ErrPanic) {
		t.Errorf("error = %v, expected the panic", err)
	}
	writePendingCheckpoint(t, s)
	requireEqual(t, "failed reads", countFailedReads(t, s, load), 0)
}
