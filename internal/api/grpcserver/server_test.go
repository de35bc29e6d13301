package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/hulvane/epilog/internal/syncutil/virtualtime"
)

const failureMessage = "100% \n é"

func echoUnary(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) { //nolint:revive // grpc.MethodHandler fixes the order.
	message := &wrapperspb.BytesValue{}
	if err := decode(message); err != nil {
		return nil, err
	}
	return message, grpc.SetHeader(ctx, metadata.Pairs("route", "handler"))
}

func echoInline(_ []hpack.HeaderField, request, buffer []byte) ([]byte, hpack.HeaderField) {
	return append(buffer, request...), hpack.HeaderField{Name: "route", Value: "inline"}
}

func echoStream(_ any, stream grpc.ServerStream) (err error) {
	for message := (&wrapperspb.BytesValue{}); err == nil; {
		if err = stream.RecvMsg(message); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = stream.SendMsg(message)
		}
	}
	return err
}

var echoServer = Server{
	Methods: map[string]*Method{
		"/echo/Unary": {Unary: echoUnary, Inline: echoInline}, "/echo/Handler": {Unary: echoUnary}, "/echo/Stream": {Stream: echoStream},
	},
	Unknown: Method{Stream: func(any, grpc.ServerStream) error { return status.Error(codes.Unimplemented, failureMessage) }},
}

// runWithClient runs test in virtual time, which also detects leaked goroutines.
// The client keeps HTTP/2's small initial windows.
func runWithClient(t *testing.T, test func(t *testing.T, client *grpc.ClientConn, startDrain func())) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		socket := bufconn.Listen(1 << 20)
		draining, startDrain := context.WithCancel(t.Context())
		var server sync.WaitGroup
		defer server.Wait()
		server.Go(func() {
			connection, _ := socket.Accept()
			socket.Close() // A dropped connection must fail the test.
			echoServer.ServeConnection(draining, connection)
		})
		client, err := grpc.NewClient("passthrough:echo", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(defaultWindowSize), grpc.WithStaticConnWindowSize(defaultWindowSize),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return socket.DialContext(ctx) }))
		requireSuccess(t, err)
		defer client.Close()
		test(t, client, startDrain)
	})
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPayload(size int) *wrapperspb.BytesValue {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(payload)
	return wrapperspb.Bytes(payload)
}

func callEcho(ctx context.Context, client *grpc.ClientConn, path string, size int, options ...grpc.CallOption) error {
	request, response := newPayload(size), &wrapperspb.BytesValue{}
	err := client.Invoke(ctx, path, request, response, options...)
	if err == nil && !bytes.Equal(response.Value, request.Value) {
		return fmt.Errorf("the echo of %d bytes differs", size)
	}
	return err
}

func openEchoStream(ctx context.Context, t *testing.T, client *grpc.ClientConn) grpc.ClientStream {
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/echo/Stream")
	requireSuccess(t, err)
	return stream
}

func exchangeMessage(stream grpc.ClientStream, size int) error {
	return errors.Join(stream.SendMsg(wrapperspb.Bytes(make([]byte, size))), stream.RecvMsg(&wrapperspb.BytesValue{}))
}

func TestConcurrentCallsShareTheWindows(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *grpc.ClientConn, _ func()) {
		for size, expected := range map[int]string{10: "inline", MaxRequestSize - 5: "handler"} {
			var header metadata.MD
			if err := callEcho(t.Context(), client, "/echo/Unary", size, grpc.Header(&header)); err != nil || !slices.Equal(header["route"], []string{expected}) {
				t.Fatalf("call of %d bytes: header %v, %v, expected route %s", size, header, err, expected)
			}
		}
		random := rand.New(rand.NewPCG(1, 2))
		var group errgroup.Group
		for range 3 * maxStreams {
			path, size := []string{"/echo/Unary", "/echo/Handler", "/echo/Stream"}[random.IntN(3)], random.IntN(1<<random.IntN(18))
			group.Go(func() error { return callEcho(t.Context(), client, path, size) })
		}
		requireSuccess(t, group.Wait())
	})
}

