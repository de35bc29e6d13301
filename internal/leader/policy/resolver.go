package policy

import (
	"bytes"
	"cmp"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// resolver joins the desired values of a publication with the stored ones.
type resolver struct {
	*Resolution
	Submission
	state kv.Reader
	now   kv.Instant
	// intent is the zero Intent if the publication has none.
	intent txn.Intent
	// kept is the versions of the prefix, and applied the applied ones.
	kept, applied []versions.Version
	planner       Planner
	// isEdit is set for a rollback of an unmarked prefix within a rule set.
	// It makes no applied version, because that would adopt the edits elsewhere in the rule set.
	isEdit bool
	// target is set for a rollback.
	target target

	// inputDigest covers the whole input, and nestedDigests the part under each nested rule set.
	inputDigest   uint64
	nestedDigests map[*versions.RuleSet]uint64

	// addChange collects the remaining fields.
	userOps           userOps
	recordOps         []kv.Op
	changeCount       int
	changedNestedSets []*versions.RuleSet
	isChangedSet      map[*versions.RuleSet]bool
	// keepsStoredKey is set if a stored key stays as it is, even one that only awaits its expiry.
	keepsStoredKey bool
	// changesOtherOwner holds the rule sets under whose prefix another owner's value changes. That excludes a repeat,
	// which is dropped at the next one, and so must not be the only record of such a value.
	changesOtherOwner map[*versions.RuleSet]bool
}

// keyPlan is what a publication does to one key. Its values are valid only until the next key, and
// key for as long as the state.
type keyPlan struct {
	key []byte
	// live is stored without the expired values. The plan starts from live, and leaves a key that it
	// does not change to expiry.
	stored, live, next versions.Values
	action             Action
	// put is the operation of the request whose value next.Visible is, or nil.
	put *kv.Op
	// undoneIndex is the index of the first change of the key that a rollback undoes.
	undoneIndex uint64
	// restored is the value of a rollback's target that next.Visible has, or nil. Its bytes outlive the resolution.
	restored *kv.Item
}

func newResolver(state kv.Reader, submission Submission, now kv.Instant) (*resolver, error) {
	r := &resolver{
		Resolution: &Resolution{
			Outcome:      txn.Outcome{RestoredIndex: submission.RestoredIndex},
			revealedKeys: map[string]bool{}, hidingKeys: map[string]bool{}, resolutionTime: now,
		},
		Submission: submission, state: state, now: now,
		nestedDigests: map[*versions.RuleSet]uint64{}, isChangedSet: map[*versions.RuleSet]bool{},
		changesOtherOwner: map[*versions.RuleSet]bool{},
	}
	if r.Intent != nil {
		r.intent = *r.Intent
	}
	marked, isCovered := versions.FindInnermostMark(state, r.Prefix)
	r.isEdit = r.intent.Target != "" && isCovered && len(marked) < len(r.Prefix)
	r.planner = Planner{
		Ownership: versions.LoadOwnership(state, r.Prefix), Prune: r.Prune,
		isRollback: r.intent.Target != "", skipsNestedChanges: r.Intent == nil,
	}
	var listErr, baselineErr error
	r.kept, listErr = versions.List(state, r.Prefix)
	if r.applied = versions.SelectApplied(r.kept); r.Intent != nil {
		r.planner.Baseline, baselineErr = versions.FindBaseline(state, r.Prefix)
	}
	return r, cmp.Or(listErr, baselineErr)
}

func (r *resolver) isNested(key []byte) bool {
	return r.planner.Ownership.FindRuleSet(key) != r.planner.Ownership.Root
}

// joinStored calls planKey, in order, for each key that is stored or that one of desired has, with those of
// desired. desired must be in key order. It ends at the first error, and sets the Summary.
func joinStored[T any](
	r *resolver, desired []T, getKey func(*T) []byte, planKey func(plan *keyPlan, desired []T) error,
) (failure error) {
	var plan keyPlan
	visit := func(key []byte, stored versions.Values) bool {
		count := 0
		for count < len(desired) && bytes.Equal(getKey(&desired[count]), key) {
			count++
		}
		plan = keyPlan{key: key, stored: stored, live: stored.RemoveExpired(r.now)}
		if failure == nil {
			failure = planKey(&plan, desired[:count])
		}
		desired = desired[count:]
		return failure == nil
	}
	for key, stored := range versions.ScanValues(r.state, kv.PrefixRange(r.Prefix), &failure) {
		for len(desired) > 0 && bytes.Compare(getKey(&desired[0]), key) < 0 {
			visit(getKey(&desired[0]), versions.Values{})
		}
		if !visit(key, stored) {
			return failure
		}
	}
	for len(desired) > 0 {
		visit(getKey(&desired[0]), versions.Values{})
	}
	r.Outcome.Summary = new(r.planner.Summary)
	return failure
}

// planApply plans a complete input.
func (r *resolver) planApply() error {
	var omittedHash uint64
	var inputItem kv.Item
	ops := r.Writes.ListPoints(kv.User, kv.PrefixRange(r.Prefix))
	getKey := func(op **kv.Op) []byte { return (*op).Key }
	err := joinStored(r, ops, getKey, func(plan *keyPlan, ops []*kv.Op) (err error) {
		var input *kv.Item
		if len(ops) > 0 {
			input = r.readInput(plan, ops[0], &inputItem)
		} else if stored := plan.live.Visible; r.isOmitted(plan.key, stored) {
			inputItem, input = kv.Item{Value: stored.Value, ExpiresAt: stored.ExpiresAt}, &inputItem
			omittedHash += HashKey(plan.key)
			r.addToDigests(plan.key, versions.HashEntry(plan.key, stored.Value, 0, stored.ExpiresAt))
		}
		if plan.next, plan.action, err = r.planner.PlanApply(plan.key, &plan.live, input); plan.next.Visible != input {
			plan.put = nil
		}
		return cmp.Or(err, r.addChange(plan))
	})
	if err == nil && r.intent.OmittedIndex != 0 && omittedHash != r.intent.OmittedHash {
		return ErrPublicationConflict
	}
	return err
}

// isOmitted reports whether an abbreviated input desires the visible value of a key that it does not name.
func (r *resolver) isOmitted(key []byte, visible *kv.Item) bool {
	if visible == nil || visible.ModIndex > r.intent.OmittedIndex {
		return false
	}
	return !versions.IsTemporary(visible) && (r.Prune || !r.isNested(key))
}

// planPartialApply plans an input that names only the keys that it changes, in any rule set.
func (r *resolver) planPartialApply() (err error) {
	const partialSalt = 0x7061727469616c // It separates the digest from that of a complete input.
	r.inputDigest = partialSalt
	var inputItem kv.Item
	var plan keyPlan
	for op := range r.Writes.ScanPoints(kv.User, kv.PrefixRange(r.Prefix)) {
		plan = keyPlan{key: op.Key, action: Update}
		if plan.stored, err = versions.LoadValues(r.state, op.Key); err != nil {
			return err
		}
		plan.live = plan.stored.RemoveExpired(r.now)
		plan.next = replaceEntry(&plan.live, r.readInput(&plan, op, &inputItem), r.Prune)
		if plan.next.Visible == plan.live.Visible && plan.next.Hidden == plan.live.Hidden {
			plan.action = Keep
		}
		if op.Kind == kv.Delete {
			r.inputDigest += HashKey(op.Key)
		}
		if err := r.addChange(&plan); err != nil {
			return err
		}
	}
	return nil
}

// readInput returns the entry that op desires, which it stores in item, or nil. An entry whose deadline has
// passed is not desired. It still counts in the digest, so that the same file stays the same input.
func (r *resolver) readInput(plan *keyPlan, op *kv.Op, item *kv.Item) *kv.Item {
	if op.Kind != kv.Put {
		return nil
	}
	if op.ElapsedDeadline != 0 {
		r.addToDigests(op.Key, versions.HashEntry(op.Key, op.Value, op.ElapsedDeadline-r.StartTime.Elapsed, 0))
	} else {
		r.addToDigests(op.Key, versions.HashEntry(op.Key, op.Value, 0, op.ExpiresAt))
	}
	if r.now.HasReached(op.GetDeadline()) {
		return nil
	}
	*item, plan.put = versions.BuildItem(op), op
	item.IsPublished = op.ExpiresAt != 0
	return item
}

func (r *resolver) addToDigests(key []byte, hash uint64) {
	r.inputDigest += hash
	for set := r.planner.Ownership.FindRuleSet(key); set.Outer != nil; set = set.Outer {
		r.nestedDigests[set] += hash
	}
}

// addChange collects the operations of plan.
func (r *resolver) addChange(plan *keyPlan) (err error) {
	if !plan.action.IsChange() {
		r.keepsStoredKey = r.keepsStoredKey || plan.stored.Visible != nil
		// Nothing else ever deletes the record of a removed value whose key is gone.
		r.recordOps = versions.RemovedValues.AppendOp(r.recordOps, plan.key, plan.stored.Removed, plan.live.Removed)
		return nil
	}
	r.changeCount++
	stored, next := &plan.stored, &plan.next
	set := r.planner.Ownership.FindRuleSet(plan.key)
	if plan.live.GetTemporary() != nil && next.GetTemporary() == nil {
		r.excludeRepeats(set)
	}
	if set.Outer != nil && r.IsComplete && !r.isChangedSet[set] {
		r.isChangedSet[set], r.changedNestedSets = true, append(r.changedNestedSets, set)
	}
	if next.Visible != stored.Visible {
		if next.Visible == nil || plan.put == nil {
			if err := r.reserveMemory(measureDerivedOp(plan.key, next.Visible, plan.restored != nil)); err != nil {
				return err
			}
		}
		r.addVisibleOp(plan)
	}
	if next.Hidden != nil && next.Hidden != stored.Hidden && next.Hidden != stored.Visible {
		r.hiddenPuts = append(kv.GrowOps(r.hiddenPuts, 1), versions.BuildPutOp(plan.key, next.Hidden))
	}
	if r.intent.Target != "" {
		r.addUndoneChange(plan)
	}
	r.recordOps, err = versions.AppendRecordOp(r.recordOps, plan.key, stored, next)
	return err
}

func (r *resolver) reserveMemory(size int) error {
	if r.ReserveMemory == nil || size == 0 {
		return nil
	}
	return r.ReserveMemory(size)
}

// excludeRepeats adds set and the rule sets that contain it to changesOtherOwner.
func (r *resolver) excludeRepeats(set *versions.RuleSet) {
	for ; set != nil; set = set.Outer {
		r.changesOtherOwner[set] = true
	}
}

func (r *resolver) addVisibleOp(plan *keyPlan) {
	next := &plan.next
	if next.Visible == nil {
		r.userOps.addDelete(plan.key)
	} else {
		r.userOps.addPut(plan.key, next.Visible, plan.put, plan.restored)
	}
	if next.Visible != nil && next.Visible == plan.stored.Hidden {
		r.revealedKeys[string(plan.key)] = true
	}
	if next.Hidden != nil {
		r.hidingKeys[string(plan.key)] = true
	}
}
