package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

const (
	// checkpointPacedDuration rewrites 3 GB with under a third of a core.
	checkpointPacedDuration = 75 * time.Second
	// minCheckpointBytesPerSecond takes about a twentieth of a core.
	minCheckpointBytesPerSecond = 8 << 20
	// The delta load may rise above 1 by jitterDeltaLoad before a checkpoint starts,
	// and by pacingDeltaLoad more before it ends.
	jitterDeltaLoad, pacingDeltaLoad = 0.25, 0.5
	// backloggedDeltaLoad is reached only if an unpaced checkpoint is too slow.
	backloggedDeltaLoad = 3
)

// checkpointSchedule spreads a checkpoint over time, or over the growth of the
// delta if that is faster. Every node has the same delta, so one fixed limit on
// its load would make the whole fleet write at full speed at the same instant.
type checkpointSchedule struct {
	// jitterFraction is this node's random position in the fleet's order, in [0, 1).
	jitterFraction float64
	baseSize       int64
	isVoter        bool
}

// getLoadLimit returns the delta load that ends a wait after writtenSize bytes.
func (c checkpointSchedule) getLoadLimit(writtenSize int64) float64 {
	writtenFraction := min(1, float64(writtenSize)/float64(max(c.baseSize, 1)))
	return 1 + jitterDeltaLoad*c.jitterFraction + pacingDeltaLoad*writtenFraction
}

// getWriteDuration returns the time allotted to size bytes.
func (c checkpointSchedule) getWriteDuration(size int) time.Duration {
	duration := time.Duration(size) * time.Second / time.Duration(max(minCheckpointBytesPerSecond,
		c.baseSize/int64(checkpointPacedDuration/time.Second)))
	if c.isVoter { // The certificate waits for the voters.
		duration /= 2
	}
	return duration
}

func (g *generation) isCheckpointPending() bool {
	return g.mark.position.Sequence > g.base.oldest.Sequence
}

// measureDeltaLoad returns the size of the changes since the base, as a fraction
// of the size that warrants a checkpoint. The limits grow with the base, so the
// bytes that checkpoints write stay proportional to the bytes applied.
func (s *Store) measureDeltaLoad() (load float64, isCheckpointPending bool) {
	const (
		// These hold DefaultRetention at 3,000 changes/s of 750 bytes.
		minFileLimit, minMemoryLimit = 1536 << 20, 192 << 20
		memoryPerBaseKey             = 48
		blockLimit                   = 500_000 // A day and a half of heartbeats.
	)
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	if g.mark.isLocal && g.isCheckpointPending() {
		return backloggedDeltaLoad, true // An installation waits for it.
	}
	return max(
		float64(g.frames.getSize())/float64(max(minFileLimit, g.base.size/2)),
		float64(g.measureLayerMemory())/float64(max(minMemoryLimit, memoryPerBaseKey*g.base.userKeyCount)),
		float64(g.head.Sequence-g.base.oldest.Sequence)/blockLimit,
	), g.isCheckpointPending()
}

// NeedsCheckpoint reports whether the leader should mark a checkpoint early: the
// delta is large, and no checkpoint is waiting to be written.
func (s *Store) NeedsCheckpoint() bool {
	load, isPending := s.measureDeltaLoad()
	return load >= 1 && !isPending
}

// IsBacklogged reports whether writes have outrun the pending checkpoint so far
// that bulk writes should wait for it.
func (s *Store) IsBacklogged() bool {
	load, isPending := s.measureDeltaLoad()
	return load >= backloggedDeltaLoad && isPending
}

// waitUnlessLoaded sleeps until deadline, or until the delta load reaches loadLimit.
func (s *Store) waitUnlessLoaded(ctx context.Context, deadline time.Time, loadLimit float64) {
	for time.Now().Before(deadline) {
		if load, _ := s.measureDeltaLoad(); load >= loadLimit ||
			!syncutil.Sleep(ctx, min(time.Until(deadline), maintenanceInterval)) {
			return
		}
	}
}

func (s *Store) maintainCheckpoints(ctx context.Context) error {
	if s.CheckIntegrity() != nil {
		return nil
	}
	err := s.dropOldCheckpoints()
	if _, isPending := s.measureDeltaLoad(); !isPending {
		return err
	}
	schedule := checkpointSchedule{
		jitterFraction: rand.Float64(), baseSize: s.Acquire().base.size, isVoter: s.options.Voter,
	}
	jitter := time.Duration(schedule.jitterFraction * float64(s.options.CheckpointJitter))
	s.waitUnlessLoaded(ctx, time.Now().Add(jitter), schedule.getLoadLimit(0))

	chunkStartedAt, writtenSize := time.Now(), int64(0)
	return errors.Join(err, s.writeCheckpoint(ctx, defaultCheckpointStep, func(size int) {
		writtenSize += int64(size)
		s.waitUnlessLoaded(ctx, chunkStartedAt.Add(schedule.getWriteDuration(size)), schedule.getLoadLimit(writtenSize))
		chunkStartedAt = time.Now()
	}))
}
