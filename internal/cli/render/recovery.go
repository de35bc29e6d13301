package render

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/client"
)

// replayTimeout bounds each read of the prefix's past.
const replayTimeout = 10 * time.Second

// recoverSelection replaces base, which holds the scanned state and its faults, with the one that the file was last
// rendered from, and returns the transactions between them. If that state is unknown, base keeps its values.
func (r *Renderer) recoverSelection(
	ctx context.Context, base *selection, scanned *mirror,
) (journal []transaction, isRecovered bool) {
	previous, err := r.File.readEntries(r.Prefix)
	if err != nil {
		r.Logger.Warn("the previous entries of the file are unknown", "path", r.File.Path, "error", err)
	}
	if previous == nil {
		previous = r.fetchRenderedState(ctx, base, scanned)
	}
	if previous == nil {
		return nil, false
	}
	base.syntaxKeys = previous.syntaxKeys
	maps.DeleteFunc(base.faults, func(item Item, found fault) bool {
		return found.isSyntaxKey && slices.Contains(base.syntaxKeys, item.Key)
	})
	stored := base.values
	base.values = *previous.values.Copy()
	for _, group := range previous.withheld.groups {
		changes := listChanges(group)
		previous.applyChanges(changes)
		journal = append(journal, transaction{changes: changes})
	}
	isSameHistory := previous.clusterID == scanned.clusterID && previous.siteName == scanned.siteName
	if isSameHistory {
		r.replayTransactions(ctx, previous, scanned.index)
	}
	journal = append(journal, previous.journal...)
	changes := diffValues(&previous.values, &stored)
	if !isSameHistory {
		return append(journal, transaction{changes: changes}), true
	}
	return append(journal, splitChanges(changes, previous.index, scanned, base.faults)...), true
}

// fetchRenderedState returns the stored state at the index of a file that has no record of its entries, or nil. Such a
// file lacks the keys that its format cannot hold, and has those that are syntax, as the release that wrote it did not
// refuse them. Omitting `default deny` would admit every unknown host, so those keys stay until they are deleted.
func (r *Renderer) fetchRenderedState(ctx context.Context, base *selection, scanned *mirror) *mirror {
	index := r.readRenderedIndex(scanned.clusterID)
	if index == 0 || index > scanned.index {
		return nil
	}
	rendered, err := r.scanEarlierState(ctx, index)
	if err != nil {
		// If every fault was stored at that index, the file treats them all as a file of the scanned state does. A key
		// that is syntax may have been put again since, so the file itself must show whether it has that key.
		for item, found := range base.faults {
			modIndex, _ := scanned.modIndexes.Get(item.Key)
			if modIndex > index && (!found.isSyntaxKey || !r.hasRenderedItem(item)) {
				return nil
			}
		}
		rendered = &mirror{
			clusterID: scanned.clusterID, siteName: scanned.siteName, index: scanned.index, values: *base.values.Copy(),
		}
	}
	rendered.withheld = &withheldKeys{}
	for item, found := range base.faults {
		if _, isRendered := rendered.values.Get(item.Key); isRendered && found.isSyntaxKey {
			rendered.syntaxKeys = append(rendered.syntaxKeys, item.Key)
		}
	}
	slices.Sort(rendered.syntaxKeys)
	return rendered
}

// hasRenderedItem reports whether the file has item, whose key is syntax.
//
// It compares renderings of no item, of item with a plain key, and of item. What only the last has is the trace of
// the key. The file must have that trace, either as whole statements, or else as the words with the key, which do not
// depend on the value or on other keys. A trace that ordinary items leave too shows nothing.
func (r *Renderer) hasRenderedItem(item Item) bool {
	content, readErr := os.ReadFile(r.File.Path)
	withKey, keyErr := r.listRenderedStatements(item.Key, item)
	withPlainKey, plainErr := r.listRenderedStatements(item.Key, Item{placeholderValue, item.Value})
	withoutItem, emptyErr := r.listRenderedStatements(item.Key)
	if cmp.Or(readErr, keyErr, plainErr, emptyErr) != nil {
		return false
	}
	hasTrace := func(listParts func(statement string) []string) (isFound bool) {
		plainCounts, emptyCounts := countParts(withPlainKey, listParts), countParts(withoutItem, listParts)
		fileCounts := countParts(splitStatements(maskKey(string(content), item.Key)), listParts)
		for part, count := range countParts(withKey, listParts) {
			if count <= plainCounts[part] {
				continue
			} else if plainCounts[part] != emptyCounts[part] || fileCounts[part] < count {
				return false
			}
			isFound = true
		}
		return isFound
	}
	return hasTrace(func(statement string) []string { return []string{statement} }) || hasTrace(listKeyWords)
}

