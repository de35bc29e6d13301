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
	// throttledBytesPerSecond is how much a node forwards for a token whose writes
	// fail from overload. Forwarded writes share the leader's link with Raft.
	throttledBytesPerSecond = 64 << 10
	// maxThrottleDuration is about the backlog at which the leader starts to refuse
	// writes, so the log is rarely idle meanwhile.
	maxThrottleDuration = 400 * time.Millisecond
	// maxUnthrottledSize is the largest write that is forwarded although its keys are locked.
	maxUnthrottledSize = 4 << 10
)

// isThrottlingNeeded reports whether the leader's answer to a write of size bytes
// throttles its token. Locked keys must not get the token's other small writes refused.
func isThrottlingNeeded(err error, size int) bool {
	if errcode.Of(err) != errcode.Overloaded {
		return false
	}
	return size > maxUnthrottledSize || *errcode.From(err) != *txn.ErrKeysLocked
}

// throttle refuses writes before they are forwarded, so that an overload does not
// congest the path to the leader. It is safe for concurrent use.
type throttle struct {
	mutex sync.Mutex
	// Adding a key to refusals removes the expired entries.
	refusals map[throttleKey]refusal
}

// throttleKey includes the leader, whose successor has no backlog.
type throttleKey struct {
	leader netip.AddrPort
	token  string
}

type refusal struct {
	err       error
	expiresAt time.Time
	// minSize exempts much smaller requests, for which the leader may have room.
	minSize int
}

// checkRequest returns an error if sender may not forward size bytes now.
func (t *throttle) checkRequest(sender throttleKey, size int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last, found := t.refusals[sender]; found && size >= last.minSize && time.Now().Before(last.expiresAt) {
		return last.err
	}
	return nil
}

// chargeRequest refuses the requests of sender with err for as long as size bytes
// take at throttledBytesPerSecond.
func (t *throttle) chargeRequest(sender throttleKey, size int, err error) {
	now, duration := time.Now(), time.Duration(size)*time.Second/throttledBytesPerSecond
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last, found := t.refusals[sender]; found {
		duration += max(last.expiresAt.Sub(now), 0)
	} else if t.refusals == nil {
		t.refusals = map[throttleKey]refusal{}
	} else {
		maps.DeleteFunc(t.refusals, func(_ throttleKey, old refusal) bool { return old.expiresAt.Before(now) })
	}
	t.refusals[sender] = refusal{err: err, expiresAt: now.Add(min(duration, maxThrottleDuration)), minSize: size / 2}
}
