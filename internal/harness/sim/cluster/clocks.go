package cluster

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// startUnixTime is the true time at the start of a run.
	startUnixTime = 1_800_000_000 * time.Second
	// maxWallClockError is how far a fault sets a wall clock from the true time.
	maxWallClockError = 2 * time.Hour
	// These are the durations of packages sequencer, logtime and node.
	clockPollInterval = 500 * time.Millisecond
	maxClockPollAge   = 2 * time.Second
	clockCallTimeout  = 3 * time.Second
	logAgeInterval    = 250 * time.Millisecond
	// driftTolerance exceeds what maxClockDrift adds up to between two polls, or during an outage.
	driftTolerance = 50 * time.Millisecond
	// maxWallTimeError is how close to the true time a converged cluster must be. It covers a round trip.
	maxWallTimeError = time.Second
)

// hostClocks is the clocks of a machine. The proof is that of logtime.AgeTracker, which ends with a boot.
type hostClocks struct {
	wallOffset time.Duration
	// hasHadWrongTime stays set after wallOffset is corrected, because a poll may still hold its reading.
	hasHadWrongTime bool
	bootedAt        time.Duration
	drift           float64
	proof           logtime.Proof
}

// clockPoll is a voter's last poll of a majority, with the proofs of those voters in its own host time.
type clockPoll struct {
	bounds     logtime.Bounds
	proofs     []logtime.Proof
	endedAt    time.Duration
	voterCount int
}

func (s *simulation) readTrueTime() int64 { return int64(startUnixTime + s.Now()) }

func (n *node) readHostTime() time.Duration {
	uptime := n.Now() - n.clocks.bootedAt
	return uptime + time.Duration(float64(uptime)*n.clocks.drift)
}

// rebootHost requires that the process is not running.
func (n *node) rebootHost() {
	n.clocks.bootedAt, n.clocks.proof = n.Now(), logtime.Proof{}
	n.clocks.drift = maxClockDrift * (2*n.random.Float64() - 1)
}

// drawWallOffset is as often near the lifetime of a key as far beyond it.
func (s *simulation) drawWallOffset() time.Duration {
	limit := drawElement(s, 2*maxTimeToLive, maxWallClockError)
	return s.drawDuration(2*limit) - limit
}

// stepWallClocks gives nodes one wrong time, which may be corrected after duration.
func (s *simulation) stepWallClocks(nodes []*node, duration time.Duration) {
	offset, isCorrected := s.drawWallOffset(), s.drawChance(2)
	for _, n := range nodes {
		n.clocks.wallOffset, n.clocks.hasHadWrongTime = offset, true
		if isCorrected {
			s.ScheduleAfter(duration, func() { n.clocks.wallOffset = 0 })
		}
	}
}

// stepVoterClocks steps the clocks of n and of other voters. They are a minority of the founders in most seeds.
func (n *node) stepVoterClocks(duration time.Duration) {
	candidates := n.voters[:(len(n.consensusConfig.InitialMembers)-1)/2]
	if n.drawChance(3) {
		candidates = n.voters
	}
	n.stepWallClocks(slices.DeleteFunc(slices.Clone(candidates), func(*node) bool { return n.drawChance(4) }), duration)
}

// stopAllVoters is an outage in which no host, every host or some hosts reboot.
func (n *node) stopAllVoters(duration time.Duration) {
	n.countEvent("outages of all voters")
	rebootShare := drawElement(n.simulation, 0, 0.7, 1)
	for _, voter := range n.voters {
		voter.stopFor(duration-n.drawDuration(duration/4), n.random.Float64() < rebootShare)
	}
}

// correctWallClocks leaves at most one wrong clock, which is a minority of any members.
func (s *simulation) correctWallClocks() {
	isFirst := true
	for _, n := range s.voters {
		if n.clocks.wallOffset != 0 && !isFirst {
			n.clocks.wallOffset = 0
		}
		isFirst = isFirst && n.clocks.wallOffset == 0
	}
}

// recordLogAge is the model of node.recordLogAge.
func (v *voterDriver) recordLogAge() {
	if last := v.getHeadCommit().block; last != nil {
		v.clocks.proof = v.clocks.proof.AddBlock(last.Header, v.readHostTime())
	}
}

// pollClocks is the model of logtime.FetchBounds. It takes every majority's result, however wide its bounds.
func (v *voterDriver) pollClocks() {
	members := slices.DeleteFunc(slices.Clone(v.core.Status().Members), func(member consensus.Member) bool {
		return member.Learner && member.RetiredID == 0 && member.Name != v.info.Name
	})
	type response struct {
		wallTime int64
		proof    logtime.Proof
	}
	var samples []logtime.Sample
	var proofs []logtime.Proof
	sentAt, wrongCount := v.readHostTime(), 0
	v.leadership.pollCount++
	pollNumber := v.leadership.pollCount
	for _, member := range members {
		polled := v.nodesByName[member.Name]
		sendCall(v.process, polled, clockCallTimeout, nil, func(callee *process, respond func(*response)) {
			wallTime := callee.readTrueTime() + int64(callee.clocks.wallOffset)
			respond(&response{wallTime, callee.clocks.proof.Shift(-callee.readHostTime())})
		}, func(answer *response) {
			if answer == nil || pollNumber < v.leadership.lastPollNumber {
				return
			}
			if polled.clocks.hasHadWrongTime {
				wrongCount++
			}
			v.hasHadWrongMajority = v.hasHadWrongMajority || 2*wrongCount >= len(members)
			now := v.readHostTime()
			samples = append(samples, logtime.Sample{WallTime: answer.wallTime, SentAt: sentAt, ReceivedAt: now})
			proofs = append(proofs, answer.proof.Shift(now))
			if bounds, isKnown := logtime.ComputeBounds(samples, len(members)); isKnown {
				v.leadership.poll = &clockPoll{bounds, proofs, now, len(members)}
				v.leadership.lastPollNumber = pollNumber
			}
		})
	}
}

