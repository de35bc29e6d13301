package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

var getTestTable = sync.OnceValue(func() *codec.Table {
	return codec.Train(slices.Repeat([][]byte{[]byte("key/0000"), []byte("value ")}, 4))
})

// generateItems returns items with every combination of the record flags.
func generateItems(itemCount int) (items []kv.Item) {
	for i := range itemCount {
		item := kv.Item{
			Key: fmt.Appendf(nil, "key/%05d", i), Value: fmt.Append(bytes.Repeat([]byte("value "), i%4), i*i),
			ModIndex: uint64(i + 300), CreateIndex: uint64(300 + i*(i%2)), Version: uint64(i % 3),
			ExpiresAt: int64(i % 5), ElapsedDeadline: int64(i % 3), IsPublished: i%2 == 0,
		}
		switch i % 100 {
		case 3:
			item.Value = make([]byte, maxInlineValueSize+1)
			_, _ = rand.NewChaCha8([32]byte{}).Read(item.Value)
		case 50, 51:
			item.Key = append(item.Key, make([]byte, maxCompressedKeySize-len(item.Key)+i%2)...)
		}
		items = append(items, item)
	}
	return items
}

func buildChunk(builder *Builder, items []kv.Item) []byte {
	for i := range items {
		builder.Add(&items[i])
	}
	return bytes.Clone(builder.Finish())
}

func scanChunk(reader *Reader, keys kv.Range, reverse bool) (items []kv.Item, err error) {
	cursor := reader.NewCursor(reverse)
	for err = cursor.Seek(keys); cursor.IsValid(); err = cursor.Advance() {
		if err := cursor.Record.VerifyValue(); err != nil {
			return nil, err
		}
		items = append(items, cursor.Record.BuildItem(cursor.Record.Value.Decode()))
	}
	if reverse {
		slices.Reverse(items)
	}
	return items, err
}

// checkReads requires each read to be correct or to fail, and returns the failures.
func checkReads(t *testing.T, data []byte, items []kv.Item) (failures error) {
	t.Helper()
	reader, err := NewReader(data, len(items), nil)
	if err != nil {
		return err
	}
	failures = checkReader(t, &reader, items)
	if !reader.storesFilter { // Paging does not depend on the layout.
		return failures
	}
	pagingReader, err := reader.NewPagingReader(getTestCache())
	if err != nil {
		return errors.Join(failures, err)
	}
	for i := 0; i < len(items); i += 2 { // So half of the lookups read from the cache.
		_, err := pagingReader.Find(items[i].Key, HashKey(items[i].Key), new(Record), AddToCache)
		failures = errors.Join(failures, err)
	}
	return errors.Join(failures, checkReader(t, pagingReader, items))
}

func checkReader(t *testing.T, reader *Reader, items []kv.Item) (failures error) {
	t.Helper()
	checkScan := func(keys kv.Range, expected []kv.Item) {
		for _, reverse := range []bool{false, true} {
			actual, err := scanChunk(reader, keys, reverse)
			if err == nil && len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("scan of %q, reverse=%v = %v, expected %v", keys, reverse, actual, expected)
			}
			failures = errors.Join(failures, err)
		}
	}
	checkScan(kv.Range{}, items)
	checkScan(kv.Range{End: items[0].Key}, nil)
	for i, expected := range items {
		record := Record{Key: expected.Key}
		found, err := reader.Find(expected.Key, HashKey(expected.Key), &record, AddToCache)
		err = errors.Join(err, record.VerifyValue())
		if err == nil && (!found || !reflect.DeepEqual(record.BuildItem(record.Value.Decode()), expected)) {
			t.Fatalf("Find = %v, %v, expected %v", record, found, expected)
		}
		absent := kv.KeyRange(expected.Key).End
		if found, _ := reader.Find(absent, HashKey(absent), &record, AddToCache); found {
			t.Fatalf("Find(%q) found an absent key", absent)
		}
		last := min(i+i%11, len(items)-1)
		checkScan(kv.Range{Start: expected.Key, End: items[last].Key}, items[i:last])
		checkScan(kv.Range{Start: absent, End: kv.KeyRange(items[last].Key).End}, items[i+1:last+1])
		failures = errors.Join(failures, err)
	}
	return failures
}

func TestReaderFindsEveryItem(t *testing.T) {
	for _, builder := range []Builder{{}, {Table: getTestTable()}, {Table: getTestTable(), StoresFilter: true}} {
		for _, itemCount := range []int{1, 7, 8, 9, 16, 3000} {
			items := generateItems(itemCount)
			testutil.RequireNoError(t, checkReads(t, buildChunk(&builder, items), items))
		}
	}
}

