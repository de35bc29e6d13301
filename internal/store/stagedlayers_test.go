package store

import (
	"bytes"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

const testTenantCount, testFragmentCount, testTenantValueSize = 200, 200, 750

// tenantLog is a store whose checkpoint has passed a large transaction for many tenants. Small
// transactions share the blocks of its fragments.
type tenantLog struct {
	*Store
	// ops is every operation of the log, in order.
	ops       []kv.Op
	lastIndex uint64
}

func openTenantLog(t *testing.T) *tenantLog {
	l := &tenantLog{Store: openStore(t, Options{
		Directory: t.TempDir(), Retention: 100 * 365 * 24 * time.Hour, layout: smallLayout,
	})}
	chain, reference := blocktest.NewChain(), block.StagedReference{ID: 1, FragmentCount: testFragmentCount}
	var staged []kv.Op
	var pending []byte
	for number := range testFragmentCount {
		fragment := block.Fragment{StagingID: reference.ID, PartialValue: fmt.Appendf(nil, "part %d", number)}
		for tenant := range testTenantCount {
			op := kv.Op{Key: fmt.Appendf(nil, "%03d/%d", tenant, number*37%50)}
			switch {
			case tenant > 0 && number%10 == 0:
				op = kv.DeletePrefix(kv.User, op.Key)
			case tenant > 0 && number%10 == 1:
				op.Kind = kv.Delete
			case number%10 != 2:
				op.Value = bytes.Repeat([]byte{byte(tenant + number)}, testTenantValueSize)
			}
			fragment.Ops = append(fragment.Ops, op)
		}
		if number == testFragmentCount-1 {
			fragment.PartialValue = nil
		}
		var assembled []kv.Op
		assembled, pending = fragment.Assemble(pending)
		staged, reference.Hash = append(staged, assembled...), fragment.ExtendHash(reference.Hash)
		small := []kv.Op{blocktest.Put(fmt.Sprintf("%03d/small", number), "1")}
		if number%100 == 99 {
			small = []kv.Op{kv.DeletePrefix(kv.User, []byte("05"))}
		}
		l.ops = append(l.ops, small...)
		requireNoError(t, l.Apply(chain.SealBody(&block.Body{
			Fragments: []block.Fragment{fragment}, Transactions: []block.Transaction{{Modifies: true, Ops: small}},
		})))
	}
	unstaged := blocktest.Put("007/1", "unstaged")
	requireNoError(t, l.Apply(chain.SealBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Staged: &reference, Ops: []kv.Op{unstaged}}},
		Checkpoint:   true,
	})))
	l.ops, l.lastIndex = append(append(l.ops, staged...), unstaged), chain.Head.Index
	writePendingCheckpoint(t, l.Store)
	return l
}

// checkWatch compares the operations that a watch of prefix receives with those of the log.
func (l *tenantLog) checkWatch(t *testing.T, prefix string) {
	keys := kv.PrefixRange([]byte(prefix))
	watcher, err := l.Watch(WatchOptions{Range: keys, ToIndex: l.lastIndex})
	if err != nil {
		t.Error(err)
		return
	}
	defer watcher.Close()
	var actual, expected []byte
	for _, op := range watch.SelectOps(l.ops, keys) {
		if op.Kind == kv.DeleteRange {
			clipped := keys.Intersect(op.Range())
			op.Key, op.End = clipped.Start, clipped.End
		}
		expected = kv.AppendOp(expected, &op)
	}
	for progressIndex := uint64(0); progressIndex < l.lastIndex && err == nil; {
		var events []watch.Event
		events, progressIndex, err = watcher.Next(t.Context())
		for i := 0; i < len(events) && err == nil; i++ {
			err = visitJoinedOps(t.Context(), &events[i], func(op *kv.Op) bool {
				actual = kv.AppendOp(actual, op)
				return true
			})
		}
	}
	if err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the watch of %q received %d bytes of operations and error %v, expected the %d bytes of the log",
			prefix, len(actual), err, len(expected))
	}
}

