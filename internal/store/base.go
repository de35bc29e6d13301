package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// base is the immutable bottom of a view: the state at one checkpoint.
type base struct {
	// The shards of each space are ordered and cover every key exactly once.
	spaces   [spaceCount][]shard
	position block.Position
	stamp    block.Stamp
	scope    *system.Scope

	size, userKeyCount int64
	userIndex          rangeIndex
	// openChunks sets these. entryShapes covers the user keys of the overlays' entries.
	userShapes, entryShapes keyshape.Set
}

// chunkFile is a chunk and, once opened, its mapping.
type chunkFile struct {
	// region is nil if the file is missing or damaged.
	region *mapped.Region
	reader chunk.Reader
	info   ChunkInfo
}

// open maps the file. A patch omits its compression table, which is baseTable.
func (c *chunkFile) open(directory string, baseTable *codec.Table) error {
	file, err := os.Open(getChunkPath(directory, c.info.Hash))
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	if status.Size() != int64(c.info.Size) {
		return fmt.Errorf("%s has %d bytes, expected %d: %w", file.Name(), status.Size(), c.info.Size, ErrCorrupt)
	}
	region, err := mapped.MapFile(file, c.info.Size)
	if err != nil {
		return err
	}
	region.DisableReadahead()
	region.StartTailReadahead(chunk.GetIndexSize(c.info.ItemCount))
	if c.reader, err = chunk.NewReader(region.Data, c.info.ItemCount, baseTable); err == nil {
		c.region = region
	}
	return err
}

// isDamage reports a file that should be replaced by another copy.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, os.ErrNotExist) || fsutil.IsIOError(err)
}

// newBase returns the base of a checkpoint. Its chunks are not opened.
func newBase(manifest *Manifest) *base {
	b := &base{position: manifest.Position, stamp: manifest.Stamp, scope: manifest.Scope, size: manifest.Size()}
	files := make([]chunkFile, len(manifest.Chunks)) // Contiguous, for the processor's cache.
	for i, info := range manifest.Chunks {
		files[i].info = info
		shards := b.spaces[info.Space]
		if !info.IsPatch {
			added := shard{keys: kv.Range{End: kv.KeyRange(info.LastKey).End}}
			if len(shards) > 0 {
				added.keys.Start = shards[len(shards)-1].keys.End
			}
			shards = append(shards, added)
		}
		last := &shards[len(shards)-1]
		last.chunks, b.spaces[info.Space] = slices.Insert(last.chunks, 0, &files[i]), shards
	}
	for space, shards := range b.spaces {
		if len(shards) == 0 {
			b.spaces[space] = []shard{{}}
		} else {
			shards[len(shards)-1].keys.End = nil
		}
	}
	for i := range b.spaces[kv.User] {
		b.userKeyCount += int64(b.spaces[kv.User][i].getTotals().keyCount)
	}
	b.userIndex = buildRangeIndex(b.spaces[kv.User])
	return b
}

// findRange returns the index of the shard that contains key.
func findRange(shards []shard, key []byte) int {
	low, high := 0, len(shards)-1
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(key, shards[middle].keys.End) < 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// scanChunks yields the chunks in the order of the manifest.
func (b *base) scanChunks() iter.Seq[*chunkFile] {
	return func(yield func(*chunkFile) bool) {
		for _, shards := range b.spaces {
			for i := range shards {
				for _, file := range slices.Backward(shards[i].chunks) {
					if !yield(file) {
						return
					}
				}
			}
		}
	}
}

// indexChunks returns the chunks by hash.
func (b *base) indexChunks() map[block.Hash]*chunkFile {
	files := map[block.Hash]*chunkFile{}
	for file := range b.scanChunks() {
		files[file.info.Hash] = file
	}
	return files
}

// openChunks maps every chunk, or shares its mapping if opened has one. A damaged
// chunk is reported to state, and fails every read that needs it.
func (b *base) openChunks(directory string, opened map[block.Hash]*chunkFile, state *health) error {
	var baseTable *codec.Table
	for file := range b.scanChunks() {
		if shared := opened[file.info.Hash]; shared != nil && shared.region != nil {
			file.region, file.reader = shared.region, shared.reader
		} else if err := file.open(directory, baseTable); isDamage(err) {
			state.reportDamage(err)
		} else if err != nil {
			return err
		}
		baseTable = file.reader.Table()
		if file.region == nil {
			b.userShapes.Fill() // A longest-match lookup has to meet the damage.
		} else if file.info.Space == kv.User {
			b.userShapes.Merge(file.reader.Shapes())
		}
	}
	b.collectEntryShapes()
	return nil
}
