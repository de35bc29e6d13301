package sequencer

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// Bounds on the jobs that a leader holds at once: their number, the size of their
	// requests, and the size of their decisions, which include previous versions.
	maxJobCount      = 64
	maxJobsSize      = kv.MaxTransactionSize * 3 / 2
	maxDecisionsSize = kv.MaxTransactionSize * 4
	// maxEvaluationCount bounds the cores and the memory that jobs without a lock use.
	maxEvaluationCount = 4
	// maxSchemaMemory bounds the decoded values of their schema checks. It holds the largest beside small ones.
	// A smaller leader has only the memory of its evaluations, and lets a check of a sixteenth of that pass.
	maxSchemaMemory, smallSchemaMemoryDivisor = 512 << 20, 16
	// So that no token can keep out the others, one without a running evaluation may use a reserved
	// one, and one with fewer than reservedJobsPerToken may use the reserved jobs.
	reservedEvaluationCount = 4
	reservedJobCount        = 32
	reservedJobsSize        = 64 << 20
	reservedJobsPerToken    = 4
	// maxLockedStagingSize is staged in about a tenth of a second.
	maxLockedStagingSize = 256 << 10
	// minRecheckInterval is the least time between two evaluations of a job without a lock.
	minRecheckInterval = 50 * time.Millisecond
)

var (
	errTooManyJobs = errcode.New(errcode.Overloaded,
		"the leader is at its limit of %d large transactions or %d bytes in progress; retry later",
		maxJobCount, maxJobsSize)
	errDecisionsTooLarge = errcode.New(errcode.Overloaded,
		"the large transactions in progress and their previous versions exceed %d bytes; retry later", maxDecisionsSize)
)

// job is a request that is too large or too expensive to sequence at once.
//
//  1. It is evaluated in the background, so a request that a condition or a rule refuses is never staged.
//  2. Its operations and undo records are staged between other writes, without a lock.
//  3. It locks the keys that it read, except for its conditions, and is evaluated again if one
//     has changed.
//     A write of a temporary key that a publication leaves alone is no such change; see amendment.
//  4. The difference from what is staged follows, with the version record, and it commits.
//
// A small request takes the lock before step 1, so the writes behind it wait instead of
// repeating the same expensive reads, unless a guard has refused its token's last job.
// A job that finds much left to stage after an evaluation releases its lock and returns to step 2.
// Expensive schema checks never run under the lock, and expensive conditions only after lockConditionsIfStarved.
type job struct {
	// submissions is the request, then its retries.
	submissions []*Submission
	// requestKey is empty if the request has no ID.
	requestKey string
	// undoID names the job's undo records. It is unique among the jobs that commit.
	undoID string
	// lastAwaitedTime is when a client was last seen waiting.
	startTime, lastAwaitedTime time.Duration
	// maxStagingDuration is the default timeout of the request, less commitAllowance.
	maxStagingDuration time.Duration

	phase jobPhase
	// evaluation is the latest one, issued at evaluationTime. hasConflict is set once a
	// key of its reads has changed.
	evaluation     *Evaluation
	evaluationTime time.Duration
	reads          []*writeset.Set
	hasConflict    bool
	amendment      amendment
	// accepted is the start of the decision of a running evaluation, or nil.
	accepted *decision
	// outcome is that of the conditions, unless hasConditionConflict: one of their keys may have
	// changed since. conditionScanCount counts the evaluations that have had to find it, apart from
	// those that interrupt staging, for which isRechecking is set.
	outcome              conditionOutcome
	hasConditionConflict bool
	conditionScanCount   int
	isRechecking         bool
	// counterexample is from the last evaluation that has found the conditions false.
	counterexample counterexample
	// locksConditions is set once reads includes the keys of the conditions.
	locksConditions bool
	// needsSchemaCheck is set while checks of schemas or of newer guards remain that are too expensive for the lock.
	needsSchemaCheck bool
	matchedValues    policy.MatchedValues
	staging          staging
	// prefetch is nil unless the later fragments of staging travel ahead of the log.
	prefetch *prefetch
	// predecessor is a job that must end before this one is evaluated, or nil. See findPredecessor.
	predecessor *job
	// roundSize is what the job last set out to stage without its lock, or math.MaxInt.
	roundSize int
	// restartCount counts the calls of restartWithoutLock, and protectedWrites is from the last, or nil.
	restartCount    int
	protectedWrites *writeset.Set
	// hasReleasedForExpiry is set once queueExpiryOps has released the lock.
	hasReleasedForExpiry bool
	// resolutionTime is that of the next evaluation. It advances only while nothing is staged.
	resolutionTime kv.Instant

	lock lockState
	// blocker is the job that this one waits for while its lock is requested.
	blocker *job
	// deferred and deferredExpiries wait for this job's lock.
	deferred         []deferredSubmission
	deferredExpiries expiry.Deferred
}

