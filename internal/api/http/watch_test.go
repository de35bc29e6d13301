package http

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// watchLine holds the members of a watch's line that the tests check.
type watchLine struct {
	Index    uint64
	Progress bool
	Ops      []struct{ Key, End string }
	// text is the whole line.
	text []byte
}

// openWatch returns a function that reads the next line of a watch.
func (f *fixture) openWatch(query string) (readLine func() watchLine) {
	server := httptest.NewServer(f.handler)
	f.t.Cleanup(server.Close)
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, server.URL+"/v1/watch?"+query, nil)
	testutil.RequireNoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+servicetest.AdminToken)
	response, err := testutil.HTTPClient.Do(request)
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	lines := bufio.NewReader(response.Body)
	return func() (line watchLine) {
		text, err := lines.ReadBytes('\n')
		testutil.RequireNoError(f.t, err)
		testutil.RequireNoError(f.t, json.Unmarshal(text, &line))
		line.text = text
		return line
	}
}

func TestWatchAtALaggingNodeNeverMovesTheClientBack(t *testing.T) {
	t.Parallel()
	for _, isProgressOnly := range []bool{false, true} {
		f := newFixture(t)
		fromIndex := f.CommitOps(blocktest.Put("a", "")) + 4
		readLine := f.openWatch(fmt.Sprintf("from_index=%d&progress_only=%t", fromIndex, isProgressOnly))
		line := readLine()
		for f.Store.Head().Index < fromIndex {
			f.CommitOps(blocktest.Put("a", ""))
		}
		for line.Index == fromIndex-1 && line.Progress {
			line = readLine()
		}
		if line.Index != fromIndex || line.Progress != isProgressOnly {
			t.Errorf("line with progress_only=%t is %+v, expected index %d", isProgressOnly, line, fromIndex)
		}
	}
}

// stalledWriter stops at the first write of operations, until ctx ends.
type stalledWriter struct {
	*httptest.ResponseRecorder
	ctx          context.Context
	stalledCount *atomic.Int32
}

func (w stalledWriter) Write(data []byte) (int, error) {
	if len(data) < minimalWriteSize {
		return len(data), nil
	}
	w.stalledCount.Add(1)
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func TestStalledWatchersNeitherDelayOthersNorHoldTheTransaction(t *testing.T) {
	const stalledCount, keyCount, valueSize = 40, 40_000, 100
	f := newFixture(t)
	ops := make([]kv.Op, keyCount)
	for i := range ops {
		ops[i] = blocktest.Put(fmt.Sprint("block/", i), strings.Repeat("v", valueSize))
	}
	query, heapSize := fmt.Sprint("from_index=", f.CommitOps(ops...)), testutil.MeasureHeapSize()

	var count atomic.Int32
	var watchers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer watchers.Wait()
	defer cancel()
	for range stalledCount {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/watch?"+query, nil)
		watchers.Go(func() { f.handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), ctx, &count}, request) })
	}
	f.WaitUntil("a watcher stalls", func() bool { return count.Load() > 0 })
	// A watch that waits for anything sends a progress line first.
	if line := f.openWatch(query)(); len(line.Ops) != keyCount {
		t.Errorf("first line has %d operations, expected %d", len(line.Ops), keyCount)
	}
	f.WaitUntil("every watcher stalls", func() bool { return count.Load() == stalledCount })
	if growth, limit := testutil.MeasureHeapSize()-heapSize, stalledCount<<20; growth > limit {
		t.Errorf("the heap grew by %d bytes, expected at most %d", growth, limit)
	}
}

func TestDeletedRangeNamesNoKeyOutsideThePrefix(t *testing.T) {
	f := newFixture(t)
	index := f.CommitOps(blocktest.Put("tenants/beta/route", "")) + 1
	f.CommitOps(kv.Op{Kind: kv.DeleteRange, Key: []byte("tenants/acme/secret"), End: []byte("tenants/zenith/secret")})
	line := f.openWatch(fmt.Sprintf("prefix=tenants/beta/&from_index=%d", index))()
	if actual, expected := fmt.Sprint(line.Ops), "[{tenants/beta/ }]"; actual != expected {
		t.Errorf("operations = %s, expected %s", actual, expected)
	}
	history := f.expectResponse(admin, "GET /v1/history?prefix=tenants/beta/", 200, `"is_prefix":true`).Body
	if bytes.Contains(history.Bytes(), []byte("secret")) {
		t.Errorf("history %s names a key outside its prefix", history)
	}
}

