package cli_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// This file is a sequential model of docs/rule-sets.md. It keeps every state and uses no code of the product.

const (
	serialOuterPrefix  = "t/"
	serialNestedPrefix = "t/n/"
	// serialBlockOwner is the owner of a temporary block. Any other owner is a rule set's prefix, or "" for none.
	serialBlockOwner = "block"

	// Lifetimes are in hours. serialShortTTL and serialLongTTL are sent as ttl, and others as expires_at.
	serialPermanent = 0
	serialShortTTL  = -1 // It expires before the next round.
	serialLongTTL   = 300

	serialExitInvalid, serialExitNotFound, serialExitConflict, serialExitRefused = 2, 3, 4, 6
)

// serialContent is the part of a key that a rollback restores.
type serialContent struct {
	value        string
	lifetime     int
	renewalIndex uint64 // It distinguishes the deadlines of two writes with one ttl.
	owner        string
}

type serialEntry struct {
	serialContent
	createIndex, modIndex uint64
}

type serialState map[string]serialEntry

type serialCommit struct {
	index         uint64
	before, after serialState
	versionOf     []string // The prefixes for which the commit is an applied version.
	command       *serialCommand
	// emptiedIndex is the index to which a rollback restores a nested rule set that an undone version emptied, or 0.
	restoredIndex, emptiedIndex uint64
}

type serialGuard struct {
	prefix   string
	percents [3]int // Indexed by serialChangeKind. 0 is no limit.
	index    uint64
}

type serialChangeKind int

const (
	serialDeletion serialChangeKind = iota
	serialAddition
	serialValueChange
)

// serialCommand is a command whose keys and prefix are relative to the root of its scenario.
type serialCommand struct {
	name                               string
	prefix, tag                        string
	entries                            map[string]serialContent
	guard                              serialGuard
	index                              uint64 // The value of --to or --if-unchanged-since, or 0.
	isPruned, isConfirmed, deleteAdded bool
	isOverride                         bool
	isPreview                          bool // The command is diff instead of apply, or has --dry-run.
}

// serialOutcome is the exit code and the JSON output of a command.
type serialOutcome struct {
	ExitCode                int
	Added, Updated, Deleted int
	IsVersion               bool `json:"-"`
}

// serialModel is a value: its methods never modify a state or a slice that a copy shares.
type serialModel struct {
	commits []serialCommit
	guards  []serialGuard
}

func findSerialRuleSet(key string) string {
	for _, prefix := range []string{serialNestedPrefix, serialOuterPrefix} {
		if strings.HasPrefix(key, prefix) {
			return prefix
		}
	}
	return ""
}

