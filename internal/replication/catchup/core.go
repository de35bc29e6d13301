// Package catchup closes the gap between a store and the live log, by fetching
// log ranges or a snapshot from many peers, and serves the same to others.
// Core takes the decisions; Runner performs them. See docs/design/catch-up.md.
package catchup

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// TickInterval is the longest time between calls to Core.Advance.
	TickInterval = 50 * time.Millisecond
	// PollTimeout is how long a Poll may take: a handshake and a call, with
	// retransmissions, on the longest path. It detects dead sources.
	PollTimeout = 2500 * time.Millisecond
	// localRetryDelay keeps a full disk from turning into a download loop.
	localRetryDelay = time.Second
)

// Core decides what a receiver fetches from whom, and what a source admits. It
// performs no I/O and is not safe for concurrent use.
type Core struct {
	admission
	self    peer.Info
	random  *rand.Rand
	local   LocalState
	sources sourceSet
	// installation is nil unless a snapshot is being downloaded.
	installation *Installation

	// gaps is the required log that is missing. pieces is its first window, and
	// chunks is the missing chunks of the installation.
	gaps           Spans
	pieces, chunks []item

	// attempt is nil while the store is current.
	attempt *attempt
	// transfers has at most maxTransfers elements.
	transfers []transfer
	// control is the one running action that changes the installation, if its ID is not 0.
	control     Action
	pausedUntil time.Duration
	lastID      uint64
	actions     []Action
}

// attempt is the state of one catch-up, from falling behind until current.
type attempt struct {
	// importerCount is how many nodes of the region may fetch each item from outside it.
	importerCount int
	// hasRestarted is set once the installation was dropped for a newer checkpoint.
	hasRestarted bool
	// responseSize is a moving average, in bytes.
	responseSize float64
	// Each time is when its condition was last false.
	starvedSince, lacksReplicaSince, lacksLogSince time.Duration
	meter                                          meter
}

// NewCore returns a Core for a node whose uplink carries egressBytesPerSecond.
// Zero means unlimited.
func NewCore(self peer.Info, egressBytesPerSecond float64, random *rand.Rand) *Core {
	return &Core{
		admission: newAdmission(self.Role, egressBytesPerSecond), self: self, random: random,
		sources: sourceSet{excludedUntil: map[string]time.Duration{}},
	}
}

// SetPeers replaces the candidate sources.
func (c *Core) SetPeers(peers []peer.Info) { c.sources.setCandidates(c.self, peers, c.random) }

// SetAlivePeers names the candidates to try first when a source is unreachable.
func (c *Core) SetAlivePeers(names []string) {
	c.sources.isAlive = make(map[string]bool, len(names))
	for _, name := range names {
		c.sources.isAlive[name] = true
	}
}

// SetLocalState must be called before each Advance.
func (c *Core) SetLocalState(state LocalState) {
	if state.History != c.local.History {
		c.endAttempt()
	}
	c.local = state
}

// SetInstallation reports the installation found on disk at the start.
func (c *Core) SetInstallation(installation *Installation) {
	c.cancelTransfers(func(t transfer) bool { return t.key.kind == FetchChunk })
	c.installation, c.chunks = installation, nil
	if installation == nil {
		return
	}
	for _, index := range c.random.Perm(len(installation.Chunks)) {
		if installation.Chunks[index].Missing {
			c.chunks = append(c.chunks, c.newItem(itemKey{FetchChunk, uint64(index)}, Span{}))
		}
	}
}

// Advance returns the actions to start. Call it after each Result and every TickInterval.
func (c *Core) Advance(now time.Duration) []Action {
	isBehind := c.needsSnapshot() || c.local.Log.getLast().Last > c.local.Head.Sequence
	if !isBehind {
		c.endAttempt()
		if c.installation != nil && c.control.ID == 0 && now >= c.pausedUntil {
			c.dropCheckpoints(math.MaxUint64)
		}
	} else {
		if c.attempt == nil {
			c.attempt = &attempt{
				importerCount: initialImporterCount, starvedSince: now, lacksReplicaSince: now, lacksLogSince: now,
				responseSize: windowSize / initialTransfers, meter: meter{sampledAt: now},
			}
		}
		c.updatePieces()
		c.maintainSources(now)
		if now >= c.pausedUntil {
			c.planInstallation(now)
			c.scheduleTransfers(now)
		}
		c.attempt.meter.sampleRate(now)
	}
	actions := c.actions
	c.actions = nil
	return actions
}

// HandleResult records the end of an action. It ignores a cancelled one.
func (c *Core) HandleResult(now time.Duration, result Result) {
	var from *source
	if result.ID == c.control.ID {
		from = c.sources.findByName(c.control.Peer.Name)
		if c.control.Kind != FetchCheckpoint || result.Outcome == Succeeded || result.Outcome == FailedLocally {
			c.SetInstallation(result.Installation)
		}
		c.control = Action{}
	} else if index := slices.IndexFunc(c.transfers, func(t transfer) bool { return t.id == result.ID }); index >= 0 {
		from = c.transfers[index].source
		c.finishTransfer(now, index, result)
	} else if from = c.sources.find(func(s *source) bool { return s.poll.ID == result.ID }); from != nil {
		c.finishPoll(now, from, result)
	} else {
		return
	}
	if result.Outcome == FailedLocally {
		c.pausedUntil = now + localRetryDelay
	} else if from != nil {
		c.applyOutcome(now, from, result)
	}
}

// needsSnapshot reports whether no amount of log can make the store current.
func (c *Core) needsSnapshot() bool { return c.local.Damaged || c.local.History > c.local.Head.History }

func (c *Core) endAttempt() {
	for active := range c.sources.scan(allSlots) {
		c.removeSource(active)
	}
	c.attempt, c.gaps, c.pieces = nil, nil, nil
}

func (c *Core) startAction(action Action) Action {
	c.lastID++
	action.ID, action.History = c.lastID, c.local.History
	c.actions = append(c.actions, action)
	return action
}

func (c *Core) cancelAction(id uint64) {
	c.actions = append(c.actions, Action{ID: id, Request: Request{Kind: Cancel}})
}
