package overlay_test

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// run is one seeded history. states has the expected state of each site at each index, and "" names the base.
type run struct {
	*testNode
	model  *model
	states map[uint64]map[string]map[string]value
	// writtenKeys holds the keys of the base that each index puts.
	writtenKeys map[uint64]map[string]bool
}

func (r *run) recordStates(ops []kv.Op) {
	index := r.chain.Head.Index
	r.states[index], r.writtenKeys[index] = map[string]map[string]value{}, map[string]bool{}
	for _, site := range append([]string{""}, siteNames...) {
		r.states[index][site] = r.model.computeState(site)
	}
	isCompletion := slices.ContainsFunc(ops, func(op kv.Op) bool { return system.Overlays.Contains(op.Key) })
	for _, op := range ops {
		if op.Space == kv.User && op.Kind == kv.Put {
			r.writtenKeys[index][string(op.Key)] = !isCompletion
		}
	}
}

// removeEnded deletes what no site sees, without an index, as the leader does in the background.
func (r *run) removeEnded(removesRecords bool) {
	view := r.store.Acquire()
	records, err := system.ListOverlays(view)
	ended := slices.DeleteFunc(records, func(record system.Overlay) bool { return !record.HasEnded() })
	var ops []kv.Op
	for i := range ended {
		ops = append(ops, ended[i].ID.BuildEntriesDeletion())
	}
	if err == nil && removesRecords {
		ops, err = system.BuildOverlayRemovalOps(view, ended...)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	r.applyBody(&block.Body{Transactions: []block.Transaction{{Ops: ops}}})
}

func convertItem(item *kv.Item) value {
	return value{text: string(item.Value), exists: true, isTemporary: item.ExpiresAt != 0}
}

func (r *run) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *run) checkLookups(read *service.Read, expected map[string]value, label string) {
	lookups := make([]store.Lookup, len(modelKeys))
	for i, key := range modelKeys {
		lookups[i].Key = []byte(key)
	}
	r.requireNoError(read.GetBatch(lookups))
	for i, key := range modelKeys {
		stored, modIndex, found, err := read.Get([]byte(key))
		r.requireNoError(err)
		item, hasItem, err := read.GetItem([]byte(key))
		r.requireNoError(err)
		record, hasRecord, err := read.GetRecord([]byte(key))
		r.requireNoError(err)
		plain := value{text: expected[key].text, exists: expected[key].exists}
		switch {
		case value{text: string(stored.Decode()), exists: found} != plain:
			r.t.Fatalf("%s: Get(%q) = %.8q, %t; expected %v", label, key, stored.Decode(), found, plain)
		case value{text: string(lookups[i].Value.Decode()), exists: lookups[i].Found} != plain:
			r.t.Fatalf("%s: GetBatch(%q) found %t, expected %v", label, key, lookups[i].Found, plain)
		case hasRecord != hasItem || hasItem && (record.ModIndex != modIndex || record.ModIndex != item.ModIndex ||
			convertItem(new(record.BuildItem(record.Value.Decode()))) != expected[key] || string(record.Key) != key):
			r.t.Fatalf("%s: GetRecord(%q) = %+v, expected that of the item at index %d", label, key, record, modIndex)
		case hasItem != plain.exists || hasItem && (convertItem(&item) != expected[key] || string(item.Key) != key):
			r.t.Fatalf("%s: GetItem(%q) = %v, %t; expected %v", label, key, convertItem(&item), hasItem, expected[key])
		}
	}
}

func (r *run) checkScans(read *service.Read, expected map[string]value, label string) {
	bounds := []string{pickOne(r.model, modelKeys), pickOne(r.model, modelKeys)}
	slices.Sort(bounds)
	for _, keys := range []kv.Range{{}, {Start: []byte(bounds[0]), End: []byte(bounds[1])}} {
		limit := 1 + r.model.random.IntN(2*len(modelKeys))
		var all, forward, backward []string
		for _, key := range slices.Sorted(maps.Keys(expected)) {
			if keys.Contains([]byte(key)) {
				all = append(all, fmt.Sprintf("%q=%v", key, expected[key]))
			}
		}
		collectInto := func(lines *[]string) func(kv.Item) bool {
			return func(item kv.Item) bool {
				*lines = append(*lines, fmt.Sprintf("%q=%v", item.Key, convertItem(&item)))
				return len(*lines) < limit
			}
		}
		r.requireNoError(read.Scan(keys, collectInto(&forward)))
		r.requireNoError(read.ScanReverse(keys, collectInto(&backward)))
		slices.Reverse(backward)
		if count := min(limit, len(all)); !slices.Equal(forward, all[:count]) ||
			!slices.Equal(backward, all[len(all)-count:]) {
			r.t.Fatalf("%s: scans of %q with limit %d = %v and %v, expected %v", label, keys, limit, forward,
				backward, all)
		}
	}
}

