package load

import (
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// AddScope records that node may store only prefixes from now on. Its earlier scopes apply too, until
// EndEarlierScopes. A scoped node needs its first scope before AddEndpoints. Its clients send the same
// queries as all others, so many of those are outside the scope.
func (w *Workload) AddScope(node string, prefixes []string) {
	period := checker.Period{Node: node, Start: w.GetTime(), End: math.MaxInt64}
	scope := checker.Scope{Period: period, Prefixes: prefixes}
	w.withLock(func() { w.history.Scopes = append(w.history.Scopes, scope) })
}

// EndEarlierScopes records that node has adopted its last scope.
func (w *Workload) EndEarlierScopes(node string) {
	w.withLock(func() {
		var previous *checker.Scope
		for i := range w.history.Scopes {
			if scope := &w.history.Scopes[i]; scope.Node == node {
				if previous != nil {
					previous.End = min(previous.End, w.GetTime())
				}
				previous = scope
			}
		}
	})
}

// findLastScope returns false for a node that stores every key.
func (w *Workload) findLastScope(node string) (last checker.Scope, found bool) {
	w.withLock(func() {
		for _, scope := range w.history.Scopes {
			if scope.Node == node {
				last, found = scope, true
			}
		}
	})
	return last, found
}

// ListStoredPrefixes returns prefixes that together have all the checked keys that node stores.
func (w *Workload) ListStoredPrefixes(node string) []string {
	scope, isScoped := w.findLastScope(node)
	if !isScoped {
		return []string{w.GetPrefix()}
	}
	checked := checker.Scope{Prefixes: []string{w.GetPrefix()}}
	return slices.DeleteFunc(slices.Clone(scope.Prefixes), func(prefix string) bool {
		return !checked.ContainsQuery(checker.Query{Prefix: prefix})
	})
}

// listPartialWatchPrefixes returns the prefixes that a scoped node's clients watch, whether it stores them or
// not. No operation of the workload is partly under one of them.
func (w *Workload) listPartialWatchPrefixes() []string {
	return []string{w.GetPrefix() + "group/0/", w.GetPrefix() + "group/", w.GetPrefix() + "register/"}
}

// listWatchers returns the watchers of endpoint, and those among them that must reach the last write.
func (w *Workload) listWatchers(endpoint Endpoint) (all, stored []watcher) {
	scope, isScoped := w.findLastScope(endpoint.Node)
	if !isScoped {
		all = []watcher{{Endpoint: endpoint}}
		return all, all
	}
	for _, prefix := range w.listPartialWatchPrefixes() {
		all = append(all, watcher{endpoint, prefix})
		if scope.ContainsQuery(checker.Query{Prefix: prefix}) {
			stored = append(stored, watcher{endpoint, prefix})
		}
	}
	return all, stored
}
