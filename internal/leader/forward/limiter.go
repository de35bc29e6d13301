package forward

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// callOverhead approximates the bytes that a call takes beyond its request.
	callOverhead = 128

	// throttledBytesPerSecond is how much a node forwards for a token whose writes are
	// refused or queue. Forwarded writes share the leader's link with Raft.
	throttledBytesPerSecond = 64 << 10
	// maxThrottleDuration is about the backlog at which the leader starts to refuse
	// writes, so the log is rarely idle meanwhile.
	maxThrottleDuration = 400 * time.Millisecond
	// maxUnthrottledSize is the largest write whose locked keys do not throttle its token.
	maxUnthrottledSize = 4 << 10

	// maxOverdueSize keeps a few expensive requests from counting as a queue.
	maxOverdueSize = 32 << 10
	// A larger request is not part of the queue, because the leader may stage it for long.
	maxQueuedSize = 64 << 10
	// Queueing may take 1/queueingDivisor of the slack in a timeout. The delay is
	// known only for earlier writes, and under congestion it grows several times.
	queueingDivisor = 5

	// minWindowSize exceeds the concurrency of most clients, which a window therefore never refuses.
	minWindowSize = 16
	// windowLifetime is how long a window outlasts the last timeout or refusal.
	windowLifetime = 2 * time.Second
	// A commit is late if queueing took over 1/lateDivisor of the slack in its timeout.
	lateDivisor = 3
	// lateGrowth is what a late commit adds to a window. Any other adds 1, which doubles the
	// window in each round trip. journal/promise-check.md compares other values.
	lateGrowth = 0.25
)

var errCongested = errcode.New(errcode.Overloaded,
	"the leader answers this node's writes too slowly for the request's timeout; retry later")

// limiter refuses most of the writes that the leader would refuse or answer too late, because
// only an unsent write has a certain outcome. It limits a token's bytes while the leader refuses
// them or writes queue, which protects the leader's link. After a timeout it also limits the token's
// writes in flight, which protects the leader's CPU. It is safe for concurrent use.
type limiter struct {
	mutex sync.Mutex
	// The remaining fields describe leader, whose successor has no backlog.
	leader  netip.AddrPort
	senders map[string]*sender
	// queue holds, oldest first, the calls that started after every call that has ended.
	// One that was overtaken is slow for a reason of its own.
	queue []limitedCall
	// minCommitDuration is that of the fastest write, or 0 before the first.
	minCommitDuration time.Duration
}

// sender holds the limits of one token.
type sender struct {
	inFlightCount int
	// windowSize limits inFlightCount until windowEnd.
	windowSize float64
	windowEnd  time.Time
	// Until throttleEnd, refusal answers each write of at least minRefusedSize. The leader
	// may have room for a much smaller one.
	throttleEnd    time.Time
	refusal        error
	minRefusedSize int
	// backoff is the least duration of the next throttle. It doubles with each round of refusals and halves
	// with each commit, so that what all nodes forward together stays near what the leader admits.
	backoff time.Duration
	// backoffAt is when backoff last doubled.
	backoffAt time.Time
}

type limitedCall struct {
	token  string
	sender *sender
	size   int
	// deadline is zero if the call has none.
	startTime, deadline time.Time
}

// startWrite returns an error if request may not be forwarded now. Otherwise call finishWrite.
func (l *limiter) startWrite(leader netip.AddrPort, request *txn.Request, deadline time.Time) (limitedCall, error) {
	call := limitedCall{token: request.Token, size: request.Size() + callOverhead, deadline: deadline}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if l.leader != leader || l.senders == nil {
		l.leader, l.senders, l.queue, l.minCommitDuration = leader, map[string]*sender{}, nil, 0
	}
	s := l.senders[call.token]
	switch {
	case s == nil:
		maps.DeleteFunc(l.senders, func(_ string, other *sender) bool {
			return other.inFlightCount == 0 && !now.Before(other.throttleEnd)
		})
		s = &sender{}
		l.senders[call.token] = s
	case now.Before(s.throttleEnd) && call.size >= s.minRefusedSize:
		return call, s.refusal
	case now.Before(s.windowEnd) && float64(s.inFlightCount) >= s.windowSize:
		s.windowEnd = now.Add(windowLifetime)
		return call, errCongested
	}
	s.inFlightCount++
	call.sender, call.startTime = s, now
	if l.isQueueTooLong(call) {
		s.throttleWrites(now, call.size, errCongested)
	}
	if call.size <= maxQueuedSize {
		l.queue = append(l.queue, call)
	}
	return call, nil
}

// isQueueTooLong reports whether the calls before call are so late that it risks missing its deadline.
func (l *limiter) isQueueTooLong(call limitedCall) bool {
	if call.deadline.IsZero() {
		return false
	}
	slack := call.deadline.Sub(call.startTime) - l.minCommitDuration
	overdueBefore, size := call.startTime.Add(-l.minCommitDuration-slack/queueingDivisor), 0
	for i := 0; i < len(l.queue) && size <= maxOverdueSize && l.queue[i].startTime.Before(overdueBefore); i++ {
		size += l.queue[i].size
	}
	return size > maxOverdueSize
}

// finishWrite adapts the limits to the leader's answer to call.
func (l *limiter) finishWrite(call limitedCall, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, s := time.Now(), call.sender
	if l.senders[call.token] != s {
		return // The leader has changed.
	}
	for len(l.queue) > 0 && !l.queue[0].startTime.After(call.startTime) {
		l.queue = l.queue[1:]
	}
	if duration := now.Sub(call.startTime); err == nil && (l.minCommitDuration == 0 || duration < l.minCommitDuration) {
		l.minCommitDuration = duration
	}
	s.inFlightCount--
	s.resizeWindow(now, call.startTime.Add(l.minCommitDuration), call.deadline, err == nil)
	if errcode.Of(err) == errcode.Overloaded &&
		(call.size > maxUnthrottledSize || *errcode.From(err) != *txn.ErrKeysLocked) {
		s.throttleWrites(now, call.size, err)
		if !call.startTime.Before(s.backoffAt) {
			s.backoff, s.backoffAt = s.throttleEnd.Sub(now)*2, now
		}
	} else if err == nil {
		s.backoff /= 2
	}
}

// throttleWrites refuses writes with refusal for as long as size bytes take at throttledBytesPerSecond,
// and for s.backoff at least.
func (s *sender) throttleWrites(now time.Time, size int, refusal error) {
	duration := time.Duration(size)*time.Second/throttledBytesPerSecond + max(s.throttleEnd.Sub(now), 0)
	s.throttleEnd = now.Add(min(max(duration, s.backoff), maxThrottleDuration))
	s.refusal, s.minRefusedSize = refusal, size/2
}

// resizeWindow takes a write that could have committed at earliestTime without a queue.
func (s *sender) resizeWindow(now, earliestTime, deadline time.Time, hasCommitted bool) {
	switch hasDeadline := !deadline.IsZero(); {
	case s.inFlightCount == 0:
		s.windowEnd = time.Time{}
	case hasCommitted && hasDeadline && now.Sub(earliestTime) > deadline.Sub(earliestTime)/lateDivisor:
		s.windowSize += lateGrowth
	case hasCommitted:
		s.windowSize++
	case hasDeadline && !now.Before(deadline):
		size := float64(s.inFlightCount)
		if now.Before(s.windowEnd) {
			size = min(size, s.windowSize-1)
		}
		s.windowSize, s.windowEnd = max(size, minWindowSize), now.Add(windowLifetime)
	}
}
