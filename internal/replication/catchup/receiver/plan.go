package receiver

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const (
	// logSearchTimeout is how long the next missing block may be on offer nowhere
	// before a snapshot starts. It lets the offers of distant sources arrive.
	logSearchTimeout = 400 * time.Millisecond
	// targetLossTimeout is the same before the target of a download changes. It is
	// longer than maxVoterDelay, so the voters have been asked too.
	targetLossTimeout = 3 * time.Second
)

// planInstallation starts, moves, discards or finishes the installation. A target stays
// while sources hold it, however many checkpoints follow, so a slow download ends too.
func (c *Core) planInstallation(now time.Duration) {
	if c.control.ID == 0 && c.local.NeedsLaterSnapshot {
		c.fetchCheckpoint(now, c.isCurrent) // A newer target may be smaller, and replaces more of the spool.
	}
	if c.control.ID != 0 || !c.lacksHolder() {
		c.attempt.lacksHolderSince = now
	}
	lacksHolderFor := now - c.attempt.lacksHolderSince
	switch installation, gaps := c.installation, c.missing.gaps; {
	case c.control.ID != 0:
	case installation == nil:
		if c.needsSnapshot() || c.isBlockedByLog() || lacksHolderFor >= logSearchTimeout ||
			c.sources.find(c.isSnapshotCheaper) != nil {
			c.fetchCheckpoint(now, c.isCurrent)
		}
	case installation.Target.Position.History < c.local.History,
		!c.local.IsDamaged && installation.Target.Position.Compare(c.local.Head) <= 0:
		c.control = c.outbox.startAction(Action{Kind: Abort})
	case len(c.missing.chunks) == 0 && (len(gaps) == 0 || gaps[0].First > c.getSpliceSequence()):
		c.control = c.outbox.startAction(Action{Kind: Install})
	case c.attempt.usesOutdatedSources && c.lacksChunkHolder() && c.sources.find(c.offersNextBlock) != nil:
		c.control = c.outbox.startAction(Action{Kind: Abort}) // The log before the target may be all that survives.
	case lacksHolderFor >= targetLossTimeout:
		c.fetchCheckpoint(now, c.isCurrent)
	case !c.attempt.hasFollowedNeighbor:
		// Only receivers with the same target can serve each other. The chunks that both
		// checkpoints share are kept.
		c.fetchCheckpoint(now, func(s *source) bool {
			return s.tier == nearTier && s.offer.Head.Compare(s.offer.Checkpoint.Position) < 0
		})
		c.attempt.hasFollowedNeighbor = c.control.ID != 0
	}
}

// lacksHolder reports whether current sources have answered, and none offers the
// next log piece or any of the missing chunks.
func (c *Core) lacksHolder() bool {
	pieces := c.missing.pieces
	return c.sources.find(c.isCurrent) != nil && (len(pieces) > 0 && pieces[0].holders == 0 || c.lacksChunkHolder())
}

func (c *Core) lacksChunkHolder() bool {
	isHeld := func(missing *item) bool { return missing.holders != 0 }
	return len(c.missing.chunks) > 0 && !slices.ContainsFunc(c.missing.chunks, isHeld)
}

// offersNextBlock reports whether the source has a block that the store can apply without a snapshot.
func (c *Core) offersNextBlock(s *source) bool {
	_, found := s.offer.Log.FindSpan(c.local.Head.Sequence + 1)
	return found && !c.needsSnapshot()
}

// offersOnlyLog reports whether the source has a later state, no checkpoint, and its log from the first block.
func (c *Core) offersOnlyLog(s *source) bool {
	_, found := s.offer.Log.FindSpan(1)
	return found && c.isAhead(s.offer.Head) && s.offer.Checkpoint == protocol.CheckpointSummary{}
}

// getSpliceSequence returns the least sequence at which the installation can
// replace the store, which must never move backwards.
func (c *Core) getSpliceSequence() uint64 {
	if target := c.installation.Target.Position; target.Compare(c.local.Head) > 0 {
		return target.Sequence
	}
	return applier.GetSpliceSequence(c.local.Head, c.local.IsForked)
}

// isSnapshotCheaper compares the source's checkpoint with the missing log before it. With outdated sources the
// log is preferred, so that no download starts that planInstallation would discard for that log.
func (c *Core) isSnapshotCheaper(s *source) bool {
	skipped := block.Span{First: s.offerRequest.Span.First, Last: s.offer.Checkpoint.Position.Sequence}
	threshold := protocol.ComputeSnapshotThreshold(s.offer.Checkpoint.Size)
	if len(c.missing.gaps) == 0 || skipped.First > skipped.Last || !c.isCurrent(s) ||
		s.offer.SkippedLogBytes <= threshold || c.attempt.usesOutdatedSources {
		return false
	}
	var missingCount uint64
	for _, gap := range c.local.Log.ListGaps(block.Span{First: c.missing.gaps[0].First, Last: skipped.Last}) {
		missingCount += gap.CountBlocks()
	}
	return float64(s.offer.SkippedLogBytes)*float64(missingCount)/float64(skipped.CountBlocks()) > float64(threshold)
}

// offersNewerCheckpoint reports whether the source's checkpoint would advance the store or the target.
// An outdated source's older one can replace a target that no source holds.
func (c *Core) offersNewerCheckpoint(s *source) bool {
	switch offered := s.offer.Checkpoint.Position; {
	case offered.History != c.local.History:
		return false
	case c.installation != nil && (!c.attempt.usesOutdatedSources || !c.lacksChunkHolder()):
		return offered.Compare(c.installation.Target.Position) > 0
	default:
		return c.local.IsDamaged || offered.Compare(c.local.Head) > 0
	}
}

// fetchCheckpoint changes the target to the median of the newer checkpoints that the
// eligible sources offer, if there is one. Sources keep their recent checkpoints,
// so at least half of them hold it.
func (c *Core) fetchCheckpoint(now time.Duration, isEligible func(*source) bool) {
	offering := slices.Collect(c.sources.scan(c.sources.selectSlots(func(s *source) bool {
		return isEligible(s) && now >= s.busyUntil && c.offersNewerCheckpoint(s)
	})))
	if len(offering) == 0 {
		return
	}
	slices.SortStableFunc(offering, func(a, b *source) int {
		return a.offer.Checkpoint.Position.Compare(b.offer.Checkpoint.Position)
	})
	from := offering[len(offering)/2]
	checkpoint := from.offer.Checkpoint
	c.control = c.outbox.startAction(Action{
		Peer: from.info, Checkpoint: checkpoint,
		Request: protocol.Request{
			Kind: protocol.FetchCheckpoint, History: c.local.History, Hash: checkpoint.ManifestHash,
		},
	})
}
