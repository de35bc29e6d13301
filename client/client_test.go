package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func startNode(t *testing.T) (*servicetest.Node, http.HandlerFunc) {
	node := servicetest.Start(t, servicetest.Options{})
	return node, httpapi.New(httpapi.Config{Service: node.Service, IsLoopback: true}).ServeHTTP
}

// connectClient returns an administrator's client with one endpoint for each handler.
func connectClient(t *testing.T, config client.Config, handlers ...http.HandlerFunc) *client.Client {
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.Listener.Addr().String())
	}
	config.Token = servicetest.AdminToken
	connected := requireSuccess(client.New(config))
	t.Cleanup(connected.Close)
	return connected
}

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serveInOrder uses each handler for one request, and the last for all that follow.
func serveInOrder(handlers ...http.HandlerFunc) http.HandlerFunc {
	var requestCount atomic.Int32
	return func(w http.ResponseWriter, r *http.Request) {
		handlers[min(int(requestCount.Add(1)), len(handlers))-1](w, r)
	}
}

func refuseWith(code client.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, fmt.Sprintf(`{"error":{"code":%q,"message":"injected"}}`, code), http.StatusServiceUnavailable)
	}
}

func dropResponse(handler http.HandlerFunc) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		handler(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	}
}

func blockUntilCanceled(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func TestWriteOutcomes(t *testing.T) {
	node, serve := startNode(t)
	badGateway := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }
	tests := []struct {
		name                string
		attempts            []http.HandlerFunc
		expectedCode        client.Code
		expectedCommitCount uint64
	}{
		{
			"refusals, then success",
			[]http.HandlerFunc{refuseWith(client.NoQuorum), refuseWith(client.Overloaded), serve}, "", 1,
		},
		{"lost responses apply once", []http.HandlerFunc{dropResponse(serve), dropResponse(serve), serve}, "", 1},
		{"only refusals", []http.HandlerFunc{refuseWith(client.NoQuorum)}, client.NoQuorum, 0},
		{"definitive refusal", []http.HandlerFunc{refuseWith(client.GuardFailed), serve}, client.GuardFailed, 0},
		{
			"unknown, then no quorum",
			[]http.HandlerFunc{refuseWith(client.OutcomeUnknown), refuseWith(client.NoQuorum)}, client.OutcomeUnknown,
			0,
		},
		{
			"resent by net/http, then refused", []http.HandlerFunc{dropResponse(serve), refuseWith(client.Forbidden)},
			client.OutcomeUnknown, 1,
		},
		{
			"proxy failure, then refused", []http.HandlerFunc{badGateway, refuseWith(client.GuardFailed)},
			client.OutcomeUnknown, 0,
		},
		{
			"settled by a false condition", []http.HandlerFunc{badGateway, refuseWith(client.ConditionFailed)},
			client.ConditionFailed, 0,
		},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			config := client.Config{}
			if test.expectedCode != "" {
				config.RetryTimeout = 100 * time.Millisecond
			}
			c := connectClient(t, config, serveInOrder(append([]http.HandlerFunc{serve}, test.attempts...)...))
			before := requireSuccess(c.GetStatus(t.Context())).AppliedIndex // The write reuses this connection.
			_, err := c.HoldDeadline().Put(t.Context(), test.name, []byte("x"))
			commitCount := node.Store.Head().Index - before
			if client.CodeOf(err) != test.expectedCode || commitCount != test.expectedCommitCount {
				t.Errorf("error %v after %d commits, expected code %q after %d", err, commitCount, test.expectedCode,
					test.expectedCommitCount)
			}
		})
	}
}

func TestFailoverFromHungEndpoint(t *testing.T) {
	_, serve := startNode(t)
	var hungWriteCount atomic.Int32
	c := connectClient(t, client.Config{ProbeTimeout: 300 * time.Millisecond},
		func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				hungWriteCount.Add(1)
			}
			blockUntilCanceled(w, r)
		}, refuseWith(client.NotReady), serve).HoldDeadline()
	for range 3 {
		requireSuccess(c.Put(t.Context(), "a", []byte("x")))
	}
	if hungWriteCount.Load() != 1 {
		t.Errorf("the hung endpoint got %d writes, expected 1", hungWriteCount.Load())
	}
}

// The first request of a new client's write fetches a deadline.
func TestNewClientFailsOverBeforeItsFirstWrite(t *testing.T) {
	_, serve := startNode(t)
	var hungRequestCount atomic.Int32
	c := connectClient(t, client.Config{ProbeTimeout: 300 * time.Millisecond},
		func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut || r.URL.Path == "/v1/deadline" {
				hungRequestCount.Add(1)
			}
			blockUntilCanceled(w, r)
		}, refuseWith(client.NotReady), serve)
	for range 3 {
		requireSuccess(c.Put(t.Context(), "a", []byte("x")))
	}
	if hungRequestCount.Load() != 1 {
		t.Errorf("the hung endpoint got %d requests of writes, expected 1", hungRequestCount.Load())
	}
}

func TestCanceledWriteIsUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		cancel()
		blockUntilCanceled(w, r)
	}).HoldDeadline().Delete(ctx, "a", client.WithRequestID("r1"))
	if client.CodeOf(err) != client.OutcomeUnknown || !errors.Is(err, context.Canceled) ||
		!strings.Contains(err.Error(), `"r1"`) {
		t.Errorf("error %v, expected a canceled outcome_unknown that names the request ID", err)
	}
}

func TestReadsNeverGoBackward(t *testing.T) {
	_, serveCurrent := startNode(t)
	_, serveLagging := startNode(t)
	c := connectClient(t, client.Config{}, serveInOrder(serveCurrent, refuseWith(client.NotReady), serveCurrent),
		serveLagging)
	index := requireSuccess(c.Put(t.Context(), "a", []byte("x")))
	if result, err := c.Get(t.Context(), "a",
		client.WithTimeout(time.Millisecond)); err != nil || result.Index != index {
		t.Errorf("read at index %d, %v, expected index %d", result.Index, err, index)
	}
}

func TestWatchResumesWithoutGapOrDuplicate(t *testing.T) {
	node, serve := startNode(t)
	for i := range 4 {
		node.CommitOps(blocktest.Put("a/1", fmt.Sprint(i)))
	}
	// sendPartialStream sends one whole line and part of the next.
	sendPartialStream := func(finish http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintf(w, `{"index":%s,"ops":[{"op":"delete","key":"a/1"}]}`+"\n"+`{"index":99,"ops":[`,
				r.FormValue("from_index"))
			w.(http.Flusher).Flush()
			finish(w, r)
		}
	}
	c := connectClient(t, client.Config{ProbeTimeout: 200 * time.Millisecond},
		serveInOrder(sendPartialStream(func(http.ResponseWriter, *http.Request) {}),
			sendPartialStream(blockUntilCanceled), blockUntilCanceled), serve)
	expectedIndex := uint64(2)
	for event, err := range c.Watch(t.Context(), "a/", expectedIndex) {
		if err != nil || event.Index != expectedIndex || len(event.Ops) != 1 {
			t.Fatalf("event %+v, %v, expected index %d", event, err, expectedIndex)
		}
		expectedIndex++
		if event.Index == 5 {
			break
		}
	}
}

func TestDataRoundTrip(t *testing.T) {
	node, serve := startNode(t)
	c, ctx := connectClient(t, client.Config{}, serve), t.Context()
	values := map[string][]byte{
		"a/../\xff ?#%": {0xff}, "a//": {}, "..": bytes.Repeat([]byte("é\x00"), 100_000), "b/10.0.0.0/8": []byte("x"),
	}
	for key, value := range values {
		index := requireSuccess(c.Put(ctx, key, value, client.WithTTL(time.Hour)))
		for _, item := range []client.Item{
			requireSuccess(c.Get(ctx, key)).Item, requireSuccess(c.Read(ctx, []string{key})).Items[0],
		} {
			if item.Key != key || !bytes.Equal(item.Value, value) || item.ModIndex != index || item.ExpiresAt.IsZero() {
				t.Errorf("key %q was read as %q with %d bytes at index %d, expiring at %v", key, item.Key,
					len(item.Value), item.ModIndex, item.ExpiresAt)
			}
		}
	}
	for _, page := range []client.Page{
		requireSuccess(c.MatchCIDR(ctx, "b/", netip.MustParseAddr("10.1.1.1"))),
		requireSuccess(c.MatchPrefix(ctx, "b/", "10.0.0.0/8/x")),
	} {
		if len(page.Items) != 1 || page.Items[0].Key != "b/10.0.0.0/8" {
			t.Errorf("matched %+v, expected b/10.0.0.0/8", page.Items)
		}
	}
	blocked := netip.MustParseAddr("10.1.1.1")
	if requireSuccess(c.Authorize(ctx, "b/", "", blocked)) || !requireSuccess(c.Authorize(ctx, "b/", "b/", blocked)) ||
		!requireSuccess(c.Authorize(ctx, "b/", "", netip.MustParseAddr("192.0.2.1"))) {
		t.Errorf("Authorize is wrong, expected that it denies only %v without an allow list", blocked)
	}
	if isAllowed, err := c.Authorize(ctx, "b/", "", netip.Addr{}); isAllowed ||
		client.CodeOf(err) != client.InvalidRequest {
		t.Errorf("Authorize without an address = %t, %v, expected InvalidRequest", isAllowed, err)
	}
	for item, err := range c.Scan(ctx, "", client.WithLimit(1)) {
		if err != nil || !bytes.Equal(item.Value, values[item.Key]) {
			t.Fatalf("scanned key %q with another value, %v", item.Key, err)
		}
		delete(values, item.Key)
		requireSuccess(c.Txn(ctx, client.Txn{Ops: []client.Op{{Kind: client.OpDeletePrefix}}}))
	}
	if result, err := c.Get(ctx, "a//"); len(values) > 0 || client.CodeOf(err) != client.NotFound ||
		result.Index != node.Store.Head().Index {
		t.Errorf("%d keys were not scanned; a deleted key was read at index %d with error %v", len(values),
			result.Index, err)
	}
}

