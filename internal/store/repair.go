package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

const (
	// chunkRepairTimeout is how long peers may take to supply a damaged chunk before the store asks for a snapshot.
	chunkRepairTimeout = 10 * time.Second
	// refusedRepairTimeout replaces it once a peer lacks a chunk: the others then have usually dropped it too.
	refusedRepairTimeout = time.Second
)

// chunkDamage lists the damaged chunks of a generation's base. It is immutable.
type chunkDamage struct {
	chunks []ChunkInfo
	// updatedAt is the time of the last repaired chunk, or of the discovery.
	updatedAt time.Time
	// isRefused is set if a peer has since answered that it lacks one of chunks.
	isRefused bool
}

func (d *chunkDamage) isOverdue() bool {
	elapsed := time.Since(d.updatedAt)
	return elapsed > chunkRepairTimeout || d.isRefused && elapsed > refusedRepairTimeout
}

// NoteRefusedRepair reports that a current peer lacks one of the damaged chunks.
func (s *Store) NoteRefusedRepair() {
	g := s.generation.Load()
	if damage := g.chunkDamage.Load(); damage != nil {
		g.chunkDamage.CompareAndSwap(damage,
			&chunkDamage{chunks: damage.chunks, updatedAt: damage.updatedAt, isRefused: true})
	}
}

// ListDamagedChunks returns the chunks that RepairChunk needs. Any peer whose
// checkpoints list one has the same bytes.
func (s *Store) ListDamagedChunks() []ChunkInfo {
	if damage := s.generation.Load().chunkDamage.Load(); damage != nil {
		return damage.chunks
	}
	return nil
}

// NeedsSnapshot reports damage that is not confined to some chunks, chunks that peers
// do not supply, or that the log has made room for a snapshot.
func (s *Store) NeedsSnapshot() bool {
	g := s.generation.Load()
	damage := g.chunkDamage.Load()
	return g.health.getError() != nil || g.isSuperseded.Load() || damage != nil && damage.isOverdue()
}

// RepairChunk replaces a damaged chunk, and does nothing for any other. It returns
// ErrUnexpectedChunk unless data has hash. The store is intact again after the last one.
func (s *Store) RepairChunk(hash block.Hash, data []byte) error {
	if err := verifyReceivedChunk(data, hash); err != nil {
		return err
	}
	g := s.generation.Load()
	return s.changeFiles(g, func() error {
		damaged := s.ListDamagedChunks()
		remaining := slices.DeleteFunc(slices.Clone(damaged), func(info ChunkInfo) bool { return info.Hash == hash })
		if len(remaining) == len(damaged) {
			return nil
		}
		directory := s.disk.getChunkDirectory(g.number)
		if err := s.disk.makeDirectory(directory); err != nil {
			return err
		}
		if err := s.disk.writeFile(getChunkPath(directory, hash), data); err != nil {
			return err
		}
		if len(remaining) > 0 {
			g.chunkDamage.Store(&chunkDamage{chunks: remaining, updatedAt: time.Now()})
			return nil
		}
		return s.reopenBase(g)
	})
}

// reopenBase maps the base's files again and forgets the damage that reads have met. The caller holds filesMutex.
func (s *Store) reopenBase(g *generation) error {
	reopened, state := checkpoint.NewBase(g.getNewestCheckpoint()), g.health.newChild(s.options.Logger)
	if err := openBase(reopened, s.disk.getChunkDirectory(g.number), nil, state); err != nil {
		return err
	}
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	g.base, g.readHealth = reopened, state
	g.chunkDamage.Store(nil)
	g.publishView()
	s.chunkRepairs.Add(1)
	syncutil.Notify(s.baseChanged)
	syncutil.Notify(s.markApplied)
	s.options.Logger.Info("repaired the damaged chunks from peers")
	return nil
}

// repairLocally looks for damaged chunks, which only peers can supply. If there is none,
// it rebuilds the generation from its chunks and log, which cures a damaged delta and a failed fsync.
func (s *Store) repairLocally(ctx context.Context, damaged *generation) error {
	s.rebuildMutex.Lock()
	defer s.rebuildMutex.Unlock()
	if s.lockGeneration() != damaged {
		s.applyMutex.Unlock()
		return nil
	}
	manifest := damaged.getNewestCheckpoint()
	s.applyMutex.Unlock()

	directory := s.disk.getChunkDirectory(damaged.number)
	var chunks []ChunkInfo
	for _, info := range manifest.Chunks {
		if err := verifyChunkFile(directory, info.Hash); isDamage(err) {
			chunks = append(chunks, info)
			if info.Space == stagingSpace { // Layers refer to its mapping.
				damaged.health.reportDamage(err)
			}
		} else if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	if len(chunks) > 0 {
		return s.changeFiles(damaged, func() error {
			if damaged.getNewestCheckpoint() == manifest { // Otherwise a checkpoint may have removed them.
				damaged.chunkDamage.Store(&chunkDamage{chunks: chunks, updatedAt: time.Now()})
				s.options.Logger.Warn("store needs chunks from peers", "count", len(chunks))
			}
			return nil
		})
	}
	err := s.rebuildGeneration(ctx, manifest, directory, nil)
	if source := s.repairSource.Load(); errors.Is(err, ErrGap) && source != nil {
		err = s.rebuildGeneration(ctx, manifest, directory, boundedSource{*source, s.Head()})
	}
	if err != nil {
		return fmt.Errorf("repair store: %w", err)
	}
	s.localRepairs.Add(1)
	s.options.Logger.Info("repaired the store from its own checkpoint and log")
	return nil
}

// SetRepairSource names another local copy of recent blocks, for those that the log has lost.
func (s *Store) SetRepairSource(source BlockSource) { s.repairSource.Store(&source) }

// boundedSource supplies only blocks up to head, so that a repair cannot replace the store's state by another.
type boundedSource struct {
	source BlockSource
	head   block.Position
}

// ReadBlocks implements BlockSource.
func (b boundedSource) ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	blocks, err := b.source.ReadBlocks(from, maxBytes)
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(next *block.Block) bool {
		return next.Sequence > b.head.Sequence
	})
	if n := len(blocks); n > 0 && blocks[n-1].Sequence == b.head.Sequence && blocks[n-1].Position() != b.head {
		return nil, fmt.Errorf("repair block %d: %w", b.head.Sequence, ErrDiverged)
	}
	return blocks, err
}
