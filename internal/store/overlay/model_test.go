package overlay_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// value is what a reader can see of a key. The zero value of an entry is a tombstone.
type value struct {
	text        string
	exists      bool
	isTemporary bool
}

// modelOverlay is an overlay as the manual describes it.
type modelOverlay struct {
	record  system.Overlay
	entries map[string]value
}

// model is the base, the overlays and the sites' rings, in plain maps.
type model struct {
	base     map[string]value
	overlays []*modelOverlay
	rings    map[string]string
	nextID   system.OverlayID
	random   *rand.Rand
}

var (
	siteNames = []string{"ams", "fra", "sin"}
	// The prefixes nest, and include one key and every key.
	modelPrefixes = []string{"", "a/", "a/10.", "b/", "b/x"}
	modelKeys     = []string{
		"0", "a/", "a/10.0.0.0/8", "a/10.1.0.0/16", "a/10.1.2.0/24", "a/10.1.2.3", "a0", "b/", "b/w", "b/x", "b/xy",
		"b/xyz", "b/\xff", "c", "\xff\xff",
	}
)

func newModel(seed uint64) *model {
	return &model{base: map[string]value{}, rings: map[string]string{}, random: rand.New(rand.NewPCG(seed, 0))}
}

func pickOne[T any](m *model, choices []T) T { return choices[m.random.IntN(len(choices))] }

func (m *model) isSeen(o *modelOverlay, site string) bool {
	picksSite := func(selector system.Selector) bool {
		return string(selector) == "site="+site || string(selector) == "ring="+m.rings[site]
	}
	return site != "" && (o.record.State == system.OverlayFinished ||
		o.record.State == system.OverlayActive && slices.ContainsFunc(o.record.Selectors, picksSite))
}

// computeState applies the overlays of site to the base, the weakest first.
func (m *model) computeState(site string) map[string]value {
	state := maps.Clone(m.base)
	ordered := slices.SortedStableFunc(slices.Values(m.overlays), func(a, b *modelOverlay) int {
		return cmp.Compare(a.record.Priority, b.record.Priority)
	})
	for _, o := range ordered {
		for key, entry := range o.entries {
			isHidden := o.record.Kind == system.OverlayRollout && m.base[key].isTemporary
			if m.isSeen(o, site) && !isHidden {
				state[key] = entry
			}
		}
	}
	maps.DeleteFunc(state, func(_ string, v value) bool { return !v.exists })
	return state
}

func buildOp(key string, v value) kv.Op {
	if !v.exists {
		return kv.Op{Kind: kv.Delete, Key: []byte(key)}
	}
	op := kv.Op{Kind: kv.Put, Key: []byte(key), Value: []byte(v.text)}
	if v.isTemporary {
		op.ExpiresAt = 1 << 62
	}
	return op
}

// drawValue often repeats a value, so that an entry equals the base.
func (m *model) drawValue() value {
	if m.random.IntN(4) == 0 {
		return value{}
	}
	return value{exists: true, text: pickOne(m, []string{"", "one", "two", strings.Repeat("long", 400)})}
}

func (m *model) drawSelector() system.Selector {
	return pickOne(m, []system.Selector{"ring=canary", "ring=main", "site=ams", "site=fra"})
}

func (m *model) listLive() (live []*modelOverlay) {
	for _, o := range m.overlays {
		if !o.record.HasEnded() {
			live = append(live, o)
		}
	}
	return live
}

// drawTransaction changes m, and returns the operations that do the same to a store.
func (m *model) drawTransaction() []kv.Op {
	live := m.listLive()
	switch choice := m.random.IntN(12); {
	case choice < 2 && len(live) < 4:
		return m.startOverlay()
	case choice < 6 && len(live) > 0:
		return m.changeOverlay(pickOne(m, live))
	case choice == 6:
		site := pickOne(m, siteNames)
		m.rings[site] = pickOne(m, []string{"canary", "main", "other"})
		labels := map[string]string{"ring": m.rings[site]}
		return []kv.Op{system.Sites.Put(site, system.Site{Name: site, Labels: labels})}
	case choice == 7:
		prefix := pickOne(m, modelPrefixes[1:])
		maps.DeleteFunc(m.base, func(key string, _ value) bool { return strings.HasPrefix(key, prefix) })
		return []kv.Op{kv.DeletePrefix(kv.User, []byte(prefix))}
	}
	var ops []kv.Op
	for range 1 + m.random.IntN(3) {
		key, written := pickOne(m, modelKeys), m.drawValue()
		written.isTemporary = written.exists && m.random.IntN(3) == 0
		m.base[key], ops = written, append(ops, buildOp(key, written))
		for _, o := range live {
			if o.record.Kind == system.OverlayRollout && !written.isTemporary {
				delete(o.entries, key)
				ops = append(ops, o.record.ID.BuildEntryDeletion([]byte(key)))
			}
		}
	}
	return ops
}

func (m *model) putEntries(o *modelOverlay) (ops []kv.Op) {
	for _, key := range modelKeys {
		if strings.HasPrefix(key, string(o.record.Prefix)) && m.random.IntN(2) == 0 {
			o.entries[key] = m.drawValue()
			ops = append(ops, o.record.ID.BuildEntryOp(new(buildOp(key, o.entries[key]))))
		}
	}
	return ops
}

func (m *model) startOverlay() []kv.Op {
	m.nextID++
	o := &modelOverlay{entries: map[string]value{}, record: system.Overlay{
		ID: m.nextID, Kind: system.OverlayRollout, State: system.OverlayActive,
		Prefix: []byte(pickOne(m, modelPrefixes)), Selectors: []system.Selector{m.drawSelector()},
	}}
	if m.random.IntN(3) == 0 {
		o.record.Kind, o.record.Priority = system.OverlayOverride, 1+m.random.IntN(2)
	}
	m.overlays = append(m.overlays, o)
	return append(m.putEntries(o), o.record.BuildPutOp())
}

func (m *model) changeOverlay(o *modelOverlay) (ops []kv.Op) {
	isRollout := o.record.Kind == system.OverlayRollout
	switch choice := m.random.IntN(5); {
	case o.record.State == system.OverlayFinished:
		o.record.State = system.OverlayApplied
		for _, key := range slices.Sorted(maps.Keys(o.entries)) {
			if !m.base[key].isTemporary {
				m.base[key], ops = o.entries[key], append(ops, buildOp(key, o.entries[key]))
			}
		}
	case choice == 0:
		o.record.State = system.OverlayAborted
	case choice == 1 && isRollout:
		o.record.State = system.OverlayFinished
	case choice == 2:
		return append(m.putEntries(o), system.Freezes.Delete("none")) // The transaction must not be empty.
	case choice == 3 && !isRollout:
		clear(o.entries)
		return []kv.Op{o.record.ID.BuildEntriesDeletion()}
	default:
		o.record.Selectors = append(slices.Clone(o.record.Selectors), m.drawSelector())
	}
	return append(ops, o.record.BuildPutOp())
}

// selectKeys returns the part of state under prefix.
func selectKeys(state map[string]value, prefix string) map[string]value {
	selected := maps.Clone(state)
	maps.DeleteFunc(selected, func(key string, _ value) bool { return !strings.HasPrefix(key, prefix) })
	return selected
}

func (v value) String() string { return fmt.Sprintf("%.8q/%t/%t", v.text, v.exists, v.isTemporary) }
