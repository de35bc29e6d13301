package store

import (
	"context"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
)

// A step verifies these many bytes on average. At one step per second, that is a
// 1 GB base in 16 minutes.
const scrubbedChunkBytesPerStep = 1 << 20

// scrubber finds damage in data that nobody reads, and attempts local repairs.
type scrubber struct {
	store *Store
	// The next step starts at this position, and wraps around at the end.
	chunkIndex int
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
	if g.view.Load().Err() == nil {
		return c.verifyChunks(g)
	}
	if c.needsSnapshot || g.isSuperseded.Load() || g.chunkDamage.Load() != nil {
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
