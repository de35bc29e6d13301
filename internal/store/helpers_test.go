package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/watch"
)

const testTimeout = time.Minute

// testLayout gives the model's keys several shards, which are patched and compacted about equally often.
var testLayout = checkpoint.Layout{
	ChunkSize: 600, RangeChunkCount: 3, MaxPatchCount: 3, PatchPercent: 200, YoungPatchCount: 3,
}

// testingT is what *testing.T, *testing.B and *rapid.T have in common.
type testingT interface {
	testutil.T
	Cleanup(func())
	Context() context.Context
}

var requireNoError = testutil.RequireNoError

// requireEqual compares printed forms, so that nil and empty slices are equal.
func requireEqual[T any](t testingT, subject string, actual, expected T) {
	t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("%s =\n%v\nexpected\n%v", subject, actual, expected)
	}
}

func requireItems(t testingT, subject string, actual, expected []kv.Item) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, areItemsEqual) {
		t.Fatalf("%s =\n%v\nexpected\n%v", subject, actual, expected)
	}
}

func areItemsEqual(a, b kv.Item) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.ModIndex == b.ModIndex &&
		a.CreateIndex == b.CreateIndex && a.Version == b.Version && a.GetAttributes() == b.GetAttributes()
}

// openStore opens a store with small chunks and layers.
func openStore(t testingT, options Options) *Store {
	t.Helper()
	options.layout, options.minStackedOpCount = cmp.Or(options.layout, testLayout), 4
	if options.Voter {
		options.ValueMemoryLimit = 1 // The values of a voter are in files, and those of a replica in memory.
	}
	s, err := Open(options)
	requireNoError(t, err)
	// Some tests open thousands of stores, whose mappings would together exceed the kernel's limit.
	reference := weak.Make(s)
	t.Cleanup(func() {
		if s := reference.Value(); s != nil {
			s.Close()
		}
	})
	return s
}

func reopenStore(t testingT, s *Store) *Store {
	t.Helper()
	requireNoError(t, s.Close())
	return openStore(t, s.options)
}

func copyDirectory(t *testing.T, source string) string {
	t.Helper()
	target := filepath.Join(t.TempDir(), "store")
	requireNoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

func listFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireNoError(t, err)
	return paths
}

var waitUntil = testutil.WaitUntil

// applyLog applies the blocks of m that s lacks.
func applyLog(t testingT, s *Store, m *model) {
	t.Helper()
	for _, next := range m.blocks[s.Head().Sequence:] {
		requireNoError(t, s.Apply(next))
	}
}

func writePendingCheckpoint(t testingT, s *Store) {
	t.Helper()
	requireNoError(t, writeCheckpoints(t.Context(), s))
}

// chunkHook is a pacer that calls itself in place of each rest.
type chunkHook func()

func (chunkHook) runStep(step func()) { step() }

func (h chunkHook) restAfterWork(context.Context) { h() }

// writeCheckpoints writes every pending checkpoint without rests.
func writeCheckpoints(ctx context.Context, s *Store) (err error) {
	for err == nil && s.Stats().IsCheckpointPending {
		// Voters and replicas use different numbers of workers, and must write the same bytes.
		workerCount := map[bool]int{true: 3, false: 1}[s.options.Voter && s.options.beforeWrite == nil]
		err = s.writeCheckpoint(ctx, slices.Repeat([]pacer{noPacer{}}, workerCount)...)
	}
	return err
}

// addCertifiedCheckpoint extends the log by random blocks, a checkpoint and its certificate.
func addCertifiedCheckpoint(t testingT, s *Store, m *model, blockCount int) Checkpoint {
	t.Helper()
	m.extendLog(blockCount, true)
	applyLog(t, s, m)
	writePendingCheckpoint(t, s)
	manifest, _ := s.NewestCheckpoint()
	m.sealRandomBlock(block.Body{
		Certificate: &block.CheckpointAttestation{Sequence: manifest.Position.Sequence, ManifestHash: manifest.Hash()},
	})
	applyLog(t, s, m)
	certified, _ := s.CertifiedCheckpoint()
	requireEqual(t, "certified manifest", certified.Manifest, manifest)
	return certified
}

