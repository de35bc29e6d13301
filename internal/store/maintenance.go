package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/priority"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/mapped"
)

const (
	// maintenanceInterval and minMaintenanceWork bound the keys that a scan has to sort itself, to about 800 at the
	// reference write rate.
	maintenanceInterval = 100 * time.Millisecond
	// Less work than minMaintenanceWork waits for up to quietMaintenanceInterval, because each run starts with cold
	// caches. An operation is one unit of work, and so are bytesPerWorkUnit of values.
	minMaintenanceWork, bytesPerWorkUnit = 1024, 2 << 10
	quietMaintenanceInterval             = time.Second
	// maxForegroundOpCount new operations take about a millisecond to sort. A thread of low priority holds one of the
	// runtime's processors while it waits for a core, and may hold a mutex. On a saturated host that wait lasts up to
	// seconds, so only longer work is worth such a thread.
	maxForegroundOpCount = 2 * minMaintenanceWork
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
	group.Go(func() { s.preloadBase(ctx) }) // Reads wait for the first one.
	startTask := func(interval time.Duration, event chan struct{}, isLong func() bool, task func() error) {
		group.Go(func() {
			s.repeatTask(ctx, interval, event, func() (err error) {
				if !isLong() {
					return task()
				}
				s.runInBackground(func() { err = task() })
				return err
			})
		})
	}
	startTask(preloadInterval, s.baseChanged, func() bool { return true }, func() error {
		s.preloadBase(ctx)
		return nil
	})
	scrub := scrubber{store: s}
	startTask(scrubInterval, nil, scrub.mayRepair, func() error { return scrub.runStep(ctx) })
	group.Go(func() { // It holds rebuildMutex, so a low priority would delay snapshots.
		s.repeatTask(ctx, retainedCheckInterval, nil, func() error { return s.checkRetainedGenerations(ctx) })
	})
	startTask(quietMaintenanceInterval, s.maintenanceDue, s.newSortEstimator(), func() error {
		s.prepareMemory()
		s.sortNewKeys()
		s.history.expireViews(time.Now())
		return nil
	})
	retentionInterval := max(s.options.Retention/20, maintenanceInterval)
	group.Go(func() { s.repeatTask(ctx, min(time.Second, retentionInterval), nil, s.trimLog) })
	s.repeatTask(ctx, retentionInterval, s.markApplied, func() error {
		return errors.Join(s.writePendingCheckpoints(ctx), s.dropOldCheckpoints())
	})
	group.Wait()
	return nil
}

// repeatTask runs task at each multiple of interval, when the process's other tasks wake too. It also does when event,
// which may be nil, is notified, and that postpones the next run by interval.
func (s *Store) repeatTask(ctx context.Context, interval time.Duration, event chan struct{}, task func() error) {
	for timer := time.NewTimer(interval); ; {
		isEvent := false
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-event:
			isEvent = true
		}
		g := s.generation.Load()
		if err := task(); err != nil && ctx.Err() == nil && !g.isClosed() {
			s.options.Logger.Error("store maintenance failed", "error", err)
			syncutil.Sleep(ctx, maintenanceRetryDelay)
			syncutil.Notify(event)
		}
		if isEvent {
			timer.Reset(interval)
		} else {
			timer.Reset(syncutil.GetTickDelay(interval))
		}
	}
}

// runInBackground lets work yield the processor to the live log and to reads. On a voter it
// does not, because certificates wait for its checkpoints, and the leader scans its keys.
func (s *Store) runInBackground(work func()) {
	if s.options.Voter {
		work()
	} else {
		priority.RunInBackground(work)
	}
}

// requestMaintenance starts the maintenance of the applied changes if that is due. Unlike a timer, it acts while
// the process is awake. The caller holds applyMutex.
func (s *Store) requestMaintenance(g *generation) {
	if now := time.Now(); g.maintenanceWork >= minMaintenanceWork && now.Sub(g.maintainedAt) >= maintenanceInterval {
		g.maintenanceWork, g.maintainedAt = 0, now
		syncutil.Notify(s.maintenanceDue)
	}
}

// newSortEstimator returns a function that reports whether the changes since its last call take long to sort.
func (s *Store) newSortEstimator() (isLong func() bool) {
	var previousCount int
	return func() bool {
		g, opCount := s.lockGeneration(), 0
		defer s.applyMutex.Unlock()
		for _, layer := range g.layers {
			opCount += layer.OpCount()
		}
		addedCount := opCount - previousCount
		previousCount = opCount
		return addedCount > maxForegroundOpCount || len(g.stagings) > 0
	}
}

// prepareMemory spares Apply the page faults of the next values, and releases the memory that it no longer needs.
func (s *Store) prepareMemory() {
	isFilling := s.lockGeneration().values.IsFilling()
	s.applyMutex.Unlock()
	if isFilling {
		delta.PrepareExtent()
	}
	mapped.ReleaseSpares(time.Now())
}

// sortNewKeys prepares for scans the keys that were applied or staged since the last call.
func (s *Store) sortNewKeys() {
	var snapshots []delta.Snapshot
	g := s.lockGeneration()
	for _, layer := range g.layers {
		snapshots = append(snapshots, layer.takeSnapshot())
	}
	for _, open := range g.stagings {
		if open.layer != nil {
			snapshots = append(snapshots, open.layer.Snapshot())
		}
	}
	s.applyMutex.Unlock()
	for i := range snapshots {
		snapshots[i].SortKeys()
	}
	s.Acquire().findDeletedRuns()
}
