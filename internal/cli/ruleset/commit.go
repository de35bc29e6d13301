package ruleset

import (
	"cmp"
	"context"
	"time"
	"unicode/utf8"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Commit carries out p in one transaction, which is txn plus the operations of p.
// It returns an index at which the rule set is as desired, and whether it committed.
//
// It first sends only the changes, on the condition that the rule set is unchanged.
// If it has changed, it sends every key, and the leader takes the difference. So
// other writers cannot make it fail, unless p has UnchangedSince or is an apply
// that races with another apply or rollback, or with the addition of a permanent key.
func (p *Plan) Commit(ctx context.Context, connection *client.Client, txn client.Txn) (uint64, bool, error) {
	if len(txn.Freeze) == 0 {
		if isCurrent, err := p.isCurrentVersion(ctx, connection); isCurrent || err != nil {
			return p.BaseIndex, false, err
		}
	}
	isComplete := p.prefersCompleteTxn()
	isConditional := !isComplete || p.UnchangedSince != 0 || p.protectsAdditions()
	index, err := p.commitTxn(ctx, connection, txn, isComplete, isConditional)
	if client.CodeOf(err) == client.ConditionFailed && isConditional && p.UnchangedSince == 0 {
		index, err = p.commitUnlessAdded(ctx, connection, func() (uint64, error) {
			return p.commitTxn(ctx, connection, txn, true, false)
		})
	}
	return index, err == nil, err
}

// commitTxn makes one attempt. With isConditional, it fails if the rule set has changed since BaseIndex.
func (p *Plan) commitTxn(
	ctx context.Context, connection *client.Client, txn client.Txn, isComplete, isConditional bool,
) (uint64, error) {
	txn = p.buildTxn(txn, isComplete, time.Now())
	if isConditional {
		txn.RuleSet.UnchangedSince, txn.RuleSet.PermanentKeyCount = p.BaseIndex, p.permanentKeyCount
	}
	index, err := commitWhenAdmitted(ctx, connection, txn, client.WithTimeout(p.estimateTimeout(txn.Ops)))
	switch {
	case client.CodeOf(err) != client.ConditionFailed:
		return index, err
	case p.UnchangedSince != 0:
		return 0, errcode.New(errcode.ConditionFailed,
			"prefix %q has changed since index %d, so nothing was applied", p.Prefix, p.UnchangedSince)
	}
	return 0, errcode.New(errcode.ConditionFailed,
		"prefix %q has changed since index %d by another apply or rollback, so nothing was applied",
		p.Prefix, p.ruleSet.Index)
}

// estimateTimeout replaces the node's estimate from the request's size, which
// misses the keys that the leader deletes and the previous values that it logs.
func (p *Plan) estimateTimeout(ops []client.Op) time.Duration {
	size := 0
	for i := range ops {
		size += len(ops[i].Key) + len(ops[i].Value)
	}
	for i := range p.Changes {
		if stored := p.Changes[i].Stored; stored != nil {
			size += len(stored.Key) + len(stored.Value)
		}
	}
	return txn.EstimateTimeout(size, len(ops)+p.Deleted)
}

// isCurrentVersion reports whether the desired rule set is both the stored one and
// the newest applied version, so that a commit would add nothing.
func (p *Plan) isCurrentVersion(ctx context.Context, connection *client.Client) (bool, error) {
	if len(p.Changes) > 0 || p.UnchangedSince != 0 {
		return false, nil
	}
	if len(p.ruleSet.Versions) == 0 {
		return len(p.desired) == 0 && p.Tag == "", nil
	}
	newest := p.ruleSet.Versions[0]
	if p.Tag != "" && p.Tag != newest.Tag {
		return false, nil
	}
	if !p.ruleSet.Edited {
		return true, nil
	}
	// Edits may have produced the desired rule set, as when a manual fix is then
	// added to the file. It must become a version that a rollback can return to.
	remaining := p.desired
	for item, err := range connection.Scan(ctx, p.Prefix, client.WithIndex(newest.Index), client.WithVersions()) {
		switch {
		case err != nil:
			return false, err
		case len(remaining) > 0 && remaining[0].Key == item.Key && isStoredAs(remaining[0], &item):
			remaining = remaining[1:]
		case item.ExpiresAt.IsZero() && p.findOwner(&item) == versions.OwnerRuleSet:
			return false, nil
		}
	}
	return len(remaining) == 0, nil
}

// buildTxn adds the changes of p to txn, or every desired key if isComplete.
func (p *Plan) buildTxn(txn client.Txn, isComplete bool, now time.Time) client.Txn {
	txn.RuleSet = p.buildPublication()
	txn.RuleSet.Complete = isComplete
	if !isComplete || p.RestoredIndex == 0 {
		txn.RuleSet.NotPublishedSince = cmp.Or(p.UnchangedSince, p.ruleSet.Index)
	}
	if isComplete {
		txn.Ops = make([]client.Op, len(p.desired))
		for i, entry := range p.desired {
			txn.Ops[i] = buildOp(entry, now)
		}
	} else {
		txn.Ops = buildChangeOps(p.Changes, now)
	}
	txn.RuleSet.OtherWriterOpCount = p.moveOtherWriterOpsFirst(txn.Ops)
	return txn
}

func (p *Plan) buildPublication() *client.Publication {
	publication := &client.Publication{Prefix: p.Prefix, Prune: p.Prune, Tag: p.Tag, RestoredIndex: p.RestoredIndex}
	if !utf8.ValidString(p.Prefix) {
		publication.Prefix, publication.PrefixBase64 = "", []byte(p.Prefix)
	}
	return publication
}

func buildChangeOps(changes []Change, now time.Time) []client.Op {
	ops := make([]client.Op, len(changes))
	for i, change := range changes {
		ops[i] = client.Op{Kind: client.OpDelete, Key: change.getKey()}
		if change.Action != Delete {
			ops[i] = buildOp(change.Desired, now)
		}
	}
	return ops
}

// moveOtherWriterOpsFirst reorders ops, whose keys are distinct, and counts those that it moved.
func (p *Plan) moveOtherWriterOpsFirst(ops []client.Op) (movedCount uint64) {
	for i := range ops {
		if ops[i].TTL > 0 && p.otherWriterKeys[ops[i].Key] {
			ops[movedCount], ops[i] = ops[i], ops[movedCount]
			movedCount++
		}
	}
	return movedCount
}

// buildOp returns the operation that makes the key of entry as desired at now.
func buildOp(entry *Entry, now time.Time) client.Op {
	if entry.HasExpired(now) {
		return client.Op{Kind: client.OpDelete, Key: entry.Key}
	}
	op := client.Op{Kind: client.OpPut, Key: entry.Key, Value: []byte(entry.Value), TTL: entry.TTL}
	if entry.ExpiresAt != 0 {
		op.TTL = time.Unix(0, entry.ExpiresAt).Sub(now)
	}
	return op
}

// commitWhenAdmitted retries for as long as the cluster answers Overloaded. The
// client backs off between attempts.
func commitWhenAdmitted(
	ctx context.Context, connection *client.Client, txn client.Txn, options ...client.Option,
) (uint64, error) {
	for {
		index, err := connection.Txn(ctx, txn, options...)
		if client.CodeOf(err) != client.Overloaded || ctx.Err() != nil {
			return index, err
		}
	}
}

// prefersCompleteTxn reports whether the changes are most of the rule set, and so not worth an attempt.
func (p *Plan) prefersCompleteTxn() bool { return 2*len(p.Changes) > len(p.desired) }
