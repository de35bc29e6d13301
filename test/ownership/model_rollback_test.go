package ownership

// The section "Rollback" of the page.

import (
	"slices"
	"strings"
)

const targetPrevious = "previous"

// findTarget returns the index of the state that `rollback --to target` restores, or 0. target is a tag or "previous".
// isCertain is false if that state is not among those that the rule set must keep, so that it may be gone.
func (s *state) findTarget(prefix, target string) (index uint64, isCertain bool) {
	set, isMarked := s.ruleSets[prefix]
	if isMarked && target == targetPrevious {
		return set.getNewest().previousIndex, set.isPreviousKept(set.getNewest().previousIndex)
	}
	for _, kept := range slices.Backward(set.versions) {
		if slices.Contains(kept.tags, target) {
			return kept.latestIndex, true
		}
	}
	return 0, true
}

func (e *evaluation) rollBack() int {
	c := e.command
	isByIndex, targetIndex := c.Target == "", c.Index
	if !isByIndex {
		var isCertain bool
		targetIndex, isCertain = e.before.findTarget(c.Prefix, c.Target)
		if e.coverIf(targetIndex == 0 || !isCertain && e.oracle.choose(), ruleMissingTargetIsRefused) {
			return exitNotFound
		}
		restored, _ := e.before.ruleSets[c.Prefix].findVersionAt(targetIndex)
		isRepeat := restored.index != targetIndex && restored.latestIndex == targetIndex
		e.coverIf(isRepeat, ruleRollbackRestoresLatestRepeat)
		e.coverIf(c.Target != targetPrevious, ruleRollbackToTag)
	}
	e.result.restoredIndex = targetIndex

	targetIndexes := map[string]uint64{}
	for _, prefix := range e.listScope() {
		targetIndexes[prefix] = targetIndex
		e.restoreKeys(prefix, targetIndex, isByIndex)
	}
	for _, nested := range e.before.listNested(c.Prefix) {
		if emptiedIndex := e.findEmptyingVersion(nested, targetIndex); !c.HasPrune && emptiedIndex != 0 {
			e.coverIf(true, ruleEmptiedNestedRuleSetReturns)
			targetIndexes[nested] = emptiedIndex - 1
			e.restoreKeys(nested, emptiedIndex-1, false)
		}
	}
	e.countKeys(listKeys("", targetIndexes))
	if exitCode := e.checkRollbackConfirmations(); exitCode != 0 {
		return exitCode
	}

	isRedundant := c.Target != targetPrevious && len(e.after.writes) == 0 && !c.HasFreeze &&
		e.before.isUnchangedSinceNewest(c.Prefix)
	if e.coverIf(isRedundant, ruleEqualRollbackCommitsNothing) {
		return e.checkFreezes()
	}
	owner := e.before.findOwner(c.Prefix)
	e.coverIf(owner == "", ruleRollbackMarksPrefix)
	isEdit := e.coverIf(owner != "" && owner != c.Prefix, ruleUnmarkedRollbackIsEdit)
	for prefix, index := range targetIndexes {
		if prefix == c.Prefix && !isEdit || prefix != c.Prefix && e.after.hasOwnWrite(prefix) {
			e.addRollbackVersion(prefix, index)
		}
	}
	if c.HasFreeze {
		e.after.frozen[c.Prefix], e.mustCommit = true, true
	}
	return e.checkFreezes()
}

// restoreKeys returns the keys of prefix, without those of nested rule sets, to the state at targetIndex.
func (e *evaluation) restoreKeys(prefix string, targetIndex uint64, isByIndex bool) {
	target := e.before.getStateAt(targetIndex)
	keys := mergeKeys(listKeys(prefix, e.before.keys), listKeys(prefix, target.keys),
		listKeys(prefix, e.before.removals))
	for _, key := range keys {
		if !e.before.isOwnKey(prefix, key) {
			continue
		}
		past := target.keys[key]
		updated := keyState{Entry: e.omitExpired(key, past.Entry)}
		e.coverIf(updated.Entry != past.Entry, ruleRollbackOmitsExpiredEntry)
		if isByIndex {
			updated.Temporary = e.selectTemporaryValueByIndex(key, past.Temporary)
		} else {
			updated.Temporary = e.selectTemporaryValueByVersion(key, past.Temporary, targetIndex)
		}
		didEntryHideValue := !past.IsEntryHidden && past.Temporary == updated.Temporary
		updated.IsEntryHidden = updated.Entry.isExpiring() && !didEntryHideValue
		if updated.Entry.isExpiring() && updated.Temporary.exists() {
			e.coverIf(didEntryHideValue, ruleRestoredEntryHidesSameValue)
			e.coverIf(!didEntryHideValue, ruleRestoredEntryIsHidden)
		}
		e.replaceKey(key, updated)
	}
}

