package kv

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

// numberScanner has the keys from 0 to itemCount, and panics at failingNumber if that is not 0.
type numberScanner struct {
	itemCount, valueSize, failingNumber int
	isRunning                           bool
}

func (s *numberScanner) scan(keys Range) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		s.isRunning = true
		defer func() { s.isRunning = false }()
		for number, value := 0, make([]byte, s.valueSize); number < s.itemCount; number++ {
			if number > 0 && number == s.failingNumber {
				panic("scan failed")
			}
			if key := fmt.Appendf(nil, "%06d", number); keys.Contains(key) && !yield(Item{Key: key, Value: value}) {
				return
			}
		}
	}
}

func TestScanAheadYieldsTheSameItems(t *testing.T) {
	for _, valueSize := range []int{0, maxBatchSize / 3} {
		for _, itemCount := range []int{0, 3, maxBatchItemCount, maxBatchItemCount + 1, 20 * maxBatchItemCount} {
			scanner, keys := &numberScanner{itemCount: itemCount, valueSize: valueSize}, Range{End: []byte("009000")}
			actual, expected := slices.Collect(ScanAhead(keys, scanner.scan)), slices.Collect(scanner.scan(keys))
			if !slices.EqualFunc(actual, expected, func(a, b Item) bool { return string(a.Key) == string(b.Key) }) {
				t.Errorf("%d values of %d bytes: %d items differ from the expected %d",
					itemCount, valueSize, len(actual), len(expected))
			}
		}
	}
}

func TestScanAheadEndsItsGoroutineWithTheCaller(t *testing.T) {
	scanner := &numberScanner{itemCount: 100 * maxBatchItemCount}
	for item := range ScanAhead(Range{}, scanner.scan) {
		if string(item.Key) == "002000" {
			break
		}
	}
	if scanner.isRunning {
		t.Error("the scan is still running")
	}
}

func TestScanAheadRaisesPanicsInTheCaller(t *testing.T) {
	defer func() {
		if recovered := recover(); recovered != "scan failed" {
			t.Errorf("recovered %v, expected the panic of the scan", recovered)
		}
	}()
	scanner := &numberScanner{itemCount: 10 * maxBatchItemCount, failingNumber: 5 * maxBatchItemCount}
	_ = slices.Collect(ScanAhead(Range{}, scanner.scan))
}

func TestScanAheadHoldsOneLargeValue(t *testing.T) {
	const itemCount = 20
	virtualtime.RunTest(t, func(t *testing.T) {
		value, readCount, visitedCount := make([]byte, MaxValueSize), 0, 0
		for range ScanAhead(Range{}, func(Range) iter.Seq[Item] {
			return func(yield func(Item) bool) {
				for readCount < itemCount {
					if readCount++; !yield(Item{Key: []byte{byte(readCount)}, Value: value}) {
						return
					}
				}
			}
		}) {
			synctest.Wait()
			if visitedCount++; readCount > visitedCount {
				t.Fatalf("%d values were read at the visit of number %d, expected none ahead", readCount, visitedCount)
			}
		}
		if visitedCount != itemCount {
			t.Errorf("%d values were visited, expected %d", visitedCount, itemCount)
		}
	})
}
