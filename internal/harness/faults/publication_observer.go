package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
)

// editedKeyCount keys of a version, and as many others, may get conflicting writes.
const editedKeyCount = 500

// formatEditedKey returns a key that every version has if isInVersion, and that none has otherwise.
func formatEditedKey(offset int, isInVersion bool) string {
	key := formatPublishedKey(100*keyShift + 1 + offset*26)
	if !isInVersion {
		key += "-added"
	}
	return key
}

// versionObserver reads and watches publishedPrefix beside a scenario. Each answer must be one whole version,
// and the same one at each index. It is safe for concurrent use.
type versionObserver struct {
	// edited holds the keys that it ignores. It never changes.
	edited map[string]bool

	mutex          sync.Mutex
	versionByIndex map[uint64]int
	eventCount     int
	failures       []string
}

// startVersionObserver requires that every one of servers has a version.
func (r *run) startVersionObserver(
	servers []*node, watched *node, edited map[string]bool,
) (o *versionObserver, stop func()) {
	o = &versionObserver{edited: edited, versionByIndex: map[uint64]int{}}
	ctx, cancel := context.WithCancel(r.ctx)
	var group sync.WaitGroup
	for _, n := range servers {
		group.Go(func() { o.sampleKeys(ctx, n) })
	}
	// Decoding a whole version costs this process more than the nodes, so only one server is watched.
	group.Go(func() { o.watchVersions(ctx, watched) })
	return o, func() {
		cancel()
		group.Wait()
		r.logEvent("saw whole versions at %d indexes, and in %d watch events", len(o.versionByIndex), o.eventCount)
		if len(o.versionByIndex) == 0 || o.eventCount == 0 {
			r.reportFailure("no read or no watch of %s has seen a version", publishedPrefix)
		}
		for _, failure := range o.failures[:min(len(o.failures), 10)] {
			r.reportFailure("%s", failure)
		}
	}
}

// checkItems returns the version that n has served at index, or -1. See findVersion for numbers.
func (o *versionObserver) checkItems(n *node, index uint64, items []checker.Item, numbers []int) int {
	version, err := findVersion(items, numbers, o.edited)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if other, isKnown := o.versionByIndex[index]; err == nil && isKnown && other != version {
		err = fmt.Errorf("it has version %d, and another answer had version %d", version, other)
	}
	if err != nil {
		o.failures = append(o.failures, fmt.Sprintf("%s at index %d: %v", n, index, err))
		return -1
	}
	o.versionByIndex[index] = version
	return version
}

// readVersion returns the version of the sampled keys at n, or -1.
func (o *versionObserver) readVersion(ctx context.Context, n *node) int {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var query checker.Query
	numbers := listSampledNumbers()
	for _, number := range numbers {
		query.Keys = append(query.Keys, formatPublishedKey(number))
	}
	answer, err := n.http.Read(ctx, query)
	if err != nil {
		return -1 // Any read may fail during a fault. The workload checks availability.
	}
	return o.checkItems(n, answer.Index, answer.Items, numbers)
}

func (o *versionObserver) sampleKeys(ctx context.Context, n *node) {
	for syncutil.Sleep(ctx, pollInterval) {
		o.readVersion(ctx, n)
	}
}

// watchVersions requires each event to have all puts of a version, or none.
func (o *versionObserver) watchVersions(ctx context.Context, n *node) {
	for ; ctx.Err() == nil; syncutil.Sleep(ctx, 10*time.Millisecond) {
		var position appliedPosition
		if !exchangeJSON(ctx, n, http.MethodGet, "/v1/status", &position) {
			continue
		}
		// After an error it starts again from the present, which may skip a version.
		_ = n.http.Watch(ctx, publishedPrefix, position.AppliedIndex+1, func(index uint64, ops []checker.Op) {
			var items []checker.Item
			for _, op := range ops {
				if op.Value != "" && !strings.HasPrefix(op.Value, editMarker) {
					items = append(items, checker.Item{Key: op.Key, Value: op.Value})
				}
			}
			if len(items) > 0 {
				slices.SortFunc(items, func(a, b checker.Item) int { return strings.Compare(a.Key, b.Key) })
				o.checkItems(n, index, items, nil)
				o.mutex.Lock()
				defer o.mutex.Unlock()
				o.eventCount++
			}
		})
	}
}
