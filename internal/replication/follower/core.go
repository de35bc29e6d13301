package follower

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// pollInterval is what a follower's staleness adds to its upstream's, beside a round trip. While the stream is
	// in trouble, every upstream is polled that often.
	pollInterval = 200 * time.Millisecond
	// standbyPollInterval keeps a connection to each other upstream open, so that a move needs no handshake.
	standbyPollInterval = 2 * time.Second
	// Each failed poll doubles the interval, up to maxFailedPollInterval. An upstream that refuses the token asks
	// the leader about it each time, so that gets maxRefusedPollInterval.
	maxFailedPollInterval, maxRefusedPollInterval = time.Second, 5 * time.Second
	// firstPollTimeout allows for a proxy and a TLS handshake across the world. Once the round trip is known,
	// pollTimeout plus timeoutRoundTrips of those replaces it.
	firstPollTimeout, pollTimeout = 5 * time.Second, 2 * time.Second
	timeoutRoundTrips             = 4

	// statusInterval is the longest that a working stream is silent at its source.
	statusInterval = 250 * time.Millisecond
	// After suspectSilence the other upstreams are polled. After maxSilence, plus timeoutRoundTrips, the follower
	// moves to one that has answered. That leaves TCP time for two retransmissions, and most of the 3 s promise.
	suspectSilence, maxSilence = 2 * statusInterval, 3 * statusInterval
	// snapshotSilenceFactor extends maxSilence during a snapshot, whose chunks an upstream reads from its disk.
	snapshotSilenceFactor = 4

	// An upstream is fresh up to freshStaleness, which exceeds what a connected replica reports in any region. A
	// follower leaves one that is not for another that is ahead by minStalenessGain, so noise moves nobody.
	freshStaleness, minStalenessGain = time.Second, 500 * time.Millisecond
	// The other must stay ahead for overtakenTimeout. At the end of an outage of the voters each upstream is ahead for
	// a moment, until the current one's next status arrives, and every follower of the fleet would move at once.
	overtakenTimeout = 2 * statusInterval
	// Above slowStaleness, a follower that receives the log more slowly than it is written tries another upstream
	// after slowWindow. The cause may be its own link, so each further attempt waits twice as long.
	slowStaleness, slowWindow = 1500 * time.Millisecond, time.Second
	// A new stream is not taken for slow during startRoundTrips. It needs them to widen its window, or to find that it
	// needs subflows and open them, and a move would only start that again.
	startRoundTrips = 20
	// An unresumable transfer returns to an upstream that was over minRateFactor times as fast as the current one.
	minRateFactor = 2

	// An upstream that has failed a stream is tried again after retryDelay, and preferred to a working one after it
	// has been fresh for returnDelay. Each failure doubles both, until a stream has lasted for stableDuration.
	retryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	returnDelay               = 2500 * time.Millisecond
	stableDuration            = time.Minute
	maxDoublingCount          = 6
)

// Candidate is an upstream. A lower Rank is preferred.
type Candidate struct {
	ID   string
	Rank int
}

// Observation is the state of the follower and its stream at a tick.
type Observation struct {
	Head block.Position
	// LogTime is the elapsed time of the block at Head.
	LogTime time.Duration
	// Silence is how long the session has waited for its next byte. It excludes the follower's own work.
	Silence time.Duration
	// IsInSnapshot is set while the session downloads or installs a snapshot.
	IsInSnapshot bool
	// IsUnresumable is set while the session receives a scoped snapshot or a large filtered block. Neither advances
	// Head before its end, and a new session would start it again, which limits the moves; see selectUpstream.
	IsUnresumable bool
	// ReceivedBytes counts what all sessions have received so far.
	ReceivedBytes uint64
}

// Poll asks the Runner to poll an upstream, and to pass the outcome to HandlePoll.
type Poll struct {
	ID        string
	IsStandby bool
	Timeout   time.Duration
	// NeedsNewConnection asks to close the idle connections first; see polling.go.
	NeedsNewConnection bool
}

// Actions is the result of a tick.
type Actions struct {
	Polls []Poll
	// Connect, if set, is the upstream of a session that replaces the current one, for Reason.
	Connect, Reason string
	// MustCheckLeader asks for a comparison of the follower's head with the leader's.
	MustCheckLeader bool
}

