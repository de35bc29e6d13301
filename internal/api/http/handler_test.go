package http

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

const admin = servicetest.AdminToken

type fixture struct {
	*servicetest.Node
	t       testing.TB
	handler *Handler
}

func newFixture(t testing.TB) *fixture {
	node := servicetest.Start(t, servicetest.Options{})
	return &fixture{node, t, New(Config{Service: node.Service, IsLoopback: true})}
}

// expectResponse sends "METHOD TARGET BODY" and checks the status and a substring of the body.
func (f *fixture) expectResponse(token, request string, status int, substring string) *httptest.ResponseRecorder {
	f.t.Helper()
	parts := append(strings.SplitN(request, " ", 3), "")
	sent, response := httptest.NewRequest(parts[0], "http://localhost"+parts[1], strings.NewReader(parts[2])),
		httptest.NewRecorder()
	if token != "" {
		sent.Header.Set("Authorization", "Bearer "+token)
	}
	f.handler.ServeHTTP(response, sent)
	if response.Code != status || !strings.Contains(response.Body.String(), substring) {
		f.t.Errorf("%.200s: response %d %.400s, expected %d with %s", request, response.Code, response.Body, status,
			substring)
	}
	return response
}

func TestKeysAreNeverNormalized(t *testing.T) {
	f := newFixture(t)
	paths := []string{"a//b", "a/../b", "a/b", "b", "/a", "a/", ".", "%FF%00", "a%3Fb+%25"}
	for _, path := range paths {
		f.expectResponse(admin, "PUT /v1/kv/"+path+" <"+path+">", 200, `{"index":`)
	}
	for _, path := range paths {
		f.expectResponse("", "GET /v1/kv/"+path, 200, "<"+path+">")
	}
	f.expectResponse("", "GET /v1/kv/a%2F%2Fb", 200, "<a//b>")
	f.expectResponse("", `POST /v1/read {"keys":["a?b+%","absent"],"keys_base64":["/wA="]}`, 200,
		`{"index":10,"items":[{"key":"a?b+%","value":"<a%3Fb+%25>","mod_index":10},{"key_base64":"/wA=","value":"<%FF%00>","mod_index":9}]}`)
	f.expectResponse(admin, "PUT /v1/kv/empty", 200, "")
	f.expectResponse("", "GET /v1/scan?prefix=empty", 200, `"value":""`)
	f.expectResponse(admin, "DELETE /v1/kv/empty", 200, `{"index":12}`)
	f.expectResponse("", "GET /v1/kv/empty", 404, "not_found")
	f.expectResponse("", "GET /v1/kv/empty?index=11", 200, "")
}

func TestEveryReadResponseHasFreshnessHeaders(t *testing.T) {
	f := newFixture(t)
	f.CommitOps(blocktest.Put("a", "<script>"))
	expectHeaders := func(token, request string, status int, code, staleness string) {
		t.Helper()
		header := f.expectResponse(token, request, status, code).Header()
		if header.Get(apitypes.HeaderIndex) != "2" || header.Get(apitypes.HeaderStaleness) != staleness ||
			header.Get("X-Content-Type-Options") != "nosniff" {
			t.Errorf("%s: headers %v, expected index 2, staleness %s and nosniff", request, header, staleness)
		}
	}
	f.SetStaleness(1500 * time.Microsecond)
	expectHeaders("", "GET /v1/kv/a?consistency=linearizable&min_index=2", 200, "", "2")
	expectHeaders("", "GET /v1/kv/b", 404, "not_found", "2")
	expectHeaders("", "GET /v1/scan?min_index=3&timeout=1ms", 504, "index_not_reached", "2")
	expectHeaders("", "GET /v1/watch?max_staleness=1ms", 503, "too_stale", "2")
	expectHeaders("", "POST /v1/read {", 400, "invalid_request", "2")
	expectHeaders("wrong", "GET /v1/kv/a", 401, "unauthenticated", "2")
	contentType := f.expectResponse("", "GET /v1/kv/a", 200, "").Header().Get("Content-Type")
	if contentType != "application/octet-stream" {
		t.Errorf("a value has Content-Type %s", contentType)
	}
	f.SetStaleness(servicetest.UnknownStaleness)
	expectHeaders("", "GET /v1/kv/a?max_staleness=1h", 503, "too_stale", "unknown")
	f.IsNotReady.Store(true)
	expectHeaders("", "GET /v1/scan", 503, "not_ready", "unknown")
	expectHeaders("not yet replicated", "GET /v1/kv/a", 503, "not_ready", "unknown")
	f.expectResponse("", "GET /readyz", 503, "not_ready")
	f.expectResponse("", "GET /healthz", 200, "")
	f.expectResponse("", "GET /v1/status", 200, `"ready":false`)
}

