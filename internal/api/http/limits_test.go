package http

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// joinFormatted joins count results of format for the numbers from 0 on.
func joinFormatted(format string, count int) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(parts, ",")
}

func TestBodyOfTinyElementsIsRefusedBeforeItIsDecoded(t *testing.T) {
	f, members := newFixture(t), "{"+joinFormatted(`"%x":0`, 350_000)+"}"
	for request, status := range map[string]int{
		`POST /v1/read {"keys_base64":[` + strings.Repeat(`"",`, 1_398_000) + `""]}`:     413,
		`POST /v1/sites {"items":[` + strings.Repeat(`{},`, 1_398_000) + `{}]}`:          413,
		`POST /v1/read {"keys":` + members + `}`:                                         413,
		`POST /v1/txn {"ops":[],"freeze":[` + strings.Repeat(`0,`, 2<<20) + `0]}`:        400,
		`POST /v1/txn {"ops":[{"op":"put","other":` + members + `}]}`:                    400,
		`POST /v1/txn {"ops":[{"op":"put","key":` + members + `}]}`:                      400,
		`POST /v1/txn {"ops":[],"conditions":[{"key":"k","mod_index":` + members + `}]}`: 400,
	} {
		size := testutil.MeasureAllocation(func() { f.expectResponse(admin, request, status, "") })
		if size > 3*len(request) {
			t.Errorf("%.50s...: %d bytes were allocated for a body of %d", request, size, len(request))
		}
	}
	f.expectResponse(admin, `POST /v1/read {"keys":[`+joinFormatted(`"%d"`, maxElementCount)+`]}`, 200, "")
	f.expectResponse(admin, `POST /v1/read {"keys":[`+joinFormatted(`"%d"`, maxElementCount+1)+`]}`, 413, "key count")
}

func TestNullIsNeverTheEmptyPrefix(t *testing.T) {
	f := newFixture(t)
	for _, request := range []string{
		`POST /v1/tokens {"name":"a","write_prefixes":[null]}`,
		`POST /v1/tokens {"name":"a","read_prefixes":["a/",null]}`,
		`POST /v1/guards {"prefix":null}`,
		`POST /v1/freezes {"prefix":null}`,
		`POST /v1/versioned {"prefix":null}`,
		`POST /v1/txn {"ops":[{"op":"delete_prefix","key":null}]}`,
		`POST /v1/txn {"ops":[{"op":"replace_prefix","key_base64":null}]}`,
		`POST /v1/txn {"ops":[{"op":"delete_range","key":"a","end":null}]}`,
		`POST /v1/txn {"ops":[{"op":"delete_range","key":"a","end":""}]}`,
		`POST /v1/txn {"ops":[],"conditions":[{"prefix":null,"unchanged_since":1}]}`,
		`POST /v1/txn {"ops":[],"freeze":[{"prefix":null}]}`,
		`POST /v1/txn {"ops":[],"freeze":[null]}`,
		`POST /v1/txn {"ops":[],"rule_set":{"prefix":null,"complete":true}}`,
	} {
		f.expectResponse(admin, request, 400, "invalid_request")
	}
	f.expectResponse(admin, `POST /v1/txn {"ops":[],"conditions":null,"freeze":null,"keep_versions":null}`, 200,
		`{"index":1}`)
	f.expectResponse(admin, `POST /v1/tokens {"name":"a","read_prefixes":[""],"write_prefixes":null}`, 200, "")
}

func TestTransactionHoldsItsLimitOfConditions(t *testing.T) {
	f := newFixture(t)
	f.CommitOps(blocktest.Put("p/1", ""))
	expectResponse := func(format string, count, status int, substring string) {
		t.Helper()
		f.expectResponse(admin, `POST /v1/txn {"conditions":[`+joinFormatted(format, count)+
			`],"ops":[{"op":"put","key":"k","value":""}]}`, status, substring)
	}
	expectResponse(`{"prefix":"p%d/","unchanged_since":2}`, txn.MaxConditions, 200, "")
	expectResponse(`{"prefix":"p%d/","unchanged_since":2}`, txn.MaxConditions+1, 413, "limit of 10000")
	expectResponse(`{"key":"%01024d","mod_index":0}`, txn.MaxConditions, 200, "")
	expectResponse(`{"prefix":"p/","unchanged_since":1%d}`, 100, 413, "conditions cover")
	expectResponse(`{"prefix":"%05000d","unchanged_since":2}`, 1, 413, "limit of 4096")
}

