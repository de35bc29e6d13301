package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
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

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxJSONDepth allows maxTxnDepth transactions, each inside an operation.
const maxJSONDepth = 2*maxTxnDepth + 8

// newGateway returns the handler of etcd's JSON mapping of methods.
func (s *Server) newGateway(methods []method) http.Handler {
	mux := http.NewServeMux()
	for _, prefix := range []string{"/v3/", "/v3beta/"} {
		for _, m := range methods {
			mux.HandleFunc("POST "+prefix+m.gatewayPath, func(writer http.ResponseWriter, request *http.Request) {
				stream := s.newGatewayStream(writer, request)
				stream.isStreaming = m.isStreaming
				if err := s.serveGatewayCall(&m, stream, request); err != nil {
					stream.sendError(err)
				}
			})
		}
		mux.HandleFunc("POST "+prefix, func(writer http.ResponseWriter, request *http.Request) {
			s.newGatewayStream(writer, request).sendError(s.finishCall(newUnsupportedError(request.URL.Path)))
		})
	}
	s.addHealthRoutes(mux)
	return mux
}

func (s *Server) serveGatewayCall(m *method, stream *gatewayStream, request *http.Request) (err error) {
	incoming := metadata.Pairs(":authority", request.Host)
	for _, key := range []string{rpctypes.TokenFieldNameSwagger, minIndexKey, maxStalenessKey} {
		incoming.Set(key, request.Header.Values(key)...)
	}
	ctx := metadata.NewIncomingContext(request.Context(), incoming)
	held := reservation{budget: &s.requestBudget}
	defer held.release()
	stream.body, err = stream.readBody(ctx, request, &held)
	if err != nil {
		return s.finishCall(err)
	}
	stream.requests = json.NewDecoder(bytes.NewReader(stream.body))
	return s.serveCall(ctx, m, stream)
}

// readBody reads a large body only from a client that may use the store, and makes held cover it.
func (g *gatewayStream) readBody(ctx context.Context, request *http.Request, held *reservation) ([]byte, error) {
	maxSize, sizeErr := int64(maxRequestSize), rpctypes.ErrGRPCRequestTooLarge
	if caller, err := g.server.identifyCaller(ctx, getMetadata(ctx, rpctypes.TokenFieldNameSwagger)); err != nil {
		maxSize, sizeErr = maxHeaderSize, err // Enough for Authenticate.
	} else if !caller.HasToken() && request.Host != "" && !apitypes.IsLoopbackHost(request.Host) {
		// A web page can point its own DNS name at loopback, but cannot change the Host header.
		return nil, status.Errorf(codes.PermissionDenied,
			"epilog: Host is %.200q; without a token it must be localhost or a loopback address", request.Host)
	}
	if request.ContentLength >= 0 {
		maxSize = min(maxSize, request.ContentLength)
	}
	if err := reserveRequest(ctx, held, int(maxSize), 1); err != nil {
		return nil, err
	}
	body, err := g.readWithinTimeout(http.MaxBytesReader(g.writer, request.Body, maxSize), held)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, sizeErr
	} else if err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "read the request body: %v", err)
	}
	return body, reserveRequest(ctx, held, len(body), bytes.Count(body, []byte("{")))
}

func (g *gatewayStream) readWithinTimeout(body io.Reader, held *reservation) ([]byte, error) {
	reader := &observedReader{reader: body}
	if held.size > 0 {
		defer held.budget.abortOnStall(&reader.clock, g.abort)()
	}
	defer time.AfterFunc(transferTimeout, g.abort).Stop()
	return io.ReadAll(reader)
}

// observedReader records each read on clock.
type observedReader struct {
	reader io.Reader
	clock  progressClock
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	defer r.clock.recordProgress()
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
	server *Server
	writer http.ResponseWriter
	// abort closes the connection.
	abort func()
	body  []byte
	// A streaming method reads a sequence of requests from body, and wraps each response.
	isStreaming bool
	requests    *json.Decoder
	hasStarted  bool
}

func (s *Server) newGatewayStream(writer http.ResponseWriter, request *http.Request) *gatewayStream {
	return &gatewayStream{server: s, writer: writer, abort: func() {
		request.Context().Value(http.LocalAddrContextKey).(connectionAddress).connection.abort()
	}}
}

func (g *gatewayStream) getEncoding() encoding { return jsonEncoding{} }

func (g *gatewayStream) setStaleness(text string) { g.writer.Header().Set(stalenessKey, text) }

// receiveRequest reserves nothing, because serveGatewayCall covers the whole body.
func (g *gatewayStream) receiveRequest(request proto.Message, _ *reservation) error {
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

func (g *gatewayStream) sendResponse(parts [][]byte) error {
	if g.isStreaming {
		parts = slices.Concat([][]byte{[]byte(`{"result":`)}, parts, [][]byte{[]byte("}")})
	}
	return g.writeLine(http.StatusOK, parts)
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
	text, _ := json.Marshal(value)              // It holds only strings and numbers.
	_ = g.writeLine(statusCode, [][]byte{text}) // It fails only if the client has left.
}

// writeLine sends parts as one line. Only the first line's statusCode counts.
func (g *gatewayStream) writeLine(statusCode int, parts [][]byte) error {
	if !g.hasStarted {
		g.hasStarted = true
		g.writer.Header().Set("Content-Type", "application/json")
		g.writer.WriteHeader(statusCode)
	}
	var clock progressClock
	if sumSizes(parts) > unmeteredSize {
		defer g.server.responseBudget.abortOnStall(&clock, g.abort)()
	}
	for _, part := range append(slices.Clip(parts), []byte("\n")) {
		for piece := range slices.Chunk(part, pieceSize) {
			if _, err := g.writer.Write(piece); err != nil {
				return err
			}
			clock.recordProgress()
		}
	}
	if !g.isStreaming {
		return nil
	}
	return http.NewResponseController(g.writer).Flush()
}