type jobPhase uint8

const (
	phaseQueued jobPhase = iota // The job needs an evaluation.
	phaseEvaluating
	phaseEvaluated
)

type jobQueue struct {
	memorySource MemorySource
	// list is oldest first.
	list []*job
	// addedCount counts all jobs of the term.
	addedCount uint64
	// running holds the evaluations that are running, also of dropped jobs, and undoSize counts
	// the undo records that they have built.
	running  []*Evaluation
	undoSize atomic.Int64
	// refusedTokens holds the names of the tokens whose last evaluated job a guard has refused.
	refusedTokens map[string]bool
	// lastSequenceByToken holds, by the name of a token, the block of the last fragment of any of its jobs.
	lastSequenceByToken map[string]uint64
	// hasReleasedLock is set if a job may proceed that advanceJobs has already visited.
	hasReleasedLock bool
	// isPaused keeps new stagings from starting.
	isPaused bool
	// space also pauses the stagings that have started.
	space diskSpace
}

func (q *jobQueue) findByRequestKey(key string) *job {
	for _, j := range q.list {
		if j.requestKey == key {
			return j
		}
	}
	return nil
}

func (q *jobQueue) hasCapacityFor(submission *Submission, tokenName string) bool {
	size, ownCount := submission.size, 0
	for _, j := range q.list {
		size += j.submissions[0].size
		if j.evaluation.writer.Name == tokenName {
			ownCount++
		}
	}
	if ownCount < reservedJobsPerToken {
		return len(q.list) < maxJobCount+reservedJobCount && size <= maxJobsSize+reservedJobsSize
	}
	return len(q.list) < maxJobCount && size <= maxJobsSize
}

// canStartEvaluation reports whether there is room for another evaluation like previous, without a lock.
func (q *jobQueue) canStartEvaluation(previous *Evaluation) bool {
	usedMemory, neededMemory := 0, previous.estimateSchemaMemory()
	for _, running := range q.running {
		usedMemory += running.schemaMemory
	}
	maxMemory := maxSchemaMemory
	if share := previous.memory.maxSize; neededMemory > share/smallSchemaMemoryDivisor {
		maxMemory = min(maxMemory, share)
	}
	if min(usedMemory, neededMemory) > 0 && usedMemory+neededMemory > maxMemory {
		return false
	}
	isOwn := func(running *Evaluation) bool { return running.writer.Name == previous.writer.Name }
	return len(q.running) < maxEvaluationCount ||
		len(q.running) < maxEvaluationCount+reservedEvaluationCount && !slices.ContainsFunc(q.running, isOwn)
}

// addJob takes the incomplete evaluation of a request.
func (c *Core) addJob(evaluation Evaluation) {
	submission := evaluation.submission
	if !c.jobs.hasCapacityFor(submission, evaluation.writer.Name) {
		c.reply(submission, txn.Result{}, errTooManyJobs)
		return
	}
	added := &job{
		submissions:     []*Submission{submission},
		startTime:       c.now,
		lastAwaitedTime: c.now,
		staging:         staging{lastSequence: c.head.Sequence},
		roundSize:       math.MaxInt,
		resolutionTime:  evaluation.resolutionTime,
		matchedValues:   policy.MatchedValues{},

		hasConditionConflict: true,
		needsSchemaCheck:     evaluation.schemaBudget.IsExhausted() || len(evaluation.listNewerGuards()) > 0,
		maxStagingDuration:   txn.EstimateTimeout(submission.Request.Size(), submission.countOps()) - commitAllowance,
	}
	c.jobs.addedCount++
	added.undoID = fmt.Sprintf("%d.%d.%d", c.head.History, c.head.Sequence+1, c.jobs.addedCount)
	if id := submission.Request.ID; id != "" {
		// A retry can complete this job after its first client has gone.
		if !submission.claim() {
			c.reply(submission, txn.Result{}, errCancelled)
			return
		}
		added.requestKey = block.BuildRequestKey(evaluation.writer.Name, id)
	}
	evaluation.decision = decision{}
	added.evaluation, added.reads = &evaluation, evaluation.listReads()
	added.predecessor = c.jobs.findPredecessor(added, c.limiter.GetLimits().GuaranteedRate)
	c.jobs.list = append(c.jobs.list, added)
	c.startEvaluation(added)
}

// advanceJobs moves each job as far as it can go.
func (c *Core) advanceJobs() {
	c.jobs.hasReleasedLock = false
	for _, j := range slices.Clone(c.jobs.list) {
		if j.phase == phaseEvaluated {
			c.advanceEvaluatedJob(j)
		}
		if j.phase == phaseQueued {
			c.startEvaluation(j)
		}
	}
}

