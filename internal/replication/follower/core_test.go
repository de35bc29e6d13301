package follower

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	simulationStep = 10 * time.Millisecond
	// blockInterval is the time between two commits. Block n commits at n times that.
	blockInterval = 50 * time.Millisecond
	// simulationStart gives every delayed view of the log some blocks.
	simulationStart = time.Minute
)

type fault uint8

const (
	healthy fault = iota
	dead
	paused
	cutOff
	// streamStalls loses the packets of the open stream alone, and streamCrawls carries a tenth of the log.
	streamStalls
	streamCrawls
	faultCount
)

var errSimulated = errors.New("simulated failure")

func buildPosition(sequence uint64) block.Position {
	return block.Position{History: 1, Sequence: sequence, Index: sequence}
}

type simulatedUpstream struct {
	id string
	// delay is that of each direction, and lag how far the upstream is behind the commits.
	delay, lag time.Duration
	fault      fault
	// asOf is the time of the newest commit that it has.
	asOf time.Duration
}

func (u *simulatedUpstream) getStatus(now time.Duration) Status {
	return Status{Name: u.id, Head: buildPosition(uint64(u.asOf / blockInterval)), Staleness: new(now - u.asOf)}
}

type simulatedEvent struct {
	at  time.Duration
	run func()
}

// simulation runs a Core against upstreams that fail, and checks its staleness at every step.
type simulation struct {
	t         *testing.T
	random    *rand.Rand
	core      *Core
	now       time.Duration
	upstreams []*simulatedUpstream
	events    []simulatedEvent
	// isOutage stops the commits, as a loss of the voters' majority does. maxCommitTime is the last one.
	isOutage      bool
	maxCommitTime time.Duration

	head uint64
	// current is nil without a stream. sessionCount identifies the stream.
	current                 *simulatedUpstream
	sessionCount            int
	isStreamStalled         bool
	lastByteAt, lastSentAt  time.Duration
	lastStatusAt            time.Duration
	sentSequence, pollCount uint64
}

func newSimulation(t *testing.T, seed uint64, maxDelay time.Duration) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: simulationStart}
	s.core = NewCore(func(position block.Position) bool { return position == buildPosition(position.Sequence) })
	var candidates []Candidate
	for rank := range 2 + s.random.IntN(3) {
		added := &simulatedUpstream{
			id: fmt.Sprint("upstream-", rank), delay: s.drawDuration(maxDelay),
			lag: s.drawDuration(400 * time.Millisecond),
		}
		s.upstreams, candidates = append(s.upstreams, added), append(candidates, Candidate{ID: added.id, Rank: rank})
	}
	s.core.SetCandidates(candidates)
	return s
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.events = append(s.events, simulatedEvent{s.now + delay, run})
}

// measureLag returns the true staleness: how long ago the first block that the follower lacks was committed.
func (s *simulation) measureLag() time.Duration {
	if nextCommitTime := time.Duration(s.head+1) * blockInterval; nextCommitTime <= s.maxCommitTime {
		return s.now - nextCommitTime
	}
	return 0
}

// runFor returns the highest lag in that time.
func (s *simulation) runFor(duration time.Duration) (maxLag time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runStep()
		maxLag = max(maxLag, s.measureLag())
	}
	return maxLag
}

func (s *simulation) runStep() {
	if s.now += simulationStep; !s.isOutage {
		s.maxCommitTime = s.now
	}
	for _, u := range s.upstreams {
		if u.fault != cutOff && u.fault != paused {
			u.asOf = min(s.now-u.lag, s.maxCommitTime)
		}
	}
	s.sendStream()
	due := slices.DeleteFunc(slices.Clone(s.events), func(e simulatedEvent) bool { return e.at > s.now })
	s.events = slices.DeleteFunc(s.events, func(e simulatedEvent) bool { return e.at <= s.now })
	for _, event := range due {
		event.run()
	}
	observed := Observation{Head: buildPosition(s.head), LogTime: time.Duration(s.head) * blockInterval}
	if s.current != nil {
		observed.Silence = s.now - s.lastByteAt
	}
	actions := s.core.Tick(s.now, observed)
	for _, poll := range actions.Polls {
		s.sendPoll(poll)
	}
	if actions.Connect != "" {
		s.current, s.isStreamStalled, s.sentSequence = s.findUpstream(actions.Connect), false, s.head
		s.sessionCount++
		s.lastByteAt, s.lastSentAt = s.now, s.now+s.current.delay
	}
	if bound := s.now - s.core.GetAsOf(); bound < s.measureLag() {
		s.t.Fatalf("at %v the staleness is %v, but the follower is %v behind", s.now, bound, s.measureLag())
	}
	if actions.MustCheckLeader {
		s.t.Fatalf("at %v the follower suspects a divergence in a cluster that has lost nothing", s.now)
	}
}

