package checker

import (
	"slices"
	"strings"
	"time"
)

// CodeNotStored is the error code of a query that a node's scope does not contain.
const CodeNotStored = "not_stored"

// Scope says that Node may have stored only Prefixes in its Period. A node without any Scope stores every key.
//
// A client cannot see when a follower adopts a new scope. So the new Scope starts before the command that
// changes it, and the old one ends once the follower has answered by the new one. In between both apply: a
// query that only one of them contains may be answered or refused, but an answer must still be right.
type Scope struct {
	Period
	Prefixes []string
}

// ContainsQuery reports whether s has every key that query asks for.
func (s Scope) ContainsQuery(query Query) bool {
	isOutside := func(key string) bool {
		return !slices.ContainsFunc(s.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}
	if len(query.Keys) == 0 {
		return !isOutside(query.Prefix)
	}
	return !slices.ContainsFunc(query.Keys, isOutside)
}

// matchScopes compares query with each scope that may have applied between start and the end of call.
func (a *analysis) matchScopes(call Call, start time.Duration, query Query) (mayBeInside, mayBeOutside bool) {
	for _, scope := range a.Scopes {
		if scope.Node == call.Node && scope.Start <= call.End && start <= scope.End {
			isInside := scope.ContainsQuery(query)
			mayBeInside, mayBeOutside = mayBeInside || isInside, mayBeOutside || !isInside
		}
	}
	return mayBeInside || !mayBeOutside, mayBeOutside
}

// checkReadScope needs no model, so it also rejects "not found" for a key that happens not to exist.
func (a *analysis) checkReadScope(read *Read) {
	mayBeInside, mayBeOutside := a.matchScopes(read.Call, read.Start, read.Query)
	if !mayBeInside {
		a.Counts["reads checked outside a scope"]++
	}
	if read.ErrorCode == "" && !mayBeInside {
		a.addViolation(Scopes, "%s has %d items although it is outside the node's scope, expected %s", read.describe(),
			len(read.Items), CodeNotStored)
	} else if read.ErrorCode == CodeNotStored && !mayBeOutside {
		a.addViolation(Scopes, "%s is within the node's scope, but got %s", read.describe(), read.ErrorMessage)
	}
}

// checkWriteScope allows the refusal of a write only if it deletes or compares a key outside the scope.
// The response to an etcd delete counts the deleted keys, which the node must read.
func (a *analysis) checkWriteScope(request *Request, attempt Attempt) {
	if attempt.ErrorCode != CodeNotStored {
		return
	}
	var query Query
	for _, op := range request.Ops {
		if op.Kind != Put {
			query.Keys = append(query.Keys, op.Key)
		}
	}
	if request.Condition != nil {
		query.Keys = append(query.Keys, request.Condition.Key)
	}
	_, mayBeOutside := a.matchScopes(attempt.Call, attempt.Start, query)
	if len(query.Keys) == 0 || !mayBeOutside {
		a.addViolation(Scopes, "request %s %s reads no key outside the node's scope, but got %s", request.ID,
			attempt.describe(), attempt.ErrorMessage)
	}
}

// checkWatchScope also requires a watch to end when its prefix leaves the scope, since silence means "no change".
func (a *analysis) checkWatchScope(watch *Watch) {
	query := Query{Prefix: watch.Prefix}
	_, mayBeOutside := a.matchScopes(watch.Call, watch.Start, query)
	mayEndInside, _ := a.matchScopes(watch.Call, max(watch.Start, watch.End-FreshnessBound), query)
	if len(watch.Events) > 0 && !mayEndInside {
		a.addViolation(Scopes, "%s watch of %q %s ran outside the node's scope, expected %s", watch.Protocol,
			watch.Prefix, watch.describe(), CodeNotStored)
	} else if watch.ErrorCode == CodeNotStored && !mayBeOutside {
		a.addViolation(Scopes, "%s watch of %q %s is within the node's scope, but got %s", watch.Protocol, watch.Prefix,
			watch.describe(), watch.ErrorMessage)
	}
}
