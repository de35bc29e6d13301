// Package simnet is a deterministic discrete-event simulation of a datagram
// network. The same seed and the same calls give the same run. Nothing in it is
// safe for concurrent use.
package simnet

import (
	"container/heap"
	"time"
)

type event struct {
	time time.Duration
	// order breaks ties by the order of scheduling.
	order uint64
	run   func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || (h[i].time == h[j].time && h[i].order < h[j].order)
}

// Push and Pop pass no values, which would be allocated. The Scheduler appends
// before heap.Push and reads the root before heap.Pop.
func (h *eventHeap) Push(any) {}
func (h *eventHeap) Pop() any {
	(*h)[len(*h)-1] = event{}
	*h = (*h)[:len(*h)-1]
	return nil
}

// Scheduler runs functions in virtual time. The zero value starts at time zero.
type Scheduler struct {
	now       time.Duration
	events    eventHeap
	nextOrder uint64
}

// Now returns the virtual time.
func (s *Scheduler) Now() time.Duration { return s.now }

// ScheduleAt runs run at the given time, or as soon as possible if that has passed.
func (s *Scheduler) ScheduleAt(at time.Duration, run func()) {
	s.nextOrder++
	s.events = append(s.events, event{max(at, s.now), s.nextOrder, run})
	heap.Push(&s.events, nil)
}

// ScheduleAfter runs run after delay.
func (s *Scheduler) ScheduleAfter(delay time.Duration, run func()) { s.ScheduleAt(s.now+delay, run) }

// ScheduleEvery runs run after each interval, without end.
func (s *Scheduler) ScheduleEvery(interval time.Duration, run func()) {
	s.ScheduleAfter(interval, func() {
		run()
		s.ScheduleEvery(interval, run)
	})
}

// RunFor runs the events of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := s.events[0]
		heap.Pop(&s.events)
		s.now = next.time
		next.run()
	}
	s.now = end
}

// RunUntil runs events until isDone, which it checks every 10 ms, or for timeout.
// It returns the last result of isDone.
func (s *Scheduler) RunUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); s.RunFor(10 * time.Millisecond) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}
