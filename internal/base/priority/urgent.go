package priority

import (
	"sync/atomic"
	"time"
)

// A thread that answers reads shares a full core equally with the threads that receive and apply the log. Its
// clients then keep their part of the core too, so the log waits; journal/last-replica.md has the measurements.
// An unprivileged thread cannot lower its priority for a while, so it yields instead. Unlike a wait, a yield
// returns at once if the urgent work is blocked on a disk or a peer, or runs on another core.
const (
	// maxUrgentDuration is about ten times what a block of the rated load takes on a free core.
	maxUrgentDuration = 10 * time.Millisecond
	// overdueHoldTime covers the next few blocks, which may already wait in a socket.
	overdueHoldTime = 250 * time.Millisecond
	// One call of YieldToOverdueWork ends after maxYieldCount yields, or the first one after maxYieldDuration.
	maxYieldCount, maxYieldDuration = 16, 20 * time.Millisecond
	// All yields together take at most yieldBudget plus one yieldTimeDivisor-th of the time. Without that bound,
	// reads fall further behind for as long as the core is overloaded, as in a publication.
	yieldBudget, yieldTimeDivisor = 400 * time.Millisecond, 8
)

// urgentWork describes the time in which any goroutine is between BeginUrgentWork and EndUrgentWork. Its
// fields are not updated together. A reader that sees a mix yields once too often or too seldom.
type urgentWork struct {
	readClock      func() time.Duration
	yieldProcessor func()
	activeCount    atomic.Int32
	// These are times of readClock. The whole yieldBudget is available from budgetRestoredAt.
	activeSince, overdueUntil, budgetRestoredAt atomic.Int64
}

var (
	startTime = time.Now()
	// processWork is global because the kernel schedules the threads of the process, whichever node they serve.
	processWork = urgentWork{
		readClock: func() time.Duration { return time.Since(startTime) }, yieldProcessor: yieldProcessor,
	}
)

// BeginUrgentWork marks the start of work that delays the live log. The caller must call EndUrgentWork.
func BeginUrgentWork() { processWork.beginWork() }

// EndUrgentWork ends the work of one call of BeginUrgentWork.
func EndUrgentWork() { processWork.endWork() }

// YieldToOverdueWork lets the other threads of the caller's core run first, if urgent work is in progress and
// has recently taken over maxUrgentDuration. It never blocks.
func YieldToOverdueWork() { processWork.yieldWhileOverdue() }

func (w *urgentWork) beginWork() {
	if w.activeCount.Add(1) == 1 {
		w.activeSince.Store(int64(w.readClock()))
	}
}

func (w *urgentWork) endWork() {
	if now := w.readClock(); w.exceedsMaxDuration(now) {
		w.overdueUntil.Store(int64(now + overdueHoldTime))
	}
	w.activeCount.Add(-1)
}

func (w *urgentWork) exceedsMaxDuration(now time.Duration) bool {
	return now-time.Duration(w.activeSince.Load()) > maxUrgentDuration
}

func (w *urgentWork) isOverdue(now time.Duration) bool {
	return w.activeCount.Load() > 0 && (w.exceedsMaxDuration(now) || int64(now) < w.overdueUntil.Load())
}

func (w *urgentWork) yieldWhileOverdue() {
	if w.activeCount.Load() == 0 {
		return
	}
	startedAt := w.readClock()
	restoredAt := max(time.Duration(w.budgetRestoredAt.Load()), startedAt)
	if restoredAt-startedAt >= yieldBudget*yieldTimeDivisor || !w.isOverdue(startedAt) {
		return
	}
	now := startedAt
	for count := 0; count < maxYieldCount && now-startedAt < maxYieldDuration && w.isOverdue(now); count++ {
		w.yieldProcessor()
		now = w.readClock()
	}
	w.budgetRestoredAt.Store(int64(restoredAt + (now-startedAt)*yieldTimeDivisor))
}
