package overlay_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// countChanges returns the number of operations that site sees at each index after firstIndex that has any.
func (n *testNode) countChanges(site string, firstIndex uint64) map[uint64]int {
	ctx, lastIndex, counts := n.t.Context(), n.chain.Head.Index, map[uint64]int{}
	watcher, err := n.store.Watch(store.WatchOptions{FromIndex: firstIndex + 1, Site: overlay.Site{Name: site}})
	testutil.RequireNoError(n.t, err)
	defer watcher.Close()
	for progress := firstIndex; progress < lastIndex; {
		var events []watch.Event
		events, progress, err = watcher.Next(ctx)
		testutil.RequireNoError(n.t, err)
		for i := range events {
			counts[events[i].Index] = 0
			testutil.RequireNoError(n.t, events[i].VisitOps(ctx, func(*kv.Op, watch.ValueParts) bool {
				counts[events[i].Index]++
				return true
			}))
		}
	}
	return counts
}

// These transactions have layers of their own, and too many operations for a watcher to sort.
func TestLargeTransactionsReachEachSiteWithItsOwnChanges(t *testing.T) {
	t.Parallel()
	const keyCount = 18_000
	n := startNode(t)
	// buildVersion deletes one key in ten, unless it is the first version.
	buildVersion := func(prefix string, version int) (ops []kv.Op) {
		for i := range keyCount {
			op := blocktest.Put(fmt.Sprintf("%s%05d", prefix, i), fmt.Sprint(version))
			if version > 0 && i%10 == 0 {
				op = kv.Op{Kind: kv.Delete, Key: op.Key}
			}
			ops = append(ops, op)
		}
		return ops
	}
	record := system.Overlay{
		ID: 1, Kind: system.OverlayRollout, State: system.OverlayActive, Prefix: []byte("a/"),
		Selectors: []system.Selector{"site=fra"},
	}
	n.commitStaged(buildVersion("a/", 0))
	first, next := n.chain.Head.Index, buildVersion("a/", 1)
	ops := []kv.Op{record.BuildPutOp()}
	for i := range next {
		ops = append(ops, record.ID.BuildEntryOp(&next[i]))
	}
	n.commitStaged(ops)
	n.commitStaged(buildVersion("b/", 0))
	// An import replaces one staged key at every site.
	n.commitStaged(append(buildVersion("b/", 1), blocktest.Put("a/00001", "fix"),
		record.ID.BuildEntryDeletion([]byte("a/00001"))))
	record.State = system.OverlayFinished
	n.commitOps(record.BuildPutOp())
	record.State = system.OverlayApplied
	n.commitStaged(append(append(next[2:], next[0]), record.BuildPutOp()))

	for range 2 { // The second pass rebuilds the states from the log.
		for site, expected := range map[string]map[uint64]int{
			"fra": {first + 1: keyCount, first + 2: keyCount, first + 3: keyCount + 1},
			"sin": {first + 2: keyCount, first + 3: keyCount + 1, first + 4: keyCount - 1},
			"":    {first + 2: keyCount, first + 3: keyCount + 1, first + 5: keyCount - 1},
		} {
			if actual := n.countChanges(site, first); !maps.Equal(actual, expected) {
				t.Errorf("site %q has the operation counts %v, expected %v", site, actual, expected)
			}
		}
		n.writeCheckpoint()
	}
}

// A damaged entry finds nothing. Falling through to the base would serve the version that the site has left.
func TestDamagedEntriesFailTheRead(t *testing.T) {
	t.Parallel()
	key := []byte("a/1")
	for name, use := range map[string]func(read *service.Read) error{
		"get": func(read *service.Read) error {
			_, _, _, err := read.Get(key)
			return err
		},
		"scan": func(read *service.Read) error {
			return read.Scan(kv.Range{}, func(item kv.Item) bool {
				t.Errorf("the scan has visited %s=%s", item.Key, item.Value)
				return true
			})
		},
	} {
		n, id := startNode(t).enrolSites(), system.OverlayID(1)
		record := system.Overlay{ID: id, Kind: system.OverlayRollout, State: system.OverlayFinished}
		n.commitOps(blocktest.Put("a/1", "old"), record.BuildPutOp(), id.BuildEntryOp(new(blocktest.Put("a/1", "new"))))
		n.writeCheckpoint()
		read := n.openRead("fra", 0)
		paths, _ := filepath.Glob(n.directory + "/generation-*/chunks/*.chunk")
		for _, path := range paths {
			if content, _ := os.ReadFile(path); bytes.Contains(content, id.BuildEntryKey(key)) {
				testutil.RequireNoError(t, os.Truncate(path, 0))
			}
		}
		if err := use(&read); errcode.Of(err) != errcode.NotReady {
			t.Errorf("%s = %v, expected not_ready", name, err)
		}
	}
}