func (s *simulation) findUpstream(id string) *simulatedUpstream {
	return s.upstreams[slices.IndexFunc(s.upstreams, func(u *simulatedUpstream) bool { return u.id == id })]
}

func (s *simulation) sendPoll(poll Poll) {
	polled, askedAt := s.findUpstream(poll.ID), s.now
	s.pollCount++
	s.scheduleEvent(polled.delay, func() {
		status, delay, err := polled.getStatus(s.now), polled.delay, error(nil)
		switch polled.fault {
		case dead:
			err = errSimulated
		case paused:
			delay, err = poll.Timeout, errSimulated
		case streamCrawls: // The answer waits in the link's queue.
			delay += s.drawDuration(time.Second)
		}
		s.scheduleEvent(delay, func() { s.core.HandlePoll(s.now, poll.ID, askedAt, status, err) })
	})
}

func (s *simulation) sendStream() {
	source, sessionCount := s.current, s.sessionCount
	if source == nil || s.now < s.lastSentAt || source.fault == paused || s.isStreamStalled {
		return
	}
	if source.fault == dead {
		s.core.HandleSessionEnd(s.now, errSimulated)
		s.current = nil
		s.sessionCount++
		return
	}
	status, sequence := source.getStatus(s.now), s.sentSequence
	if source.fault != streamCrawls {
		sequence = max(sequence, status.Head.Sequence)
	} else if s.now%(10*blockInterval) == 0 {
		sequence = max(sequence, min(sequence+1, status.Head.Sequence))
	}
	hasStatus := s.now-s.lastStatusAt >= statusInterval
	if sequence == s.sentSequence && !hasStatus {
		return
	}
	if s.sentSequence = sequence; hasStatus {
		s.lastStatusAt = s.now
	}
	s.scheduleEvent(source.delay, func() {
		if s.sessionCount == sessionCount {
			if s.head, s.lastByteAt = sequence, s.now; hasStatus {
				s.core.HandleStreamStatus(status)
			}
		}
	})
}

func (s *simulation) injectFault(u *simulatedUpstream, injected fault) {
	u.fault = injected
	s.isStreamStalled = s.isStreamStalled || injected == streamStalls && u == s.current
}

func runSeeds(t *testing.T, maxDelay time.Duration, run func(*simulation)) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(newSimulation(t, seed, maxDelay)) })
	}
}

func TestFollowerLeavesAFailedUpstreamWithinThePromise(t *testing.T) {
	for injected, limit := range map[fault]time.Duration{
		dead: 700 * time.Millisecond, paused: 1500 * time.Millisecond, streamStalls: 1500 * time.Millisecond,
		cutOff: 2 * time.Second, streamCrawls: 3 * time.Second,
	} {
		runSeeds(t, 5*time.Millisecond, func(s *simulation) {
			s.runFor(5*time.Second + s.drawDuration(standbyPollInterval))
			s.injectFault(s.current, injected)
			if lag := s.runFor(10 * time.Second); lag > limit {
				s.t.Errorf("after fault %d the follower was %v behind, expected at most %v", injected, lag, limit)
			}
		})
	}
}

func TestDistantFollowerKeepsThePromiseWhenItsUpstreamFails(t *testing.T) {
	runSeeds(t, 100*time.Millisecond, func(s *simulation) {
		s.runFor(20*time.Second + s.drawDuration(standbyPollInterval))
		injected := []fault{dead, paused, cutOff, streamStalls}[s.random.IntN(4)]
		s.injectFault(s.current, injected)
		if lag := s.runFor(10 * time.Second); lag > 3*time.Second {
			s.t.Errorf("after fault %d the follower was %v behind", injected, lag)
		}
	})
}

func TestFollowerStaysWithAWorkingUpstream(t *testing.T) {
	runSeeds(t, 90*time.Millisecond, func(s *simulation) {
		s.runFor(20 * time.Second)
		if limit := uint64(20*time.Second/pollInterval) + 20*uint64(len(s.upstreams)); s.pollCount > limit {
			s.t.Errorf("%d polls, expected at most %d", s.pollCount, limit)
		}
		s.isOutage = true // Every upstream is then equally stale.
		s.runFor(s.drawDuration(10 * time.Second))
		s.isOutage = false
		s.runFor(10 * time.Second)
		if s.sessionCount != 1 || s.current != s.upstreams[0] {
			s.t.Errorf("%d sessions, the last with %s, expected one with the first", s.sessionCount, s.current.id)
		}
	})
}

