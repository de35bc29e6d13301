package store

import (
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// selectCheckpoints returns the checkpoints worth keeping at the elapsed time now.
//
// A voter keeps them from the last one that is older than Retention, so that
// AcquireAt reaches every index since. A replica keeps half of that period, for the
// peers that are still downloading one. Consecutive checkpoints share most chunks;
// if they do not, as in an import, some are dropped early. The newest certified one
// always stays: peers accept no other, and certifying another may need their votes.
func (s *Store) selectCheckpoints(checkpoints []*Manifest, now int64) []*Manifest {
	const minExtraSize = 256 << 20
	newest, certified := checkpoints[len(checkpoints)-1], s.findNewestCertified(checkpoints)
	retention, maxSize, pinnedCount := s.options.Retention/2, newest.Size()*3/2+minExtraSize, 0
	if s.options.Voter {
		retention, maxSize, pinnedCount = s.options.Retention, newest.Size()*3+minExtraSize, 1
	} else if certified != nil && certified.Position == block.Origin {
		certified = nil // Only a voter must be able to serve the whole log in place of a snapshot.
	}
	first := 0
	for checkpoints[first] != newest && checkpoints[first+1].Elapsed < now-int64(retention) {
		first++
	}
	selected := slices.Clone(checkpoints[first:])
	for index := pinnedCount; index < len(selected)-1 && listChunks(selected...).sumSizes() > maxSize; {
		if selected[index] == certified {
			index++
		} else {
			selected = slices.Delete(selected, index, index+1)
		}
	}
	if certified != nil {
		selected = append(selected, certified)
	}
	selected = s.addLeasedCheckpoints(selected, s.leases.selectManifests(checkpoints), newest)
	return slices.DeleteFunc(slices.Clone(checkpoints), func(manifest *Manifest) bool {
		return !slices.Contains(selected, manifest)
	})
}

// addLeasedCheckpoints adds to kept those of leased that the disk has space for.
//
// It has space for all if it also fits two more checkpoints, a snapshot and the log. Otherwise those beyond
// guaranteedLeaseCount may take half of the space that would be free without them. Only the chunks that no other
// kept checkpoint has count, since dropping a checkpoint frees no more.
func (s *Store) addLeasedCheckpoints(kept, leased []*Manifest, newest *Manifest) []*Manifest {
	const logReserveSize = 2 << 30
	if len(leased) <= guaranteedLeaseCount {
		return append(kept, leased...)
	}
	kept = append(kept, leased[:guaranteedLeaseCount]...)
	freeSize, err := s.disk.measureFreeSpace()
	if err != nil {
		return kept
	}
	keptSize, hasAmpleSpace := listChunks(kept...).sumSizes(), freeSize >= 3*newest.Size()+logReserveSize
	for _, manifest := range leased[guaranteedLeaseCount:] {
		extended := append(slices.Clip(kept), manifest)
		if hasAmpleSpace || listChunks(extended...).sumSizes()-keptSize < freeSize {
			kept = extended
		}
	}
	return kept
}

const (
	// leaseDuration outlasts a pause between a receiver's requests, and maxLeaseAge any download that can end.
	leaseDuration, maxLeaseAge = 5 * time.Minute, 6 * time.Hour
	// guaranteedLeaseCount is how many checkpoints receivers can hold however little space is free.
	guaranteedLeaseCount = 2
)

// checkpointLeases holds the checkpoints that peers are downloading.
type checkpointLeases struct {
	mutex  sync.Mutex
	leases []checkpointLease
	// logLeases keep only the log.
	logLeases []*LogLease
}

type checkpointLease struct {
	manifestHash         block.Hash
	createdAt, renewedAt time.Time
}

// RetainCheckpoint keeps a checkpoint that the store has, and the log after it, for five more
// minutes and six hours in all. A full disk keeps only the first two. Without it, a
// download that is slower than compaction would never end.
func (s *Store) RetainCheckpoint(manifestHash block.Hash) {
	l, now := &s.leases, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.leases = slices.DeleteFunc(l.leases, func(lease checkpointLease) bool {
		return now.Sub(lease.renewedAt) > leaseDuration
	})
	for i := range l.leases {
		if l.leases[i].manifestHash == manifestHash {
			l.leases[i].renewedAt = now
			return
		}
	}
	if _, found := s.FindCheckpoint(manifestHash); found {
		l.leases = append(l.leases, checkpointLease{manifestHash: manifestHash, createdAt: now, renewedAt: now})
	}
}

// selectManifests returns the checkpoints that have an unexpired lease, oldest lease first. A receiver
// that has found another source still renews its lease of a checkpoint that was dropped here.
func (l *checkpointLeases) selectManifests(checkpoints []*Manifest) (leased []*Manifest) {
	byHash := map[block.Hash]*Manifest{}
	for _, manifest := range checkpoints {
		byHash[manifest.Hash()] = manifest
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, lease := range l.leases {
		if manifest := byHash[lease.manifestHash]; manifest != nil &&
			time.Since(lease.renewedAt) <= leaseDuration && time.Since(lease.createdAt) <= maxLeaseAge {
			leased = append(leased, manifest)
		}
	}
	return leased
}

// findNewestCertified returns nil if there is none. The empty store needs no certificate.
func (s *Store) findNewestCertified(checkpoints []*Manifest) *Manifest {
	certificates := s.getCertificates()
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

// dropOldCheckpoints must not run while a checkpoint is being written.
func (s *Store) dropOldCheckpoints() error {
	g := s.generation.Load()
	if g.isSuperseded.Load() {
		return nil
	}
	if s.needsSpace.Load() {
		defer s.needsSpace.Store(false)
		return s.dropHistory()
	}
	return s.changeFiles(g, func() error {
		next := g.catalog
		next.checkpoints = s.selectCheckpoints(next.checkpoints, g.view.Load().Elapsed())
		if len(next.checkpoints) == len(g.checkpoints) {
			return nil
		}
		return s.replaceCatalog(g, next, g.base)
	})
}

// trimLog drops the blocks that are outside Retention and precede every checkpoint and
// LogLease. It measures the log's elapsed time, so a wall clock has no effect.
func (s *Store) trimLog() error {
	g := s.lockGeneration()
	oldest, cutoff := g.checkpoints[0].Position, time.Unix(0, g.headStamp.Elapsed).Add(-s.options.Retention)
	s.applyMutex.Unlock()
	return g.log.Trim(min(oldest.Sequence+1, s.leases.findFirstLeasedSequence()), cutoff)
}
