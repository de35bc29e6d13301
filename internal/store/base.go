package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"syscall"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// base is the immutable bottom of a view. Its key ranges may come from
// different checkpoints, while one is being written or after a snapshot. Each
// range is rolled forward by the layers that are newer than it.
type base struct {
	// The ranges of each space are ordered and cover every key exactly once.
	spaces [spaceCount][]shard
	// Every range is as of a checkpoint from oldest to newest, and stagingSpace is
	// as of oldest. Replay starts after oldest; a view is valid from newest on.
	oldest, newest block.Position
	oldestTime     int64

	// computeTotals sets the remaining fields.
	size, userKeyCount int64
	userIndex          rangeIndex
}

// chunkFile is a chunk and, once opened, its mapping.
type chunkFile struct {
	reader chunk.Reader
	// region is nil if the file is missing or damaged.
	region *mapped.Region
	info   ChunkInfo
}

func (c *chunkFile) open(directory string) error {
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
	if c.reader, err = chunk.NewReader(region.Data, c.info.ItemCount); err == nil {
		c.region = region
	}
	return err
}

// isDamage tells a lost or corrupt file from a failure that a retry may cure.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// newBase returns the base of one checkpoint. Its chunks are not opened.
func newBase(manifest *Manifest) *base {
	var chunks [spaceCount][]*chunkFile
	for _, info := range manifest.Chunks {
		chunks[info.Space] = append(chunks[info.Space], &chunkFile{info: info})
	}
	created := &base{oldest: manifest.Position, newest: manifest.Position, oldestTime: manifest.Time}
	for space := range spaceCount {
		created.spaces[space] = buildRanges(chunks[space], manifest.Position.Sequence)
	}
	return created
}

// buildRanges divides a whole space among consecutive chunks.
func buildRanges(chunks []*chunkFile, sequence uint64) []shard {
	ranges := make([]shard, max(len(chunks), 1))
	ranges[0].sequence = sequence
	var start []byte
	for i, file := range chunks {
		end := kv.KeyRange(file.info.LastKey).End
		ranges[i], start = shard{keys: kv.Range{Start: start, End: end}, sequence: sequence, chunk: file}, end
	}
	ranges[len(ranges)-1].keys.End = nil
	return ranges
}

// findRange returns the index of the range that contains key.
func findRange(ranges []shard, key []byte) int {
	low, high := 0, len(ranges)-1
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(key, ranges[middle].keys.End) < 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// scanChunks yields the chunk of each range that has one.
func (b *base) scanChunks() iter.Seq[*chunkFile] {
	return func(yield func(*chunkFile) bool) {
		for _, ranges := range b.spaces {
			for i := range ranges {
				if ranges[i].chunk != nil && !yield(ranges[i].chunk) {
					return
				}
			}
		}
	}
}

func (b *base) computeTotals() {
	b.size, b.userKeyCount, b.userIndex = 0, 0, buildRangeIndex(b.spaces[kv.User])
	for _, ranges := range b.spaces {
		for i := range ranges {
			if ranges[i].chunk != nil && len(ranges[i].chunks) == 0 {
				ranges[i].chunks = []*chunkFile{ranges[i].chunk}
			}
		}
	}
	for file := range b.scanChunks() {
		b.size += int64(file.info.Size)
		if file.info.Space == kv.User {
			b.userKeyCount += int64(file.info.ItemCount)
		}
	}
}

// openChunks maps every chunk. A damaged one is reported to state and reads as empty.
func (b *base) openChunks(directory string, state *health) error {
	b.computeTotals()
	for file := range b.scanChunks() {
		if err := file.open(directory); isDamage(err) {
			state.reportDamage(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
