package catchup

import (
	"cmp"
	"math"
	"time"
)

const (
	// logSearchTimeout is how long the next missing block may be on offer nowhere
	// before a snapshot starts. It lets the offers of distant sources arrive.
	logSearchTimeout = 400 * time.Millisecond
	// logLossTimeout is the same before downloaded chunks are given up. It is
	// longer than maxVoterDelay, so the voters have been asked too.
	logLossTimeout = 3 * time.Second
	// minSkippedLogBytes is the least log that a snapshot must save. A snapshot
	// makes every watcher list again, which a second of transfer does not justify.
	minSkippedLogBytes = 32 << 20
	// assumedCompressionRatio estimates chunks' transfer size before any is
	// received. It is low, which favors the log.
	assumedCompressionRatio = 2
)

// planInstallation starts, moves, drops or finishes the installation.
func (c *Core) planInstallation(now time.Duration) {
	current := c.sources.selectSlots(c.isCurrent)
	if len(c.pieces) == 0 || c.pieces[0].holders != 0 || current == 0 || c.control.ID != 0 {
		c.attempt.lacksLogSince = now
	}
	lacksLogFor := now - c.attempt.lacksLogSince
	switch installation := c.installation; {
	case c.control.ID != 0:
	case installation == nil:
		best := c.chooseCheckpointSource(now, current)
		if best != nil &&
			(c.needsSnapshot() || lacksLogFor >= logSearchTimeout || c.sources.find(c.isSnapshotSmaller) != nil) {
			c.fetchCheckpoint(best)
		}
	case installation.Target.Position.History < c.local.History,
		!c.local.Damaged && installation.Target.Position.Compare(c.local.Head) <= 0:
		c.dropCheckpoints(math.MaxUint64)
	case len(c.chunks) == 0 && (len(c.gaps) == 0 || c.gaps[0].First > c.getSpliceSequence()):
		c.control = c.startAction(Action{Request: Request{Kind: Install}})
	case lacksLogFor >= logLossTimeout:
		c.dropCheckpoints(c.gaps[0].First)
	case c.local.SpoolFull && installation.OldestSequence < installation.Target.Position.Sequence:
		c.dropCheckpoints(installation.OldestSequence + 1)
	case len(c.chunks) > 0:
		best := c.chooseCheckpointSource(now, current)
		if best == nil || best.offer.Checkpoint == installation.Target {
			return
		}
		if c.mayRestart() {
			c.attempt.hasRestarted = true
			c.dropCheckpoints(math.MaxUint64)
		} else {
			c.fetchCheckpoint(best)
		}
	}
}

// mayRestart reports whether to start again at a newer checkpoint, instead of
// combining both. A third of the chunks costs less than fetching and applying the
// log between two checkpoints. It happens once, so a slow transfer still ends.
func (c *Core) mayRestart() bool {
	return c.installation == nil || !c.attempt.hasRestarted && 3*len(c.chunks) > 2*len(c.installation.Chunks)
}

// getSpliceSequence returns the least sequence at which the installation can
// replace the store, which must never move backwards.
func (c *Core) getSpliceSequence() uint64 {
	if target := c.installation.Target.Position; target.Compare(c.local.Head) > 0 {
		return target.Sequence
	}
	return c.local.Head.Sequence
}

// isCurrent reports whether the source's applied log reaches the newest range
// held here. Only then can its checkpoint be rolled forward to the live log.
func (c *Core) isCurrent(s *source) bool {
	return s.offer.Head.History == c.local.History && s.offer.Head.Sequence+1 >= c.local.Log.getLast().First
}

// offersUsefulCheckpoint reports whether the source's checkpoint is the target
// or could become it.
func (c *Core) offersUsefulCheckpoint(s *source) bool {
	offered := s.offer.Checkpoint
	switch {
	case offered.Position.History != c.local.History:
		return false
	case c.installation == nil:
		return c.local.Damaged || offered.Position.Compare(c.local.Head) > 0
	case offered == c.installation.Target:
		return c.holdsMissingItem(s)
	default:
		return offered.Position.Compare(c.installation.Target.Position) > 0
	}
}

// chooseCheckpointSource returns the nearest source of the checkpoint to download,
// or nil. At first that is the newest one that any replica has or is downloading,
// which has the least log after it and is soon everywhere. Later it is the one that
// most of the current sources offer.
func (c *Core) chooseCheckpointSource(now time.Duration, current slotMask) (best *source) {
	offering := c.sources.selectSlots(c.offersUsefulCheckpoint)
	useful, bestRank := current&offering, 0
	if c.mayRestart() && useful != 0 {
		useful = offering
	}
	for candidate := range c.sources.scan(useful) {
		offered := candidate.offer.Checkpoint
		holders := useful & c.sources.selectSlots(func(s *source) bool { return s.offer.Checkpoint == offered })
		rank := holders.count()
		if c.mayRestart() {
			// Only a checkpoint that voters alone have, while a replica is current, ranks lower.
			rank = 1
			if holders&^c.sources.tierSlots[voterTier] == 0 && useful&current&^c.sources.tierSlots[voterTier] != 0 {
				rank = 0
			}
		}
		if best == nil || cmp.Or(cmp.Compare(rank, bestRank), offered.Position.Compare(best.offer.Checkpoint.Position),
			cmp.Compare(max(now, best.busyUntil), max(now, candidate.busyUntil)),
			cmp.Compare(best.tier, candidate.tier)) > 0 {
			best, bestRank = candidate, rank
		}
	}
	if best != nil && best.busyUntil > now {
		return nil
	}
	return best
}

// isSnapshotSmaller compares the source's checkpoint with the missing log before it.
func (c *Core) isSnapshotSmaller(s *source) bool {
	skipped := Span{s.offerRequest.Span.First, s.offer.Checkpoint.Position.Sequence}
	if len(c.gaps) == 0 || skipped.First > skipped.Last || !c.isCurrent(s) ||
		s.offer.SkippedLogBytes <= minSkippedLogBytes {
		return false
	}
	var missingCount uint64
	for _, gap := range c.local.Log.listGaps(Span{c.gaps[0].First, skipped.Last}) {
		missingCount += gap.CountBlocks()
	}
	missingBytes := float64(s.offer.SkippedLogBytes) * float64(missingCount) / float64(skipped.CountBlocks())
	return missingBytes > float64(max(minSkippedLogBytes, s.offer.Checkpoint.Size/assumedCompressionRatio))
}

func (c *Core) fetchCheckpoint(from *source) {
	offered := from.offer.Checkpoint
	c.control = c.startAction(Action{
		Request: Request{Kind: FetchCheckpoint, Hash: offered.ManifestHash}, Peer: from.info, Checkpoint: offered,
	})
}

func (c *Core) dropCheckpoints(beforeSequence uint64) {
	c.control = c.startAction(Action{Request: Request{Kind: DropCheckpoints, Span: Span{First: beforeSequence}}})
}