func TestInvalidRequestsApplyNothing(t *testing.T) {
	f := newFixture(t)
	for request, expected := range map[string]string{
		"GET /v1/kv/":                                        "key is empty",
		"GET /v1/kv/a?minindex=1":                            "unknown parameter",
		"GET /v1/kv/a?min_index=1&min_index=2":               "repeated",
		"GET /v1/kv/a?min_index=-1":                          "min_index is",
		"GET /v1/kv/a?timeout=3":                             "timeout is",
		"GET /v1/kv/a?consistency=strong":                    "consistency is",
		"GET /v1/scan?cursor=AAAA":                           "cursor",
		"GET /v1/scan?prefix=%zz":                            "query",
		"GET /v1/match/cidr?address=10.0.0":                  "address is",
		"PUT /v1/kv/a?ttl=0s x":                              "ttl is",
		"PUT /v1/kv/a?ttl= x":                                "ttl is",
		"DELETE /v1/freezes":                                 "prefix is missing",
		`POST /v1/freezes {}`:                                "prefix is missing",
		`POST /v1/guards {"prefix":"a","schema":"{"}`:        "schema",
		`POST /v1/members {"action":"x"}`:                    "action is",
		`POST /v1/members {"request_id":"x"}`:                "unknown object member",
		`POST /v1/members {"change_digest":1}`:               "unknown object member",
		`POST /v1/read {}`:                                   "is missing",
		`POST /v1/txn`:                                       "invalid JSON",
		`POST /v1/txn {}`:                                    "is missing",
		`POST /v1/txn {"ops":[]} {}`:                         "invalid JSON",
		`POST /v1/txn {"ops":[],"ops":[]}`:                   "duplicate",
		`POST /v1/txn {"ops":[],"condition":[]}`:             "/condition",
		`POST /v1/txn {"ops":[],"freeze":[{}]}`:              "prefix is missing",
		`POST /v1/txn {"ops":[],"conditions":[{"key":"a"}]}`: "a condition takes",
		`POST /v1/txn {"ops":[{"op":"delete_prefix"}]}`:      "ops[0]",
		`POST /v1/txn {"ops":[{"op":"put","key":"a","value":"1"},{"op":"add"}]}`:     "ops[1]",
		`POST /v1/txn {"ops":[{"op":"put","key":"a","value":1}]}`:                    "expected a string",
		`POST /v1/txn {"ops":[{"op":"put","key":"a","val":"1"}]}`:                    "unknown member",
		`POST /v1/txn {"ops":[{"op":"put","key":"a","value":"\ud800"}]}`:             "invalid JSON",
		`POST /v1/txn {"ops":[{"op":"put","key":"a","value":"","value_base64":""}]}`: "repeats",
		`POST /v1/txn {"ops":[{"op":"put","key":"","value":""}]}`:                    "ops[0]: key is empty",
	} {
		f.expectResponse(admin, request, 400, expected)
	}
	f.expectResponse(admin, "POST /v1/kv/a x", 405, "DELETE, GET, PUT")
	f.expectResponse(admin, "GET /v2/kv/a", 404, "no endpoint")
	f.expectResponse(admin, "PUT /v1/kv/"+strings.Repeat("k", kv.MaxKeySize+1), 413, "limit of 4096")
	if index, stats := f.Store.Head().Index, f.Service.Stats(); index != 1 || stats.ReservedBytes != 0 {
		t.Errorf("index %d, %d bytes reserved, expected 1 and 0", index, stats.ReservedBytes)
	}
}

