package service

import (
	"errors"
	"fmt"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// This file decides, for every protocol, which reads a scoped follower refuses with NotStored.
//
// Its store finds nothing outside the scope, and "not found" would tell the reader of a blocklist to allow. Each
// check uses the scope of the view that the read itself uses. So while a scope widens, a new prefix is refused
// up to the instant at which its keys are readable. The scope is checked before the caller's rights, because
// the follower's copy of a token has no rights outside it, although the token may have them at other nodes.

const (
	notStoredAdvice = "; ask a replica, or a follower with a wider scope"
	subjectRecords  = "the cluster's administrative records"
	subjectFleet    = "the state of other nodes"
)

// ErrNeedsFullState is wrapped by the NotStored error of a request for something that no scope includes, such as
// the history of a key or the roster. Such a request has had no effect, so RelayRequest may pass it on. A read of a
// key outside the scope does not wrap it: its client must not come to depend on the upstream without noticing.
var ErrNeedsFullState = errors.New("the request needs a node that stores everything")

// CheckKey fails unless the node stores key, and the caller may read it.
func (r *Read) CheckKey(key []byte) error {
	if !r.view.GetScope().ContainsKey(key) {
		return errcode.New(errcode.NotStored, "this follower does not store key %.200q"+notStoredAdvice, string(key))
	}
	return r.caller.checkKey(key)
}

// CheckRange is CheckKey for every key of keys.
func (r *Read) CheckRange(keys kv.Range) error {
	if !r.view.GetScope().ContainsRange(keys) {
		return newRangeNotStoredError(keys.Start)
	}
	return r.caller.checkRange(keys)
}

// checkPrefix is CheckRange(kv.PrefixRange(prefix)) without the allocation.
func (r *Read) checkPrefix(prefix []byte) error {
	if !r.view.GetScope().ContainsKey(prefix) {
		return newRangeNotStoredError(prefix)
	}
	return r.caller.checkPrefix(prefix)
}

func newRangeNotStoredError(start []byte) error {
	return errcode.New(errcode.NotStored,
		"this follower does not store every key of the range that starts at %.200q"+notStoredAdvice, string(start))
}

// checkVersions is CheckRange for a read that also needs the kept versions, owners or hidden values of keys, or
// the authors of their commits. A scoped follower has none of those, even for its own keys.
func (r *Read) checkVersions(keys kv.Range) error {
	if scope := r.view.GetScope(); scope != nil && scope.ContainsRange(keys) {
		return checkUnscoped(scope, "the history of keys and rule sets")
	}
	return r.CheckRange(keys)
}

func (r *Read) checkUnscoped(subject string) error { return checkUnscoped(r.view.GetScope(), subject) }

// checkUnscoped refuses a request that needs subject, unless scope is nil.
func checkUnscoped(scope *system.Scope, subject string) error {
	if scope != nil {
		return fmt.Errorf("%w: %w", ErrNeedsFullState, errcode.New(errcode.NotStored,
			"a scoped follower does not store %s; send a token, with which it asks its upstream", subject))
	}
	return nil
}
