package versions

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

var testPrefix = []byte("r/")

// fixture is a state whose transactions keep the versions of testPrefix.
type fixture struct {
	t     *testing.T
	state kvtest.Model
	index uint64
}

func (f *fixture) commitOps(ops ...kv.Op) {
	f.t.Helper()
	f.commitVersion(Version{}, ops...)
}

func (f *fixture) commitVersion(version Version, ops ...kv.Op) {
	f.t.Helper()
	transaction := Transaction{State: f.state, Writes: writeset.New(ops)}
	allOps, err := transaction.AppendOps(slices.Clip(ops), testPrefix, version, isAnyKey)
	testutil.RequireNoError(f.t, err)
	f.index++
	f.state = f.state.ApplyOps(f.index, allOps)
}

func (f *fixture) readItems(index uint64) (items []kv.Item, err error) {
	scan, err := ScanAt(f.state, kv.PrefixRange(testPrefix), index)
	if err != nil {
		return nil, err
	}
	err = scan(func(item kv.Item) bool {
		items = append(items, item)
		return true
	})
	return items, err
}

func isAnyKey([]byte) bool { return true }

func buildPut(key, value string) kv.Op { return kv.Op{Key: []byte(key), Value: []byte(value)} }

func buildRandomOps(random *rand.Rand, index uint64) []kv.Op {
	pickKey := func() string { return fmt.Sprint("r/", random.IntN(30)) }
	var ops []kv.Op
	for range random.IntN(3) {
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: []byte(pickKey())})
	}
	if random.IntN(20) == 0 {
		ops = append(ops, kv.DeletePrefix(kv.User, []byte("r/1")))
	}
	for range 1 + random.IntN(3) {
		ops = append(ops, buildPut(pickKey(), fmt.Sprint(index)))
	}
	return ops
}

func TestAppliedVersionsSurviveAnyNumberOfEdits(t *testing.T) {
	for seed := range uint64(3) {
		f, random := &fixture{t: t, index: 1}, rand.New(rand.NewPCG(seed, 0))
		states := map[uint64][]kv.Item{1: nil}
		var appliedIndexes []uint64
		for range RetainedCount + 5 {
			for i := range 1 + random.IntN(2)*random.IntN(2*RetainedCount) {
				ops := buildRandomOps(random, f.index)
				if i == 0 {
					ops, appliedIndexes = append(ops, BuildMarkOp(testPrefix)), append(appliedIndexes, f.index+1)
				}
				f.commitOps(ops...)
				states[f.index] = slices.Collect(f.state.Scan(kv.User, kv.Range{}))
			}
		}
		retained := appliedIndexes[len(appliedIndexes)-RetainedCount:]
		for index, expected := range states {
			isRequired := slices.Contains(retained, index) || slices.Contains(retained, index+1) ||
				index+RetainedCount >= f.index
			items, err := f.readItems(index)
			if errcode.Of(err) == errcode.Compacted && !isRequired {
				continue
			}
			if err != nil || index+1 < retained[0] || !reflect.DeepEqual(items, expected) {
				t.Fatalf("seed %d, index %d: items = %v, error = %v, expected %v", seed, index, items, err, expected)
			}
		}
		for record := range f.state.Scan(kv.System, kv.PrefixRange([]byte(visibleUndo))) {
			if record.ModIndex < retained[0] {
				t.Fatalf("seed %d: record %q of a dropped version remains", seed, record.Key)
			}
		}
	}
}

// A repeat may change any key here, although a real one changes few, so that every way of storing an item is used.
func TestRepeatsDisplaceNoVersionAndTakeBoundedSpace(t *testing.T) {
	for seed := range uint64(10) {
		f, random := &fixture{t: t, index: 1}, rand.New(rand.NewPCG(seed, 0))
		states, isRequired := map[uint64][]kv.Item{1: nil}, map[uint64]bool{}
		commitRandomOps := func(version Version, extraOps ...kv.Op) {
			f.commitVersion(version, append(buildRandomOps(random, f.index), extraOps...)...)
			states[f.index] = slices.Collect(f.state.Scan(kv.User, kv.Range{}))
		}
		for range 5 {
			repeatCount := random.IntN(2) * random.IntN(2*RetainedCount)
			for i := range 1 + repeatCount {
				commitRandomOps(Version{IsPublication: true, IsRepeat: i > 0}, BuildMarkOp(testPrefix))
				isRequired[f.index] = i == 0 || i == repeatCount
				isRequired[f.index-1] = isRequired[f.index-1] || isRequired[f.index]
				for range random.IntN(2) * random.IntN(RetainedCount+5) {
					commitRandomOps(Version{})
				}
			}
		}
		for index, expected := range states {
			items, err := f.readItems(index)
			if errcode.Of(err) == errcode.Compacted && !isRequired[index] {
				continue
			}
			if err != nil || !reflect.DeepEqual(items, expected) {
				t.Fatalf("seed %d, index %d: items = %v, error = %v, expected %v", seed, index, items, err, expected)
			}
		}
		kept, err := List(f.state, testPrefix)
		if err != nil || len(kept) > 2*5+RetainedCount {
			t.Fatalf("seed %d: %d versions are kept, error = %v, expected one repeat of each", seed, len(kept), err)
		}
		for record := range f.state.Scan(kv.System, kv.PrefixRange([]byte(visibleUndo))) {
			hasPrefix := func(name string) bool { return bytes.HasPrefix(record.Key, visibleUndo.formatKey(name)) }
			if !slices.ContainsFunc(listUndoNamesAt(kept, 0), hasPrefix) {
				t.Fatalf("seed %d: record %q belongs to no kept version", seed, record.Key)
			}
		}
	}
}

