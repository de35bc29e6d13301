package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// installReserve is for a new generation's manifest and catalog, and for the first blocks after it.
const installReserve = 1 << 20

// errSuperseded reports a generation that has given its disk space to a snapshot.
var errSuperseded = fmt.Errorf("the log was removed to make room for a snapshot: %w", ErrGap)

// IsDiskFull reports whether err is a lack of disk space or quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// requestSpaceAfter has Run drop the history if err is a lack of disk space.
func (s *Store) requestSpaceAfter(err error) {
	if !IsDiskFull(err) {
		return
	}
	s.wasDiskFull.Store(true)
	s.RequestSpace()
}

// dropHistory removes, whatever their age, the log and the checkpoints that neither the state nor
// the newest certified checkpoint needs. It must not run while a checkpoint is being written.
func (s *Store) dropHistory() error {
	g := s.generation.Load()
	return s.changeFiles(g, func() error {
		next, certified := g.catalog, s.findNewestCertified(g.checkpoints)
		next.checkpoints = slices.DeleteFunc(slices.Clone(g.checkpoints), func(manifest *Manifest) bool {
			return manifest != g.getNewestCheckpoint() && manifest != certified
		})
		// Writing the catalog needs space, so it comes last. Recovery skips a checkpoint without a manifest.
		// The sync is that of replaceCatalog, which must precede the removals.
		err := errors.Join(g.log.Sync(),
			g.log.Trim(next.checkpoints[0].Position.Sequence+1, time.Unix(0, g.view.Load().Elapsed()+1)))
		if len(next.checkpoints) == len(g.checkpoints) {
			return err
		}
		return errors.Join(err, s.removeCheckpointsExcept(g, next.checkpoints), s.replaceCatalog(g, next, g.base))
	})
}

// removeCheckpointsExcept removes the files of g's checkpoints that kept does not use. The caller holds filesMutex.
func (s *Store) removeCheckpointsExcept(g *generation, kept []*Manifest) (err error) {
	keptChunks := listChunks(kept...)
	g.liveChunks.Store(&keptChunks)
	for _, manifest := range g.checkpoints {
		if !slices.Contains(kept, manifest) {
			err = errors.Join(err, s.disk.removeAll(s.disk.getManifestPath(g.number, manifest.Hash())))
		}
	}
	for hash := range listChunks(g.checkpoints...) {
		if keptChunks[hash] == 0 {
			err = errors.Join(err, s.disk.removeAll(getChunkPath(s.disk.getChunkDirectory(g.number), hash)))
		}
	}
	s.unmapRemovedFiles()
	return err
}

// makeRoom ensures that the disk has room for target, given the chunks that have been received for an
// earlier target. It returns ENOSPC, and removes no readable file, if no removal would be enough.
//
// It removes files only for a target beyond the head. A majority of the voters has written that
// checkpoint, so it replaces everything that this store holds.
func (s *Store) makeRoom(target *Manifest, received chunkSizes) error {
	return s.makeRoomForChunks(target.Position, checkpoint.NewBase(target).UserKeyCount, listChunks(target), received)
}

// MakeRoomForImport is makeRoom for the scoped state at position, whose size an ImportSizeError has reported.
func (s *Store) MakeRoomForImport(position block.Position, size int64) error {
	const marginDivisor = 32 // The state may have grown, and the file system rounds each file up.
	// An import writes every chunk anew, so it is described as one chunk that the store cannot have.
	// Its number of keys is unknown.
	err := s.makeRoomForChunks(position, math.MaxInt32, chunkSizes{block.Hash{}: int(size + size/marginDivisor)}, nil)
	s.recordSnapshotSpace(err)
	return err
}

func (s *Store) makeRoomForChunks(target block.Position, keyCount int64, targetChunks, received chunkSizes) error {
	g := s.lockGeneration()
	base := g.getNewestCheckpoint()
	baseChunks, isAhead := listChunks(base), target.Compare(g.head) > 0
	_, valueFileSize := g.values.GetSizes()
	s.applyMutex.Unlock()
	isAhead = isAhead && !s.mayHoldUnappliedWrites(g, target)
	liveChunks := *g.liveChunks.Load()
	freeSize, err := s.disk.measureFreeSpace()
	if err == nil && freeSize < installReserve+targetChunks.sumSizesExcept(received) {
		s.rebuildMutex.Lock()
		removalErr := s.discardRetainedGenerations(context.Background(),
			successor{position: target, needsSpace: true})
		s.rebuildMutex.Unlock()
		freeSize, err = s.disk.measureFreeSpace()
		err = errors.Join(removalErr, err)
	}
	shortage := installReserve + targetChunks.sumSizesExcept(baseChunks, received) - freeSize -
		received.sumSizesExcept(targetChunks, liveChunks)
	if err != nil || shortage <= 0 {
		return err
	}
	if s.mayHoldLostWrites(g.view.Load().position, target) {
		if err := s.requireReadableBase(g, base); err != nil {
			return err
		}
	}
	if isAhead && s.options.BeforeReplace != nil {
		if err := s.options.BeforeReplace(g.view.Load().isolate(), nil); err != nil {
			return err
		}
		remainingSize, err := s.disk.measureFreeSpace() // The call may have saved the state on this disk.
		if err != nil {
			return err
		}
		shortage += freeSize - remainingSize
	}
	isLasting := g.recordShortage(s.options.Retention)
	historySize := g.log.SizeFrom(0) + liveChunks.sumSizesExcept(baseChunks)
	obsoleteStateSize := valueFileSize + baseChunks.sumSizesExcept(targetChunks)
	switch {
	case isAhead && shortage <= historySize:
		return s.changeFiles(g, func() error { return s.supersede(g, target) })
	// Reads fail until the snapshot is installed. Unless the old state itself fills the
	// disk, another program may, so the node first serves that state for a while.
	case isAhead && shortage <= historySize+obsoleteStateSize &&
		(isLasting || s.hasStateShrunk(keyCount, targetChunks.sumSizes())):
		return s.changeFiles(g, func() error {
			if err := s.supersede(g, target); err != nil {
				return err
			}
			return s.discardState(g, targetChunks)
		})
	}
	return fmt.Errorf("checkpoint %d needs %d more bytes than the disk has free: %w", target.Sequence,
		shortage, syscall.ENOSPC)
}

