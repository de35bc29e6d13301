package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// version is a key's content from an index until its next version. An empty
// value, which the workload never writes, means absent.
type version struct {
	fromIndex, modIndex uint64
	value               string
}

func (v version) matchesItem(item Item) bool {
	return v.value == item.Value && (item.ModIndex == 0 || item.ModIndex == v.modIndex)
}

// model is a multi-version store built by replaying the committed requests.
type model struct {
	// versions of a key ascend by fromIndex, and the first is absent from index 0.
	versions map[string][]version
	// sortedKeys are the keys that any committed request names.
	sortedKeys []string
	// effects holds each transaction's net effect.
	effects map[uint64][]Op
}

func buildModel(log map[uint64]*Request, restores []Restore) *model {
	m := &model{versions: map[string][]version{}, effects: map[uint64][]Op{}}
	for _, request := range log {
		for _, op := range request.Ops {
			if m.versions[op.Key] == nil {
				m.versions[op.Key] = []version{{}}
			}
		}
	}
	m.sortedKeys = slices.Sorted(maps.Keys(m.versions))
	for _, index := range slices.Sorted(maps.Keys(log)) {
		for ; len(restores) > 0 && restores[0].FirstIndex <= index; restores = restores[1:] {
			m.applyRestore(restores[0])
		}
		m.applyOps(index, log[index].Ops)
	}
	for _, restore := range restores {
		m.applyRestore(restore)
	}
	return m
}

func (m *model) applyRestore(restore Restore) {
	for _, key := range m.sortedKeys {
		restored := m.getVersion(key, restore.BackupIndex)
		restored.fromIndex = restore.FirstIndex
		m.versions[key] = append(m.versions[key], restored)
	}
}

// computeWrittenValues returns the value that ops leave in each key that they
// write. A prefix delete writes those of sortedKeys that it covers.
func computeWrittenValues(ops []Op, sortedKeys []string) map[string]string {
	values := map[string]string{}
	for _, op := range ops {
		if op.Kind != DeletePrefix {
			values[op.Key] = op.Value
			continue
		}
		for _, key := range selectKeys(sortedKeys, op.Key) {
			values[key] = ""
		}
	}
	return values
}

func (m *model) applyOps(index uint64, ops []Op) {
	var effects []Op
	for key, value := range computeWrittenValues(ops, m.sortedKeys) {
		if value != "" {
			effects = append(effects, Op{Put, key, value})
			m.versions[key] = append(m.versions[key], version{index, index, value})
		} else if m.getVersion(key, index).value != "" {
			effects = append(effects, Op{Kind: Delete, Key: key})
			m.versions[key] = append(m.versions[key], version{fromIndex: index})
		}
	}
	m.effects[index] = effects
}

// selectKeys returns those of sortedKeys that start with prefix.
func selectKeys(sortedKeys []string, prefix string) []string {
	start, _ := slices.BinarySearch(sortedKeys, prefix)
	rest := sortedKeys[start:]
	return rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(rest[i], prefix) })]
}

// listVersionsFrom returns the version of key at index and all later ones.
func (m *model) listVersionsFrom(key string, index uint64) []version {
	versions := m.versions[key]
	if versions == nil {
		return []version{{}}
	}
	return versions[sort.Search(len(versions), func(i int) bool { return versions[i].fromIndex > index })-1:]
}

func (m *model) getVersion(key string, index uint64) version {
	return m.listVersionsFrom(key, index)[0]
}

// listClaims returns the read's items, and an empty item for each key that it reports absent.
func (m *model) listClaims(read *Read) []Item {
	keys := read.Keys
	if len(keys) == 0 {
		keys = selectKeys(m.sortedKeys, read.Prefix)
	}
	isPresent := make(map[string]bool, len(read.Items))
	for _, item := range read.Items {
		isPresent[item.Key] = true
	}
	claims := slices.Clone(read.Items)
	for _, key := range keys {
		if !isPresent[key] {
			claims = append(claims, Item{Key: key})
		}
	}
	return claims
}

// hasStateFrom reports whether all claims hold together at index or at a later one.
func (m *model) hasStateFrom(claims []Item, index uint64) bool {
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, claim := range claims {
			versions := m.listVersionsFrom(claim.Key, index)
			offset := slices.IndexFunc(versions, func(v version) bool { return v.matchesItem(claim) })
			if offset < 0 {
				return false
			}
			if offset > 0 {
				index, hasAdvanced = versions[offset].fromIndex, true
			}
		}
	}
	return true
}

// observation says that a client knew at time that index had committed.
type observation struct {
	time  time.Duration
	index uint64
}

// timeline ascends by time and, strictly, by index.
type timeline []observation

func buildTimeline(observations []observation) timeline {
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	result := timeline{{time: math.MinInt64}}
	for _, next := range observations {
		if next.index > result[len(result)-1].index {
			result = append(result, next)
		}
	}
	return result
}

// getIndexBefore returns the highest index that had certainly committed before instant.
func (t timeline) getIndexBefore(instant time.Duration) uint64 {
	return t[sort.Search(len(t), func(i int) bool { return t[i].time >= instant })-1].index
}

// getCommitTime returns the earliest time at which index, which a client observed, had certainly committed.
func (t timeline) getCommitTime(index uint64) time.Duration {
	return t[sort.Search(len(t), func(i int) bool { return t[i].index >= index })].time
}
