package policy

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// ErrPublicationConflict reports that a condition of a txn.Publication is false.
var ErrPublicationConflict = errors.New("the rule set has changed")

// Submission is a request with a publication.
type Submission struct {
	*txn.Publication
	// Writes is the net effect of the request. Its times to live count from StartTime.
	Writes    *writeset.Set
	StartTime kv.Instant
	// ReserveMemory, unless nil, gets each increase or decrease of the memory that the resolution takes beyond
	// the request. Its error ends the resolution.
	ReserveMemory func(size int) error
}

// Resolution is what a publication does in one state. It holds no reference into that state.
type Resolution struct {
	// Ops is empty if the rule set is already as desired. The caller may use its spare capacity.
	Ops     []kv.Op
	Outcome txn.Outcome

	// labels holds, by prefix, the fields that the publication gives each applied version that it makes.
	labels map[string]versions.Version
	// revealedKeys holds the keys whose put only reveals a stored value. hiddenPuts holds the new
	// values that are hidden at once. Guards must judge the second, and not the first.
	revealedKeys map[string]bool
	hiddenPuts   []kv.Op
	// hidingKeys holds the keys that are put and then have a hidden value.
	hidingKeys map[string]bool
	// hasUndoneChange is set if a rollback to a Target changes a key. undoneChanges holds
	// those of its changes that are old enough for any guard to judge.
	undoneChanges                 []undoneChange
	hasUndoneChange, hasPastState bool
	// isIndependent is the result of ignoresTemporaryKeys.
	isIndependent bool
	// resolutionTime is the time with which deadlines were compared.
	resolutionTime kv.Instant
	// These count the added and the updated keys whose values CountExpiredPut has taken.
	expiredAddedCount, expiredUpdatedCount int
}

// CountExpiredPut takes a put of r whose deadline passes before the commit, so that the commit deletes its key.
// state must be the one before that commit.
func (r *Resolution) CountExpiredPut(state kv.Reader, put *kv.Op) {
	stored, _ := versions.LoadValues(state, put.Key) // The resolution has read the same records.
	if live := stored.RemoveExpired(r.resolutionTime); live.Visible == nil {
		r.expiredAddedCount++
	} else if countsAsDeleted := live.GetEntry() != nil && !put.IsPublished; !countsAsDeleted {
		r.expiredUpdatedCount++
	}
}

// BuildOutcome returns a copy of the Outcome, with the counts of what the commit leaves.
func (r *Resolution) BuildOutcome() *txn.Outcome {
	outcome := r.Outcome
	if r.expiredAddedCount+r.expiredUpdatedCount > 0 {
		outcome.Summary = new(*outcome.Summary)
		outcome.Summary.Added -= r.expiredAddedCount
		outcome.Summary.Updated -= r.expiredUpdatedCount
		outcome.Summary.Deleted += r.expiredUpdatedCount
	}
	return &outcome
}

// HasHiddenValue reports whether a key that r puts then has a hidden value, so that its expiry is no deletion.
func (r *Resolution) HasHiddenValue(key []byte) bool { return r.hidingKeys[string(key)] }

