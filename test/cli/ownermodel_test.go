package cli_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/test/testcluster"
)

type keyKind string

const (
	permanentKey   keyKind = "permanent"
	ownExpiringKey keyKind = "expiring"
	temporaryBlock keyKind = "block"
)

// modelValue is absent if Kind is empty.
type modelValue struct {
	Kind  keyKind
	Value string
	// putIndex tells equal temporary values apart.
	putIndex uint64
}

// modelKey is the visible value of a key, and the hidden one.
type modelKey struct {
	modelValue
	hidden modelValue
}

func (k modelKey) splitValues() (entry, block modelValue) {
	if k.Kind == temporaryBlock {
		return k.hidden, k.modelValue
	}
	return k.modelValue, k.hidden
}

// setKey shows first, unless it is absent or second is permanent.
func (s modelState) setKey(name string, first, second modelValue) {
	if first.Kind == "" || second.Kind == permanentKey {
		first, second = second, first
	}
	if s[name] = (modelKey{first, second}); first.Kind == "" {
		delete(s, name)
	}
}

type modelState map[string]modelKey

type modelSnapshot struct {
	index uint64
	tag   string
	keys  modelState
}

// ownerModel performs each operation on a cluster and on a map that holds the owner of each key.
type ownerModel struct {
	t          *testing.T
	connection *client.Client
	random     *rand.Rand
	prefix     string
	deadline   time.Time
	keys       modelState
	// commits holds the state after every commit, and applied that after each applied version.
	commits, applied []modelSnapshot
	// removals holds, by key, the last temporary block that an applied version removed,
	// unless the key has been deleted or has had another one since.
	removals map[string]modelRemoval
}

type modelRemoval struct {
	index uint64
	block modelValue
}

const modelKeyCount = 8

func (m *ownerModel) pickKey() string   { return m.prefix + strconv.Itoa(m.random.IntN(modelKeyCount)) }
func (m *ownerModel) pickValue() string { return strconv.Itoa(m.random.IntN(8) / 7) }

// cloneBlocks returns what a publication keeps.
func (m *ownerModel) cloneBlocks(isPruned bool) modelState {
	kept := modelState{}
	for name, key := range m.keys {
		if _, block := key.splitValues(); !isPruned {
			kept.setKey(name, block, modelValue{})
		}
	}
	return kept
}

func (m *ownerModel) recordVersion(index uint64, tag string, keys modelState) {
	for i := range modelKeyCount {
		name := m.prefix + strconv.Itoa(i)
		_, block := m.keys[name].splitValues()
		if _, next := keys[name].splitValues(); next.Kind != "" {
			delete(m.removals, name)
		} else if block.Kind != "" {
			m.removals[name] = modelRemoval{index, block}
		}
	}
	m.keys = keys
	m.applied = append(m.applied, modelSnapshot{index, tag, maps.Clone(keys)})
	m.commits = append(m.commits, m.applied[len(m.applied)-1])
}

func (m *ownerModel) applyRandomInput(tag string) string {
	options := ruleset.Options{Prefix: m.prefix, Tag: tag, Prune: m.random.IntN(6) == 0}
	keys := m.cloneBlocks(options.Prune)
	var entries []ruleset.Entry
	for i := range modelKeyCount {
		entry, kind := ruleset.Entry{Key: m.prefix + strconv.Itoa(i), Value: m.pickValue()}, ownExpiringKey
		switch m.random.IntN(10) {
		case 0, 1:
			kind = permanentKey
		case 2, 3:
			entry.ExpiresAt = m.deadline.UnixNano()
		case 4:
			entry.TTL = time.Hour
		default:
			continue
		}
		entries = append(entries, entry)
		keys.setKey(entry.Key, modelValue{Kind: kind, Value: entry.Value}, keys[entry.Key].modelValue)
	}
	var expectedAdditions []string
	for _, name := range slices.Sorted(maps.Keys(m.keys)) {
		if m.keys[name].Kind == permanentKey && keys[name].Kind != permanentKey &&
			m.applied[len(m.applied)-1].keys[name].Kind != permanentKey {
			expectedAdditions = append(expectedAdditions, strconv.Quote(name))
		}
	}
	plan, err := ruleset.BuildPlan(m.t.Context(), m.connection, options,
		func() ([]ruleset.Entry, error) { return entries, nil })
	testutil.RequireNoError(m.t, err)
	result, err := plan.Commit(m.t.Context(), m.connection, client.Txn{}, client.Confirmation{All: true})
	testutil.RequireNoError(m.t, err)
	requireEqual(m.t, "committed counts", *result.Summary, plan.Planner.Summary)
	for _, text := range []string{plan.Planner.DescribeRemovedAdditions(0), strings.Join(result.Notices, "")} {
		_, names, _ := strings.Cut(strings.TrimSuffix(text, "."), ": ")
		requireEqual(m.t, "removed additions", names, strings.Join(expectedAdditions, ", "))
	}
	m.recordVersion(result.Index, tag, keys)
	ruleSet, err := m.connection.GetRuleSet(m.t.Context(), m.prefix, client.WithMinIndex(result.Index))
	testutil.RequireNoError(m.t, err)
	requireEqual(m.t, "tag of the newest version", ruleSet.Versions[0].Tag, tag)
	return fmt.Sprintf("apply %+v", options)
}

