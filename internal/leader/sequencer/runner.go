package sequencer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/leader/pacing"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/lag"
	"github.com/hulvane/epilog/internal/store"
)

// maintenanceInterval bounds the delay of a checkpoint request or a new voter set.
const maintenanceInterval = 250 * time.Millisecond

// maxTurnDuration is several times what a turn of ordinary submissions takes.
const maxTurnDuration = 10 * time.Millisecond

// The inline read budget must include the deleted keys that a scan of the store skips.
var _ kv.BudgetedScanner = (*store.View)(nil)

// Config configures a Runner.
type Config struct {
	Settings
	Store *store.Store
	// Propose appends a block to the Raft log. An error means that it did not.
	Propose func(term uint64, proposal *block.Block) error
	// GetVoterSet returns Raft's current configuration.
	GetVoterSet func() system.VoterSet
	// ListVoterKeys, if not nil, returns the key that Signer has now, and those of the voters that it has met.
	ListVoterKeys func() (own system.VoterKey, others []system.VoterKey)
	// FetchMajorityTime returns a time that a majority of voters has reached, if a majority answers.
	// It may block briefly, and is called only if this voter leads before seeing a live log.
	FetchMajorityTime func() (time.Time, bool)
	// FetchInitialTime, if not nil, replaces FetchMajorityTime for an empty store. The default is the local clock.
	FetchInitialTime func() (time.Time, bool)
	// FetchSealTime, if not nil, returns a time by which the last applied block was sealed. It may block briefly.
	FetchSealTime func() time.Time
	// IsFollowing, if not nil, reports whether another voter leads term now.
	IsFollowing func(term uint64) bool
	Logger      *slog.Logger
}

// Runner drives a Core for each term in which this voter leads.
type Runner struct {
	config         Config
	startTime      time.Time
	listLagReports func() []lag.Report

	// leadingTerm is 0 while this voter does not lead.
	leadingTerm       atomic.Uint64
	leadershipChanged chan struct{}
	// clockOffset is block time minus monotonic time, or 0 while no Core leads.
	clockOffset atomic.Int64
	// knownOffset is clockOffset whichever voter leads, or 0 until this one has seen a live log.
	knownOffset atomic.Int64
	endedTerm   atomic.Uint64
	// clockBounds is nil until SetClockBounds.
	clockBounds atomic.Pointer[logtime.Bounds]
	// progressTime is when the loop last read the monotonic clock, or 0 before Run.
	progressTime atomic.Int64
	submissions  submissionQueue
	pacingState  atomic.Pointer[pacing.State]
	// results carries the outcomes of background work to the loop.
	results chan func()
	stopped chan struct{}

	// The remaining fields belong to the loop.
	view                *store.View
	clock               Clock
	core                *Core
	coreTerm            uint64
	nextMaintenanceTime time.Duration
	training            *trainingSchedule
	nextPacingTime      time.Duration
	background          sync.WaitGroup
}

// NewRunner returns a Runner that does not lead.
func NewRunner(config Config) *Runner {
	return &Runner{
		config: config, startTime: time.Now(), leadershipChanged: make(chan struct{}, 1),
		submissions: submissionQueue{added: make(chan struct{}, 1)},
		results:     make(chan func()), stopped: make(chan struct{}),
	}
}

// SetLeadership reports that this voter leads term and has applied every earlier
// proposal, or that it stopped leading. It never blocks.
func (r *Runner) SetLeadership(term uint64, isLeading bool) {
	if !isLeading {
		term = 0
	}
	r.leadingTerm.Store(term)
	syncutil.Notify(r.leadershipChanged)
}

// GetEndedTerm returns the last term in which the Runner stopped sequencing.
func (r *Runner) GetEndedTerm() uint64 { return r.endedTerm.Load() }

// IsLeading reports, without a lock, whether the Runner sequences writes.
func (r *Runner) IsLeading() bool { return r.leadingTerm.Load() != 0 && r.clockOffset.Load() != 0 }

// SetClockBounds keeps block time from following a local clock that differs from the majority's.
func (r *Runner) SetClockBounds(bounds logtime.Bounds) { r.clockBounds.Store(&bounds) }

