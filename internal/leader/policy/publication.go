package policy

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// ErrPublicationConflict reports that a condition of a txn.Publication is false.
var ErrPublicationConflict = errors.New("the rule set has changed")

// Resolution is what a publication does in one state. It holds no reference into that state.
type Resolution struct {
	// Ops is empty if the rule set is already as desired.
	Ops     []kv.Op
	Outcome txn.Outcome

	publication *txn.Publication
	// nestedTargets holds, by prefix, the index to which a rollback restores a nested rule set.
	nestedTargets map[string]uint64
	// undoneChanges is that of a rollback to a Target.
	undoneChanges []undoneChange
	hasPastState  bool
	// restoredTTLDigests holds, by prefix, that of the version that a rollback restores, which an apply may renew.
	restoredTTLDigests map[string]uint64
	// sortedTTLOps holds the requested puts with a ttl in key order, once a nested version has needed them.
	sortedTTLOps []kv.Op
	// mayShiftDeadlines caches the result of mayBeFromEarlierCommand for the nested versions.
	mayShiftDeadlines *bool
}

// LabelVersion completes the version that the publication makes of the marked prefix. requestOps still
// have their times to live.
func (r *Resolution) LabelVersion(prefix []byte, requestOps []kv.Op, version *versions.Version) {
	version.IsLabeled, version.TTLDigest = true, r.restoredTTLDigests[string(prefix)]
	if r.mayShiftDeadlines == nil {
		r.mayShiftDeadlines = new(mayBeFromEarlierCommand(r.publication, requestOps))
	}
	version.MayShiftDeadlines = *r.mayShiftDeadlines
	if version.RestoredIndex = r.nestedTargets[string(prefix)]; bytes.Equal(prefix, r.publication.Prefix) {
		version.Tag, version.RestoredIndex = r.publication.Tag, r.Outcome.RestoredIndex
		version.Summary = r.Outcome.Summary
		version.SetTTLDigest(requestOps)
	} else if bytes.HasPrefix(prefix, r.publication.Prefix) {
		version.SetTTLDigest(r.selectTTLOps(requestOps, prefix))
	}
}

// mayBeFromEarlierCommand reports whether a request may be the third release's rollback, or its apply of a file with
// an expires_at. That command sets RestoredIndex or NotPublishedSince, and names no deadline. It sends the remaining
// time to the nanosecond, or omits the entry from a publication that is not complete.
func mayBeFromEarlierCommand(publication *txn.Publication, requestOps []kv.Op) bool {
	if publication.Intent != nil || publication.NotPublishedSince|publication.RestoredIndex == 0 {
		return false
	}
	hasComputedTTL := false
	for i := range requestOps {
		op := &requestOps[i]
		if op.TTL == 0 && op.ExpiresAt != 0 {
			return false
		}
		hasComputedTTL = hasComputedTTL || op.TTL%time.Millisecond != 0
	}
	return hasComputedTTL || !publication.IsComplete
}

