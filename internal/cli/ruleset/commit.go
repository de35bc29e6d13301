package ruleset

import (
	"context"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// Commit asks the leader to make the rule set equal to the input of p, in one transaction that also has
// the other members of txn. The leader refuses a consequence that confirmed does not cover.
//
// It first omits the unchanged keys. If one of them has changed meanwhile, it sends every key.
func (p *Plan) Commit(
	ctx context.Context, connection *client.Client, txn client.Txn, confirmed client.Confirmation,
) (result client.PublishResult, err error) {
	for _, omitsKeys := range []bool{true, false} {
		if omitsKeys && p.Planner.Unchanged <= p.ChangeCount+len(p.undecidedEntries) {
			continue
		}
		txn = p.buildTxn(txn, omitsKeys)
		txn.RuleSet.Confirmed = &confirmed
		result, err = commitWhenAdmitted(ctx, connection.PublishRuleSet, txn,
			client.WithTimeout(p.estimateTimeout(txn.Ops)))
		if !isFalseCondition(err) {
			return result, err
		}
	}
	if p.UnchangedSince != 0 {
		return result, errcode.New(errcode.ConditionFailed,
			"prefix %q has changed since index %d, so nothing was applied", p.Prefix, p.UnchangedSince)
	}
	return result, errcode.New(errcode.ConditionFailed,
		"prefix %q has changed since index %d by another apply, a rollback or an unmark, so nothing was applied",
		p.Prefix, p.BaseIndex)
}

func isFalseCondition(err error) bool {
	return client.CodeOf(err) == client.ConditionFailed && !txn.IsRolloutConflict(err)
}

// estimateTimeout replaces the node's estimate from the request's size, which
// misses the keys that the leader deletes and the previous values that it logs.
func (p *Plan) estimateTimeout(ops []client.Op) time.Duration {
	size := p.replacedSize
	for i := range ops {
		size += len(ops[i].Key) + len(ops[i].Value)
	}
	return txn.EstimateTimeout(size, len(ops)+p.Planner.Deleted)
}

// buildTxn sets the rule set and the operations of txn.
func (p *Plan) buildTxn(txn client.Txn, omitsKeys bool) client.Txn {
	txn.RuleSet = p.buildPublication()
	txn.RuleSet.Complete, txn.RuleSet.NotPublishedSince = true, p.BaseIndex
	if p.UnchangedSince != 0 {
		txn.RuleSet.UnchangedSince, txn.RuleSet.PermanentKeyCount = p.UnchangedSince, p.permanentKeyCount
	}
	if omitsKeys {
		txn.RuleSet.OmittedIndex, txn.RuleSet.OmittedHash = p.BaseIndex, p.unchangedHash
		txn.Ops = buildChangeOps(p.Changes)
		for _, entry := range p.undecidedEntries {
			txn.Ops = append(txn.Ops, buildPut(entry))
		}
		return txn
	}
	txn.Ops = make([]client.Op, len(p.desired))
	for i := range p.desired {
		txn.Ops[i] = buildPut(&p.desired[i])
	}
	return txn
}

func (o *Options) buildPublication() *client.Publication {
	publication := &client.Publication{Prefix: o.Prefix, Prune: o.Prune, Tag: o.Tag, Rollout: o.Rollout}
	if !utf8.ValidString(o.Prefix) {
		publication.Prefix, publication.PrefixBase64 = "", []byte(o.Prefix)
	}
	return publication
}

func buildChangeOps(changes []Change) []client.Op {
	ops := make([]client.Op, len(changes))
	for i, change := range changes {
		ops[i] = client.Op{Kind: client.OpDelete, Key: change.getKey()}
		if change.Action != Delete {
			ops[i] = buildPut(change.Desired)
		}
	}
	return ops
}

// buildPut does not copy the value, since a client only reads it.
func buildPut(entry *Entry) client.Op {
	return client.Op{
		Kind: client.OpPut, Key: entry.Key, TTL: entry.TTL,
		Value:     unsafe.Slice(unsafe.StringData(entry.Value), len(entry.Value)),
		ExpiresAt: apitypes.ConvertExpiry(entry.ExpiresAt),
	}
}

// commitWhenAdmitted repeats commit for as long as the cluster answers Overloaded. The
// client backs off between attempts.
func commitWhenAdmitted[Result any](
	ctx context.Context, commit func(context.Context, client.Txn, ...client.Option) (Result, error),
	txn client.Txn, options ...client.Option,
) (Result, error) {
	for {
		result, err := commit(ctx, txn, options...)
		if client.CodeOf(err) != client.Overloaded || ctx.Err() != nil {
			return result, err
		}
	}
}

// CommitOverrides makes entries the only overrides that the selectors of txn have under prefix.
func CommitOverrides(
	ctx context.Context, connection *client.Client, prefix string, entries []Entry, txn client.Txn,
) (client.PublishResult, error) {
	txn.Ops = append(make([]client.Op, 0, 1+len(entries)), client.Op{Kind: client.OpDeletePrefix, Key: prefix})
	for i := range entries {
		txn.Ops = append(txn.Ops, buildPut(&entries[i]))
	}
	return commitWhenAdmitted(ctx, connection.CommitTxn, txn)
}
