package store

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
)

var (
	chunkBuffers  = sync.Pool{New: func() any { return new([]byte) }}
	chunkBuilders = sync.Pool{New: func() any { return new(chunk.Builder) }}
)

// hasDifference reports whether a chunk can travel as a difference. A patch holds little
// but recent changes, and the spaces other than kv.User also change without a new index.
func hasDifference(info *ChunkInfo) bool { return !info.IsPatch && info.Space == kv.User }

// AppendDifference appends to buffer what a store that has applied baseIndex lacks of a
// chunk. It returns ErrChunkNotFound unless a checkpoint or the open Installer has the
// chunk, and Installer.GetBaseIndex can ask for its difference.
func (s *Store) AppendDifference(buffer []byte, info ChunkInfo, baseIndex uint64) (difference []byte, err error) {
	if !hasDifference(&info) {
		return nil, fmt.Errorf("chunk %s has no difference: %w", info.Hash, ErrChunkNotFound)
	}
	data := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(data)
	*data = slices.Grow((*data)[:0], info.Size)[:info.Size]
	err = s.useChunk(info.Hash, func(directory string, hash block.Hash) error {
		if err := readChunkInto(getChunkPath(directory, hash), *data); err != nil {
			return err
		}
		reader, err := chunk.NewReader(*data, info.ItemCount, nil)
		if err == nil {
			difference, err = reader.AppendDifference(buffer, baseIndex)
		}
		return err
	})
	return difference, err
}

func readChunkInto(path string, data []byte) error {
	err := fsutil.ReadFileInto(path, data)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s has fewer than %d bytes: %w", path, len(data), ErrCorrupt)
	}
	return err
}

// GetBaseIndex returns the baseIndex with which to request the difference of one of the
// target's chunks, or 0 if the chunk must be fetched whole. A difference needs a state
// that precedes the chunk.
func (n *Installer) GetBaseIndex(info ChunkInfo) uint64 {
	target, found := n.Target()
	view := n.store.Acquire()
	defer view.Release()
	head := view.Position()
	if !found || !hasDifference(&info) || view.Err() != nil || head == block.Origin ||
		head.History != target.Manifest.Position.History || head.Index > info.Index {
		return 0
	}
	return head.Index
}

// AddDifference is AddChunk for a chunk that it rebuilds from a result of
// AppendDifference and the store's own items.
func (n *Installer) AddDifference(hash block.Hash, difference []byte) error {
	info, keys, found := n.findBaseChunk(hash)
	if !found {
		return fmt.Errorf("the target has no base chunk %s: %w", hash, ErrUnexpectedChunk)
	}
	builder := chunkBuilders.Get().(*chunk.Builder)
	defer chunkBuilders.Put(builder)
	view := n.store.Acquire()
	defer view.Release()
	var data []byte
	err := view.Guard(func() (err error) {
		data, err = builder.ApplyDifference(difference, view.scanFromDisk(keys), info.Size)
		return err
	})
	if err != nil {
		return fmt.Errorf("rebuild chunk %s (%s): %w", hash, err.Error(), ErrUnexpectedChunk)
	}
	return n.AddChunk(hash, data)
}

// findBaseChunk returns a chunk of the target that has a difference, and its range of keys.
func (n *Installer) findBaseChunk(hash block.Hash) (info ChunkInfo, keys kv.Range, found bool) {
	target, found := n.Target()
	if !found {
		return info, keys, false
	}
	var previous *ChunkInfo
	for i := range target.Manifest.Chunks {
		switch candidate := &target.Manifest.Chunks[i]; {
		case !hasDifference(candidate):
		case candidate.Hash != hash:
			previous = candidate
		default:
			if previous != nil {
				keys.Start = kv.KeyRange(previous.LastKey).End
			}
			keys.End = kv.KeyRange(candidate.LastKey).End
			return *candidate, keys, true
		}
	}
	return info, keys, false
}

// scanFromDisk is Scan for a few shards of user keys that are probably not in the page cache.
func (v *View) scanFromDisk(keys kv.Range) iter.Seq[*chunk.Record] {
	// After a prefix deletion, keys may span any number of shards.
	const maxLoadedShards = 4
	shards := v.base.Spaces[kv.User]
	shards = shards[checkpoint.FindShard(shards, keys.Start):]
	for _, source := range shards[:min(len(shards), maxLoadedShards)] {
		if source.Keys.Overlaps(keys) {
			checkpoint.LoadFiles(source.Chunks)
		}
	}
	return v.ScanRecords(kv.User, keys)
}
