package service

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// errReadEnded reaches a client only if the node ended the request, or the request had a deadline.
var errReadEnded = errcode.New(errcode.Overloaded, "the request ended before its scan; retry later")

// minScanDuration is how long a read's scans run even if its context has ended. net/http also ends that of a client
// which has only shut down its sending side, and still expects the response. Tests change it.
var minScanDuration = time.Second

// scanPacer runs all scans of one Read as a timeslice.Task, so that they cannot starve replication, and end with
// their caller. It is a store.Pacer, because the work of a read is in the keys that it visits, not in its result:
// a rollout can hide 300,000 keys before the first one that a scan returns.
type scanPacer struct {
	// mutex guards task, because kv.ScanAhead scans on a second goroutine.
	mutex    sync.Mutex
	task     timeslice.Task
	hasEnded atomic.Bool
	// ctx, unless nil, becomes that of task at endableTime.
	ctx         context.Context
	endableTime time.Time
}

// Step implements store.Pacer.
func (p *scanPacer) Step(size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx != nil && time.Until(p.endableTime) <= 0 {
		p.task.Context, p.ctx = p.ctx, nil
	}
	if p.task.Step(size); p.task.Err() != nil {
		p.hasEnded.Store(true)
	}
}

// Err implements store.Pacer.
func (p *scanPacer) Err() error {
	if p.hasEnded.Load() {
		return errReadEnded
	}
	return nil
}

// finishSlice frees the slot without waiting for its timeout. p may be nil.
func (p *scanPacer) finishSlice() {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.task.Finish()
	}
}

// paceScans makes every later scan of r.view take turns, and end with the context of OpenRead. Each method that may
// visit many keys must call it first. OpenRead does not, because a lookup must not allocate.
func (r *Read) paceScans() *scanPacer {
	if r.pacer == nil {
		r.pacer = &scanPacer{ctx: r.ctx, endableTime: time.Now().Add(minScanDuration)}
		if r.caller != nil {
			r.pacer.task.Owner = r.caller.Name()
		}
		r.view = r.view.WithPacer(r.pacer)
	}
	return r.pacer
}

// ExtendScans restarts the minScanDuration of r, after its client has accepted a part of the response. A client that
// reads has not left, and the next write to one that has left fails.
func (r *Read) ExtendScans() {
	if p := r.pacer; p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.ctx, p.task.Context, p.endableTime = r.ctx, nil, time.Now().Add(minScanDuration)
	}
}

// SetScanContext makes the scans of r end with ctx, instead of the context of OpenRead. It must precede them.
func (r *Read) SetScanContext(ctx context.Context) { r.ctx = ctx }
