package ownership

// The sections "Versions", "Added keys" and "Conditions" of the page.

import (
	"slices"
	"strings"
)

const keptVersionCount, keptTransactionCount, keptTagCount = 20, 20, 20

// version is a version that is not a repeat, together with its latest repeat.
type version struct {
	kind  commandKind
	index uint64
	// latestIndex is that of the latest repeat, or index if there is none.
	latestIndex uint64
	// previousIndex is 0 if the version has no previous state.
	previousIndex uint64
	restoredIndex uint64
	// input is the result of encodeInput, or "" if the version has no input.
	input string
	// mayLackInput is set if the input depends on transactions that the rule set need not have kept.
	mayLackInput bool
	tags         []string
}

// baseline is what added keys are judged against. The zero value means that no key is added.
type baseline struct {
	versionIndex uint64
	// markIndex is set if a prefix has taken versionIndex over from the rule set that encloses it.
	markIndex uint64
}

type ruleSet struct {
	// versions holds the kept versions, oldest first.
	versions []version
	baseline baseline
	// isAwaitingAdoption is set while the only version is a mark within another rule set.
	isAwaitingAdoption bool
	// undoableIndexes holds each version whose previous state is the one just before it.
	undoableIndexes []uint64
}

func (r ruleSet) getNewest() version { return r.versions[len(r.versions)-1] }

// findVersionAt returns the version that was the newest at index, if that is kept.
func (r ruleSet) findVersionAt(index uint64) (version, bool) {
	for _, candidate := range slices.Backward(r.versions) {
		if candidate.index <= index {
			return candidate, true
		}
	}
	return version{}, false
}

// isPreviousKept reports whether the previous state at index is kept: it is a kept version, or just precedes one.
func (r ruleSet) isPreviousKept(index uint64) bool {
	return slices.ContainsFunc(r.versions, func(v version) bool {
		return v.latestIndex == index || v.index == index+1 && slices.Contains(r.undoableIndexes, v.index)
	})
}

// addVersion makes the commit a version of prefix that is not a repeat, and marks prefix.
func (e *evaluation) addVersion(prefix string, added version, isUndoable bool) {
	set, wasMarked := e.after.ruleSets[prefix]
	if !wasMarked {
		e.after.onceMarked[prefix] = true
		e.after.remarkedPrefixes = append(e.after.remarkedPrefixes, prefix)
	}
	added.index, added.latestIndex = e.after.index, e.after.index
	if isUndoable {
		added.previousIndex = added.index - 1
		set.undoableIndexes = slices.Concat(set.undoableIndexes, []uint64{added.index})
	}
	e.coverIf(len(set.versions) == keptVersionCount, ruleOldestVersionIsDropped)
	set.versions = takeLast(slices.Concat(set.versions, []version{added}), keptVersionCount)
	e.storeRuleSet(prefix, set)
}

// addPublication adds a version whose previous state is that of an apply.
func (e *evaluation) addPublication(prefix string, added version) {
	set, wasMarked := e.before.ruleSets[prefix]
	if wasMarked {
		added.previousIndex = set.getNewest().latestIndex
	}
	e.addVersion(prefix, added, !wasMarked && e.after.hasWriteUnder(prefix))
}

func (e *evaluation) addRepeat(prefix, input string, tags []string) {
	set := e.after.ruleSets[prefix]
	set.versions = slices.Clone(set.versions)
	newest := &set.versions[len(set.versions)-1]
	newest.latestIndex, newest.input, newest.mayLackInput = e.after.index, input, false
	newest.tags = takeLast(slices.Concat(newest.tags, tags), keptTagCount)
	e.storeRuleSet(prefix, set)
}

func (e *evaluation) storeRuleSet(prefix string, set ruleSet) {
	set.baseline, set.isAwaitingAdoption = baseline{versionIndex: e.after.index}, false
	e.after.ruleSets[prefix], e.mustCommit = set, true
	e.after.versionedPrefixes = append(e.after.versionedPrefixes, prefix)
}

func takeLast[T any](list []T, count int) []T { return list[max(0, len(list)-count):] }

