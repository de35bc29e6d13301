package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/follower"
)

const (
	// minCheckpointLogSize keeps a small, busy store from getting a checkpoint every minute.
	minCheckpointLogSize = 256 << 20
	// maxMaintenanceInterval is how often an archiver lists the location, to index and to delete.
	maxMaintenanceInterval = time.Minute
	// replayCheckInterval is longer because that check reads the header of each table since the last checkpoint.
	replayCheckInterval = 10 * time.Minute
	// oldestCheckpointTimeout ends the attempts to store the nodes' oldest checkpoint. Each renews its lease, so
	// it stays the oldest, and the node keeps the whole log since, whatever its retention is.
	oldestCheckpointTimeout = 2 * time.Minute
	retryInterval           = time.Second
	clusterDirectory        = "cluster"
)

// Source is a cluster. Each call passes a response of frames to receive, and tries other nodes if that fails.
type Source interface {
	// StreamLog asks for the blocks after a position. With maySkip, a node that lacks those starts at a later block.
	StreamLog(ctx context.Context, history, sequence uint64, maySkip bool, receive func(io.Reader) error) error
	// StreamCheckpoint asks for the newest checkpoint, which must be at or after a position.
	StreamCheckpoint(ctx context.Context, history, sequence uint64, receive func(io.Reader) error) error
	// StreamOldestCheckpoint asks for the oldest such checkpoint, without the chunks before firstChunk.
	StreamOldestCheckpoint(
		ctx context.Context, history, sequence uint64, firstChunk int, receive func(io.Reader) error,
	) error
}

// Config configures an Archiver. Every duration must be positive.
type Config struct {
	Source    Source
	Retention time.Duration
	// SegmentInterval is the log in one segment, and so what the archive may lack of a running cluster.
	SegmentInterval time.Duration
	// CheckpointInterval is the longest time between two checkpoints.
	CheckpointInterval time.Duration
	// GapTimeout is how long the archiver waits for a node with the next block, once another node lacks it.
	GapTimeout time.Duration
	Logger     *slog.Logger
}

// Archiver writes the log and the checkpoints of a cluster to an archive. It has no state of its own: a new
// Archiver continues from what the archive has.
type Archiver struct {
	Config
	archive *Archive
	metrics *metrics

	// end is the position of the last block that is known to be stored.
	end atomic.Pointer[block.Position]
	// endTime is the wall time of that block, and uncheckpointedSize the bytes of log since the last checkpoint.
	endTime, uncheckpointedSize atomic.Int64
	// started wakes the task of checkpoints after an object of kindStart or kindGap.
	started chan struct{}
	// replayCheckTime is when that task last found the newest state restorable.
	replayCheckTime time.Time
	scrubber        scrubber
	olderScrubber   olderScrubber
	// checkpointDueTime is this host's time since which that task has needed a checkpoint, or 0.
	checkpointDueTime int64
	// skipsOldest is set while the oldest checkpoint that the archive needs is damaged at the nodes, or has not been
	// stored within oldestCheckpointTimeout of checkpointFailureTime.
	skipsOldest bool
	// checkpointFailureTime is when storing an offered checkpoint first failed since the last success, or zero.
	checkpointFailureTime time.Time
	// failedStart is the position from which those attempts needed a checkpoint. They say nothing about another one,
	// which a restore brings, also after a second archiver has stored the checkpoint that this one failed on.
	failedStart block.Position
	// hasRewound tells the indexer that the location has lost objects, so its own positions may be beyond the end.
	hasRewound atomic.Bool

	clusterMutex sync.Mutex
	clusterID    string
}

// NewArchiver returns an Archiver that writes to archive.
func NewArchiver(archive *Archive, config Config) *Archiver {
	archiver := &Archiver{Config: config, archive: archive, metrics: newMetrics(), started: make(chan struct{}, 1)}
	archiver.end.Store(&block.Position{})
	return archiver
}

// Run archives until ctx ends, and then stores the blocks that it still holds. It returns an error only for one of
// its configuration, before it has stored anything. Later it logs and retries every failure.
func (r *Archiver) Run(ctx context.Context) error {
	receiver := &logReceiver{Archiver: r}
	if err := r.archive.objects.Prepare(ctx); err != nil {
		return err
	} else if err := receiver.loadEnd(ctx); err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	index := &indexer{archive: r.archive, logger: r.Logger, indexed: map[kind]block.Position{}}
	for name, task := range map[string]func(context.Context) error{
		"checkpoint": r.storeCheckpointIfDue,
		"index": func(ctx context.Context) error {
			if r.hasRewound.Swap(false) {
				clear(index.indexed)
			}
			return index.writeIndexes(ctx, *r.end.Load())
		},
		"retention": r.deleteExpired,
		"scrub":     r.scrubOlderObjects,
	} {
		tasks.Go(func() { r.repeatTask(ctx, name, task) })
	}
	return receiver.run(ctx)
}

