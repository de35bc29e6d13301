package etcd

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// gatewayExchanges run in order, as the administrator. "YQ==" is "a".
var gatewayExchanges = []struct {
	path, body string
	statusCode int
	text       string
}{
	{
		"/v3/auth/authenticate", `{"name":"any","password":"` + servicetest.AdminToken + `"}`, 200,
		`"token":"` + servicetest.AdminToken,
	},
	{"/v3/kv/put", `{"key":"YQ==","value":"MQ==","unknown":1}`, 200, `"revision":"2"`},
	{
		"/v3/kv/range", `{"key":"YQ==","range_end":"Yg==","sort_order":2,"limit":"1"}`, 200,
		`"mod_revision":"2","version":"1","value":"MQ=="}],"count":"1"}`,
	},
	{
		"/v3beta/kv/txn",
		`{"compare":[{"key":"YQ==","target":"CREATE","createRevision":2}],"success":[{"requestPut":{"key":"YQ=="}}]}`,
		200, `"succeeded":true`,
	},
	{
		"/v3/kv/txn",
		`{"success":[{"request_txn":{"success":[{"request_put":{"key":"YQ==","ignore_value":true}},{"request_range":{"key":"YQ=="}}]}}]}`, 200, `"version":"3"`,
	},
	{"/v3/kv/rangestream", `{"key":"YQ=="}`, 200, `{"result":{"range_response":`},
	{"/v3/kv/deleterange", `{"key":"YQ==","prev_kv":true}`, 200, `"deleted":"1"`},
	{"/v3/maintenance/status", ``, 200, `"version":"3.7.0"`},
	{"/v3/auth/status", ``, 200, `"enabled":true`},
	{"/v3/maintenance/alarm", `{}`, 200, `"header"`},
	{"/v3/cluster/member/list", `{}`, 200, `"clientURLs":["http://localhost:2379"]`},
	{"/v3/kv/compaction", `{"revision":2}`, 501, "--log-retention"},
	{"/v3/kv/put", `{"key":"YQ==","lease":-7}`, 404, "requested lease not found"},
	{"/v3/lease/grant", `{"TTL":500,"ID":-7}`, 200, `"ID":"-7","TTL":"500"`},
	{"/v3/kv/put", `{"key":"YQ==","lease":-7}`, 200, `"revision"`},
	{"/v3/kv/range", `{"key":"YQ=="}`, 200, `"version":"1","lease":"-7"}`},
	{"/v3/lease/keepalive", `{"ID":8} {"ID":-7}`, 200, `"ID":"-7","TTL":"500"}}`},
	{"/v3/kv/lease/timetolive", `{"ID":-7,"keys":true}`, 200, `"grantedTTL":"500","keys":["YQ=="]`},
	{"/v3/kv/lease/leases", `{}`, 200, `"leases":[{"ID":"-7"}]`},
	{"/v3/kv/lease/revoke", `{"ID":-7}`, 200, `"revision"`},
	{"/v3/lease/timetolive", `{"ID":-7}`, 200, `"TTL":"-1"`},
	{"/v3/kv/range", `{"key":"not base64!"}`, 400, "decode the request body"},
	{"/v3/kv/txn", `{"compare":[{"key":"YQ==","result":9}]}`, 400, "is unknown"},
	{"/v3/watch", `{"create_request":{"key":7}}`, 400, `"http_code":400`},
	{"/v3/watch", ``, 400, `"http_code":400`},
}

func (f *fixture) callGateway(ctx context.Context, method, url, token, body string) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(),
		httptest.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	request.Header.Set("Authorization", token)
	request.ProtoMinor = 0 // The recorder does not decode chunks.
	f.serveGatewayRequest(recorder, request)
	return recorder
}

