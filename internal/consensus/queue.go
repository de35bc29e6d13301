package consensus

import (
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// signal wakes one goroutine. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	syncutil.Notify(s)
}

// wait returns true after a notification or a tick, and false once ctx is done.
func (s signal) wait(ctx context.Context, ticks <-chan time.Time) bool {
	select {
	case <-ctx.Done():
	case <-s:
	case <-ticks:
	}
	return ctx.Err() == nil
}

// workQueue passes batches to one consumer and never blocks its producer, which
// must bound it.
type workQueue[T any] struct {
	signal signal
	mutex  sync.Mutex
	items  []T
}

func newWorkQueue[T any]() *workQueue[T] { return &workQueue[T]{signal: newSignal()} }

func (q *workQueue[T]) pushItems(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, items...)
	q.signal.notify()
}

func (q *workQueue[T]) takeItems() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}
