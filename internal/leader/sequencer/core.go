package sequencer

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// ErrNotLeader reports that a request was not applied and never will be, so it
// may be sent to another leader.
var ErrNotLeader = errors.New("not the leader")

// State is one applied state of the store.
type State interface {
	kv.Reader
	Position() block.Position
	// GetTime returns the time of the last applied block.
	GetTime() kv.Instant
}

// Log is the applied log. It is at least as new as the newest State.
type Log interface {
	// FindRequest takes a block.Transaction's RequestKey.
	FindRequest(requestKey string) (block.RequestRecord, bool)
	ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error)
}

// Settings is the part of the configuration that outlasts a term.
type Settings struct {
	Signer block.Signer
	// Genesis is committed by the first leader of a history that no restore began.
	Genesis system.Genesis
	// CheckpointInterval is the longest time for which a change stays outside
	// every checkpoint.
	CheckpointInterval time.Duration
	// The admission limits that hold however much room the fleet has. 0 selects a default.
	MaxLogBytesPerSecond, MaxKeysPerSecond int
	// GetMemoryLimit, if set, returns the bytes that the process may use, or 0 if that is unknown.
	GetMemoryLimit func() int64
	// ForcedAttachmentSize, unless 0, prefetches every staging after its first operation, in attachments of that
	// size. It lets a simulation cover the protocol with small transactions.
	ForcedAttachmentSize int
}

// Reply is the final answer to a Submission.
type Reply struct {
	Submission *Submission
	Result     txn.Result
	Err        error
}

// Effects is the work that a Core leaves to its caller.
type Effects struct {
	// Blocks must be proposed in order. Report a refusal with StepDown.
	Blocks  []*block.Block
	Replies []Reply
	// Evaluations must each be run, on any goroutine, and then be passed to
	// FinishEvaluation.
	Evaluations []*Evaluation
	// Drafts must each be compressed, on any goroutine, and then be passed to
	// SealDrafts.
	Drafts []*block.Draft
	// CompressionTask, unless nil, must be run on any goroutine, and then be passed to FinishCompression.
	CompressionTask *CompressionTask
	// Announced must be offered to the other nodes, before the block that announces them is proposed.
	Announced []*block.Attachment
	// NeedsExpiryScan asks for a call of FinishExpiryScan with the result of
	// CollectExpiries on the applied state, or on a newer one.
	NeedsExpiryScan bool
	// MigrationTask, unless nil, must be run on any goroutine, and then be passed to FinishMigrationTask.
	MigrationTask *migration.Task
	// Failure is set if the Core has stepped down instead of sealing an invalid block.
	Failure error
	// Panics describes each panic that has failed a request.
	Panics []error
	// Warnings describes each failure of work that no client waits for.
	Warnings []error
}

// Core sequences the writes of one term. It performs no I/O and
// is not safe for concurrent use. Call Tick after each batch of other calls.
type Core struct {
	settings Settings
	log      Log
	term     uint64
	// now is the process's monotonic time, for timers. time is the cluster's, which the next block gets.
	now     time.Duration
	time    kv.Instant
	effects Effects
	// latestWriteWall is the latest wall time at which a commit may have ended a value, since the last recorded step.
	latestWriteWall int64
	// peakWall is the latest wall time since the last step that keepTokensExpired has acted on.
	peakWall int64

	// state is the applied state plus every sequenced transaction.
	state           writeset.Stack
	appliedSequence uint64
	// head is the position after the last closed batch, and sealed that after the
	// last sealed one. Only sealed has a valid Hash.
	head, sealed block.Position
	open         batch
	inFlight     []*batch
	checker      block.Checker
	// inFlightSize is the total size of inFlight, in uncompressed bytes.
	inFlightSize int
	lastSealTime time.Duration
	// backgroundBlockTime is the earliest time for a block with staging or expiry.
	backgroundBlockTime time.Duration
	// pendingRequests holds the request keys in open and inFlight.
	pendingRequests map[string]block.RequestRecord
	// waitingCount counts the submissions without a reply, and uncommittedCount those
	// of them in open and inFlight.
	waitingCount, uncommittedCount int
	nextCancelCheckTime            time.Duration

	records   recordCache
	limiter   *admission.Limiter
	jobs      jobQueue
	deferred  deferredQueue
	expiries  *expiry.Schedule
	migration migrationState

	// derivedSize is evaluationMemory.sharedSize.
	derivedSize atomic.Int64

	prefetches    prefetchState
	overlayUpkeep overlayUpkeep
	leases        leaseState

	// restores is nil until checkHistory has read them.
	restores              []system.Restore
	lastCheckpointRequest checkpointRequest
	// lastSweptCollection is the key after which SweepCollections continues, or nil.
	lastSweptCollection []byte
	// splitSequence is the last checkpoint on whose manifest no majority of the voters agreed.
	splitSequence uint64

	hasSteppedDown bool
	stepDownTime   time.Duration
}

