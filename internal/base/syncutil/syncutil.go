// Package syncutil holds small concurrency helpers that the standard library lacks.
package syncutil

import (
	"context"
	"time"
)

// Sleep waits for duration or the end of ctx. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		Wait(ctx, time.After(duration))
	}
	return ctx.Err() == nil
}

// Wait receives from events, or returns false if ctx ends first.
func Wait[T any](ctx context.Context, events <-chan T) bool {
	select {
	case <-events:
		return true
	case <-ctx.Done():
		return false
	}
}

// tickOrigin differs among processes, so that the nodes of a host or a fleet do not tick together.
var tickOrigin = time.Now()

// GetTickDelay returns the time until the next multiple of interval, which is above 0 and at most interval. The
// periodic tasks of a process that use it wake together. Waking the process costs far more than most of them do.
func GetTickDelay(interval time.Duration) time.Duration {
	// In virtual time, the origin lies in the future.
	return interval - (time.Since(tickOrigin)%interval+interval)%interval
}

// Repeat calls task at once, then at each multiple of interval and after each of events, which may be nil, until
// ctx ends. An event postpones the next call by interval, so frequent events spare the process the timer's wake-ups.
func Repeat(ctx context.Context, interval time.Duration, events <-chan struct{}, task func()) {
	for timer := time.NewTimer(GetTickDelay(interval)); ; {
		task()
		select {
		case <-timer.C:
			timer.Reset(GetTickDelay(interval))
		case <-events:
			timer.Reset(interval)
		case <-ctx.Done():
			return
		}
	}
}

// Notify wakes the receiver of signals, which must have a capacity of 1. It never
// blocks: notifications that have not been received yet coalesce.
func Notify(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// StartCall runs call in a goroutine. waitForReturn returns nil once call has returned, or the
// error of ctx if that ends first, in which case call keeps running.
func StartCall(call func()) (waitForReturn func(ctx context.Context) error) {
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		call()
	}()
	return func(ctx context.Context) error {
		select {
		case <-returned:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
