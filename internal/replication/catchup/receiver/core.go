package receiver

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// TickInterval is the longest time between calls to Core.Advance during a catch-up.
	TickInterval = 50 * time.Millisecond
	// PollTimeout is how long a Poll may take: a handshake and a call, with
	// retransmissions, on the longest path. It detects dead sources. It is no
	// shorter than the longest round trip at which the transport completes a handshake.
	PollTimeout = 3 * time.Second
	// localRetryDelay keeps a full disk from turning into a download loop.
	localRetryDelay = time.Second
)

// Core decides what a receiver fetches from whom. It is not safe for concurrent use.
type Core struct {
	self               peer.Info
	linkBytesPerSecond float64
	memoryLimit        float64
	random             *rand.Rand
	local              LocalState
	// installation is nil unless a snapshot is being downloaded.
	installation *Installation

	sources   sourcePool
	missing   workList
	transfers []transfer
	// newerHeads holds, by name, the head of each peer that was ahead at its last poll. An entry outlasts the
	// rotation and the exclusion of its source.
	newerHeads map[string]block.Position
	// isPolled holds the peers whose poll has ended since LocalState.AcceptsOutdatedSources was set.
	isPolled map[string]bool
	// followerReports holds, by name, the last Offer.FollowerIndex of each peer in that time.
	followerReports map[string]followerReport
	// attempt is nil while the store is current, unless LocalState.AcceptsOutdatedSources is set.
	attempt *attempt
	// control is the one running action that changes the installation, if its ID is not 0.
	control     Action
	pausedUntil time.Duration
	outbox      outbox
}

// attempt is the state of one catch-up, from falling behind until current.
type attempt struct {
	windows  windows
	guard    linkGuard
	meter    progressMeter
	pause    gossipPause
	arrivals arrivalMeter
	// hasFollowedNeighbor is set once the target was changed to that of another receiver.
	hasFollowedNeighbor bool
	// usesOutdatedSources: see LocalState.AcceptsOutdatedSources.
	usesOutdatedSources bool
	untrustedLog        untrustedLog
	// chunkWait, as of advancedAt, sets the size of this node's partition; see buildVoterFilter.
	chunkWait, advancedAt time.Duration
	// Each time is when its condition was last false.
	lacksReplicaSince, lacksHolderSince, lacksCurrentSince time.Duration
	startedAt, rotatedAt                                   time.Duration
}

// NewCore returns a Core for a node whose link carries linkBytesPerSecond. Zero means unknown.
func NewCore(self peer.Info, linkBytesPerSecond float64, random *rand.Rand) *Core {
	return &Core{
		self: self, linkBytesPerSecond: linkBytesPerSecond, random: random,
		newerHeads: map[string]block.Position{}, isPolled: map[string]bool{},
		followerReports: map[string]followerReport{},
	}
}

// SetMemoryLimit takes the bytes that the process may use, or zero if that is unknown.
func (c *Core) SetMemoryLimit(size int64) { c.memoryLimit = float64(size) }

// SetPeers replaces the candidate sources.
func (c *Core) SetPeers(peers []peer.Info) { c.sources.setCandidates(c.self, peers, c.random) }

// SetAlivePeers names the candidates to try first when a source is unreachable.
func (c *Core) SetAlivePeers(names []string) { c.sources.setAlivePeers(names) }

// SetLocalState must be called before each Advance.
func (c *Core) SetLocalState(state LocalState) {
	state = c.lowerHistory(state)
	state.IsDamaged = state.IsDamaged || state.IsForked
	if state.History != c.local.History {
		c.endAttempt()
	}
	c.local = state
	known := block.Position{History: state.History, Sequence: state.SkippedSequence}
	if state.AcceptsOutdatedSources {
		_, newer := c.FindNewerPeer()
		if newer.History != state.History || state.KnownHead.Compare(newer) > 0 {
			newer = state.KnownHead
		}
		if c.isAhead(newer) && newer.Sequence > known.Sequence {
			known = newer
		}
	} else {
		clear(c.isPolled)
		clear(c.followerReports)
	}
	if c.isAhead(known) && known.Sequence > state.Log.GetLast().Last {
		// The spool lacks that block, and no live one may show the gap. This span stands in for one.
		c.local.Log = append(slices.Clip(state.Log), block.Span{First: known.Sequence + 1, Last: known.Sequence + 1})
	}
}

