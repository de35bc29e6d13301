package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// IsPrerequisite reports whether the chunk holds open stagings. The log after a
// checkpoint cannot be applied without them, so no other chunk of that
// checkpoint counts toward a snapshot until they have all arrived.
func (c *ChunkInfo) IsPrerequisite() bool { return c.Space == stagingSpace }

// installSource is a checkpoint that a snapshot may take key ranges from.
type installSource struct {
	Checkpoint
	base   *base // Never opened.
	chunks chunkSizes
}

func newInstallSource(checkpoint Checkpoint) *installSource {
	files := newCatalog(checkpoint.Manifest)
	return &installSource{Checkpoint: checkpoint, base: files.base, chunks: files.listLiveChunks(false)}
}

// installPlan decides which checkpoint supplies each key range. It performs no I/O.
type installPlan struct {
	sources  []*installSource // Of one history, oldest first.
	received chunkSizes
}

func (p *installPlan) listExpectedChunks() chunkSizes {
	expected := chunkSizes{}
	for _, source := range p.sources {
		maps.Copy(expected, source.chunks)
	}
	return expected
}

// findChunk returns a chunk of any source, and the key range that it covers there.
func (p *installPlan) findChunk(hash block.Hash) (info ChunkInfo, keys kv.Range, found bool) {
	for _, source := range slices.Backward(p.sources) {
		for _, ranges := range source.base.spaces {
			for i := range ranges {
				if ranges[i].chunk != nil && ranges[i].chunk.info.Hash == hash {
					return ranges[i].chunk.info, ranges[i].keys, true
				}
			}
		}
	}
	return info, keys, false
}

func (p *installPlan) setSources(sources []*installSource) {
	p.sources = sources
	expected := p.listExpectedChunks()
	maps.DeleteFunc(p.received, func(hash block.Hash, _ int) bool { return expected[hash] == 0 })
}

func (p *installPlan) isMissing(r shard) bool {
	return r.chunk != nil && p.received[r.chunk.info.Hash] == 0
}

// coverSpace assigns each key to the newest usable checkpoint whose chunk for it
// has arrived. It returns those ranges, unordered, and the ordered gaps.
func (p *installPlan) coverSpace(space kv.Space) (covered []shard, gaps []kv.Range) {
	gaps = []kv.Range{{}}
	for _, source := range slices.Backward(p.sources) {
		if slices.ContainsFunc(source.base.spaces[stagingSpace], p.isMissing) {
			continue
		}
		parts := clipRanges(source.base.spaces[space], gaps)
		gaps = nil
		for _, part := range parts {
			if p.isMissing(part) {
				gaps = appendGap(gaps, part.keys)
			} else {
				covered = append(covered, part)
			}
		}
	}
	return covered, gaps
}

func appendGap(gaps []kv.Range, gap kv.Range) []kv.Range {
	if last := len(gaps) - 1; last >= 0 && bytes.Equal(gaps[last].End, gap.Start) {
		gaps[last].End = gap.End
		return gaps
	}
	return append(gaps, gap)
}

// clipRanges returns the parts of ranges that are inside gaps.
func clipRanges(ranges []shard, gaps []kv.Range) (parts []shard) {
	for _, gap := range gaps {
		for _, part := range ranges[findRange(ranges, gap.Start):] {
			if !gap.EndsAfter(part.keys.Start) {
				break
			}
			part.keys, part.isClipped = part.keys.Intersect(gap), !gap.Covers(part.keys)
			parts = append(parts, part)
		}
	}
	return parts
}

func (p *installPlan) listMissingChunks(manifest *Manifest) (missing []ChunkInfo) {
	if _, isComplete := p.buildCatalog(); isComplete {
		return nil
	}
	for space, ranges := range slices.Backward(newBase(manifest).spaces[:]) {
		if kv.Space(space) != stagingSpace {
			_, gaps := p.coverSpace(kv.Space(space))
			ranges = clipRanges(ranges, gaps)
		}
		for i, part := range ranges {
			if p.isMissing(part) && (i == 0 || ranges[i-1].chunk != part.chunk) {
				missing = append(missing, part.chunk.info)
			}
		}
	}
	return missing
}

// buildCatalog returns the catalog of the snapshot, without a generation number,
// or false if some key is not covered yet.
func (p *installPlan) buildCatalog() (files catalog, isComplete bool) {
	files.base = &base{}
	isUsed := map[uint64]bool{}
	for space := range stagingSpace {
		covered, gaps := p.coverSpace(space)
		if len(gaps) > 0 {
			return files, false
		}
		slices.SortFunc(covered, func(a, b shard) int { return bytes.Compare(a.keys.Start, b.keys.Start) })
		for i := range covered {
			isUsed[covered[i].sequence] = true
			if covered[i].chunk != nil {
				covered[i].chunk = &chunkFile{info: covered[i].chunk.info} // The caller opens it.
			}
		}
		files.base.spaces[space] = covered
	}
	used := slices.DeleteFunc(slices.Clone(p.sources), func(source *installSource) bool {
		return !isUsed[source.Manifest.Position.Sequence]
	})
	oldest := used[0].Manifest
	files.base.oldest, files.base.oldestTime, files.base.newest = oldest.Position, oldest.Time,
		used[len(used)-1].Manifest.Position
	files.base.spaces[stagingSpace] = newBase(oldest).spaces[stagingSpace]
	if len(used) == 1 {
		files.checkpoints = []*Manifest{oldest}
	}
	return files, true
}
