package dataset

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"testing"
)

var testData = Dataset{Seed: 1, KeyCount: 20_000, MeanItemSize: 750}

func TestItemsAreSortedJSONOfTheStatedSize(t *testing.T) {
	var previous []byte
	var totalSize, maxSize int
	for key, value := range testData.GenerateItems() {
		if bytes.Compare(previous, key) >= 0 || !json.Valid(value) {
			t.Fatalf("item %q = %q follows %q, expected ascending keys and JSON values", key, value, previous)
		}
		previous = append(previous[:0], key...)
		totalSize, maxSize = totalSize+len(key)+len(value), max(maxSize, len(value))
	}
	if mean := totalSize / int(testData.KeyCount); mean < 680 || mean > 820 || maxSize < 30*mean {
		t.Errorf("mean size = %d and maximum = %d, expected about 750 and a heavy tail", mean, maxSize)
	}
}

func TestCompressionRatio(t *testing.T) {
	incompressible := testData
	incompressible.Incompressible = true
	if ratio := testData.MeasureCompressionRatio(); ratio < 2 || ratio > 5 {
		t.Errorf("ratio = %.2f, expected 2 to 5", ratio)
	}
	if ratio := incompressible.MeasureCompressionRatio(); ratio > 1.1 {
		t.Errorf("incompressible ratio = %.2f, expected at most 1.1", ratio)
	}
}

func TestValidatorRejectsEveryWrongAnswer(t *testing.T) {
	for _, incompressible := range []bool{false, true} {
		data := testData
		data.Incompressible = incompressible
		validator, id := Validator{Dataset: data}, NewKeyID(5, Initial)
		for _, size := range []int{MinValueSize, 700} {
			value := data.AppendValue(nil, id, 4_000_000_000, size)
			if version, err := validator.ValidateAnswer(id, value, true); err != nil || version != 4_000_000_000 ||
				len(value) != size {
				t.Fatalf("value %q: version = %d, error = %v", value, version, err)
			}
			flipped := bytes.Clone(value)
			flipped[size-3] ^= 1
			for name, wrong := range map[string][]byte{
				"absent": nil, "empty": {}, "truncated": value[:size-1], "flipped": flipped,
				"other key":     data.AppendValue(nil, NewKeyID(6, Initial), 4_000_000_000, size),
				"other version": bytes.Replace(value, []byte("4000"), []byte("3000"), 1),
			} {
				if _, err := validator.ValidateAnswer(id, wrong, wrong != nil); err == nil {
					t.Errorf("incompressible=%t, size %d: the %s value was accepted", incompressible, size, name)
				}
			}
		}
	}
}

func TestDrawRowIsSkewed(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 1)), map[uint64]int{}
	maxCount := 0
	for range 100_000 {
		row := testData.DrawRow(random)
		counts[row]++
		maxCount = max(maxCount, counts[row])
	}
	if maxCount < 5000 || len(counts) < 10_000 {
		t.Errorf("the top row has %d draws among %d rows, expected over 5000 and over 10000", maxCount, len(counts))
	}
}

func BenchmarkGenerateItems(b *testing.B) {
	for b.Loop() {
		var size int
		for key, value := range testData.GenerateItems() {
			size += len(key) + len(value)
		}
		b.SetBytes(int64(size))
	}
}