func TestForbiddenKeyPrecedesALargeResponse(t *testing.T) {
	f := newFixture(t)
	f.CommitOps(blocktest.Put("a/1", strings.Repeat("v", 2*writeSize)))
	reader := f.CreateToken(apitypes.Token{Name: "reader", ReadPrefixes: []string{"a/"}})
	f.expectResponse(reader, `POST /v1/read {"keys":["a/1","b"]}`, 403, "forbidden")
}

func TestWaitingReadHoldsNoLargeBodyAndEndsWithItsToken(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		reader := f.CreateToken(apitypes.Token{Name: "reader", ReadPrefixes: []string{"a/"}})
		var reads sync.WaitGroup
		for path, body := range map[string]string{
			"read": `{"keys":["a/1"]}`, "ruleset/check": `{"rule_set":{"prefix":"a/"},"ops":[]}`,
		} {
			request := fmt.Sprintf("POST /v1/%s?min_index=1000&timeout=1h %*s", path, 2*budget.SmallSize, body)
			reads.Go(func() { f.expectResponse(reader, request, 401, "revoked") })
		}
		synctest.Wait()
		if size := f.Service.Stats().ReservedBytes; size != 0 {
			t.Errorf("the waiting reads hold %d bytes, expected none", size)
		}
		f.expectResponse(admin, "DELETE /v1/tokens/reader", 200, "")
		revocationTime := time.Now()
		if reads.Wait(); time.Since(revocationTime) > time.Second {
			t.Errorf("the reads ended %v after the revocation", time.Since(revocationTime))
		}
	})
}

func TestSlowUploadsLeaveRoomForOtherTokens(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		importer := f.CreateToken(apitypes.Token{Name: "importer", WritePrefixes: []string{"geo/"}})
		ctx, cancel := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		for range 6 {
			body, _ := io.Pipe()
			context.AfterFunc(ctx, func() { body.Close() })
			request := httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/kv/geo/1", body)
			request.ContentLength = kv.MaxValueSize
			request.Header.Set("Authorization", "Bearer "+importer)
			uploads.Go(func() { f.handler.ServeHTTP(httptest.NewRecorder(), request) })
		}
		synctest.Wait()
		startTime := time.Now()
		f.expectResponse(admin, `POST /v1/txn {"ops":[`+joinFormatted(`{"op":"put","key":"%d","value":""}`, 300)+`]}`, 200, "")
		if duration := time.Since(startTime); duration > time.Second {
			t.Errorf("another token's transaction took %v", duration)
		}
		cancel()
		uploads.Wait()
	})
}

func TestUnsentBodyEndsTheConnection(t *testing.T) {
	for _, target := range []string{"GET /healthz", "GET /v1/watch", "DELETE /v1/kv/a", "POST /v1/fleet/verify"} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f, listener := newFixture(t), newPipeListener()
			server := &http.Server{Handler: f.handler}
			go func() { _ = server.Serve(listener) }() // It fails only when it is closed.
			defer server.Close()
			connection := listener.dialConnection()
			defer connection.Close()
			testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(2*bodyProgressTimeout)))
			_, err := fmt.Fprintf(connection,
				"%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 1\r\n\r\n",
				target, admin)
			testutil.RequireNoError(t, err)
			response, err := io.ReadAll(bufio.NewReader(connection))
			if err != nil || !strings.Contains(string(response), "arrives too slowly") {
				t.Errorf("%s: response %q and error %v, expected a refusal and the end", target, response, err)
			}
		})
	}
}