func (e *evaluation) selectTemporaryValueByIndex(key string, past value) value {
	current := e.before.keys[key].Temporary
	if current.exists() && !e.command.HasPrune {
		return current
	}
	past = e.omitExpired(key, past)
	e.coverIf(past.exists() && !current.exists(), ruleIndexRestoresTemporaryValue)
	e.coverIf(current.exists() && past != current, ruleIndexWithPruneReplacesTemporaryValue)
	return past
}

func (e *evaluation) selectTemporaryValueByVersion(key string, past value, targetIndex uint64) value {
	current, removed := e.before.keys[key].Temporary, e.before.removals[key]
	if e.command.HasPrune && !e.omitExpired(key, past).exists() {
		e.coverIf(current.exists(), ruleRollbackPruneRemovesTemporaryValue)
		return value{}
	}
	if e.coverIf(current.exists(), ruleRollbackKeepsTemporaryValue) {
		return current
	}
	if removed.index <= targetIndex {
		e.coverIf(past.exists() && removed.index == 0, ruleLiftedValueStaysLifted)
		return value{}
	}
	returned := e.omitExpired(key, removed.value)
	e.coverIf(returned.exists(), rulePrunedValueReturns)
	return returned
}

// findEmptyingVersion returns the index of the version after targetIndex that emptied nested, if nested returns.
func (e *evaluation) findEmptyingVersion(nested string, targetIndex uint64) uint64 {
	// "They do not if it is frozen, or lies in another nested rule set that is."
	isFrozenHolder := func(other string) bool { return e.before.frozen[other] && strings.HasPrefix(nested, other) }
	if slices.ContainsFunc(e.before.listNested(e.command.Prefix), isFrozenHolder) || e.before.hasOwnKey(nested) {
		return 0
	}
	isOwnKeyRemoval := func(w write) bool { return e.before.isOwnKey(nested, w.key) && !w.new.exists() }
	for commit := range e.before.listCommitsAfter(targetIndex) {
		isExpiry := len(commit.writes) > 0 && commit.writes[0].isExpiry
		if commit.hasWriteUnder(nested) && !isExpiry || slices.Contains(commit.versionedPrefixes, nested) {
			isKeptVersion := slices.Contains(e.before.listHistory(e.command.Prefix), commit.index)
			if isKeptVersion && slices.ContainsFunc(commit.writes, isOwnKeyRemoval) {
				return commit.index
			}
			return 0
		}
	}
	return 0
}

func (e *evaluation) checkRollbackConfirmations() int {
	c := e.command
	isSecondRollback := c.Target == targetPrevious && e.before.ruleSets[c.Prefix].getNewest().kind == kindRollback
	if c.HasYes {
		e.coverIf(isSecondRollback, ruleSecondRollbackGoesFurtherBack)
		return 0
	}
	ownEntryCount := countEntries(e.after, func(key string) bool { return e.before.isOwnKey(c.Prefix, key) })
	if e.coverIf(!c.HasDeleteAdded && e.isAddedKeyLost(), ruleRollbackKeepsAddedKey) ||
		e.coverIf(isSecondRollback, ruleSecondRollbackIsRefused) ||
		e.coverIf(e.result.counts.Deleted > 0 && ownEntryCount == 0, ruleEmptyingRollbackIsRefused) {
		return exitRefused
	}
	return 0
}

func (e *evaluation) addRollbackVersion(prefix string, targetIndex uint64) {
	added := version{kind: kindRollback, restoredIndex: targetIndex}
	if restored, isKept := e.before.ruleSets[prefix].findVersionAt(targetIndex); isKept {
		added.previousIndex = restored.previousIndex
		target := e.before.getStateAt(targetIndex)
		versionIndex := target.ruleSets[prefix].getNewest().latestIndex
		isEdited := false
		for commit := range target.listCommitsAfter(versionIndex) {
			isEdited = isEdited || slices.ContainsFunc(commit.writes, func(w write) bool {
				return w.isEntryWrite && commit.isOwnKey(prefix, w.key)
			})
		}
		if !isEdited {
			added.input = restored.input
		}
		isBeforeRepeat := restored.index < targetIndex && targetIndex < restored.latestIndex
		added.mayLackInput = restored.mayLackInput || isBeforeRepeat ||
			!e.before.areTransactionsKept(prefix, versionIndex, targetIndex)
	}
	e.addVersion(prefix, added, false)
}
