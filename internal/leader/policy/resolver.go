package policy

import (
	"bytes"
	"cmp"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// entry is what a publication asks for one key. A delete says that the key is not desired.
type entry struct {
	op *kv.Op
	// undoneIndex is the index of the first change that a rollback undoes by op.
	undoneIndex uint64
	// nestedTarget, unless 0, is the index to which op restores an emptied nested rule set.
	nestedTarget uint64
	isTemporary  bool
	// keepsStoredBlock desires a stored temporary block as it is, whatever op says.
	keepsStoredBlock bool
}

// resolver joins the entries of a publication with the stored keys.
type resolver struct {
	*Resolution
	state    kv.Reader
	unixTime int64
	keys     kv.Range
	// intent is the zero Intent if the publication has none.
	intent    txn.Intent
	ownership *versions.Ownership
	deadlines *versions.Deadlines
	// kept is the versions of the prefix, and applied the applied ones.
	kept, applied []versions.Version
	planner       Planner
	// rootOwners is complete after planKeys.
	rootOwners *versions.Owners
	// Stored keys up to omittedIndex need no entry. omittedHash and omittedCount sum those that have none.
	omittedIndex, omittedHash, omittedCount uint64
	followsRollback                         bool
	// isEdit is set for a rollback of an unmarked prefix within a rule set, which is then the Root of ownership.
	// It makes no applied version, because that would adopt the edits elsewhere in the rule set.
	isEdit bool
	// reserveMemory, if set, gets the total that the entries of a rollback need.
	reserveMemory func(size int) error
}

func newResolver(state kv.Reader, publication *txn.Publication, unixTime int64) (r *resolver, err error) {
	r = &resolver{
		Resolution: &Resolution{
			publication: publication, nestedTargets: map[string]uint64{},
			Outcome: txn.Outcome{RestoredIndex: publication.RestoredIndex},
		},
		state: state, unixTime: unixTime, keys: kv.PrefixRange(publication.Prefix),
		ownership: versions.LoadOwnership(state, publication.Prefix),
	}
	if publication.Intent != nil {
		r.intent = *publication.Intent
	}
	scope := *r.ownership.GetScope(r.ownership.Root)
	if r.intent.Target != "" && scope.MarkIndex == 0 {
		nestedPrefixes := scope.NestedPrefixes
		r.ownership = versions.LoadStoredOwnership(state, publication.Prefix)
		scope = *r.ownership.GetScope(r.ownership.Root)
		scope.NestedPrefixes, r.isEdit = nestedPrefixes, scope.MarkIndex != 0
	}
	if r.deadlines, err = versions.LoadDeadlines(state, publication.Prefix); err != nil {
		return nil, err
	}
	r.omittedIndex = r.intent.OmittedIndex
	r.planner = Planner{
		Prefix: string(publication.Prefix), Prune: publication.Prune, Scope: &scope,
		RestoredDelays: r.deadlines.Restored,
		isRollback:     r.intent.Target != "" || publication.RestoredIndex != 0,
	}
	r.planner.skipsNestedChanges = r.planner.isRollback || publication.Intent == nil
	r.kept, err = versions.List(state, publication.Prefix)
	if r.applied = r.planner.Scope.SelectApplied(r.kept); len(r.applied) > 0 && publication.Intent != nil {
		r.planner.AppliedIndex = r.applied[0].Index
	}
	if err == nil && publication.Intent != nil {
		var inheritedIndex uint64
		inheritedIndex, r.planner.KeptIndex, err = versions.FindInheritedIndex(state, publication.Prefix)
		r.planner.AppliedIndex = cmp.Or(inheritedIndex, r.planner.AppliedIndex)
	}
	return r, cmp.Or(err, r.ownership.Err())
}

// mayChange reports whether item counts as a key of the rule set.
func (r *resolver) mayChange(item *kv.Item) bool {
	return r.publication.Prune ||
		r.planner.Scope.FindOwner(string(item.Key), item.ModIndex, item.ExpiresAt) == versions.OwnerRuleSet
}

// listRequestEntries returns the entries for the keys that writes names. temporaryOps is some of its operations.
func listRequestEntries(writes *writeset.Set, keys kv.Range, temporaryOps []kv.Op) (entries []entry) {
	isTemporary := make(map[*kv.Op]bool, len(temporaryOps))
	for i := range temporaryOps {
		isTemporary[&temporaryOps[i]] = true
	}
	for op := range writes.ScanPoints(kv.User, keys) {
		entries = append(entries, entry{op: op, isTemporary: isTemporary[op]})
	}
	return entries
}

// planKeys passes each change to visit, in key order, until that returns false. entries is in key order.
// stored is nil for a new key, and valid only during the call.
func (r *resolver) planKeys(entries []entry, visit func(stored *kv.Item, change entry) bool) (err error) {
	planKey := func(stored *kv.Item, named entry) bool {
		var isChange bool
		named, isChange, err = r.planKey(stored, named)
		return err == nil && (!isChange || visit(stored, named))
	}
	r.rootOwners = r.planner.Scope.NewOwners()
	var stored kv.Item
	for stored = range r.state.Scan(kv.User, r.keys) {
		r.rootOwners.AddItem(&stored)
		for ; len(entries) > 0 && bytes.Compare(entries[0].op.Key, stored.Key) < 0; entries = entries[1:] {
			if !planKey(nil, entries[0]) {
				return err
			}
		}
		var named entry
		if len(entries) > 0 && bytes.Equal(entries[0].op.Key, stored.Key) {
			named, entries = entries[0], entries[1:]
		}
		if !planKey(&stored, named) {
			return err
		}
	}
	for _, named := range entries {
		if !planKey(nil, named) {
			return err
		}
	}
	r.Outcome.Summary = new(r.planner.Summary)
	switch {
	case r.intent.OmittedIndex != 0 && r.omittedHash != r.intent.OmittedHash:
		return ErrPublicationConflict
	case r.hasPastState && r.omittedCount < r.intent.PastState.OmittedCount:
		return txn.ErrPastStateNeeded
	}
	return r.ownership.Err()
}

// planKey returns the change of one key. named.op is nil if no entry names it.
func (r *resolver) planKey(item *kv.Item, named entry) (change entry, isChange bool, err error) {
	var key []byte
	var stored, desired *KeyState
	hasSameValue := true
	if item != nil {
		key = item.Key
		stored = &KeyState{
			ModIndex: item.ModIndex, ExpiresAt: item.ExpiresAt, IsTemporary: r.ownership.IsTemporary(item),
		}
	}
	switch op := named.op; {
	case op == nil && item.ModIndex <= r.omittedIndex && r.mayChange(item):
		desired = stored
		r.omittedHash += HashKey(string(key))
		if item.ExpiresAt == 0 {
			r.omittedCount++
		}
	case op == nil:
	case named.keepsStoredBlock && stored != nil && stored.IsTemporary:
		desired = stored
	case op.Kind == kv.Put && (op.ExpiresAt == 0 || op.ExpiresAt > r.unixTime):
		key, hasSameValue = op.Key, item != nil && bytes.Equal(item.Value, op.Value)
		desired = &KeyState{
			ExpiresAt: op.ExpiresAt, IsTemporary: named.isTemporary, restoresNestedRuleSet: named.nestedTarget != 0,
		}
	}
	action, err := r.planner.PlanKey(string(key), stored, desired, hasSameValue)
	if action == Delete {
		named = entry{op: &kv.Op{Kind: kv.Delete, Key: key}, undoneIndex: findAddedIndex(item, r.Outcome.RestoredIndex)}
	}
	if r.isEdit && (action == Add || action == Update) && desired.ExpiresAt != 0 && !desired.IsTemporary &&
		r.ownership.FindRuleSet(key) == r.ownership.Root {
		err = errcode.New(errcode.InvalidRequest, "key %.200q expires, so only an applied version of its rule set "+
			"can restore it; roll back %q as a whole", key, r.ownership.Root.Prefix)
	}
	return named, action != Keep && action != Unchanged, err
}
