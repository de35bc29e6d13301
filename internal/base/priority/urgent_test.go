package priority

import (
	"testing"
	"time"
)

// simulatedWork is an urgentWork whose clock advances only when a test changes now.
type simulatedWork struct {
	urgentWork
	now time.Duration
}

func newSimulatedWork() *simulatedWork {
	w := &simulatedWork{now: time.Hour}
	w.readClock = func() time.Duration { return w.now }
	return w
}

// requireYieldCount calls yieldWhileOverdue, and onYield for each of its yields.
func (w *simulatedWork) requireYieldCount(t *testing.T, situation string, expected int, onYield func()) {
	t.Helper()
	actual := 0
	w.yieldProcessor = func() {
		if actual++; actual > maxYieldCount {
			t.Fatalf("%s: more than %d yields", situation, maxYieldCount)
		}
		onYield()
	}
	if w.yieldWhileOverdue(); actual != expected {
		t.Fatalf("%s: %d yields, expected %d", situation, actual, expected)
	}
}

func TestTimelyWorkCausesNoYield(t *testing.T) {
	w := newSimulatedWork()
	for range 100 {
		w.requireYieldCount(t, "no work", 0, func() {})
		w.beginWork()
		w.now += maxUrgentDuration
		w.requireYieldCount(t, "timely work", 0, func() {})
		w.endWork()
	}
}

func TestYieldsLastUntilOverlappingWorkHasEnded(t *testing.T) {
	w := newSimulatedWork()
	w.beginWork()
	w.now += maxUrgentDuration
	w.beginWork()
	w.now += time.Millisecond
	w.requireYieldCount(t, "two overdue tasks", 2, w.endWork)
}

func TestWorkCountsAsOverdueForTheHoldTime(t *testing.T) {
	w := newSimulatedWork()
	w.beginWork()
	w.now += 2 * maxUrgentDuration
	w.endWork()
	w.requireYieldCount(t, "no work", 0, func() {})
	w.now += overdueHoldTime - time.Millisecond
	w.beginWork()
	w.requireYieldCount(t, "new work within the hold time", 1, w.endWork)
	w.now += time.Millisecond
	w.beginWork()
	w.requireYieldCount(t, "new work after the hold time", 0, w.endWork)
}

// The work may wait for a disk that never answers, and reads must continue meanwhile.
func TestYieldsAreBoundedIfWorkNeverEnds(t *testing.T) {
	w := newSimulatedWork()
	w.beginWork()
	w.now += time.Minute
	w.requireYieldCount(t, "an idle core", maxYieldCount, func() {})
	w.requireYieldCount(t, "a core with a busy process", 2, func() { w.now += maxYieldDuration / 2 })
}

func TestYieldsTakeASmallShareOfALongOverload(t *testing.T) {
	const duration = 10 * time.Second
	w := newSimulatedWork()
	var yieldedTime time.Duration
	w.yieldProcessor = func() { w.now, yieldedTime = w.now+time.Millisecond, yieldedTime+time.Millisecond }
	for range 2 { // An idle period restores the budget, and no more.
		w.now, yieldedTime = w.now+time.Minute, 0
		w.beginWork()
		for end := w.now + duration; w.now < end; w.now += time.Millisecond {
			w.yieldWhileOverdue()
		}
		w.endWork()
		if expected := yieldBudget + duration/yieldTimeDivisor; (yieldedTime - expected).Abs() > maxYieldDuration {
			t.Fatalf("the yields took %v of %v, expected %v", yieldedTime, duration, expected)
		}
	}
}
