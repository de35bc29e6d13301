package store

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
)

// A step verifies a passStepCount-th of the base on average, within these bounds. At one step per second, a pass over
// up to 300 MiB takes at most five minutes, and one over 1 GB takes 16.
const minScrubbedBytesPerStep, maxScrubbedBytesPerStep, passStepCount = 256 << 10, 1 << 20, 300

// maxSkippedStepCount bounds the time from the end of a disk fault until its repair.
const maxSkippedStepCount = 7

// scrubber finds damage in data that nobody reads, and attempts local repairs.
type scrubber struct {
	store *Store
	// The next step starts at this position, and wraps around at the end.
	chunkIndex int
	// chunkBudget is negative while earlier steps have verified more than their share.
	chunkBudget int
	// generation is the number that the other fields refer to.
	generation uint64
	// needsSnapshot is set if repeating the local repair cannot succeed.
	needsSnapshot bool
	// After a failed attempt, skippedStepCount steps pass before the next. backoff is its initial value.
	skippedStepCount, backoff int
}

func (c *scrubber) runStep(ctx context.Context) error {
	g := c.store.generation.Load()
	if g.number != c.generation {
		// A random start reaches every chunk even if the node restarts before each pass has ended.
		*c = scrubber{store: c.store, generation: g.number, chunkIndex: rand.IntN(1 << 30)}
	}
	switch {
	case g.isSuperseded.Load() || c.needsSnapshot:
		return nil
	case c.skippedStepCount > 0:
		c.skippedStepCount--
		return nil
	case g.isUncommitted():
		return c.attemptResume(ctx, g)
	case g.view.Load().Err() == nil:
		c.backoff = 0
		return c.verifyChunks(g)
	default:
		return c.attemptRepair(ctx, g)
	}
}

// mayRepair reports whether the next step may do more than verify a few chunks.
func (c *scrubber) mayRepair() bool {
	g := c.store.generation.Load()
	return g.isUncommitted() || g.view.Load().Err() != nil
}

func (c *scrubber) postponeNextAttempt() {
	c.skippedStepCount, c.backoff = c.backoff, min(2*c.backoff+1, maxSkippedStepCount)
}

// attemptResume leaves the kept files as they are while they are still damaged.
func (c *scrubber) attemptResume(ctx context.Context, g *generation) error {
	err := c.store.resumeKeptGeneration(ctx, g)
	if err == nil {
		return nil
	}
	c.store.options.Logger.Debug("the kept files of the store are still unusable", "error", err)
	c.postponeNextAttempt()
	if g.view.Load().Err() != nil {
		return c.attemptRepair(ctx, g)
	}
	return nil
}

// attemptRepair asks peers for what the local files lack, but keeps trying those: an
// I/O error may be transient, and there may be no peer.
func (c *scrubber) attemptRepair(ctx context.Context, g *generation) error {
	if damaged := c.store.ListDamagedChunks(); len(damaged) > 0 &&
		verifyChunkFile(c.store.disk.getChunkDirectory(g.number), damaged[0].Hash) != nil {
		c.postponeNextAttempt()
		return nil
	}
	err := c.store.repairLocally(ctx, g)
	if !isDamage(err) && !errors.Is(err, ErrGap) && !errors.Is(err, ErrDiverged) {
		return err
	}
	c.store.options.Logger.Warn("store needs a snapshot from peers", "reason", err)
	g.health.reportDamage(err)
	// The fault behind a failed fsync may have delayed the repair source too.
	c.needsSnapshot = !fsutil.IsIOError(err) && (c.store.repairSource.Load() == nil || !g.log.HasSyncFailed())
	c.postponeNextAttempt()
	return nil
}

func (c *scrubber) verifyChunks(g *generation) error {
	base := g.view.Load().base
	c.chunkBudget = min(c.chunkBudget, 0) +
		int(min(max(base.Size/passStepCount, minScrubbedBytesPerStep), maxScrubbedBytesPerStep))
	if c.chunkBudget <= 0 {
		return nil
	}
	chunks := base.Files
	for count := 0; c.chunkBudget > 0 && count < len(chunks); count++ {
		c.chunkIndex = (c.chunkIndex + 1) % len(chunks)
		info := chunks[c.chunkIndex].Info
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
		for _, file := range before.base.Files {
			if file.Info.Hash == hash {
				before.health.reportDamage(err)
			}
		}
	}
	return err
}
