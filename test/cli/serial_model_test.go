package cli_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file is a sequential model of docs/ownership.md and the guards.
// It keeps every state and uses no code of the product.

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

// serialEntry is the visible and the hidden value of a key.
type serialEntry struct {
	serialContent
	hidden   serialContent
	modIndex uint64
}

// serialRemoval is a temporary value that a version removed at index.
type serialRemoval struct {
	block serialContent
	index uint64
}

// serialVersion is what a commit is for one rule set.
type serialVersion struct {
	previousIndex        uint64
	input                string
	tags                 []string
	isRepeat, isRollback bool
}

type serialState map[string]serialEntry

type serialCommit struct {
	index         uint64
	before, after serialState
	versions      map[string]serialVersion // By the prefixes for which the commit is an applied version.
	removals      map[string]serialRemoval // By key, after the commit.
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

func (c serialContent) isPresent() bool   { return c.value != "" }
func (c serialContent) isPermanent() bool { return c.isPresent() && c.lifetime == serialPermanent }
func (c serialContent) isBlock() bool     { return c.owner == serialBlockOwner }

// splitValues returns the entry and the temporary value of a key.
func (e serialEntry) splitValues() (entry, block serialContent) {
	if e.isBlock() {
		return e.hidden, e.serialContent
	}
	return e.serialContent, e.hidden
}

func (e serialEntry) getEntry() serialContent {
	entry, _ := e.splitValues()
	return entry
}

func (e serialEntry) getBlock() serialContent {
	_, block := e.splitValues()
	return block
}

// combineSerialValues returns a key that shows first if it is present.
func combineSerialValues(first, second serialContent) serialEntry {
	if !first.isPresent() || second.isPermanent() {
		first, second = second, first
	}
	return serialEntry{serialContent: first, hidden: second}
}

// setKey stores values, or deletes key if they are empty.
func (s serialState) setKey(key string, values serialEntry, index uint64) {
	if values.modIndex = index; values.isPresent() {
		s[key] = values
	} else {
		delete(s, key)
	}
}

func (s serialState) selectOwned(owner string) map[string]serialContent {
	contents := map[string]serialContent{}
	for key, values := range s {
		if entry := values.getEntry(); entry.isPresent() && entry.owner == owner {
			contents[key] = entry
		}
	}
	return contents
}

func (c serialContent) omitExpired() serialContent {
	if c.lifetime == serialShortTTL {
		return serialContent{}
	}
	return c
}

func (s serialState) cloneUnexpired() serialState {
	state := serialState{}
	for key, values := range s {
		state.setKey(key, combineSerialValues(values.omitExpired(), values.hidden.omitExpired()), values.modIndex)
	}
	return state
}

func (c *serialCommit) isVersionOf(prefix string) bool {
	_, isVersion := c.versions[prefix]
	return isVersion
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
		return !commit.isVersionOf(prefix)
	})
}

func (m *serialModel) listCommitsAfter(index uint64) []serialCommit {
	return slices.DeleteFunc(slices.Clone(m.commits), func(commit serialCommit) bool { return commit.index <= index })
}

// findUnchangedVersion returns the newest version of prefix, and whether the rule set has not changed since.
func (m *serialModel) findUnchangedVersion(prefix string) (version serialVersion, isUnchanged bool) {
	versions := m.listVersions(prefix)
	if len(versions) == 0 {
		return version, false
	}
	newest := versions[len(versions)-1]
	return newest.versions[prefix], !m.hasChangedSince(prefix, newest.index)
}

// runCommand executes command, which started at startIndex. If it commits, it does so at index.
func (m *serialModel) runCommand(command *serialCommand, startIndex, index uint64) serialOutcome {
	if command.isPreview {
		index++ // It reports the index that it has read.
	}
	before := m.getState(m.getLastIndex())
	commit := serialCommit{
		index: index, before: before, after: maps.Clone(before), command: command,
		versions: map[string]serialVersion{}, removals: map[string]serialRemoval{},
	}
	if len(m.commits) > 0 {
		commit.removals = maps.Clone(m.commits[len(m.commits)-1].removals)
	}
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
		m.linkVersions(&commit)
	}
	for _, prefix := range []string{serialOuterPrefix, serialNestedPrefix} {
		if command.deletesRuleSet(prefix) && len(listSerialKeys(prefix, before)) > 0 {
			commit.versions[prefix] = serialVersion{previousIndex: index - 1}
		}
	}
	if outcome.IsVersion || !maps.Equal(before, commit.after) {
		m.commits = append(slices.Clip(m.commits), commit)
	}
	return outcome
}

func (c *serialCommand) deletesRuleSet(prefix string) bool {
	return c.name == "del" && c.prefix != "" && strings.HasPrefix(prefix, c.prefix)
}

