package checkpoint

import (
	"bytes"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/keyshape"
)

// Base is the state at one checkpoint, and the immutable bottom of a view.
type Base struct {
	// The shards of each space are ordered and cover every key exactly once.
	Spaces [spaceCount][]Shard
	*Manifest
	ManifestHash block.Hash
	ranges       [spaceCount][]keyRange
	// Files has the chunks in the order of the manifest.
	Files []*File

	// Size is the result of Manifest.Size.
	Size, UserKeyCount int64
	UserIndex          ShardIndex
	// Open sets these. EntryShapes covers the user keys of the overlays' entries.
	UserShapes, EntryShapes keyshape.Set
	// HasMixedTables is set while some user keys await a compaction with the current compression table.
	HasMixedTables bool
}

// NewBase returns the base of a checkpoint. Its chunks are not opened.
func NewBase(manifest *Manifest) *Base {
	b := &Base{Manifest: manifest, ManifestHash: manifest.Hash(), Size: manifest.Size()}
	files := make([]File, len(manifest.Chunks)) // Contiguous, for the processor's cache.
	var bySpace [spaceCount][]*File
	for i, info := range manifest.Chunks {
		files[i].Info = info
		b.Files, bySpace[info.Space] = append(b.Files, &files[i]), append(bySpace[info.Space], &files[i])
	}
	for space := range spaceCount {
		if b.ranges[space] = splitRanges(bySpace[space]); len(bySpace[space]) == 0 {
			b.ranges[space] = []keyRange{{}}
		}
		b.Spaces[space] = buildShards(b.ranges[space])
	}
	for i := range b.ranges[kv.User] {
		b.UserKeyCount += int64(b.ranges[kv.User][i].getTotals().keyCount)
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

// SumUnchangedSizes returns the size of the user keys' chunks that no change can make a checkpoint compact.
// mayChange is as State.MayChange.
func (b *Base) SumUnchangedSizes(layout Layout, mayChange func(keys kv.Range) bool) (size int64) {
	for ranges := b.ranges[kv.User]; len(ranges) > 0; {
		joined := ranges[:layout.countJoinedRanges(ranges)]
		ranges = ranges[len(joined):]
		if mayChange(kv.Range{Start: joined[0].keys.Start, End: joined[len(joined)-1].keys.End}) {
			continue
		}
		for i := range joined {
			for _, file := range joined[i].files {
				size += int64(file.Info.Size)
			}
		}
	}
	return size
}

// IndexFiles returns the chunks by hash.
func (b *Base) IndexFiles() map[block.Hash]*File {
	files := make(map[block.Hash]*File, len(b.Files))
	for _, file := range b.Files {
		files[file.Info.Hash] = file
	}
	return files
}

// Open maps every chunk, or shares its mapping if opened has one. A damaged chunk is passed to
// reportDamage, which must be safe for concurrent use, and fails every read that needs it.
func (b *Base) Open(getPath func(block.Hash) string, opened map[block.Hash]*File, reportDamage func(error)) error {
	// A start waits for the disk once or twice for each chunk, so it keeps many reads in flight. A checkpoint has just
	// written its new chunks, and opens them on the caller's thread, which may have a low priority.
	const maxConcurrentOpens = 32
	var group errgroup.Group
	group.SetLimit(maxConcurrentOpens)
	for _, ranges := range b.ranges {
		for i := range ranges {
			if opened == nil {
				group.Go(func() error { return ranges[i].open(getPath, nil, reportDamage) })
			} else if err := ranges[i].open(getPath, opened, reportDamage); err != nil {
				return err
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	b.collectShapes()
	b.HasMixedTables = slices.ContainsFunc(b.ranges[kv.User][1:], func(other keyRange) bool {
		return other.files[0].Reader.Table() != b.Files[0].Reader.Table()
	})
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
