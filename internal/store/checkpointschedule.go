package store

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

const (
	// A restart replays the log since the base. These limits keep that to a minute of the reference load, whatever
	// the size of the store.
	maxReplayOpCount, maxReplayLogSize = 180_000, 48 << 20
	// maxReplayBlockCount is a day and a half of heartbeats.
	maxReplayBlockCount = 500_000
	// minCheckpointInterval leaves the processor to the live log during a burst, while memory allows.
	minCheckpointInterval = 30 * time.Second

	// A worker takes its slowdown times its processor time. Every node of the fleet starts within seconds, also
	// those that share a host, so a replica starts slowly. Its slowdown then halves in each slowdownHalfLife, which
	// ends 0.5 s of work after 15 s, and 5 s of work before the next mark. The certificate waits for a voter.
	maxReplicaSlowdown, minReplicaSlowdown, voterSlowdown = 40, 4, 2
	slowdownHalfLife                                      = 20 * time.Second
	// maxWorkerCount workers outpace the thread that applies the log, and most disks.
	maxWorkerCount = 12
	// minWorkDuration between two rests bounds the wake-ups.
	minWorkDuration = 2 * time.Millisecond
	// The rests shrink to nothing as the memory load rises from 1 to unpacedMemoryLoad.
	unpacedMemoryLoad = 2
	// A node that is behind pauses its checkpoint up to maxPausedMemoryLoad, where its values would go to files, and
	// for maxPauseDuration after the mark. The pause then ends while the work is still paced.
	maxPausedMemoryLoad = 1.25
	maxPauseDuration    = 90 * time.Second
	// Nothing is removed from the disk until a checkpoint ends, so it pauses only with minPausedFreeSize bytes free.
	// That holds the rated log of maxPauseDuration, and the checkpoint after it as MeasureSpace estimates it.
	minPausedFreeSize = 1 << 30
	// backloggedMemoryLoad is reached only if an unpaced checkpoint is too slow.
	backloggedMemoryLoad = 3
	// exhaustedMemoryLoad is reached only if the leader cannot slow down enough for this node.
	exhaustedMemoryLoad   = 4
	defaultMinMemoryLimit = 192 << 20

	// maxCheckpointFailureCount consecutive failures are tolerated, which takes a few seconds.
	maxCheckpointFailureCount = 2
)

type checkpointFailure struct {
	cause error
	count int
}

// CheckCheckpoints returns an error while attempts to write a checkpoint keep failing. Its cause
// may be anything; damage, which prevents the attempt, is reported by CheckIntegrity.
func (s *Store) CheckCheckpoints() error {
	if failure := s.generation.Load().checkpointFailure.Load(); failure != nil &&
		failure.count > maxCheckpointFailureCount {
		return fmt.Errorf("checkpoints keep failing: %w", failure.cause)
	}
	return nil
}

// recordCheckpointResult is called by the one goroutine that writes checkpoints.
func (g *generation) recordCheckpointResult(err error) {
	var next *checkpointFailure
	if err != nil {
		next = &checkpointFailure{cause: err, count: 1}
		if previous := g.checkpointFailure.Load(); previous != nil {
			next.count += previous.count
		}
	}
	g.checkpointFailure.Store(next)
}

// measureMemoryLoad returns the size of the changes since the base, as a fraction
// of the size that demands a checkpoint. The caller holds applyMutex.
func (g *generation) measureMemoryLoad() float64 {
	const valueLimit = 256 << 20
	memorySize, fileSize := g.values.GetSizes()
	return max(float64(memorySize+fileSize)/valueLimit, g.measureLayerLoad())
}

// measureLayerLoad is measureMemoryLoad without the values, whose excess goes to files.
func (g *generation) measureLayerLoad() float64 {
	return float64(g.measureLayerMemory()+g.awaitedLayerMemory) / float64(g.minMemoryLimit)
}