func TestFailedCallsLeaveTheConnectionUsable(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *grpc.ClientConn, _ func()) {
		for _, test := range []struct {
			err  error
			code codes.Code
			text string
		}{
			{callEcho(t.Context(), client, "/echo/Missing", 1<<20), codes.Unimplemented, failureMessage},
			{callEcho(t.Context(), client, "/echo/Unary", 2*MaxRequestSize), codes.ResourceExhausted, "over the limit"},
			{callEcho(t.Context(), client, "/echo/Unary", 1, grpc.UseCompressor(gzip.Name)), codes.Unimplemented, "compressed"},
		} {
			if status.Code(test.err) != test.code || !strings.Contains(test.err.Error(), test.text) {
				t.Errorf("error = %v, expected code %v and the text %q", test.err, test.code, test.text)
			}
		}
		for range 3 * maxStreams {
			ctx, cancel := context.WithCancel(t.Context())
			requireSuccess(t, exchangeMessage(openEchoStream(ctx, t, client), 1))
			cancel()
		}
		stream := openEchoStream(t.Context(), t, client)
		for sent := 0; sent <= maxUnreadSize; sent += MaxRequestSize / 2 {
			requireSuccess(t, exchangeMessage(stream, MaxRequestSize/2))
		}
	})
}

func TestStalledStreamsAreBoundedAndDelayNoOtherCall(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *grpc.ClientConn, _ func()) {
		// Each handler blocks on its first echo, so the second message stays unread.
		const unreadSize = MaxRequestSize - 100
		streams := make([]grpc.ClientStream, maxUnreadSize/unreadSize)
		for i := range streams {
			streams[i] = openEchoStream(t.Context(), t, client)
			requireSuccess(t, streams[i].SendMsg(newPayload(2*defaultWindowSize)))
			requireSuccess(t, streams[i].SendMsg(wrapperspb.Bytes(make([]byte, unreadSize))))
			synctest.Wait()
		}
		requireSuccess(t, callEcho(t.Context(), client, "/echo/Unary", 1))
		if err := callEcho(t.Context(), client, "/echo/Stream", 10_000); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("error beyond maxUnreadSize = %v, expected ResourceExhausted", err)
		}
		requireSuccess(t, streams[1].RecvMsg(&wrapperspb.BytesValue{}))
		time.Sleep(stallTimeout + time.Second)
		if err := streams[0].RecvMsg(&wrapperspb.BytesValue{}); status.Code(err) != codes.Internal {
			t.Errorf("error after stallTimeout = %v, expected Internal", err)
		}
		requireSuccess(t, callEcho(t.Context(), client, "/echo/Stream", 10_000))
	})
}

func TestDrainFinishesOpenCalls(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *grpc.ClientConn, startDrain func()) {
		stream := openEchoStream(t.Context(), t, client)
		requireSuccess(t, exchangeMessage(stream, 1))
		startDrain()
		time.Sleep(2 * lingerTimeout)
		if err := callEcho(t.Context(), client, "/echo/Unary", 1); status.Code(err) != codes.Unavailable {
			t.Errorf("error of a new call = %v, expected Unavailable", err)
		}
		requireSuccess(t, errors.Join(exchangeMessage(stream, 1), stream.CloseSend()))
		if err := stream.RecvMsg(&wrapperspb.BytesValue{}); !errors.Is(err, io.EOF) {
			t.Errorf("error of the open call = %v, expected io.EOF", err)
		}
	})
}

// FuzzServeConnection requires that any input ends without a panic or a blocked handler.
func FuzzServeConnection(f *testing.F) {
	for path := range echoServer.Methods {
		var block, frames bytes.Buffer
		framer := http2.NewFramer(&frames, nil)
		if err := errors.Join(
			hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: ":path", Value: path}),
			hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: "content-type", Value: contentType}),
			framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}, http2.Setting{ID: http2.SettingHeaderTableSize}),
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}),
			framer.WriteDataPadded(1, true, []byte{0, 0, 0, 0, 3, 10, 1, 7}, []byte{0}),
			framer.WriteWindowUpdate(1, 4), framer.WritePing(false, [8]byte{}), framer.WriteRSTStream(1, http2.ErrCodeCancel),
		); err != nil {
			f.Fatal(err)
		}
		f.Add(frames.Bytes())
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go func() {
			_, _ = client.Write(append([]byte(http2.ClientPreface), frames...))
			client.Close()
		}()
		fresh := Server{Methods: echoServer.Methods, Unknown: echoServer.Unknown}
		if fresh.ServeConnection(t.Context(), server); fresh.Budget.usedSize.Load() != 0 {
			t.Errorf("%d bytes stay reserved", fresh.Budget.usedSize.Load())
		}
	})
}
