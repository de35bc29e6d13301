package ownership

// The sections "Entries and temporary values", "Mark and unmark" and "Counts" of the page.

import (
	"slices"
	"strings"
)

const (
	exitInvalid, exitNotFound, exitConditionFailed, exitRefused = 2, 3, 4, 6
	exitUnavailable, exitOutcomeUnknown                         = 7, 8
)

type counts struct {
	Added        int `json:"added"`
	Updated      int `json:"updated"`
	Deleted      int `json:"deleted"`
	Unchanged    int `json:"unchanged"`
	KeptExpiring int `json:"kept_expiring"`
	KeptNested   int `json:"kept_nested"`
}

// oracle decides what the page leaves to the cluster.
type oracle interface {
	// hasDeadlinePassed reports whether the deadline of an expiring value has passed at the command's commit.
	hasDeadlinePassed(key string, expiring value) bool
	// choose selects one of two permitted behaviours.
	choose() bool
	// hasKeptInput reports whether a version of prefix that may lack its input has it.
	hasKeptInput(prefix string, versionIndex uint64) bool
}

// prediction is what the page says that a command does.
type prediction struct {
	exitCode int
	// after is the state that the command commits, or nil.
	after         *state
	counts        counts
	restoredIndex uint64
	coveredRules  []rule
}

// evaluation is one command in progress. Its methods edit after, which is discarded unless the command commits.
type evaluation struct {
	command       *command
	oracle        oracle
	before, after *state
	result        prediction
	// mustCommit makes the command commit even if it writes no key.
	mustCommit bool
}

// predictCommand runs c against before. If c commits, it does so at index.
func predictCommand(before *state, c *command, index uint64, decisions oracle) prediction {
	e := &evaluation{command: c, oracle: decisions}
	if e.before = before; c.Kind != kindExpiry {
		e.before = e.omitEndedValues(before)
	}
	e.after = e.before.createChild(index)
	e.result.exitCode = map[commandKind]func() int{
		kindPut: e.putKey, kindImport: e.importKey, kindVersionedPut: e.putVersioned, kindDelete: e.deleteKey,
		kindDeletePrefix: e.deletePrefix, kindExpiry: e.expireValues, kindApply: e.applyInput, kindDiff: e.diffInput,
		kindRollback: e.rollBack, kindMark: e.markPrefix, kindUnmark: e.unmarkPrefix, kindFreeze: e.freezePrefix,
		kindUnfreeze: e.unfreezePrefix,
	}[c.Kind]()
	if e.result.exitCode == 0 && c.Kind != kindDiff && (len(e.after.writes) > 0 || e.mustCommit) {
		// A key that the command does not write keeps its ended values, until expiry removes them.
		e.after.parent = before
		for key, stored := range before.keys {
			if !slices.ContainsFunc(e.after.writes, func(w write) bool { return w.key == key }) {
				e.after.keys[key] = stored
			}
		}
		e.result.after = e.after
	}
	return e.result
}

// coverIf records that the command has exercised covered, if condition holds. It returns condition.
func (e *evaluation) coverIf(condition bool, covered rule) bool {
	if condition {
		e.result.coveredRules = append(e.result.coveredRules, covered)
	}
	return condition
}

// writeKey records a write, even one that changes nothing.
func (e *evaluation) writeKey(key string, updated keyState, isEntryWrite bool) {
	updated.IsEntryHidden = updated.IsEntryHidden && updated.Entry.exists() && updated.Temporary.exists()
	e.after.writes = append(e.after.writes, write{
		key: key, old: e.before.keys[key], new: updated, isEntryWrite: isEntryWrite,
		isExpiry: e.command.Kind == kindExpiry,
	})
	e.after.keys[key] = updated
	if !updated.exists() {
		delete(e.after.keys, key)
	}
	if isEntryWrite {
		e.after.putIndexes[key] = e.after.index
	}
}

// replaceKey writes key if updated differs from it. A temporary value that this removes may return.
func (e *evaluation) replaceKey(key string, updated keyState) {
	old := e.before.keys[key]
	updated.IsEntryHidden = updated.IsEntryHidden && updated.Entry.exists() && updated.Temporary.exists()
	if old.equals(updated) {
		return
	}
	if old.Entry.equals(updated.Entry) {
		updated.Entry = old.Entry
	}
	if old.Temporary.exists() && !old.Temporary.equals(updated.Temporary) {
		e.after.removals[key] = removal{value: old.Temporary, index: e.after.index}
	}
	e.writeKey(key, updated, old.Entry != updated.Entry)
}

