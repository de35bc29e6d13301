package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// maxJSONDepth allows maxTxnDepth transactions, each inside an operation.
const maxJSONDepth = 2*maxTxnDepth + 8

const memberListPath = "cluster/member/list"

// pathsAlsoUnderKV have a second binding in etcd's rpc.proto, which clients such as etcd3gw use.
var pathsAlsoUnderKV = []string{"lease/revoke", "lease/timetolive", "lease/leases"}

// newGateway returns the handler of etcd's JSON mapping of methods.
func (s *Server) newGateway(methods []method) http.Handler {
	mux := http.NewServeMux()
	for _, prefix := range []string{"/v3/", "/v3beta/"} {
		for _, m := range methods {
			serve := func(writer http.ResponseWriter, request *http.Request) {
				stream := &gatewayStream{writer: writer, request: request, isStreaming: m.kind == kindStream}
				ctx := convertHeaders(request)
				if err := s.serveCall(ctx, &m, stream); err != nil {
					if errors.Is(err, rpctypes.ErrGRPCNoLeader) && m.gatewayPath != memberListPath {
						s.waitForLeader(ctx)
					}
					stream.sendError(err)
				}
				stream.finishResponse()
			}
			mux.HandleFunc("POST "+prefix+m.gatewayPath, serve)
			if slices.Contains(pathsAlsoUnderKV, m.gatewayPath) {
				mux.HandleFunc("POST "+prefix+"kv/"+m.gatewayPath, serve)
			}
		}
		mux.HandleFunc("POST "+prefix, func(writer http.ResponseWriter, request *http.Request) {
			(&gatewayStream{writer: writer}).sendError(s.finishCall(newUnsupportedError(request.URL.Path)))
		})
	}
	s.addHealthRoutes(mux)
	return mux
}

// waitForLeader delays the refusal of a call at a node that is cut off, for as long as an isolated etcd member would.
// Clients of the gateway, such as Patroni, leave a node only when a request times out, and repeat a refused one there.
func (s *Server) waitForLeader(ctx context.Context) {
	const etcdRequestTimeout, pollInterval = 7 * time.Second, 100 * time.Millisecond
	if getMetadata(ctx, rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, etcdRequestTimeout)
	defer cancel()
	for !s.config.Service.IsConnected() {
		if !syncutil.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// convertHeaders returns the context of request, with its headers as gRPC metadata.
func convertHeaders(request *http.Request) context.Context {
	incoming := metadata.Pairs(":authority", request.Host)
	for _, key := range []string{rpctypes.TokenFieldNameSwagger, minIndexKey, maxStalenessKey} {
		incoming.Set(key, request.Header.Values(key)...)
	}
	incoming.Set(rpctypes.MetadataRequireLeaderKey,
		request.Header.Values(runtime.MetadataHeaderPrefix+rpctypes.MetadataRequireLeaderKey)...)
	return metadata.NewIncomingContext(request.Context(), incoming)
}

// startCall reads the whole body, which may be large only if the call is authenticated.
func (g *gatewayStream) startCall(c *call) (err error) {
	for _, name := range [...]string{"If-Match", "If-None-Match", "If-Unmodified-Since"} {
		if g.request.Header[name] != nil {
			return errcode.New(errcode.InvalidRequest, "the header %s is not supported; use a txn comparison", name)
		}
	}
	maxSize, host := int64(c.getMaxRequestSize()), g.request.Host
	if c.caller != nil && !c.caller.HasToken() && host != "" && !apitypes.IsLoopbackHost(host) {
		// A web page can point its own DNS name at loopback, but cannot change the Host header.
		return status.Errorf(codes.PermissionDenied,
			"epilog: Host is %.200q; without a token it must be localhost or a loopback address", host)
	}
	if g.request.ContentLength >= 0 {
		maxSize = min(maxSize, g.request.ContentLength)
	}
	if err := reserveRequest(c.ctx, &c.reservation, int(maxSize), 1); err != nil {
		return err
	}
	g.body, err = g.readBody(maxSize, &c.reservation)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return rpctypes.ErrGRPCRequestTooLarge
	} else if err != nil {
		return errcode.New(errcode.InvalidRequest, "read the request body: %v", err)
	}
	g.requests = json.NewDecoder(bytes.NewReader(g.body))
	return reserveRequest(c.ctx, &c.reservation, len(g.body), bytes.Count(g.body, []byte("{")))
}

func (g *gatewayStream) readBody(maxSize int64, held *budget.Reservation) ([]byte, error) {
	reader := &observedReader{reader: http.MaxBytesReader(g.writer, g.request.Body, maxSize)}
	defer held.AbortOnStall(&reader.clock, budget.RequestStallTimeout, g.abort)()
	defer time.AfterFunc(budget.TransferTimeout, g.abort).Stop()
	return io.ReadAll(reader)
}

// observedReader records each read on clock.
type observedReader struct {
	reader io.Reader
	clock  budget.ProgressClock
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	defer r.clock.RecordProgress()
	return r.reader.Read(buffer)
}

// decodeJSON follows etcd: it ignores unknown fields, and takes no text for "{}".
func decodeJSON(text []byte, message proto.Message) error {
	if len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	options := protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxJSONDepth}
	if err := options.Unmarshal(text, message); err != nil {
		return newDecodingError(err)
	}
	return nil
}

