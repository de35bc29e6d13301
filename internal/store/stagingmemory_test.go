package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	smallMemoryLimit = 4 << 20
	// stagedKeyCount keys take about 100 KB in a layer.
	stagedKeyCount = 1000
)

// stagingLog builds a log with large transactions, and applies each block to a voter.
type stagingLog struct {
	t         *testing.T
	load      *workload
	voter     *Store
	reference block.StagedReference
}

func newStagingLog(t *testing.T) *stagingLog {
	voter := openStore(t, Options{Directory: t.TempDir(), Voter: true})
	return &stagingLog{t: t, load: newWorkload(10_000, 10), voter: voter}
}

func (l *stagingLog) sealBody(body block.Body) *block.Block {
	sealed := l.load.chain.SealBody(&body)
	requireNoError(l.t, l.voter.Apply(sealed))
	return sealed
}

// stageFragments adds count fragments, and checks that replica applies them within its memory.
func (l *stagingLog) stageFragments(replica *Store, count int) {
	for range count {
		fragment := block.Fragment{StagingID: l.reference.ID}
		for i := range stagedKeyCount {
			key := fmt.Appendf(nil, "staged/%d/%04d/%04d", l.reference.ID, l.reference.FragmentCount, i)
			fragment.Ops = append(fragment.Ops, kv.Op{Key: key, Value: []byte("v")})
		}
		l.reference.FragmentCount, l.reference.Hash = l.reference.FragmentCount+1, fragment.ExtendHash(l.reference.Hash)
		requireNoError(l.t, replica.Apply(l.sealBody(block.Body{Fragments: []block.Fragment{fragment}})))
		requireLayersWithinLimit(l.t, replica)
	}
}

func (l *stagingLog) sealCommit() *block.Block {
	staged := l.reference
	l.reference = block.StagedReference{ID: staged.ID + 1}
	return l.sealBody(block.Body{Transactions: []block.Transaction{{Modifies: true, Staged: &staged}}})
}

// installSnapshot gives replica a new checkpoint of the voter, and the log after it.
func (l *stagingLog) installSnapshot(replica *Store) {
	l.sealBody(block.Body{Checkpoint: true})
	writePendingCheckpoint(l.t, l.voter)
	manifest, _ := l.voter.NewestCheckpoint()
	l.sealBody(block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: manifest.Position.Sequence, ManifestHash: manifest.Hash()},
	})
	certified, _ := l.voter.CertifiedCheckpoint()
	installer, _, err := transferChunks(l.voter, replica, certified, nil)
	requireNoError(l.t, err)
	requireNoError(l.t, installer.Finish(l.t.Context(), l.voter))
	requireNoError(l.t, replica.CheckStopped())
	requireEqual(l.t, "head", replica.Head(), l.voter.Head())
	requireLayersWithinLimit(l.t, replica)
}

func requireLayersWithinLimit(t *testing.T, s *Store) {
	t.Helper()
	g := s.generation.Load()
	size := g.measureLayerMemory()
	for _, open := range g.stagings {
		if open.layer != nil {
			size += open.layer.MemorySize()
		}
	}
	if limit := s.options.MemoryLimit / 3; limit > 0 && size > limit {
		t.Fatalf("the layers take %d bytes, expected at most %d", size, limit)
	}
}

func countStagedKeys(s *Store) (count int) {
	view := s.Acquire()
	defer view.Release()
	for range view.Scan(kv.User, kv.PrefixRange([]byte("staged/"))) {
		count++
	}
	return count
}

func TestReplicaPassesAnOversizedTransactionBySnapshot(t *testing.T) {
	t.Parallel()
	log, s := newStagingLog(t), openStore(t, Options{Directory: t.TempDir(), MemoryLimit: smallMemoryLimit})
	log.stageFragments(s, 20)
	s = reopenStore(t, s)
	requireEqual(t, "head after a restart", s.Head(), log.voter.Head())
	requireLayersWithinLimit(t, s)
	log.installSnapshot(s) // It holds the open staging.
	log.stageFragments(s, 1)
	requireNoError(t, s.CheckStopped())

	requireEqual(t, "error is ErrMemoryFull", errors.Is(s.Apply(log.sealCommit()), ErrMemoryFull), true)
	requireEqual(t, "CheckStopped", s.CheckStopped(), ErrMemoryFull)
	requireEqual(t, "keys before the snapshot", countStagedKeys(s), 0)
	log.installSnapshot(s)
	requireEqual(t, "keys after the snapshot", countStagedKeys(s), 21*stagedKeyCount)
}

