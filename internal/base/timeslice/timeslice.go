// Package timeslice bounds the long reads that compete for the processor at once.
//
// Go's scheduler gives each runnable goroutine up to 10 ms. Behind 128 scans on one core, each hop of the transport,
// gossip, the store and Raft waited over a second, so a replica applied almost nothing and a leader was deposed. A long
// read therefore runs in slices, and waits for one of a few slots before each. The others sleep. Their owners take
// turns, so a token with thousands of reads delays that of another by one slice, and not by thousands.
//
// A read also waits for its client, often inside the callback of a scan. So that no adapter has to report that, a slot
// frees itself soon after its slice. A read that comes back later has lost it, and waits for another.
package timeslice

import (
	"cmp"
	"context"
	"runtime"
	"time"
)

const (
	// sliceDuration is also how long a read runs before it first needs a slot, so a short one never waits.
	sliceDuration = 500 * time.Microsecond
	// slotTTL is when a slot frees itself.
	slotTTL = 4 * sliceDuration
	// slotsPerCore keeps the cores busy while some slots belong to reads that wait for their clients.
	slotsPerCore = 2
	// A step costs as much as stepOverhead bytes, beside its own. The clock is read once for each clockReadSize.
	stepOverhead, clockReadSize = 256, 16 << 10
	// LargeValueSize is the size from which the read of one value is long.
	LargeValueSize = 128 << 10
)

// Task is one long read. The zero value is ready for use, by one goroutine, which must call Finish.
type Task struct {
	// Owner names the token. All tasks without one share a turn.
	Owner string
	// Context, unless nil, ends the wait for a slot. Err then tells the read to end.
	Context context.Context

	err           error
	unclockedSize int
	sliceStart    time.Time
	// expiry frees the slot of the current slice. It is nil without one.
	expiry *time.Timer
}

// Step follows the work on one record of size bytes. It waits for a slot if the slice has ended.
func (t *Task) Step(size int) {
	if t.unclockedSize += stepOverhead + size; t.unclockedSize >= clockReadSize {
		t.unclockedSize = 0
		t.Yield()
	}
}

// StartValue precedes the decoding of a value of size bytes, which cannot be divided into steps.
func (t *Task) StartValue(size int) {
	if size >= LargeValueSize {
		t.StartSlice()
	} else {
		t.Step(size)
	}
}

// Yield is Step for a large unit of work.
func (t *Task) Yield() {
	if t.sliceStart.IsZero() {
		t.sliceStart = time.Now()
	} else if time.Since(t.sliceStart) >= sliceDuration {
		t.StartSlice()
	}
}

// StartSlice waits for a slot at once, for a read that is known to be long.
func (t *Task) StartSlice() {
	t.Finish()
	if t.err = acquireSlot(cmp.Or(t.Context, context.Background()), t.Owner); t.err != nil {
		return
	}
	// Goroutines that the network has woken wait in the global run queue. The scheduler serves that only in each 61st
	// round while the local one has work, and reads that wake each other would keep it so.
	runtime.Gosched()
	t.sliceStart, t.expiry = time.Now(), time.AfterFunc(slotTTL, releaseSlot)
}

// Err returns the error of Context if that had ended at the start of a slice. A short read thus never fails.
func (t *Task) Err() error { return t.err }

// Finish frees the slot, if t has one.
func (t *Task) Finish() {
	if t.expiry != nil && t.expiry.Stop() {
		releaseSlot()
	}
	t.expiry = nil
}