// checkView compares every way of reading keys with the model.
func checkView(t testingT, view *View, m *model, keys kv.Range) {
	t.Helper()
	defer view.Release()
	state := m.states[view.Position().Index]
	for _, space := range []kv.Space{kv.User, kv.System} {
		expected := state.listItems(space, keys)
		requireItems(t, "Scan", slices.Collect(view.Scan(space, keys)), expected)
		slices.Reverse(expected)
		requireItems(t, "ScanReverse", slices.Collect(view.ScanReverse(space, keys)), expected)
	}
	var lookups []Lookup
	for range 40 {
		if key := m.drawKey(); keys.Contains(key) {
			lookups = append(lookups, Lookup{Key: key})
			expected, isExpected := state[kv.User][string(key)]
			item, _ := view.GetItem(kv.User, key)
			requireItems(t, "GetItem", []kv.Item{item}, []kv.Item{expected})
			value, modIndex, found := view.Get(key)
			if found != isExpected || modIndex != expected.ModIndex || !bytes.Equal(value.Decode(), expected.Value) {
				t.Fatalf("Get(%q) = %q, %d, %v, expected %v", key, value.Decode(), modIndex, found, expected)
			}
		}
	}
	for batch := range slices.Chunk(lookups, MaxBatchSize) {
		view.GetBatch(batch)
	}
	for batch := range slices.Chunk(lookups, 3) {
		var keys [][]byte
		for _, lookup := range batch {
			keys = append(keys, lookup.Key)
		}
		index, _, _ := view.GetFirst(keys)
		requireEqual(t, "GetFirst", index, slices.IndexFunc(batch, func(lookup Lookup) bool { return lookup.Found }))
	}
	shapes := view.GetKeyShapes()
	for _, item := range state.listItems(kv.User, keys) {
		requireEqual(t, "HasLength", shapes.HasLength(len(item.Key)), true)
	}
	for _, lookup := range lookups {
		expected, isExpected := state[kv.User][string(lookup.Key)]
		if lookup.Found != isExpected || !bytes.Equal(lookup.Value.Decode(), expected.Value) {
			t.Fatalf("GetBatch of %q = %q, %v, expected %v", lookup.Key, lookup.Value.Decode(), lookup.Found, expected)
		}
	}
	requireNoError(t, view.Err())
}

// checkHead compares the newest view and the request records with the model.
func checkHead(t testingT, s *Store, m *model) {
	t.Helper()
	view := s.Acquire()
	defer view.Release()
	checkView(t, view, m, kv.Range{})
	checkView(t, view, m, m.drawRange())
	if state, found := m.states[view.base.Position.Index]; found {
		requireEqual(t, "keys in the base", view.base.UserKeyCount, int64(len(state[kv.User])))
	}
	expiring := slices.DeleteFunc(m.states[view.Position().Index].listItems(kv.User, kv.Range{}),
		func(item kv.Item) bool { return item.ExpiresAt == 0 })
	requireItems(t, "ScanExpiring", slices.Collect(view.ScanExpiring()), expiring)
	for _, request := range m.requests {
		isApplied := request.sequence <= view.Position().Sequence
		isRequired := s.options.Voter && isApplied &&
			view.Time()-m.blocks[request.sequence-1].Time <= int64(block.RequestRetention)
		if record, found := s.FindRequest(request.id); found && (!isApplied || record != request.record) ||
			!found && isRequired {
			t.Fatalf("FindRequest(%s) = %v, %v, expected %v", request.id, record, found, request)
		}
	}
}

