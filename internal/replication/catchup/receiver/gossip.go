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
}

// IsGossipPaused reports whether gossip should leave the live log to this Core.
func (c *Core) IsGossipPaused() bool { return c.attempt != nil && c.attempt.pause.isActive }

func (c *Core) isLinkNarrow(now time.Duration) bool {
	hasSource := len(c.transfers) > 0 || c.missing.selectHolders(allSlots, acceptAnyItem) != 0
	return c.isBehind() && hasSource && now-c.attempt.startedAt >= narrowLinkDelay &&
		c.attempt.arrivals.bytesPerSecond < narrowLinkFactor*c.local.LiveBytesPerSecond
}

// updateGossipPause pauses gossip on a narrow link, or if more than a window of chunks is missing. It resumes
// once all has arrived, since its start would slow down the transfers, or if the missing data does not shrink.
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
	switch {
	case pause.hasEnded || c.self.Role == peer.Voter:
	case !pause.isActive:
		// The minimum rate and the linkGuard need the live log's rate afterwards.
		pause.isActive = c.isLinkNarrow(now) ||
			chunkBytes > maxWindowSize && c.local.LiveBytesPerSecond > 0 && !c.attempt.guard.isPaused()
		pause.blockCount, pause.chunkBytes, pause.reviewedAt = blockCount, chunkBytes, now
	case c.isDownloadComplete(), pause.isLinkWide && chunkBytes == 0:
		pause.isActive, pause.hasEnded = false, true
	case now-pause.reviewedAt >= pauseReviewInterval:
		pause.isActive = log.estimateBytes(blockCount, assumedBlockSize)+float64(chunkBytes) <
			log.estimateBytes(pause.blockCount, assumedBlockSize)+float64(pause.chunkBytes)
		pause.blockCount, pause.chunkBytes, pause.reviewedAt = blockCount, chunkBytes, now
		pause.hasEnded = !pause.isActive
	}
}