// areTransactionsKept reports whether the rule set keeps each of its transactions in (startIndex, endIndex].
func (s *state) areTransactionsKept(prefix string, startIndex, endIndex uint64) bool {
	newerCount := 0
	for commit := range s.listCommitsAfter(startIndex) {
		if !commit.hasWriteUnder(prefix) && !slices.Contains(commit.versionedPrefixes, prefix) {
			continue
		}
		newest, _ := s.ruleSets[prefix].findVersionAt(commit.index)
		isBeforeRepeat := newest.index < commit.index && commit.index < newest.latestIndex
		if commit.index <= endIndex && (isBeforeRepeat || newerCount >= keptTransactionCount) {
			return false
		}
		if !isBeforeRepeat {
			newerCount++
		}
	}
	return true
}

// getBaseline returns the baseline of prefix, or of the rule set that encloses an unmarked prefix.
func (s *state) getBaseline(prefix string) baseline { return s.ruleSets[s.findOwner(prefix)].baseline }

func (s *state) isAddedKey(prefix, key string) bool {
	base := s.getBaseline(prefix)
	if base.versionIndex == 0 || !s.isOwnKey(prefix, key) || !s.keys[key].Entry.isPermanent() {
		return false
	}
	wasPutBeforeMark := base.markIndex != 0 && s.getStateAt(base.markIndex).putIndexes[key] > base.versionIndex
	return wasPutBeforeMark || !s.getStateAt(base.versionIndex).keys[key].Entry.isPermanent()
}

// isAddedKeyLost reports whether the command removes an added key, or makes it expire.
func (e *evaluation) isAddedKeyLost() bool {
	return slices.ContainsFunc(e.after.writes, func(w write) bool {
		return e.before.isAddedKey(e.command.Prefix, w.key) && !w.new.Entry.isPermanent()
	})
}

// hasChangedSince is the condition of --if-unchanged-since.
func (s *state) hasChangedSince(prefix string, index uint64, isPruning bool) bool {
	owner := s.findOwner(prefix)
	if owner != "" && owner != prefix && s.hasChangedSince(owner, index, isPruning) {
		return true
	}
	isRelated := func(other string) bool { return arePrefixesRelated(prefix, other) }
	isOnceMarkedKey := func(key string) bool {
		return s.findOwner(key) == "" && slices.ContainsFunc(listKeys("", s.onceMarked), func(onceMarked string) bool {
			return isRelated(onceMarked) && strings.HasPrefix(key, onceMarked)
		})
	}
	isChange := func(w write) bool {
		isOwnEntryWrite := w.isEntryWrite && s.isOwnKey(prefix, w.key)
		isHiddenValueShown := w.new.exists() && w.new.getVisible() != w.old.getVisible()
		isPrunedWrite := isPruning && strings.HasPrefix(w.key, prefix) && (!w.isExpiry || isHiddenValueShown)
		if owner != "" {
			return isOwnEntryWrite || isPrunedWrite
		}
		if w.isEntryWrite && isOnceMarkedKey(w.key) {
			return true
		}
		// Outside any rule set, the key is compared with its state at index.
		hadEntry, current := s.getStateAt(index).keys[w.key].Entry.exists(), s.keys[w.key]
		isEntryDifferent := isOwnEntryWrite && (hadEntry || current.Entry.exists())
		return isEntryDifferent || isPrunedWrite && (hadEntry || current.exists())
	}
	for commit := range s.listCommitsAfter(index) {
		// A version is a write under its prefix, even if it changes no key.
		hasVersion := slices.ContainsFunc(commit.versionedPrefixes, func(versioned string) bool {
			return versioned == prefix || isPruning && strings.HasPrefix(versioned, prefix)
		})
		hasMarkChange := slices.ContainsFunc(commit.remarkedPrefixes, isRelated)
		if hasVersion || hasMarkChange || slices.ContainsFunc(commit.writes, isChange) {
			return true
		}
	}
	return false
}

// isUnchangedSinceNewest reports whether prefix is a rule set that has not changed since its newest version.
func (s *state) isUnchangedSinceNewest(prefix string) bool {
	return s.isMarked(prefix) && !s.hasChangedSince(prefix, s.ruleSets[prefix].getNewest().latestIndex, false)
}

// listHistory returns the indexes that `history --applied` lists, newest first.
func (s *state) listHistory(prefix string) (indexes []uint64) {
	for _, kept := range slices.Backward(s.ruleSets[prefix].versions) {
		indexes = append(indexes, kept.latestIndex, kept.index)
	}
	return slices.Compact(indexes)
}