func TestGateway(t *testing.T) {
	t.Parallel()
	const base = "http://localhost:2379"
	f := startLoopbackServer(t)
	requireResponse := func(actual *httptest.ResponseRecorder, statusCode int, text string) {
		t.Helper()
		if actual.Code != statusCode || !strings.Contains(actual.Body.String(), text) {
			t.Errorf("response = %d %s, expected %d and %s", actual.Code, actual.Body, statusCode, text)
		}
	}
	for _, exchange := range gatewayExchanges {
		requireResponse(f.callGateway(f.ctx, "POST", base+exchange.path, servicetest.AdminToken, exchange.body),
			exchange.statusCode, exchange.text)
	}
	requireResponse(f.callGateway(f.ctx, "GET", base+"/version", "", ""), 200, `"etcdcluster":"3.7.0"`)
	requireResponse(f.callGateway(f.ctx, "POST", base+"/v3/kv/put", "", `{"key":"YQ=="}`), 400, "user name is empty")
	requireResponse(f.callGateway(f.ctx, "POST", base+"/v3/kv/range", "", strings.Repeat(" ", maxRequestSize+1)), 400,
		"too large")
	requireResponse(f.callGateway(f.ctx, "POST", "http://other.invalid/v3/kv/range", "", `{"key":"YQ=="}`), 403, "Host")
	requireResponse(f.callGateway(f.ctx, "GET", base+"/readyz?verbose", "", ""), 200, "[+]linearizable_read ok\nok\n")
	f.IsNotReady.Store(true)
	requireResponse(f.callGateway(f.ctx, "GET", base+"/livez", "", ""), 200, "ok\n")
	requireResponse(f.callGateway(f.ctx, "GET", base+"/readyz", "", ""), 503, "[-]serializable_read failed: not_ready")
	requireResponse(f.callGateway(f.ctx, "GET", base+"/health", "", ""), 503, `"health":"false"`)
	requireResponse(f.callGateway(f.ctx, "POST", base+"/v3/kv/range", "", `{"key":"YQ=="}`), 503, "not_ready")
}

func TestGatewayWatchStreamsLines(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	response, err := testutil.HTTPClient.Post("http://"+f.address+"/v3/watch", "",
		strings.NewReader(`{"create_request":{"key":"YQ=="}}`))
	requireError(t, err, nil)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	requireLine := func(prefix, text string) {
		t.Helper()
		lines.Scan()
		if !strings.HasPrefix(lines.Text(), prefix) || !strings.Contains(lines.Text(), text) {
			t.Fatalf("line = %s, %v, expected %s and %s", lines.Text(), lines.Err(), prefix, text)
		}
	}
	requireLine(`{"result":`, `"created":true`)
	f.putKeys(1, "a")
	f.putKeys(1, "other")
	requireLine(`{"result":`, `"revision":"2"},"events":[{"kv":{"key":"YQ=="`)
	f.IsNotReady.Store(true)
	requireLine(`{"error":`, `"http_code":503`)
	if lines.Scan() || lines.Err() != nil {
		t.Errorf("line = %s, %v, expected the end of the body", lines.Text(), lines.Err())
	}
}

func TestGatewayWatchSendsEachMessageAsOneChunk(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	socket, err := net.Dial("tcp", f.address)
	requireError(t, err, nil)
	defer socket.Close()
	request, err := http.NewRequest("POST", "http://localhost/v3/watch",
		strings.NewReader(`{"create_request":{"key":"YQ=="}}`))
	requireError(t, err, nil)
	requireError(t, request.Write(socket), nil)
	reader := bufio.NewReader(socket)
	requireError(t, getError(http.ReadResponse(reader, request)), nil) //nolint:bodyclose // The socket is closed.
	requireChunk := func(minSize int) {
		t.Helper()
		var size int
		requireError(t, getError(fmt.Fscanf(reader, "%x\n", &size)), nil)
		chunk := make([]byte, size+len("\r\n"))
		requireError(t, getError(io.ReadFull(reader, chunk)), nil)
		if size < minSize || !json.Valid(chunk) {
			t.Fatalf("chunk of %d bytes = %.100q, expected a whole message of at least %d", size, chunk, minSize)
		}
	}
	requireChunk(1)
	for _, valueSize := range []int{1500, 10_000, 1 << 20, 1} {
		f.putKeys(valueSize, "a")
		requireChunk(valueSize)
	}
}