// formatInput returns the entries of c under prefix, without what the cluster gave them.
func (c *serialCommand) formatInput(prefix string) string {
	input := "input"
	for _, key := range slices.Sorted(maps.Keys(c.entries)) {
		if strings.HasPrefix(key, prefix) {
			input += fmt.Sprint(" ", key, "=", c.entries[key].value, "@", c.entries[key].lifetime)
		}
	}
	return input
}

// linkVersions makes a publication a version of its rule set, and of the nested one if it changes that.
func (m *serialModel) linkVersions(commit *serialCommit) {
	command, prefixes := commit.command, []string{commit.command.prefix}
	newest, isUnchanged := m.findUnchangedVersion(command.prefix)
	isRepeat := map[string]bool{
		command.prefix: newest.input == command.formatInput(command.prefix) || isUnchanged && !commit.changesPrefix(""),
	}
	if command.prefix == serialOuterPrefix && commit.changesPrefix(serialNestedPrefix) {
		prefixes = append(prefixes, serialNestedPrefix)
		nested, isUnchanged := m.findUnchangedVersion(serialNestedPrefix)
		isRepeat[serialNestedPrefix] = nested.input == command.formatInput(serialNestedPrefix)
		isRepeat[command.prefix] = isRepeat[command.prefix] && isRepeat[serialNestedPrefix] && isUnchanged
	}
	for key, values := range commit.before {
		if values.getBlock().isPresent() && !commit.after[key].getBlock().isPresent() {
			isRepeat[command.prefix], isRepeat[findSerialRuleSet(key)] = false, false
		}
	}
	for _, prefix := range prefixes {
		versions, version := m.listVersions(prefix), serialVersion{input: command.formatInput(prefix)}
		switch {
		case command.name == "rollback":
			version = serialVersion{isRollback: true}
			var baseIndex uint64
			for _, older := range versions {
				restored := older.versions[prefix]
				if older.index > commit.getRestoredIndex(prefix) && !restored.isRepeat {
					break
				}
				version.previousIndex, version.input = restored.previousIndex, restored.input
				if older.index <= commit.getRestoredIndex(prefix) {
					baseIndex = older.index
				}
			}
			isEdit := func(c serialCommit) bool {
				return c.index <= commit.getRestoredIndex(prefix) && c.writesEntry(prefix)
			}
			if slices.ContainsFunc(m.listCommitsAfter(baseIndex), isEdit) {
				version.input = ""
			}
		case len(versions) == 0 && commit.changesPrefix(prefix):
			version.previousIndex = commit.index - 1
		case len(versions) > 0 && isRepeat[prefix]:
			last := versions[len(versions)-1].versions[prefix]
			version.previousIndex, version.isRollback = last.previousIndex, last.isRollback
			version.tags, version.isRepeat = slices.Clip(last.tags), true
		case len(versions) > 0:
			version.previousIndex = versions[len(versions)-1].index
		}
		if command.name == "apply" && command.tag != "" && prefix == command.prefix {
			version.tags = append(version.tags, command.tag)
		}
		commit.versions[prefix] = version
	}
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
			block, ruleSet := commit.before[key].getBlock(), findSerialRuleSet(key)
			if delete(commit.after, key); !command.deletesRuleSet(ruleSet) {
				delete(commit.removals, key)
			} else if block.isPresent() {
				commit.removals[key] = serialRemoval{block, commit.index}
			}
		}
	}
	for key := range command.entries {
		content, stored := commit.resolveEntry(key, serialBlockOwner), commit.before[key]
		var hidden serialContent
		switch {
		case !content.isPresent() && !stored.isPresent():
			continue
		case content.isBlock() && stored.isPermanent() && command.name == "import":
			if findSerialRuleSet(key) != "" { // The entry hides it, and is not written.
				delete(commit.removals, key)
				stored.hidden = content
				commit.after[key] = stored
			}
			continue
		case findSerialRuleSet(key) == "":
		case content.isBlock() && stored.isPermanent():
			return serialOutcome{ExitCode: serialExitRefused}
		case content.isPermanent():
			hidden = stored.getBlock()
		default:
			if delete(commit.removals, key); content.isBlock() {
				hidden = stored.getEntry()
			}
		}
		commit.after.setKey(key, serialEntry{serialContent: content, hidden: hidden}, commit.index)
	}
	return serialOutcome{}
}