func TestTransactions(t *testing.T) {
	f := newFixture(t)
	const create = `POST /v1/txn {"request_id":"r1","message":"first","conditions":[{"key":"p/1","mod_index":0}],` +
		`"ops":[{"op":"put","key":"p/0","value":""},{"op":"delete_prefix","key":"p/"},{"op":"put","key":"p/1","value":"x","ttl":"1h"},{"op":"put","key":"p/2","value":"y"}]}`
	f.expectResponse(admin, create, 200, `{"index":2}`)
	f.expectResponse(admin, create, 200, `{"index":2}`)
	f.expectResponse(admin, strings.Replace(create, `"y"`, `"z"`, 1), 400, "invalid_request")
	f.expectResponse(admin, strings.Replace(create, "r1", "r2", 1), 409, "condition_failed")
	f.expectResponse("", "GET /v1/scan", 200, `"items":[{"key":"p/1","value":"x","mod_index":2,"expires_at":"`)
	f.expectResponse("", "GET /v1/history?prefix=p/", 200, `"author":"admin","message":"first","request_id":"r1"`)

	const ifUnchanged = `POST /v1/txn {"conditions":[{"prefix":"p/","unchanged_since":2}],"ops":[{"op":"delete","key":"p/2"}]}`
	f.expectResponse(admin, "PUT /v1/kv/other x", 200, "")
	f.expectResponse(admin, ifUnchanged, 200, "")
	f.expectResponse(admin, ifUnchanged, 409, "condition_failed")

	f.expectResponse(admin,
		`POST /v1/txn {"ops":[{"op":"put","key":"p/3","value":"x"}],"freeze":[{"prefix":"p/","reason":"incident"}]}`,
		200, "")
	f.expectResponse(admin, "PUT /v1/kv/p/3 y", 422, "incident")
	f.expectResponse(admin, `POST /v1/txn {"ops":[{"op":"delete","key":"p/3"}],"override":true}`, 200, "")
	f.expectResponse("", "GET /v1/history?limit=1", 200, `"override":true`)
}

func TestReplacePrefixKeepsEqualKeys(t *testing.T) {
	f := newFixture(t)
	const replace = `POST /v1/txn {"ops":[{"op":"replace_prefix","key":"p/"},{"op":"put","key":"p/1","value":"x"}]}`
	f.expectResponse(admin, "PUT /v1/kv/p/1 x", 200, `{"index":2}`)
	f.expectResponse(admin, "PUT /v1/kv/p/2 y", 200, `{"index":3}`)
	f.expectResponse(admin, replace, 200, `{"index":4}`)
	f.expectResponse(admin, replace, 200, `{"index":4}`)
	f.expectResponse("", "GET /v1/scan", 200, `"items":[{"key":"p/1","value":"x","mod_index":2}]`)
	f.expectResponse(admin, `POST /v1/txn {"ops":[{"op":"replace_prefix"}]}`, 400, "invalid_request")
	f.expectResponse(admin, strings.Replace(replace, `{"ops"`, `{"keep_permanent":true,"ops"`, 1), 400, "combined")
}