// omitExpired returns v, or no value if its deadline has passed.
func (e *evaluation) omitExpired(key string, v value) value {
	if v.isExpiring() && e.oracle.hasDeadlinePassed(key, v) {
		return value{}
	}
	return v
}

// omitEndedValues returns s as a command sees it: a value is gone from its deadline, even if it is still stored.
func (e *evaluation) omitEndedValues(s *state) *state {
	result := *s
	result.keys = map[string]keyState{}
	for _, key := range listKeys("", s.keys) {
		old := s.keys[key]
		updated := keyState{Entry: e.omitExpired(key, old.Entry), Temporary: e.omitExpired(key, old.Temporary)}
		updated.IsEntryHidden = old.IsEntryHidden && updated.Entry.exists() && updated.Temporary.exists()
		if updated.exists() {
			result.keys[key] = updated
			e.coverIf(updated != old && updated.getVisible() == old.getVisible(), ruleHiddenValueExpires)
		}
	}
	return &result
}

// checkFreezes returns the exit code of a command that has passed every other check. A freeze refuses a change of a
// key. The page does not say whether it also refuses a command that overlaps it without changing one.
func (e *evaluation) checkFreezes() int {
	if e.command.HasOverride {
		return 0
	}
	for prefix := range e.before.frozen {
		isOwnFreeze := e.command.HasFreeze && prefix == e.command.Prefix
		if e.coverIf(!isOwnFreeze && e.after.hasWriteUnder(prefix), ruleFreezeRefuses) {
			return exitRefused
		}
	}
	for prefix := range e.before.frozen {
		if arePrefixesRelated(prefix, e.command.getSubject()) && e.oracle.choose() {
			return exitRefused
		}
	}
	return 0
}

func (e *evaluation) putKey() int {
	key, written := e.command.Key, e.command.Value
	updated, isInRuleSet := e.before.keys[key], e.before.findOwner(key) != ""
	if !isCovered(key, e.before.onceMarked) {
		isOtherKind := updated.exists() && updated.getVisible().isExpiring() != written.isExpiring()
		e.coverIf(isOtherKind, rulePutReplacesUnmarkedKey)
		updated = keyState{}
	}
	if written.isPermanent() {
		e.coverIf(updated.Temporary.exists(), rulePutHidesTemporaryValue)
		e.writeKey(key, keyState{Entry: written, Temporary: updated.Temporary}, true)
		return e.checkFreezes()
	}
	if updated.Entry.isPermanent() {
		if e.coverIf(isInRuleSet && !e.command.HasOverride, ruleTTLOnPermanentEntryIsRefused) {
			return exitRefused
		}
		e.coverIf(isInRuleSet, ruleOverrideReplacesEntry)
		e.coverIf(!isInRuleSet, ruleTTLReplacesKeyAfterUnmark)
		updated.Entry = value{}
	}
	e.coverIf(updated.Entry.exists(), ruleTTLHidesExpiringEntry)
	updated.Temporary, updated.IsEntryHidden = written, true
	e.writeKey(key, updated, updated.Entry != e.before.keys[key].Entry)
	delete(e.after.removals, key)
	return e.checkFreezes()
}

func (e *evaluation) importKey() int {
	key := e.command.Key
	entry := e.before.keys[key].Entry
	if !entry.isPermanent() {
		return e.putKey()
	}
	if e.coverIf(isCovered(key, e.before.onceMarked), rulePermanentEntryHidesImport) {
		e.writeKey(key, keyState{Entry: entry, Temporary: e.command.Value}, false)
		delete(e.after.removals, key)
	}
	return e.checkFreezes()
}

// putVersioned is a transaction with keep_versions and one permanent put.
func (e *evaluation) putVersioned() int {
	// The prefix is a rule set from this commit on, so the put already hides a temporary value.
	key := e.command.Key
	e.writeKey(key, keyState{Entry: e.command.Value, Temporary: e.before.keys[key].Temporary}, true)
	e.addPublication(e.command.Prefix, version{kind: kindVersionedPut})
	e.coverIf(true, ruleKeepVersionsMakesVersion)
	return e.checkFreezes()
}

func (e *evaluation) removeKey(key string) {
	e.writeKey(key, keyState{}, e.before.keys[key].Entry.exists())
	delete(e.after.removals, key)
}