// publishState makes the command's prefix equal to target, and counts the changes.
func (c *serialCommit) publishState(target serialState) (outcome serialOutcome) {
	for _, key := range listSerialKeys(c.command.prefix, c.before, target) {
		current, next := c.before[key], target[key]
		switch {
		case current.serialContent == next.serialContent && current.hidden == next.hidden:
			continue
		case !current.isPresent():
			outcome.Added++
		case !next.isPresent() || current.getEntry().isPresent() && !next.getEntry().isPresent():
			outcome.Deleted++
		default:
			outcome.Updated++
		}
		if next.getBlock().isPresent() {
			delete(c.removals, key)
		} else if block := current.getBlock(); block.isPresent() {
			c.removals[key] = serialRemoval{block, c.index}
		}
		c.after.setKey(key, next, c.index)
	}
	outcome.IsVersion = outcome != serialOutcome{}
	return outcome
}

func (m *serialModel) planApply(commit *serialCommit, startIndex uint64) serialOutcome {
	command, before, prefix := commit.command, commit.before, commit.command.prefix
	target := serialState{}
	for _, key := range serialKeys {
		var entry, block serialContent
		ruleSet := findSerialRuleSet(key)
		if _, isListed := command.entries[key]; isListed {
			entry = commit.resolveEntry(key, ruleSet)
		}
		if ruleSet != prefix && !command.isPruned {
			if target[key] = before[key]; entry.isPresent() && entry != before[key].serialContent {
				return serialOutcome{ExitCode: serialExitInvalid}
			}
			continue
		}
		if !command.isPruned {
			block = before[key].getBlock()
		}
		target[key] = combineSerialValues(entry, block)
	}
	outcome := commit.publishState(target)
	_, isUnchanged := m.findUnchangedVersion(prefix)
	outcome.IsVersion = outcome.IsVersion || command.tag != "" || !isUnchanged

	versions := m.listVersions(prefix)
	if len(versions) == 0 {
		return outcome
	}
	isConcurrent := func(c serialCommit) bool { return c.index > startIndex }
	if slices.ContainsFunc(versions, isConcurrent) || command.index != 0 && m.hasChangedSince(prefix, command.index) {
		return serialOutcome{ExitCode: serialExitConflict}
	}
	if command.isConfirmed || command.isPreview {
		return outcome
	}
	ownedBefore, remainingCount := before.selectOwned(prefix), len(commit.after.selectOwned(prefix))
	if m.removesAddedKey(commit) {
		return serialOutcome{ExitCode: serialExitRefused}
	}
	isTruncated := 2*outcome.Deleted > len(ownedBefore) && remainingCount < len(ownedBefore)
	if isTruncated || outcome.Deleted > 0 && remainingCount == 0 {
		return serialOutcome{ExitCode: serialExitRefused}
	}
	return outcome
}

// removesAddedKey reports whether a publication needs --delete-added, and lacks it.
func (m *serialModel) removesAddedKey(commit *serialCommit) bool {
	versions := m.listVersions(commit.command.prefix)
	for key, entry := range commit.before.selectOwned(commit.command.prefix) {
		isAdded := entry.isPermanent() && !versions[len(versions)-1].after[key].isPermanent()
		if isAdded && !commit.after[key].isPermanent() && !commit.command.deleteAdded {
			return true
		}
	}
	return false
}

func (m *serialModel) hasChangedSince(prefix string, index uint64) bool {
	for _, commit := range m.listCommitsAfter(index) {
		// The first apply of each rule set marks it, and the two prefixes overlap.
		isMark := commit.command.tag == "v0" && commit.command.name == "apply"
		if isMark || commit.isVersionOf(prefix) || commit.writesEntry(prefix) {
			return true
		}
	}
	return false
}

// writesEntry reports whether c puts or deletes an entry of the rule set of prefix.
func (c *serialCommit) writesEntry(prefix string) bool {
	return slices.ContainsFunc(listSerialKeys(prefix, c.before, c.after), func(key string) bool {
		before, after := c.before[key], c.after[key]
		isWritten := before.getEntry() != after.getEntry() || after.isPermanent() && after.modIndex == c.index
		return isWritten && findSerialRuleSet(key) == prefix
	})
}

// getRestoredIndex returns the index to which the rollback c restores the rule set of prefix.
func (c *serialCommit) getRestoredIndex(prefix string) uint64 {
	if prefix == serialNestedPrefix && c.emptiedIndex != 0 {
		return c.emptiedIndex
	}
	return c.restoredIndex
}

