package receiver

import (
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// pauseReviewInterval is long enough for a slow host to fetch the log that precedes the chunks.
	pauseReviewInterval = time.Minute
	// A link is narrow if it delivers less than narrowLinkFactor times the live log, narrowLinkDelay into
	// an attempt. Gossip's parity then takes much of the room that could close the gap.
	narrowLinkFactor, narrowLinkDelay = 3, 3 * time.Second
	// gossipJoinTime is about what gossip needs to find its parents and the last seconds of the log.
	gossipJoinTime = 2 * time.Second
)

// gossipPause decides when a download replaces gossip. Fetching the live log in pieces costs a small
// host a fifth of the CPU, and a region that returns together has no relays to spare. An attempt
// pauses gossip once at most, so the two never alternate.
type gossipPause struct {
	isActive, hasEnded bool
	// isLinkWide is set once chunks have arrived at wideLinkFactor times the live log.
	isLinkWide bool
	// blockCount and chunkBytes were missing at reviewedAt.
	blockCount, chunkBytes uint64
	reviewedAt             time.Duration
	// The store was at replayStart at replayStartedAt, when it last had an installation.
	replayStart     uint64
	replayStartedAt time.Duration
}

// IsGossipPaused reports whether gossip should leave the live log to this Core.
func (c *Core) IsGossipPaused() bool { return c.attempt != nil && c.attempt.pause.isActive }

func (c *Core) isLinkNarrow(now time.Duration) bool {
	hasSource := len(c.transfers) > 0 || c.missing.selectHolders(allSlots, acceptAnyItem) != 0
	return c.isBehind() && hasSource && now-c.attempt.startedAt >= narrowLinkDelay &&
		c.attempt.arrivals.bytesPerSecond < narrowLinkFactor*c.local.LiveBytesPerSecond
}

// isReplayEnding reports whether the store will have applied the spool within gossipJoinTime, at its rate so far.
// Before that, gossip would slow the replay down, and its children would wait for a relay whose core is full.
func (c *Core) isReplayEnding(now time.Duration) bool {
	pause, applied := &c.attempt.pause, c.local.Head.Sequence
	if c.installation != nil {
		applied = c.installation.Target.Position.Sequence
	}
	if c.installation != nil || !pause.isActive {
		pause.replayStart, pause.replayStartedAt = applied, now
	}
	spooledCount := float64(c.local.Log.GetLast().Last) - float64(applied) - float64(c.missing.countBlocks())
	// A shorter sample may hold only heartbeats, which take no time.
	blocksPerSecond := (float64(applied) - float64(pause.replayStart)) /
		max(now-pause.replayStartedAt, gossipJoinTime).Seconds()
	return spooledCount <= max(blocksPerSecond*gossipJoinTime.Seconds(), pieceLength)
}

// hasAmpleSourceSince reports whether a source with spare capacity has delivered since then. What limits the download
// is then this node's link or CPU, of which gossip would take more.
func (c *Core) hasAmpleSourceSince(since time.Duration) bool {
	return c.sources.find(func(s *source) bool {
		return s.hasSpareCapacity() && s.flow.recentBytes > 0 && s.deliveredAt > since
	}) != nil
}

// updateGossipPause pauses gossip on a narrow link, or if more than a window of chunks is missing. It resumes
// once all has arrived and is nearly applied, since its start would slow down both, or if the missing data does not
// shrink for lack of sources.
//
// On a wide link the last chunk suffices. If the sources are paused too, the newest log takes longer to
// pass through them than gossip takes to find newer blocks, so some log would always be missing.
func (c *Core) updateGossipPause(now time.Duration) {
	pause, log := &c.attempt.pause, &c.attempt.meter.log
	blockCount, chunkBytes := c.missing.countBlocks(), c.missing.chunkBytes
	isFast := c.attempt.arrivals.bytesPerSecond >= wideLinkFactor*c.local.LiveBytesPerSecond
	if pause.isActive && chunkBytes > 0 && isFast {
		pause.isLinkWide = true
	}
	isReplayEnding := c.isReplayEnding(now)
	switch {
	case pause.hasEnded || c.self.Role == peer.Voter:
	case !pause.isActive:
		// The minimum rate and the linkGuard need the live log's rate afterwards.
		pause.isActive = c.isLinkNarrow(now) ||
			chunkBytes > maxWindowSize && c.local.LiveBytesPerSecond > 0 && !c.attempt.guard.isPaused()
		pause.blockCount, pause.chunkBytes, pause.reviewedAt = blockCount, chunkBytes, now
	case (c.isDownloadComplete() || pause.isLinkWide && chunkBytes == 0) && isReplayEnding:
		pause.isActive, pause.hasEnded = false, true
	case now-pause.reviewedAt >= pauseReviewInterval:
		hasShrunk := log.estimateBytes(blockCount, assumedBlockSize)+float64(chunkBytes) <
			log.estimateBytes(pause.blockCount, assumedBlockSize)+float64(pause.chunkBytes)
		pause.isActive = hasShrunk || chunkBytes > 0 && c.hasAmpleSourceSince(pause.reviewedAt)
		pause.blockCount, pause.chunkBytes, pause.reviewedAt = blockCount, chunkBytes, now
		pause.hasEnded = !pause.isActive
	}
}
