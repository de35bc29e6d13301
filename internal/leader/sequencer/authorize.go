package sequencer

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// writer is an authenticated token. Only account is mutable.
type writer struct {
	system.Token
	readGrant, writeGrant, ownerGrant system.Grant
	account                           *admission.Account
}

func newWriter(token system.Token, limiter *admission.Limiter) *writer {
	return &writer{
		Token: token, readGrant: token.ReadGrant(), writeGrant: token.WriteGrant(), ownerGrant: token.OwnerGrant(),
		account: limiter.GetAccount(token.Name),
	}
}

func (w *writer) authorize(request *txn.Request) error {
	if w.Admin {
		return nil
	}
	if request.Override || len(w.writeGrant) == 0 {
		return errcode.New(errcode.Forbidden, "token %q lacks the right to write, or to override guards", w.Name)
	}
	if change := request.Overlay; change.NamesRollout() && !w.writeGrant.AllowsRange(kv.PrefixRange(change.Prefix)) {
		return errcode.New(errcode.Forbidden, "token %q may not write every key under prefix %q", w.Name, change.Prefix)
	}
	for _, condition := range request.Conditions {
		if !w.allowsCondition(&condition) {
			return errcode.New(errcode.Forbidden, "token %q may not read %q", w.Name, condition.Keys.Start)
		}
	}
	for _, ops := range [...][]kv.Op{request.Ops, request.ElseOps} {
		if w.isOwnedUnmark(ops) {
			continue
		}
		for i := range ops {
			if !w.allowsOp(&ops[i]) {
				return w.buildRefusal(&ops[i])
			}
		}
	}
	return nil
}

func (w *writer) allowsCondition(condition *txn.Condition) bool {
	if condition.Space == kv.User {
		return w.readGrant.AllowsRange(condition.Keys)
	}
	// An owner changes a policy on the condition that its table is as it was read.
	if len(w.ownerGrant) > 0 && condition.Space == kv.System && isPolicyTable(condition.Keys) {
		return true
	}
	// Of the other system records, a writer may test only the Redis type of a prefix that it may read.
	key := condition.Keys.Start
	return condition.Space == kv.System && system.Collections.Contains(key) &&
		bytes.Equal(condition.Keys.End, kv.KeyRange(key).End) &&
		w.readGrant.AllowsRange(kv.PrefixRange(key[len(system.Collections):]))
}

// buildRefusal names the right that w lacks for op.
func (w *writer) buildRefusal(op *kv.Op) error {
	switch {
	case op.Space == kv.User:
		return errcode.New(errcode.Forbidden, "token %q may not write %q", w.Name, op.Key)
	case versions.Marks.Contains(op.Key) && op.Kind == kv.Put:
		return errcode.New(errcode.Forbidden, "token %q may not write every key under prefix %q",
			w.Name, op.Key[len(versions.Marks):])
	case system.Freezes.Contains(op.Key):
		return errcode.New(errcode.Forbidden, "token %q may not change the freeze of prefix %q; "+
			"that needs the token of its owner or of an administrator", w.Name, op.Key[len(system.Freezes):])
	}
	return errcode.New(errcode.Forbidden, "token %q is not an administrator's token", w.Name)
}

func (w *writer) allowsOp(op *kv.Op) bool {
	switch {
	case op.Space == kv.System && system.Guards.Contains(op.Key):
		return isOwnedPolicyOp(w.ownerGrant, system.Guards, op, func(guard system.Guard) string { return guard.Prefix })
	case op.Space == kv.System && system.Freezes.Contains(op.Key):
		return isOwnedPolicyOp(w.ownerGrant, system.Freezes, op,
			func(freeze system.Freeze) string { return freeze.Prefix })
	case op.Space == kv.System:
		// Any writer may declare the Redis type of its own prefix, or start keeping its versions, and nothing else.
		if prefix, isCollectionOp := system.ParseCollectionOp(op); isCollectionOp {
			return w.writeGrant.AllowsRange(kv.PrefixRange(prefix))
		}
		prefix := bytes.TrimPrefix(op.Key, []byte(versions.Marks))
		mark := versions.BuildMarkOp(prefix)
		return op.Kind == kv.Put && op.TTL == 0 && bytes.Equal(op.Key, mark.Key) &&
			bytes.Equal(op.Value, mark.Value) && w.writeGrant.AllowsRange(kv.PrefixRange(prefix))
	case op.Kind == kv.DeleteRange:
		return w.writeGrant.AllowsRange(op.Range())
	default:
		return w.writeGrant.AllowsKey(op.Key)
	}
}

func isPolicyTable(keys kv.Range) bool {
	tables := []kv.Range{system.Guards.Range(), system.Freezes.Range(), versions.Marks.Range()}
	return slices.ContainsFunc(tables, func(table kv.Range) bool { return table.Covers(keys) })
}

// isOwnedPolicyOp reports whether op, whose key is in table, puts or deletes the record of a prefix within owned.
// It decodes the record, because the leader loads all policies together: a malformed one would stop every writer.
func isOwnedPolicyOp[T any](owned system.Grant, table system.Table[T], op *kv.Op, getPrefix func(T) string) bool {
	prefix := op.Key[len(table):]
	if !owned.AllowsRange(kv.PrefixRange(prefix)) {
		return false
	}
	if op.Kind != kv.Put {
		return op.Kind == kv.Delete
	}
	record, err := table.Decode(kv.Item{Key: op.Key, Value: op.Value})
	return err == nil && getPrefix(record) == string(prefix) && op.TTL == 0 && op.ExpiresAt == 0
}

// isOwnedUnmark reports whether ops are exactly those that unmark a prefix that w owns. They are judged together,
// because any one of them alone would damage the kept versions.
func (w *writer) isOwnedUnmark(ops []kv.Op) bool {
	if len(ops) == 0 || ops[0].Kind != kv.Delete || !versions.Marks.Contains(ops[0].Key) {
		return false
	}
	prefix := ops[0].Key[len(versions.Marks):]
	isSameOp := func(a, b kv.Op) bool {
		hasSameBytes := bytes.Equal(a.Key, b.Key) && bytes.Equal(a.End, b.End) && bytes.Equal(a.Value, b.Value)
		return hasSameBytes && a.Kind == b.Kind && a.Space == b.Space && a.TTL == 0 && a.ExpiresAt == 0
	}
	return w.ownerGrant.AllowsRange(kv.PrefixRange(prefix)) &&
		slices.EqualFunc(ops, versions.BuildUnmarkOps(prefix), isSameOp)
}
