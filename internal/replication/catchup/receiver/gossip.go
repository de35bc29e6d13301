package receiver

import (
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

// pauseReviewInterval is long enough for a slow host to fetch the log that precedes the chunks.
const pauseReviewInterval = time.Minute

// gossipPause decides when a download replaces gossip. Fetching the live log in pieces costs a small
// host a fifth of the CPU, and a region that returns together has no relays to spare. An attempt
// pauses gossip once at most, so the two never alternate.
type gossipPause struct {
	isActive, hasEnded bool
	// reviewed is the attempt's progress at reviewedAt.
	reviewed   progressMeter
	reviewedAt time.Duration
}

// IsGossipPaused reports whether gossip should leave the live log to this Core.
func (c *Core) IsGossipPaused() bool { return c.attempt != nil && c.attempt.pause.isActive }

// updateGossipPause pauses gossip if more than a window of chunks is missing, until the last has arrived:
// the start of gossip would slow down the transfers. Those yield to all other traffic and gossip
// does not, so the pause also ends if the log takes most of the download.
func (c *Core) updateGossipPause(now time.Duration) {
	pause, meter := &c.attempt.pause, &c.attempt.meter
	switch {
	case pause.hasEnded || c.self.Role == peer.Voter:
	case !pause.isActive:
		// The linkGuard needs the live log's rate afterwards.
		pause.isActive = sumSizes(c.missing.chunks) > maxWindowSize && c.local.LiveBytesPerSecond > 0 &&
			!c.attempt.guard.isPaused()
		pause.reviewed, pause.reviewedAt = *meter, now
	case len(c.missing.chunks) == 0:
		pause.isActive, pause.hasEnded = false, true
	case now-pause.reviewedAt >= pauseReviewInterval:
		pause.isActive = meter.chunks.units-pause.reviewed.chunks.units > meter.log.bytes-pause.reviewed.log.bytes
		pause.reviewed, pause.reviewedAt, pause.hasEnded = *meter, now, !pause.isActive
	}
}
