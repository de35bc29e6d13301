package watch

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// MaxMatchCount bounds the memory of a subscription to 2 KiB. A watcher that is more
// matches behind reads every block.
const MaxMatchCount = 128

// Hub spares watchers the blocks that do not concern them, whether they wait or
// lag. One goroutine, which exists only while there are subscriptions, matches each
// block against all of them in time proportional to the block's size.
type Hub struct {
	log Log
	// verdicts has its own mutex.
	verdicts verdictCache
	// isRunning changes only under mutex.
	isRunning atomic.Bool
	// mutex also guards the variable fields of each subscription.
	mutex sync.Mutex
	// position is the last block that was matched.
	position block.Position
	// fullyMatched equals position once the block after it has matched every subscription.
	fullyMatched block.Position
	// subscriptions and ranges hold the same subscriptions.
	subscriptions map[rangeID]*subscription
	ranges        *rangeNode
	// Each waiter wakes the next once it runs. Waking 10,000 at once would put replication
	// behind all of them in Go's run queue. wokenCount waiters have been woken and have not
	// run. Invariant: wakeQueue is empty if wokenCount is below maxWokenCount.
	wakeQueue                 []waiter
	wokenCount, maxWokenCount int
}

// NewHub returns the hub of log. It does not use log until a watcher subscribes.
func NewHub(log Log) *Hub { return &Hub{log: log} }

// IsRunning reports whether the hub loads every new block. It does not block.
func (h *Hub) IsRunning() bool { return h.isRunning.Load() }

// HubStats describes a Hub at one moment.
type HubStats struct {
	// RangeCount counts the distinct watched ranges.
	RangeCount int
	// SleepingCount watchers wait for a match. WakingCount have one, and have not run yet.
	SleepingCount, WakingCount int
}

// GetStats takes time proportional to the number of ranges.
func (h *Hub) GetStats() HubStats {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stats := HubStats{WakingCount: len(h.wakeQueue) + h.wokenCount}
	for _, s := range h.subscriptions {
		stats.RangeCount++
		stats.SleepingCount += len(s.waiters)
	}
	return stats
}

type rangeID struct{ start, end string }

// subscription is shared by the watchers of one range.
type subscription struct {
	hub  *Hub
	id   rangeID
	keys kv.Range

	watcherCount int
	// Invariant: matches lists, in order, every block after startSequence and up to
	// hub.position that may change keys.
	startSequence uint64
	matches       []blockMatch
	waiters       map[waiter]struct{}
}

// waiter is closed to wake one call of waitForMatch.
type waiter chan struct{}

// blockMatch is a block's sequence and the index of its predecessor.
type blockMatch struct{ sequence, previousIndex uint64 }

