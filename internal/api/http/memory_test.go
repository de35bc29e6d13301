package http

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// observedRecorder calls observe before each write.
type observedRecorder struct {
	*httptest.ResponseRecorder
	observe func()
}

func (r observedRecorder) Write(data []byte) (int, error) {
	r.observe()
	return r.ResponseRecorder.Write(data)
}

func TestLargeResponseHoldsItsMemoryInTheBudget(t *testing.T) {
	const minSize = 4 * writeSize
	f := newFixture(t)
	f.CommitCompressed(blocktest.Put("rule/small", strings.Repeat("origin=blue;", 20)))
	ops := []kv.Op{system.Guards.Put("other/", system.Guard{Prefix: "other/", Schema: strings.Repeat(" ", minSize)})}
	for i := range 100 {
		ops = append(ops, blocktest.Put(fmt.Sprintf("long/%04000d", i), ""))
	}
	f.CommitOps(ops...)
	f.CommitCompressed(blocktest.Put("rule/large", strings.Repeat("origin=blue;", minSize/10)))
	for _, target := range []string{
		"GET /v1/kv/rule/large", "GET /v1/scan?prefix=rule/", "POST /v1/read",
		"GET /v1/match/prefix?subject=rule/large",
		"GET /v1/history?limit=10&key_limit=100", "GET /v1/keys?limit=100", "GET /v1/guards",
	} {
		method, path, _ := strings.Cut(target, " ")
		var reservedSize int64
		response := observedRecorder{httptest.NewRecorder(), func() {
			reservedSize = max(reservedSize, f.Service.Stats().ReservedBytes)
		}}
		body := strings.NewReader(`{"keys":["rule/large"]}`)
		f.handler.ServeHTTP(response, httptest.NewRequest(method, "http://localhost"+path, body))
		if response.Code != http.StatusOK || reservedSize < minSize || f.Service.Stats().ReservedBytes != 0 {
			t.Errorf("%s: status %d, and a response of %d bytes had reserved %d", target, response.Code,
				response.Body.Len(), reservedSize)
		}
	}
}

// The test is not parallel, because it counts the allocations of the process.
func TestRefusedReadCopiesNoLargeValue(t *testing.T) {
	const valueSize = 8 << 20
	f := newFixture(t)
	publish := func(text string) {
		f.CommitOps(blocktest.Put("rule/a", strings.Repeat(text, valueSize/len(text))),
			versions.BuildMarkOp([]byte("rule/")))
	}
	publish("origin=blue;")
	publish("origin=green;")
	f.CommitCompressed(blocktest.Put("sample", strings.Repeat("origin=green;", 20)))
	f.Service.Budget.Reads = budget.NewShare(budget.Tier{MaxSize: valueSize / 2, Capacity: valueSize / 2})
	for _, request := range []string{
		"GET /v1/ruleset/rollback?prefix=rule/&to=previous&changes=true",
		`POST /v1/ruleset/check {"rule_set":{"prefix":"rule/","complete":true},"ops":[]}`,
		"GET /v1/keys?prefix=rule/",
	} {
		size := testutil.MeasureAllocation(func() { f.expectResponse(admin, request, 413, "memory budget") })
		if size > valueSize/2 {
			t.Errorf("%s allocated %d bytes, expected under half of the value's %d", request, size, valueSize)
		}
	}
}

func TestRollbackPreviewReservesTheValuesThatItRestores(t *testing.T) {
	const keyCount, valueSize = 1000, 1000
	f, ops := newFixture(t), []kv.Op{versions.BuildMarkOp([]byte("rule/"))}
	for i := range keyCount {
		ops = append(ops, kv.Op{Key: fmt.Append(nil, "rule/", i), Value: make([]byte, valueSize)})
	}
	f.CommitOps(ops...)
	f.CommitOps(ops[0], kv.DeletePrefix(kv.User, []byte("rule/")))
	var reservedSize int64
	response := observedRecorder{httptest.NewRecorder(), func() { reservedSize = f.Service.Stats().ReservedBytes }}
	f.handler.ServeHTTP(response,
		httptest.NewRequest("GET", "http://localhost/v1/ruleset/rollback?prefix=rule/&to=previous", nil))
	if response.Code != http.StatusOK || reservedSize < keyCount*valueSize {
		t.Errorf("status %d with %d bytes reserved, expected 200 with %d", response.Code, reservedSize,
			keyCount*valueSize)
	}
}

