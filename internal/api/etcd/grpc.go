package etcd

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// maxStreamsPerConnection bounds the open calls of one connection. A client queues the rest.
	maxStreamsPerConnection = 1024
	// streamWindowSize is what a client can send before its request is admitted. grpc-go
	// widens the window for a message that is being read. Static windows also save the
	// pings that estimate bandwidth.
	streamWindowSize, connectionWindowSize = 64 << 10, 4 * maxRequestSize
	// streamWorkerCount goroutines are reused, which saves growing a stack for each call.
	streamWorkerCount = 256
	// grpcIdleTimeout ends a connection without calls. A client reconnects on demand.
	grpcIdleTimeout = 30 * time.Minute
	// minPingInterval is below etcd's 5 s, so that no client of etcd is disconnected for pinging.
	minPingInterval = time.Second
	// maxMessageDepth bounds the stack that decoding takes.
	maxMessageDepth = 64
)

// newGRPCServer registers every method as a stream, because grpc-go would read the
// request of a unary method before its handler could admit it.
func (s *Server) newGRPCServer(methods []method) *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(passthroughCodec{}),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: grpcIdleTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{
			MinTime: minPingInterval, PermitWithoutStream: true,
		}),
		grpc.UnknownServiceHandler(func(_ any, serverStream grpc.ServerStream) error {
			name, _ := grpc.MethodFromServerStream(serverStream)
			return s.finishCall(newUnsupportedError(name))
		}),
	)
	descriptions := map[string][]grpc.StreamDesc{}
	for _, m := range methods {
		descriptions[m.service] = append(descriptions[m.service], grpc.StreamDesc{
			StreamName: m.name, ClientStreams: true, ServerStreams: true,
			Handler: func(_ any, serverStream grpc.ServerStream) error {
				return s.serveCall(serverStream.Context(), &m, &grpcStream{stream: serverStream})
			},
		})
	}
	for name, streams := range descriptions {
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "etcdserverpb." + name, Streams: streams}, nil)
	}
	return server
}

// passthroughCodec sends a mem.BufferSlice as it is. grpcStream does the encoding and decoding.
type passthroughCodec struct{}

func (passthroughCodec) Name() string { return "proto" }

func (passthroughCodec) Marshal(message any) (mem.BufferSlice, error) {
	return message.(mem.BufferSlice), nil
}

func (passthroughCodec) Unmarshal(_ mem.BufferSlice, message any) error {
	return fmt.Errorf("decode %T: requests are read through messageReader", message)
}

// messageReader is the part of grpc-go's transport stream that reads a message's length
// apart from its bytes. RecvMsg cannot, so admitting a request by its size needs this. It
// is not in grpc-go's public API: every test of a call fails if an upgrade changes it.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

// grpcStream is the stream of a gRPC call.
type grpcStream struct {
	stream         grpc.ServerStream
	maxRequestSize int
	// hasSent is set after the first small message, for which flow control always has room.
	hasSent    bool
	stallTimer *time.Timer
}

func (g *grpcStream) getEncoding() encoding { return protobufEncoding{} }

func (g *grpcStream) startCall(c *call) error {
	g.maxRequestSize = c.getMaxRequestSize()
	return nil
}

func (g *grpcStream) setStaleness(text string) {
	_ = g.stream.SetHeader(metadata.MD{stalenessKey: {text}}) // It fails only once the call has ended.
}

func (g *grpcStream) getConnection() *connection {
	client, _ := grpcpeer.FromContext(g.stream.Context())
	return client.LocalAddr.(connectionAddress).connection
}

func (g *grpcStream) abort() { g.getConnection().abort() }

