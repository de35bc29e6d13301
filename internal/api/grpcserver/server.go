// Package grpcserver serves gRPC on the HTTP/2 framer of golang.org/x/net. It exists
// for one feature that grpc-go's server lacks: a request that cannot block is
// answered on its connection's goroutine, and the answers to one read share one
// write. Other calls run grpc-go's handler types, each on a goroutine of its own.
// journal/etcd-protocol.md has the measurements.
//
// It supports neither compression nor binary metadata. It ignores grpc-timeout,
// because a client resets its stream at the deadline.
package grpcserver

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
)

const (
	// MaxRequestSize bounds one received message. It is gRPC's default.
	MaxRequestSize = 4 << 20
	// MaxHeaderSize bounds the metadata of a request.
	MaxHeaderSize = 16 << 10
	// maxStreams bounds the open calls of one connection. A client queues the rest.
	maxStreams = 1024
	// maxUnreadSize bounds the request bytes that one connection holds for its handlers.
	maxUnreadSize = 8 * MaxRequestSize

	// prefixSize is the compression flag and the length before each message.
	prefixSize = 5
	// streamWindowSize admits a whole message, so it is replenished only once one is read.
	streamWindowSize = prefixSize + MaxRequestSize
	// HTTP/2's initial settings.
	defaultWindowSize, maxFrameSize, headerTableSize = 65535, 16 << 10, 4 << 10

	readBufferSize, writeBufferSize = 16 << 10, 32 << 10

	// stallTimeout is how long a client may withhold its preface or the rest of a
	// message, or refuse output. It is far above any network delay, and bounds how
	// long a message occupies memory.
	stallTimeout = time.Minute
	// idleTimeout ends a connection without calls. A gRPC client reconnects on demand.
	idleTimeout = 30 * time.Minute
	// lingerTimeout lets the client close a drained connection first. Closing it with
	// unread input would reset it, and could discard the last responses.
	lingerTimeout = time.Second
)

// Method handles one RPC. Exactly one of Unary and Stream is set.
type Method struct {
	Unary  grpc.MethodHandler
	Stream grpc.StreamHandler
	// Inline, if set, is tried before Unary, and must neither block nor change anything.
	// It appends the encoded response to buffer, or returns nil to leave the call to Unary.
	Inline func(metadata []hpack.HeaderField, request, buffer []byte) (response []byte, header hpack.HeaderField)
}

// Encoded is a response that is already in protobuf's wire format.
type Encoded []byte

// Server is a set of methods.
type Server struct {
	// Methods is keyed by path, such as "/etcdserverpb.KV/Range".
	Methods map[string]*Method
	// Unknown handles every other path.
	Unknown Method
	// Budget is shared by all connections.
	Budget Budget
}

// ServeConnection serves socket until it fails or is closed, and then closes it and
// waits for the handlers. Once draining ends, it finishes the open calls and tells
// the client to send no more.
func (s *Server) ServeConnection(draining context.Context, socket net.Conn) {
	c := newConnection(s, socket)
	input := bufio.NewReaderSize(flushingReader{c}, readBufferSize)
	c.framer = http2.NewFramer(c.output, input)
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(headerTableSize, nil), MaxHeaderSize
	c.framer.SetMaxReadFrameSize(maxFrameSize)
	c.framer.SetReuseFrames()

	c.goroutines.Go(c.runFlusher)
	err := c.exchangePrefaces(input)
	if err == nil {
		defer context.AfterFunc(draining, c.startDrain)()
		c.goroutines.Go(c.enforceTimeouts)
		err = c.readFrames()
	}
	c.close(err)
	c.goroutines.Wait()
	c.writeQueuedResponses() // Releases the reservations of those that runFlusher left.
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{
		server: server, socket: socket, output: bufio.NewWriterSize(deadlineWriter{socket}, writeBufferSize),
		flushRequests: make(chan struct{}, 1), streams: map[uint32]*stream{},
		sendWindow: defaultWindowSize, initialSendWindow: defaultWindowSize,
	}
	c.ctx, c.cancel = context.WithCancel(peer.NewContext(context.Background(), &peer.Peer{Addr: socket.RemoteAddr(), LocalAddr: socket.LocalAddr()}))
	c.windowChanged.L, c.headerEncoder = &c.mutex, hpack.NewEncoder(&c.headerBlock)
	return c
}

func (c *connection) exchangePrefaces(input io.Reader) error {
	defer time.AfterFunc(stallTimeout, func() { c.socket.Close() }).Stop()
	err := errors.Join(c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowSize},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderSize},
	), c.framer.WriteWindowUpdate(0, streamWindowSize-defaultWindowSize))
	preface := make([]byte, len(http2.ClientPreface))
	if _, readErr := io.ReadFull(input, preface); string(preface) != http2.ClientPreface {
		return cmp.Or(readErr, errProtocol)
	}
	return err
}