func TestNarrowWatchesBehindACheckpointShareTheirReads(t *testing.T) {
	l := openTenantLog(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for tenant := range testTenantCount {
		l.checkWatch(t, fmt.Sprintf("%03d/", tenant))
	}
	runtime.ReadMemStats(&after)
	// A watch that read the whole transaction even once would take the total over testTenantCount times its size.
	const limit = testTenantCount / 3 * (testTenantCount * testFragmentCount * testTenantValueSize)
	if size := after.TotalAlloc - before.TotalAlloc; size > limit {
		t.Errorf("%d watches allocated %d bytes, expected at most %d", testTenantCount, size, limit)
	}
}

func TestWatchesOfAnyWidthBehindACheckpointReceiveTheirOperations(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		l := openTenantLog(t)
		var writeCount atomic.Int64
		l.disk.beforeWrite = func() error {
			if writeCount.Add(1) > 10 && isDiskFull {
				return syscall.ENOSPC
			}
			return nil
		}
		var watches sync.WaitGroup
		for _, prefix := range []string{"", "0", "00", "05", "000/", "007/", "007/1", "199/", "absent"} {
			watches.Go(func() { l.checkWatch(t, prefix) })
		}
		watches.Wait()
		if isDiskFull {
			requireEqual(t, "writes of the one failed build", writeCount.Load(), 11)
		}
		requireNoError(t, l.Acquire().Err())
		l.history.expireViews(time.Now().Add(time.Hour))
		requireEqual(t, "entries after their expiry", len(l.history.stagedLayers.entries), 0)
	}
}

func TestLayersInUseCountTowardTheSizeLimit(t *testing.T) {
	t.Parallel()
	cache := stagedLayerCache{buildSlot: make(chan struct{}, 1)}
	acquireLayer := func(index uint64) (entry *stagedLayerEntry, isBuilt bool) {
		for range maxUnsharedReadCount {
			cache.unpinEntry(cache.pinEntry(transactionID{index: index}, true))
		}
		entry = cache.pinEntry(transactionID{index: index}, true)
		return entry, nil != cache.acquireLayer(t.Context(), entry, func() (*stagedLayer, error) {
			return &stagedLayer{memorySize: maxRebuiltMemorySize * 2 / 3}, nil
		})
	}
	first, _ := acquireLayer(1)
	_, isBuilt := acquireLayer(2)
	requireEqual(t, "whether a layer is built within the limit", isBuilt, true)
	cache.expireLayers(time.Now().Add(time.Hour))
	_, isBuilt = acquireLayer(3)
	requireEqual(t, "whether a layer is built beyond the limit", isBuilt, false)
	cache.unpinEntry(first)
	_, isBuilt = acquireLayer(3)
	requireEqual(t, "whether a layer is built after a release", isBuilt, true)
	requireEqual(t, "entry count", len(cache.entries), 2)
}

func TestWatchOfARebuiltLayerKeepsNoStreamedState(t *testing.T) {
	l := openTenantLog(t)
	for range maxUnsharedReadCount + 1 {
		l.checkWatch(t, "199/")
	}
	watcher, err := l.Watch(WatchOptions{Range: kv.PrefixRange([]byte("199/")), FromIndex: l.lastIndex})
	requireNoError(t, err)
	defer watcher.Close()
	events, _, err := watcher.Next(t.Context())
	requireNoError(t, err)
	requireNoError(t, events[0].VisitOps(WithStream(t.Context(), &fakeStream{}), func(*kv.Op, watch.ValueParts) bool {
		l.history.expireViews(time.Now().Add(time.Hour))
		requireEqual(t, "pinned entry count", len(l.history.stagedLayers.entries), 1)
		requireEqual(t, "streamed state count", len(l.streams.states), 0)
		return false
	}))
}
