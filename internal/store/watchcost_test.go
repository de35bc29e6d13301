package store

import (
	"bytes"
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
	requireNoError(t, events[0].VisitOps(t.Context(), func(op *kv.Op) bool {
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

func TestStalledWatchesShareALargeValue(t *testing.T) {
	const partSize, partCount = 128 << 10, 56
	for _, isInCheckpoint := range []bool{false, true} {
		s := openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: 100 * 365 * 24 * time.Hour})
		chain, reference := blocktest.NewChain(), block.StagedReference{ID: 1}
		var expected []byte
		for _, key := range []string{"a", "b"} { // Together they are more than the cache holds.
			expected = nil
			for number := range partCount {
				part := bytes.Repeat([]byte{byte(number)}, partSize)
				fragment := block.Fragment{StagingID: reference.ID, PartialValue: part}
				if expected = append(expected, part...); number == partCount-1 {
					fragment.Ops, fragment.PartialValue = []kv.Op{{Key: []byte(key), Value: part}}, nil
				}
				reference.FragmentCount, reference.Hash = reference.FragmentCount+1, fragment.ExtendHash(reference.Hash)
				requireNoError(t, s.Apply(chain.SealBody(&block.Body{Fragments: []block.Fragment{fragment}})))
			}
		}
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{
			Transactions: []block.Transaction{{Modifies: true, Staged: &reference}}, Checkpoint: true,
		})))
		if isInCheckpoint {
			writePendingCheckpoint(t, s)
		}
		visitValues := func(visit func(value []byte)) {
			watcher, err := s.Watch(WatchOptions{})
			requireNoError(t, err)
			defer watcher.Close()
			events, _, err := watcher.Next(t.Context())
			requireNoError(t, err)
			requireNoError(t, events[0].VisitOps(t.Context(), func(op *kv.Op) bool {
				requireEqual(t, "whether the value is complete", bytes.Equal(op.Value, expected), true)
				visit(op.Value)
				return true
			}))
		}
		visitValues(func(held []byte) {
			runtime.GC()
			isShared := false
			visitValues(func([]byte) {})
			visitValues(func(value []byte) { isShared = isShared || &value[0] == &held[0] })
			requireEqual(t, "whether a later watch has the copy that a stalled one holds", isShared, true)
		})
	}
}