func (r *run) checkMatches(read *service.Read, expected map[string]value, label string) {
	findFirst := func(candidates ...string) string {
		if i := slices.IndexFunc(candidates, func(key string) bool { return expected[key].exists }); i >= 0 {
			return candidates[i] + "=" + expected[candidates[i]].text
		}
		return ""
	}
	var actualRoute, actualNetwork string
	route, found, err := read.MatchPrefix([]byte("b/"), []byte("xyz!"))
	if r.requireNoError(err); found {
		actualRoute = "b/" + "xyz!"[:route.Length] + "=" + string(route.Value.Decode())
	}
	network, found, err := read.MatchCIDR([]byte("a/"), netip.MustParseAddr("10.1.2.3"))
	if r.requireNoError(err); found {
		actualNetwork = "a/" + string(network.AppendName(nil)) + "=" + string(network.Value.Decode())
	}
	if expected := findFirst("b/xyz", "b/xy", "b/x", "b/"); actualRoute != expected {
		r.t.Fatalf("%s: MatchPrefix = %.30q, expected %.30q", label, actualRoute, expected)
	}
	networks := []string{"a/10.1.2.3", "a/10.1.2.0/24", "a/10.1.0.0/16", "a/10.0.0.0/8"}
	if expected := findFirst(networks...); actualNetwork != expected {
		r.t.Fatalf("%s: MatchCIDR = %.30q, expected %.30q", label, actualNetwork, expected)
	}
}

// setNodeSite makes site the node's own until it is enrolled, because a node refuses any other site that the roster
// lacks. Afterwards the node has no site, and must still serve that one at each earlier index.
func (r *run) setNodeSite(site string) {
	if _, isEnrolled := r.model.rings[site]; isEnrolled {
		site = ""
	}
	r.service.SetSite(overlay.Site{Name: site})
}

func (r *run) checkReads(index uint64) {
	for site, expected := range r.states[index] {
		r.setNodeSite(site)
		read, label := r.openRead(site, index), fmt.Sprintf("site %q at index %d", site, index)
		r.checkLookups(&read, expected, label)
		r.checkScans(&read, expected, label)
		r.checkMatches(&read, expected, label)
		read.Release()
	}
}

// mirror is what a watcher knows: one copy from VisitOps, and one from VisitChanges.
type mirror struct {
	site, prefix         string
	source               *service.Watch
	index                uint64
	fromOps, fromChanges map[string]value
}

func (r *run) openMirror(site, prefix string, index uint64) *mirror {
	r.setNodeSite(site)
	options := store.WatchOptions{Range: kv.PrefixRange([]byte(prefix)), FromIndex: index + 1}
	source, err := r.service.OpenWatch(r.t.Context(), service.LocalReader, service.WatchOptions{WatchOptions: options},
		&service.ReadOptions{Site: selectSite(site)})
	r.requireNoError(err)
	r.t.Cleanup(source.Close)
	state := r.states[index][site]
	return &mirror{site, prefix, source, index, selectKeys(state, prefix), selectKeys(state, prefix)}
}

// advanceMirror requires that m has the site's state at each index up to index, without a further event.
func (r *run) advanceMirror(m *mirror, index uint64) {
	for ; m.index <= index; m.index++ {
		expected := selectKeys(r.states[m.index][m.site], m.prefix)
		if !maps.Equal(m.fromOps, expected) || !maps.Equal(m.fromChanges, expected) {
			r.t.Fatalf("the watch of %q at site %q has %q and %q at index %d, expected %q", m.prefix, m.site, m.fromOps,
				m.fromChanges, m.index, expected)
		}
	}
}

