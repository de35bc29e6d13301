package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/store/delta"
)

const (
	// maintenanceInterval bounds the keys that a scan has to sort itself, about
	// 300 at the reference write rate.
	maintenanceInterval = 100 * time.Millisecond
	// maintenanceRetryDelay keeps a full disk from causing a busy loop.
	maintenanceRetryDelay = 2 * time.Second
	// scrubInterval also bounds the delay before a local repair.
	scrubInterval = time.Second
	// preloadInterval bounds how long an evicted page stays on disk if no checkpoint is written.
	preloadInterval = 2 * time.Minute
)

// Run preloads the base, writes checkpoints, trims the log, scrubs files and repairs what
// local files can repair, until ctx ends. It logs and retries failures, and returns nil.
func (s *Store) Run(ctx context.Context) error {
	var group sync.WaitGroup
	// startTask runs task after each interval, and when event, which may be nil, is notified.
	startTask := func(interval time.Duration, event chan struct{}, task func() error) {
		group.Go(func() {
			timer := time.NewTimer(interval)
			for ; ; timer.Reset(interval) {
				select {
				case <-ctx.Done():
					return
				case <-timer.C:
				case <-event:
				}
				g := s.generation.Load()
				if err := task(); err != nil && ctx.Err() == nil && !g.isClosed() {
					s.options.Logger.Error("store maintenance failed", "error", err)
					syncutil.Sleep(ctx, maintenanceRetryDelay)
					syncutil.Notify(event)
				}
			}
		})
	}
	syncutil.Notify(s.baseChanged)
	startTask(preloadInterval, s.baseChanged, func() error {
		s.preloadBase(ctx)
		return nil
	})
	scrub := scrubber{store: s}
	startTask(scrubInterval, nil, func() error { return scrub.runStep(ctx) })
	retentionInterval := max(s.options.Retention/20, maintenanceInterval)
	startTask(retentionInterval, s.markApplied, func() error {
		return errors.Join(s.writePendingCheckpoints(ctx), s.dropOldCheckpoints())
	})
	startTask(maintenanceInterval, nil, func() error {
		s.sortNewKeys()
		s.history.expireViews(time.Now())
		return nil
	})
	startTask(min(time.Second, retentionInterval), nil, s.trimLog)
	group.Wait()
	return nil
}

// sortNewKeys prepares for scans the keys that were applied or staged since the last call.
func (s *Store) sortNewKeys() {
	var snapshots []delta.Snapshot
	g := s.lockGeneration()
	for _, layer := range g.layers {
		snapshots = append(snapshots, layer.Snapshot())
	}
	for _, open := range g.stagings {
		snapshots = append(snapshots, open.layer.Snapshot())
	}
	s.applyMutex.Unlock()
	for i := range snapshots {
		snapshots[i].SortKeys()
	}
	s.Acquire().findDeletedRuns()
}