// addWatcher returns the subscription of keys, which it retains. The caller must call removeWatcher.
func (h *Hub) addWatcher(keys kv.Range) *subscription {
	id := rangeID{string(keys.Start), string(keys.End)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isRunning.Swap(true) {
		h.subscriptions = map[rangeID]*subscription{}
		h.position, _ = h.log.GetHead()
		h.maxWokenCount = max(1, runtime.GOMAXPROCS(0)/2) // The other processors stay free for apply and reads.
		go h.runMatcher()
	}
	s := h.subscriptions[id]
	if s == nil {
		s = &subscription{
			hub: h, id: id, keys: keys, startSequence: h.position.Sequence, waiters: map[waiter]struct{}{},
		}
		h.subscriptions[id], h.ranges = s, h.ranges.insertSubscription(s)
	}
	s.watcherCount++
	return s
}

func (s *subscription) removeWatcher() {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.watcherCount--
	if s.watcherCount > 0 {
		return
	}
	delete(s.hub.subscriptions, s.id)
	s.hub.ranges = s.hub.ranges.deleteRange(s.keys)
}

// skipBlocks advances position past the blocks that certainly do not change s.keys.
// It returns false if position is older than the matches.
func (s *subscription) skipBlocks(position *block.Position) (isCovered bool) {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.hub.matchNewBlocks() // The hub's goroutine may be queued behind thousands of watchers.
	switch i := s.findNextMatch(position.Sequence); {
	case position.Sequence < s.startSequence:
		return false
	case i < len(s.matches):
		position.Sequence, position.Index = s.matches[i].sequence-1, max(position.Index, s.matches[i].previousIndex)
	case position.Sequence < s.hub.position.Sequence:
		*position = s.hub.position
	}
	return true
}

func (s *subscription) findNextMatch(sequence uint64) int {
	return sort.Search(len(s.matches), func(i int) bool { return s.matches[i].sequence > sequence })
}

// waitForMatch blocks until a block after sequence may change s.keys, for at most
// progressInterval, or until closed is.
func (s *subscription) waitForMatch(ctx context.Context, sequence uint64, closed <-chan struct{}) {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if sequence < s.startSequence || s.findNextMatch(sequence) < len(s.matches) {
		return
	}
	w := make(waiter)
	s.waiters[w] = struct{}{}
	h.mutex.Unlock()
	select {
	case <-w:
	case <-time.After(progressInterval):
	case <-ctx.Done():
	case <-closed:
	}
	h.mutex.Lock()
	if _, isUnmatched := s.waiters[w]; isUnmatched {
		delete(s.waiters, w)
		return
	}
	h.mutex.Unlock()
	<-w // Under overload every timeout expires, and must not let w overtake wakeQueue.
	h.mutex.Lock()
	h.wokenCount--
	h.wakeQueuedWaiters()
}

// addMatch records the block after hub.position, once.
func (s *subscription) addMatch() {
	added := blockMatch{s.hub.position.Sequence + 1, s.hub.position.Index}
	if len(s.matches) > 0 && s.matches[len(s.matches)-1] == added {
		return
	}
	if len(s.matches) == MaxMatchCount {
		s.startSequence = s.matches[0].sequence
		s.matches = slices.Delete(s.matches, 0, 1)
	}
	s.matches = append(s.matches, added)
	s.wakeWatchers()
}

func (s *subscription) wakeWatchers() {
	h := s.hub
	h.wakeQueue = slices.AppendSeq(h.wakeQueue, maps.Keys(s.waiters))
	clear(s.waiters)
	h.wakeQueuedWaiters()
}

func (h *Hub) wakeQueuedWaiters() {
	for ; h.wokenCount < h.maxWokenCount && len(h.wakeQueue) > 0; h.wakeQueue = h.wakeQueue[1:] {
		h.wokenCount++
		close(h.wakeQueue[0])
	}
}

// runMatcher matches each new block, until no subscription is left.
func (h *Hub) runMatcher() {
	for {
		h.mutex.Lock()
		var replaced <-chan struct{}
		err := syncutil.CatchPanic(func() error {
			replaced = h.matchNewBlocks()
			return nil
		})
		isRunning := len(h.subscriptions) > 0
		h.isRunning.Store(isRunning)
		h.mutex.Unlock()
		if !isRunning {
			return
		} else if err != nil { // Each watcher meets the same panic in skipBlocks, and ends.
			time.Sleep(progressInterval)
			continue
		}
		select {
		case <-replaced:
		case <-h.log.Closed():
			return
		}
	}
}

// matchNewBlocks matches the blocks up to the head, and returns the channel that the
// next block closes. The caller holds h.mutex.
func (h *Hub) matchNewBlocks() <-chan struct{} {
	head, replaced := h.log.GetHead()
	for h.position.Sequence < head.Sequence {
		next, err := h.log.LoadBlock(h.position.Sequence + 1)
		if err != nil {
			h.restartAt(head) // Each watcher meets the error itself.
			break
		}
		for i := range next.Transactions {
			h.dispatchTransaction(&next.Transactions[i])
		}
		h.position = next.Position
	}
	return replaced
}

// restartAt leaves the blocks up to position for the watchers to read.
func (h *Hub) restartAt(position block.Position) {
	h.position = position
	for _, s := range h.subscriptions {
		s.startSequence, s.matches = position.Sequence, nil
		s.wakeWatchers()
	}
}

func (h *Hub) dispatchTransaction(transaction *block.Transaction) {
	if transaction.Staged != nil {
		h.matchAll()
	}
	for i := range transaction.Ops {
		switch op := &transaction.Ops[i]; {
		case op.Space != kv.User && !transaction.Modifies: // Without an index it changes no site's state.
		case op.Space != kv.User:
			h.dispatchRecord(op)
		case op.Kind == kv.DeleteRange:
			h.ranges.visitMatches(op.Range().Overlaps, (*subscription).addMatch)
		default:
			h.ranges.visitMatches(func(keys kv.Range) bool { return keys.Contains(op.Key) }, (*subscription).addMatch)
		}
	}
}

// dispatchRecord matches an operation on kv.System that can change a site's state. Such operations are rare,
// except those on single entries, so the others wake every watcher to decide for itself.
func (h *Hub) dispatchRecord(op *kv.Op) {
	switch effect, userKey := overlay.ClassifyOp(op); effect {
	case overlay.NoEffect:
	case overlay.ChangesEntry:
		h.ranges.visitMatches(func(keys kv.Range) bool { return keys.Contains(userKey) }, (*subscription).addMatch)
	default:
		h.matchAll()
	}
}

// matchAll takes constant time after the first call for a block, which may change a thousand sites.
func (h *Hub) matchAll() {
	if h.fullyMatched != h.position {
		h.fullyMatched = h.position
		for _, s := range h.subscriptions {
			s.addMatch()
		}
	}
}
