package kv_test

import (
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
)

func buildNumberedOps(opCount int) []kv.Op {
	ops := make([]kv.Op, opCount)
	for i := range ops {
		ops[i].Key = strconv.AppendInt(nil, int64(i), 10)
	}
	return ops
}

func TestConcatOpsEqualsSlicesConcat(t *testing.T) {
	opCounts := []int{0, 1, 4096, 4097, 10000}
	for _, firstCount := range opCounts {
		for _, secondCount := range opCounts {
			first, second := buildNumberedOps(firstCount), buildNumberedOps(secondCount)
			expected := slices.Concat(first, second)
			if actual := kv.ConcatOps(first, second); !reflect.DeepEqual(actual, expected) {
				t.Errorf("ConcatOps of %d and %d operations differs from slices.Concat", firstCount, secondCount)
			}
			grown := kv.GrowOps(first, secondCount)
			if cap(grown) < len(expected) || !reflect.DeepEqual(grown, first) {
				t.Errorf("GrowOps(%d operations, %d) has length %d and capacity %d, or other operations",
					firstCount, secondCount, len(grown), cap(grown))
			}
		}
	}
}

// On one processor, another goroutine runs only where the copy can be interrupted.
func TestLargeCopyOfOpsLetsOtherGoroutinesRun(t *testing.T) {
	const opCount, minTurnCount = 400_000, 50
	ops := make([]kv.Op, opCount)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var turnCount atomic.Int64
	var isDone atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isDone.Load() {
			turnCount.Add(1)
			runtime.Gosched()
		}
	})
	defer group.Wait()
	defer isDone.Store(true)
	for name, copyOps := range map[string]func(){
		"ConcatOps, first list": func() { kv.ConcatOps(ops, ops[:1]) },
		"ConcatOps, last list":  func() { kv.ConcatOps(ops[:1], ops) },
		"GrowOps":               func() { kv.GrowOps(ops, 1) },
	} {
		turnCount.Store(0)
		copyOps()
		if actual := turnCount.Load(); actual < minTurnCount {
			t.Errorf("%s: another goroutine ran %d times, expected at least %d", name, actual, minTurnCount)
		}
	}
}
