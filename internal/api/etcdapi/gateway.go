package etcdapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/api/grpcserver"
	"github.com/hulvane/epilog/internal/errcode"
)

const (
	// transferTimeout bounds the reading of a body and the writing of one message,
	// so that a stalled client releases their memory.
	transferTimeout = time.Minute
	// maxJSONDepth allows maxTxnDepth transactions, each inside an operation.
	maxJSONDepth = 2*maxTxnDepth + 8
)

// newGateway returns the handler of etcd's JSON mapping of methods.
func (s *Server) newGateway(methods []method) http.Handler {
	mux := http.NewServeMux()
	for _, prefix := range []string{"/v3/", "/v3beta/"} {
		for _, m := range methods {
			mux.HandleFunc("POST "+prefix+m.gatewayPath, func(writer http.ResponseWriter, request *http.Request) {
				stream := &gatewayStream{writer: writer, isStreaming: m.stream != nil, budget: &s.grpc.Budget, reservation: s.grpc.Budget.NewReservation()}
				defer stream.reservation.Release()
				if err := s.serveGatewayCall(m, stream, request); err != nil {
					stream.sendError(err)
				}
			})
		}
		mux.HandleFunc("POST "+prefix, func(writer http.ResponseWriter, request *http.Request) {
			(&gatewayStream{writer: writer}).sendError(s.finishCall(newUnsupportedError(request.URL.Path)))
		})
	}
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		sendJSON(writer, http.StatusOK, map[string]string{"etcdserver": protocolVersion, "etcdcluster": protocolVersion, "storage": protocolVersion})
	})
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, _ *http.Request) {
		if err := s.config.Service.CheckReady(); err != nil {
			sendJSON(writer, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": string(errcode.Of(err))})
		} else {
			sendJSON(writer, http.StatusOK, map[string]string{"health": "true", "reason": ""})
		}
	})
	return mux
}

func sendJSON(writer http.ResponseWriter, statusCode int, value any) {
	_ = (&gatewayStream{writer: writer}).writeLine(statusCode, value) // It fails only if the client has left.
}

func (s *Server) serveGatewayCall(m method, stream *gatewayStream, request *http.Request) error {
	incoming := metadata.Pairs(":authority", request.Host)
	for _, key := range []string{rpctypes.TokenFieldNameSwagger, minIndexKey, maxStalenessKey} {
		incoming.Set(key, request.Header.Values(key)...)
	}
	stream.ctx = grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(request.Context(), incoming), &stream.transport)
	body, err := s.readBody(stream, request)
	if err != nil {
		return s.finishCall(err)
	}
	if stream.isStreaming {
		stream.requests = json.NewDecoder(bytes.NewReader(body))
		return m.stream(nil, stream)
	}
	response, err := m.unary(nil, stream.ctx, func(message any) error { return decodeJSON(body, message) }, nil)
	if err == nil {
		if err = stream.SendMsg(response); stream.hasStarted {
			return nil // It then fails only if the client has left.
		}
	}
	return err
}

// readBody reads a large body only from a client that may use the store.
func (s *Server) readBody(stream *gatewayStream, request *http.Request) ([]byte, error) {
	maxSize, sizeErr := int64(grpcserver.MaxRequestSize), rpctypes.ErrGRPCRequestTooLarge
	if caller, err := s.identifyCaller(stream.ctx, getMetadata(stream.ctx, rpctypes.TokenFieldNameSwagger)); err != nil {
		maxSize, sizeErr = grpcserver.MaxHeaderSize, err // Enough for Authenticate.
	} else if !caller.HasToken() && request.Host != "" && !apitypes.IsLoopbackHost(request.Host) {
		// A web page can point its own DNS name at loopback, but cannot change the Host header.
		return nil, status.Errorf(codes.PermissionDenied, "epilog: Host is %.200q; without a token it must be localhost or a loopback address", request.Host)
	}
	controller := http.NewResponseController(stream.writer)
	_ = controller.SetReadDeadline(time.Now().Add(transferTimeout)) // A closed connection fails the read too.
	body, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(stream.writer, request.Body, maxSize), jsonMeter{&stream.reservation}))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, sizeErr
	} else if status.Code(err) == codes.ResourceExhausted {
		return nil, err
	} else if err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "read the request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}