// listRenderedStatements formats items with their keys as syntax, masks key, and leaves out the fingerprint.
func (r *Renderer) listRenderedStatements(key string, items ...Item) ([]string, error) {
	snapshot := &Snapshot{Prefix: r.Prefix, Items: items}
	for _, item := range items {
		snapshot.syntaxKeys = append(snapshot.syntaxKeys, item.Key)
	}
	var content strings.Builder
	output := newOutput(&content, r.Prefix)
	err := cmp.Or(r.Format(output, snapshot), output.Flush())
	return slices.DeleteFunc(splitStatements(maskKey(content.String(), key)), func(statement string) bool {
		return output.fingerprint.Value != "" && strings.Contains(statement, maskKey(output.fingerprint.Value, key))
	}), err
}

// splitStatements divides content wherever a statement of nginx or HAProxy can start or end.
func splitStatements(content string) (statements []string) {
	isSeparator := func(character rune) bool { return strings.ContainsRune(";{}\n", character) }
	for statement := range strings.FieldsFuncSeq(content, isSeparator) {
		if statement = strings.TrimSpace(statement); statement != "" {
			statements = append(statements, statement)
		}
	}
	return statements
}

// keyMask stands for the key that hasRenderedItem looks for.
const keyMask = "\x00"

// maskKey replaces key in text by keyMask, so that a space or a brace in it divides no word or statement.
// Backslashes do not count, because quoting adds them.
func maskKey(text, key string) string {
	return strings.ReplaceAll(strings.ReplaceAll(text, `\`, ""), strings.ReplaceAll(key, `\`, ""), keyMask)
}

// listKeyWords returns the words of statement that have keyMask. One that is not the first follows the first, which
// tells the key `default` from that value.
func listKeyWords(statement string) (keyWords []string) {
	words := strings.Fields(statement)
	for i, word := range words {
		if strings.Contains(word, keyMask) {
			keyWords = append(keyWords, strings.Join(words[:min(i, 1)], "")+" "+word)
		}
	}
	return keyWords
}

func countParts(statements []string, listParts func(statement string) []string) map[string]int {
	counts := map[string]int{}
	for _, statement := range statements {
		for _, part := range listParts(statement) {
			counts[part]++
		}
	}
	return counts
}

// readRenderedIndex returns 0 unless the file exists, and was rendered from Prefix in the cluster with clusterID.
func (r *Renderer) readRenderedIndex(clusterID string) uint64 {
	state, hasContent, err := r.File.readState()
	if err != nil || !hasContent || string(state.Prefix) != r.Prefix || state.isFromOtherCluster(clusterID) {
		return 0
	}
	return state.Index
}

func (r *Renderer) scanEarlierState(ctx context.Context, index uint64) (*mirror, error) {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	return scanPrefix(ctx, r.Client, r.Prefix, client.WithIndex(index), client.WithVersions())
}

// findLastFaultIndex returns the index of the last put of one of faults, which are those of scanned.
func findLastFaultIndex(scanned *mirror, faults map[Item]fault) (index uint64) {
	for item := range faults {
		modIndex, _ := scanned.modIndexes.Get(item.Key)
		index = max(index, modIndex)
	}
	return index
}

// splitChanges divides the changes from startIndex to scanned, which the log no longer has, into transactions that can
// each be served whole.
//
// A key tells the index of its last put. If no key was deleted, the transactions after the last fault consist of
// exactly the keys with a later index, so they can pass that fault. A deleted key leaves no index. It may belong to the
// faulty transaction or to any other, so all the changes then count as one.
func splitChanges(changes []storedChange, startIndex uint64, scanned *mirror, faults map[Item]fault) []transaction {
	var earlier, later []storedChange
	lastFaultIndex := findLastFaultIndex(scanned, faults)
	for _, change := range changes {
		// An older value can return when a temporary one expires, which tells no index either.
		if modIndex, _ := scanned.modIndexes.Get(change.key); !change.Exists || modIndex <= startIndex {
			return []transaction{{changes: changes}}
		} else if modIndex <= lastFaultIndex {
			earlier = append(earlier, change)
		} else {
			later = append(later, change)
		}
	}
	return []transaction{{changes: earlier}, {changes: later}}
}

// replayTransactions applies to m the transactions up to index, or as many of them as the node can send.
func (r *Renderer) replayTransactions(ctx context.Context, m *mirror, index uint64) {
	if m.index >= index {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	for event, err := range r.Client.Watch(ctx, m.prefix, m.index+1) {
		if err != nil || event.Index > index || m.applyEvent(&event) != nil || m.index == index {
			return
		}
	}
}

func diffValues(before, after *btree.Map[string, string]) (changes []storedChange) {
	before.Scan(func(key, _ string) bool {
		if _, exists := after.Get(key); !exists {
			changes = append(changes, storedChange{key: key})
		}
		return true
	})
	after.Scan(func(key, value string) bool {
		if previous, existed := before.Get(key); !existed || previous != value {
			changes = append(changes, storedChange{key, storedValue{value, true}})
		}
		return true
	})
	return changes
}