// NewCore starts to lead in term. state must include every earlier proposal that
// can still commit. clusterTime comes from StartClock.
func NewCore(
	settings Settings, log Log, term uint64, state State, now time.Duration, clusterTime kv.Instant,
) (*Core, error) {
	c := &Core{
		settings: settings, log: log, term: term, time: state.GetTime(),
		state: writeset.Stack{Base: state}, appliedSequence: state.Position().Sequence,
		head: state.Position(), sealed: state.Position(), lastSealTime: now - heartbeatInterval,
		pendingRequests: map[string]block.RequestRecord{},
		expiries:        expiry.NewSchedule(),
		overlayUpkeep:   overlayUpkeep{completions: map[system.OverlayID]*completion{}},
	}
	c.SetTime(now, clusterTime)
	c.limiter = admission.NewLimiter(time.Duration(c.time.Elapsed))
	c.jobs.lastSequenceByToken = map[string]uint64{}
	c.updateLimits()
	c.startLeases()
	if err := c.chooseFirstIndex(); err != nil {
		return nil, err
	}
	if err := c.startMigration(state); err != nil {
		return nil, err
	}
	if err := c.startHistory(); err != nil {
		return nil, err
	}
	position := state.Position()
	start := system.TermStart{Index: position.Index, BlockHash: position.Hash.String(), Time: c.time.Wall}
	c.appendMaintenance(start.BuildOps(&c.state)...)
	c.latestWriteWall, c.peakWall = state.GetTime().Wall, state.GetTime().Wall
	c.recordBackwardStep()
	c.keepTokensExpired()
	return c, nil
}

// SetTime advances the clocks that later calls use.
func (c *Core) SetTime(now time.Duration, clusterTime kv.Instant) {
	c.now, c.time = now, kv.Instant{Wall: clusterTime.Wall, Elapsed: max(c.time.Elapsed, clusterTime.Elapsed)}
	c.recordBackwardStep()
	c.keepTokensExpired()
}

// Tick does the work that is due and returns the effects of all calls since the
// previous Tick.
func (c *Core) Tick() Effects {
	if c.hasSteppedDown {
		c.abandonInFlight()
	} else {
		c.dropCancelled()
		c.resumeDeferred()
		c.maintainOverlays()
		c.expireLeases()
		c.effects.NeedsExpiryScan = c.expiries.StartScanIfDue(c.time, c.head.Sequence+1, c.appliedSequence)
		c.sealDueBlock()
		c.effects.MigrationTask = c.migration.StartTask()
	}
	if c.effects.Failure != nil {
		c.StepDown(nil)
	}
	effects := c.effects
	c.effects = Effects{}
	return effects
}

func (c *Core) sealDueBlock() {
	hasPrefetchStep := c.advancePrefetch() // A block's attachments precede its other fragments.
	usedShare := c.addBackgroundWork()
	c.advanceJobs()
	switch {
	case len(c.open.body.Fragments) > 0 || c.limiter.HasBackgroundUsage():
		c.sealBackgroundBlock(usedShare)
	case hasPrefetchStep:
		backgroundBlockTime := c.backgroundBlockTime // A step must not postpone other stagings.
		c.effects.Drafts = append(c.effects.Drafts, c.closeBatch())
		c.backgroundBlockTime = backgroundBlockTime
	case c.now >= c.nextSealTime():
		c.effects.Drafts = append(c.effects.Drafts, c.closeBatch())
	}
}

func (c *Core) nextSealTime() time.Duration {
	switch {
	case !c.open.hasContent():
		return c.lastSealTime + heartbeatInterval
	case len(c.inFlight) > 0:
		return c.lastSealTime + max(c.limiter.GetBlockInterval(), pipelinedBlockInterval)
	default:
		return c.lastSealTime + c.limiter.GetBlockInterval()
	}
}

// NextDeadline returns when Tick next has work, if nothing else is called.
func (c *Core) NextDeadline() time.Duration {
	if c.hasSteppedDown {
		return c.stepDownTime + settleTimeout
	}
	if c.jobs.hasReleasedLock || !c.leases.IsLoaded() {
		return c.now
	}
	deadline := c.nextSealTime()
	if expiryTime, hasWork := c.nextExpiryTime(); hasWork {
		deadline = min(deadline, expiryTime)
	}
	if stagingTime, hasWork := c.nextStagingTime(); hasWork {
		deadline = min(deadline, stagingTime)
	}
	if prefetchTime, hasWork := c.nextPrefetchTime(); hasWork {
		deadline = min(deadline, prefetchTime)
	}
	if c.prefetches.open != nil { // It waits for reports, which only UpdateAdmission reads.
		deadline = min(deadline, c.now+admission.UpdateInterval)
	}
	if migrationTime, hasWork := c.nextMigrationTime(); hasWork {
		deadline = min(deadline, migrationTime)
	}
	if resumeTime, granted := c.nextResumeTime(); granted != admission.PermitNone {
		deadline = min(deadline, max(resumeTime, c.now))
	}
	return deadline
}

// IsFinished reports whether c has stepped down and answered every submission.
func (c *Core) IsFinished() bool { return c.hasSteppedDown && c.waitingCount == 0 }

func (c *Core) reply(submission *Submission, result txn.Result, err error) {
	if c.waitingCount--; submission.completion != nil {
		submission.completion.endAttempt(c.now, err, &c.effects)
		return
	} else if submission.expiredLease != nil {
		c.finishLeaseExpiry(submission.expiredLease)
		return
	}
	c.effects.Replies = append(c.effects.Replies, Reply{Submission: submission, Result: result, Err: err})
}
