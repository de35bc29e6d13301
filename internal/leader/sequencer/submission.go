package sequencer

import (
	"slices"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// submissionOverhead approximates the memory that a waiting request holds beyond its size.
const submissionOverhead = 2 << 10

// The bits of Submission.flags.
const (
	flagClaimed = 1 << iota
	flagCancelled
)

var errCancelled = errcode.New(errcode.Overloaded,
	"the leader did not reach the write within the request's timeout; nothing was applied")

// Submission is a valid request, prepared for a Core.
type Submission struct {
	Request *txn.Request

	digest          uint64
	size            int
	then, otherwise branch
	hasReplacement  bool
	maxValueSize    int
	// longKeyMemory is the measureLongKeys of the larger branch.
	longKeyMemory int
	// addsData is the result of mayAddData.
	addsData bool
	// time is when the request arrived. Each ttl counts from it.
	time kv.Instant
	// hasExpiredPuts is set if then has a put whose expires_at had passed at time, and which must end its key.
	hasExpiredPuts bool
	// conditions is those of Request without repetitions, and conditionReads their keys.
	conditions     []txn.Condition
	conditionReads *writeset.Set
	// deletes is the result of listDeleteReads.
	deletes *writeset.Set
	// overlayIDSeed is the rollout.Input.IDSeed of a request with an Overlay.
	overlayIDSeed []byte
	// passedGuards is overlayDecision.passedGuards of the last complete evaluation of its job.
	passedGuards policy.Rules
	// completion is set if the leader itself has submitted the request. It gets the Reply.
	completion *completion
	// leaseRecords is the system keys of the leases that the request names, or nil if it names none.
	leaseRecords *writeset.Set
	// plannedOpCount is set by planLeaseEnd. expiredLease is set if the leader itself has submitted that end.
	plannedOpCount int
	expiredLease   *lease.Entry
	flags          atomic.Uint32
	// replies is where a Runner sends the Reply.
	replies chan Reply
}

// branch is the operations for one outcome of the conditions.
type branch struct {
	ops    []kv.Op
	writes *writeset.Set
}

// Prepare validates and indexes request, and counts its times to live from
// now. Its cost grows with the request, so call it outside the Core's loop.
func Prepare(request *txn.Request, now kv.Instant) (*Submission, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	partCount := len(request.Ops) + len(request.ElseOps) + len(request.Conditions) + len(request.ListPastItems())
	ops, hasExpired := request.Ops, func(op kv.Op) bool { return now.HasReached(op.GetDeadline()) }
	// For a publication, an expired put says that its key is not desired.
	hasExpiredPuts := request.Publication == nil && slices.ContainsFunc(ops, hasExpired)
	// The digest of a large request takes as long as all other steps.
	var digests chan uint64
	if request.ID != "" && partCount > maxInlineStepCount {
		digests = make(chan uint64, 1)
		go func(digests chan<- uint64) { digests <- request.Digest() }(digests)
	}
	if hasExpiredPuts && request.CountsSkipped && len(request.StepOpCounts) == 0 {
		// The caller is told of them. An import of an old export must not end the keys that were renewed since.
		ops, hasExpiredPuts = slices.DeleteFunc(kv.ConcatOps(ops), hasExpired), false
	}
	submission := &Submission{
		Request: request, size: request.Size() + recordOverhead*partCount,
		then:           prepareBranch(ops, now),
		otherwise:      prepareBranch(request.ElseOps, now),
		hasReplacement: request.HasReplacement(), conditions: request.ListDistinctConditions(),
		time: now, hasExpiredPuts: hasExpiredPuts, addsData: mayAddData(request),
	}
	for _, ops := range [...][]kv.Op{request.Ops, request.ElseOps} {
		submission.longKeyMemory = max(submission.longKeyMemory, measureLongKeys(ops))
		for i := range ops {
			submission.maxValueSize = max(submission.maxValueSize, len(ops[i].Value))
		}
	}
	submission.conditionReads = listConditionReads(submission.conditions)
	if request.Lease != nil {
		submission.leaseRecords = lease.ListRecordKeys([]int64{request.Lease.ID})
	} else if ids := request.ListLeaseIDs(); len(ids) > 0 {
		submission.leaseRecords = lease.ListRecordKeys(ids)
	}
	submission.deletes = submission.listDeleteReads()
	if digests != nil {
		submission.digest = <-digests
	} else if request.ID != "" {
		submission.digest = request.Digest()
	}
	return submission, nil
}

var emptyWrites = writeset.New(nil)

func prepareBranch(ops []kv.Op, now kv.Instant) branch {
	if len(ops) == 0 {
		return branch{writes: emptyWrites}
	}
	for i, isCopied := 0, false; i < len(ops); i++ {
		if ops[i].TTL == 0 {
			continue
		}
		if !isCopied { // The caller may retry with the same request.
			ops, isCopied = kv.ConcatOps(ops), true
		}
		ops[i].SetDeadline(now.ComputeDeadline(ops[i].TTL))
	}
	return branch{ops: ops, writes: writeset.New(ops)}
}

// Cancel records that the client no longer waits, so the Core may drop s. It returns
// true if s will certainly not be sequenced. It may be called from any goroutine.
func (s *Submission) Cancel() (isWithdrawn bool) { return s.flags.Or(flagCancelled)&flagClaimed == 0 }

func (s *Submission) isCancelled() bool { return s.flags.Load()&flagCancelled != 0 }

// claim reports whether s may be sequenced. If so, a later Cancel returns false.
func (s *Submission) claim() bool { return s.flags.Or(flagClaimed)&flagCancelled == 0 }

// countOps returns the operations of the longer branch, and at least 1.
func (s *Submission) countOps() int { return max(1, len(s.then.ops), len(s.otherwise.ops)) }

// isDifference reports whether the changes of s are known only after its evaluation.
func (s *Submission) isDifference() bool {
	return s.hasReplacement || s.Request.Publication != nil || s.Request.Overlay != nil
}

// releaseRequest frees the keys and values of a submission that only waits for its Reply.
func (s *Submission) releaseRequest() {
	s.Request, s.then, s.otherwise = nil, branch{}, branch{}
	s.conditions, s.conditionReads, s.deletes, s.leaseRecords = nil, nil, nil, nil
}

// measureMemory returns what s counts toward the limit of a queue.
func (s *Submission) measureMemory() int {
	return s.size + len(s.Request.Message) + submissionOverhead
}