// findEmptiedNestedSet returns the index just before a version after index emptied the nested rule set. It returns 0
// if none did, or if that rule set was written since.
func (m *serialModel) findEmptiedNestedSet(index uint64) (emptiedIndex uint64) {
	for _, commit := range m.listCommitsAfter(index) {
		isChanged := commit.changesPrefix(serialNestedPrefix)
		if isChanged || commit.isVersionOf(serialNestedPrefix) {
			emptiedIndex = 0
		}
		isEmptied := isChanged && len(listSerialKeys(serialNestedPrefix, commit.after)) == 0
		if isEmptied && commit.isVersionOf(serialOuterPrefix) {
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
		newest := versions[len(versions)-1].versions[prefix]
		commit.restoredIndex, followsRollback = newest.previousIndex, newest.isRollback
	}
	for _, version := range versions {
		if slices.Contains(version.versions[prefix].tags, command.tag) {
			commit.restoredIndex = version.index
		}
	}
	if commit.restoredIndex == 0 {
		return serialOutcome{ExitCode: serialExitNotFound}
	}

	if prefix == serialOuterPrefix && !command.isPruned {
		commit.emptiedIndex = m.findEmptiedNestedSet(commit.restoredIndex)
	}
	target := serialState{}
	for _, key := range serialKeys {
		index, isVersion := commit.restoredIndex, command.index == 0
		if findSerialRuleSet(key) != prefix && !command.isPruned {
			if index, isVersion = commit.emptiedIndex, true; index == 0 {
				target[key] = before[key]
				continue
			}
		}
		past, block := m.getState(index)[key], before[key].getBlock()
		switch {
		case command.isPruned && (!isVersion || !past.getBlock().isPresent()):
			block = past.getBlock()
		case block.isPresent():
		case !isVersion:
			block = past.getBlock()
		case commit.removals[key].index > index:
			block = commit.removals[key].block.omitExpired()
		}
		if target[key] = combineSerialValues(block, past.getEntry()); past.hidden == block {
			target[key] = combineSerialValues(past.getEntry(), block)
		}
	}
	outcome := commit.publishState(target)
	_, isUnchanged := m.findUnchangedVersion(prefix)
	outcome.IsVersion = outcome.IsVersion || isPrevious || !isUnchanged

	isEmptied := outcome.Deleted > 0 && len(commit.after.selectOwned(prefix)) == 0
	if (followsRollback || isEmptied || m.removesAddedKey(commit)) && !command.isConfirmed && !command.isPreview {
		return serialOutcome{ExitCode: serialExitRefused}
	}
	return outcome
}

// classifyChanges returns, for each kind of change, the value of key that a guard counts, or an empty one.
func (c *serialCommit) classifyChanges(key string) (counted [3]serialContent) {
	before, after := c.before[key], c.after[key]
	pairs := [][2]serialContent{{before.getEntry(), after.getEntry()}, {before.getBlock(), after.getBlock()}}
	if !before.hidden.isPresent() && !after.hidden.isPresent() {
		pairs = [][2]serialContent{{before.serialContent, after.serialContent}}
	}
	count := func(kind serialChangeKind, value serialContent) { counted[kind] = cmp.Or(counted[kind], value) }
	for _, pair := range pairs {
		switch stored, next := pair[0], pair[1]; {
		case stored == next:
		case !stored.isPresent() && next.isBlock() && before.isPresent():
			if isVisible := next == after.serialContent; isVisible && next.value != before.value {
				count(serialValueChange, before.serialContent)
			}
		case !stored.isPresent():
			count(serialAddition, next)
		case !next.isPresent():
			count(serialDeletion, stored)
		default:
			if !next.isPermanent() && (stored.isPermanent() || next.lifetime < stored.lifetime) {
				count(serialDeletion, stored)
			}
			if stored.value != next.value {
				count(serialValueChange, stored)
			}
		}
	}
	return counted
}

func (c *serialCommit) violatesGuard(guard serialGuard) bool {
	if c.command.name == "rollback" {
		return false // The guards precede every write of a scenario, so they have accepted all that it undoes.
	}
	const allRuleSets, allKeys = "all rule sets", "all keys"
	keyCounts, changeCounts := map[string]int{}, map[string][3]int{}
	var hasBlockChange [3]bool
	for _, key := range listSerialKeys(guard.prefix, c.before, c.after) {
		if before := c.before[key]; before.isPresent() {
			if keyCounts[allKeys]++; before.getEntry().isPresent() {
				keyCounts[allRuleSets]++
				keyCounts[before.getEntry().owner]++
			}
		}
		for kind, value := range c.classifyChanges(key) {
			if !value.isPresent() {
				continue
			}
			measures := []string{allKeys}
			if hasBlockChange[kind] = hasBlockChange[kind] || value.isBlock(); !value.isBlock() {
				measures = append(measures, allRuleSets)
				isAddition := serialChangeKind(kind) == serialAddition
				if !isAddition || c.command.name == "apply" || len(value.owner) <= len(guard.prefix) {
					measures = append(measures, value.owner)
				}
			}
			for _, measure := range measures {
				counts := changeCounts[measure]
				counts[kind]++
				changeCounts[measure] = counts
			}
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