func TestRefusedValueBreaksNoResponse(t *testing.T) {
	const smallCount, text = 200, "origin=blue;"
	f, keys, ops := newFixture(t), []string{}, []kv.Op{versions.BuildMarkOp([]byte("rule/"))}
	f.CommitOps(ops...)
	for i := range smallCount + 1 {
		keys = append(keys, fmt.Sprintf("rule/%03d", i))
		ops = append(ops, blocktest.Put(keys[i], strings.Repeat(text, 100)))
	}
	ops[smallCount+1].Value = []byte(strings.Repeat(text, 100_000))
	f.CommitOps(ops...)
	f.CommitCompressed(blocktest.Put("sample", strings.Repeat(text, 20)))
	// The tier has no capacity for the value, and a request whose context has ended does not wait.
	f.Service.Budget.Reads = budget.NewShare(budget.Tier{MaxSize: budget.MaxSize, Capacity: 1 << 20})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	sendRequest := func(method, target string, body []byte) (status int, page apitypes.Page) {
		response := httptest.NewRecorder()
		f.handler.ServeHTTP(response,
			httptest.NewRequestWithContext(ended, method, "http://localhost"+target, bytes.NewReader(body)))
		testutil.RequireNoError(t, json.Unmarshal(response.Body.Bytes(), &page))
		return response.Code, page
	}
	status, page := sendRequest("GET", "/v1/scan?prefix=rule/", nil)
	if status != http.StatusOK || len(page.Items) != smallCount {
		t.Fatalf("scan: status %d with %d items, expected 200 with %d", status, len(page.Items), smallCount)
	}
	for _, request := range []struct {
		method, target string
		body           []byte
	}{
		{"GET", "/v1/scan?cursor=" + page.Cursor, nil},
		{"POST", "/v1/read", apitypes.Marshal(apitypes.ReadRequest{Keys: keys})},
		{"GET", "/v1/ruleset/rollback?prefix=rule/&to=previous&changes=true", nil},
	} {
		if status, _ := sendRequest(request.method, request.target, request.body); status != 429 {
			t.Errorf("%s: status %d, expected 429", request.target, status)
		}
	}
	f.Service.Budget.Reads = budget.New(0).Reads
	if _, rest := sendRequest("GET", "/v1/scan?cursor="+page.Cursor, nil); len(rest.Items) != 1 {
		t.Errorf("the next page has %d items, expected the large one", len(rest.Items))
	}
}

// deadlineRecorder records whether the request's body has a deadline.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	hasDeadline atomic.Bool
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.hasDeadline.Store(!deadline.IsZero())
	return nil
}

func TestWaitForMemorySuspendsTheDeadlineOfTheBody(t *testing.T) {
	f, response := newFixture(t), &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	f.Service.Budget.Writes = budget.NewShare(budget.Tier{MaxSize: budget.SmallSize, Capacity: budget.SmallSize},
		budget.Tier{MaxSize: budget.MaxSize, Capacity: budget.MaxSize})
	held := budget.Reservation{Share: f.Service.Budget.Writes.GetTokenShare(f.Admin.Name())}
	testutil.RequireNoError(t, held.Resize(t.Context(), budget.MaxSize))
	// A stalled transfer gives way only to a waiter.
	defer held.AbortOnStall(&budget.ProgressClock{}, 0, func() {
		if response.hasDeadline.Load() {
			t.Error("the body has a deadline while the request waits for memory, expected none")
		}
		held.Release()
	})()
	// The body fits in the first tier, but its operations do not.
	body := `{"ops":[` + strings.Repeat(`{"op":"delete","key":"k"},`, 2000) + `{"op":"delete","key":"k"}]}`
	request := httptest.NewRequest("POST", "http://localhost/v1/txn", iotest.OneByteReader(strings.NewReader(body)))
	request.ContentLength = int64(len(body))
	request.Header.Set("Authorization", "Bearer "+admin)
	if f.handler.ServeHTTP(response, request); response.Code != http.StatusOK {
		t.Errorf("response = %d %s, expected 200", response.Code, response.Body)
	}
}
