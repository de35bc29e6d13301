package policy

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// This file has a model of one rule set that keeps every state, and compares the stored records with it.

// modelValue is absent if text is empty. Its deadline is 0 if it is permanent.
type modelValue struct {
	text     string
	deadline int64
}

type modelKey struct {
	entry, temporary, removed modelValue
	isEntryVisible            bool
	removedIndex              uint64
}

type modelState map[string]modelKey

type modelVersion struct {
	index, previousIndex uint64
	input                string
	tags                 []string
	isRepeat             bool
}

type ruleSetModel struct {
	*fixture
	random *rand.Rand
	keys   modelState
	states map[uint64]modelState
	// isEditedAt holds isEdited by index.
	isEditedAt map[uint64]bool
	versions   []modelVersion
	isEdited   bool
}

var modelKeyNames = []string{"r/a", "r/b", "r/c"}

// normalizeKeys returns state without the values that have expired.
func (m *ruleSetModel) normalizeKeys(state modelState) modelState {
	live := modelState{}
	for name, key := range state {
		for _, value := range []*modelValue{&key.entry, &key.temporary, &key.removed} {
			if value.deadline != 0 && value.deadline <= m.now.Elapsed {
				*value = modelValue{}
			}
		}
		isPermanent := key.entry.deadline == 0
		key.isEntryVisible = key.entry.text != "" && (key.isEntryVisible || isPermanent || key.temporary.text == "")
		live[name] = key
	}
	return live
}

func (k *modelKey) setTemporary(value modelValue, index uint64) {
	if k.temporary.text != "" && k.temporary != value {
		k.removed, k.removedIndex = k.temporary, index
	}
	k.temporary = value
}

func (m *ruleSetModel) buildPut(name, text string, ttl time.Duration) (kv.Op, modelValue) {
	op := kv.Op{Key: []byte(name), Value: []byte(text)}
	if ttl != 0 {
		op.SetDeadline(m.now.ComputeDeadline(ttl))
	}
	return op, modelValue{text, op.ElapsedDeadline}
}

func (m *ruleSetModel) writeKeys() {
	var ops []kv.Op
	next, isEntryWritten := maps.Clone(m.keys), false
	for range 1 + m.random.IntN(2) {
		name := modelKeyNames[m.random.IntN(len(modelKeyNames))]
		key := next[name]
		op, value := m.buildPut(name, fmt.Sprint("put", m.index), []time.Duration{0, 3, 3, 50}[m.random.IntN(4)])
		switch isPermanent := func(key modelKey) bool { return key.entry.text != "" && key.entry.deadline == 0 }; {
		case m.random.IntN(4) == 0 && key.entry.text+key.temporary.text != "" && len(ops) == 0:
			isEntryWritten = isEntryWritten || key.entry.text != ""
			op, key = kv.Op{Kind: kv.Delete, Key: op.Key}, modelKey{}
		case value.deadline == 0:
			key.entry, isEntryWritten = value, true
		case isPermanent(key) || isPermanent(m.keys[name]):
			continue
		default:
			key.temporary, key.removed, key.isEntryVisible = value, modelValue{}, false
		}
		ops, next[name] = append(ops, op), key
	}
	m.commitOps(ops...)
	m.keys, m.isEdited = next, m.isEdited || isEntryWritten
}

func (m *ruleSetModel) deletePrefix() {
	index := m.index
	if m.commitOps(kv.DeletePrefix(kv.User, testPrefix)) == index {
		return
	}
	for name, key := range m.keys {
		key.setTemporary(modelValue{}, m.index)
		key.entry = modelValue{}
		m.keys[name] = key
	}
	m.versions, m.isEdited = append(m.versions, modelVersion{index: m.index, previousIndex: index}), false
}

func formatModelState(state modelState) (text string) {
	for _, name := range modelKeyNames {
		text += fmt.Sprint(name, state[name].entry, state[name].temporary, state[name].isEntryVisible, " ")
	}
	return text
}

func (m *ruleSetModel) applyInput(inputSeed uint64) {
	random, isPruned := rand.New(rand.NewPCG(inputSeed, 0)), m.random.IntN(6) == 0
	version := modelVersion{index: m.index + 1, input: "input"}
	var ops []kv.Op
	next, hasRemoved := modelState{}, false
	for _, name := range modelKeyNames {
		key, ttl := m.keys[name], []time.Duration{0, 5, 40}[random.IntN(3)]
		if key.entry, key.isEntryVisible = (modelValue{}), true; random.IntN(3) > 0 {
			var op kv.Op
			op, key.entry = m.buildPut(name, fmt.Sprint(random.IntN(2)), ttl)
			ops, version.input = append(ops, op), fmt.Sprint(version.input, name, key.entry.text, " ", ttl)
		}
		if isPruned && key.temporary.text != "" {
			key.setTemporary(modelValue{}, version.index)
			hasRemoved = true
		}
		next[name] = key
	}
	publication := &txn.Publication{Prune: isPruned, Tag: []string{"", "", "x", "y"}[m.random.IntN(4)]}
	_, err := m.publishOps(publication, ops)
	testutil.RequireNoError(m.t, err)
	newest := m.versions[len(m.versions)-1]
	isUnchanged := formatModelState(m.normalizeKeys(next)) == formatModelState(m.keys) && !m.isEdited
	version.previousIndex, version.tags = newest.index, []string{publication.Tag}
	if version.isRepeat = !hasRemoved && (version.input == newest.input || isUnchanged); version.isRepeat {
		version.previousIndex, version.tags = newest.previousIndex, append(version.tags, newest.tags...)
	}
	m.keys, m.versions, m.isEdited = next, append(m.versions, version), false
}