// ResolvePublication decides what submission does in state at now.
// Without allowsPrefixDelete, each deleted key has its own operation.
func ResolvePublication(
	state kv.Reader, submission Submission, now kv.Instant, allowsPrefixDelete bool,
) (*Resolution, error) {
	r, err := newResolver(state, submission, now)
	if err == nil {
		err = r.checkConditions()
	}
	if err != nil {
		return nil, err
	}
	switch {
	case r.intent.Target != "":
		err = r.resolveRollback()
	case r.IsComplete:
		err = r.planApply()
	default:
		err = r.planPartialApply()
	}
	if err == nil && r.Intent != nil {
		err = r.checkConfirmation()
	}
	if err != nil {
		return nil, err
	}
	systemOps, err := r.listSystemOps()
	if err != nil {
		return nil, err
	}
	// Without a change, recordOps only deletes the records of expired values, which can wait for the next commit.
	isEmptyEdit := r.isEdit && r.changeCount == 0 && len(systemOps) == 0
	hasOnlyMark := !r.isEdit && len(systemOps) == 1
	if isEmptyEdit || hasOnlyMark && r.isCurrentVersion() {
		return r.Resolution, nil
	}
	var prefixDelete *kv.Op
	if allowsPrefixDelete && r.IsComplete && r.planner.DeletesWholePrefix() && !r.keepsStoredKey {
		prefixDelete = new(kv.DeletePrefix(kv.User, r.Prefix))
	}
	for _, nested := range r.changedNestedSets {
		systemOps = append(systemOps, versions.BuildMarkOp(nested.Prefix))
	}
	r.isIndependent = r.ignoresTemporaryKeys()
	r.Ops = r.userOps.buildOps(prefixDelete, r.recordOps, systemOps)
	return r.Resolution, r.labelVersions()
}

// checkConditions decides the conditions of the publication from the stored indexes.
func (r *resolver) checkConditions() error {
	if r.NotPublishedSince != 0 && versions.FindLastVersionIndex(r.state, r.Prefix, r.applied) > r.NotPublishedSince {
		return ErrPublicationConflict
	}
	if r.UnchangedSince == 0 {
		return nil
	}
	changeIndex, isCovered := versions.FindLastChangeIndex(r.state, r.Prefix, r.Prune)
	if changeIndex > r.UnchangedSince || !isCovered && !r.hasReviewedKeys() {
		return ErrPublicationConflict
	}
	return nil
}

// hasReviewedKeys decides UnchangedSince for a prefix outside any rule set, whose changes no record shows.
func (r *resolver) hasReviewedKeys() bool {
	var permanentKeyCount uint64
	for item := range r.state.Scan(kv.User, kv.PrefixRange(r.Prefix)) {
		if !r.Prune && (r.isNested(item.Key) || versions.IsTemporary(&item)) {
			continue
		}
		if item.ModIndex > r.UnchangedSince {
			return false
		}
		if item.ExpiresAt == 0 {
			permanentKeyCount++
		}
	}
	if r.Prune { // A temporary value that an entry of a nested rule set hides would be removed too.
		for record := range r.state.Scan(kv.System, versions.HiddenValues.GetRange(r.Prefix)) {
			if record.ModIndex > r.UnchangedSince {
				return false
			}
		}
	}
	return permanentKeyCount == r.PermanentKeyCount
}

// excludeEditedKeys must follow the last key.
func (r *resolver) excludeEditedKeys() error {
	candidates := r.planner.removedAdditions
	return r.planner.ExcludeEditedKeys(func(index uint64, visit func(key string, modIndex uint64) bool) error {
		keys := kv.PrefixRange(r.Prefix)
		kept, err := versions.FindVersions(r.state, keys, index)
		if err != nil {
			return err
		}
		keys.Start = []byte(candidates[0].key) // A single added key must not cost a scan of a million.
		return versions.ScanState(r.state, kept, keys, index,
			func(item kv.Item) bool { return item.ExpiresAt != 0 || visit(string(item.Key), item.ModIndex) })
	})
}

