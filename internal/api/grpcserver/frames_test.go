package grpcserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/hulvane/epilog/internal/syncutil/virtualtime"
)

// frameClient sends what a gRPC client would not. It must run in virtual time.
type frameClient struct {
	*http2.Framer
	// received holds the response header fields as "name=value", and each GOAWAY's code.
	received []string
	mutex    sync.Mutex
}

func connectFrames(t *testing.T, server *Server) *frameClient {
	socket, accepted := net.Pipe()
	t.Cleanup(func() { socket.Close() })
	go server.ServeConnection(context.Background(), accepted)
	client := &frameClient{Framer: http2.NewFramer(socket, socket)}
	client.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	go func() {
		for frame, err := client.ReadFrame(); err == nil; frame, err = client.ReadFrame() {
			client.mutex.Lock()
			switch frame := frame.(type) {
			case *http2.MetaHeadersFrame:
				for _, field := range frame.Fields {
					client.received = append(client.received, field.Name+"="+field.Value)
				}
			case *http2.GoAwayFrame:
				client.received = append(client.received, frame.ErrCode.String())
			}
			client.mutex.Unlock()
		}
	}()
	_, err := io.WriteString(socket, http2.ClientPreface)
	requireSuccess(t, errors.Join(err, client.WriteSettings()))
	return client
}

func (c *frameClient) openStream(t *testing.T, streamContentType string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	requireSuccess(t, errors.Join(
		encoder.WriteField(hpack.HeaderField{Name: ":path", Value: "/echo/Unary"}),
		encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: streamContentType}),
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}),
	))
}

func (c *frameClient) hasReceived(format string, arguments ...any) bool {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.received, fmt.Sprintf(format, arguments...))
}

func TestIncompleteRequestsShareOneBudgetAndExpire(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const partSize = 2 * smallCallSize
		server := &Server{Methods: echoServer.Methods}
		other := server.Budget.NewReservation()
		requireSuccess(t, other.Grow(largeBudgetSize-3*partSize/2))
		first, second := connectFrames(t, server), connectFrames(t, server)
		part := make([]byte, partSize)
		binary.BigEndian.PutUint32(part[1:], MaxRequestSize)
		for _, client := range []*frameClient{first, second} {
			client.openStream(t, contentType)
			for data := range slices.Chunk(part, maxFrameSize) {
				requireSuccess(t, client.WriteData(1, false, data))
			}
			if isRefused := client.hasReceived("grpc-status=%d", codes.ResourceExhausted); isRefused != (client == second) {
				t.Errorf("received %q, expected a refusal of the second connection only", client.received)
			}
		}
		time.Sleep(2 * stallTimeout)
		if other.Release(); !first.hasReceived("grpc-status=%d", codes.InvalidArgument) || server.Budget.usedSize.Load() != 0 {
			t.Errorf("received %q with %d bytes reserved, expected the call to end", first.received, server.Budget.usedSize.Load())
		}
		if time.Sleep(idleTimeout); !first.hasReceived("NO_ERROR") {
			t.Errorf("received %q, expected GOAWAY after idleTimeout", first.received)
		}
	})
}

func TestProtocolViolationsAreReported(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for expected, send := range map[string]func(*frameClient){
			":status=415":      func(c *frameClient) { c.openStream(t, "application/json") },
			"PROTOCOL_ERROR":   func(c *frameClient) { _ = c.WriteData(1, true, nil) },
			"FRAME_SIZE_ERROR": func(c *frameClient) { _ = c.WriteData(1, true, make([]byte, maxFrameSize+1)) },
		} {
			client := connectFrames(t, &Server{Methods: echoServer.Methods})
			if send(client); !client.hasReceived("%s", expected) {
				t.Errorf("received %q, expected %s", client.received, expected)
			}
		}
	})
}

func TestCountMessagesFindsEmptyMessages(t *testing.T) {
	listInValue := []byte{1<<3 | 2, 2, 6<<3 | 2, 0}
	if count := countMessages(bytes.Repeat(listInValue, 100), (&structpb.ListValue{}).ProtoReflect().Descriptor(), 0); count != 201 {
		t.Errorf("message count = %d, expected 201", count)
	}
}