func listSerialKeys(prefix string, states ...serialState) []string {
	var keys []string
	for _, state := range states {
		keys = slices.AppendSeq(keys, maps.Keys(state))
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

func (c *serialCommand) isPublication() bool { return c.name == "apply" || c.name == "rollback" }

func (e serialEntry) isPresent() bool   { return e.value != "" }
func (e serialEntry) isPermanent() bool { return e.isPresent() && e.lifetime == serialPermanent }
func (e serialEntry) isBlock() bool     { return e.owner == serialBlockOwner }

// setKey puts content, or deletes key if content is empty.
func (s serialState) setKey(key string, content serialContent, index uint64) {
	if content.value == "" {
		delete(s, key)
		return
	}
	s[key] = serialEntry{content, cmp.Or(s[key].createIndex, index), index}
}

func (s serialState) selectOwned(owner string) map[string]serialContent {
	contents := map[string]serialContent{}
	for key, entry := range s {
		if entry.owner == owner {
			contents[key] = entry.serialContent
		}
	}
	return contents
}

func (s serialState) cloneUnexpired() serialState {
	state := maps.Clone(s)
	maps.DeleteFunc(state, func(_ string, entry serialEntry) bool { return entry.lifetime == serialShortTTL })
	return state
}

func (m *serialModel) getState(index uint64) serialState {
	for _, commit := range slices.Backward(m.commits) {
		if commit.index <= index {
			return commit.after.cloneUnexpired()
		}
	}
	return serialState{}
}

func (m *serialModel) getLastIndex() uint64 {
	if len(m.commits) == 0 {
		return 0
	}
	return m.commits[len(m.commits)-1].index
}

func (m *serialModel) listVersions(prefix string) []serialCommit {
	return slices.DeleteFunc(slices.Clone(m.commits), func(commit serialCommit) bool {
		return !slices.Contains(commit.versionOf, prefix)
	})
}

func (m *serialModel) listCommitsAfter(index uint64) []serialCommit {
	return slices.DeleteFunc(slices.Clone(m.commits), func(commit serialCommit) bool { return commit.index <= index })
}

// isNewestVersion reports whether the rule set in state is that of the newest applied version.
func (m *serialModel) isNewestVersion(prefix string, state serialState) bool {
	versions := m.listVersions(prefix)
	return len(versions) > 0 &&
		maps.Equal(state.selectOwned(prefix), m.getState(versions[len(versions)-1].index).selectOwned(prefix))
}

// runCommand executes command, which started at startIndex. If it commits, it does so at index.
func (m *serialModel) runCommand(command *serialCommand, startIndex, index uint64) serialOutcome {
	if command.isPreview {
		index++ // It reports the index that it has read.
	}
	before := m.getState(m.getLastIndex())
	commit := serialCommit{index: index, before: before, after: maps.Clone(before), command: command}
	var outcome serialOutcome
	switch command.name {
	case "guard":
		guard := command.guard
		guard.index = index
		m.guards = append(slices.Clip(m.guards), guard)
		return outcome
	case "apply":
		outcome = m.planApply(&commit, startIndex)
	case "rollback":
		outcome = m.planRollback(&commit)
	default:
		outcome = planSerialEdit(&commit)
	}
	if outcome.ExitCode != 0 {
		return serialOutcome{ExitCode: outcome.ExitCode}
	}
	if !command.isOverride && slices.ContainsFunc(m.guards, commit.violatesGuard) {
		return serialOutcome{ExitCode: serialExitRefused}
	}
	if command.isPreview {
		outcome.IsVersion = false
		return outcome
	}
	if outcome.IsVersion {
		commit.versionOf = []string{command.prefix}
	}
	if command.name == "del" && command.prefix != "" {
		for _, prefix := range []string{serialOuterPrefix, serialNestedPrefix} {
			if strings.HasPrefix(prefix, command.prefix) && len(listSerialKeys(prefix, before)) > 0 {
				commit.versionOf = append(commit.versionOf, prefix)
			}
		}
	}
	if command.isPublication() && command.prefix == serialOuterPrefix && commit.changesPrefix(serialNestedPrefix) {
		commit.versionOf = append(commit.versionOf, serialNestedPrefix) // It is a version of that rule set too.
	}
	if outcome.IsVersion || !maps.Equal(before, commit.after) {
		m.commits = append(slices.Clip(m.commits), commit)
	}
	return outcome
}

func (c *serialCommit) changesPrefix(prefix string) bool {
	keys := listSerialKeys(prefix, c.before, c.after)
	return slices.ContainsFunc(keys, func(key string) bool { return c.before[key] != c.after[key] })
}

// resolveEntry returns what the commit stores for an entry of its input. An expiring entry gets expiringOwner.
func (c *serialCommit) resolveEntry(key, expiringOwner string) serialContent {
	content := c.command.entries[key]
	content.owner = expiringOwner
	switch content.lifetime {
	case serialPermanent:
		content.owner = findSerialRuleSet(key)
	case serialShortTTL, serialLongTTL:
		content.renewalIndex = c.index
	}
	return content
}

// planSerialEdit handles put, del and import.
func planSerialEdit(commit *serialCommit) serialOutcome {
	command := commit.command
	if command.prefix != "" {
		for _, key := range listSerialKeys(command.prefix, commit.before) {
			delete(commit.after, key)
		}
	}
	for key := range command.entries {
		content := commit.resolveEntry(key, serialBlockOwner)
		if content.lifetime != serialPermanent && commit.before[key].isPermanent() {
			if command.name == "import" {
				continue
			}
			if findSerialRuleSet(key) != "" {
				return serialOutcome{ExitCode: serialExitRefused}
			}
		}
		commit.after.setKey(key, content, commit.index)
	}
	return serialOutcome{}
}

// publishState makes the command's prefix equal to target, and counts the changes.
func (c *serialCommit) publishState(target serialState) (outcome serialOutcome) {
	for _, key := range listSerialKeys(c.command.prefix, c.before, target) {
		current, next := c.before[key], target[key]
		switch {
		case !next.isPresent():
			outcome.Deleted++
		case !current.isPresent():
			outcome.Added++
		case current.serialContent != next.serialContent:
			outcome.Updated++
		default:
			continue
		}
		c.after.setKey(key, next.serialContent, c.index)
	}
	outcome.IsVersion = outcome != serialOutcome{}
	return outcome
}

func (m *serialModel) planApply(commit *serialCommit, startIndex uint64) serialOutcome {
	command, before, prefix := commit.command, commit.before, commit.command.prefix
	target := maps.Clone(before)
	maps.DeleteFunc(target, func(_ string, entry serialEntry) bool { return command.isPruned || entry.owner == prefix })
	for key := range command.entries {
		ruleSet := findSerialRuleSet(key)
		target[key] = serialEntry{serialContent: commit.resolveEntry(key, ruleSet)}
		if ruleSet != prefix && !command.isPruned && target[key].serialContent != before[key].serialContent {
			return serialOutcome{ExitCode: serialExitInvalid}
		}
	}
	outcome := commit.publishState(target)
	outcome.IsVersion = outcome.IsVersion || command.tag != "" || !m.isNewestVersion(prefix, before)

	versions := m.listVersions(prefix)
	if len(versions) == 0 {
		return outcome
	}
	newest := versions[len(versions)-1]
	isConcurrent := func(c serialCommit) bool { return c.index > startIndex && c.command.isPublication() }
	if slices.ContainsFunc(versions, isConcurrent) || command.index != 0 && m.hasChangedSince(prefix, command.index) {
		return serialOutcome{ExitCode: serialExitConflict}
	}
	if command.isConfirmed || command.isPreview {
		return outcome
	}
	ownedBefore, remainingCount := before.selectOwned(prefix), len(commit.after.selectOwned(prefix))
	for key := range ownedBefore {
		isAdded := before[key].isPermanent() && !newest.after[key].isPermanent()
		if isAdded && !commit.after[key].isPermanent() && !command.deleteAdded {
			return serialOutcome{ExitCode: serialExitRefused}
		}
	}
	isTruncated := 2*outcome.Deleted > len(ownedBefore) && remainingCount < len(ownedBefore)
	if isTruncated || outcome.Deleted > 0 && remainingCount == 0 {
		return serialOutcome{ExitCode: serialExitRefused}
	}
	return outcome
}

func (m *serialModel) hasChangedSince(prefix string, index uint64) bool {
	for _, commit := range m.listCommitsAfter(index) {
		if commit.command.isPublication() && slices.Contains(commit.versionOf, prefix) {
			return true
		}
		for _, key := range listSerialKeys(prefix, commit.before, commit.after) {
			before, after := commit.before[key], commit.after[key]
			if before != after && (before.owner == prefix || after.owner == prefix) {
				return true
			}
		}
	}
	return false
}

// getRestoredIndex returns the index to which the rollback c restores the rule set of prefix.
func (c *serialCommit) getRestoredIndex(prefix string) uint64 {
	if prefix == serialNestedPrefix && c.emptiedIndex != 0 {
		return c.emptiedIndex
	}
	return c.restoredIndex
}

// findPrevious returns the index that `--to previous` restores if the current state is that of index, or 0.
func (m *serialModel) findPrevious(prefix string, index uint64) (previousIndex uint64, followsRollback bool) {
	versions := slices.DeleteFunc(m.listVersions(prefix), func(c serialCommit) bool { return c.index > index })
	if len(versions) == 0 {
		return 0, false
	}
	current := versions[len(versions)-1]
	hasChanges := !maps.Equal(current.before, current.after)
	switch {
	case current.command.name == "rollback":
		previousIndex, _ = m.findPrevious(prefix, current.getRestoredIndex(prefix))
		return previousIndex, true
	case len(versions) == 1 && !hasChanges:
		return 0, false
	case len(versions) == 1 || current.command.name == "del":
		return current.index - 1, false
	}
	preceding := versions[len(versions)-2].index
	ttlEntries := current.command.selectTTLEntries(prefix)
	precedingTTLEntries := m.findRestoredVersion(versions[:len(versions)-1], prefix).command.selectTTLEntries(prefix)
	if (!hasChanges || maps.Equal(ttlEntries, precedingTTLEntries)) &&
		current.isRepeatOf(m.getState(preceding), prefix) {
		return m.findPrevious(prefix, preceding)
	}
	return preceding, false
}

// findRestoredVersion returns the last of versions, or the one in effect at its target if it is a rollback
// and no edit up to the target changed that version's entries with a ttl.
func (m *serialModel) findRestoredVersion(versions []serialCommit, prefix string) *serialCommit {
	last := &versions[len(versions)-1]
	restoredIndex := last.getRestoredIndex(prefix)
	position := slices.IndexFunc(versions, func(c serialCommit) bool { return c.index > restoredIndex }) - 1
	if last.command.name != "rollback" || position < 0 {
		return last
	}
	restored := m.findRestoredVersion(versions[:position+1], prefix)
	applied := m.getState(versions[position].index).selectOwned(prefix)
	target := m.getState(restoredIndex).selectOwned(prefix)
	for key := range restored.command.selectTTLEntries(prefix) {
		if applied[key] != target[key] {
			return last
		}
	}
	return restored
}

// selectTTLEntries returns the entries of the input under prefix that are sent with a ttl.
func (c *serialCommand) selectTTLEntries(prefix string) map[string]serialContent {
	entries := map[string]serialContent{}
	for key, content := range c.entries {
		hasTTL := content.lifetime == serialShortTTL || content.lifetime == serialLongTTL
		if hasTTL && strings.HasPrefix(key, prefix) {
			entries[key] = serialContent{value: content.value, lifetime: content.lifetime}
		}
	}
	return entries
}

// isRepeatOf reports whether the apply c leaves the rule set as in preceding, apart from the entries
// with a ttl, and deletes no key of another owner.
func (c *serialCommit) isRepeatOf(preceding serialState, prefix string) bool {
	ttlEntries := c.command.selectTTLEntries(prefix)
	return !slices.ContainsFunc(listSerialKeys(prefix, preceding, c.before, c.after), func(key string) bool {
		past, before, after := preceding[key], c.before[key], c.after[key]
		switch {
		case ttlEntries[key].value != "":
			return past.isPermanent()
		case before.isPresent() && !after.isPresent() && before.owner != prefix:
			return true
		}
		isCompared := past.owner == prefix || after.owner == prefix || after.modIndex == c.index
		return isCompared && past.serialContent != after.serialContent
	})
}

// findRemovedBlock returns the temporary block that returns to key when the versions after index are undone.
func (m *serialModel) findRemovedBlock(prefix, key string, index uint64) (block serialEntry) {
	var applied serialEntry
	for _, commit := range m.listCommitsAfter(index) {
		before, after := commit.before[key], commit.after[key]
		switch {
		case slices.Contains(commit.versionOf, prefix):
			applied = after
			if before != after && before.isBlock() {
				block = before
			}
		case before != after && (!after.isPresent() || before.isPresent() && before == applied):
			block = serialEntry{}
		}
	}
	return block
}

// findEmptiedNestedSet returns the index just before a version after index emptied the nested rule set. It returns 0
// if none did, or if that rule set was written since.
func (m *serialModel) findEmptiedNestedSet(index uint64) (emptiedIndex uint64) {
	for _, commit := range m.listCommitsAfter(index) {
		isChanged := commit.changesPrefix(serialNestedPrefix)
		if isChanged || slices.Contains(commit.versionOf, serialNestedPrefix) {
			emptiedIndex = 0
		}
		isEmptied := isChanged && len(listSerialKeys(serialNestedPrefix, commit.after)) == 0
		if isEmptied && slices.Contains(commit.versionOf, serialOuterPrefix) {
			emptiedIndex = commit.index - 1
		}
	}
	return emptiedIndex
}

func (m *serialModel) planRollback(commit *serialCommit) serialOutcome {
	command, before, prefix := commit.command, commit.before, commit.command.prefix
	versions := m.listVersions(prefix)
	isPrevious := command.index == 0 && command.tag == ""
	commit.restoredIndex = command.index
	followsRollback := false
	if isPrevious {
		commit.restoredIndex, followsRollback = m.findPrevious(prefix, commit.index)
	}
	for _, version := range versions {
		if command.tag != "" && version.command.name == "apply" && version.command.tag == command.tag {
			commit.restoredIndex = version.index
		}
	}
	if commit.restoredIndex == 0 {
		return serialOutcome{ExitCode: serialExitNotFound}
	}

	if prefix == serialOuterPrefix && !command.isPruned {
		commit.emptiedIndex = m.findEmptiedNestedSet(commit.restoredIndex)
	}
	restored, emptied := m.getState(commit.restoredIndex), m.getState(commit.emptiedIndex)
	target := serialState{}
	for _, key := range serialKeys {
		past, block := restored[key], before[key]
		if !block.isBlock() {
			if block = past; command.index == 0 {
				block = m.findRemovedBlock(prefix, key, commit.restoredIndex)
			}
		}
		switch isNested := findSerialRuleSet(key) != prefix; {
		case isNested && commit.emptiedIndex != 0:
			target[key] = emptied[key]
		case isNested && !command.isPruned:
			target[key] = before[key]
		case past.isPermanent() || command.isPruned && (command.index != 0 || !past.isBlock()):
			target[key] = past
		case block.isBlock():
			target[key] = block
		case !past.isBlock():
			target[key] = past
		}
	}
	maps.DeleteFunc(target, func(_ string, entry serialEntry) bool { return !entry.isPresent() })
	outcome := commit.publishState(target)
	outcome.IsVersion = outcome.IsVersion || isPrevious || !m.isNewestVersion(prefix, before)

	isEmptied := outcome.Deleted > 0 && len(commit.after.selectOwned(prefix)) == 0
	if (followsRollback || isEmptied) && !command.isConfirmed && !command.isPreview {
		return serialOutcome{ExitCode: serialExitRefused}
	}
	return outcome
}

// classifyChanges returns what a guard counts for key.
func (c *serialCommit) classifyChanges(key string) (kinds []serialChangeKind) {
	before, after := c.before[key], c.after[key]
	switch {
	case before == after:
		return nil
	case !before.isPresent():
		return []serialChangeKind{serialAddition}
	case !after.isPresent():
		return []serialChangeKind{serialDeletion}
	}
	expiresEarlier := after.lifetime != serialPermanent && (before.isPermanent() || after.lifetime < before.lifetime)
	if expiresEarlier {
		kinds = append(kinds, serialDeletion)
	}
	if before.value != after.value {
		kinds = append(kinds, serialValueChange)
	}
	return kinds
}

func (c *serialCommit) violatesGuard(guard serialGuard) bool {
	if c.command.name == "rollback" {
		return false // The guards precede every write of a scenario, so they have accepted all that it undoes.
	}
	const allRuleSets, allKeys = "all rule sets", "all keys"
	keyCounts, changeCounts := map[string]int{}, map[string][3]int{}
	var hasBlockChange [3]bool
	for _, key := range listSerialKeys(guard.prefix, c.before, c.after) {
		before, after := c.before[key], c.after[key]
		owner := before.owner
		if !before.isPresent() {
			owner = after.owner
		}
		measures := []string{allKeys}
		if owner != serialBlockOwner {
			measures = append(measures, allRuleSets)
			if before.isPresent() || c.command.name == "apply" || len(owner) <= len(guard.prefix) {
				measures = append(measures, owner)
			}
		}
		kinds := c.classifyChanges(key)
		for _, measure := range measures {
			if before.isPresent() {
				keyCounts[measure]++
			}
			counts := changeCounts[measure]
			for _, kind := range kinds {
				counts[kind]++
				hasBlockChange[kind] = hasBlockChange[kind] || owner == serialBlockOwner
			}
			changeCounts[measure] = counts
		}
	}
	for measure, keyCount := range keyCounts {
		for kind, percent := range guard.percents {
			isMeasured := percent > 0 && (measure != allKeys || hasBlockChange[kind])
			if isMeasured && 100*changeCounts[measure][kind] > percent*keyCount {
				return true
			}
		}
	}
	return false
}