func (r *run) applyEvent(m *mirror, event *watch.Event) {
	r.advanceMirror(m, event.Index-1)
	opCount := 0
	r.requireNoError(event.VisitOps(r.t.Context(), func(op *kv.Op, _ watch.ValueParts) bool {
		maps.DeleteFunc(m.fromOps, func(key string, _ value) bool { return op.Overlaps(kv.KeyRange([]byte(key))) })
		if opCount++; op.Kind == kv.Put {
			m.fromOps[string(op.Key)] = convertItem(&kv.Item{Value: op.Value, ExpiresAt: op.ExpiresAt})
		}
		return true
	}))
	if opCount == 0 {
		r.t.Fatalf("the watch of %q at site %q has an empty event at index %d", m.prefix, m.site, event.Index)
	}
	r.requireNoError(event.VisitChanges(r.t.Context(), func(change *watch.Change) bool {
		change.DecodeValues(true)
		key, known, current := string(change.Item.Key), m.fromChanges[string(change.Item.Key)], value{}
		if delete(m.fromChanges, key); !change.Deleted {
			current = convertItem(&change.Item)
			m.fromChanges[key] = current
		}
		// A put of the same value is an event, as without overlays. The completion of a rollout is one only
		// where no overlay has shown its values: in the base, and under a key that a newer rollout has left alone.
		_, isWritten := r.writtenKeys[event.Index][key]
		isRepeatAllowed := r.writtenKeys[event.Index][key] || isWritten && m.site == ""
		isCreation := !change.Deleted && change.Item.CreateIndex == change.Item.ModIndex
		switch {
		case current == known && !isRepeatAllowed:
			r.t.Fatalf("site %q hears of key %q at index %d, which has not changed", m.site, key, event.Index)
		case change.Item.ModIndex != event.Index || !strings.HasPrefix(key, m.prefix):
			r.t.Fatalf("the event at index %d has key %q with revision %d", event.Index, key, change.Item.ModIndex)
		case (change.Previous != nil) != known.exists || known.exists && convertItem(change.Previous) != known:
			r.t.Fatalf("key %q at index %d has the previous item %v, expected %v", key, event.Index,
				change.Previous, known)
		case !change.Deleted && !known.exists && !isCreation:
			r.t.Fatalf("key %q is new at index %d, but was created at %d", key, event.Index, change.Item.CreateIndex)
		}
		return true
	}))
}

// followMirror reads events until m has the newest change of its keys, so it fails by a timeout if one is missing.
func (r *run) followMirror(m *mirror) {
	r.setNodeSite(m.site)
	lastChange := m.index
	for index := m.index + 1; index <= r.chain.Head.Index; index++ {
		before, after := r.states[index-1][m.site], r.states[index][m.site]
		if !maps.Equal(selectKeys(before, m.prefix), selectKeys(after, m.prefix)) {
			lastChange = index
		}
	}
	for m.source.Progress.Index < lastChange && lastChange > m.index {
		events, err := m.source.Next(r.t.Context())
		r.requireNoError(err)
		for i := range events {
			r.applyEvent(m, &events[i])
		}
	}
	r.advanceMirror(m, max(lastChange, m.source.Progress.Index))
	m.index--
}

// An index and a site name one state: in every kind of read, now and later, and in every watch, live or resumed.
func TestEverySiteHasTheStateOfTheModel(t *testing.T) {
	const seedCount, stepCount = 12, 150
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &run{
				testNode: startNode(t), model: newModel(seed),
				states: map[uint64]map[string]map[string]value{}, writtenKeys: map[uint64]map[string]bool{},
			}
			r.recordStates(nil)
			firstIndex := r.chain.Head.Index
			var mirrors []*mirror
			for site := range r.states[firstIndex] {
				for _, prefix := range []string{"", "a/", "b/xy"} {
					mirrors = append(mirrors, r.openMirror(site, prefix, firstIndex))
				}
			}
			for range stepCount {
				r.runStep()
				r.checkReads(r.chain.Head.Index)
				for _, m := range mirrors {
					r.followMirror(m)
				}
			}
			for index := firstIndex + 1; index < r.chain.Head.Index; index += 7 {
				r.checkReads(index)
				r.followMirror(r.openMirror(pickOne(r.model, siteNames), pickOne(r.model, modelPrefixes), index))
			}
		})
	}
}

func (r *run) runStep() {
	ops := r.model.drawTransaction()
	if r.model.random.IntN(5) == 0 {
		r.commitStaged(ops)
	} else {
		r.commitOps(ops...)
	}
	r.recordStates(ops)
	switch choice := r.model.random.IntN(60); {
	case choice == 0:
		r.writeCheckpoint()
	case choice < 8:
		r.removeEnded(choice == 1)
	}
}