func TestAbortedOversizedTransactionDoesNotStopAReplica(t *testing.T) {
	t.Parallel()
	log, s := newStagingLog(t), openStore(t, Options{Directory: t.TempDir(), MemoryLimit: smallMemoryLimit})
	log.stageFragments(s, 20)
	requireNoError(t, s.Apply(log.sealBody(block.Body{AbortedStagings: []uint64{log.reference.ID}})))
	requireNoError(t, s.Apply(log.sealBody(block.Body{})))
	requireNoError(t, s.CheckStopped())
}

func TestTransactionThatFitsAfterAPendingCheckpointNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	log, s := newStagingLog(t), openStore(t, Options{Directory: t.TempDir(), MemoryLimit: smallMemoryLimit})
	log.stageFragments(s, 6)
	requireNoError(t, errors.Join(s.Apply(log.sealCommit()), s.Apply(log.sealBody(block.Body{Checkpoint: true}))))
	log.stageFragments(s, 6)
	commit := log.sealCommit()
	requireEqual(t, "error is ErrBacklogged", errors.Is(s.Apply(commit), ErrBacklogged), true)
	requireNoError(t, s.CheckStopped())
	requireEqual(t, "the checkpoint is unpaced", s.getPacingLoad() >= unpacedMemoryLoad, true)
	writePendingCheckpoint(t, s)
	requireNoError(t, s.Apply(commit))
	requireEqual(t, "keys", countStagedKeys(s), 12*stagedKeyCount)
}

func TestStartWithALowerLimitStopsBeforeTheChangesThatExceedIt(t *testing.T) {
	t.Parallel()
	for name, fragmentsPerCommit := range map[string]int{"one large transaction": 20, "small transactions": 1} {
		t.Run(name, func(t *testing.T) {
			log, s := newStagingLog(t), openStore(t, Options{Directory: t.TempDir()})
			for range 20 / fragmentsPerCommit {
				log.stageFragments(s, fragmentsPerCommit)
				requireNoError(t, s.Apply(log.sealCommit()))
			}
			reopenWithLimit := func(limit int64) {
				s.options.MemoryLimit = limit
				s = reopenStore(t, s)
			}
			reopenWithLimit(smallMemoryLimit)
			requireLayersWithinLimit(t, s)
			requireEqual(t, "CheckStopped", s.CheckStopped(), ErrMemoryFull)
			requireEqual(t, "IsReplayIncomplete", s.IsReplayIncomplete(), true)
			s.options.HeldPosition = log.voter.Head()
			reopenWithLimit(smallMemoryLimit)
			requireEqual(t, "head after a handover", s.Head(), log.voter.Head())
			requireEqual(t, "IsReplayIncomplete after a handover", s.IsReplayIncomplete(), false)
			s.options.HeldPosition = block.Position{}
			reopenWithLimit(0)
			requireEqual(t, "head with more memory", s.Head(), log.voter.Head())

			reopenWithLimit(smallMemoryLimit)
			log.installSnapshot(s)
			requireEqual(t, "keys after the snapshot", countStagedKeys(s), 20*stagedKeyCount)
		})
	}
}

func TestRebuiltStagingLayersMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		m := newModel(seed)
		s := openStore(t, Options{Directory: t.TempDir(), ValueMemoryLimit: int64(seed % 2)})
		for range 3 {
			m.extendLog(20, true)
			g := s.generation.Load()
			g.maxLayerMemory = 1 // Each staging loses its layer. applyBlock, unlike Apply, refuses no block.
			for _, next := range m.blocks[s.Head().Sequence:] {
				requireNoError(t, g.applyBlock(next))
			}
			g.publishView()
			checkHead(t, s, m)
			writePendingCheckpoint(t, s)
		}
	}
}