func (m *ownerModel) rollBackToRandomTarget() string {
	options := ruleset.Options{Prefix: m.prefix, Prune: m.random.IntN(6) == 0}
	target := m.applied[len(m.applied)-1-m.random.IntN(min(len(m.applied), versions.RetainedCount))]
	if target.tag == "" || m.random.IntN(4) == 0 {
		target = m.commits[m.random.IntN(len(m.commits))]
		target.tag = ""
	}
	keys := modelState{}
	for i := range modelKeyCount {
		name := m.prefix + strconv.Itoa(i)
		entry, pastBlock := target.keys[name].splitValues()
		_, block := m.keys[name].splitValues()
		switch isIndex := target.tag == ""; {
		case options.Prune && (isIndex || pastBlock.Kind == ""), isIndex && block.Kind == "":
			block = pastBlock
		case block.Kind == "" && m.removals[name].index > target.index:
			block = m.removals[name].block
		}
		if keys.setKey(name, block, entry); target.keys[name].hidden == block {
			keys.setKey(name, entry, block)
		}
	}
	argument := target.tag
	if argument == "" {
		argument = strconv.FormatUint(target.index, 10)
	}
	preview, err := m.connection.PreviewRollback(m.t.Context(), m.prefix, argument, options.Prune)
	testutil.RequireNoError(m.t, err)
	result, err := ruleset.CommitRollback(m.t.Context(), m.connection, options, argument, client.Txn{},
		preview.Rollback.Confirmation)
	testutil.RequireNoError(m.t, err)
	requireEqual(m.t, "committed counts", *result.Summary, *preview.Rollback.Summary)
	if result.Committed {
		m.recordVersion(result.Index, "", keys)
	}
	m.keys = keys
	return fmt.Sprintf("rollback to %s %+v", argument, options)
}

// editKey puts key as that kind, or deletes it if kind is empty.
func (m *ownerModel) editKey(key string, kind keyKind) string {
	op := client.Op{Kind: client.OpPut, Key: key, Value: []byte(m.pickValue())}
	switch kind {
	case temporaryBlock:
		op.TTL = time.Until(m.deadline) // So it can equal an entry of the next input.
	case "":
		op = client.Op{Kind: client.OpDelete, Key: op.Key}
	case permanentKey, ownExpiringKey:
	}
	index, err := m.connection.Txn(m.t.Context(), client.Txn{Ops: []client.Op{op}})
	if kind == temporaryBlock && m.keys[op.Key].Kind == permanentKey {
		requireEqual(m.t, "error code of a block on a permanent key", client.CodeOf(err), client.GuardFailed)
		return "refused block " + op.Key
	}
	testutil.RequireNoError(m.t, err)
	if _, isStored := m.keys[op.Key]; kind == temporaryBlock || isStored && kind == "" {
		delete(m.removals, op.Key)
	}
	entry, block := m.keys[op.Key].splitValues()
	hidden := map[keyKind]modelValue{permanentKey: block, temporaryBlock: entry}[kind]
	m.keys.setKey(op.Key, modelValue{kind, string(op.Value), index}, hidden)
	m.commits = append(m.commits, modelSnapshot{index: index, keys: maps.Clone(m.keys)})
	return fmt.Sprint(op.Kind, " ", op.Key, " ", kind)
}

func convertModelValue(item *client.Item) modelValue {
	switch {
	case item == nil:
		return modelValue{}
	case item.ExpiresAt.IsZero():
		return modelValue{Kind: permanentKey, Value: string(item.Value)}
	case item.IsPublished:
		return modelValue{Kind: ownExpiringKey, Value: string(item.Value)}
	}
	return modelValue{Kind: temporaryBlock, Value: string(item.Value)}
}

func (m *ownerModel) readKeys() modelState {
	keys := modelState{}
	for item, err := range m.connection.Scan(m.t.Context(), m.prefix, client.WithLinearizable(), client.WithOwners()) {
		testutil.RequireNoError(m.t, err)
		keys[item.Key] = modelKey{convertModelValue(&item), convertModelValue(item.Hidden)}
	}
	return keys
}

func TestOwnersMatchTheModel(t *testing.T) {
	t.Parallel()
	const seedCount, stepCount = 6, 150
	cluster := testcluster.Start(t, 1, 0)
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &ownerModel{
				t: t, connection: cluster.NewClient(), random: rand.New(rand.NewPCG(seed, 0)),
				prefix: fmt.Sprintf("seed-%d/", seed), deadline: time.Now().Add(time.Hour),
				keys: modelState{}, removals: map[string]modelRemoval{},
			}
			for step := range stepCount {
				var description string
				switch choice := m.random.IntN(13); {
				case step == 0 || choice < 3:
					description = m.applyRandomInput(fmt.Sprint("v", step))
				case choice < 6:
					description = m.rollBackToRandomTarget()
				case choice < 9:
					description = m.editKey(m.pickKey(), temporaryBlock)
				case choice < 11:
					description = m.editKey(m.pickKey(), "")
				case choice < 12:
					key := m.pickKey()
					description = m.editKey(key, temporaryBlock) + ", " + m.editKey(key, "")
				default:
					description = m.editKey(m.pickKey(), permanentKey)
				}
				t.Logf("step %d: %s: %v", step, description, m.keys)
				isSame := func(actual, expected modelKey) bool {
					expected.putIndex, expected.hidden.putIndex = 0, 0
					return actual == expected
				}
				if actual := m.readKeys(); !maps.EqualFunc(actual, m.keys, isSame) {
					t.Fatalf("keys = %v, expected %v", actual, m.keys)
				}
			}
		})
	}
}
