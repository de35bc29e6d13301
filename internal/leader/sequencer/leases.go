package sequencer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// This file connects package lease to the write path. A lease ends through an ordinary Submission, whether a client
// revokes it or it expires. So the end waits for locks, is admitted, is staged if it is large, and keeps the versions
// of a rule set whole, like any delete.

const (
	// maxExpiringLeaseCount bounds the expired leases whose ends wait, so that clients keep room in each queue.
	maxExpiringLeaseCount = 1024
	// maxLeaseOpsPerTick bounds the loop's work for expired leases to about that of maxSubmissionsPerTick writes.
	maxLeaseOpsPerTick = 512
)

// leaseState is the part of a Core that ends leases.
type leaseState struct {
	*lease.Table
	// expiryWriter submits the ends of expired leases. expiringCount counts those without a reply.
	expiryWriter  *writer
	expiringCount int
}

func (c *Core) startLeases() {
	c.leases.Table = lease.NewTable()
	c.leases.expiryWriter = newWriter(system.Token{Name: ExpiryAuthor, Admin: true}, c.limiter)
}

// expireLeases submits the ends that are due. A heartbeat follows each call within
// heartbeatInterval, and a commit follows each submission, so it needs no deadline of its own.
func (c *Core) expireLeases() {
	c.leases.LoadBatch(&c.state, c.time.Elapsed)
	for opCount := 0; opCount < maxLeaseOpsPerTick && c.leases.expiringCount < maxExpiringLeaseCount; {
		entry := c.leases.PopExpired(c.time.Elapsed)
		if entry == nil {
			return
		}
		submission, _ := Prepare(&txn.Request{Lease: &txn.LeaseChange{ID: entry.ID}}, c.time) // It is valid.
		submission.expiredLease, entry.CancelEnd = entry, func() { submission.Cancel() }
		c.leases.expiringCount++
		c.Submit(submission)
		opCount += submission.plannedOpCount + 1
	}
}

func (c *Core) finishLeaseExpiry(entry *lease.Entry) {
	c.leases.expiringCount--
	c.leases.FinishAttempt(entry, c.time.Elapsed)
}

// planLeaseEnd gives a revocation the operations that it may have. It runs before each evaluation, because a lease
// can get keys while its end waits or is staged, and a plan that lacks one is refused.
//
// The plan only grows. A job may have staged the delete of a key that has left the lease since, and it notices a
// later put of that key only if the plan, and so its reads, still has the key.
func (c *Core) planLeaseEnd(submission *Submission) {
	if change := submission.Request.Lease; change.IsRevocation() {
		added := slices.DeleteFunc(lease.PlanEnd(&c.state, change.ID), func(op kv.Op) bool {
			return submission.then.writes.ContainsKey(op.Space, op.Key)
		})
		submission.then = submission.then.appendOps(added)
		submission.plannedOpCount = len(submission.then.ops)
	}
}

// checkLeaseCapacity refuses a grant to author beyond the limits.
func (c *Core) checkLeaseCapacity(request *txn.Request, author *writer) error {
	if request.Lease == nil || request.Lease.IsRevocation() {
		return nil
	}
	return c.leases.CheckCapacity(author.Name)
}

// decideLeaseChange decides a request with a Lease. As with expiry, no guard, freeze or overlay has a say in an end:
// the holder could cause it by merely not renewing.
func (e *Evaluation) decideLeaseChange(state kv.Reader) (err error) {
	change := e.submission.Request.Lease
	var ops []kv.Op
	if change.IsRevocation() {
		end := lease.End{ID: change.ID, Planned: e.submission.then.writes, WriteGrant: e.writer.writeGrant}
		if expired := e.submission.expiredLease; expired != nil {
			end.GrantIndex = expired.GrantIndex
		}
		ops, err = end.BuildOps(state)
	} else {
		ops = lease.BuildGrantOps(state, change, &e.writer.Token)
		e.conditionFailed = len(ops) == 0
	}
	if len(ops) == 0 {
		return err
	}
	ops = policy.RevealHiddenValues(state, ops, e.time)
	chosen := branch{ops: ops, writes: writeset.New(ops)}
	return e.adoptBranch(state, chosen, e.thenRules.Match(chosen.writes), nil)
}

