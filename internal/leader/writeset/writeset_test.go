package writeset

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

var allKeys = bytes.Fields([]byte("a a\x00 aa ab b b\xff b\xff\xff ba c \xff \xff\xff"))

func drawKey(random *rand.Rand) []byte { return allKeys[random.IntN(len(allKeys))] }

func drawRange(random *rand.Rand) kv.Range {
	if random.IntN(2) == 0 {
		return kv.PrefixRange(drawKey(random))
	}
	return kv.Range{Start: drawKey(random), End: drawKey(random)}
}

func drawOps(random *rand.Rand) []kv.Op {
	ops := make([]kv.Op, random.IntN(8))
	for i := range ops {
		switch keys := drawRange(random); random.IntN(5) {
		case 0:
			ops[i] = kv.Op{Kind: kv.DeleteRange, Key: keys.Start, End: keys.End}
		case 1:
			ops[i] = kv.Op{Kind: kv.Delete, Key: keys.Start}
		default:
			ops[i] = kv.Op{Kind: kv.Put, Key: keys.Start, Value: []byte{byte(random.Int())}}
		}
	}
	return ops
}

func requireEqualReaders(t *testing.T, seed uint64, keys kv.Range, actual, expected kv.Reader) {
	t.Helper()
	actualItems := slices.Collect(actual.Scan(kv.User, keys))
	if expectedItems := slices.Collect(expected.Scan(kv.User, keys)); !reflect.DeepEqual(actualItems, expectedItems) {
		t.Fatalf("seed %d: Scan(%q) = %v, expected %v", seed, keys, actualItems, expectedItems)
	}
	for _, key := range allKeys {
		actualItem, _ := actual.GetItem(kv.User, key)
		if expectedItem, _ := expected.GetItem(kv.User, key); !reflect.DeepEqual(actualItem, expectedItem) {
			t.Fatalf("seed %d: GetItem(%q) = %v, expected %v", seed, key, actualItem, expectedItem)
		}
	}
}

func TestStackMatchesModel(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := kvtest.Model{}.ApplyOps(1, drawOps(random))
		stack, appliedSequence := Stack{Base: model}, 0
		blockModels := []kvtest.Model{model} // The state after each block.
		for index := uint64(2); index < 70; index++ {
			ops := drawOps(random)
			ops = ops[:min(len(ops), 1+int(seed%8))]
			if index%3 == 0 {
				restatement := kv.Op{Kind: kv.Restate, Key: drawKey(random), ElapsedDeadline: int64(index)}
				ops = slices.Insert(ops, random.IntN(len(ops)+1), restatement)
			}
			model = model.ApplyOps(index, ops)
			stack.Push(Layer{Set: New(ops), Sequence: uint64(len(blockModels)), Index: index})
			if random.IntN(2) == 0 {
				blockModels = append(blockModels, model)
			}
			if random.IntN(12) == 0 {
				clone := stack.CloneLayers()
				clone.Rebase(blockModels[len(blockModels)-1], uint64(len(blockModels)-1))
				requireEqualReaders(t, seed, kv.Range{}, &clone, model)
			}
			if random.IntN(12) == 0 {
				appliedSequence += random.IntN(len(blockModels) - appliedSequence)
				stack.Rebase(blockModels[appliedSequence], uint64(appliedSequence))
			}
			if random.IntN(3) == 0 {
				requireEqualReaders(t, seed, drawRange(random), &stack, model)
			}
		}
	}
}

func buildDeletes(first, count int) []kv.Op {
	ops := make([]kv.Op, count)
	for i := range ops {
		ops[i] = kv.Op{Kind: kv.Delete, Key: fmt.Appendf(nil, "%07d", first+i)}
	}
	return ops
}

func TestLayerCountIsLogarithmicInTheBacklog(t *testing.T) {
	const backlog, maxLayerCount = 10_000, 2 * 14
	var stack Stack
	for sequence := 1; sequence < 4*backlog; sequence++ {
		stack.Push(Layer{Set: New(buildDeletes(sequence, 1)), Sequence: uint64(sequence), Index: uint64(sequence)})
		stack.Rebase(kvtest.Model{}, uint64(max(0, sequence-backlog)))
		if count := stack.CountLayers(); count > maxLayerCount {
			t.Fatalf("%d layers at sequence %d, expected at most %d", count, sequence, maxLayerCount)
		}
	}
}

func TestBudgetCountsSkippedKeysAndValueBytes(t *testing.T) {
	largeValue := kv.Op{Key: []byte("a"), Value: make([]byte, 1<<20)}
	for name, ops := range map[string][]kv.Op{"deletes": buildDeletes(0, 5000), "large value": {largeValue}} {
		stack := Stack{Base: kvtest.Model{}, Budget: kv.NewBudget(100)}
		stack.Push(Layer{Set: New(ops), Index: 1})
		if items := slices.Collect(stack.Scan(kv.User, kv.Range{})); len(items) > 0 || !stack.Budget.IsExhausted() {
			t.Errorf("%s: the scan yielded %d items, expected none and an exhausted budget", name, len(items))
		}
	}
}

func TestLargeSetsIntersectByTheirSpans(t *testing.T) {
	const count = 2 * maxExactIntersectionSize
	set := New(buildDeletes(0, count))
	if !set.Intersects(New(buildDeletes(count-1, count))) || set.Intersects(New(buildDeletes(count, count))) {
		t.Error("expected an intersection with a set that shares the last key, and none with one that follows it")
	}
}

func TestDiffListsExactlyTheChangedKeys(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		before, ops, keys := kvtest.Model{}.ApplyOps(1, drawOps(random)), drawOps(random), drawRange(random)
		after := before.ApplyOps(2, ops)
		var expected []Change
		for _, key := range slices.SortedFunc(slices.Values(allKeys), bytes.Compare) {
			previous, existed := before.GetItem(kv.User, key)
			if item, exists := after.GetItem(kv.User, key); keys.Contains(key) && item.ModIndex != previous.ModIndex {
				expected = append(expected, Change{Key: key, Previous: previous, Existed: existed, Deleted: !exists})
			}
		}
		set := New(ops)
		actual := slices.Collect(set.Diff(before, kv.User, keys))
		for i := range actual {
			change := &actual[i]
			item, _ := after.GetItem(kv.User, change.Key)
			puts, followsDelete := set.ListLastPuts(kv.User, change.Key)
			putCount := item.Version - change.Previous.Version
			if followsDelete {
				putCount = item.Version
			}
			isLast := change.Deleted || change.Put == puts[len(puts)-1] && bytes.Equal(change.Put.Value, item.Value)
			if change.Put = nil; !isLast || uint64(len(puts)) != putCount {
				t.Fatalf("seed %d: puts of %q = %v, expected %d up to %v", seed, change.Key, puts, putCount, item)
			}
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: Diff = %v, expected %v", seed, actual, expected)
		}
		isOverlapExpected := slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Overlaps(keys) })
		reads := New([]kv.Op{{Kind: kv.DeleteRange, Key: keys.Start, End: keys.End}})
		if set.Overlaps(kv.User, keys) != isOverlapExpected || set.Intersects(reads) != isOverlapExpected {
			t.Fatalf("seed %d: overlap of %v and %q, expected %v", seed, ops, keys, isOverlapExpected)
		}
	}
}