// EstimateTime returns the block time, or the wall time until this voter has seen a live log.
func (r *Runner) EstimateTime() time.Time {
	if offset := r.knownOffset.Load(); offset != 0 {
		return time.Unix(0, offset+int64(time.Since(r.startTime)))
	}
	return time.Now()
}

// FollowFleet makes admission follow the reports that listReports returns. Call it before Run.
func (r *Runner) FollowFleet(listReports func() []lag.Report) { r.listLagReports = listReports }

// GetPacing returns the limits that follow the fleet's lag, if the Runner leads a fleet.
func (r *Runner) GetPacing() (state pacing.State, isActive bool) {
	if current := r.pacingState.Load(); current != nil && r.IsLeading() {
		return *current, true
	}
	return pacing.State{}, false
}

// Write commits request. Its error is ErrNotLeader or has an errcode.Code.
func (r *Runner) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	clockOffset, now := r.clockOffset.Load(), time.Since(r.startTime)
	if clockOffset == 0 || r.isStalledAt(now) {
		return txn.Result{}, ErrNotLeader
	}
	submission, err := Prepare(request, clockOffset+int64(now))
	if err != nil {
		return txn.Result{}, err
	}
	submission.replies = make(chan Reply, 1)
	if ctx.Err() != nil {
		return txn.Result{}, errCancelled
	}
	if err := r.submissions.addSubmission(submission); err != nil {
		return txn.Result{}, err
	}
	// Selecting on r.stopped would make all writers contend for that channel's lock.
	// At a stop, answerRemaining sends the reply instead.
	select {
	case reply := <-submission.replies:
		return reply.Result, reply.Err
	case <-ctx.Done():
	}
	if submission.Cancel() {
		return txn.Result{}, errCancelled
	}
	return txn.Result{}, errcode.New(errcode.OutcomeUnknown,
		"the request ended before the write committed; retry with the same request_id")
}

// AddCertificate logs certificate if this voter leads.
func (r *Runner) AddCertificate(certificate block.CheckpointAttestation) {
	r.runOnCore(func(core *Core) { core.AddCertificate(certificate) })
}

// RequestCheckpoint marks a checkpoint if this voter leads, unless one after
// newestSequence is marked already.
func (r *Runner) RequestCheckpoint(newestSequence uint64) {
	r.runOnCore(func(core *Core) { core.ConsiderCheckpoint(newestSequence, true) })
}

// NoteSplit calls Core.NoteSplit if this voter leads.
func (r *Runner) NoteSplit(sequence uint64) {
	r.runOnCore(func(core *Core) { core.NoteSplit(sequence) })
}

// runOnCore calls use in the loop, if the Runner has a Core.
func (r *Runner) runOnCore(use func(*Core)) {
	r.runInLoop(func() {
		if r.core != nil {
			use(r.core)
		}
	})
}

func (r *Runner) runInLoop(function func()) {
	select {
	case r.results <- function:
	case <-r.stopped:
	}
}

// Run sequences writes until ctx ends.
func (r *Runner) Run(ctx context.Context) error {
	r.view = r.config.Store.Acquire()
	defer func() {
		close(r.stopped)
		r.answerRemaining()
		r.background.Wait()
		r.view.Release()
	}()
	for ctx.Err() == nil {
		// A fault may have interrupted the Core in the middle of a change.
		if err := r.config.Store.CatchFault(func() { r.runLoop(ctx) }); err != nil {
			r.discardCore()
		}
	}
	return nil
}

func (r *Runner) runLoop(ctx context.Context) {
	storeChanged := r.config.Store.Changed()
	r.refreshView()
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-r.leadershipChanged:
			r.updateLeadership()
		case <-storeChanged:
			storeChanged = r.config.Store.Changed()
			r.updateTime()
			r.refreshView()
		case handleResult := <-r.results:
			handleResult()
		case <-r.submissions.added:
			r.updateTime()
			r.submitQueued(maxSubmissionsPerTick)
		}
		timer.Reset(r.tickCore())
	}
}

