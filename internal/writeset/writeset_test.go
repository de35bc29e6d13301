package writeset

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/kv/kvtest"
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

func TestStackMatchesModel(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := kvtest.Model{}.ApplyOps(1, drawOps(random))
		stack := Stack{Base: model}
		for index := uint64(2); index < 8; index++ {
			ops, keys := drawOps(random), drawRange(random)
			model = model.ApplyOps(index, ops)
			stack.Layers = append(stack.Layers, Layer{Set: New(ops), Index: index})
			if actual, expected := slices.Collect(stack.Scan(kv.User, keys)), slices.Collect(model.Scan(kv.User, keys)); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d: Scan(%q) = %v, expected %v", seed, keys, actual, expected)
			}
			for _, key := range allKeys {
				actual, _ := stack.GetItem(kv.User, key)
				if expected, _ := model.GetItem(kv.User, key); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("seed %d: GetItem(%q) = %v, expected %v", seed, key, actual, expected)
				}
			}
		}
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