// checkConfirmation refuses the first consequence that the user has not accepted.
func (r *resolver) checkConfirmation() error {
	if err := r.excludeEditedKeys(); err != nil {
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
		remedy := "add them to the input, or pass --delete-added"
		if r.intent.Target != "" {
			remedy = "pass --delete-added, and put them again if they must stay"
		}
		return errcode.New(errcode.GuardFailed, "this would %s; %s", consequence, remedy)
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

// isCurrentVersion reports whether the publication would add nothing. That it changes no key is not enough: edits
// may have produced the desired keys, as when a manual fix is then added to the file, and they must become a
// version that a rollback can return to. A rollback to the previous version always counts, so that the next
// one goes further.
func (r *resolver) isCurrentVersion() bool {
	if r.Intent == nil || r.changeCount > 0 || len(r.applied) == 0 || r.intent.Target == txn.PreviousVersion {
		return false
	}
	adoptsAddedKeys := r.applied[0].InheritedIndex != 0 && r.intent.Target == ""
	return !adoptsAddedKeys && (r.Tag == "" || r.applied[0].HasTag(r.Tag)) && r.isUnedited(r.Prefix, r.applied)
}

// isUnedited reports whether the rule set of prefix has not changed since the first of applied.
func (r *resolver) isUnedited(prefix []byte, applied []versions.Version) bool {
	changeIndex, _ := versions.FindLastChangeIndex(r.state, prefix, false)
	return len(applied) > 0 && changeIndex <= applied[0].Index
}

// listSystemOps returns the system operations of the request. An edit omits its mark, and the freeze
// of a rollback gets the restored index in its reason.
func (r *resolver) listSystemOps() (ops []kv.Op, err error) {
	for op := range r.Writes.ScanPoints(kv.System, kv.Range{}) {
		isFreeze := op.Kind == kv.Put && bytes.Equal(op.Key, system.Freezes.Key(string(r.Prefix)))
		switch {
		case r.isEdit && bytes.Equal(op.Key, versions.Marks.Key(string(r.Prefix))):
		case isFreeze && r.intent.Target != "":
			freeze, err := system.Freezes.Decode(kv.Item{Key: op.Key, Value: op.Value})
			if err != nil {
				return nil, err
			}
			freeze.Reason = txn.FormatRollbackMessage(r.Outcome.RestoredIndex, freeze.Reason)
			ops = append(ops, system.Freezes.Put(string(r.Prefix), freeze))
		default:
			ops = append(ops, *op)
		}
	}
	return ops, nil
}

// labelVersions sets labels. The publication is also an applied version of each nested rule set that it changes.
func (r *resolver) labelVersions() error {
	root, isRepeat := r.planner.Ownership.Root, map[*versions.RuleSet]bool{}
	for _, set := range r.changedNestedSets {
		applied, err := versions.ListApplied(r.state, set.Prefix)
		if err != nil {
			return err
		}
		if isRepeat[set] = r.hasSameInput(set, applied); !isRepeat[set] || !r.isUnedited(set.Prefix, applied) {
			r.excludeRepeats(set.Outer)
		}
	}
	switch hasSameInput := r.hasSameInput(root, r.applied); {
	case r.IsComplete && hasSameInput:
		isRepeat[root] = true
	case hasSameInput || r.changeCount == 0: // Edits of the keys that a partial input omits would join the version.
		isRepeat[root] = r.isUnedited(r.Prefix, r.applied)
	}
	r.labels = map[string]versions.Version{}
	for _, set := range append(r.changedNestedSets, root) {
		label := versions.Version{
			IsPublication: true, IsRepeat: isRepeat[set] && !r.changesOtherOwner[set],
			InputDigest: r.getInputDigest(set),
		}
		if r.Outcome.RestoredIndex != 0 {
			label = versions.Version{IsPublication: true, RestoredIndex: r.findTargetIndex(set.Prefix)}
		}
		if set == root {
			label.Tag, label.Summary = r.Tag, r.Outcome.Summary
		}
		r.labels[string(set.Prefix)] = label
	}
	return nil
}

// getInputDigest never returns 0, which would mean that the version had no input.
func (r *resolver) getInputDigest(set *versions.RuleSet) uint64 {
	if set == r.planner.Ownership.Root {
		return cmp.Or(r.inputDigest, 1)
	}
	return cmp.Or(r.nestedDigests[set], 1)
}

func (r *resolver) hasSameInput(set *versions.RuleSet, applied []versions.Version) bool {
	return len(applied) > 0 && applied[0].InputDigest == r.getInputDigest(set)
}
