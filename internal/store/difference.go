package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

var (
	chunkBuffers  = sync.Pool{New: func() any { return new([]byte) }}
	chunkBuilders = sync.Pool{New: func() any { return new(chunk.Builder) }}
)

// AppendDifference appends to buffer what a store that has applied baseIndex lacks
// of a chunk, which is never more than info.Size bytes. Zero selects every item. It
// returns ErrChunkNotFound unless a checkpoint or the open Installer has the chunk.
func (s *Store) AppendDifference(buffer []byte, info ChunkInfo, baseIndex uint64) (difference []byte, err error) {
	if info.Space != kv.User {
		baseIndex = 0 // The other spaces also change without a new index.
	}
	data := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(data)
	*data = slices.Grow((*data)[:0], info.Size)[:info.Size]
	encodeFile := func(directory string, hash block.Hash) error {
		reader, err := chunk.NewReader(*data, info.ItemCount)
		if err = errors.Join(err, readChunkInto(getChunkPath(directory, hash), *data)); err == nil {
			difference, err = reader.AppendDifference(buffer, baseIndex)
		}
		return err
	}
	err = s.useOwnChunk(s.generation.Load(), info.Hash, encodeFile)
	if installer := s.installer.Load(); err != nil && installer != nil {
		err = encodeFile(installer.chunkDirectory, info.Hash)
	}
	if isDamage(err) {
		return nil, fmt.Errorf("read chunk %s: %w", info.Hash, ErrChunkNotFound)
	}
	return difference, err
}

func readChunkInto(path string, data []byte) error {
	err := fsutil.ReadFileInto(path, data)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s has fewer than %d bytes: %w", path, len(data), ErrCorrupt)
	}
	return err
}

// GetBaseIndex returns the baseIndex with which to request a difference: the
// store's index if its state precedes the added checkpoints, and otherwise 0.
func (n *Installer) GetBaseIndex() uint64 {
	head, checkpoints := n.store.Head(), n.Checkpoints()
	if len(checkpoints) == 0 || head == block.Origin || n.store.CheckIntegrity() != nil {
		return 0
	}
	target := checkpoints[len(checkpoints)-1].Manifest.Position
	if target.History != head.History || target.Index < head.Index {
		return 0
	}
	return head.Index
}

// AddChunk rebuilds a chunk from a result of AppendDifference and the store's own
// items, and stores it durably. It returns ErrUnexpectedChunk unless the result has
// hash and an added checkpoint lists it.
func (n *Installer) AddChunk(ctx context.Context, hash block.Hash, difference []byte) error {
	n.operationMutex.RLock()
	defer n.operationMutex.RUnlock()
	info, keys, found := n.plan.findChunk(hash)
	if !found {
		return fmt.Errorf("no manifest lists chunk %s: %w", hash, ErrUnexpectedChunk)
	}
	if n.hasChunk(hash) {
		return nil
	}
	if err := n.limitDiskUse(ctx); err != nil {
		return err
	}
	builder := chunkBuilders.Get().(*chunk.Builder)
	defer chunkBuilders.Put(builder)
	data, err := builder.ApplyDifference(difference, n.store.Acquire().scanFromDisk(info.Space, keys), info.Size)
	if err == nil {
		err = verifyChunk(data, hash)
	}
	if err != nil {
		return fmt.Errorf("rebuild chunk %s (%s): %w", hash, err.Error(), ErrUnexpectedChunk)
	}
	if err := n.store.disk.writeFile(getChunkPath(n.chunkDirectory, hash), data); err != nil {
		return err
	}
	n.updatePlan(func() { n.plan.received[hash] = len(data) })
	return nil
}

// scanFromDisk is Scan for a few chunks that are probably not in the page cache.
func (v *View) scanFromDisk(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	// After a prefix deletion, keys may span any number of chunks.
	const maxLoadedChunks = 4
	return func(yield func(kv.Item) bool) {
		for index, part := range clipRanges(v.base.spaces[space], []kv.Range{keys}) {
			if index < maxLoadedChunks && part.chunk != nil && part.chunk.region != nil {
				part.chunk.region.Load()
			}
		}
		v.Scan(space, keys)(yield)
	}
}