// upstream is what the Core knows of one Candidate.
type upstream struct {
	Candidate
	pollState
	// pollBackoff is the least time between two polls. It is 0 unless the last one has failed.
	pollBackoff time.Duration
	// status is the answer to the poll of askedAt, or nil after a failure. roundTrip is 0 while it is nil.
	status             *Status
	askedAt, roundTrip time.Duration
	// minRoundTrip is that of the fastest poll, which excludes the queues of a degraded path.
	minRoundTrip time.Duration
	// nearName is that of the last node that has answered a poll in maxCopyRoundTrip.
	nearName string
	// freshSince is unknownTime unless every poll since then has found the upstream fresh.
	freshSince time.Duration
	// failure is that of the last poll, and streamFailure that of the last session.
	failure, streamFailure error
	failureCount           int
	retryAt                time.Duration
	// abandonedAt is the follower's position when it last left this upstream because it was slow, or nil.
	abandonedAt *block.Position
	// abandonedRate is the result of stream.measureRate at that time.
	abandonedRate float64
}

// stream is the Core's view of the current session.
type stream struct {
	upstream             *upstream
	startedAt, roundTrip time.Duration
	// status is the last one within the stream, or nil. Behind a load balancer, the polls may reach another node.
	status *Status
	// overtakenSince is the last time at which no other upstream was ahead of status.
	overtakenSince time.Duration
	// The follower has been behind, and losing ground, since slowSince, when its LogTime was slowLogTime.
	slowSince, slowLogTime time.Duration
	// slowReceivedBytes is Observation.ReceivedBytes at slowSince.
	slowReceivedBytes uint64
}

// Core selects a follower's upstream, and bounds its staleness. It performs no I/O and is not safe for concurrent use.
type Core struct {
	// containsPosition reports whether the follower's log has a position before its head.
	containsPosition func(block.Position) bool
	upstreams        []*upstream
	// stream is nil without a session.
	stream    *stream
	staleness stalenessTracker
	// knownHead is the highest position that an upstream has reported.
	knownHead block.Position
	// slowMoveCount counts the moves for slowness since the follower was last fresh.
	slowMoveCount int
}

// NewCore returns a Core without upstreams.
func NewCore(containsPosition func(block.Position) bool) *Core {
	staleness := stalenessTracker{
		asOf: unknownTime, askedAt: unknownTime, currentAt: unknownTime, connectedAt: unknownTime,
	}
	return &Core{containsPosition: containsPosition, staleness: staleness}
}

// SetCandidates replaces the upstreams. That of the current session stays until the session ends.
func (c *Core) SetCandidates(candidates []Candidate) {
	var kept []*upstream
	for _, candidate := range candidates {
		known := c.findUpstream(candidate.ID)
		if known == nil {
			known = &upstream{Candidate: candidate, pollState: newPollState(), freshSince: unknownTime}
		}
		kept = append(kept, known)
	}
	if c.stream != nil && !slices.Contains(kept, c.stream.upstream) {
		kept = append(kept, c.stream.upstream)
	}
	c.upstreams = kept
}

func (c *Core) findUpstream(id string) *upstream {
	if index := slices.IndexFunc(c.upstreams, func(u *upstream) bool { return u.ID == id }); index >= 0 {
		return c.upstreams[index]
	}
	return nil
}

// HandlePoll takes the outcome of a Poll that the Core asked for at askedAt.
func (c *Core) HandlePoll(now time.Duration, id string, askedAt time.Duration, status Status, err error) {
	polled := c.findUpstream(id)
	if polled == nil {
		return // SetCandidates has removed it meanwhile.
	}
	headWhenPolled, isLatest := polled.finishPoll(now, askedAt, &status, err)
	if !isLatest {
		return
	}
	if polled.failure = err; err != nil {
		maxBackoff := maxFailedPollInterval
		if errcode.Of(err) == errcode.Unauthenticated {
			maxBackoff = maxRefusedPollInterval
		}
		polled.pollBackoff = min(max(2*polled.pollBackoff, pollInterval/2), maxBackoff)
		polled.status, polled.roundTrip, polled.freshSince = nil, 0, unknownTime
		return
	}
	polled.pollBackoff = 0
	polled.status, polled.askedAt, polled.roundTrip = &status, askedAt, now-askedAt
	polled.minRoundTrip = min(cmp.Or(polled.minRoundTrip, polled.roundTrip), polled.roundTrip)
	if polled.roundTrip <= maxCopyRoundTrip {
		polled.nearName = status.Name
	}
	if !status.isFresh() {
		polled.freshSince = unknownTime
	} else if polled.freshSince == unknownTime {
		polled.freshSince = now
	}
	if status.Head.Compare(c.knownHead) > 0 {
		c.knownHead = status.Head
	}
	c.staleness.addStatus(&status, askedAt, headWhenPolled)
}