func (c *Core) advanceEvaluatedJob(j *job) {
	switch {
	case j.evaluation.isOutcomeReused && j.evaluation.refusal != nil && !c.hasCurrentOutcome(j):
		j.phase = phaseQueued
	case j.evaluation.refusal != nil: // It was true when it was evaluated, and it is not logged.
		c.finishJob(j)
	case j.lock != lockHeld && j.hasOpsToStage():
		if j.isRecheckDue(c.now) {
			j.phase, j.isRechecking = phaseQueued, true
		}
	case !j.hasOpsToStage() && c.queueExpiryOps(j):
	case !c.jobs.acquireLock(j):
	case j.hasConflict, !c.amendDecision(j):
		j.phase = phaseQueued
	case j.hasOpsToStage():
	case !c.hasCurrentInputs(j), !c.hasCurrentOutcome(j):
		j.phase = phaseQueued
	default:
		c.finishJob(j)
	}
}

// isRecheckDue reports whether to stop staging and see if the conditions still hold. The
// interval doubles each time, so constant conflicts cause few evaluations.
func (j *job) isRecheckDue(now time.Duration) bool {
	return j.hasConditionConflict &&
		now-j.evaluationTime >= max(j.evaluationTime-j.startTime, minRecheckInterval)
}

// hasCurrentInputs reports whether the token and the rules of j, which its lock does not
// cover, are still those of its evaluation.
func (c *Core) hasCurrentInputs(j *job) bool {
	current, err := c.newEvaluation(j.submissions[0])
	return err == nil && current.hasSameInputs(j.evaluation)
}

// startEvaluation issues the evaluation of j against the current state.
func (c *Core) startEvaluation(j *job) {
	if slices.Contains(c.jobs.list, j.predecessor) {
		return
	}
	j.predecessor = nil
	hasFreeSlot := c.jobs.canStartEvaluation(j.evaluation)
	// A refusal needs no lock, and a client may repeat it without end.
	isLikelyRefused := j.lock == lockUnneeded && c.jobs.refusedTokens[j.evaluation.writer.Name]
	// The request of a completion is small however many keys it changes.
	locksFirst := j.submissions[0].size <= maxInlineSize && !isLikelyRefused && j.submissions[0].completion == nil
	if j.lock != lockHeld && (!hasFreeSlot || j.blocker != nil && (locksFirst || j.locksConditions)) {
		return
	}
	c.planLeaseEnd(j.submissions[0])
	outcome := c.findCurrentOutcome(j)
	needsScan := outcome == outcomeUnknown && !j.isRechecking
	if needsScan {
		c.lockConditionsIfStarved(j)
	}
	switch {
	case outcome == outcomeUnknown && (!needsScan || !j.locksConditions) || j.needsSchemaCheck:
		if j.lock != lockUnneeded {
			c.releaseLock(j)
		}
		if !hasFreeSlot {
			return
		}
	case (locksFirst || needsScan) && !c.jobs.acquireLock(j):
		return
	case j.lock == lockHeld && !c.hasCurrentInputs(j):
		c.releaseLock(j) // Other rules read other keys.
	}
	if j.lock == lockHeld && c.expiries.HasTurn(c.time, j.readsAnyOf) {
		return
	}
	evaluation, err := c.newEvaluation(j.submissions[0])
	if needsScan {
		if j.conditionScanCount++; j.conditionScanCount > maxConditionScanCount {
			err = errConditionsKeepChanging
		}
	}
	if j.isRechecking = false; err != nil {
		c.refuseJob(j, err)
		return
	}
	evaluation.sequenced, evaluation.evaluatedIndex = c.state.CloneLayers(), c.getLastIndex()
	j.amendment.changes, j.amendment.isDue = nil, false
	evaluation.budget = kv.NewBudget(math.MaxInt64)
	evaluation.schemaBudget, evaluation.matchedValues = evaluation.budget, j.matchedValues
	if j.lock == lockHeld {
		evaluation.schemaBudget = kv.NewBudget(maxInlineSchemaStepCount)
	} else {
		evaluation.schemaMemory = evaluation.estimateSchemaMemory()
	}
	evaluation.outcome, evaluation.isOutcomeReused = outcome, outcome != outcomeUnknown
	evaluation.undoMemory = &undoReservation{sharedSize: &c.jobs.undoSize, decisionsSize: c.jobs.measureDecisions()}
	evaluation.self = &evaluation
	evaluation.undoID, evaluation.stagedOps = j.undoID, j.getStagedOps()
	evaluation.isElseStaged, evaluation.resolutionTime = j.evaluation.conditionFailed, j.resolutionTime
	j.phase, j.evaluation, j.evaluationTime = phaseEvaluating, &evaluation, c.now
	j.reads, j.hasConflict, j.hasConditionConflict = evaluation.listReads(), false, false
	if j.locksConditions {
		j.reads = append(j.reads, j.submissions[0].conditionReads)
	}
	c.jobs.running = append(c.jobs.running, j.evaluation)
	c.effects.Evaluations = append(c.effects.Evaluations, j.evaluation)
}

