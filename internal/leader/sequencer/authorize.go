package sequencer

import (
	"bytes"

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
	readGrant, writeGrant system.Grant
	account               *admission.Account
}

func newWriter(token system.Token, limiter *admission.Limiter) *writer {
	return &writer{
		Token: token, readGrant: token.ReadGrant(), writeGrant: token.WriteGrant(),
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
	// Of the system records, a writer may test only the Redis type of a prefix that it may read.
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
			"that needs an administrator's token", w.Name, op.Key[len(system.Freezes):])
	}
	return errcode.New(errcode.Forbidden, "token %q is not an administrator's token", w.Name)
}

func (w *writer) allowsOp(op *kv.Op) bool {
	switch {
	case op.Space == kv.System:
		// A writer may declare the Redis type of its own prefix, or start keeping its versions, and nothing else.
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