func TestRights(t *testing.T) {
	f := newFixture(t)
	reader := f.CreateToken(apitypes.Token{Name: "reader", ReadPrefixes: []string{"a/"}})
	writer := f.CreateToken(apitypes.Token{Name: "writer", WritePrefixes: []string{"a/"}})
	for _, request := range []string{
		"GET /v1/kv/b", "GET /v1/scan?prefix=a", "GET /v1/watch", "GET /v1/history",
		`POST /v1/read {"keys":["a/1","b"]}`,
		"GET /v1/match/prefix?subject=b", "GET /v1/match/cidr?prefix=a&address=10.0.0.1",
		"GET /v1/scan?cursor=" + encodeCursor(1, 0, []byte("a/"), ""),
		"GET /v1/tokens", "PUT /v1/kv/a/1 x",
	} {
		f.expectResponse(reader, request, 403, "forbidden")
	}
	for _, request := range []string{
		"PUT /v1/kv/b x", `POST /v1/txn {"ops":[],"override":true}`,
		`POST /v1/txn {"ops":[],"freeze":[{"prefix":"a/"}]}`,
		`POST /v1/guards {"prefix":"a/"}`, "POST /v1/fleet/verify", "DELETE /v1/tokens/reader",
	} {
		f.expectResponse(writer, request, 403, "forbidden")
		f.expectResponse("", request, 401, "unauthenticated")
	}
	f.expectResponse(writer, `POST /v1/txn {"ops":[{"op":"put","key":"a/1","value":"x"}],"keep_versions":"a/"}`, 200,
		"")
	f.expectResponse(reader, "GET /v1/scan?prefix=a/", 200, "a/1")

	rebound := httptest.NewRecorder()
	f.handler.ServeHTTP(rebound, httptest.NewRequest("GET", "http://rebound.invalid:7100/v1/kv/a/1", nil))
	if rebound.Code != 403 {
		t.Errorf("a foreign Host on loopback got status %d, expected 403", rebound.Code)
	}
	f.handler = New(Config{
		Service: f.Service,
		Mounts: []Mount{
			{Pattern: "/page/*", Access: AccessStatus, Handler: http.RedirectHandler("/", http.StatusFound)},
		},
	})
	for _, request := range []string{"GET /v1/kv/a/1", "GET /v1/status", "GET /page/1"} {
		f.expectResponse("", request, 401, "unauthenticated")
	}
	f.expectResponse(reader, "GET /page/1?any=parameter", 302, "")
	f.expectResponse("", "GET /readyz", 200, "")
}

func TestScanCursorStaysAtOneIndex(t *testing.T) {
	f := newFixture(t)
	f.CommitOps(blocktest.Put("p/1", "old"), blocktest.Put("p/2", "old"), blocktest.Put("q", "old"))
	var page apitypes.Page
	err := json.Unmarshal(f.expectResponse("", "GET /v1/scan?prefix=p/&limit=1&cursor=", 200, "p/1").Body.Bytes(),
		&page)
	if err != nil {
		t.Fatal(err)
	}
	f.CommitOps(blocktest.Put("p/2", "new"), blocktest.Put("p/3", "new"))
	for _, prefix := range []string{"p/", ""} {
		f.expectResponse("", "GET /v1/scan?prefix="+prefix+"&cursor="+page.Cursor, 200,
			`{"index":2,"items":[{"key":"p/2","value":"old","mod_index":2}]}`)
	}
	f.expectResponse("", "GET /v1/scan?prefix=q&cursor="+page.Cursor, 400, "prefix")
	f.expectResponse("", "GET /v1/scan?min_index=3&cursor="+page.Cursor, 400, "contradicts")
}