func (g *grpcStream) receiveRequest(request proto.Message, held *budget.Reservation) error {
	ctx := g.stream.Context()
	transportStream := grpc.ServerTransportStreamFromContext(ctx)
	reader, isReader := transportStream.(messageReader)
	if !isReader {
		return status.Errorf(codes.Internal, "epilog: %T of grpc-go %s is not supported", transportStream, grpc.Version)
	}
	size, err := readMessageSize(reader, g.maxRequestSize)
	if err != nil {
		return err
	}
	data, err := g.readMessage(reader, size, held)
	if err != nil {
		return err
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	data.Free()
	defer buffer.Free()
	encoded := buffer.ReadOnlyData()
	messageCount := countMessages(encoded, request.ProtoReflect().Descriptor(), 0)
	if err := reserveRequest(ctx, held, size, messageCount); err != nil {
		return err
	}
	if err := (proto.UnmarshalOptions{RecursionLimit: maxMessageDepth}).Unmarshal(encoded, request); err != nil {
		return newDecodingError(err)
	}
	return nil
}

func readMessageSize(reader messageReader, maxSize int) (int, error) {
	var header [5]byte
	if err := reader.ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	isCompressed, size := header[0] != 0, binary.BigEndian.Uint32(header[1:])
	switch {
	case isCompressed:
		return 0, newUnsupportedError("a compressed request")
	case int64(size) > int64(maxSize):
		return 0, status.Errorf(codes.ResourceExhausted,
			"epilog: the request has %d bytes, over the limit of %d", size, maxSize)
	}
	return int(size), nil
}

// readMessage waits for the budget first. Flow control holds the client back meanwhile.
func (g *grpcStream) readMessage(reader messageReader, size int, held *budget.Reservation) (mem.BufferSlice, error) {
	if err := reserveRequest(g.stream.Context(), held, size, 1); err != nil {
		return nil, err
	}
	if held.Size() > 0 {
		// A handler cannot reset its own stream while it reads, so it closes the connection.
		c := g.getConnection()
		defer held.AbortOnStall(&c.readClock, budget.RequestStallTimeout, c.abort)()
		defer time.AfterFunc(budget.TransferTimeout, c.abort).Stop()
	}
	data, err := reader.Read(size)
	if errors.Is(err, io.EOF) {
		err = newDecodingError(io.ErrUnexpectedEOF)
	}
	return data, err
}

// countMessages returns the number of messages that decoding encoded allocates.
// Each can take as little as two bytes of input.
func countMessages(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) int {
	count := 1
	for len(encoded) > 0 && depth < maxMessageDepth {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break // Decoding stops here too.
		}
		field := descriptor.Fields().ByNumber(number)
		if wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagSize:])
			count += countMessages(content, field.Message(), depth+1)
		}
		encoded = encoded[size:]
	}
	return count
}

// sendResponse waits for a metered response to be written, because SendMsg only queues it.
func (g *grpcStream) sendResponse(parts [][]byte, held *budget.Reservation) error {
	message := make(mem.BufferSlice, 0, len(parts))
	if sumSizes(parts) <= unmeteredSize {
		for _, part := range parts {
			message = append(message, mem.SliceBuffer(part))
		}
		return g.sendUnmetered(message)
	}
	tracker := newWriteTracker()
	for _, part := range parts {
		for piece := range slices.Chunk(part, budget.PieceSize) {
			message = append(message, tracker.newBuffer(piece))
		}
	}
	// grpc-go keeps queued output until the client takes it or the connection ends.
	defer held.AbortOnStall(&tracker.clock, budget.ResponseStallTimeout, g.getConnection().abort)()
	if err := g.stream.SendMsg(message); err != nil {
		return err
	}
	return tracker.waitUntilWritten(g.stream.Context())
}

// sendUnmetered closes the connection if the client does not make room for message in time.
func (g *grpcStream) sendUnmetered(message mem.BufferSlice) error {
	if !g.hasSent {
		g.hasSent = true
		return g.stream.SendMsg(message)
	}
	if g.stallTimer == nil {
		g.stallTimer = time.AfterFunc(budget.PauseTimeout, g.getConnection().abort)
	} else {
		g.stallTimer.Reset(budget.PauseTimeout)
	}
	defer g.stallTimer.Stop()
	return g.stream.SendMsg(message)
}

// writeTracker is a mem.BufferPool that only observes: grpc-go returns each buffer to its
// pool once it has written it.
type writeTracker struct {
	mem.NopBufferPool
	clock budget.ProgressClock
	// pendingCount counts the unwritten buffers, plus one until waitUntilWritten.
	pendingCount atomic.Int64
	written      chan struct{}
}

func newWriteTracker() *writeTracker {
	tracker := &writeTracker{written: make(chan struct{})}
	tracker.pendingCount.Store(1)
	return tracker
}

func (t *writeTracker) newBuffer(data []byte) mem.Buffer {
	if !mem.IsBelowBufferPoolingThreshold(cap(data)) {
		t.pendingCount.Add(1)
	}
	return mem.NewBuffer(&data, t)
}

func (t *writeTracker) Put(*[]byte) {
	t.clock.RecordProgress()
	if t.pendingCount.Add(-1) == 0 {
		close(t.written)
	}
}

func (t *writeTracker) waitUntilWritten(ctx context.Context) error {
	t.Put(nil)
	select {
	case <-t.written:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