// addLeaseOps returns chosen with the records that attach its leased keys.
//
// A rule set takes no leased key, since each registration would displace a kept version. That holds from the start
// of its first rollout, whose entry the put would remove for good.
func (e *Evaluation) addLeaseOps(state kv.Reader, chosen branch, rules policy.Rules) (branch, error) {
	var ruleSets []kv.Range
	for _, rule := range rules {
		if rule.IsVersioned {
			ruleSets = append(ruleSets, rule.Keys)
		}
	}
	for _, overlay := range e.overlays {
		if overlay.Kind == system.OverlayRollout {
			ruleSets = append(ruleSets, overlay.GetKeys())
		}
	}
	for _, keys := range ruleSets {
		for put := range chosen.writes.ScanPuts(kv.User, keys) {
			if put.LeaseID != 0 {
				return chosen, errcode.New(errcode.GuardFailed,
					"key %.200q is in the rule set %q, which takes no key with a lease; use another prefix", put.Key,
					keys.Start)
			}
		}
	}
	restore, _, err := system.FindRestore(state, e.history)
	if err != nil {
		return chosen, err
	}
	ops, err := lease.BuildAttachOps(state, chosen.writes, e.writer.writeGrant, restore.FirstIndex)
	return chosen.appendOps(ops), err
}

// QueryLeases performs queries. The answers hold only once the log has committed index in this term, and the
// leadership is confirmed after the call. They lack what lease.CompleteAnswer adds.
func (c *Core) QueryLeases(queries []txn.LeaseQuery) (answers []txn.LeaseAnswer, index uint64, err error) {
	if c.hasSteppedDown {
		return nil, 0, ErrNotLeader
	}
	restore, _, err := system.FindRestore(&c.state, c.head.History)
	if err != nil {
		return nil, 0, err
	}
	answers = make([]txn.LeaseAnswer, len(queries))
	for i := range queries {
		if holder, err := c.findTokenWriter(queries[i].Token); err != nil {
			answers[i].Err = err
		} else {
			answers[i] = c.leases.AnswerQuery(&c.state, &queries[i], holder.writeGrant, restore.FirstIndex,
				c.time.Elapsed)
		}
	}
	return answers, c.getLastIndex(), nil
}

// QueryLeases performs queries, and logs nothing. confirmLeadership must fail unless a majority still follows this
// voter at some time during its call. The error is ErrNotLeader, or has an errcode.Code.
//
// That confirmation is why the next leader honours a renewal: it is elected after the client has sent the renewal,
// and counts a whole TTL from then.
func (r *Runner) QueryLeases(
	ctx context.Context, queries []txn.LeaseQuery, confirmLeadership func(context.Context) error,
) ([]txn.LeaseAnswer, error) {
	if !r.IsLeading() || r.isStalledAt(time.Since(r.startTime)) {
		return nil, ErrNotLeader
	}
	var answers []txn.LeaseAnswer
	var index, term uint64
	err, finished := ErrNotLeader, make(chan struct{})
	select {
	case r.results <- func() {
		defer close(finished)
		if r.updateTime(); r.core != nil {
			term = r.core.term
			answers, index, err = r.core.QueryLeases(queries)
		}
	}:
		<-finished
	case <-r.stopped:
	case <-ctx.Done():
	}
	if err != nil || r.config.Store.WaitIndex(ctx, index) != nil || confirmLeadership(ctx) != nil ||
		r.leadingTerm.Load() != term {
		return nil, ErrNotLeader
	}
	view := r.config.Store.Acquire()
	defer view.Release()
	if cmp.Or(view.Guard(func() error {
		for i := range answers {
			if err := lease.CompleteAnswer(view, &queries[i], &answers[i]); err != nil {
				answers[i] = txn.LeaseAnswer{Err: err}
			}
		}
		return nil
	}), view.Err()) != nil {
		return nil, ErrNotLeader // A voter with a damaged state stops leading.
	}
	return answers, nil
}