// submitQueued ends early after maxTurnDuration, so that expensive requests delay neither blocks nor other tokens.
func (r *Runner) submitQueued(maxCount int) {
	taken, deadline := r.submissions.takeSubmissions(maxCount), time.Since(r.startTime)+maxTurnDuration
	for i, submission := range taken {
		if r.core == nil || r.core.hasSteppedDown {
			submission.replies <- Reply{Err: ErrNotLeader}
			continue
		}
		secret := submission.Request.Token
		if r.core.Submit(submission); time.Since(r.startTime) > deadline {
			for _, refused := range r.submissions.returnSubmissions(taken[i+1:], secret) {
				refused.replies <- Reply{Err: errQueueFull}
			}
			return
		}
	}
}

// discardCore ends the term, and replies to the submissions that the Core holds.
func (r *Runner) discardCore() {
	r.clockOffset.Store(0)
	if r.core != nil {
		r.core.StepDown(nil)
		r.core.failInFlight(0, errOutcomeUnknown)
		sendReplies(r.core.Tick().Replies)
		r.core = nil
	}
}

// answerRemaining replies to every submission when the loop has ended.
func (r *Runner) answerRemaining() {
	r.discardCore()
	r.submissions.close()
	r.submitQueued(maxQueuedCount)
}

func sendReplies(replies []Reply) {
	for _, reply := range replies {
		reply.Submission.replies <- reply
	}
}

func (r *Runner) refreshView() {
	previous := r.view
	r.view = r.config.Store.Acquire()
	if r.core != nil {
		r.core.Advance(r.view)
	}
	previous.Release()
}

// updateTime passes the current time to the Core, and returns its monotonic part.
func (r *Runner) updateTime() time.Duration {
	wallTime := time.Now()
	now := wallTime.Sub(r.startTime)
	r.progressTime.Store(int64(now))
	var unixTime, clockOffset int64
	if r.core != nil && !r.core.hasSteppedDown {
		target := wallTime.UnixNano()
		if bounds := r.clockBounds.Load(); bounds != nil {
			target = bounds.SelectTarget(r.clock.extrapolateTime(now), target, wallTime.Sub(bounds.MeasuredAt))
		}
		unixTime = max(r.core.ReadClock(&r.clock, now, target), r.core.blockTime)
		clockOffset = unixTime - int64(now)
		r.clock.AdvanceTo(unixTime)
	} else {
		r.endedTerm.Store(r.coreTerm)
		r.clock.ObserveLog(now, r.view.Time(), r.isLogLive)
		if !r.clock.isSet && r.isLogLive() {
			r.clock.setTime(now, r.view.Time())
		}
	}
	if r.clock.isSet {
		r.knownOffset.Store(r.clock.unixTime - int64(r.clock.updatedAt))
	}
	r.clockOffset.Store(clockOffset)
	if r.core != nil {
		r.core.SetTime(now, unixTime)
	}
	return now
}

// isLogLive reports whether the last applied block is one of the current leader.
func (r *Runner) isLogLive() bool {
	if r.config.IsFollowing == nil {
		return false
	}
	blocks, _ := r.config.Store.ReadBlocks(r.view.Position().Sequence, 1)
	return len(blocks) > 0 && r.config.IsFollowing(blocks[0].Term)
}

func (r *Runner) updateLeadership() {
	term := r.leadingTerm.Load()
	if term == r.coreTerm {
		return
	}
	defer func() { r.coreTerm = term }()
	r.refreshView()
	r.updateTime()
	if r.core != nil {
		r.core.StepDown(nil)
	}
	if term == 0 {
		return
	}
	if r.core != nil {
		r.core.failInFlight(0, errOutcomeUnknown)
		r.tickCore()
	}
	sealTime := time.Now()
	if r.config.FetchSealTime != nil {
		sealTime = r.config.FetchSealTime()
	}
	wallTime := time.Now()
	now := wallTime.Sub(r.startTime)
	if !r.clock.isSet {
		var isKnown bool
		if wallTime, isKnown = r.fetchStartTime(); !isKnown {
			term = 0 // The next turn of the loop asks again, if this voter still leads.
			syncutil.Notify(r.leadershipChanged)
			return
		}
		now = time.Since(r.startTime)
	}
	unixTime := r.clock.ReadTime(now, wallTime.UnixNano())
	core, err := NewCore(r.config.Settings, r.config.Store, term, r.view, now, unixTime)
	if err != nil {
		r.config.Logger.Error("cannot sequence writes", "term", term, "error", err)
		return
	}
	core.ProveLogAge(now - sealTime.Sub(r.startTime))
	r.core, r.nextMaintenanceTime, r.training = core, now, newTrainingSchedule(r.view, now)
}