func (e *evaluation) deleteKey() int {
	if old := e.before.keys[e.command.Key]; !e.coverIf(!old.exists(), ruleDeleteOfAbsentKeyDoesNothing) {
		e.coverIf(old.Entry.exists() && old.Temporary.exists(), ruleDeleteRemovesBothValues)
		e.removeKey(e.command.Key)
	}
	return e.checkFreezes()
}

func (e *evaluation) deletePrefix() int {
	prefix := e.command.Prefix
	for _, key := range listKeys(prefix, e.before.keys) {
		if isRuleSetDeleted := strings.HasPrefix(e.before.findOwner(key), prefix); isRuleSetDeleted {
			e.replaceKey(key, keyState{})
		} else {
			e.removeKey(key)
		}
	}
	for _, deleted := range listKeys(prefix, e.before.ruleSets) {
		if e.coverIf(e.after.hasWriteUnder(deleted), rulePrefixDeletionIsVersion) {
			e.addVersion(deleted, version{kind: kindDeletePrefix}, true)
		}
	}
	return e.checkFreezes()
}

// expireValues removes any of the values whose deadlines have passed.
func (e *evaluation) expireValues() int {
	for _, key := range listKeys("", e.before.keys) {
		old := e.before.keys[key]
		updated := old
		for _, candidate := range []*value{&updated.Entry, &updated.Temporary} {
			if candidate.isExpiring() && e.oracle.hasDeadlinePassed(key, *candidate) {
				*candidate = value{}
			}
		}
		if updated != old {
			e.writeKey(key, updated, false)
			isOtherValueShown := updated.exists() && e.after.keys[key].getVisible() != old.getVisible()
			e.coverIf(isOtherValueShown, ruleExpiryShowsHiddenValue)
		}
	}
	return 0
}

func (e *evaluation) markPrefix() int {
	prefix := e.command.Prefix
	e.mustCommit = true // The audit records even a mark that does nothing.
	if e.coverIf(e.before.isMarked(prefix), ruleSecondMarkDoesNothing) {
		return 0
	}
	e.addVersion(prefix, version{kind: kindMark}, false)
	if inherited := e.before.getBaseline(prefix); inherited.versionIndex != 0 {
		set := e.after.ruleSets[prefix]
		set.baseline, set.isAwaitingAdoption = baseline{inherited.versionIndex, e.after.index}, true
		e.after.ruleSets[prefix] = set
	}
	return 0
}

func (e *evaluation) unmarkPrefix() int {
	prefix := e.command.Prefix
	if !e.before.isMarked(prefix) {
		return exitNotFound
	}
	e.coverIf(e.before.hasOwnKey(prefix), ruleUnmarkKeepsValues)
	delete(e.after.ruleSets, prefix)
	e.after.remarkedPrefixes, e.mustCommit = []string{prefix}, true
	return 0
}

func (e *evaluation) freezePrefix() int {
	e.after.frozen[e.command.Prefix], e.mustCommit = true, true
	return 0
}

func (e *evaluation) unfreezePrefix() int {
	if !e.before.frozen[e.command.Prefix] {
		return exitNotFound
	}
	delete(e.after.frozen, e.command.Prefix)
	e.mustCommit = true
	return 0
}

// countKeys fills the counts. changedPrefixes are the command's prefix and each nested rule set that does not stay.
func (e *evaluation) countKeys(changedPrefixes []string) {
	prefix, total := e.command.Prefix, &e.result.counts
	for _, key := range mergeKeys(listKeys(prefix, e.before.keys), listKeys(prefix, e.after.keys)) {
		old, updated := e.before.keys[key], e.after.keys[key]
		isOwner := func(changed string) bool { return e.before.isOwnKey(changed, key) }
		switch {
		case !slices.ContainsFunc(changedPrefixes, isOwner):
			total.KeptNested++
		case !old.exists():
			total.Added++
		case old.Entry.exists() && !updated.Entry.exists() || !updated.exists():
			total.Deleted++
		case old != updated:
			total.Updated++
		case old.Entry.exists():
			total.Unchanged++
		default:
			total.KeptExpiring++
		}
	}
}

// countEntries returns the number of entries of s whose keys satisfy isCounted.
func countEntries(s *state, isCounted func(key string) bool) (entryCount int) {
	for key, values := range s.keys {
		if values.Entry.exists() && isCounted(key) {
			entryCount++
		}
	}
	return entryCount
}