func TestGatewayCallCanRequireALeader(t *testing.T) {
	t.Parallel()
	f, response := startLoopbackServer(t), httptest.NewRecorder()
	f.SetStaleness(time.Minute)
	request := httptest.NewRequest("POST", "http://localhost/v3/kv/range",
		strings.NewReader(`{"key":"YQ==","serializable":true}`))
	request.Header.Set("Grpc-Metadata-Hasleader", "true")
	if f.serveGatewayRequest(response, request); !strings.Contains(response.Body.String(), "no leader") {
		t.Errorf("response = %d %s, expected etcd's error for no leader", response.Code, response.Body)
	}
}

// FuzzGateway requires that any body gets JSON in response, and no internal error.
// absentLeader is the leader of a node that is cut off.
type absentLeader struct{ *servicetest.Node }

func (absentLeader) ReadPosition(context.Context) (block.Position, error) {
	return block.Position{}, errcode.New(errcode.NoQuorum, "no leader")
}

func TestGatewayCallAtACutOffNodeWaitsAsAtEtcd(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	isolated := service.New(service.Config{Store: node.Store, Node: node, Leader: absentLeader{node}})
	f := startServer(t, node, Config{Service: isolated, Mode: Linearizable})
	node.SetStaleness(time.Minute)
	answers := make(chan int)
	go func() {
		answers <- f.callGateway(f.ctx, "POST", "/v3/kv/range", servicetest.AdminToken, `{"key":"YQ=="}`).Code
	}()
	if code := f.callGateway(f.ctx, "POST", "/v3/"+memberListPath, servicetest.AdminToken, "{}").Code; code != 503 {
		t.Errorf("status of the member list = %d, expected 503", code)
	}
	select {
	case code := <-answers:
		t.Fatalf("the read has the status %d at once, expected a wait for the leader", code)
	case <-time.After(300 * time.Millisecond):
	}
	node.SetStaleness(0)
	if code := <-answers; code != 503 {
		t.Errorf("status of the read = %d, expected 503", code)
	}
}

func FuzzGateway(f *testing.F) {
	server := startLoopbackServer(f)
	methods := listMethods()
	for i, m := range methods {
		f.Add(uint8(i),
			`{"create_request":{"range_end":"AA==","start_revision":1,"filters":["NOPUT"]}} {"progress_request":{}} {"cancel_request":{}}`)
		for _, exchange := range gatewayExchanges {
			if strings.HasSuffix(exchange.path, m.gatewayPath) {
				f.Add(uint8(i), exchange.body)
			}
		}
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, body string) {
		m, timeout := methods[int(methodIndex)%len(methods)], time.Minute
		if m.name == "Watch" {
			timeout = 5 * time.Millisecond // It never ends by itself.
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		response := server.callGateway(ctx, "POST", "/v3/"+m.gatewayPath, servicetest.AdminToken, body)
		for line := range strings.Lines(response.Body.String()) {
			if !json.Valid([]byte(line)) || response.Code == http.StatusInternalServerError && ctx.Err() == nil {
				t.Fatalf("%s responded %d %s", m.name, response.Code, line)
			}
		}
	})
}

// serveGatewayRequest passes request to the gateway, with the connection that net/http would attach.
func (f *fixture) serveGatewayRequest(writer http.ResponseWriter, request *http.Request) {
	socket, _ := net.Pipe()
	client := newConnection(socket, nil, ignoreState)
	defer client.Close()
	ctx := context.WithValue(request.Context(), http.LocalAddrContextKey, client.LocalAddr())
	f.server.gateway.Handler.ServeHTTP(writer, request.WithContext(ctx))
}
