package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// A scoped state holds part of the keys. It begins with ImportState, and continues with filtered blocks.
//
// The scope is a field of each manifest, not a record beside the data. So it changes in the same commit as the
// keys, every view knows its own, and no crash or damaged chunk can make a part of the data pass for all of it.

// ErrScoped reports a scoped state where all data is expected.
var ErrScoped = errors.New("the data is that of a scoped follower, which holds only some prefixes")

// GetScope returns nil unless the state is scoped. Reads of other keys find nothing, so callers must refuse them.
func (v *View) GetScope() *system.Scope { return v.base.Scope }

// GetScope returns that of the newest view.
func (s *Store) GetScope() *system.Scope { return s.getSharedView().GetScope() }

// checkBlockKind refuses a filtered block for a full state, and a full one for a scoped state.
func (g *generation) checkBlockKind(next *block.Block) error {
	if next.IsFiltered() == (g.base.Scope != nil) {
		return nil
	}
	return fmt.Errorf("the state holds %v, but the block has is_filtered=%t: %w", g.base.Scope, next.IsFiltered(),
		ErrGap)
}

// CountOpenFragments returns the head, and the number of fragments of each staging that is open there, by ID.
func (s *Store) CountOpenFragments() (head block.Position, counts map[uint64]uint64) {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	counts = map[uint64]uint64{}
	for id, open := range g.stagings {
		counts[id] = open.fragmentCount
	}
	return g.head, counts
}

// VisitOpenFragments calls visit for each fragment of the open stagings, in the order that Importer needs.
// Unlike in the log, the values of its operations are complete. It must be called inside Guard.
func (v *View) VisitOpenFragments(visit func(term uint64, fragment *block.Fragment) error) error {
	for item := range v.Scan(stagingSpace, kv.Range{}) {
		stored, err := decodeFragment(item.Value, nil)
		if err != nil {
			return err
		}
		fragment := block.Fragment{StagingID: parseStagingID(item.Key), Ops: stored.ops, PartialValue: stored.pending}
		if err := visit(stored.term, &fragment); err != nil {
			return err
		}
	}
	return v.Err()
}

// Importer takes the content of a scoped state: the items in order of space and key, then the open fragments.
type Importer struct {
	writer *chunkWriter
	// previous is the space and the key of the last item.
	previous       []byte
	fragmentCounts map[uint64]uint64
	table          importTable
}

// AddItem adds an item of kv.User or kv.System. It does not retain the item's bytes.
func (i *Importer) AddItem(space kv.Space, item *kv.Item) error {
	isOversized := len(item.Key) > kv.MaxStoredKeySize || len(item.Value) > kv.MaxStoredValueSize
	isTable := space == kv.System && bytes.Equal(item.Key, compressionTableKey) // The Importer writes its own.
	if space > kv.System || isTable || isOversized || item.Version == 0 {
		return fmt.Errorf("item %.100q of space %d with version %d and %d bytes is invalid", item.Key, space,
			item.Version, len(item.Value))
	}
	return i.addOrdered(space, item)
}

// AddFragment adds the next fragment of a staging that is open in term.
func (i *Importer) AddFragment(term, stagingID uint64, ops []kv.Op) error {
	i.fragmentCounts[stagingID]++
	stored := storedFragment{stagingSummary: stagingSummary{term: term, fragmentCount: i.fragmentCounts[stagingID]}}
	stored.ops = ops
	index := i.writer.manifest.Position.Index
	return i.addOrdered(stagingSpace, &kv.Item{
		Key: getFragmentKey(stagingID, stored.fragmentCount), Value: stored.appendTo(nil),
		ModIndex: index, CreateIndex: index, Version: 1,
	})
}

func (i *Importer) addOrdered(space kv.Space, item *kv.Item) error {
	current := slices.Concat([]byte{byte(space)}, item.Key)
	if bytes.Compare(i.previous, current) >= 0 {
		return fmt.Errorf("key %.100q of space %d is out of order", item.Key, space)
	}
	i.previous = current
	return i.writeItem(space, item)
}

// ImportSizeError reports a scoped state that the disk has no room for, with the Size of its chunks.
type ImportSizeError struct {
	Size  int64
	cause error
}

func (e *ImportSizeError) Error() string {
	return fmt.Sprintf("it needs %d bytes: %v", e.Size, e.cause)
}

func (e *ImportSizeError) Unwrap() error { return e.cause }

// ImportState atomically replaces the state by the one of scope that fill adds, at position and stamp. The old
// state serves until then. position must not precede the head, because nothing rolls the new state forward.
//
// If the disk fills, it lets fill continue without writing, and returns an ImportSizeError.
func (s *Store) ImportState(
	ctx context.Context, position block.Position, stamp block.Stamp, scope *system.Scope, fill func(*Importer) error,
) error {
	writer := newChunkWriter(s.disk, 0, position, stamp, s.options.layout)
	writer.directory, writer.manifest.Scope, writer.onChunk = s.disk.getPath(importName), scope, ctx.Err
	var spaceErr error
	writeOrMeasure := func(hash block.Hash, data []byte) error {
		if spaceErr != nil {
			writer.unsynced[hash] = len(data)
			return ctx.Err()
		}
		err := writer.writeFile(hash, data)
		if !IsDiskFull(err) {
			return err
		}
		spaceErr = err
		return s.disk.removeAll(writer.directory)
	}
	writer.ChunkWriter = checkpoint.NewChunkWriter(writer.manifest.Format, position.Index, writer.layout.ChunkSize,
		writeOrMeasure)
	defer func() { _ = s.disk.removeAll(writer.directory) }() // Otherwise the next call or start removes it.
	err := cmp.Or(s.disk.removeAll(writer.directory), s.disk.makeDirectory(s.disk.root),
		s.disk.makeDirectory(writer.directory))
	importer := &Importer{writer: writer, fragmentCounts: map[uint64]uint64{}}
	if err == nil {
		err = fill(importer)
	}
	if err == nil {
		err = importer.finishChunks() // The next generation syncs the chunks.
	}
	isMeasured := err == nil
	if err = cmp.Or(err, spaceErr); err == nil {
		s.rebuildMutex.Lock()
		defer s.rebuildMutex.Unlock()
		err = s.rebuildGeneration(ctx, writer.getManifest(), writer.directory, nil)
	}
	if isMeasured && IsDiskFull(err) {
		err = &ImportSizeError{Size: writer.unsynced.sumSizes(), cause: err}
	}
	if s.recordSnapshotSpace(err); err != nil {
		s.requestSpaceAfter(cmp.Or(spaceErr, err))
		return fmt.Errorf("import the state at index %d: %w", position.Index, err)
	}
	return nil
}