// countDeletedKeys adds the base chunks that lie inside deleted to deletedKeyCount. A range deletion is one
// operation to replay, but a digest or a backup of the changes since the base lists each of its keys.
func (g *generation) countDeletedKeys(deleted kv.Range) {
	shards := g.base.Spaces[kv.User]
	for i := checkpoint.FindShard(shards, deleted.Start); i < len(shards) && deleted.Overlaps(shards[i].Keys); i++ {
		if len(shards[i].Chunks) > 0 && deleted.Covers(shards[i].Keys) {
			g.deletedKeyCount += int64(shards[i].GetBaseChunk().Info.ItemCount)
		}
	}
}

// NeedsCheckpoint reports whether the leader should mark a checkpoint now: much has
// changed since the last one, or the compression table has, and none is waiting to be written.
func (s *Store) NeedsCheckpoint() bool {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	isSpaced := time.Duration(g.headStamp.Elapsed-g.base.Elapsed) >= minCheckpointInterval
	isDue := isSpaced &&
		(g.base.HasMixedTables || g.exceedsReplayLimits(maxReplayOpCount, maxReplayLogSize, maxReplayBlockCount))
	isUrgent := g.measureMemoryLoad() >= 1 || g.isTableChanged || g.deletedKeyCount >= maxReplayOpCount
	return len(g.marks) == 0 && (isDue || isUrgent)
}

// IsBacklogged reports whether writes have outrun the pending checkpoint so far
// that bulk writes should wait for it.
func (s *Store) IsBacklogged() bool {
	load, isPending := s.getCheckpointLoad()
	return load >= backloggedMemoryLoad && isPending
}

// NeedsSlowerLog is IsBacklogged, except while checkpoints keep failing: a slower log does not help those.
func (s *Store) NeedsSlowerLog() bool { return s.IsBacklogged() && s.CheckCheckpoints() == nil }

// GetCheckpointCPUTime returns the processor time that checkpoints have had so far. It rises while one is written.
func (s *Store) GetCheckpointCPUTime() time.Duration {
	return time.Duration(s.checkpointCPUTime.Load())
}

func (s *Store) getCheckpointLoad() (memoryLoad float64, isPending bool) {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	return g.measureMemoryLoad(), len(g.marks) > 0 && !g.isSuperseded.Load()
}

// getPacingLoad returns the memory load, or one that ends all pacing. It does so during HurryCheckpoints, and while
// the node is two checkpoints behind, as after a long snapshot.
func (s *Store) getPacingLoad() float64 {
	const maxPacedMarkCount = 2
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	if s.hurryCount.Load() > 0 || len(g.marks) > maxPacedMarkCount {
		return unpacedMemoryLoad
	}
	return g.measureMemoryLoad()
}

// shortenRest returns the part of rest that memoryLoad allows. It falls gradually,
// because every node has the same load, and a threshold would make the whole fleet
// write at full speed at the same instant.
func shortenRest(rest time.Duration, memoryLoad float64) time.Duration {
	return time.Duration(float64(rest) * min(1, max(0, (unpacedMemoryLoad-memoryLoad)/(unpacedMemoryLoad-1))))
}

// restUnlessLoaded sleeps for as much of rest as the memory load allows.
func (s *Store) restUnlessLoaded(ctx context.Context, rest time.Duration) {
	const checkInterval = time.Second
	for startedAt := time.Now(); ; {
		remaining := shortenRest(rest, s.getPacingLoad()) - time.Since(startedAt)
		if remaining <= 0 || !syncutil.Sleep(ctx, min(remaining, checkInterval)) {
			return
		}
	}
}

// writePendingCheckpoints writes every pending checkpoint in order.
func (s *Store) writePendingCheckpoints(ctx context.Context) error {
	rest := time.Duration(rand.Float64() * float64(s.options.CheckpointJitter))
	for ; s.CheckIntegrity() == nil && ctx.Err() == nil; rest = 0 {
		if _, isPending := s.getCheckpointLoad(); !isPending {
			break
		}
		s.restUnlessLoaded(ctx, rest)
		if !s.copyPendingCheckpoint(ctx) {
			if err := s.writeCheckpoint(ctx, s.newPacers()...); err != nil {
				s.requestSpaceAfter(err)
				return err
			}
		}
		syncutil.Notify(s.baseChanged)
	}
	return nil
}

