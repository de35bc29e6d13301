package transport_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

const (
	oneWayDelay = 30 * time.Millisecond
	roundTrip   = 2 * oneWayDelay
	echoChannel = transport.ChannelForward
)

// pair is a client and an echo server.
type pair struct {
	*transporttest.Network
	client, server *transport.Endpoint
}

// runPair runs test in virtual time, so its durations count round trips and do
// not depend on the machine's speed.
func runPair(t *testing.T, conditions transporttest.Conditions, test func(*testing.T, *pair)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		conditions.Delay = oneWayDelay
		network.SetConditions(conditions)
		p := &pair{network, network.Listen("client", peer.Replica), network.Listen("server", peer.Voter)}
		p.server.HandleCalls(echoChannel, echoRequest)
		test(t, p)
	})
}

func listenOnLoopback(network *transporttest.Network, name string) *transport.Endpoint {
	return network.ListenWith(transport.Config{
		Address: "127.0.0.1:0", Credentials: network.Credentials(name, peer.Voter),
	})
}

// newLoopbackPair uses real sockets.
func newLoopbackPair(t testing.TB) *pair {
	network := transporttest.NewNetwork(t)
	p := &pair{network, listenOnLoopback(network, "client"), listenOnLoopback(network, "server")}
	p.server.HandleCalls(echoChannel, echoRequest)
	return p
}

func echoRequest(_ context.Context, _ transport.Identity, request []byte) ([]byte, error) {
	return request, nil
}

func (p *pair) callServer(ctx context.Context, request []byte) ([]byte, error) {
	return p.client.Call(ctx, p.server.LocalAddress(), echoChannel, request)
}

// checkEcho returns the duration of a successful call of size bytes.
func (p *pair) checkEcho(t testing.TB, size int) time.Duration {
	t.Helper()
	request, start := generatePayload(size), time.Now()
	if response, err := p.callServer(t.Context(), request); err != nil || !bytes.Equal(response, request) {
		t.Errorf("echo of %d bytes returned %d other bytes, error %v", size, len(response), err)
	}
	return time.Since(start)
}

func generatePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(payload)
	return payload
}

func respondWith(response []byte) transport.CallHandler {
	return func(context.Context, transport.Identity, []byte) ([]byte, error) { return response, nil }
}

func blockUntilCancelled(contexts chan<- context.Context) transport.CallHandler {
	return func(ctx context.Context, _ transport.Identity, _ []byte) ([]byte, error) {
		contexts <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	}
}

// startLongPoll returns once the handler of a call that never finishes is running.
func (p *pair) startLongPoll(ctx context.Context) (<-chan error, context.Context) {
	callError := make(chan error, 1)
	contexts := make(chan context.Context, 1)
	p.server.HandleCalls(transport.ChannelFleet, blockUntilCancelled(contexts))
	go func() {
		_, err := p.client.Call(ctx, p.server.LocalAddress(), transport.ChannelFleet, nil)
		callError <- err
	}()
	return callError, <-contexts
}

// restartServer replaces the server without letting it notify the client.
func (p *pair) restartServer() {
	p.server = p.ListenAt(p.server.LocalAddress(), "server", peer.Voter)
	p.server.HandleCalls(echoChannel, echoRequest)
}

func (p *pair) sendMessage(t *testing.T, payload []byte) {
	t.Helper()
	if err := p.client.SendMessage(p.server.LocalAddress(), transport.ChannelRaft, payload); err != nil {
		t.Error(err)
	}
}

type datagram struct {
	from    transport.Identity
	payload []byte
}

func collectDatagrams(endpoint *transport.Endpoint) chan datagram {
	received := make(chan datagram, 100)
	endpoint.HandleDatagrams(transport.ChannelGossip, func(from transport.Identity, payload []byte) {
		received <- datagram{from, bytes.Clone(payload)}
	})
	return received
}
