package store

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/delta"
)

const (
	// maintenanceInterval bounds the keys that a scan has to sort itself, about
	// 300 at the reference write rate, and the delay before a checkpoint starts.
	maintenanceInterval = 100 * time.Millisecond
	// maintenanceRetryDelay keeps a full disk from causing a busy loop.
	maintenanceRetryDelay = 2 * time.Second
	// scrubInterval also bounds the delay before a local repair.
	scrubInterval = time.Second
)

// Run writes checkpoints, trims the log, scrubs files and repairs what local
// files can repair, until ctx ends. It logs and retries failures, and returns nil.
func (s *Store) Run(ctx context.Context) error {
	var group sync.WaitGroup
	startTask := func(interval time.Duration, task func() error) {
		group.Go(func() {
			for syncutil.Sleep(ctx, interval) {
				g := s.generation.Load()
				if err := task(); err != nil && ctx.Err() == nil && !g.isClosed() {
					s.options.Logger.Error("store maintenance failed", "error", err)
					syncutil.Sleep(ctx, maintenanceRetryDelay)
				}
			}
		})
	}
	scrub := scrubber{store: s}
	startTask(scrubInterval, func() error { return scrub.runStep(ctx) })
	startTask(maintenanceInterval, func() error { return s.maintainCheckpoints(ctx) })
	startTask(maintenanceInterval, func() error {
		s.sortNewKeys()
		reclaimMappings(s.history.expireViews(time.Now()))
		return nil
	})
	startTask(min(time.Second, max(s.options.Retention/10, maintenanceInterval)), s.trimLog)
	group.Wait()
	return nil
}

// reclaimMappings frees the disk space of removed files after a base of
// baseSize bytes became unreachable. The collector does not see that space, so
// it might not run for minutes.
func reclaimMappings(baseSize int64) {
	const minReclaimedSize = 32 << 20
	if baseSize >= minReclaimedSize {
		runtime.GC()
	}
}

// sortNewKeys sorts the keys applied or staged since the last call.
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
}

// selectCheckpoints returns the checkpoints worth keeping at block time now. A
// voter needs the last one that is older than Retention, and keeps later ones
// only to bound the length of a replay. It also keeps the newest certified one:
// peers accept no other, and certifying another may need those peers' votes.
func (s *Store) selectCheckpoints(checkpoints []*Manifest, now int64) []*Manifest {
	retention, first, last := int64(s.options.Retention), 0, len(checkpoints)-1
	for first < last && (!s.options.Voter || checkpoints[first+1].Time < now-retention) {
		first++
	}
	certified := s.findNewestCertified(checkpoints)
	var selected []*Manifest
	for index, manifest := range checkpoints {
		isRedundant := index > first && index == last-1 && checkpoints[last].Time-checkpoints[last-2].Time < retention/2
		if index >= first && !isRedundant || s.options.Voter && manifest == certified {
			selected = append(selected, manifest)
		}
	}
	return selected
}

// findNewestCertified returns nil if there is none. The empty store needs no certificate.
func (s *Store) findNewestCertified(checkpoints []*Manifest) *Manifest {
	certificates := s.lockGeneration().certificates
	s.applyMutex.Unlock()
	for _, manifest := range slices.Backward(checkpoints) {
		certifies := func(certificate loggedCertificate) bool {
			return certificate.Sequence == manifest.Position.Sequence
		}
		if manifest.Position == block.Origin || slices.ContainsFunc(certificates, certifies) {
			return manifest
		}
	}
	return nil
}

func (s *Store) dropOldCheckpoints() error {
	g := s.generation.Load()
	return s.changeFiles(g, func() error {
		next := g.catalog
		next.checkpoints = s.selectCheckpoints(next.checkpoints, g.view.Load().time)
		if len(next.checkpoints) == len(g.checkpoints) {
			return nil
		}
		return s.replaceCatalog(g, next)
	})
}

// trimLog drops the blocks that are outside Retention and precede every
// checkpoint. It measures block time, so the local clock has no effect.
func (s *Store) trimLog() error {
	g := s.lockGeneration()
	oldest, cutoff := g.base.oldest, time.Unix(0, g.headTime).Add(-s.options.Retention)
	if len(g.checkpoints) > 0 {
		oldest = g.checkpoints[0].Position
	}
	s.applyMutex.Unlock()
	return g.log.Trim(oldest.Sequence+1, cutoff)
}
