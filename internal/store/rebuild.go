package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// RebuildFromOrigin is Installer.Finish for the empty state, which needs no certificate. source has a log from its
// first block.
func (s *Store) RebuildFromOrigin(ctx context.Context, source BlockSource) error {
	s.rebuildMutex.Lock()
	defer s.rebuildMutex.Unlock()
	return s.rebuildGeneration(ctx, checkpoint.NewOriginManifest(), "", spoolSource{source})
}

// rebuildGeneration builds the next generation from the chunks of manifest, which
// are in chunkDirectory, and switches to it. The current generation serves and
// applies until then. source may be nil. The caller holds rebuildMutex.
func (s *Store) rebuildGeneration(
	ctx context.Context, manifest *Manifest, chunkDirectory string, source BlockSource,
) error {
	// A generation without a checkpoint may be behind the kept one, so it cannot replace that.
	isProvisional := s.IsProvisional() && manifest.Position == block.Origin
	isMemoryShort := s.lockGeneration().isLayerMemoryShort()
	s.applyMutex.Unlock()
	err := s.replaceGeneration(ctx, catalog{checkpoints: []*Manifest{manifest}, isProvisional: isProvisional},
		chunkDirectory, source)
	if err == nil && isMemoryShort {
		// Only a collection frees the replaced layers and values. They are outside the heap, so they trigger none,
		// and the spooled log would fill as much memory again within a second.
		runtime.GC()
	}
	return err
}

// replaceGeneration is rebuildGeneration for the only checkpoint of files. It assigns files.number.
func (s *Store) replaceGeneration(ctx context.Context, files catalog, chunkDirectory string, source BlockSource) error {
	current := s.generation.Load()
	if err := s.removeNextGeneration(current); err != nil {
		return err
	}
	files.number = current.number + 1
	next, err := s.prepareGeneration(files, chunkDirectory)
	if err == nil {
		if err = s.switchGeneration(ctx, next, source); err != nil {
			err = errors.Join(err, next.close())
		}
	}
	if err != nil {
		return errors.Join(err, s.removeNextGeneration(current))
	}
	if files.isProvisional {
		err = s.disk.removeAll(s.disk.getGenerationPath(current.number, ""))
	} else {
		err = s.disk.removeGenerationsBefore(files.number)
	}
	if err != nil {
		s.options.Logger.Warn("the replaced generation stays on disk until the next start", "error", err)
	}
	s.history.expireViews(time.Now().Add(retainedViewMaxAge))
	syncutil.Notify(s.baseChanged)
	syncutil.Notify(s.markApplied)
	return nil
}

// removeNextGeneration removes what a failed rebuild has left, once the catalog on disk cannot name it.
func (s *Store) removeNextGeneration(current *generation) error {
	if err := s.disk.makeDirectory(s.disk.root); err != nil { // Its removal may be the damage.
		return err
	}
	if err := s.changeFiles(current, func() error { return s.restoreCatalog(current) }); err != nil {
		return err
	}
	return s.disk.removeAll(s.disk.getGenerationPath(current.number+1, ""))
}

func (s *Store) prepareGeneration(files catalog, chunkDirectory string) (*generation, error) {
	if files.isProvisional { // With a manifest, inferCatalog would count it.
		return s.openGeneration(files)
	}
	target := s.disk.getChunkDirectory(files.number)
	err := s.disk.makeDirectory(target)
	if err != nil {
		return nil, err
	}
	chunks := listChunks(files.checkpoints...)
	for hash := range chunks {
		if err := s.disk.linkChunk(chunkDirectory, target, hash); err != nil {
			return nil, err
		}
	}
	err = errors.Join(s.disk.syncChunks(target, chunks), s.disk.writeManifest(files.number, files.checkpoints[0]))
	if err != nil {
		return nil, err
	}
	return s.openGeneration(files)
}