// gatewayStream is the stream of one HTTP request.
type gatewayStream struct {
	writer  http.ResponseWriter
	request *http.Request
	body    []byte
	// A streaming method reads a sequence of requests from body, and wraps each response.
	isStreaming bool
	requests    *json.Decoder
	hasStarted  bool
	// writesChunks is set if g, not net/http, applies the chunked transfer coding.
	writesChunks bool
}

func (g *gatewayStream) getConnection() *connection {
	return g.request.Context().Value(http.LocalAddrContextKey).(connectionAddress).connection
}

// abort closes the connection.
func (g *gatewayStream) abort() { g.getConnection().abort() }

func (g *gatewayStream) getEncoding() encoding { return jsonEncoding{} }

func (g *gatewayStream) setStaleness(text string) { g.writer.Header().Set(stalenessKey, text) }

// receiveRequest reserves nothing, because startCall covers the whole body.
func (g *gatewayStream) receiveRequest(request proto.Message, _ *budget.Reservation) error {
	if !g.isStreaming {
		return decodeJSON(g.body, request)
	}
	var text json.RawMessage
	if err := g.requests.Decode(&text); errors.Is(err, io.EOF) && g.requests.InputOffset() > 0 {
		return err
	} else if err != nil {
		return newDecodingError(err)
	}
	return decodeJSON(text, request)
}

func (g *gatewayStream) sendResponse(parts [][]byte, held *budget.Reservation) error {
	if g.isStreaming {
		parts = slices.Concat([][]byte{[]byte(`{"result":`)}, parts, [][]byte{[]byte("}")})
	}
	return g.writeLine(http.StatusOK, parts, held)
}

// sendError sends the fields of both the older and the current gateway of etcd.
func (g *gatewayStream) sendError(err error) {
	failure := status.Convert(err)
	statusCode := runtime.HTTPStatusFromCode(failure.Code())
	body := map[string]any{"code": failure.Code(), "message": failure.Message()}
	if g.isStreaming {
		body["grpc_code"], body["http_code"], body["http_status"] = failure.Code(), statusCode,
			http.StatusText(statusCode)
		body = map[string]any{"error": body}
	} else {
		body["error"] = failure.Message()
	}
	g.writeValue(statusCode, body)
}

func (g *gatewayStream) writeValue(statusCode int, value any) {
	text, _ := json.Marshal(value)                                     // It holds only strings and numbers.
	_ = g.writeLine(statusCode, [][]byte{text}, &budget.Reservation{}) // It fails only if the client has left.
}

// startResponse sends the header. Clients such as etcd3gw parse each HTTP chunk of a stream as one message.
// net/http makes a chunk of each Write, which would need a copy of a shared revision for every watch.
func (g *gatewayStream) startResponse(statusCode int) {
	header := g.writer.Header()
	header.Set("Content-Type", "application/json")
	g.hasStarted, g.writesChunks = true, g.isStreaming && statusCode == http.StatusOK && g.request.ProtoAtLeast(1, 1)
	if g.writesChunks {
		// net/http omits the first field, sends the body as is, and then closes the connection.
		// It does not interpret the second, whose name is not canonical.
		header["Transfer-Encoding"], header["transfer-encoding"] = []string{"identity"}, []string{"chunked"}
	}
	g.writer.WriteHeader(statusCode)
}

func (g *gatewayStream) finishResponse() {
	if g.writesChunks {
		_, _ = io.WriteString(g.writer, "0\r\n\r\n") // It fails only if the client has left.
	}
}

// writeLine sends parts as one line. Only the first line's statusCode counts.
func (g *gatewayStream) writeLine(statusCode int, parts [][]byte, held *budget.Reservation) error {
	if !g.hasStarted {
		g.startResponse(statusCode)
	}
	parts = append(slices.Clip(parts), []byte("\n"))
	if g.writesChunks {
		parts = slices.Concat([][]byte{fmt.Appendf(nil, "%x\r\n", sumSizes(parts))}, parts, [][]byte{[]byte("\r\n")})
	}
	err := held.WriteResponse(g.writer, g.abort, parts...)
	if err != nil || !g.isStreaming {
		return err
	}
	return http.NewResponseController(g.writer).Flush()
}
