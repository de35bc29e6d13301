package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// A step verifies these many bytes on average. At one step per second, that is a
// 1 GB base in 16 minutes, and more frames than the reference write rate adds.
const scrubbedChunkBytesPerStep, scrubbedFrameBytesPerStep = 1 << 20, 3 << 20

// scrubber finds damage in data that nobody reads, and attempts local repairs.
type scrubber struct {
	store *Store
	// The next step starts at these positions, and wraps around at the end.
	chunkIndex    int
	deltaSequence uint64
	deltaOffset   int
	// chunkBudget is negative while earlier steps have verified more than their share.
	chunkBudget int
	// generation is the number that the fields above and needsSnapshot refer to.
	generation    uint64
	needsSnapshot bool
}

func (c *scrubber) runStep(ctx context.Context) error {
	g := c.store.generation.Load()
	if g.number != c.generation {
		*c = scrubber{store: c.store, generation: g.number}
	}
	if view := g.view.Load(); view.Err() == nil {
		view.health.reportDamage(c.verifyFrames(g))
		return c.verifyChunks(g)
	}
	if c.needsSnapshot || g.chunkDamage.Load() != nil {
		return nil
	}
	err := c.store.repairLocally(ctx, g)
	c.needsSnapshot = isDamage(err) || errors.Is(err, ErrGap) || errors.Is(err, ErrDiverged)
	if c.needsSnapshot {
		c.store.options.Logger.Warn("store needs a snapshot from peers", "reason", err)
		g.health.reportDamage(err)
		return nil
	}
	return err
}

func (c *scrubber) verifyChunks(g *generation) error {
	c.chunkBudget = min(c.chunkBudget, 0) + scrubbedChunkBytesPerStep
	if c.chunkBudget <= 0 {
		return nil
	}
	chunks := slices.Collect(g.view.Load().base.scanChunks())
	for count := 0; c.chunkBudget > 0 && count < len(chunks); count++ {
		c.chunkIndex = (c.chunkIndex + 1) % len(chunks)
		info := chunks[c.chunkIndex].info
		if err := c.store.useOwnChunk(g, info.Hash, verifyChunkFile); err != nil && !isDamage(err) {
			return err
		}
		c.chunkBudget -= info.Size
		c.store.scrubbedBytes.Add(uint64(info.Size))
	}
	return nil
}

// useOwnChunk calls read on a chunk of g, and reports damage if the base needs the chunk.
func (s *Store) useOwnChunk(g *generation, hash block.Hash, read func(directory string, hash block.Hash) error) error {
	// Files exist before a base names them and are removed after it is replaced.
	before := g.view.Load()
	err := read(s.disk.getChunkDirectory(g.number), hash)
	if isDamage(err) && before.base == g.view.Load().base && !g.isClosed() {
		for file := range before.base.scanChunks() {
			if file.info.Hash == hash {
				before.health.reportDamage(err)
			}
		}
	}
	return err
}

func (c *scrubber) verifyFrames(g *generation) error {
	c.store.applyMutex.Lock()
	files := slices.Clone(g.frames.files)
	c.store.applyMutex.Unlock()
	if len(files) == 0 {
		return nil
	}
	file := files[max(0,
		slices.IndexFunc(files, func(file deltaFile) bool { return file.firstSequence >= c.deltaSequence }))]
	if file.firstSequence != c.deltaSequence {
		c.deltaSequence, c.deltaOffset = file.firstSequence, 0
	}
	defer runtime.KeepAlive(file.region)
	return mapped.Guard(func() error {
		for end := min(file.size, c.deltaOffset+scrubbedFrameBytesPerStep); c.deltaOffset < end; {
			encoded, err := sliceFrame(file.region.Data[c.deltaOffset:file.size])
			if err != nil {
				return fmt.Errorf("scrub %s at offset %d: %w", g.frames.getPath(file.firstSequence), c.deltaOffset, err)
			}
			c.deltaOffset += len(encoded)
			c.store.scrubbedBytes.Add(uint64(len(encoded)))
		}
		if c.deltaOffset == file.size {
			c.deltaSequence, c.deltaOffset = c.deltaSequence+1, 0
		}
		return nil
	})
}
