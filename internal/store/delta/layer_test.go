package delta

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// The store's model test covers the semantics on few keys. These tests cover the
// structures that only many keys or versions reach.

func TestCursorCrossesPagesAndBatchesDuringInserts(t *testing.T) {
	const keyCount = 20_000
	layer, random := NewLayer(), rand.New(rand.NewPCG(1, 2))
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%05d", number) }
	for _, number := range random.Perm(keyCount) {
		layer.Add(&kv.Op{Key: formatKey(number)}, 2, StoredValue{})
	}
	snapshot := layer.Snapshot()
	for round := range 20 {
		first, reverse := random.IntN(keyCount), round%2 == 0
		end := min(keyCount, first+random.IntN(3000))
		var actual, expected []string
		for number := first; number < end; number++ {
			expected = append(expected, string(formatKey(number)))
		}
		for cursor := snapshot.NewCursor(kv.User, kv.Range{Start: formatKey(first), End: formatKey(end)},
			reverse); cursor.IsValid(); cursor.Advance() {
			if state, _ := cursor.MergeItem(&chunk.Record{Key: cursor.Key()}); state == Updated {
				actual = append(actual, string(cursor.Key()))
			}
			layer.Add(&kv.Op{Key: append(formatKey(random.IntN(keyCount)), 'x')}, 3, StoredValue{})
			new(layer.Snapshot()).SortKeys()
		}
		if reverse {
			slices.Reverse(actual)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("keys %d to %d, reverse=%v: visited %d keys, expected %d in order", first, end, reverse,
				len(actual), len(expected))
		}
	}
}

func TestRewindFindsEveryVersionOfLongestKey(t *testing.T) {
	const versionCount = 5000
	layer, key := NewLayer(), make([]byte, kv.MaxKeySize)
	for index := uint64(1); index <= versionCount; index++ {
		layer.Add(&kv.Op{Key: key}, index, StoredValue{})
	}
	for index := range uint64(versionCount + 1) {
		past, item := layer.Snapshot().Rewind(index), chunk.Record{Key: key}
		_, err := past.MergeItem(kv.User, chunk.HashKey(key), &item)
		if err != nil || item.ModIndex != index || item.Version != index {
			t.Fatalf("at index %d: ModIndex %d, Version %d, error %v", index, item.ModIndex, item.Version, err)
		}
	}
}

func TestCursorOrdersKeysOfManyPages(t *testing.T) {
	const keyCount = 20 * maxPageLength
	shuffled := rand.New(rand.NewPCG(1, 1)).Perm(keyCount)
	for name, getNumber := range map[string]func(int) int{
		"ascending":  func(i int) int { return i },
		"descending": func(i int) int { return keyCount - 1 - i },
		// As the deletes and then the puts of a publication, with few and with many keys between two of a run.
		"two runs":    func(i int) int { return i%(keyCount/2)*2 + 1 - i/(keyCount/2) },
		"twenty runs": func(i int) int { return i%maxPageLength*20 + i/maxPageLength },
		"shuffled":    func(i int) int { return shuffled[i] },
	} {
		layer := NewLayer()
		for i := range keyCount {
			layer.Add(&kv.Op{Kind: kv.Delete, Key: fmt.Appendf(nil, "%06d", getNumber(i))}, 2, StoredValue{})
			if snapshot := layer.Snapshot(); shuffled[i]%50 == 0 {
				snapshot.SortKeys()
			}
		}
		snapshot, count := layer.Snapshot(), 0
		for cursor := snapshot.NewCursor(kv.User, kv.Range{}, false); cursor.IsValid(); cursor.Advance() {
			if expected := fmt.Sprintf("%06d", count); string(cursor.Key()) != expected {
				t.Fatalf("%s: key is %q, expected %q", name, cursor.Key(), expected)
			}
			count++
		}
		if count != keyCount {
			t.Errorf("%s: visited %d keys, expected %d", name, count, keyCount)
		}
	}
}

func TestNewKeyInReusedMemoryHasNoEarlierVersion(t *testing.T) {
	layer, key := NewLayer(), []byte("second")
	layer.Add(&kv.Op{Key: []byte("first")}, 2, StoredValue{})
	unusedWords := layer.keys.words.getFrom(layer.keys.words.last + 1)
	for i := range unusedWords {
		unusedWords[i].Store(1) // The ID of the first key's version.
	}
	layer.Add(&kv.Op{Key: key}, 3, StoredValue{})
	snapshot, item := layer.Snapshot(), chunk.Record{Key: key}
	_, err := snapshot.MergeItem(kv.User, chunk.HashKey(key), &item)
	if err != nil || item.CreateIndex != 3 || item.Version != 1 {
		t.Errorf("CreateIndex %d, Version %d, error %v, expected 3 and 1", item.CreateIndex, item.Version, err)
	}
}

func TestHashTableInReusedMemoryHasNoEarlierSlots(t *testing.T) {
	const keyCount = 50_000 // The larger tables are mappings, which the next layer reuses.
	for round := range 3 {
		layer := NewLayer()
		for i := range keyCount {
			layer.Add(&kv.Op{Key: fmt.Appendf(nil, "%d/%d", round, i)}, 2, StoredValue{})
		}
		slots, usedCount := *layer.keys.slots.Load(), 0
		for i := range slots {
			usedCount += int(min(slots[i].Load(), 1))
		}
		if usedCount != layer.keys.count {
			t.Fatalf("round %d: %d slots are in use, expected %d", round, usedCount, layer.keys.count)
		}
		runtime.GC()
	}
}