// checkWatch compares the events of a watcher, up to the head, with the model.
func checkWatch(t testingT, s *Store, m *model, options WatchOptions, checksChanges bool) error {
	t.Helper()
	options.ToIndex = s.Head().Index
	watcher, err := s.Watch(options)
	for next := max(options.FromIndex, 2); err == nil && next <= options.ToIndex; {
		var events []watch.Event
		var progressIndex uint64
		events, progressIndex, err = watcher.Next(t.Context())
		for ; next <= progressIndex; next++ {
			ops := slices.DeleteFunc(slices.Clone(m.ops[next]), func(op kv.Op) bool {
				return op.Space != kv.User || !op.Overlaps(options.Range)
			})
			if len(ops) == 0 {
				continue
			}
			for i := range ops {
				if ops[i].Kind == kv.DeleteRange {
					clipped := ops[i].Range().Intersect(options.Range)
					ops[i].Key, ops[i].End = clipped.Start, clipped.End
				}
			}
			if len(events) == 0 || events[0].Index != next {
				t.Fatalf("events %v do not start at index %d", events, next)
			}
			var actual []kv.Op
			err := visitJoinedOps(t.Context(), &events[0], func(op *kv.Op) bool {
				actual = append(actual, *op)
				return true
			})
			if err != nil {
				return err
			}
			requireEqual(t, "event operations", kv.AppendOps(nil, actual), kv.AppendOps(nil, ops))
			if checksChanges {
				if err := checkChanges(t, m, &events[0], options.Range); err != nil {
					return err
				}
			}
			events = events[1:]
		}
		requireEqual(t, "surplus events", events, nil)
	}
	return err
}

// visitJoinedOps is event.VisitOps with complete values.
func visitJoinedOps(ctx context.Context, event *watch.Event, visit func(*kv.Op) bool) error {
	var partErr error
	err := event.VisitOps(ctx, func(op *kv.Op, parts watch.ValueParts) bool {
		joined := *op
		if parts != nil {
			joined.Value, partErr = parts.AppendValue(nil, op.Value)
		}
		return partErr == nil && visit(&joined)
	})
	return errors.Join(err, partErr)
}

// checkChanges requires that the changes of event, in either order, turn the state before it into the state after it.
func checkChanges(t testingT, m *model, event *watch.Event, keys kv.Range) error {
	t.Helper()
	span, err := event.FindSpan(t.Context())
	if err != nil {
		return err
	}
	for _, isSorted := range []bool{false, true} {
		state, visitChanges := m.states[event.Index-1].applyOps(nil, 0), event.VisitChanges
		if isSorted {
			visitChanges = event.VisitSortedChanges
		}
		var changedKeys []string
		err := visitChanges(t.Context(), func(change *watch.Change) bool {
			change.DecodeValues(true)
			item, key := change.Item, string(change.Item.Key)
			previous, found := state[kv.User][key]
			if found != (change.Previous != nil) || found && !areItemsEqual(previous, *change.Previous) ||
				item.ModIndex != event.Index || slices.Contains(changedKeys, key) {
				t.Fatalf("change %v at index %d repeats a key or does not follow %v", change, event.Index, previous)
			}
			if !span.Contains(item.Key) {
				t.Fatalf("key %q is outside the span %q", key, span)
			}
			item.Key, item.Value = slices.Clone(item.Key), slices.Clone(item.Value)
			state[kv.User][key], changedKeys = item, append(changedKeys, key)
			if change.Deleted {
				delete(state[kv.User], key)
			}
			return true
		})
		if err != nil {
			return err
		}
		if isSorted && !slices.IsSorted(changedKeys) {
			t.Fatalf("keys %q of VisitSortedChanges are not sorted", changedKeys)
		}
		state = state.applyOps(m.restatements[event.Index], event.Index) // No watcher sees these.
		requireItems(t, "state after changes", state.listItems(kv.User, keys),
			m.states[event.Index].listItems(kv.User, keys))
	}
	return nil
}