// countBulkWorkers returns the number of cores that applying the log leaves, and at least 1.
func countBulkWorkers() int {
	return min(max(min(runtime.NumCPU(), runtime.GOMAXPROCS(0))-1, 1), maxWorkerCount)
}

// newPacers returns one pacer for each worker of the next checkpoint. A routine one takes a second or two of
// processor time, and needs only one.
func (s *Store) newPacers() (pacers []pacer) {
	mark, workerCount := checkpointMark{appliedAt: time.Now()}, 1
	g := s.lockGeneration()
	if len(g.marks) > 0 {
		mark = g.marks[0]
	}
	s.applyMutex.Unlock()
	if mark.isFull || s.getPacingLoad() >= 1 {
		workerCount = min(countBulkWorkers(), s.getMemoryOptions().getMaxWorkerCount())
	}
	for range workerCount {
		pacers = append(pacers, &checkpointPacer{store: s, generation: g, mark: mark, resumedAt: time.Now()})
	}
	return pacers
}

// getReplicaSlowdown returns that of a checkpoint whose mark was applied age ago.
func getReplicaSlowdown(age time.Duration) float64 {
	return max(maxReplicaSlowdown*math.Exp2(-float64(age)/float64(slowdownHalfLife)), minReplicaSlowdown)
}

// checkpointPacer gives a worker a bounded share of one core.
type checkpointPacer struct {
	store      *Store
	generation *generation
	mark       checkpointMark
	// worked is the processor time from resumedAt until the step's thread had used threadTime.
	resumedAt          time.Time
	worked, threadTime time.Duration
}

// runStep calls step in the background while memory allows. There it gets only a tenth of a core
// beside a busy process, so it takes its full share once a backlog forms.
func (p *checkpointPacer) runStep(step func()) {
	measureStep := func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		p.threadTime = readThreadTime()
		step()
		p.worked += readThreadTime() - p.threadTime
	}
	if p.store.getPacingLoad() < unpacedMemoryLoad {
		p.store.runInBackground(measureStep)
	} else {
		measureStep()
	}
}

// restAfterWork is called during a step. Time spent waiting for the processor or the
// disk counts as rest: on a busy host, resting for it too would only build a backlog.
func (p *checkpointPacer) restAfterWork(ctx context.Context) {
	slowdown := getReplicaSlowdown(time.Since(p.mark.appliedAt))
	if p.store.options.Voter {
		slowdown = voterSlowdown
	}
	if worked := p.worked + readThreadTime() - p.threadTime; worked >= minWorkDuration {
		p.store.checkpointCPUTime.Add(int64(worked))
		p.store.restUnlessLoaded(ctx, time.Duration(slowdown*float64(worked))-time.Since(p.resumedAt))
		p.pauseWhileBehind(ctx)
		p.resumedAt, p.worked, p.threadTime = time.Now(), 0, readThreadTime()
	}
}

// pauseWhileBehind leaves all the processor to the log. A low priority does not: under the CPU quota of a container
// it has no effect, and among many busy processes a tenth of a share is all that a checkpoint needs.
//
// A checkpoint that followers wait to copy continues, because each of them would otherwise encode it.
func (p *checkpointPacer) pauseWhileBehind(ctx context.Context) {
	const checkInterval = 200 * time.Millisecond
	s := p.store
	isDiskShort := func() bool {
		freeSize, err := s.disk.measureFreeSpace()
		return err != nil || freeSize < minPausedFreeSize || s.needsSpace.Load()
	}
	isNeeded := func() bool {
		return s.getPacingLoad() >= maxPausedMemoryLoad || time.Since(p.mark.appliedAt) >= maxPauseDuration ||
			isDiskShort() || s.copying.requestedSequence.Load() >= p.mark.position.Sequence
	}
	for s.options.IsBehind != nil && s.options.IsBehind() && !isNeeded() && !p.generation.isClosed() {
		if !syncutil.Sleep(ctx, checkInterval) {
			return
		}
	}
}

// readThreadTime returns the processor time of the calling thread.
func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // Without the clock, checkpoints are not paced.
	return time.Duration(now.Nano())
}