// The test is not parallel, because it measures the heap of the process.
func TestWatchesOfDifferentLargeValuesDoNotEachHoldTheirValue(t *testing.T) {
	const valueCount, valueSize = 8, kv.MaxValueSize
	f := newFixture(t)
	indexes := make([]uint64, valueCount)
	for i := range indexes {
		indexes[i] = f.CommitOps(blocktest.Put("feed", strings.Repeat(fmt.Sprint(i), valueSize)))
	}
	var count atomic.Int32
	var watchers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer watchers.Wait()
	defer cancel()
	heapSize := testutil.MeasureHeapSize()
	for _, index := range indexes {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet,
			fmt.Sprint("http://localhost/v1/watch?from_index=", index), nil)
		watchers.Go(func() { f.handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), ctx, &count}, request) })
	}
	f.WaitUntil("every watcher stalls", func() bool { return count.Load() == valueCount })
	if growth, limit := testutil.MeasureHeapSize()-heapSize, 2*valueSize; growth > limit {
		t.Errorf("the heap grew by %d bytes, expected at most %d", growth, limit)
	}
}

func TestWatchSendsValuesThatSpanFragments(t *testing.T) {
	f, text := newFixture(t), strings.Repeat("€\"😀a", 100_000)
	index := f.CommitOps(blocktest.Put("a", text), blocktest.Put("b", text+"\xff"), blocktest.Put("c", "small"))
	var line struct {
		Ops []struct {
			Value  string
			Binary []byte `json:"value_base64"`
		}
	}
	testutil.RequireNoError(t, json.Unmarshal(f.openWatch(fmt.Sprint("from_index=", index))().text, &line))
	ops := line.Ops
	if len(ops) != 3 || ops[0].Value != text || string(ops[1].Binary) != text+"\xff" || ops[2].Value != "small" {
		t.Errorf("received %d operations, expected the three values as they were put", len(ops))
	}
}

// measureStalledWatches returns the growth of the heap with watchCount watches that stall in one value.
// Its callers must not be parallel.
func measureStalledWatches(t *testing.T, f *fixture, watchCount int32) (growth int) {
	query := fmt.Sprint("from_index=", f.CommitOps(blocktest.Put("key", strings.Repeat("v", writeSize))))
	var count atomic.Int32 // It counts the watches that have stalled or ended.
	var watchers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer watchers.Wait()
	defer cancel()
	runtime.GC() // Pooled buffers of earlier tests survive one collection.
	heapSize := testutil.MeasureHeapSize()
	for range watchCount {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/watch?"+query, nil)
		watchers.Go(func() {
			f.handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), ctx, &count}, request)
			count.Add(1)
		})
	}
	f.WaitUntil("every watcher stalls or ends", func() bool { return count.Load() >= watchCount })
	return testutil.MeasureHeapSize() - heapSize
}

func TestManyStalledWatchesHoldSmallBuffers(t *testing.T) {
	const watchCount, maxSize = 2000, 64 << 10
	if size := measureStalledWatches(t, newFixture(t), watchCount) / watchCount; size > maxSize {
		t.Errorf("the heap grew by %d bytes for each watch, expected at most %d", size, maxSize)
	}
}

func TestStalledWatchesStayWithinTheMemoryBudget(t *testing.T) {
	const watchCount, budgetSize = 2000, 8 << 20
	f := newFixture(t)
	f.Service.Budget.Reads = budget.NewShare(budget.Tier{MaxSize: budgetSize, Capacity: budgetSize})
	if growth := measureStalledWatches(t, f, watchCount); growth > 3*budgetSize {
		t.Errorf("the heap grew by %d bytes, expected at most %d", growth, 3*budgetSize)
	}
}

func TestWatchGetsProgressInPlaceOfDeletionsOfAbsentKeys(t *testing.T) {
	f := newFixture(t)
	readLine := f.openWatch("prefix=block/")
	readLine()
	f.StartRollout("block/", blocktest.Put("block/canary", "1"))
	f.CommitOps(kv.Op{Kind: kv.Delete, Key: []byte("block/canary")})
	f.CommitOps(kv.Op{Kind: kv.Delete, Key: []byte("block/absent")}, blocktest.Put("large", strings.Repeat("x", 2<<20)))
	index := f.CommitOps(blocktest.Put("block/last", "1"))
	for line := readLine(); line.Index < index; line = readLine() {
		if !line.Progress {
			t.Errorf("the watch gets %s, expected only progress", line.text)
		}
	}
}
