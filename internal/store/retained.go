package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/blocklog"
)

// A generation that is replaced while it is unreadable is retained until Options.BeforeDiscard has received its state.
// Before the catalog changes, it gets an empty directory with retainedPrefix and its number. removeGeneration
// then moves it into that directory.
const (
	retainedPrefix        = "retained-"
	retainedCheckInterval = 2 * time.Second
	// retainedBackoffFactor is the pause after a check, as a multiple of its duration. A check may replay a whole log.
	retainedBackoffFactor = 20
)

// getRetainedDisk returns the root that holds generation number after its move.
func (d disk) getRetainedDisk(number uint64) disk {
	d.root = d.getPath(fmt.Sprint(retainedPrefix, number))
	return d
}

// isRetainedDirectory takes a path relative to the root. Walks skip such a directory, which may be unreadable.
func isRetainedDirectory(path string, entry fs.DirEntry) bool {
	return strings.HasPrefix(path, retainedPrefix) && entry.IsDir()
}

// listNumbers returns the numbers that follow prefix in the names of the root's entries.
func (d disk) listNumbers(prefix string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(d.root)
	for _, entry := range entries {
		var number uint64
		if _, err := fmt.Sscanf(entry.Name(), prefix+"%d", &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (d disk) retainGeneration(number uint64) error {
	return d.makeDirectory(d.getRetainedDisk(number).root)
}

// visitGenerationsBefore calls visit for each generation in the root whose number is below end.
func (d disk) visitGenerationsBefore(end uint64, visit func(number uint64) error) error {
	numbers, err := d.listNumbers(generationPrefix)
	for _, number := range numbers {
		if number < end {
			err = errors.Join(err, visit(number))
		}
	}
	return err
}

// removeGeneration removes an obsolete generation from the root. It deletes the files unless they are retained.
func (d disk) removeGeneration(number uint64) error {
	path, retained := d.getGenerationPath(number, ""), d.getRetainedDisk(number)
	entries, err := os.ReadDir(retained.root)
	if errors.Is(err, fs.ErrNotExist) || len(entries) > 0 { // Numbers repeat after the loss of every generation.
		return d.removeAll(path)
	} else if err != nil {
		return err
	}
	return d.runWrite(func() error { return os.Rename(path, retained.getGenerationPath(number, "")) })
}

// GetRetainedFilesError returns why the store cannot read retained files that may be the only copy, or nil.
func (s *Store) GetRetainedFilesError() error {
	for _, failure := range []*error{s.retainedFilesError.Load(), s.generation.Load().chunkReadError.Load()} {
		if failure != nil && *failure != nil {
			return *failure
		}
	}
	return nil
}

// checkRetainedGenerations is the task of Run that calls discardRetainedGenerations.
func (s *Store) checkRetainedGenerations(ctx context.Context) error {
	s.rebuildMutex.Lock()
	startTime, next := time.Now(), s.getSharedView().isolate()
	err := s.discardRetainedGenerations(ctx, successor{next.position, next, s.wasDiskFull.Swap(false)})
	s.rebuildMutex.Unlock()
	syncutil.Sleep(ctx, retainedBackoffFactor*time.Since(startTime))
	return err
}

// successor is the state that replaces the retained generations.
type successor struct {
	position block.Position
	// view is nil for a snapshot that has yet to arrive.
	view       *View
	needsSpace bool
}

// discardRetainedGenerations deletes the retained generations that next makes obsolete. For a snapshot that
// has yet to arrive, these include the ones that a provisional store could resume. The caller holds rebuildMutex.
func (s *Store) discardRetainedGenerations(ctx context.Context, next successor) error {
	var readError error
	discardGeneration := func(source disk, number uint64) error {
		view, minPosition, err := s.loadRetainedState(ctx, source, number)
		switch {
		case err != nil && next.needsSpace && s.isRedundant(ctx, minPosition):
			s.options.Logger.Warn("the disk is full; removing unreadable files that other nodes replace", "error", err)
		case err != nil:
			if next.needsSpace || s.mayHoldLostWrites(minPosition, next.position) {
				readError = wrapRetainedFilesError(source.getGenerationPath(number, ""), err)
			}
			return nil
		case view != nil && next.view != nil && s.canResume(view):
			return s.resumeGeneration(ctx, source, view.files) // The next call removes the original.
		case view != nil && view.position != next.position:
			if isSaved, err := s.saveRetainedState(view, next); !isSaved {
				return err
			}
		}
		if err := source.removeAll(source.getGenerationPath(number, "")); err != nil {
			return err
		}
		return s.disk.removeAll(s.disk.getRetainedDisk(number).root)
	}
	g := s.generation.Load()
	numbers, err := s.disk.listNumbers(retainedPrefix)
	for _, number := range numbers {
		source := s.disk.getRetainedDisk(number)
		switch entries, listErr := os.ReadDir(source.root); {
		case listErr != nil:
			err = errors.Join(err, listErr)
		case len(entries) > 0:
			err = errors.Join(err, discardGeneration(source, number))
		case number < g.number && !g.isUncommitted():
			err = errors.Join(err, discardGeneration(s.disk, number))
		}
	}
	if next.view == nil && g.isUncommitted() {
		err = errors.Join(err, s.disk.visitGenerationsBefore(g.number,
			func(number uint64) error { return discardGeneration(s.disk, number) }))
	}
	if next.view == nil || !g.isUncommitted() { // Otherwise this call has skipped the kept generations.
		s.retainedFilesError.Store(&readError)
	}
	return err
}

// mayHoldLostWrites reports whether a state at or beyond minPosition may have writes that next will never get.
func (s *Store) mayHoldLostWrites(minPosition, next block.Position) bool {
	return minPosition.History < next.History || s.options.HasDiverged != nil && s.options.HasDiverged(minPosition)
}

// isRedundant reports whether Options.CheckRedundancy permits the removal of an unreadable state.
func (s *Store) isRedundant(ctx context.Context, minPosition block.Position) bool {
	if s.options.CheckRedundancy == nil {
		return false
	}
	err := s.options.CheckRedundancy(ctx, minPosition)
	if err != nil {
		s.options.Logger.Warn("the disk is full, but its unreadable files may be the only copy", "reason", err)
	}
	return err == nil
}

// retainedState is the newest state of a retained generation.
type retainedState struct {
	*View
	files           catalog
	hasDamagedChunk bool
}

// canResume reports whether state is beyond the store, and the repair source proves that it is no fork. A lagging
// peer's snapshot has then replaced it, and no other node may have the blocks between the two.
func (s *Store) canResume(state *retainedState) bool {
	head, source := s.Head(), s.repairSource.Load()
	if source == nil || state.hasDamagedChunk || state.position.History != head.History ||
		state.position.Compare(head) <= 0 {
		return false
	}
	return slices.ContainsFunc([]uint64{state.position.Sequence, state.position.Sequence + 1}, func(from uint64) bool {
		blocks, _ := (*source).ReadBlocks(from, 1) // The next check repeats a failed read.
		return len(blocks) > 0 && (blocks[0].Position() == state.position || blocks[0].Follows(state.position))
	})
}

// hasReadFault reports whether a read of intact chunks has failed, which a later one may not.
func (r *retainedState) hasReadFault() bool {
	return !r.hasDamagedChunk && r.Err() != nil && !errors.Is(r.Err(), errCertificateMismatch)
}

// saveRetainedState passes state to Options.BeforeDiscard, once next is beyond it.
func (s *Store) saveRetainedState(state *retainedState, next successor) (isSaved bool, err error) {
	if next.position.Compare(state.position) <= 0 {
		return false, nil
	}
	if s.options.BeforeDiscard != nil {
		err = s.options.BeforeDiscard(state.View, next.view)
	}
	return err == nil && !state.hasReadFault(), err
}

// loadRetainedState returns the state of generation number in source, or nil if it has no intact manifest.
// After an error, minPosition is a lower bound of its position.
func (s *Store) loadRetainedState(
	ctx context.Context, source disk, number uint64,
) (state *retainedState, minPosition block.Position, err error) {
	minPosition = block.Origin
	generations, err := source.listGenerations()
	if err != nil {
		return nil, minPosition, err
	}
	if head, found := blocklog.ReadHead(source.getGenerationPath(number, logName)); found {
		minPosition = head
	}
	files, err := source.readManifests(catalog{number: number}, generations[number])
	if isDamage(err) {
		return nil, minPosition, files.manifestReadError
	} else if err != nil {
		return nil, minPosition, err
	}
	if base := files.getNewestCheckpoint().Position; base.Compare(minPosition) > 0 {
		minPosition = base
	}
	log, err := source.openLog(files)
	if err != nil {
		return nil, minPosition, err
	}
	defer log.Close()
	state = &retainedState{files: files}
	if state.hasDamagedChunk, err = source.hasDamagedChunk(ctx, number, files.getNewestCheckpoint()); err != nil {
		return nil, minPosition, err
	}
	reader := &Store{options: s.options, disk: source}
	g, err := reader.newGeneration(files, nil, source.getGenerationPath(number, deltaName), nil, nil)
	if err != nil {
		return nil, minPosition, err
	}
	err = errors.Join(g.replayBlocks(ctx, log, math.MaxUint64), g.close())
	isLogDamaged := errors.Is(err, ErrCompacted) || errors.Is(err, blocklog.ErrCorrupt) ||
		errors.Is(err, ErrDiverged) || errors.Is(err, ErrCorrupt)
	if err != nil && (!isLogDamaged || files.manifestReadError != nil) || g.checkUnreadManifests() != nil {
		return nil, minPosition, errors.Join(files.manifestReadError, err)
	}
	g.publishView()
	if state.View = g.view.Load(); state.hasReadFault() {
		return nil, minPosition, state.Err()
	}
	state.View = state.isolate()
	return state, minPosition, nil
}

// hasDamagedChunk reports whether a chunk of manifest is corrupt or missing. It fails if one is unreadable.
func (d disk) hasDamagedChunk(ctx context.Context, generation uint64, manifest *Manifest) (isDamaged bool, err error) {
	for hash := range listChunks(manifest) {
		err := cmp.Or(ctx.Err(), verifyChunkFile(d.getChunkDirectory(generation), hash))
		if err != nil && (fsutil.IsTransient(err) || !isDamage(err)) {
			return false, err
		}
		isDamaged = isDamaged || err != nil
	}
	return isDamaged, nil
}

// requireReadableBase precedes the removal of g's files, which retains nothing, if they may hold lost writes. It
// fails while a chunk of base is unreadable and g is not redundant, and reopens the chunks once that error has ended.
func (s *Store) requireReadableBase(g *generation, base *Manifest) error {
	var readError error
	defer g.chunkReadError.Store(&readError)
	if g.view.Load().Err() == nil || g.isSuperseded.Load() {
		return nil
	}
	isDamaged, err := s.disk.hasDamagedChunk(context.Background(), g.number, base)
	if err == nil && !isDamaged && !g.log.HasSyncFailed() {
		err = g.health.getError() // The replay has met the read error, so the state needs repairLocally.
	}
	if err != nil {
		if s.isRedundant(context.Background(), g.view.Load().position) {
			return nil
		}
		readError = wrapRetainedFilesError(s.disk.getChunkDirectory(g.number), err)
		return fmt.Errorf("%s: %w", readError.Error(), syscall.ENOSPC)
	} else if isDamaged || g.health.getError() != nil {
		return nil
	}
	return s.changeFiles(g, func() error { return s.reopenBase(g) })
}

func wrapRetainedFilesError(path string, err error) error {
	return fmt.Errorf("%s may hold writes that the cluster has lost, and stays until it is readable or you "+
		"delete it: %w", path, err)
}
