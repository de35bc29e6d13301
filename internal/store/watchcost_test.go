package store

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// checkNarrowWatch commits a large transaction for many tenants. It returns an
// error if a watch of one tenant then reads much more than its own operations.
func checkNarrowWatch(t *testing.T, minStackedOpCount int) error {
	const tenantCount, fragmentCount, valueSize = 200, 100, 750
	s := openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: 100 * 365 * 24 * time.Hour})
	s.generation.Load().minStackedOpCount = minStackedOpCount
	keys, reference := kv.PrefixRange([]byte("007/")), block.StagedReference{ID: 1, FragmentCount: fragmentCount}
	chain := blocktest.NewChain()
	var expected []kv.Op
	for number := range fragmentCount {
		fragment := block.Fragment{StagingID: reference.ID}
		for tenant := range tenantCount {
			op := kv.Op{Key: fmt.Appendf(nil, "%03d/%d", tenant, number*37%50), Value: make([]byte, valueSize)}
			if number%10 == 0 {
				op = kv.DeletePrefix(kv.User, op.Key)
			}
			if fragment.Ops = append(fragment.Ops, op); op.Overlaps(keys) {
				expected = append(expected, op)
			}
		}
		reference.Hash = fragment.ExtendHash(reference.Hash)
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{Fragments: []block.Fragment{fragment}})))
	}
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Staged: &reference}},
	})))
	watcher, err := s.Watch(WatchOptions{Range: keys, FromIndex: chain.Head.Index})
	requireNoError(t, err)
	defer watcher.Close()
	requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("007/1", "later"))))
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
	events, _, err := watcher.Next(t.Context())
	requireNoError(t, err)
	var actual []kv.Op
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	requireNoError(t, visitJoinedOps(t.Context(), &events[0], func(op *kv.Op) bool {
		actual = append(actual, *op)
		return true
	}))
	runtime.ReadMemStats(&after)
	requireEqual(t, "operations", kv.AppendOps(nil, actual), kv.AppendOps(nil, expected))
	if size := after.TotalAlloc - before.TotalAlloc; size > tenantCount*fragmentCount*valueSize/10 {
		return fmt.Errorf("reading %d operations allocated %d bytes", len(actual), size)
	}
	return nil
}

func TestNarrowWatchReadsOnlyItsPartOfALargeTransaction(t *testing.T) {
	for _, minStackedOpCount := range []int{1, 1 << 30} {
		requireNoError(t, checkNarrowWatch(t, minStackedOpCount))
	}
}
