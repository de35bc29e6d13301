package transport_test

import (
	"context"
	"strconv"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

func TestRequestOverMaxRequestSizeIsRefusedWithoutBeingReceived(t *testing.T) {
	const maxSize = transport.MaxMessageSize
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		p.server = p.ListenWith(transport.Config{
			Socket: p.NewSocket(p.NewAddress()), Credentials: p.Credentials("small", peer.Voter),
			MaxRequestSize: maxSize,
		})
		p.server.HandleCalls(echoChannel, func(_ context.Context, _ transport.Identity, call []byte) ([]byte, error) {
			return strconv.AppendInt(nil, int64(len(call)), 10), nil
		})
		if _, err := p.callServer(t.Context(), make([]byte, maxSize+1)); errcode.Of(err) != errcode.TooLarge {
			t.Errorf("call of %d bytes failed with %v, expected code %q", maxSize+1, err, errcode.TooLarge)
		}
		if size := p.client.Stats().BytesSent; size > maxSize/2 {
			t.Errorf("the refused call sent %d bytes, expected at most %d", size, maxSize/2)
		}
		response, err := p.callServer(t.Context(), make([]byte, maxSize))
		if string(response) != strconv.Itoa(maxSize) {
			t.Errorf("call of %d bytes = %q, %v, expected its size", maxSize, response, err)
		}
	})
}