func TestFollowerRecoversFromAnySequenceOfFaults(t *testing.T) {
	runSeeds(t, 150*time.Millisecond, func(s *simulation) {
		for range 30 {
			s.injectFault(s.upstreams[s.random.IntN(len(s.upstreams))], fault(s.random.IntN(int(faultCount))))
			s.runFor(s.drawDuration(3 * time.Second))
		}
		for _, u := range s.upstreams {
			u.fault = healthy
		}
		s.runFor(firstPollTimeout + 3*time.Second)
		if lag := s.runFor(returnDelay<<maxDoublingCount + 2*standbyPollInterval); lag > 1500*time.Millisecond {
			s.t.Errorf("the follower was %v behind healthy upstreams", lag)
		}
		if staleness := s.now - s.core.GetAsOf(); staleness > 1500*time.Millisecond || s.current != s.upstreams[0] {
			s.t.Errorf("staleness %v at %s, expected a fresh follower of the first upstream", staleness, s.current.id)
		}
	})
}

func TestPositionOfAnotherChainConfirmsNothing(t *testing.T) {
	for name, reported := range map[string]block.Position{
		"shorter log": buildPosition(7), "other hash": {History: 1, Sequence: 10, Index: 10, Hash: block.Hash{1}},
	} {
		core, observed := NewCore(func(block.Position) bool { return false }), Observation{Head: buildPosition(10)}
		core.SetCandidates([]Candidate{{ID: "upstream"}})
		core.Tick(time.Second, observed)
		core.HandlePoll(time.Second, "upstream", time.Second, Status{}, errSimulated)
		core.Tick(2*time.Second, observed)
		status := Status{Head: reported, Staleness: new(time.Duration)}
		core.HandlePoll(2*time.Second, "upstream", 2*time.Second, status, nil)
		if actions := core.Tick(2*time.Second, observed); !actions.MustCheckLeader || core.GetAsOf() != unknownTime {
			t.Errorf("%s: actions = %+v and asOf = %v, expected a check and no bound", name, actions, core.GetAsOf())
		}
	}
}

func TestFailingUpstreamIsPolledLessOften(t *testing.T) {
	for err, interval := range map[error]time.Duration{
		errSimulated: maxFailedPollInterval, errcode.New(errcode.Unauthenticated, "revoked"): maxRefusedPollInterval,
	} {
		core, pollCount := NewCore(nil), 0
		core.SetCandidates([]Candidate{{ID: "upstream"}})
		for now := time.Duration(0); now < 100*interval; now += simulationStep {
			for _, poll := range core.Tick(now, Observation{}).Polls {
				core.HandlePoll(now, poll.ID, now, Status{}, err)
				pollCount++
			}
		}
		if pollCount < 100 || pollCount > 110 {
			t.Errorf("%d polls in %v after %v, expected about 100", pollCount, 100*interval, err)
		}
	}
}

// A stream on a congested link still delivers statuses from when its upstream was stale.
func TestOldStatusInTheStreamMovesAFollowerOnlyToAnotherNode(t *testing.T) {
	for polledName, expectedSessionCount := range map[string]int{"streaming": 1, "other": 2} {
		core, sessionCount := NewCore(func(block.Position) bool { return true }), 0
		core.SetCandidates([]Candidate{{ID: "balancer"}})
		for now := simulationStart; now < simulationStart+10*time.Second; now += simulationStep {
			actions := core.Tick(now, Observation{Head: buildPosition(1)})
			for _, poll := range actions.Polls {
				fresh := Status{Name: polledName, Head: buildPosition(100), Staleness: new(100 * time.Millisecond)}
				core.HandlePoll(now+time.Millisecond, poll.ID, now, fresh, nil)
			}
			if actions.Connect == "" {
				continue
			} else if sessionCount++; sessionCount == 1 {
				stale := Status{Name: "streaming", Head: buildPosition(1), Staleness: new(5 * time.Second)}
				core.HandleStreamStatus(stale)
			}
		}
		if sessionCount != expectedSessionCount {
			t.Errorf("%d sessions while %q answers the polls, expected %d", sessionCount, polledName,
				expectedSessionCount)
		}
	}
}

func TestDistantFollowerGivesANewStreamTimeToStart(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		20 * time.Millisecond: slowWindow, 200 * time.Millisecond: 4 * time.Second,
	} {
		core := NewCore(func(block.Position) bool { return true })
		core.SetCandidates([]Candidate{{ID: "first"}, {ID: "second", Rank: 1}})
		var connectedAt []time.Duration
		for now := simulationStart; len(connectedAt) < 2 && now < 2*simulationStart; now += simulationStep {
			actions := core.Tick(now, Observation{Head: buildPosition(1)})
			for _, poll := range actions.Polls {
				fresh := Status{Name: poll.ID, Head: buildPosition(100), Staleness: new(100 * time.Millisecond)}
				core.HandlePoll(now+roundTrip, poll.ID, now, fresh, nil)
			}
			if actions.Connect != "" {
				connectedAt = append(connectedAt, now)
			}
		}
		if len(connectedAt) < 2 || (connectedAt[1]-connectedAt[0]-expected).Abs() > pollInterval {
			t.Errorf("sessions at %v with a round trip of %v, expected two %v apart", connectedAt, roundTrip, expected)
		}
	}
}
