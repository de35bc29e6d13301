package ruleset

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/leader/policy"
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
	// The changes are not worth an attempt if they are most of the rule set.
	isComplete := 2*len(p.Changes) > len(p.desired)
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

// CheckRules returns the error with which the current guards and freezes would refuse Commit.
// The node decides. It gets only the changes that a rule may refuse, because sending a million takes seconds.
func (p *Plan) CheckRules(ctx context.Context, connection *client.Client) error {
	if len(p.Changes) == 0 {
		return nil
	}
	guards, guardErr := connection.ListGuards(ctx, client.WithMinIndex(p.BaseIndex))
	freezes, freezeErr := connection.ListFreezes(ctx, client.WithMinIndex(p.BaseIndex))
	const firstCheckCount = 20_000
	var candidates [][]Change
	for _, freeze := range freezes {
		changes := p.selectChanges(freeze.Prefix)
		candidates = append(candidates, changes[:min(1, len(changes))])
	}
	for _, guard := range guards {
		candidates = append(candidates, findInvalidPuts(guard, p.selectChanges(guard.Prefix)),
			p.selectExcess(guard.Prefix, guard.MaxDeletePercent, Delete, Update), // An update may set an expiry.
			p.selectExcess(guard.Prefix, guard.MaxAddPercent, Add),
			p.selectExcess(guard.Prefix, guard.MaxChangePercent, Update))
	}
	for _, changes := range candidates {
		// A rule that refuses the first changes also refuses all of them.
		for count := 0; count < len(changes); {
			count = min(len(changes), max(firstCheckCount, 8*count))
			txn := client.Txn{RuleSet: p.buildPublication(), Ops: buildChangeOps(changes[:count], time.Now())}
			timeout := client.WithTimeout(p.estimateTimeout(txn.Ops))
			if err := connection.CheckRuleSet(ctx, txn, client.WithLinearizable(), timeout); err != nil {
				if count < len(changes) {
					err = fmt.Errorf("in the first %d of %d such changes: %w", count, len(changes), err)
				}
				return err
			}
		}
	}
	return cmp.Or(guardErr, freezeErr)
}

// selectChanges returns the changes of the keys under prefix.
func (p *Plan) selectChanges(prefix string) []Change {
	changes := p.Changes[sort.Search(len(p.Changes), func(i int) bool { return p.Changes[i].getKey() >= prefix }):]
	isOutside := func(i int) bool { return !strings.HasPrefix(changes[i].getKey(), prefix) }
	return changes[:sort.Search(len(changes), isOutside)]
}

// findInvalidPuts returns, in order, the first put that guard refuses in each part of changes.
func findInvalidPuts(guard client.Guard, changes []Change) []Change {
	checkPut, partCount := policy.CompilePutCheck(guard), runtime.GOMAXPROCS(0)
	isInvalid := func(change Change) bool {
		return change.Action != Delete &&
			checkPut(change.Desired.Key[len(guard.Prefix):], []byte(change.Desired.Value)) != nil
	}
	invalid := make([][]Change, partCount)
	var group sync.WaitGroup
	for i := range partCount {
		group.Go(func() {
			part := changes[i*len(changes)/partCount : (i+1)*len(changes)/partCount]
			if index := slices.IndexFunc(part, isInvalid); index >= 0 {
				invalid[i] = part[index : index+1]
			}
		})
	}
	group.Wait()
	return slices.Concat(invalid...)
}

// selectExcess returns the changes under prefix that have one of actions, unless they
// are certainly within maxPercent of the keys under prefix.
func (p *Plan) selectExcess(prefix string, maxPercent *int, actions ...Action) (selected []Change) {
	isPrefixEmpty := strings.HasPrefix(prefix, p.Prefix) && p.Summary == Summary{Added: p.Added}
	if maxPercent == nil || isPrefixEmpty {
		return nil
	}
	for _, change := range p.selectChanges(prefix) {
		if slices.Contains(actions, change.Action) {
			selected = append(selected, change)
		}
	}
	// A guard counts at least the permanent keys under its prefix.
	if strings.HasPrefix(p.Prefix, prefix) && 100*len(selected) <= *maxPercent*int(p.permanentKeyCount) {
		return nil
	}
	return selected
}
