package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

const testFragmentSize = 128 << 10

// openStoreWithFragments commits ops in fragments of testFragmentSize bytes. With isInCheckpoint,
// watchers read those from the log, and otherwise from the state.
func openStoreWithFragments(t *testing.T, ops []kv.Op, isInCheckpoint bool) *Store {
	s := openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: 100 * 365 * 24 * time.Hour})
	chain, reference := blocktest.NewChain(), block.StagedReference{ID: 1}
	fragment, size := block.Fragment{StagingID: reference.ID}, 0
	applyFragment := func() {
		reference.FragmentCount, reference.Hash = reference.FragmentCount+1, fragment.ExtendHash(reference.Hash)
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{Fragments: []block.Fragment{fragment}})))
		fragment, size = block.Fragment{StagingID: reference.ID}, 0
	}
	for _, op := range ops {
		for size+len(op.Value) > testFragmentSize {
			fragment.PartialValue, op.Value = op.Value[:testFragmentSize-size], op.Value[testFragmentSize-size:]
			applyFragment()
		}
		fragment.Ops, size = append(fragment.Ops, op), size+len(op.Value)
	}
	applyFragment()
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Staged: &reference}}, Checkpoint: true,
	})))
	if isInCheckpoint {
		writePendingCheckpoint(t, s)
	}
	return s
}

func readFirstEvent(t *testing.T, s *Store, keys kv.Range) *watch.Event {
	watcher, err := s.Watch(WatchOptions{Range: keys})
	requireNoError(t, err)
	t.Cleanup(watcher.Close)
	events, _, err := watcher.Next(t.Context())
	requireNoError(t, err)
	return &events[0]
}

func TestWatchReceivesValuesThatSpanFragments(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{})
	random, ops := rand.New(source), make([]kv.Op, 60)
	for i := range ops {
		maxSize := []int{1, testFragmentSize / 4, testFragmentSize, 4 * testFragmentSize}[random.IntN(4)]
		ops[i] = kv.Op{Key: fmt.Appendf(nil, "%d/%d", random.IntN(2), i), Value: make([]byte, random.IntN(maxSize))}
		_, _ = source.Read(ops[i].Value)
	}
	for _, isInCheckpoint := range []bool{false, true} {
		s := openStoreWithFragments(t, ops, isInCheckpoint)
		for _, keys := range []kv.Range{{}, kv.PrefixRange([]byte("0/")), kv.PrefixRange([]byte("1/"))} {
			var actual, expected []byte
			for _, op := range watch.SelectOps(ops, keys) {
				expected = kv.AppendOp(expected, &op)
			}
			requireNoError(t, visitJoinedOps(t.Context(), readFirstEvent(t, s, keys), func(op *kv.Op) bool {
				actual = kv.AppendOp(actual, op)
				return true
			}))
			if !bytes.Equal(actual, expected) {
				t.Errorf("isInCheckpoint %t, keys %q: received %d bytes that differ from the %d committed",
					isInCheckpoint, keys, len(actual), len(expected))
			}
		}
	}
}

// Two watches pause in each value. The test is not parallel, because it measures the heap of the process.
func TestStalledWatchesHoldNoCopyOfALargeValue(t *testing.T) {
	const valueCount, valueSize, maxGrowth = 3, 8 << 20, cacheCapacity + 6<<20
	ops := make([]kv.Op, valueCount)
	for i := range ops {
		ops[i] = kv.Op{Key: fmt.Append(nil, i), Value: make([]byte, valueSize)}
	}
	for _, isInCheckpoint := range []bool{false, true} {
		s := openStoreWithFragments(t, ops, isInCheckpoint)
		initialSize, growth := testutil.MeasureHeapSize(), 0
		var stallWatch func(number int)
		stallWatch = func(number int) {
			if number == 2*valueCount {
				growth = testutil.MeasureHeapSize() - initialSize
				return
			}
			event := readFirstEvent(t, s, kv.KeyRange(ops[number%valueCount].Key))
			requireNoError(t, event.VisitOps(t.Context(), func(op *kv.Op, parts watch.ValueParts) bool {
				requireNoError(t, parts.VisitValue(op.Value, func(part []byte) bool {
					stallWatch(number + 1)
					runtime.KeepAlive(part)
					return false
				}))
				return false
			}))
		}
		stallWatch(0)
		if growth == 0 || growth > maxGrowth {
			t.Errorf("isInCheckpoint %t: the heap grew by %d bytes, expected at most %d", isInCheckpoint, growth,
				maxGrowth)
		}
	}
}
