package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
)

const testBaseIndex = 10

// buildDifference returns items as of testBaseIndex, a chunk in which random ones were
// replaced, deleted or inserted, and that chunk's difference from baseIndex.
func buildDifference(t testing.TB, seed, baseIndex uint64) (base []*Record, chunk, difference []byte) {
	builder := Builder{Table: []*codec.Table{nil, getTestTable()}[seed%2], StoresFilter: seed%3 == 0}
	random, itemCount := rand.New(rand.NewPCG(seed, 1)), 0
	for number := 0; number < int(seed%40) || itemCount == 0; number++ {
		item := kv.Item{
			Key: fmt.Appendf(nil, "key%03d", number), Value: []byte("old"), ModIndex: testBaseIndex - random.Uint64N(2),
			CreateIndex: 9, Version: 1,
		}
		isInBase, isInChunk := random.IntN(4) > 0, random.IntN(4) > 0
		if isInBase {
			base = append(base, new(NewRecord(&item)))
		}
		if !isInBase || random.IntN(3) == 0 {
			item.Value, item.ModIndex, item.ExpiresAt = make([]byte, random.IntN(40)), testBaseIndex+1, random.Int64()
			item.ElapsedDeadline, item.IsPublished = item.ExpiresAt*random.Int64N(3), random.IntN(2) == 0
			item.LeaseID = item.ExpiresAt%3 - 1
		}
		if isInChunk {
			builder.Add(&item)
			itemCount++
		}
	}
	chunk = builder.Finish()
	reader, err := NewReader(chunk, itemCount, nil)
	if err == nil {
		difference, err = reader.AppendDifference(nil, baseIndex)
	}
	if err != nil || len(difference) > len(chunk) {
		t.Fatalf("seed %d: difference of %d bytes for a chunk of %d, error %v", seed, len(difference), len(chunk), err)
	}
	return base, chunk, difference
}

func TestDifferenceRebuildsChunk(t *testing.T) {
	var builder Builder
	for seed := range uint64(500) {
		for _, baseIndex := range []uint64{0, testBaseIndex - 1, testBaseIndex} {
			base, expected, difference := buildDifference(t, seed, baseIndex)
			actual, err := builder.ApplyDifference(difference, slices.Values(base), len(expected))
			if err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d, baseIndex %d: the rebuilt chunk differs, error %v", seed, baseIndex, err)
			}
		}
	}
}

func TestDifferenceRequiresOmittedItems(t *testing.T) {
	_, chunk, difference := buildDifference(t, 39, testBaseIndex)
	if bytes.Contains(difference, []byte("old")) {
		t.Error("the difference contains an unchanged value")
	}
	_, err := new(Builder).ApplyDifference(difference, slices.Values([]*Record{}), len(chunk))
	if !errors.Is(err, ErrMissingItem) {
		t.Errorf("error = %v with an empty base, expected ErrMissingItem", err)
	}
}

func TestDifferenceRebuildsChunkOfUnknownTable(t *testing.T) {
	items := generateItems(3)
	builder := &Builder{Table: codec.Train(slices.Repeat([][]byte{[]byte("value value, in no other test")}, 4))}
	tableID, expected := builder.Table.ID(), buildChunk(builder, items[1:])
	reader, err := NewReader(expected, 2, nil)
	testutil.RequireNoError(t, err)
	difference, err := reader.AppendDifference(nil, items[1].ModIndex)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the table is unloaded", func() bool {
		runtime.GC()
		return codec.FindTable(tableID) == nil
	})
	base := slices.Values([]*Record{new(NewRecord(&items[1]))})
	if actual, err := new(Builder).ApplyDifference(difference, base, 2*len(expected)); !bytes.Equal(actual, expected) {
		t.Errorf("the rebuilt chunk differs, error %v", err)
	}
}

func FuzzApplyDifference(f *testing.F) {
	base, chunk, difference := buildDifference(f, 39, testBaseIndex)
	f.Add(difference)
	f.Fuzz(func(t *testing.T, data []byte) {
		// The tables are smaller than the records.
		rebuilt, err := new(Builder).ApplyDifference(data, slices.Values(base), len(chunk))
		if err == nil && len(rebuilt) > 2*len(chunk)+len(data) {
			t.Errorf("rebuilt %d bytes with a maxSize of %d", len(rebuilt), len(chunk))
		}
	})
}