func TestAdministration(t *testing.T) {
	_, serve := startNode(t)
	c, ctx := connectClient(t, client.Config{}, serveInOrder(dropResponse(serve), serve)), t.Context()
	expectCode := func(expected client.Code) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if client.CodeOf(err) != expected {
				t.Errorf("error %v, expected code %q", err, expected)
			}
		}
	}
	token, sites := client.Token{Name: "ci", WritePrefixes: []string{"a/"}},
		[]client.Site{{Name: "edge-1", Address: "edge-1.invalid:7000"}}
	expectCode("")(c.CreateToken(ctx, token))
	expectCode(client.InvalidRequest)(c.CreateToken(ctx, token))
	if first, second := requireSuccess(c.AddSites(ctx, sites)),
		requireSuccess(c.AddSites(ctx, sites)); first != second {
		t.Errorf("adding the same sites again moved the index from %d to %d", first, second)
	}
	expectCode("")(c.SetGuard(ctx, client.Guard{Prefix: "a/", NoEmptyValues: true}))
	expectCode(client.GuardFailed)(c.Put(ctx, "a/1", nil))
	expectCode("")(c.SetFreeze(ctx, client.Freeze{Prefix: ""}))
	expectCode("")(c.MarkVersioned(ctx, "a/"))
	countRecords := func() [4]int {
		return [4]int{
			len(requireSuccess(c.ListTokens(ctx))), len(requireSuccess(c.ListGuards(ctx))),
			len(requireSuccess(c.ListFreezes(ctx))), len(requireSuccess(c.ListVersioned(ctx))),
		}
	}
	before := countRecords()
	expectCode("")(c.RevokeToken(ctx, "ci"))
	expectCode(client.InvalidRequest)(c.RevokeToken(ctx, "admin"))
	expectCode("")(c.DeleteGuard(ctx, "a/"))
	expectCode(client.NotFound)(c.DeleteGuard(ctx, "a/"))
	expectCode("")(c.DeleteFreeze(ctx, ""))
	expectCode("")(c.UnmarkVersioned(ctx, "a/"))
	if after := countRecords(); before != [4]int{2, 1, 1, 1} || after != [4]int{1, 0, 0, 0} {
		t.Errorf("tokens, guards, freezes and marks numbered %v, then %v", before, after)
	}

	const latin1Prefix = "m\xfcnchen/"
	expectCode(client.InvalidRequest)(c.SetFreeze(ctx, client.Freeze{Prefix: latin1Prefix}))
	expectCode(client.InvalidRequest)(c.SetGuard(ctx, client.Guard{Prefix: latin1Prefix, NoEmptyValues: true}))
	expectCode(client.InvalidRequest)(c.MarkVersioned(ctx, latin1Prefix))
	expectCode(client.InvalidRequest)(c.Txn(ctx, client.Txn{
		Ops: []client.Op{{Kind: client.OpDelete, Key: "a"}}, Freeze: []client.Freeze{{Prefix: latin1Prefix}},
	}))
	_, createErr := c.CreateToken(ctx, client.Token{Name: "latin1", ReadPrefixes: []string{latin1Prefix}})
	expectCode(client.InvalidRequest)(0, createErr)

	expectCode(client.InvalidRequest)(c.RevokeCertificates(ctx, "edge-1", time.Now().Add(time.Hour)))
	expectCode("")(c.RevokeCertificates(ctx, "edge-1", time.Now()))
	expectCode("")(c.AddSites(ctx, sites))
	expectCode(client.InvalidRequest)(c.RetireSite(ctx, servicetest.Name))
	expectCode("")(c.RetireSite(ctx, "edge-1"))
	expectCode(client.InvalidRequest)(c.AddSites(ctx, sites))
	sites[0].RevokedBefore = time.Now().Add(time.Minute)
	expectCode(client.InvalidRequest)(c.AddSites(ctx, sites))
	if listed := requireSuccess(c.ListSites(ctx)); len(listed) != 1 || !listed[0].Retired ||
		listed[0].RevokedBefore.IsZero() {
		t.Errorf("sites are %+v, expected one that stays retired and revoked", listed)
	}
}

func TestInternalErrorOfAWriteIsAnUnknownOutcome(t *testing.T) {
	c := connectClient(t, client.Config{}, refuseWith(client.Internal)).HoldDeadline()
	if _, err := c.Put(t.Context(), "a", nil); client.CodeOf(err) != client.OutcomeUnknown {
		t.Errorf("error = %v, expected %s", err, client.OutcomeUnknown)
	}
}