// FinishEvaluation takes an Evaluation of Effects after its Run has returned.
func (c *Core) FinishEvaluation(evaluation *Evaluation) {
	c.jobs.running = slices.DeleteFunc(c.jobs.running, func(running *Evaluation) bool { return running == evaluation })
	evaluation.undoMemory.release()
	index := slices.IndexFunc(c.jobs.list, func(j *job) bool { return j.evaluation == evaluation })
	if index < 0 {
		return
	}
	j := c.jobs.list[index]
	j.accepted, evaluation.accepted = nil, nil
	j.phase, j.outcome, j.needsSchemaCheck = phaseEvaluated, evaluation.outcome, evaluation.schemaBudget.IsExhausted()
	if evaluation.counterexample.condition != nil {
		j.counterexample = evaluation.counterexample
	}
	if j.needsSchemaCheck {
		// The staged operations stay, for the next evaluation to continue.
		evaluation.decision = decision{ops: evaluation.stagedOps, conditionFailed: evaluation.isElseStaged}
		j.phase = phaseQueued
		return
	}
	evaluation.stagedOps, j.submissions[0].passedGuards = nil, evaluation.passedGuards
	j.noteEvaluation()
	c.jobs.recordGuardOutcome(evaluation)
	if ops, dueCount := c.listExpiryOps(&evaluation.decision); !evaluation.startsWithStagedOps && dueCount > len(ops) {
		// The staging restarts anyway, so it can omit the keys that have expired.
		c.abortStaging(j)
		j.phase, j.resolutionTime = phaseQueued, c.time
		return
	}
	if !evaluation.startsWithStagedOps && len(evaluation.ops) > 0 && j.restartCount < maxUnlockedRestartCount {
		j.restartWithoutLock()
	}
	// Each round of staging without the lock must be at most half the size of the
	// previous one, which bounds the number of rounds.
	isRoundUseful := evaluation.unstagedSize > maxLockedStagingSize && evaluation.unstagedSize <= j.roundSize/2
	if j.lock == lockHeld && isRoundUseful {
		c.releaseLock(j)
	}
	if j.lock != lockHeld && (isRoundUseful || j.roundSize == math.MaxInt) {
		j.roundSize = evaluation.unstagedSize
	}
	if evaluation.size+evaluation.omittedSize > maxInlineSize && c.jobs.measureDecisions() > maxDecisionsSize {
		evaluation.decision = decision{refusal: errDecisionsTooLarge}
	}
	if !evaluation.startsWithStagedOps || evaluation.refusal != nil {
		c.abortStaging(j)
	}
}

func (q *jobQueue) recordGuardOutcome(evaluation *Evaluation) {
	if errcode.Of(evaluation.refusal) != errcode.GuardFailed {
		delete(q.refusedTokens, evaluation.writer.Name)
		return
	}
	if q.refusedTokens == nil {
		q.refusedTokens = map[string]bool{}
	}
	q.refusedTokens[evaluation.writer.Name] = true
}

func (q *jobQueue) measureDecisions() (size int) {
	for _, j := range q.list {
		if j.phase == phaseEvaluated {
			size += j.evaluation.size + j.evaluation.omittedSize + j.evaluation.longKeyMemory
		}
	}
	return size
}

// refuseJob answers j with err, and ends its evaluation if that is running.
func (c *Core) refuseJob(j *job, err error) {
	if j.phase == phaseEvaluating {
		j.evaluation.budget.Cancel()
	}
	j.evaluation = &Evaluation{submission: j.submissions[0], decision: decision{refusal: err}}
	c.finishJob(j)
}

// finishJob sequences the decision of j.
func (c *Core) finishJob(j *job) {
	isWithdrawn := j.requestKey == "" && !j.submissions[0].claim()
	if isWithdrawn || j.evaluation.refusal != nil {
		c.abortStaging(j)
	}
	if isWithdrawn {
		c.dropJob(j, errCancelled)
		return
	}
	c.removeJob(j)
	c.commitDecision(j.evaluation, j.staging.reference, j.submissions...)
}

func (c *Core) removeJob(j *job) {
	c.releaseLock(j)
	j.prefetch.close()
	c.jobs.list = slices.DeleteFunc(c.jobs.list, func(candidate *job) bool { return candidate == j })
}