func TestEnclosingMarksAreFoundWithoutReadingTheirSiblings(t *testing.T) {
	ops := []kv.Op{BuildMarkOp([]byte("r/")), BuildMarkOp([]byte("r/z/"))}
	for i := range 1000 {
		ops = append(ops, BuildMarkOp(fmt.Appendf(nil, "r/%d/", i)), BuildMarkOp(fmt.Appendf(nil, "q%d/", i)))
	}
	base := kvtest.Model{}.ApplyOps(2, ops)
	for prefix, expected := range map[string]string{
		"r/z/a": "r/z/", "r/z": "r/", "r/999/": "r/999/", "r": "", "s/": "",
	} {
		state := &writeset.Stack{Base: base, Budget: kv.NewBudget(30)}
		actual, _ := FindInnermostMark(state, []byte(prefix))
		if string(actual) != expected || state.Budget.IsExhausted() {
			t.Errorf("innermost mark of %q = %q, expected %q within the budget", prefix, actual, expected)
		}
	}
}

func TestEditsOfOneKeyTakeBoundedSpace(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.commitOps(buildPut("r/a", "applied"), BuildMarkOp(testPrefix))
	var recordCounts [2]int
	for i := range recordCounts {
		for range 3 * RetainedCount {
			f.commitOps(buildPut("r/a", "edited"), buildPut(fmt.Sprint("r/new", f.index), "1"))
		}
		recordCounts[i] = len(slices.Collect(f.state.Scan(kv.System, kv.Range{})))
	}
	if recordCounts[0] != recordCounts[1] {
		t.Errorf("record counts = %v, expected no growth", recordCounts)
	}
}

func TestRetentionLimits(t *testing.T) {
	small, large := Version{PutCount: 1}, Version{PutCount: 1, UndoSize: MaxRetainedSize / 3}
	huge := Version{PutCount: 1, UndoSize: MaxRetainedSize}
	repeat, edit := Version{RepeatedIndex: 1}, Version{BaseIndex: 1}
	tests := []struct {
		name          string
		versions      []Version
		expectedCount int
	}{
		{"count", slices.Repeat([]Version{small}, 30), RetainedCount},
		{"size", slices.Repeat([]Version{large}, 10), 3},
		{"the previous version stays", []Version{huge, edit, huge, edit, huge}, 3},
		{"repeats displace none", slices.Repeat([]Version{small, repeat}, 30), 2*RetainedCount - 1},
	}
	for _, test := range tests {
		if count := 1 + countRetained(&test.versions[0], test.versions[1:]); count != test.expectedCount {
			t.Errorf("%s: retained count = %d, expected %d", test.name, count, test.expectedCount)
		}
	}
}

// The first release wrote testdata/format1.jsonl: applies at the indexes 2 and 3,
// and another writer's expiring key at 4.
func TestFormat1VersionsStayReadable(t *testing.T) {
	content, err := os.ReadFile("testdata/format1.jsonl")
	testutil.RequireNoError(t, err)
	f := &fixture{t: t, index: 4}
	for line := range strings.Lines(string(content)) {
		var record struct {
			kv.Item
			Space kv.Space
			Key   string
		}
		testutil.RequireNoError(t, json.Unmarshal([]byte(line), &record))
		op := kv.Op{Space: record.Space, Key: []byte(record.Key), Value: record.Value, ExpiresAt: record.ExpiresAt}
		f.state = f.state.ApplyOps(record.ModIndex, []kv.Op{op})
	}
	for range 2 * RetainedCount {
		f.commitOps(buildPut("r/a", "edited"), buildPut("r/b", "edited"))
	}
	f.commitOps(buildPut("r/own", "applied"), BuildMarkOp(testPrefix))
	states := map[uint64]string{1: "", 2: "r/a=1 r/b=1 ", 3: "r/a=2 r/own=1 ", 4: "r/a=2 r/ban=1 r/own=1 "}
	for index, expected := range states {
		items, err := f.readItems(index)
		var actual strings.Builder
		for _, item := range items {
			fmt.Fprintf(&actual, "%s=%s ", item.Key, item.Value)
		}
		if err != nil || actual.String() != expected {
			t.Errorf("index %d: items = %q, error = %v, expected %q", index, actual.String(), err, expected)
		}
	}
}