// selectTTLOps returns the puts with a ttl under prefix. requestOps must be the same in each call.
func (r *Resolution) selectTTLOps(requestOps []kv.Op, prefix []byte) []kv.Op {
	if r.sortedTTLOps == nil {
		r.sortedTTLOps = []kv.Op{}
		for i := range requestOps {
			if requestOps[i].TTL != 0 {
				r.sortedTTLOps = append(r.sortedTTLOps, requestOps[i])
			}
		}
		slices.SortFunc(r.sortedTTLOps, func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
	}
	ops := r.sortedTTLOps
	ops = ops[sort.Search(len(ops), func(i int) bool { return bytes.Compare(ops[i].Key, prefix) >= 0 }):]
	return ops[:sort.Search(len(ops), func(i int) bool { return !bytes.HasPrefix(ops[i].Key, prefix) })]
}

// ResolvePublication decides what publication does in state at unixTime. ops is those of its
// request, and writes their net effect. Without allowsPrefixDelete, each deleted key has its own operation.
func ResolvePublication(
	state kv.Reader, publication *txn.Publication, ops []kv.Op, writes *writeset.Set, unixTime int64,
	allowsPrefixDelete bool,
) (*Resolution, error) {
	r, err := newResolver(state, publication, unixTime)
	if err == nil {
		err = r.checkConditions()
	}
	if err != nil {
		return nil, err
	}
	if !publication.IsComplete {
		r.Ops = slices.Concat(ops, r.buildOwnerOps(r.ownership.Root, publication.SelectOtherWriterOps(ops)))
		return r.Resolution, r.ownership.Err()
	}
	var entries []entry
	if r.intent.Target != "" {
		entries, err = r.listTargetEntries()
	} else {
		entries = listRequestEntries(writes, r.keys, publication.SelectOtherWriterOps(ops))
	}
	var changes []entry
	if err == nil {
		err = r.planKeys(entries, func(_ *kv.Item, change entry) bool {
			changes = append(changes, change)
			return true
		})
	}
	if err == nil && publication.Intent != nil {
		err = r.checkConfirmation()
	}
	if err != nil {
		return nil, err
	}
	var systemOps []kv.Op
	mark := versions.BuildMarkOp(publication.Prefix)
	for i := range ops {
		if ops[i].Space == kv.System && (!r.isEdit || !bytes.Equal(ops[i].Key, mark.Key)) {
			systemOps = append(systemOps, ops[i])
		}
	}
	// One of systemOps is the mark, except in an edit.
	if len(changes) == 0 && len(systemOps) == 1 && publication.Intent != nil && !r.isEdit {
		if isCurrent, err := r.isCurrentVersion(); isCurrent || err != nil {
			return r.Resolution, err
		}
	}
	if r.intent.Target != "" {
		if err := r.describeFreeze(systemOps); err != nil {
			return nil, err
		}
	}
	r.buildOps(changes, systemOps, allowsPrefixDelete)
	if r.intent.Target != "" {
		if r.Ops, err = r.deadlines.AppendOps(r.Ops, state, r.ownership.Root.Prefix); err == nil {
			err = r.findRestoredTTLDigests()
		}
	}
	return r.Resolution, cmp.Or(err, r.ownership.Err())
}

// findRestoredTTLDigests sets restoredTTLDigests, after buildOps.
func (r *resolver) findRestoredTTLDigests() error {
	targets := maps.Clone(r.nestedTargets)
	targets[string(r.publication.Prefix)], r.restoredTTLDigests = r.Outcome.RestoredIndex, map[string]uint64{}
	for prefix, index := range targets {
		ownership := versions.LoadOwnership(r.state, []byte(prefix))
		kept, listErr := versions.List(r.state, ownership.Root.Prefix)
		digest, err := ownership.FindTTLDigest(ownership.GetScope(ownership.Root).SelectApplied(kept), index)
		if err := cmp.Or(listErr, err, ownership.Err()); err != nil {
			return err
		}
		r.restoredTTLDigests[prefix] = digest
	}
	return nil
}

// checkConditions ignores expiry.
func (r *resolver) checkConditions() error {
	p, scope := r.publication, r.planner.Scope
	if p.NotPublishedSince != 0 && scope.MarkIndex > p.NotPublishedSince {
		return ErrPublicationConflict
	}
	if p.UnchangedSince == 0 {
		return nil
	}
	if len(r.applied) > 0 && r.applied[0].IsDeletion && r.applied[0].Index > p.UnchangedSince {
		return ErrPublicationConflict
	}
	var permanentKeyCount uint64
	for item := range r.state.Scan(kv.User, r.keys) {
		if !r.mayChange(&item) {
			continue
		}
		if item.ModIndex > p.UnchangedSince {
			return ErrPublicationConflict
		}
		if item.ExpiresAt == 0 {
			permanentKeyCount++
		}
	}
	hasLostKey, err := scope.HasLostExpiringKey(r.state, p.Prefix, p.UnchangedSince, r.unixTime)
	if hasLostKey || permanentKeyCount != p.PermanentKeyCount {
		return ErrPublicationConflict
	}
	return err
}

// checkConfirmation refuses the first consequence that the user has not accepted.
func (r *resolver) checkConfirmation() error {
	err := r.planner.ExcludeEditedKeys(func(index uint64, visit func(key string, modIndex uint64) bool) error {
		scan, err := versions.ScanAt(r.state, r.keys, index)
		if err != nil {
			return err
		}
		return scan(func(item kv.Item) bool { return item.ExpiresAt != 0 || visit(string(item.Key), item.ModIndex) })
	})
	if err != nil {
		return err
	}
	if consequence := r.planner.DescribeRemovedAdditions(0); consequence != "" {
		r.Outcome.Notices = append(r.Outcome.Notices, "This had to "+consequence+".")
	}
	confirmed := r.intent.Confirmed
	if confirmed.All {
		return nil
	}
	if consequence := r.planner.DescribeRemovedAdditions(confirmed.AddedIndex); consequence != "" {
		return errcode.New(errcode.GuardFailed, "this would %s; add them to the input, or pass --delete-added",
			consequence)
	}
	var consequence string
	if confirmed.RestoredIndex != r.Outcome.RestoredIndex {
		consequence = r.describeFurtherRollback()
	}
	if !confirmed.Loss {
		consequence = cmp.Or(consequence, r.planner.DescribeLoss())
	}
	if consequence != "" {
		return errcode.New(errcode.GuardFailed, "this would %s; pass --yes to confirm", consequence)
	}
	return nil
}

// isCurrentVersion reports whether a publication that changes no key would add nothing. Edits may have produced
// the desired keys, as when a manual fix is then added to the file. They must become a version that a rollback
// can return to. A rollback to the previous version always counts, so that the next one goes further.
func (r *resolver) isCurrentVersion() (bool, error) {
	if tag := r.publication.Tag; len(r.applied) == 0 || tag != "" && tag != r.applied[0].Tag ||
		r.intent.Target == txn.PreviousVersion {
		return false, nil
	}
	return versions.IsUnedited(r.state, r.publication.Prefix)
}

// describeFreeze adds the restored index to the reason of a freeze of the prefix among ops.
func (r *resolver) describeFreeze(ops []kv.Op) error {
	prefix := string(r.publication.Prefix)
	for i := range ops {
		if ops[i].Kind != kv.Put || !bytes.Equal(ops[i].Key, system.Freezes.Key(prefix)) {
			continue
		}
		freeze, err := system.Freezes.Decode(kv.Item{Key: ops[i].Key, Value: ops[i].Value})
		if err != nil {
			return err
		}
		freeze.Reason = txn.FormatRollbackMessage(r.Outcome.RestoredIndex, freeze.Reason)
		ops[i] = system.Freezes.Put(prefix, freeze)
	}
	return nil
}

// buildOps sets Ops to the deletes and puts of changes, systemOps, and the records of the owners.
// The transaction is also a publication of each nested rule set that it changes.
func (r *resolver) buildOps(changes []entry, systemOps []kv.Op, allowsPrefixDelete bool) {
	root, isRollback := r.ownership.Root, r.intent.Target != ""
	r.Ops = make([]kv.Op, 0, len(changes)+len(systemOps)+4)
	var puts []*kv.Op
	sets, temporaryOps := []*versions.RuleSet{root}, map[*versions.RuleSet][]kv.Op{root: nil}
	for _, change := range changes {
		if op := change.op; isRollback || op.Kind == kv.Delete || change.isTemporary {
			change.op = &kv.Op{
				Kind: op.Kind, Key: bytes.Clone(op.Key), Value: bytes.Clone(op.Value), ExpiresAt: op.ExpiresAt,
				ElapsedDeadline: op.ElapsedDeadline,
			}
		}
		if isRollback {
			r.undoneChanges = append(r.undoneChanges, undoneChange{change.op, change.undoneIndex})
		}
		set := r.ownership.FindRuleSet(change.op.Key)
		if _, isListed := temporaryOps[set]; !isListed {
			sets, temporaryOps[set] = append(sets, set), nil
			r.nestedTargets[string(set.Prefix)] = cmp.Or(change.nestedTarget, r.Outcome.RestoredIndex)
			systemOps = append(systemOps, versions.BuildMarkOp(set.Prefix))
		}
		if change.isTemporary {
			change.op.ExpiresAt = versions.AdjustRestoredDeadline(change.op.ExpiresAt)
			temporaryOps[set] = append(temporaryOps[set], kv.Op{ExpiresAt: change.op.ExpiresAt})
		}
		if change.op.Kind == kv.Put {
			puts = append(puts, change.op)
		} else {
			r.Ops = append(r.Ops, *change.op)
		}
	}
	if allowsPrefixDelete && r.planner.DeletesWholePrefix() {
		r.Ops = append(r.Ops[:0], kv.DeletePrefix(kv.User, r.publication.Prefix))
	}
	for _, put := range puts {
		r.Ops = append(r.Ops, *put)
	}
	r.Ops = append(r.Ops, systemOps...)
	if r.isEdit {
		sets = sets[1:]
	}
	for _, set := range sets {
		r.Ops = append(r.Ops, r.buildOwnerOps(set, temporaryOps[set])...)
	}
}

// buildOwnerOps returns the operations that make the transaction a publication of set.
func (r *resolver) buildOwnerOps(set *versions.RuleSet, temporaryOps []kv.Op) []kv.Op {
	owners := r.rootOwners
	if set != r.ownership.Root || owners == nil {
		owners = r.ownership.GetScope(set).NewOwners()
		for item := range r.state.Scan(kv.User, kv.PrefixRange(set.Prefix)) {
			owners.AddItem(&item)
		}
	}
	return owners.BuildOps(r.state, set.Prefix, temporaryOps)
}