// isKeptVersion reports whether index is that of one of the last versions, or of a repeat of one.
func (m *ruleSetModel) isKeptVersion(index uint64) bool {
	count := 0
	for _, version := range slices.Backward(m.versions) {
		if version.index == index {
			return count < versions.RetainedCount
		} else if !version.isRepeat {
			count++
		}
	}
	return false
}

// mustKeepState is isKeptVersion without the repeats that another one follows.
func (m *ruleSetModel) mustKeepState(index uint64) bool {
	i := slices.IndexFunc(m.versions, func(version modelVersion) bool { return version.index == index })
	return m.isKeptVersion(index) && (!m.versions[i].isRepeat || i+1 == len(m.versions) || !m.versions[i+1].isRepeat)
}

func (m *ruleSetModel) rollBackRandomly() {
	target := []string{txn.PreviousVersion, txn.PreviousVersion, "x", ""}[m.random.IntN(4)]
	isPruned := m.random.IntN(4) == 0
	isIndex, index := target == "", m.versions[len(m.versions)-1].previousIndex
	if isIndex {
		index = max(m.index-min(m.index, m.random.Uint64N(60)), m.versions[0].index)
		target = fmt.Sprint(index)
	} else if target == "x" {
		index = 0
		for _, version := range m.versions {
			if slices.Contains(version.tags, target) {
				index = version.index
			}
		}
	}
	lastIndex := m.index
	resolution, err := m.rollBack(target, isPruned)
	if code := errcode.Of(err); (code == errcode.NotFound || code == errcode.Compacted) && !m.mustKeepState(index) {
		return
	} else if err != nil || resolution.Outcome.RestoredIndex != index {
		m.t.Fatalf("rollback to %s: outcome = %+v, error = %v, expected index %d", target,
			cmp.Or(resolution, noPublication).Outcome, err, index)
	}
	for _, name := range modelKeyNames {
		key, past := m.keys[name], m.normalizeKeys(m.states[index])[name]
		switch {
		case isPruned && (isIndex || past.temporary.text == ""), isIndex && key.temporary.text == "":
			key.setTemporary(past.temporary, m.index)
		case !isIndex && key.temporary.text == "" && key.removed.text != "" && key.removedIndex > index:
			key.setTemporary(key.removed, m.index)
		}
		key.entry, key.isEntryVisible = past.entry, past.isEntryVisible && past.temporary == key.temporary
		m.keys[name] = key
	}
	if m.index > lastIndex {
		isLater := func(version modelVersion) bool { return version.index > index && !version.isRepeat }
		restored := m.versions[slices.IndexFunc(append(m.versions, modelVersion{index: m.index}), isLater)-1]
		if !m.isKeptVersion(restored.index) {
			restored = modelVersion{}
		}
		version := modelVersion{index: m.index, previousIndex: restored.previousIndex}
		// Only for another index may the records no longer show that it had no edits.
		applied, err := versions.ListApplied(m.state, testPrefix)
		testutil.RequireNoError(m.t, err)
		if !m.isEditedAt[index] && (m.mustKeepState(index) || applied[0].InputDigest != 0) {
			version.input = restored.input
		}
		m.versions, m.isEdited = append(m.versions, version), false
	}
}

func (m *ruleSetModel) readStoredKeys() modelState {
	convertValue := func(item *kv.Item) modelValue {
		if item == nil {
			return modelValue{}
		}
		return modelValue{string(item.Value), item.ElapsedDeadline}
	}
	state := modelState{}
	for _, name := range modelKeyNames {
		stored, err := versions.LoadValues(m.state, []byte(name))
		testutil.RequireNoError(m.t, err)
		live := stored.RemoveExpired(m.now)
		if live.Visible != stored.Visible {
			m.t.Fatalf("key %s shows %+v, expected %+v", name, stored.Visible, live.Visible)
		}
		state[name] = modelKey{
			entry: convertValue(live.GetEntry()), temporary: convertValue(live.GetTemporary()),
			isEntryVisible: live.Visible != nil && live.Visible == live.GetEntry(),
		}
	}
	return state
}

func TestValuesAndVersionsMatchAModelThatKeepsEveryState(t *testing.T) {
	for seed := range uint64(30) {
		m := &ruleSetModel{
			fixture: &fixture{t: t, index: 1, now: kv.Instant{Wall: 1e9, Elapsed: 1}},
			random:  rand.New(rand.NewPCG(seed, 1)), keys: modelState{}, isEditedAt: map[uint64]bool{},
		}
		m.versions = []modelVersion{{index: m.commitOps(versions.BuildMarkOp(testPrefix))}}
		m.states = map[uint64]modelState{m.index: {}}
		inputSeed := seed
		for step := range 200 {
			index := m.index
			switch choice := m.random.IntN(20); {
			case choice < 6:
				m.writeKeys()
			case choice < 12:
				inputSeed += uint64(m.random.IntN(3) / 2)
				m.advanceTime(1) // A renewal then differs from what it renews.
				m.keys = m.normalizeKeys(m.keys)
				if m.index > index {
					m.states[m.index], m.isEditedAt[m.index] = maps.Clone(m.keys), m.isEdited
				}
				m.applyInput(inputSeed)
			case choice < 16:
				m.rollBackRandomly()
			case choice < 17:
				m.deletePrefix()
			default:
				m.advanceTime(time.Duration(m.random.IntN(5)))
			}
			if m.keys = m.normalizeKeys(m.keys); m.index > index {
				m.states[m.index], m.isEditedAt[m.index] = maps.Clone(m.keys), m.isEdited
			}
			if actual, expected := formatModelState(m.readStoredKeys()), formatModelState(m.keys); actual != expected {
				t.Fatalf("seed %d, step %d: keys = %s, expected %s", seed, step, actual, expected)
			}
		}
	}
}