// hasStateShrunk reports whether a target has a fifth fewer keys or bytes than the newest state. Overwritten values
// that still take space are no part of that state. Its new values count as zstd compresses them, which errs low.
func (s *Store) hasStateShrunk(targetKeyCount, targetSize int64) bool {
	view := s.Acquire()
	defer view.Release()
	const maxSampleSize, maxSampledValueSize = 4 << 20, 64 << 10
	var keyCount, growth int64
	var sample []byte
	err := view.Guard(func() (err error) {
		keyCount, err = view.VisitChanges(func(change *Change) error {
			growth += int64(change.After.Value.Size - change.Before.Value.Size)
			if value := change.After.Value.Data; len(sample) < maxSampleSize {
				sample = append(sample, value[:min(len(value), maxSampledValueSize)]...)
			}
			return nil
		})
		return err
	})
	growth = max(growth, 0) * int64(len(wire.Compress(sample))) / int64(max(len(sample), 1))
	// A damaged state serves nobody.
	return err != nil || 5*targetKeyCount < 4*keyCount || 5*targetSize < 4*(view.base.Size+growth)
}

// snapshotRefusalTTL exceeds the interval between the attempts of a node that needs a snapshot.
const snapshotRefusalTTL = time.Minute

// snapshotRefusal is the last time at which a snapshot did not fit, while the store was at head.
type snapshotRefusal struct {
	head  block.Position
	at    time.Time
	cause error
}

// recordSnapshotSpace takes the result of makeRoom.
func (s *Store) recordSnapshotSpace(err error) {
	var refusal *snapshotRefusal
	if IsDiskFull(err) {
		refusal = &snapshotRefusal{head: s.Head(), at: time.Now(), cause: err}
	}
	s.refusal.Store(refusal)
}

// CheckSnapshotSpace returns an error if the last snapshot did not fit, unless the store has
// advanced since, or no longer tries to install one.
func (s *Store) CheckSnapshotSpace() error {
	refusal := s.refusal.Load()
	if refusal == nil || refusal.head != s.Head() || time.Since(refusal.at) > snapshotRefusalTTL {
		return nil
	}
	return fmt.Errorf("no snapshot fits: %w", refusal.cause)
}

// diskShortage is the first time at which no snapshot fitted, while the generation was at head.
type diskShortage struct {
	head  block.Position
	since time.Time
}

// recordShortage reports whether g has applied nothing for want of space since at least duration ago.
func (g *generation) recordShortage(duration time.Duration) (isLasting bool) {
	head, shortage := g.view.Load().position, g.shortage.Load()
	if shortage == nil || shortage.head != head {
		shortage = &diskShortage{head: head, since: time.Now()}
		g.shortage.Store(shortage)
	}
	return time.Since(shortage.since) >= duration
}

// supersede removes all but the files of the newest view, which reads go on using. The generation applies
// nothing more, and a restart finds it at its base. The caller holds filesMutex.
func (s *Store) supersede(g *generation, target block.Position) error {
	s.applyMutex.Lock()
	if target.Compare(g.head) <= 0 {
		s.applyMutex.Unlock()
		return fmt.Errorf("the store has passed checkpoint %d: %w", target.Sequence, syscall.ENOSPC)
	}
	g.isSuperseded.Store(true)
	s.applyMutex.Unlock()
	s.options.Logger.Warn("the disk is full; removing the log to make room for a snapshot",
		"checkpoint", target.Sequence)
	return errors.Join(g.log.Reset(), s.removeCheckpointsExcept(g, []*Manifest{g.getNewestCheckpoint()}))
}

// discardState frees the files of a superseded generation's view, except the chunks in kept. Bytes
// that a reader still holds stay valid, and keep their space until then. The caller holds filesMutex.
func (s *Store) discardState(g *generation, kept chunkSizes) (err error) {
	g.health.reportDamage(errors.New("the outdated state was removed to make room for a snapshot"))
	s.applyMutex.Lock()
	g.base = checkpoint.NewBase(&Manifest{Position: g.base.Position, Stamp: g.base.Stamp, Scope: g.base.Scope})
	g.layers, g.activeLayer = nil, nil
	clear(g.stagings)
	g.values.Release(math.MaxUint64)
	g.publishView()
	s.applyMutex.Unlock()
	for hash := range listChunks(g.getNewestCheckpoint()) {
		if kept[hash] == 0 {
			err = errors.Join(err, s.disk.removeAll(getChunkPath(s.disk.getChunkDirectory(g.number), hash)))
		}
	}
	s.unmapRemovedFiles()
	return err
}

// unmapRemovedFiles frees the space of the removed files that no reader uses. A file keeps it until
// the collector unmaps it.
func (s *Store) unmapRemovedFiles() {
	s.history.expireViews(time.Now().Add(retainedViewMaxAge))
	runtime.GC()
}
