package follower

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// filter decides what a scoped follower may hold, for its state and for its log alike. It is immutable.
//
// It lists what is sent, never what is withheld. So a system table that a later feature adds stays at the
// upstream until someone decides otherwise. That already covers kept versions, undo records, hidden values, the
// audit, the roster and the compression table, all of which can quote keys or values of any prefix.
type filter struct {
	scope *system.Scope
	// isSourceScoped is set if the tokens that it reads have been filtered before.
	isSourceScoped bool
	// keys holds the ranges that are sent of kv.User and of kv.System.
	keys [kv.System + 1]system.Grant
}

func newFilter(scope *system.Scope) *filter {
	var userKeys []kv.Range
	records := []kv.Range{
		system.Tokens.Range(),
		// These tell which indexes a restore has lost, and whether the follower's state has forked.
		system.Restores.Range(), system.FirstIndexes.Range(), system.TermStarts.Range(),
		system.EmptyIndexes.Range(),
		// This tells whether a name without a record in system.Collections may still be a Redis set.
		kv.KeyRange(system.Migrations.Key("")),
		// These hold the site's labels. A scoped upstream also derives the scope of its own followers from them.
		kv.KeyRange(system.Sites.Key(scope.GetSite())), kv.KeyRange(system.Sites.Key(scope.GetEntryName())),
		system.Overlays.Range(), system.OverlayHorizons.Range(), allEntryKeys, // See overlayfilter.go.
	}
	for _, prefix := range scope.GetPrefixes() {
		userKeys = append(userKeys, kv.PrefixRange([]byte(prefix)))
		records = append(records, kv.PrefixRange(system.Collections.Key(prefix)),
			kv.PrefixRange(system.Guards.Key(prefix)))
		for length := range len(prefix) { // The guards of enclosing prefixes also decide how keys are spelled.
			records = append(records, kv.KeyRange(system.Guards.Key(prefix[:length])))
		}
	}
	slices.SortFunc(records, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	records = slices.CompactFunc(records, func(a, b kv.Range) bool { return bytes.Equal(a.Start, b.Start) })
	return &filter{scope: scope, keys: [...]system.Grant{kv.User: userKeys, kv.System: records}}
}

// filterValue returns the value to send for a key that is in f.keys. A malformed token is not sent.
func (f *filter) filterValue(space kv.Space, key, value []byte) (filtered []byte, isSent bool) {
	if space == kv.System && system.Migrations.Contains(key) {
		// Until the end, the record has a NextKey, which may be outside the scope.
		progress, _ := system.Migrations.Decode(kv.Item{Key: key, Value: value})
		return value, progress.Phase == system.MigrationFinished
	}
	if space == kv.System && system.Overlays.Contains(key) {
		return f.filterOverlay(key, value)
	}
	if space != kv.System || !system.Tokens.Contains(key) {
		return value, true
	}
	token, err := system.Tokens.Decode(kv.Item{Key: key, Value: value})
	// A record's rights never change, so a later put of its key gets the same answer.
	isSent = err == nil && f.narrowToken(&token)
	return system.Tokens.Put("", token).Value, isSent
}

// narrowToken removes the prefixes of token that are outside the scope, and reports whether it has a use there.
func (f *filter) narrowToken(token *system.Token) (overlaps bool) {
	if token.Join != "" {
		return token.Join == f.scope.GetSite()
	}
	stored := system.PrefixSet{Prefixes: f.scope.GetPrefixes()}
	isOutside := func(keys kv.Range) bool { return !f.scope.ContainsRange(keys) }
	hasAllPrefixes := token.WritesOnlyInScope || !f.isSourceScoped
	token.WritesOnlyInScope = hasAllPrefixes && !token.Admin && !slices.ContainsFunc(token.WriteGrant(), isOutside)
	token.ReadPrefixes = stored.Intersect(system.PrefixSet{Prefixes: token.ReadPrefixes}).Prefixes
	token.WritePrefixes = stored.Intersect(system.PrefixSet{Prefixes: token.WritePrefixes}).Prefixes
	token.OwnedPrefixes = stored.Intersect(system.PrefixSet{Prefixes: token.OwnedPrefixes}).Prefixes
	return len(token.ReadGrant()) > 0
}

// scanState yields the items of state that are sent, in order of space and key.
func (f *filter) scanState(state kv.Reader) iter.Seq2[kv.Space, kv.Item] {
	return func(yield func(kv.Space, kv.Item) bool) {
		for _, space := range []kv.Space{kv.User, kv.System} {
			for _, keys := range f.keys[space] {
				for item := range state.Scan(space, keys) {
					isSent := f.allowsKey(space, item.Key)
					if !isSent {
						continue
					}
					if item.Value, isSent = f.filterValue(space, item.Key, item.Value); isSent && !yield(space, item) {
						return
					}
				}
			}
		}
	}
}

// filterOps returns the operations with the same effect as ops on the keys that are sent.
func (f *filter) filterOps(ops []kv.Op) (filtered []kv.Op) {
	for _, op := range ops {
		if op.Kind == kv.DeleteRange {
			// It is clipped, because its own bounds may be keys outside the scope.
			for _, keys := range f.keys[op.Space] {
				if deleted := op.Range(); keys.Overlaps(deleted) {
					parts := []kv.Range{keys.Intersect(deleted)}
					if op.Space == kv.System && allEntryKeys.Covers(keys) {
						parts = f.clipEntryRange(parts[0])
					}
					for _, part := range parts {
						clipped := kv.Op{Kind: op.Kind, Space: op.Space, Key: part.Start, End: part.End}
						filtered = append(filtered, clipped)
					}
				}
			}
			continue
		}
		isSent := f.allowsKey(op.Space, op.Key)
		if isSent && op.Kind == kv.Put {
			op.Value, isSent = f.filterValue(op.Space, op.Key, op.Value)
		}
		if isSent {
			filtered = append(filtered, op)
		}
	}
	return filtered
}

// filterBody returns the body of a filtered block. The first operation of each fragment must have its whole value.
//
// Every transaction that takes an index stays, even without an operation, so the follower's indexes are the
// cluster's. Every fragment stays, so that the follower can count those of a staging. No author, message or
// request ID is sent: those are free text about the whole transaction, which may span other prefixes. The
// exception is the author of an expiry, a constant, which tells a watcher that its deletions are independent.
func (f *filter) filterBody(body *block.Body) *block.Body {
	filtered := &block.Body{
		AbortedStagings: body.AbortedStagings, Checkpoint: body.Checkpoint, IsFullCheckpoint: body.IsFullCheckpoint,
	}
	for _, fragment := range body.Fragments {
		filtered.Fragments = append(filtered.Fragments,
			block.Fragment{StagingID: fragment.StagingID, Ops: f.filterOps(fragment.Ops)})
	}
	for i := range body.Transactions {
		source := &body.Transactions[i]
		kept := block.Transaction{Modifies: source.Modifies, Ops: f.filterOps(source.Ops)}
		if source.Author == block.ExpiryAuthor {
			kept.Author = source.Author
		}
		if source.Staged != nil {
			kept.Staged = &block.StagedReference{ID: source.Staged.ID, FragmentCount: source.Staged.FragmentCount}
		}
		if kept.Modifies || kept.Staged != nil || len(kept.Ops) > 0 {
			filtered.Transactions = append(filtered.Transactions, kept)
		}
	}
	return filtered
}