// repeatTask runs task once the cluster is known to be the archive's, so a misdirected archiver deletes nothing.
func (r *Archiver) repeatTask(ctx context.Context, name string, task func(context.Context) error) {
	interval := min(maxMaintenanceInterval, r.SegmentInterval*mergedTableCount/2, r.CheckpointInterval)
	var events chan struct{}
	if name == "checkpoint" {
		events = r.started
	}
	syncutil.Repeat(ctx, interval, events, func() {
		for delay := retryInterval; r.getClusterID() != ""; delay = min(2*delay, maxMaintenanceInterval) {
			err := task(ctx)
			if ctx.Err() != nil {
				return
			}
			if r.reportResult(name, err); err == nil || !syncutil.Sleep(ctx, delay) {
				return
			}
		}
	})
}

func (r *Archiver) reportResult(task string, err error) {
	if err == nil {
		r.metrics.failing.WithLabelValues(task).Set(0)
		return
	}
	r.metrics.failing.WithLabelValues(task).Set(1)
	r.Logger.Warn("a task has failed, and will be repeated", "task", task, "error", err)
}

// getCutoff counts from the earlier of this host's time and the log's, so one wrong clock deletes nothing early.
func (r *Archiver) getCutoff() int64 {
	return min(time.Now().UnixNano(), r.endTime.Load()) - int64(r.Retention)
}

func (r *Archiver) deleteExpired(ctx context.Context) error {
	// The check comes first, because the retention deletes the object that shows a loss.
	checkErr := r.checkOldestCheckpoint(ctx)
	return errors.Join(checkErr, r.archive.applyRetention(ctx, r.getCutoff(), min(maxStagingDuration, r.Retention)))
}

// storeCheckpointIfDue takes a checkpoint once the log since the last is as large as that. So checkpoints at most
// double the archive's size, and a restore replays no more than it installs.
func (r *Archiver) storeCheckpointIfDue(ctx context.Context) error {
	newest := map[kind]object{}
	all := map[kind][]object{}
	for _, listedKind := range []kind{kindCheckpoint, kindStart, kindGap} {
		listed, err := r.archive.listObjects(ctx, listedKind, block.Position{})
		if err != nil {
			return err
		}
		all[listedKind], newest[listedKind] = listed, getLast(listed)
	}
	last, starts := newest[kindCheckpoint], all[kindStart]
	setTime(r.metrics.checkpointTime, last.time)
	r.reportCoverage(all[kindCheckpoint], all[kindGap])
	start := slices.MaxFunc([]block.Position{newest[kindStart].position, newest[kindGap].position},
		block.Position.Compare)
	isMissing := start.Compare(last.position) > 0
	isOld := r.endTime.Load()-last.time >= int64(r.CheckpointInterval)
	logSize := r.uncheckpointedSize.Load()
	isBroken := false
	if !isMissing {
		var err error
		isDue := isOld || logSize >= max(last.tableSize, minCheckpointLogSize)
		if isDue { // The next checkpoint would hide a missing segment from later checks.
			r.replayCheckTime = time.Time{}
		}
		if isBroken, err = r.checkReplay(ctx); !isBroken && !isDue {
			r.setCheckpointDue(false)
			return err
		}
		start = block.Position{History: last.position.History, Sequence: last.position.Sequence + 1}
	}
	r.setCheckpointDue(true)
	if start != r.failedStart {
		r.failedStart, r.skipsOldest, r.checkpointFailureTime = start, false, time.Time{}
	}
	stored, err := r.storeCheckpoint(ctx, start, isMissing && !r.skipsOldest, func(name object) error {
		if start.History != 0 && name.position.History > start.History { // It may not be that history's oldest.
			return fmt.Errorf("the checkpoint is of history %d, whose log the archive has yet to start",
				name.position.History)
		}
		// The states before the archive's first checkpoint were never promised.
		skipsStates := last.kind != "" && slices.ContainsFunc(starts, func(started object) bool {
			return started.position.Compare(last.position) > 0 && started.position.Index < name.position.Index
		})
		if isBroken || skipsStates {
			return r.recordUnrestorableStates(ctx, name)
		}
		return nil
	})
	if wasOffered := stored.kind != ""; err != nil && wasOffered {
		r.checkpointFailureTime = cmp.Or(r.checkpointFailureTime, time.Now())
		isOverdue := time.Since(r.checkpointFailureTime) >= oldestCheckpointTimeout
		r.skipsOldest = r.skipsOldest || isOverdue || errors.Is(err, errDamagedAtNodes)
	} else if err == nil {
		r.skipsOldest, r.checkpointFailureTime = false, time.Time{}
		r.uncheckpointedSize.Add(-logSize)
		r.replayCheckTime = time.Time{} // The checkpoint may precede a missing segment.
		r.setCheckpointDue(false)
		setTime(r.metrics.checkpointTime, stored.time)
		r.Logger.Info("stored a checkpoint", "index", stored.position.Index, "bytes", stored.tableSize)
		if last.kind == "" {
			return r.checkOldestCheckpoint(ctx)
		}
	}
	return err
}

