package store

import (
	"runtime"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

func TestWatchesShareAnEvictedBlockThatOneStillHolds(t *testing.T) {
	s := openStore(t, Options{Directory: t.TempDir()})
	requireNoError(t, s.Apply(blocktest.NewChain().SealBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{blocktest.Put("key", "value")}}},
	})))
	getFirstOp := func(event *watch.Event) (first *kv.Op) {
		requireNoError(t, event.VisitOps(t.Context(), func(op *kv.Op, _ watch.ValueParts) bool {
			first = op
			return false
		}))
		return first
	}
	held := readFirstEvent(t, s, kv.Range{})
	s.generation.Load().oldBlocks.add(0, nil, cacheCapacity) // It evicts every block.
	runtime.GC()
	later := readFirstEvent(t, s, kv.Range{})
	requireEqual(t, "whether both events have the same copy", getFirstOp(later) == getFirstOp(held), true)
}

func TestWeakCacheDropsCollectedValues(t *testing.T) {
	var cache weakCache[int, watch.Block]
	held := new(watch.Block)
	cache.add(0, held)
	for key := 1; key <= 8; key++ {
		runtime.GC()
		cache.add(key, new(watch.Block))
	}
	requireEqual(t, "whether the reachable value is found", cache.get(0) == held, true)
	requireEqual(t, "whether at most 4 entries remain", len(cache.values) <= 4, true)
}
