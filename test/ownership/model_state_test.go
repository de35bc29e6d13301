package ownership

// The model_*_test.go files restate docs/ownership.md as a sequential program. They were written from that page alone,
// without reading the implementation. After a mismatch, fix the product or the page. Change these files only to follow
// a sentence of the page.

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"time"
)

// value is an entry or a temporary value. The zero value means that there is none.
type value struct {
	Text      string
	TTL       time.Duration
	ExpiresAt int64 // Unix microseconds.
	// Writer is the ID of the command that set the deadline, or 0 for a permanent value.
	Writer int
}

func (v value) exists() bool      { return v.Text != "" }
func (v value) isExpiring() bool  { return v.TTL != 0 || v.ExpiresAt != 0 }
func (v value) isPermanent() bool { return v.exists() && !v.isExpiring() }

// equals reports whether the texts and deadlines are the same. Each write of a TTL has a deadline of its own.
func (v value) equals(other value) bool {
	if v.TTL == 0 {
		v.Writer = other.Writer
	}
	return v == other
}

// keyState holds both values of a key.
type keyState struct {
	Entry, Temporary value
	// IsEntryHidden is set only if both values exist.
	IsEntryHidden bool
}

func (k keyState) exists() bool { return k.Entry.exists() || k.Temporary.exists() }

func (k keyState) getVisible() value {
	if k.IsEntryHidden || !k.Entry.exists() {
		return k.Temporary
	}
	return k.Entry
}

func (k keyState) equals(other keyState) bool {
	return k.Entry.equals(other.Entry) && k.Temporary.equals(other.Temporary) && k.IsEntryHidden == other.IsEntryHidden
}

// removal is a temporary value that a rollback may bring back.
type removal struct {
	value value
	index uint64
}

// write describes what a commit did to one key.
type write struct {
	key      string
	old, new keyState
	// isEntryWrite is set for a put or a deletion of the entry, even with the same value.
	isEntryWrite bool
	isExpiry     bool
}

// state is the immutable result of a commit. It links to all earlier states.
type state struct {
	index  uint64
	parent *state

	keys map[string]keyState
	// putIndexes holds the index at which each entry was last put.
	putIndexes map[string]uint64
	removals   map[string]removal
	ruleSets   map[string]ruleSet
	onceMarked map[string]bool
	frozen     map[string]bool

	// The remaining fields describe only the commit at index.
	writes            []write
	versionedPrefixes []string
	// remarkedPrefixes got or lost their mark.
	remarkedPrefixes []string
}

func newState() *state {
	return &state{
		keys: map[string]keyState{}, putIndexes: map[string]uint64{}, removals: map[string]removal{},
		ruleSets: map[string]ruleSet{}, onceMarked: map[string]bool{}, frozen: map[string]bool{},
	}
}

func (s *state) createChild(index uint64) *state {
	return &state{
		index: index, parent: s, keys: maps.Clone(s.keys), putIndexes: maps.Clone(s.putIndexes),
		removals: maps.Clone(s.removals), ruleSets: maps.Clone(s.ruleSets), onceMarked: maps.Clone(s.onceMarked),
		frozen: maps.Clone(s.frozen),
	}
}

// getStateAt returns the state that was current at index.
func (s *state) getStateAt(index uint64) *state {
	for s.index > index {
		s = s.parent
	}
	return s
}

// listCommitsAfter yields the commits that followed index, newest first.
func (s *state) listCommitsAfter(index uint64) iter.Seq[*state] {
	return func(yield func(*state) bool) {
		for commit := s; commit.index > index && yield(commit); {
			commit = commit.parent
		}
	}
}

func (s *state) isMarked(prefix string) bool {
	_, isMarked := s.ruleSets[prefix]
	return isMarked
}

// findOwner returns the longest marked prefix of key, or "".
func (s *state) findOwner(key string) (owner string) {
	for prefix := range s.ruleSets {
		if strings.HasPrefix(key, prefix) && len(prefix) > len(owner) {
			owner = prefix
		}
	}
	return owner
}

// isOwnKey reports whether key is under prefix and in no rule set nested within prefix.
func (s *state) isOwnKey(prefix, key string) bool {
	return strings.HasPrefix(key, prefix) && len(s.findOwner(key)) <= len(prefix)
}

// listNested returns the rule sets at any depth within prefix.
func (s *state) listNested(prefix string) []string {
	return slices.DeleteFunc(listKeys(prefix, s.ruleSets), func(nested string) bool { return nested == prefix })
}

func (s *state) hasOwnKey(prefix string) bool {
	return slices.ContainsFunc(listKeys(prefix, s.keys), func(key string) bool { return s.isOwnKey(prefix, key) })
}

func (s *state) hasWriteUnder(prefix string) bool {
	return slices.ContainsFunc(s.writes, func(w write) bool { return strings.HasPrefix(w.key, prefix) })
}

func (s *state) hasOwnWrite(prefix string) bool {
	return slices.ContainsFunc(s.writes, func(w write) bool { return s.isOwnKey(prefix, w.key) })
}

// listKeys returns the keys of table that start with prefix, in order.
func listKeys[V any](prefix string, table map[string]V) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(table)), func(key string) bool {
		return !strings.HasPrefix(key, prefix)
	})
}

func mergeKeys(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// isCovered reports whether one of prefixes is a prefix of key.
func isCovered(key string, prefixes map[string]bool) bool {
	for prefix := range prefixes {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

func arePrefixesRelated(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) }
