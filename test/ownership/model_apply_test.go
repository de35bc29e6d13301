package ownership

// The section "Apply" of the page, and the definition of a repeat.

import (
	"fmt"
	"slices"
	"strings"
)

// encodeInput returns a nonempty string that identifies the part of input under prefix.
func encodeInput(prefix string, input map[string]value) string {
	encoded := []byte("input")
	for _, key := range listKeys(prefix, input) {
		encoded = fmt.Appendf(encoded, " %s=%s,%d,%d", key, input[key].Text, input[key].TTL, input[key].ExpiresAt)
	}
	return string(encoded)
}

func (e *evaluation) isInScope(key string) bool {
	return e.before.isOwnKey(e.command.Prefix, key) || e.command.HasPrune && strings.HasPrefix(key, e.command.Prefix)
}

// listScope returns the command's prefix, and with --prune the nested rule sets.
func (e *evaluation) listScope() []string {
	if e.command.HasPrune {
		return append(e.before.listNested(e.command.Prefix), e.command.Prefix)
	}
	return []string{e.command.Prefix}
}

// writeInput makes the entries equal to the input. It returns the exit code of an input that is refused.
func (e *evaluation) writeInput() int {
	c := e.command
	if e.coverIf(c.HasDuplicateKey, ruleDuplicateKeyIsRefused) {
		return exitInvalid
	}
	for _, key := range mergeKeys(listKeys(c.Prefix, e.before.keys), listKeys(c.Prefix, c.Input)) {
		old, entry := e.before.keys[key], e.omitExpired(key, c.Input[key])
		e.coverIf(entry != c.Input[key], ruleExpiredInputIsOmitted)
		if !e.isInScope(key) {
			if e.coverIf(entry.exists() && !old.getVisible().equals(entry), ruleNestedKeyInInputIsRefused) {
				return exitInvalid
			}
			e.coverIf(old.exists(), ruleApplyKeepsNestedRuleSet)
			continue
		}
		updated := keyState{Entry: entry, Temporary: old.Temporary}
		if e.coverIf(c.HasPrune && old.Temporary.exists(), rulePruneRemovesTemporaryValue) {
			updated.Temporary = value{}
		}
		e.coverIf(updated.Temporary.exists() && entry.exists(), ruleApplyHidesTemporaryValue)
		e.coverIf(updated.Temporary.exists() && old.Entry.exists() && !entry.exists(), ruleApplyShowsTemporaryValue)
		e.coverIf(entry.TTL != 0 && old.Entry.Text == entry.Text && old.Entry.TTL == entry.TTL, ruleApplyRenewsTTL)
		e.replaceKey(key, updated)
	}
	e.countKeys(e.listScope())
	return 0
}

func (e *evaluation) diffInput() int {
	if exitCode := e.writeInput(); exitCode != 0 {
		return exitCode
	}
	e.coverIf(true, ruleDiffCounts)
	return e.checkFreezes()
}

func (e *evaluation) applyInput() int {
	c := e.command
	if exitCode := e.writeInput(); exitCode != 0 {
		return exitCode
	}
	if c.Index != 0 {
		if e.coverIf(e.before.hasChangedSince(c.Prefix, c.Index, c.HasPrune), ruleConditionFails) {
			return exitConditionFailed
		}
		e.coverIf(e.before.index > c.Index, ruleConditionIgnoresOtherWrites)
	}
	if e.isAddedKeyLost() {
		if e.coverIf(!c.HasYes && !c.HasDeleteAdded, ruleApplyKeepsAddedKey) {
			e.coverIf(e.before.getBaseline(c.Prefix).markIndex != 0, ruleMarkInheritsAddedKeys)
			e.coverIf(!e.before.isMarked(c.Prefix), ruleUnmarkedPrefixInheritsAddedKeys)
			return exitRefused
		}
		e.coverIf(c.HasDeleteAdded, ruleDeleteAddedRemovesKey)
	}
	if !c.HasYes && e.isInputTruncated() {
		return exitRefused
	}
	if !e.coverIf(e.isApplyRedundant(), ruleEqualApplyCommitsNothing) {
		e.coverIf(len(e.after.writes) == 0 && e.before.ruleSets[c.Prefix].isAwaitingAdoption, ruleApplyAdoptsAfterMark)
		for _, prefix := range e.listScope() {
			if prefix == c.Prefix || e.coverIf(e.after.hasOwnWrite(prefix), rulePruneMakesNestedVersion) {
				e.addAppliedVersion(prefix)
			}
		}
	}
	return e.checkFreezes()
}

func (e *evaluation) isInputTruncated() bool {
	isOwn := func(key string) bool { return e.before.isOwnKey(e.command.Prefix, key) }
	removedCount := countEntries(e.before, func(key string) bool {
		return isOwn(key) && !e.after.keys[key].Entry.exists()
	})
	oldCount, newCount := countEntries(e.before, isOwn), countEntries(e.after, isOwn)
	isEmptied := e.result.counts.Deleted > 0 && countEntries(e.after, e.isInScope) == 0
	return e.coverIf(isEmptied, ruleEmptyingApplyIsRefused) ||
		e.coverIf(2*removedCount > oldCount && newCount < oldCount, ruleHalvingApplyIsRefused)
}

func (e *evaluation) isApplyRedundant() bool {
	if len(e.after.writes) > 0 || !e.before.isUnchangedSinceNewest(e.command.Prefix) {
		return false
	}
	set := e.before.ruleSets[e.command.Prefix]
	return !set.isAwaitingAdoption && (e.command.Tag == "" || slices.Contains(set.getNewest().tags, e.command.Tag))
}

func (e *evaluation) addAppliedVersion(prefix string) {
	var tags []string
	if e.command.Tag != "" && prefix == e.command.Prefix {
		tags = []string{e.command.Tag}
	}
	input := encodeInput(prefix, e.command.Input)
	if e.isRepeat(prefix) {
		e.addRepeat(prefix, input, tags)
	} else {
		e.addPublication(prefix, version{kind: kindApply, input: input, tags: tags})
	}
}

func (e *evaluation) hasSameInput(prefix string) bool {
	set, isMarked := e.before.ruleSets[prefix]
	if !isMarked || set.getNewest().input != encodeInput(prefix, e.command.Input) {
		return false
	}
	return !set.getNewest().mayLackInput || e.oracle.hasKeptInput(prefix, set.getNewest().index)
}

func (e *evaluation) isRepeat(prefix string) bool {
	if !e.hasSameInput(prefix) {
		isUnchanged := !e.after.hasWriteUnder(prefix) && e.before.isUnchangedSinceNewest(prefix)
		return e.coverIf(isUnchanged, ruleUnchangedApplyIsRepeat)
	}
	isTemporaryValueRemoved := slices.ContainsFunc(e.after.writes, func(w write) bool {
		return strings.HasPrefix(w.key, prefix) && w.old.Temporary != w.new.Temporary
	})
	isNestedWorkLost := slices.ContainsFunc(e.before.listNested(prefix), func(nested string) bool {
		return e.after.hasOwnWrite(nested) && (!e.hasSameInput(nested) || !e.before.isUnchangedSinceNewest(nested))
	})
	return !e.coverIf(isTemporaryValueRemoved || isNestedWorkLost, ruleLossyPruneIsNoRepeat) &&
		e.coverIf(true, ruleSameInputIsRepeat)
}