// switchGeneration rolls next forward and makes it current, unless it ends up
// behind the current generation.
func (s *Store) switchGeneration(ctx context.Context, next *generation, source BlockSource) error {
	// The first pass does nearly all the work, without blocking Apply.
	current := s.generation.Load()
	s.limitRollForward(current, next, source)
	defer func() { next.shouldEndReplay = nil }() // It refers to current.
	if err := next.rollForward(ctx, current, source); err != nil {
		return err
	}
	replaced := current.view.Load().isolate()
	isAhead := next.head.Compare(replaced.position) > 0
	if s.options.BeforeReplace != nil && isAhead {
		if next.base.Position.Compare(replaced.position) <= 0 {
			next.publishView() // Only the blocks after such a checkpoint show what the replaced state loses.
		}
		if err := s.options.BeforeReplace(replaced, next.view.Load()); err != nil {
			return err
		}
	}
	isLocalRepair := next.base.Position == replaced.base.Position
	// A state of the same history may have forked, which only its unreadable records would show.
	// A scoped state could restore nothing, and may have keys that its follower must no longer hold.
	mayBeOnlyCopy := isAhead && !isLocalRepair && replaced.GetScope() == nil
	isIncomplete := replaced.Err() != nil || s.mayHoldUnappliedWrites(current, next.head)
	if isIncomplete && mayBeOnlyCopy && !current.isSuperseded.Load() {
		if err := s.disk.retainGeneration(current.number); err != nil {
			return err
		}
	}
	return s.changeFiles(current, func() error {
		s.applyMutex.Lock()
		defer s.applyMutex.Unlock()
		if current.head.History < next.head.History && current.head.Index != replaced.position.Index {
			return fmt.Errorf("the replaced history has advanced from index %d to %d during the switch",
				replaced.position.Index, current.head.Index)
		}
		if err := next.rollForward(ctx, current, source); err != nil {
			return err
		}
		if next.head.Compare(current.head) < 0 {
			return fmt.Errorf("block %d of history %d is not available: %w", next.head.Sequence+1, next.head.History,
				ErrGap)
		}
		if next.isProvisional {
			if !current.isUncommitted() || current.hasUnknownCatalog.Load() {
				return fmt.Errorf("provisional generation %d has written a catalog during the switch", current.number)
			}
		} else if err := s.commitCatalog(current, next.catalog); err != nil {
			return err
		}
		next.publishView()
		s.generation.Store(next)
		close(current.view.Load().replaced)
		_ = current.close() // Its files are about to be removed.
		s.notifyApplied(next.head)
		return nil
	})
}

// rollForward durably applies every block that source, or the log of current, can add. It fails if an I/O
// error has stopped it: the caller removes the sources, which may hold the only copy of the remaining blocks.
func (g *generation) rollForward(ctx context.Context, current *generation, source BlockSource) error {
	var sources []BlockSource
	if source != nil {
		sources = append(sources, source)
	}
	if view := current.view.Load(); view.position.History == g.head.History && view.GetScope().Equal(g.base.Scope) {
		sources = append(sources, current.log)
	}
	var ioError error
	var ioErrorPosition block.Position
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for i, candidate := range sources {
			start := g.head
			err := g.replayBlocks(ctx, candidate, math.MaxUint64)
			if err != nil && g.manifestReadError != nil {
				return errors.Join(g.manifestReadError, err)
			}
			if fsutil.IsIOError(err) {
				ioError, ioErrorPosition = err, g.head
			} else if err != nil && !errors.Is(err, ErrCompacted) && !errors.Is(err, blocklog.ErrCorrupt) {
				return err
			}
			// Only a later source can close the gap before an earlier one.
			hasAdvanced = i > 0 && g.head != start
		}
	}
	if ioError != nil && (g.head == ioErrorPosition || g.head.Compare(current.view.Load().position) < 0) {
		return fmt.Errorf("%w: %w", ErrGap, ioError) // Otherwise another source has supplied the unreadable block.
	}
	return errors.Join(g.checkUnreadManifests(), g.log.Sync(), g.readHealth.getError())
}
