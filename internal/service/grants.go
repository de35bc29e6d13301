package service

import (
	"slices"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// grants is the user keys that a Caller may access. It is immutable.
type grants struct {
	read, write, owned system.Grant
	readsAll           bool
}

func buildGrants(token *system.Token) grants {
	read := token.ReadGrant()
	return grants{
		read: read, write: token.WriteGrant(), owned: token.OwnerGrant(), readsAll: read.AllowsRange(kv.Range{}),
	}
}

func (c *Caller) getGrants() *grants {
	if c.scopedGrants == nil {
		return &c.grants
	}
	return c.scopedGrants.loadGrants()
}

// scopedGrants tracks the grants of a token at a scoped follower. It is safe for concurrent use.
//
// That follower's record of the token has only the prefixes within its scope. A wider scope brings a wider record
// under the same indexes, while the cache and open connections keep their Caller. So the grants are the union of the
// records of every scope so far. Each is a subset of the token's rights, which never change, so the union allows
// nothing more than a replica would. It also holds for a read that still uses a view of the previous scope.
type scopedGrants struct {
	store *store.Store
	known atomic.Pointer[knownGrants]
}

// knownGrants is the union of a token's records, up to that of scope.
type knownGrants struct {
	scope  *system.Scope
	token  system.Token
	grants grants
}

func newScopedGrants(stored *store.Store, scope *system.Scope, token *system.Token) *scopedGrants {
	tracked := &scopedGrants{store: stored}
	tracked.known.Store(&knownGrants{scope: scope, token: *token, grants: buildGrants(token)})
	return tracked
}

// loadGrants reads the token's record only if the scope has changed.
func (s *scopedGrants) loadGrants() *grants {
	for {
		known := s.known.Load()
		if known.scope == s.store.GetScope() {
			return &known.grants
		}
		view := s.store.Acquire()
		next := &knownGrants{scope: view.GetScope(), token: known.token}
		record, _, err := system.Tokens.Get(view, known.token.SecretHash) // Caller.checkValid refuses an absent one.
		isReadable := err == nil && view.Err() == nil
		view.Release()
		if !isReadable {
			return &known.grants // The next call tries again.
		}
		next.token.ReadPrefixes = mergePrefixes(known.token.ReadPrefixes, record.ReadPrefixes)
		next.token.WritePrefixes = mergePrefixes(known.token.WritePrefixes, record.WritePrefixes)
		next.token.OwnedPrefixes = mergePrefixes(known.token.OwnedPrefixes, record.OwnedPrefixes)
		next.grants = buildGrants(&next.token)
		s.known.CompareAndSwap(known, next)
	}
}

func mergePrefixes(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
