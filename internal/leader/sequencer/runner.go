package sequencer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/diskspace"
	"github.com/hulvane/epilog/internal/leader/logtime"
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

// idleInterval is how often the loop of a voter that does not lead shows that it runs.
const idleInterval = 2 * time.Second

// maxTurnDuration is several times what a turn of ordinary submissions takes.
const maxTurnDuration = 10 * time.Millisecond

// The inline read budget must include the deleted keys that a scan of the store skips.
var _ kv.BudgetedScanner = (*store.View)(nil)

// Config configures a Runner.
type Config struct {
	Settings
	Store *store.Store
	// GetSmallestVoter is that of MemorySource.
	GetSmallestVoter func() VoterMemory
	// Propose appends a block to the Raft log. An error means that it did not.
	Propose func(term uint64, proposal *block.Block) error
	// OfferAttachments receives Effects.Announced. It is required after a call of FollowFleet.
	OfferAttachments func([]*block.Attachment)
	// GetVoterSet returns Raft's current configuration.
	GetVoterSet func() system.VoterSet
	// ListVoterKeys, if not nil, returns the key that Signer has now, and those of the voters that it has met.
	ListVoterKeys func() (own system.VoterKey, others []system.VoterKey)
	// FetchClockBounds polls the voters' wall clocks, as logtime.FetchBounds does. The default is a single voter's.
	FetchClockBounds func(context.Context) (logtime.Bounds, bool)
	// FetchSealTime returns a host time by which the last applied block was sealed, as
	// logtime.AgeTracker does. It may block briefly. The default is the current host time.
	FetchSealTime func(logtime.Bounds) time.Duration
	Logger        *slog.Logger
}

// Runner drives a Core for each term in which this voter leads.
type Runner struct {
	config         Config
	startTime      time.Time
	listLagReports func() []lag.Report

	// leadingTerm is 0 while this voter does not lead.
	leadingTerm       atomic.Uint64
	leadershipChanged chan struct{}
	// clock is nil while no Core leads. Only the loop sets it, and only after the first lastClockPoll.
	clock         atomic.Pointer[logtime.Clock]
	lastClockPoll atomic.Pointer[clockPoll]
	endedTerm     atomic.Uint64
	// progressTime is when the loop last read the monotonic clock, or 0 before Run.
	progressTime   atomic.Int64
	submissions    submissionQueue
	spaceLevel     atomic.Uint32
	admissionState atomic.Pointer[admission.State]
	// largeStagingUntil is the time since startTime up to which HasLargeStaging holds.
	largeStagingUntil atomic.Int64
	// results carries the outcomes of background work to the loop.
	results chan func()
	stopped chan struct{}

	// The remaining fields belong to the loop.
	view                *store.View
	core                *Core
	coreTerm            uint64
	nextMaintenanceTime time.Duration
	training            *trainingSchedule
	nextAdmissionTime   time.Duration
	background          sync.WaitGroup
}

// NewRunner returns a Runner that does not lead.
func NewRunner(config Config) *Runner {
	if config.FetchClockBounds == nil {
		config.FetchClockBounds = func(ctx context.Context) (logtime.Bounds, bool) {
			return logtime.FetchBounds(ctx, nil)
		}
	}
	if config.FetchSealTime == nil {
		config.FetchSealTime = func(logtime.Bounds) time.Duration { return logtime.ReadHostTime() }
	}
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
func (r *Runner) IsLeading() bool { return r.leadingTerm.Load() != 0 && r.clock.Load() != nil }

// FollowFleet makes admission follow the reports that listReports returns. Call it before Run.
func (r *Runner) FollowFleet(listReports func() []lag.Report) { r.listLagReports = listReports }

// GetAdmission returns the limits that follow the fleet's lag, if the Runner leads a fleet.
func (r *Runner) GetAdmission() (state admission.State, isActive bool) {
	if current := r.admissionState.Load(); current != nil && r.IsLeading() {
		return *current, true
	}
	return admission.State{}, false
}

// Write commits request. Its error is ErrNotLeader or has an errcode.Code.
func (r *Runner) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	now, isLeading := r.ReadTime()
	if !isLeading || r.isStalledAt(time.Since(r.startTime)) {
		return txn.Result{}, ErrNotLeader
	}
	submission, err := Prepare(request.AddDefaultIntent(), now)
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
	r.background.Go(func() { r.runClockPolls(ctx) })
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
			r.updateLeadership(ctx)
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
	r.clock.Store(nil)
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
	now := time.Since(r.startTime)
	r.progressTime.Store(int64(now))
	if r.core != nil && !r.core.hasSteppedDown {
		r.core.SetTime(now, r.advanceClock())
		return now
	}
	r.endedTerm.Store(r.coreTerm)
	r.clock.Store(nil)
	if r.core != nil {
		r.core.SetTime(now, r.core.time)
	}
	return now
}