// fetchStartTime returns the time from which a voter that has seen no live log continues.
func (r *Runner) fetchStartTime() (time.Time, bool) {
	switch {
	case r.view.Time() != 0:
		return r.config.FetchMajorityTime()
	case r.config.FetchInitialTime != nil:
		return r.config.FetchInitialTime()
	default:
		return time.Now(), true
	}
}

// tickCore carries out the Core's effects and returns the time until its next
// deadline.
func (r *Runner) tickCore() time.Duration {
	now, core := r.updateTime(), r.core
	if core == nil {
		return clockSampleInterval
	}
	if !core.hasSteppedDown {
		r.runMaintenance(now)
	}
	effects := core.Tick()
	defer sendReplies(effects.Replies) // Waking the writers must not delay the next blocks.
	if effects.Failure != nil {
		r.config.Logger.Error("stopped sequencing instead of proposing an invalid block", "error", effects.Failure)
	}
	for _, err := range effects.Panics {
		r.config.Logger.Error("refused a write whose evaluation panicked", "error", err)
	}
	for _, draft := range effects.Drafts {
		r.background.Go(func() {
			draft.Compress()
			r.runInLoop(func() { core.SealDrafts(draft) })
		})
	}
	for _, evaluation := range effects.Evaluations {
		r.readInBackground(func(view *store.View) func() {
			evaluation.Run(view)
			return func() { core.FinishEvaluation(evaluation) }
		})
	}
	if effects.NeedsExpiryScan {
		blockTime := core.blockTime
		r.readInBackground(func(view *store.View) func() {
			expiries := CollectExpiries(view.ScanExpiring(), blockTime)
			return func() { core.FinishExpiryScan(expiries) }
		})
	}
	for _, proposal := range effects.Blocks {
		// A decision that was based on damaged data must not enter the log.
		if r.view.Err() != nil || r.config.Store.CheckIntegrity() != nil ||
			r.config.Propose(core.term, proposal) != nil {
			core.StepDown(proposal)
			return 0
		}
	}
	if core.IsFinished() {
		return clockSampleInterval
	}
	return core.NextDeadline() - time.Since(r.startTime)
}

func (r *Runner) runMaintenance(now time.Duration) {
	core := r.core
	if now >= r.nextPacingTime {
		r.nextPacingTime = now + pacing.UpdateInterval
		if core.admission.hasSites && r.listLagReports != nil {
			state := core.UpdatePacing(r.listLagReports())
			r.pacingState.Store(&state)
		} else {
			r.pacingState.Store(nil)
		}
	}
	if now >= r.nextMaintenanceTime {
		r.nextMaintenanceTime = now + maintenanceInterval
		core.SetVoterSet(r.config.GetVoterSet(), time.Now())
		if r.config.ListVoterKeys != nil {
			core.RecordVoterKeys(r.config.ListVoterKeys())
		}
		r.considerTraining(now)
		core.SetBacklogged(r.config.Store.IsBacklogged())
		var newestSequence uint64
		if manifest, found := r.config.Store.NewestCheckpoint(); found {
			newestSequence = manifest.Position.Sequence
		}
		core.ConsiderCheckpoint(newestSequence, r.config.Store.NeedsCheckpoint())
	}
}

// readInBackground calls read on its own goroutine, then the function that read
// returns in the loop.
func (r *Runner) readInBackground(read func(*store.View) func()) {
	core := r.core
	r.background.Go(func() {
		view := r.config.Store.Acquire()
		var handleResult func()
		_ = view.CatchFault(func() { handleResult = read(view) }) // Err reports it.
		if view.Err() != nil {
			handleResult = func() { core.StepDown(nil) }
		}
		view.Release()
		r.runInLoop(handleResult)
	})
}
