package lag

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxBlockGap exceeds the leader's heartbeat interval. After it, log time stops.
	maxBlockGap = 300 * time.Millisecond
	// maxDetectionDelay is how long a replica that has stopped applying may report no lag.
	maxDetectionDelay = maxBlockGap + 2*SampleInterval
	// A replica that receives no part of a new block for cutOffTimeout is cut off or was paused.
	cutOffTimeout = time.Second
	// A replica that applies nothing for stallTimeout has failed, and a slower log would not help it.
	stallTimeout = 3 * time.Second
	// backlogLag is added to the lag while checkpoints are backlogged. It takes a leader of any
	// release to its lowest limits.
	backlogLag = 2 * time.Second
	// A replica starts to count once it is within the freshness promise. With a stricter test, one that
	// was interrupted during a flood would never count again, and nothing would slow the log for it.
	maxCurrentStaleness = 3 * time.Second
)

// Progress is the state of the local replica.
type Progress struct {
	// BlockTime is the Elapsed of the last applied block, and AppliedAt when it was applied.
	BlockTime int64
	AppliedAt time.Duration
	// KnownHead is the newest block that the replica has heard of.
	KnownHead block.Position
	// ShardCount rises while parts of missing blocks arrive. On a full link, KnownHead can stand still meanwhile.
	ShardCount uint64
	// Staleness is valid if IsStalenessKnown.
	Staleness        time.Duration
	IsStalenessKnown bool
	IsCatchingUp     bool
	// IsBacklogged is set while the log arrives faster than the store checkpoints it.
	IsBacklogged bool
	// CheckpointCPUTime is the processor time that checkpoints have had so far.
	CheckpointCPUTime time.Duration
	// SpareCores is the host's sustained spare CPU.
	SpareCores float64
	// AppliedBytes counts the compressed log that the replica has applied. GuaranteedBytesPerSecond is the
	// guaranteed rate, in that unit.
	AppliedBytes             uint64
	GuaranteedBytesPerSecond float64
}

// meter measures the local log time, and decides whether the replica is keeping up.
type meter struct {
	knownHead  block.Position
	shardCount uint64
	// receivedAt is when either of those last changed.
	receivedAt time.Duration
	// isKeepingUp stays set however far the replica falls behind, while it follows the live log.
	isKeepingUp bool
	// offsets holds the last two samples of log time minus monotonic time.
	offsets      [2]time.Duration
	spareCores   float64
	isBacklogged bool
	backlog      backlogDetector
	shortfall    shortfallDetector
}

func (m *meter) addSample(now time.Duration, progress Progress) {
	// A replica that has dropped out of the live log only because that was too heavy continues to count.
	isReturning := progress.IsCatchingUp && !m.shortfall.isCarryingRate
	isFollowing := now-m.receivedAt <= cutOffTimeout && now-progress.AppliedAt <= stallTimeout && !isReturning
	if progress.KnownHead != m.knownHead || progress.ShardCount != m.shardCount {
		m.knownHead, m.shardCount, m.receivedAt = progress.KnownHead, progress.ShardCount, now
	}
	isCurrent := progress.IsStalenessKnown && progress.Staleness <= maxCurrentStaleness
	m.isKeepingUp = isFollowing && (m.isKeepingUp || isCurrent)
	offset := time.Duration(progress.BlockTime) - max(progress.AppliedAt, now-maxBlockGap)
	m.backlog.addSample(now, progress.IsBacklogged, progress.CheckpointCPUTime)
	m.shortfall.addSample(shortfallSample{
		at: now, offset: offset, appliedBytes: progress.AppliedBytes, isKeepingUp: m.isKeepingUp,
		isStale: progress.IsStalenessKnown && !isCurrent, isBacklogOverdue: m.backlog.isOverdue,
	}, progress.GuaranteedBytesPerSecond)
	if m.isBacklogged = progress.IsBacklogged; m.isBacklogged {
		offset -= backlogLag
	}
	m.offsets, m.spareCores = [2]time.Duration{offset, m.offsets[0]}, progress.SpareCores
}

// isCounting reports whether the leader should wait for the replica.
func (m *meter) isCounting() bool { return m.isKeepingUp && !m.shortfall.isExcluded() }

// getOffset returns the better of the last two samples: a queue delays both, while one
// repaired block or a short pause delays only one.
func (m *meter) getOffset() time.Duration { return max(m.offsets[0], m.offsets[1]) }
