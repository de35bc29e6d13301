package txn

import (
	"slices"

	"cmp"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/requestid"
)

// Limits on the parts of a request that package kv does not cover.
const (
	MaxIDSize      = 256
	MaxMessageSize = 4 << 10
	MaxConditions  = 10_000
)

// ErrKeysLocked is an overload of a request's keys only. The leader has room for other writes.
var ErrKeysLocked = &errcode.Error{
	Code:    errcode.Overloaded,
	Message: "a large transaction is committing to these keys, and too many writes already wait for it; retry later",
}

// Request is an atomic, conditional write.
type Request struct {
	// ID makes retries idempotent. Each token name has its own IDs.
	ID string
	// Token is the client's secret. The leader authorizes it.
	Token      string
	Message    string
	Conditions []Condition
	// Ops apply if every condition holds, and ElseOps otherwise.
	Ops, ElseOps []kv.Op
	// StepOpCounts, if set, divides Ops into independent writes that only share a commit. Guards and
	// freezes must accept each in turn, as if it were a transaction of its own.
	StepOpCounts []uint64
	// Override bypasses guards and freezes. It needs an administrator's token.
	Override bool
	// Publication, if set, makes Ops a version of a rule set.
	Publication *Publication
	// Overlay, if set, makes the request change a rollout or an override instead of the keys of every site.
	Overlay *OverlayChange
	// Lease, if set, is all that the request does.
	Lease *LeaseChange
	// KeepsPermanentKeys skips each put of Ops that would make a permanent key expire.
	KeepsPermanentKeys bool
	// CountsSkipped asks for an Outcome that counts those puts, and the ones whose ExpiresAt has passed.
	// Without it, such a put ends its key.
	CountsSkipped bool
	// BaseIndex is the highest index whose state a condition refers to. The leader
	// refuses the request if that index does not exist yet.
	BaseIndex uint64
	// IsRetryOnly asks for the recorded result of ID. Without one the error is NotFound,
	// and nothing is applied.
	IsRetryOnly bool
	// ChangeDigest, unless 0, is the Digest of an administrative change, whose Ops and Conditions a node derives
	// from its state at each attempt. A false condition is then not recorded under ID.
	ChangeDigest uint64
	// Deadline refuses an attempt that has no recorded result and arrives too late.
	Deadline requestid.Deadline
}

// Result is the committed outcome of a Request.
type Result struct {
	// Index is the store's index just after the request.
	Index uint64
	// Modified is set if the request changed anything, and so created Index.
	Modified        bool
	ConditionFailed bool
	// Outcome is set in the first answer to a request with an Intent, CountsSkipped or an override. It is also set
	// if it has a Conflict or is Overridden.
	Outcome *Outcome
}

// HasReplacement reports whether one of r.Ops has IsReplacement.
func (r *Request) HasReplacement() bool { return len(r.listReplacements()) > 0 }

// Size returns the bytes of r that count toward kv.MaxTransactionSize.
func (r *Request) Size() int {
	size := kv.SumSizes(r.Ops) + kv.SumSizes(r.ElseOps)
	for i := range r.Conditions {
		condition := &r.Conditions[i]
		size += len(condition.Keys.Start) + len(condition.Keys.End) + len(condition.Value)
	}
	for _, item := range r.ListPastItems() {
		size += len(item.Key) + len(item.Value)
	}
	return size
}

// Validate returns an error that names the first limit or rule that r violates.
func (r *Request) Validate() error {
	systemOpCount, impliedOpCount := countSystemOps(r.Ops), r.Publication.countImpliedOps()
	for _, limit := range [...]struct {
		subject         string
		actual, maximum int
	}{
		{"request_id size in bytes", len(r.ID), MaxIDSize},
		{"message size in bytes", len(r.Message), MaxMessageSize},
		{"condition count", countConditions(r.Conditions), MaxConditions},
		{"operation count", len(r.Ops) + len(r.ElseOps) - systemOpCount - impliedOpCount, kv.MaxTransactionOps},
		{"system operation count", systemOpCount, kv.MaxSystemOps},
		{"transaction size in bytes", r.Size(), kv.MaxTransactionSize},
	} {
		if limit.actual > limit.maximum {
			return errcode.New(errcode.TooLarge, "%s is %d, over the limit of %d", limit.subject, limit.actual,
				limit.maximum)
		}
	}
	for _, ops := range [...][]kv.Op{r.Ops, r.ElseOps} {
		for i := range ops {
			if err := ValidateOp(&ops[i]); err != nil {
				return err
			}
		}
	}
	if err := r.validateSteps(); err != nil {
		return err
	}
	if slices.ContainsFunc(r.ElseOps, hasDeadline) {
		return errcode.New(errcode.InvalidRequest, "a put for a false condition has an expiry time, expected a ttl")
	}
	if r.KeepsPermanentKeys && r.HasReplacement() {
		return errcode.New(errcode.InvalidRequest, "keep_permanent cannot be combined with replace_prefix")
	}
	return cmp.Or(r.validateConditionOverlap(), r.validatePublication(), r.validateOverlay(), r.validateLeases())
}

func countSystemOps(ops []kv.Op) (count int) {
	for i := range ops {
		if ops[i].Space == kv.System {
			count++
		}
	}
	return count
}

// ValidateOp returns an error that names the first limit or rule that op violates.
func ValidateOp(op *kv.Op) error {
	const maxTTLYears, nanosecondsPerYear = 100, 365 * 24 * 3600 * 1e9
	switch {
	case len(op.Key) == 0 && op.Kind != kv.DeleteRange:
		return errcode.New(errcode.InvalidRequest, "key is empty")
	case len(op.Key) > kv.MaxKeySize || len(op.End) > kv.MaxKeySize+1:
		return errcode.New(errcode.TooLarge, "key size in bytes is %d, over the limit of %d",
			max(len(op.Key), len(op.End)), kv.MaxKeySize)
	case len(op.Value) > kv.MaxValueSize:
		return errcode.New(errcode.TooLarge, "value size in bytes of key %q is %d, over the limit of %d", op.Key,
			len(op.Value), kv.MaxValueSize)
	case op.ExpiresAt < 0 || op.ExpiresAt != 0 && (op.TTL != 0 || op.Kind != kv.Put):
		return errcode.New(errcode.InvalidRequest, "expires_at of key %q is out of range, or beside a ttl", op.Key)
	case op.TTL < 0 || op.TTL > maxTTLYears*nanosecondsPerYear:
		return errcode.New(errcode.InvalidRequest, "ttl of key %q is negative or over %d years", op.Key, maxTTLYears)
	}
	return nil
}
