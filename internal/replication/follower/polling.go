package follower

import (
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// An upstream's address may be a load balancer, which assigns each connection to a node. Polls reuse one connection,
// and a new stream needs a poll that has been answered. So a follower would stay for as long as that connection lasts
// with a node that is paused, stale, or takes its log from the follower, although the next connection would reach a
// current one. Two rules open another connection. Neither acts while polls bring current answers in time.

const (
	// A poll of the current upstream is hedged by another after hedgeDelay plus timeoutRoundTrips, which allows for one
	// retransmission. Further ones follow each pollInterval, until hedgeDuration after the last answer.
	hedgeDelay, hedgeDuration = 500 * time.Millisecond, 5 * time.Second
	// maxHedgeCount bounds the hedges since the last answer, unless the address is known to lead to several nodes. Each
	// opens a connection, and a paused node must accept those of all its followers when it resumes.
	maxHedgeCount = 6
	// A stale follower replaces a connection that brings no current answer each balancedRedialInterval, if the
	// address is known to lead to several nodes. The longer redialInterval applies otherwise, because every follower
	// is stale while the voters are down.
	balancedRedialInterval, redialInterval = 400 * time.Millisecond, 5 * time.Second
	// streamStartDelay lets a new stream take the connection that has just answered, before the next poll does.
	streamStartDelay = pollInterval / 4
)

// pendingPoll is a poll that was sent at askedAt, when the follower was at head.
type pendingPoll struct {
	askedAt time.Duration
	head    block.Position
}

// pollState is the polls of one upstream.
type pollState struct {
	// pending is in the order of askedAt. The next poll counts its interval from polledAt.
	pending  []pendingPoll
	polledAt time.Duration
	// answeredAt, answerDuration and nodeName describe the last successful poll. Unlike upstream.status, they outlast
	// a failure.
	answeredAt, answerDuration time.Duration
	nodeName                   string
	// isBalanced is set once the address has led to a second node, or back to the follower.
	isBalanced bool
	// isUseless is set if the last poll has failed, or has found a stale node.
	isUseless bool
	// redialedAt is the last Poll with NeedsNewConnection.
	redialedAt time.Duration
	// unansweredCount counts the polls that have begun since the last successful one.
	unansweredCount int
}

func newPollState() pollState {
	return pollState{polledAt: unknownTime, answeredAt: unknownTime, redialedAt: unknownTime}
}

func (p *pollState) isPolling() bool { return len(p.pending) > 0 }

func (p *pollState) beginPoll(now time.Duration, head block.Position, isRedial bool) {
	p.unansweredCount++
	if p.pending, p.polledAt = append(p.pending, pendingPoll{now, head}), now; isRedial {
		p.redialedAt = now
	}
}

// finishPoll reports whether the outcome counts. That of a poll which a later answer has overtaken does not.
func (p *pollState) finishPoll(
	now, askedAt time.Duration, status *Status, err error,
) (head block.Position, isLatest bool) {
	index := slices.IndexFunc(p.pending, func(poll pendingPoll) bool { return poll.askedAt == askedAt })
	if index < 0 {
		return block.Position{}, false
	}
	head, p.isUseless = p.pending[index].head, err != nil || !status.isFresh()
	if err != nil {
		p.pending = slices.Delete(p.pending, index, index+1)
		p.isBalanced = p.isBalanced || errors.Is(err, errUpstreamIsBelow) && p.nodeName != ""
		return head, true
	}
	p.pending = slices.Delete(p.pending, 0, index+1)
	p.isBalanced = p.isBalanced || p.nodeName != "" && p.nodeName != status.Name
	p.answeredAt, p.answerDuration, p.nodeName, p.unansweredCount = now, now-askedAt, status.Name, 0
	return head, true
}

// needsHedge reports whether to send a poll although one is pending.
func (p *pollState) needsHedge(now time.Duration) bool {
	isExhausted := !p.isBalanced && p.unansweredCount > maxHedgeCount
	if !p.isPolling() || now-p.answeredAt > hedgeDuration || isExhausted {
		return false
	}
	delay := hedgeDelay
	if len(p.pending) > 1 {
		delay = pollInterval
	}
	return now-p.pending[len(p.pending)-1].askedAt >= delay+timeoutRoundTrips*p.answerDuration
}

// needsOtherNode reports whether the next poll of a stale follower should take a new connection.
func (p *pollState) needsOtherNode(now time.Duration) bool {
	interval := redialInterval
	if p.isBalanced {
		interval = balancedRedialInterval
	}
	return p.isUseless && now-p.redialedAt >= interval
}

// yieldConnection delays the next poll, unless it is a hedge, by at least streamStartDelay.
func (p *pollState) yieldConnection(now time.Duration) {
	p.polledAt = max(p.polledAt, now-pollInterval+streamStartDelay)
}