// Small chunks often have a full last bucket, whose search continues in the first.
func TestFilterPassesKeysThatOverflowedTheirBucket(t *testing.T) {
	var builder Builder
	for round := range 2000 {
		items := make([]kv.Item, 19+round%2*10)
		for i := range items {
			items[i].Key = fmt.Appendf(nil, "%d/%02d", round, i)
		}
		reader, err := NewReader(buildChunk(&builder, items), len(items), nil)
		testutil.RequireNoError(t, err)
		for _, item := range items {
			if found, err := reader.Find(item.Key, HashKey(item.Key), new(Record), BypassCache); !found {
				t.Fatalf("Find(%s) = false, %v, expected true", item.Key, err)
			}
		}
	}
}

func TestEveryFlippedBitIsDetectedOrHarmless(t *testing.T) {
	items := generateItems(10)
	for storesFilter, bitStep := range map[bool]int{false: 2, true: 8} {
		data := buildChunk(&Builder{Table: getTestTable(), StoresFilter: storesFilter}, items)
		for offset := range data {
			for bit := offset % bitStep; bit < 8; bit += bitStep {
				data[offset] ^= 1 << bit
				if err := checkReads(t, data, items); err != nil && !errors.Is(err, mapped.ErrCorrupt) {
					t.Fatalf("offset %d, bit %d: error %v, expected ErrCorrupt", offset, bit, err)
				}
				data[offset] ^= 1 << bit
			}
		}
	}
}

func TestChunkDoesNotDependOnHowItsValuesWereStored(t *testing.T) {
	items, tables := generateItems(200), []*codec.Table{nil, getTestTable(), codec.Train(nil)}
	for sourceIndex, sourceTable := range tables {
		reader, err := NewReader(buildChunk(&Builder{Table: sourceTable}, items), len(items), nil)
		testutil.RequireNoError(t, err)
		for targetIndex, targetTable := range tables {
			builder, cursor := Builder{Table: targetTable}, reader.NewCursor(false)
			for err = cursor.Seek(kv.Range{}); cursor.IsValid(); err = cursor.Advance() {
				testutil.RequireNoError(t, builder.AddRecord(&cursor.Record))
			}
			if err != nil || !bytes.Equal(builder.Finish(), buildChunk(&Builder{Table: targetTable}, items)) {
				t.Errorf("a copy from table %d to table %d differs, error %v", sourceIndex, targetIndex, err)
			}
		}
	}
}

func TestChunkWithoutItsTableUsesTheBaseTable(t *testing.T) {
	items := generateItems(20)
	data := buildChunk(&Builder{Table: getTestTable(), OmitsTable: true}, items)
	if bytes.Contains(data, getTestTable().Bytes()) {
		t.Error("the chunk contains the omitted table")
	}
	reader, err := NewReader(data, len(items), getTestTable())
	testutil.RequireNoError(t, err)
	if actual, err := scanChunk(&reader, kv.Range{}, false); err != nil || !reflect.DeepEqual(actual, items) {
		t.Errorf("items = %v, %v, expected %v", actual, err, items)
	}
}

func FuzzReader(f *testing.F) {
	items := generateItems(10)
	f.Add(buildChunk(&Builder{Table: getTestTable()}, items), len(items), items[2].Key)
	f.Add(buildChunk(&Builder{StoresFilter: true}, items), len(items), items[2].Key)
	f.Fuzz(func(t *testing.T, data []byte, itemCount int, key []byte) {
		err := mapped.Guard(func() error {
			reader, err := NewReader(data, itemCount, nil)
			if err != nil {
				return err
			}
			_, findError := reader.Find(key, HashKey(key), new(Record), BypassCache)
			_, forwardError := scanChunk(&reader, kv.Range{Start: key}, false)
			_, reverseError := scanChunk(&reader, kv.Range{End: key}, true)
			return errors.Join(findError, forwardError, reverseError)
		})
		if err != nil && !errors.Is(err, mapped.ErrCorrupt) {
			t.Errorf("error %v does not wrap ErrCorrupt", err)
		}
	})
}

// FuzzDecodeRecord gives each input a valid checksum, which FuzzReader would rarely find.
func FuzzDecodeRecord(f *testing.F) {
	for _, item := range generateItems(4) {
		data := buildChunk(&Builder{Table: getTestTable()}, []kv.Item{item})
		f.Add(data[len(magic):littleEndian.Uint32(data[len(data)-16:])])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < checksumSize {
			return
		}
		littleEndian.PutUint32(data, computeChecksum(data[checksumSize:], 0))
		reader := Reader{records: data, table: getTestTable()}
		if _, next := reader.decodeRecord(data, 0, new(Record), new(keyBuffer)); next < 0 || next > len(data) {
			t.Errorf("the next record is at %d, expected at most %d", next, len(data))
		}
	})
}