// HandleStreamStatus takes a Status from within the current session.
func (c *Core) HandleStreamStatus(status Status) { c.stream.status = &status }

// HandleSessionEnd takes the error that has ended the current session.
func (c *Core) HandleSessionEnd(now time.Duration, err error) {
	c.stream.upstream.streamFailure, c.stream.upstream.status = err, nil
	c.recordFailure(now)
	c.stream = nil
}

// recordFailure delays the next use of the current upstream.
func (c *Core) recordFailure(now time.Duration) {
	failed := c.stream.upstream
	if now-c.stream.startedAt >= stableDuration {
		failed.failureCount = 0
	}
	failed.retryAt, failed.freshSince = now+min(retryDelay<<failed.failureCount, maxRetryDelay), unknownTime
	failed.failureCount = min(failed.failureCount+1, maxDoublingCount)
}

// Tick returns what is due. Call it after each event, and at least every 50 ms.
func (c *Core) Tick(now time.Duration, observed Observation) Actions {
	c.staleness.noteHead(now, observed.Head, c.containsPosition)
	actions := Actions{MustCheckLeader: c.staleness.isContradicted}
	c.staleness.isContradicted = false
	c.measureProgress(now, observed)
	if next, _ := c.selectAfterSilence(now, observed); next != nil {
		next.yieldConnection(now)
	}
	actions.Polls = c.startPolls(now, observed)
	if next, reason := c.selectUpstream(now, observed); next != nil {
		if c.stream != nil && reason != reasonPreferred {
			c.recordFailure(now)
		}
		if reason == reasonSlow {
			c.slowMoveCount = min(c.slowMoveCount+1, maxDoublingCount)
			c.stream.upstream.abandonedAt = &observed.Head
			c.stream.upstream.abandonedRate = c.stream.measureRate(now, observed)
		}
		c.stream = &stream{
			upstream: next, startedAt: now, roundTrip: next.roundTrip, overtakenSince: now,
			slowSince: now, slowLogTime: observed.LogTime, slowReceivedBytes: observed.ReceivedBytes,
		}
		actions.Connect, actions.Reason = next.ID, reason
	}
	return actions
}

func (c *Core) measureProgress(now time.Duration, observed Observation) {
	staleness, s := now-c.staleness.asOf, c.stream
	if staleness <= freshStaleness {
		c.slowMoveCount = 0
	}
	if s == nil {
		return
	}
	isCatchingUp := observed.LogTime-s.slowLogTime > now-s.slowSince
	if staleness <= freshStaleness || isCatchingUp || observed.IsInSnapshot {
		s.slowSince, s.slowLogTime, s.slowReceivedBytes = now, observed.LogTime, observed.ReceivedBytes
	}
	if observed.IsInSnapshot || observed.IsUnresumable {
		s.status = nil // No other follows until the log does.
	}
}

func (c *Core) startPolls(now time.Duration, observed Observation) (polls []Poll) {
	isInTrouble := c.stream == nil || observed.Silence >= suspectSilence || c.isUpstreamStale() ||
		now-c.stream.slowSince >= pollInterval
	for _, polled := range c.upstreams {
		isStandby := c.stream == nil || c.stream.upstream != polled
		poll := Poll{ID: polled.ID, IsStandby: isStandby, Timeout: firstPollTimeout}
		interval := pollInterval
		if poll.IsStandby && !isInTrouble {
			interval = standbyPollInterval
		}
		isHedge := !poll.IsStandby && polled.needsHedge(now)
		if !isHedge && (polled.isPolling() || now-polled.polledAt < max(interval, polled.pollBackoff)) {
			continue
		}
		if polled.roundTrip > 0 {
			poll.Timeout = pollTimeout + timeoutRoundTrips*polled.roundTrip
		}
		poll.NeedsNewConnection = isHedge || now-c.staleness.asOf > slowStaleness && polled.needsOtherNode(now)
		polled.beginPoll(now, observed.Head, poll.NeedsNewConnection)
		polls = append(polls, poll)
	}
	return polls
}

// RequestPoll makes the next tick poll the current upstream, unless a poll of it is under way.
func (c *Core) RequestPoll() {
	if c.stream != nil && !c.stream.upstream.isPolling() {
		c.stream.upstream.polledAt = unknownTime
	}
}

// GetAsOf returns a time before which no block beyond the observed head was committed, or unknownTime.
func (c *Core) GetAsOf() time.Duration { return c.staleness.asOf }