// reportCoverage sets the metrics of what the archive lacks.
func (r *Archiver) reportCoverage(checkpoints, gaps []object) {
	var gapTime, beginTime int64
	for _, gap := range gaps { // The gap of an older object has the time of its discovery.
		gapTime = max(gapTime, gap.time)
	}
	if len(checkpoints) > 0 && r.endTime.Load() != 0 && checkpoints[0].time >= r.getCutoff() {
		beginTime = checkpoints[0].time
	}
	setTime(r.metrics.gapTime, gapTime)
	setTime(r.metrics.beginTime, beginTime)
}

// setCheckpointDue keeps the time since which a checkpoint is due. That shows an upload that neither ends nor fails.
func (r *Archiver) setCheckpointDue(isDue bool) {
	if !isDue {
		r.checkpointDueTime = 0
	} else if r.checkpointDueTime == 0 {
		r.checkpointDueTime = time.Now().UnixNano()
	}
	setTime(r.metrics.checkpointDueTime, r.checkpointDueTime)
}

// recordUnrestorableStates precedes the upload of checkpoint. So no crash can leave those states without their alert.
func (r *Archiver) recordUnrestorableStates(ctx context.Context, checkpoint object) error {
	r.Logger.Error("the archive has a gap, because no checkpoint and log lead to some states",
		"up_to_index", checkpoint.position.Index)
	setTime(r.metrics.gapTime, checkpoint.time)
	return r.archive.putObject(ctx, newObject(kindGap, checkpoint.position, checkpoint.time, nil, 0).formatName(), nil)
}

// checkReplay reports whether the last checkpoint or the log since has a lost or damaged object, for which no object of
// kindGap exists. No later state could then be restored until the next regular checkpoint, which may be a day away.
func (r *Archiver) checkReplay(ctx context.Context) (isBroken bool, err error) {
	if r.endTime.Load() == 0 || time.Since(r.replayCheckTime) < replayCheckInterval {
		return false, nil
	}
	base, chain, err := r.archive.planReplay(ctx, Target{})
	if err == nil {
		err = r.scrubber.ioErrors.classifyError(r.scrubber.verifyNextParts(ctx, r.archive, base, chain))
	}
	_, isUnreachable := errors.AsType[*UnreachableError](err)
	if isUnreachable || isLoss(err) {
		r.Logger.Error("an object since the last checkpoint is missing or damaged", "error", err)
		return true, nil
	} else if err == nil {
		r.replayCheckTime = time.Now()
	}
	return false, err
}

var errOtherCluster = errors.New("each cluster needs its own location")

// claimPattern matches the name of a claim, which has the ID of auth.NewAuthority, and no file of another program.
var claimPattern = regexp.MustCompile("^" + clusterDirectory + "/[A-Z2-7]{26,}$")

func (r *Archiver) getClusterID() string {
	r.clusterMutex.Lock()
	defer r.clusterMutex.Unlock()
	return r.clusterID
}

// acceptStatus decodes the status with which each response starts, and fails if it is of another cluster.
func (r *Archiver) acceptStatus(ctx context.Context, payload []byte) (status follower.Status, err error) {
	if err := json.Unmarshal(payload, &status); err != nil {
		return status, err
	}
	// A cluster that is founded again keeps its ID, and starts at the first block with an index from the clock.
	end, isCurrent := r.end.Load(), status.Staleness != nil && *status.Staleness <= maxSourceStaleness
	isBeforeEnd := status.Head.History == block.Origin.History && status.Head.Compare(*end) <= 0
	if isCurrent && isBeforeEnd && status.Head.Index > end.Index {
		return status, fmt.Errorf("%s ends at index %d, and %s has index %d at an earlier block, so its cluster was "+
			"founded again: %w", r.archive.location, end.Index, status.Name, status.Head.Index, errOtherCluster)
	}
	r.clusterMutex.Lock()
	defer r.clusterMutex.Unlock()
	if status.ClusterID != r.clusterID {
		if err := r.archive.claimForCluster(ctx, status.ClusterID); err != nil {
			return status, err
		}
		r.clusterID = status.ClusterID
		syncutil.Notify(r.started)
	}
	return status, nil
}

// claimForCluster records clusterID as the archive's, unless that has another. It lists again after it has written,
// so if the archivers of two clusters start together, at least one sees the other and withdraws.
func (a *Archive) claimForCluster(ctx context.Context, clusterID string) error {
	name := clusterDirectory + "/" + url.PathEscape(clusterID)
	check := func() (isClaimed bool, err error) {
		for listed, err := range a.objects.List(ctx, clusterDirectory, "") {
			if err != nil {
				return false, err
			} else if isClaimed = isClaimed || listed == name; listed != name && claimPattern.MatchString(listed) {
				return false, fmt.Errorf("%s is the archive of %s, and the node is of %s: %w", a.location, listed, name,
					errOtherCluster)
			}
		}
		return isClaimed, nil
	}
	if isClaimed, err := check(); err != nil || isClaimed {
		return err
	}
	if err := a.putObject(ctx, name, nil); err != nil {
		return err
	}
	_, err := check()
	if errors.Is(err, errOtherCluster) {
		return errors.Join(err, a.objects.Delete(ctx, []string{name}))
	}
	return err
}