// jsonMeter reserves memory for the text written to it, and for its decoded form.
type jsonMeter struct{ reservation *grpcserver.Reservation }

func (m jsonMeter) Write(text []byte) (int, error) {
	return len(text), m.reservation.Grow(2*len(text) + bytes.Count(text, []byte("{"))*grpcserver.MessageOverhead)
}

// decodeJSON follows etcd: it ignores unknown fields, and takes no text for "{}".
func decodeJSON(text []byte, message any) error {
	if len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxJSONDepth}).Unmarshal(text, message.(proto.Message)); err != nil {
		return newDecodingError(err)
	}
	return nil
}

func newDecodingError(err error) error {
	return errcode.New(errcode.InvalidRequest, "decode the request body: %.200s", err.Error())
}

// gatewayStream is a grpc.ServerStream over one HTTP request.
type gatewayStream struct {
	// ServerStream is nil. Handlers use only the methods below.
	grpc.ServerStream
	ctx    context.Context
	writer http.ResponseWriter
	// reservation is the share of budget that covers the request.
	budget      *grpcserver.Budget
	reservation grpcserver.Reservation
	// transport collects the metadata of grpc.SetHeader.
	transport runtime.ServerTransportStream
	// A streaming method reads a sequence of requests, and wraps each response.
	isStreaming bool
	requests    *json.Decoder
	hasStarted  bool
}

func (g *gatewayStream) Context() context.Context { return g.ctx }

func (g *gatewayStream) RecvMsg(message any) error {
	var text json.RawMessage
	if err := g.requests.Decode(&text); errors.Is(err, io.EOF) && g.requests.InputOffset() > 0 {
		return err
	} else if err != nil {
		return newDecodingError(err)
	}
	return decodeJSON(text, message)
}

func (g *gatewayStream) SendMsg(message any) error {
	if encoded, isEncoded := message.(grpcserver.Encoded); isEncoded {
		response := &pb.RangeResponse{}
		if err := proto.Unmarshal(encoded, response); err != nil {
			return fmt.Errorf("decode the response: %w", err)
		}
		message = response
	}
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message.(proto.Message))
	if err != nil {
		return fmt.Errorf("encode the response: %w", err)
	}
	reservation, err := g.budget.ReserveResponse(len(text))
	if err != nil {
		return err
	}
	defer reservation.Release()
	if g.isStreaming {
		return g.writeLine(http.StatusOK, map[string]json.RawMessage{"result": text})
	}
	return g.writeLine(http.StatusOK, json.RawMessage(text))
}

// sendError sends the fields of both the older and the current gateway of etcd.
func (g *gatewayStream) sendError(err error) {
	failure := status.Convert(err)
	statusCode := runtime.HTTPStatusFromCode(failure.Code())
	body := map[string]any{"code": failure.Code(), "message": failure.Message()}
	if g.isStreaming {
		body["grpc_code"], body["http_code"], body["http_status"] = failure.Code(), statusCode, http.StatusText(statusCode)
		body = map[string]any{"error": body}
	} else {
		body["error"] = failure.Message()
	}
	_ = g.writeLine(statusCode, body) // It fails only if the client has left.
}

// writeLine sends value as one line of JSON. Only the first line's statusCode counts.
func (g *gatewayStream) writeLine(statusCode int, value any) error {
	controller := http.NewResponseController(g.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // A closed connection fails the write too.
	if !g.hasStarted {
		g.hasStarted = true
		for key, values := range g.transport.Header() {
			g.writer.Header()[http.CanonicalHeaderKey(key)] = values
		}
		g.writer.Header().Set("Content-Type", "application/json")
		g.writer.WriteHeader(statusCode)
	}
	if err := json.NewEncoder(g.writer).Encode(value); err != nil || !g.isStreaming {
		return err
	}
	return controller.Flush()
}
