package checkpoint

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
)

// Base is the state at one checkpoint, and the immutable bottom of a view.
type Base struct {
	// The shards of each space are ordered and cover every key exactly once.
	Spaces [spaceCount][]Shard
	*Manifest
	// Files has the chunks in the order of the manifest.
	Files []*File

	// Size is the result of Manifest.Size.
	Size, UserKeyCount int64
	UserIndex          ShardIndex
	// Open sets these. EntryShapes covers the user keys of the overlays' entries.
	UserShapes, EntryShapes keyshape.Set
}

// NewBase returns the base of a checkpoint. Its chunks are not opened.
func NewBase(manifest *Manifest) *Base {
	b := &Base{Manifest: manifest, Size: manifest.Size()}
	files := make([]File, len(manifest.Chunks)) // Contiguous, for the processor's cache.
	for i, info := range manifest.Chunks {
		files[i].Info, b.Files = info, append(b.Files, &files[i])
		shards := b.Spaces[info.Space]
		if !info.IsPatch {
			added := Shard{Keys: kv.Range{End: kv.KeyRange(info.LastKey).End}}
			if len(shards) > 0 {
				added.Keys.Start = shards[len(shards)-1].Keys.End
			}
			shards = append(shards, added)
		}
		last := &shards[len(shards)-1]
		last.Chunks, b.Spaces[info.Space] = slices.Insert(last.Chunks, 0, &files[i]), shards
	}
	for space, shards := range b.Spaces {
		if len(shards) == 0 {
			b.Spaces[space] = []Shard{{}}
		} else {
			shards[len(shards)-1].Keys.End = nil
		}
	}
	for i := range b.Spaces[kv.User] {
		b.UserKeyCount += int64(b.Spaces[kv.User][i].getTotals().keyCount)
	}
	b.UserIndex = buildShardIndex(b.Spaces[kv.User])
	return b
}

// FindShard returns the index of the shard that contains key.
func FindShard(shards []Shard, key []byte) int {
	low, high := 0, len(shards)-1
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(key, shards[middle].Keys.End) < 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// IndexFiles returns the chunks by hash.
func (b *Base) IndexFiles() map[block.Hash]*File {
	files := make(map[block.Hash]*File, len(b.Files))
	for _, file := range b.Files {
		files[file.Info.Hash] = file
	}
	return files
}

// Open maps every chunk, or shares its mapping if opened has one. A damaged
// chunk is passed to reportDamage, and fails every read that needs it.
func (b *Base) Open(getPath func(block.Hash) string, opened map[block.Hash]*File, reportDamage func(error)) error {
	var baseTable *codec.Table
	for _, file := range b.Files {
		if shared := opened[file.Info.Hash]; shared != nil && shared.Region != nil {
			file.shareMapping(shared)
		} else if err := file.open(getPath(file.Info.Hash), baseTable); IsDamage(err) {
			reportDamage(err)
		} else if err != nil {
			return err
		}
		baseTable = file.Reader.Table()
	}
	b.collectShapes()
	return nil
}

func (b *Base) collectShapes() {
	for _, file := range b.Files {
		if file.Region == nil {
			b.UserShapes.Fill() // A longest-match lookup has to meet the damage.
		} else if file.Info.Space == kv.User {
			b.UserShapes.Merge(file.Reader.Shapes())
		}
	}
	for _, source := range b.Spaces[kv.System] {
		for _, file := range source.Chunks {
			if file.Region != nil && source.Keys.Overlaps(system.GetAllOverlayEntryKeys()) {
				b.EntryShapes.MergeSuffixes(file.Reader.Shapes(), system.OverlayEntryPrefixSize)
			}
		}
	}
}