func (r *Runner) updateLeadership(ctx context.Context) {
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
	bounds, isKnown := r.fetchStartBounds(ctx)
	if !isKnown {
		term = 0 // The next turn of the loop asks again, if this voter still leads.
		syncutil.Notify(r.leadershipChanged)
		return
	}
	if err := r.startCore(term, bounds); err != nil {
		r.config.Logger.Error("cannot sequence writes", "term", term, "error", err)
	}
}

func (r *Runner) startCore(term uint64, bounds logtime.Bounds) error {
	clock, err := StartClock(r.view, r.config.FetchSealTime(bounds), bounds)
	if err != nil {
		return err
	}
	now := time.Since(r.startTime)
	core, err := NewCore(r.config.Settings, r.config.Store, term, r.view, now, clock.ReadTime(logtime.ReadHostTime()))
	if err != nil {
		return err
	}
	core.SetMemorySource(MemorySource{
		GetSmallestVoter: r.config.GetSmallestVoter, MeasureLayers: r.config.Store.MeasureLayerMemory,
	})
	core.preloadRules(func() { r.progressTime.Store(int64(time.Since(r.startTime))) })
	r.core, r.nextMaintenanceTime, r.training = core, now, newTrainingSchedule(r.view, now)
	r.clock.Store(&clock)
	return nil
}

// tickCore carries out the Core's effects and returns the time until its next
// deadline.
func (r *Runner) tickCore() time.Duration {
	now, core := r.updateTime(), r.core
	if core == nil {
		return idleInterval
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
	for _, err := range effects.Warnings {
		r.config.Logger.Warn("background work failed, and will be repeated", "error", err)
	}
	for _, draft := range effects.Drafts {
		r.background.Go(func() {
			draft.Compress()
			r.runInLoop(func() { core.SealDrafts(draft) })
		})
	}
	if task := effects.CompressionTask; task != nil {
		r.background.Go(func() {
			task.Run()
			r.runInLoop(func() { core.FinishCompression(task) })
		})
	}
	if len(effects.Announced) > 0 {
		r.config.OfferAttachments(effects.Announced)
	}
	for _, evaluation := range effects.Evaluations {
		evaluation.OnAccepted = func() { r.runInLoop(func() { core.StageAcceptedOps(evaluation) }) }
		r.readInBackground(func(view *store.View) func() {
			evaluation.Run(readAheadView{view})
			return func() { core.FinishEvaluation(evaluation) }
		})
	}
	if effects.NeedsExpiryScan {
		scanTime, facts := core.time, core.migration.GetFacts()
		r.readInBackground(func(view *store.View) func() {
			expiries := CollectExpiries(view, facts.ConvertItems(view.ScanExpiring()), scanTime)
			return func() { core.FinishExpiryScan(expiries) }
		})
	}
	if task := effects.MigrationTask; task != nil {
		r.readInBackground(func(view *store.View) func() {
			task.Run(view)
			return func() {
				if err := core.FinishMigrationTask(task); err != nil {
					r.config.Logger.Error("stopped the migration to format 3 for this term", "error", err)
				}
			}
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
		return idleInterval
	}
	return core.NextDeadline() - time.Since(r.startTime)
}

func (r *Runner) runMaintenance(now time.Duration) {
	core, spaceLevel := r.core, diskspace.Level(r.spaceLevel.Load())
	core.SetSpaceLevel(spaceLevel)
	if now >= r.nextAdmissionTime {
		r.nextAdmissionTime = now + admission.UpdateInterval
		r.recordLargeStaging(now)
		if core.limiter.GetLimits().SiteCount > 0 && r.listLagReports != nil {
			state := core.UpdateAdmission(r.listLagReports())
			r.admissionState.Store(&state)
		} else {
			r.admissionState.Store(nil)
		}
	}
	if now >= r.nextMaintenanceTime {
		r.nextMaintenanceTime = now + maintenanceInterval
		core.SetVoterSet(r.config.GetVoterSet(), time.Now())
		if r.config.ListVoterKeys != nil {
			core.RecordVoterKeys(r.config.ListVoterKeys())
		}
		core.RecordWallTimeLag(r.clock.Load().MeasureMaxLag(r.lastClockPoll.Load().bounds))
		r.considerTraining(now)
		core.SweepCollections()
		core.SetBacklogged(r.config.Store.IsBacklogged())
		var newestSequence uint64
		if manifest, found := r.config.Store.NewestCheckpoint(); found {
			newestSequence = manifest.Position.Sequence
			core.ConsiderEmptyIndex(manifest.Position.Index)
		}
		core.ConsiderCheckpoint(newestSequence, r.config.Store.NeedsCheckpoint() ||
			spaceLevel.NeedsCheckpoint(r.config.Store) || core.jobs.memorySource.needsCheckpoint())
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
