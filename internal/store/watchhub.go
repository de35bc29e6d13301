package store

import (
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/kv"
)

// watchHub lets watchers sleep through the blocks that do not concern them. One
// goroutine, which exists only while some watcher waits, matches each block
// against all of them in time proportional to the block's size.
type watchHub struct {
	mutex     sync.Mutex
	isRunning bool
	// Invariant: no block after a waiter's position, up to this one, concerns it.
	position block.Position
	// waiters groups the waiters by the length, then the bytes, of their prefix.
	waiters map[int]map[string]map[*waiter]struct{}
}

type waiter struct {
	keys   kv.Range
	prefix string // Every key in keys starts with it.
	// position is the last block that the watcher need not read. It is final once
	// woken is closed.
	position block.Position
	woken    chan struct{}
}

// waitForChange blocks until a block after position may change keys, for at most
// progressInterval. It returns the last block that certainly does not.
func (g *generation) waitForChange(ctx context.Context, keys kv.Range, position block.Position) block.Position {
	length := 0
	for length < min(len(keys.Start), len(keys.End)) && keys.Start[length] == keys.End[length] {
		length++
	}
	w := &waiter{keys: keys, prefix: string(keys.Start[:length]), position: position, woken: make(chan struct{})}
	if !g.addWaiter(w) {
		return position
	}
	select {
	case <-w.woken:
		return w.position
	case <-time.After(progressInterval):
	case <-ctx.Done():
	case <-g.closed:
	}
	g.hub.mutex.Lock()
	defer g.hub.mutex.Unlock()
	g.hub.wakeWaiter(w)
	return w.position
}

// addWaiter returns false if the hub has already passed blocks that w has not read.
func (g *generation) addWaiter(w *waiter) bool {
	h := &g.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isRunning {
		h.isRunning, h.position, h.waiters = true, w.position, map[int]map[string]map[*waiter]struct{}{}
		go g.dispatchBlocks(w.position.Sequence + 1)
	}
	if w.position.Sequence < h.position.Sequence {
		return false
	}
	if h.waiters[len(w.prefix)] == nil {
		h.waiters[len(w.prefix)] = map[string]map[*waiter]struct{}{}
	}
	groups := h.waiters[len(w.prefix)]
	if groups[w.prefix] == nil {
		groups[w.prefix] = map[*waiter]struct{}{}
	}
	groups[w.prefix][w] = struct{}{}
	return true
}

// dispatchBlocks wakes waiters for the blocks from sequence on, until none waits.
func (g *generation) dispatchBlocks(sequence uint64) {
	for ; ; sequence++ {
		for view := g.view.Load(); view.position.Sequence < sequence; view = g.view.Load() {
			select {
			case <-view.replaced:
			case <-g.closed:
				return
			}
		}
		if hasWaiters := g.hub.dispatchBlock(g.loadBlock(sequence)); !hasWaiters {
			return
		}
	}
}

func (h *watchHub) dispatchBlock(next *decodedBlock, loadError error) (hasWaiters bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if loadError != nil {
		h.wakeOverlapping(kv.Range{}) // Each watcher meets the error itself.
	} else {
		for i := range next.Transactions {
			h.dispatchTransaction(&next.Transactions[i])
		}
		h.position = next.position
	}
	h.isRunning = len(h.waiters) > 0
	return h.isRunning
}

func (h *watchHub) dispatchTransaction(transaction *block.Transaction) {
	if transaction.Staged != nil {
		h.wakeOverlapping(kv.Range{})
	}
	for i := range transaction.Ops {
		switch op := &transaction.Ops[i]; {
		case op.Space != kv.User:
		case op.Kind == kv.DeleteRange:
			h.wakeOverlapping(op.Range())
		default:
			h.wakeContaining(op.Key)
		}
	}
}

func (h *watchHub) wakeContaining(key []byte) {
	for length, groups := range h.waiters {
		for w := range groups[string(key[:min(length, len(key))])] {
			if w.keys.Contains(key) {
				h.wakeWaiter(w)
			}
		}
	}
}

func (h *watchHub) wakeOverlapping(keys kv.Range) {
	for _, groups := range h.waiters {
		for _, group := range groups {
			for w := range group {
				if w.keys.Overlaps(keys) || keys.Covers(w.keys) {
					h.wakeWaiter(w)
				}
			}
		}
	}
}

// wakeWaiter removes and wakes w, unless that has happened already.
func (h *watchHub) wakeWaiter(w *waiter) {
	groups := h.waiters[len(w.prefix)]
	if _, isWaiting := groups[w.prefix][w]; !isWaiting {
		return
	}
	if delete(groups[w.prefix], w); len(groups[w.prefix]) == 0 {
		delete(groups, w.prefix)
	}
	if len(groups) == 0 {
		delete(h.waiters, len(w.prefix))
	}
	if h.position.Sequence > w.position.Sequence {
		w.position = h.position
	}
	close(w.woken)
}