// startClock is the model of the start of a term in sequencer.Runner. It returns false while that must wait.
func (v *voterDriver) startClock() bool {
	l, head, now := &v.leadership, v.getHeadCommit(), v.readHostTime()
	isFirstBlock := head.state.GetTime() == kv.Instant{}
	if l.poll == nil || now-l.poll.endedAt > maxClockPollAge || isFirstBlock && !l.poll.bounds.CanStartCluster() {
		return false
	}
	sealedBy := now
	if head.block != nil {
		var claims []time.Duration
		for _, proof := range l.poll.proofs { // The voter has polled itself too.
			claims = append(claims, proof.ComputeSealTime(head.block.Header, now))
		}
		sealedBy = logtime.ChooseSealTime(head.block.Header, l.poll.bounds, claims, l.poll.voterCount, now)
	}
	if now-sealedBy > maxTimeToLive {
		v.countEvent("outages that a monotonic clock proved")
	}
	var err error
	if l.clock, err = sequencer.StartClock(head.state, sealedBy, l.poll.bounds); err != nil {
		v.failCheck(checkConvergence, "%s cannot start its clock: %v", v.info.Name, err)
	}
	return true
}

// checkBlockTime compares the times of a newly committed block with its predecessor's and with the true time.
func (s *simulation) checkBlockTime(previous kv.Instant, committed *block.Block) {
	advance := time.Duration(committed.Elapsed - previous.Elapsed)
	step := time.Duration(committed.Time-previous.Wall) - advance
	if previous.Wall != 0 && step > maxTimeToLive {
		s.countEvent("forward steps of wall time")
	} else if step < -maxTimeToLive {
		s.countEvent("backward steps of wall time")
	}
	lead := time.Duration(committed.Time - s.readTrueTime())
	mayCountWallGap := committed.Sequence <= 2 // The first block has sequence 1, or 2 after a restore.
	switch {
	case advance < 0 || advance > s.Now() && !mayCountWallGap:
		s.failCheck(checkClocks, "block %d advances elapsed time by %v", committed.Sequence, advance)
	case s.hasHadWrongMajority:
	case lead > driftTolerance:
		s.failCheck(checkClocks, "a minority of clocks has put block %d %v ahead", committed.Sequence, lead)
	case step < -driftTolerance:
		s.failCheck(checkClocks, "a minority of clocks has set block %d back by %v", committed.Sequence, -step)
	}
}

// checkWallTime requires the newest block of a converged cluster to have about the true time.
func (s *simulation) checkWallTime() {
	getError := func() time.Duration {
		last := s.history.getLastCommit()
		return time.Duration(last.state.GetTime().Wall - int64(startUnixTime+last.time))
	}
	if !s.RunUntil(convergenceTimeout, func() bool { return getError().Abs() <= maxWallTimeError }) {
		s.failCheck(checkClocks, "wall time is off by %v, although a majority of the clocks is right", getError())
	}
}

// mayHavePassed reports whether a leader can have reached the wall time expiresAt.
func (s *simulation) mayHavePassed(expiresAt int64) bool {
	return s.hasHadWrongMajority || expiresAt <= s.readTrueTime()+int64(driftTolerance)
}

// checkExpiredItem requires that the deadline of item has passed, by the block that deletes it and in truth.
// It shares no code with kv.Instant.
func (s *simulation) checkExpiredItem(committed *block.Block, item kv.Item) {
	isDue, hasPassed := item.ExpiresAt != 0 && item.ExpiresAt <= committed.Time, s.mayHavePassed(item.ExpiresAt)
	if item.ElapsedDeadline != 0 {
		put, isRequested := s.clients.timesToLive[item.ElapsedDeadline]
		// Only a restore lets wall clocks decide about a ttl.
		isExcused := put.historyOrdinal < s.lastRestoredOrdinal &&
			slices.ContainsFunc(s.voters, func(n *node) bool { return n.clocks.hasHadWrongTime })
		isDue = isRequested && item.ElapsedDeadline <= committed.Elapsed
		hasPassed = put.end <= s.Now()+driftTolerance || isExcused
		s.countEvent("keys expired by a ttl")
	} else {
		s.countEvent("keys expired by an expires_at")
	}
	if !isDue || !hasPassed {
		s.failCheck(checkExpiry, "block %d with the times %d and %d deletes %s early: its deadlines are %d and %d",
			committed.Sequence, committed.Time, committed.Elapsed, item.Key, item.ExpiresAt, item.ElapsedDeadline)
	}
}

// timeToLive is the true end of the ttl of a put, counted from its arrival at a leader.
type timeToLive struct {
	end            time.Duration
	historyOrdinal int
}

// recordTimesToLive notes the ops of a request that has just arrived at a leader whose time is now.
func (v *voterDriver) recordTimesToLive(ops []kv.Op, now kv.Instant) {
	for _, op := range ops {
		if op.TTL != 0 {
			v.clients.timesToLive[now.Elapsed+int64(op.TTL)] = timeToLive{v.Now() + op.TTL, v.store.history.ordinal}
		}
	}
}