// SetInstallation reports the installation found on disk at the start.
func (c *Core) SetInstallation(installation *Installation) {
	c.cancelTransfers(func(running transfer) bool { return running.key.kind == chunkItem })
	c.installation = installation
	c.resetChunks()
}

// Advance returns the actions to start. Call it after each Result and every TickInterval.
func (c *Core) Advance(now time.Duration) []Action {
	if c.local.IsSuspended {
		c.endAttempt()
		return c.outbox.takeActions()
	}
	if !c.isBehind() && len(c.local.DamagedChunks) == 0 && !c.local.AcceptsOutdatedSources {
		c.endAttempt()
		if c.installation != nil && c.control.ID == 0 && now >= c.pausedUntil {
			c.control = c.outbox.startAction(Action{Kind: Abort})
		}
		return c.outbox.takeActions()
	}
	if c.attempt == nil {
		c.attempt = &attempt{
			windows: newWindows(now, c.linkBytesPerSecond, c.memoryLimit), meter: progressMeter{sampledAt: now},
			lacksReplicaSince: now, lacksHolderSince: now, lacksCurrentSince: now, advancedAt: now,
			startedAt: now, rotatedAt: now,
			arrivals: arrivalMeter{sampledAt: now, sampledBytes: c.local.ReceivedBytes},
		}
	}
	if !c.local.AcceptsOutdatedSources || c.sources.find(c.reachesSpool) != nil {
		c.attempt.lacksCurrentSince = now
	}
	c.attempt.usesOutdatedSources = now-c.attempt.lacksCurrentSince >= targetLossTimeout
	c.updatePieces(now)
	c.updateRepairs()
	c.advanceMeters(now)
	c.attempt.arrivals.addSample(now, c.local.ReceivedBytes)
	c.measureChunkWait(now)
	c.updateGossipPause(now)
	c.yieldToLiveLog(now)
	if now >= c.pausedUntil {
		c.planInstallation(now)
	}
	// Log that a snapshot is about to replace is not fetched.
	isUndecided := c.installation == nil && (c.control.ID != 0 || c.lacksHolder())
	if now >= c.pausedUntil && !isUndecided && !c.attempt.guard.isPaused() {
		c.scheduleTransfers(now)
	}
	c.maintainSources(now) // It replaces sources only if the windows still have room.
	c.attempt.meter.sampleRate(now)
	return c.outbox.takeActions()
}

// HandleResult records the end of an action. It ignores a cancelled one.
func (c *Core) HandleResult(now time.Duration, result Result) {
	var from *source
	transferIndex := slices.IndexFunc(c.transfers, func(running transfer) bool { return running.id == result.ID })
	polled := c.sources.find(func(candidate *source) bool { return candidate.poll.ID == result.ID })
	switch {
	case result.ID == c.control.ID:
		from = c.sources.findByName(c.control.Peer.Name)
		if c.control.Kind != SendRequest || result.Outcome == Succeeded || result.Outcome == FailedLocally {
			c.SetInstallation(result.Installation)
		}
		c.control = Action{}
	case transferIndex >= 0:
		from = c.transfers[transferIndex].source
		c.finishTransfer(now, transferIndex, result)
	case polled != nil && result.Outcome == Unreachable && polled.flow.pendingCount > 0 && c.isLinkCongested():
		polled.poll = Action{} // The transport ends the transfer if the source is dead.
	case polled != nil:
		from = polled
		c.finishPoll(now, polled, result)
	default:
		return
	}
	if result.Outcome == FailedLocally {
		c.pausedUntil = now + localRetryDelay
	} else if from != nil {
		c.applyOutcome(now, from, result.Outcome)
	}
}

func (c *Core) isBehind() bool {
	return c.needsSnapshot() || c.local.Log.GetLast().Last > c.local.Head.Sequence
}

// needsSnapshot reports whether no amount of log can make the store current.
func (c *Core) needsSnapshot() bool {
	return c.local.IsDamaged || c.local.NeedsLaterSnapshot || c.local.History > c.local.Head.History
}

func (c *Core) isDownloadComplete() bool {
	return c.missing.isEmpty() && (c.installation != nil || !c.needsSnapshot())
}

func (c *Core) endAttempt() {
	for active := range c.sources.scan(allSlots) {
		c.removeSource(active)
	}
	c.attempt, c.missing = nil, workList{chunks: c.missing.chunks, chunkBytes: c.missing.chunkBytes}
}
