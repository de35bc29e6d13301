package chunk

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/mapped"
)

func buildChunk(itemCount int) (data []byte, items []kv.Item) {
	var builder Builder
	for i := range itemCount {
		items = append(items, kv.Item{
			Key: fmt.Appendf(nil, "key/%05d", i), Value: fmt.Append(nil, i*i),
			ModIndex: uint64(i + 300), CreateIndex: 2, Version: uint64(i + 1), ExpiresAt: int64(i % 2),
		})
		builder.Add(&items[i])
	}
	return builder.Finish(), items
}

// checkReads requires each read to be correct or to fail, and returns the failures.
func checkReads(t *testing.T, data []byte, items []kv.Item) (failures error) {
	t.Helper()
	reader, err := NewReader(data, len(items))
	if err != nil {
		t.Fatal(err)
	}
	for ordinal, expected := range items {
		var byKey, byOrdinal Record
		found, findError := reader.Find(expected.Key, HashKey(expected.Key), &byKey)
		findError = errors.Join(findError, byKey.VerifyValue())
		if findError == nil && (!found || !reflect.DeepEqual(byKey.Item, expected)) {
			t.Fatalf("Find = %v, %v, expected %v", byKey.Item, found, expected)
		}
		readError := reader.ReadRecord(ordinal, &byOrdinal)
		readError = errors.Join(readError, byOrdinal.VerifyValue())
		if readError == nil && !reflect.DeepEqual(byOrdinal.Item, expected) {
			t.Fatalf("ReadRecord(%d) = %v, expected %v", ordinal, byOrdinal.Item, expected)
		}
		absent := kv.KeyRange(expected.Key).End
		count, countError := reader.CountBefore(absent)
		if found, _ := reader.Find(absent, HashKey(absent), &byKey); found || countError == nil && count != ordinal+1 {
			t.Fatalf("absent key %q: found %v after %d items, expected false after %d", absent, found, count, ordinal+1)
		}
		failures = errors.Join(failures, findError, readError, countError)
	}
	return failures
}

func TestReaderFindsEveryItem(t *testing.T) {
	for _, itemCount := range []int{1, 5, 6, 5000} {
		if data, items := buildChunk(itemCount); checkReads(t, data, items) != nil {
			t.Errorf("reads of an intact chunk of %d items failed", itemCount)
		}
	}
}

func TestEveryFlippedBitIsDetectedOrHarmless(t *testing.T) {
	data, items := buildChunk(14)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if err := checkReads(t, data, items); err != nil && !errors.Is(err, mapped.ErrCorrupt) {
			t.Fatalf("bit %d: error %v, expected ErrCorrupt", bit, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzReader(f *testing.F) {
	data, items := buildChunk(8)
	f.Add(data, len(items), items[3].Key)
	f.Fuzz(func(t *testing.T, data []byte, itemCount int, key []byte) {
		reader, err := NewReader(data, itemCount)
		if err != nil {
			return
		}
		var record Record
		if found, _ := reader.Find(key, HashKey(key), &record); found && string(record.Key) != string(key) {
			t.Errorf("Find(%q) returned key %q", key, record.Key)
		}
		if count, _ := reader.CountBefore(key); count > itemCount {
			t.Errorf("CountBefore = %d, expected at most %d", count, itemCount)
		}
	})
}