func TestRefusalPrecedesTheBody(t *testing.T) {
	server := httptest.NewServer(newFixture(t).handler)
	defer server.Close()
	for token, expectedStatus := range map[string]int{admin: 413, "wrong": 401} {
		for _, sentSize := range []int{0, kv.MaxValueSize + 1} {
			connection, err := net.Dial("tcp", server.Listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			const header = "PUT /v1/kv/a HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " +
				"%s\r\nContent-Length: %d\r\n\r\n%s"
			if _, err := fmt.Fprintf(connection, header, token, kv.MaxValueSize+1, make([]byte, sentSize)); err != nil {
				t.Fatal(err)
			}
			line, err := bufio.NewReader(connection).ReadString('\n')
			connection.Close()
			if !strings.Contains(line, fmt.Sprint(expectedStatus)) {
				t.Errorf("after %d bytes: response %q, %v, expected status %d", sentSize, line, err, expectedStatus)
			}
		}
	}
}

// repeatingReader yields unit without end.
type repeatingReader struct {
	unit   string
	offset int
}

func (r *repeatingReader) Read(buffer []byte) (int, error) {
	count := copy(buffer, r.unit[r.offset:])
	r.offset = (r.offset + count) % len(r.unit)
	return count, nil
}

func TestEndlessTransactionIsRefused(t *testing.T) {
	for start, unit := range map[string]string{
		`{"message":"`:    strings.Repeat("x", 1<<16),
		`{"ops":[`:        `{"op":"delete","key":"` + strings.Repeat("x", kv.MaxKeySize+1) + `"},`,
		`{"conditions":[`: `{"key":"` + strings.Repeat("x", 1000) + `","mod_index":0},`,
	} {
		_, _, err := decodeTxn(io.MultiReader(strings.NewReader(start), &repeatingReader{unit: unit}), -1,
			acceptSize)
		if errcode.Of(err) != errcode.TooLarge {
			t.Errorf("%s...: error %v, expected too_large", start, err)
		}
	}
}

func FuzzDecodeTxn(f *testing.F) {
	f.Add(`{"request_id":"r","conditions":[{"prefix":"","unchanged_since":1}],"ops":[{"op":"put","key_base64":"/w==","value":"\n","ttl":"1s"},{"op":"delete_prefix","key":""}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		_, ops, err := decodeTxn(strings.NewReader(body), int64(len(body)), acceptSize)
		var reference struct {
			Ops []any `json:"ops"`
		}
		if errcode.Of(err) == errcode.Internal ||
			err == nil && (json.Unmarshal([]byte(body), &reference) != nil || len(reference.Ops) != len(ops)) {
			t.Fatalf("decoded %d operations, %v; encoding/json decoded %d", len(ops), err, len(reference.Ops))
		}
	})
}

func FuzzRequest(f *testing.F) {
	server := newFixture(f)
	var routes []route
	for _, candidate := range server.handler.routes {
		if !strings.HasPrefix(candidate.pattern, "/v1/fleet/") { // The fixture has no fleet.
			routes = append(routes, candidate)
			f.Add(uint8(len(routes)-1), "a", "", `{"prefix":"a"}`)
			f.Add(uint8(len(routes)-1), "a", strings.Join(candidate.parameters, "=&")+"=1",
				`{"ops":[{"op":"delete","key":"a"}]}`)
		}
	}
	f.Add(uint8(5), "", "cursor="+encodeCursor(1, 1, []byte("ab"), ""), "")
	f.Fuzz(func(t *testing.T, routeIndex uint8, wildcard, query, body string) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		chosen, response := routes[int(routeIndex)%len(routes)], httptest.NewRecorder()
		request := httptest.NewRequestWithContext(ctx, chosen.method, "/", strings.NewReader(body))
		request.URL = &url.URL{Path: strings.Replace(chosen.pattern, "*", wildcard, 1), RawQuery: query}
		request.Header.Set("Authorization", "Bearer "+admin)
		server.handler.ServeHTTP(response, request)
		if response.Code == 500 ||
			response.Header().Get("Content-Type") == typeJSON[0] && !json.Valid(response.Body.Bytes()) {
			t.Fatalf("%s %s: response %d %s", chosen.method, request.URL, response.Code, response.Body)
		}
	})
}

func BenchmarkDecodeTxn(b *testing.B) {
	ops := make([]apitypes.Op, kv.MaxTransactionOps)
	for i := range ops {
		ops[i] = apitypes.Op{
			Kind: apitypes.OpPut, Key: fmt.Sprintf("routes/host-%07d.example", i),
			Value: fmt.Appendf(nil, `{"backend":"pool-%d","weight":100}`, i),
		}
	}
	body := string(apitypes.EncodeTxn(apitypes.Txn{Ops: ops}))
	for name, decode := range map[string]func() error{
		"streaming": func() error {
			_, _, err := decodeTxn(strings.NewReader(body), int64(len(body)), acceptSize)
			return err
		},
		"encoding-json": func() error {
			var decoded struct {
				Ops []struct{ Op, Key, Value string }
			}
			return json.NewDecoder(strings.NewReader(body)).Decode(&decoded)
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			b.ReportAllocs()
			for b.Loop() {
				if err := decode(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestWaitingReadsDoNotBlockWrites(t *testing.T) {
	f := newFixture(t)
	const readCount = 32 << 20 / budget.SmallSize
	body := fmt.Sprintf("%*s", budget.SmallSize-2*elementMemory, `{"keys":["a"]}`)
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() { f.expectResponse("", "POST /v1/read?min_index=2&timeout=30s "+body, 200, `"value":"1"`) })
	}
	f.WaitUntil("the reads hold as much as small writes may", func() bool {
		return f.Service.Stats().ReservedBytes == readCount*budget.SmallSize
	})
	f.expectResponse(admin, "PUT /v1/kv/a 1", 200, "")
	reads.Wait()
}

func acceptSize(int) error { return nil }
