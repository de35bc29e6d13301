package transport_test

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/transporttest"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// buildHello returns the first packet of a handshake that is never finished.
func buildHello(t *testing.T, p *pair) []byte {
	t.Helper()
	handshake, hello, err := secure.Initiate(p.Credentials("absent", peer.Replica), 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	handshake.Close()
	return hello
}

func TestUnfinishedHandshakesOfOneHostLeaveRoomForOthers(t *testing.T) {
	for name, getAddress := range map[string]func(number int) netip.AddrPort{
		"many ports": func(number int) netip.AddrPort {
			return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(1024+number))
		},
		"one IPv6 subnet": func(number int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0xfd, 14: byte(number >> 8), 15: byte(number)}), 1024)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const helloCount = 1100
			cookies := make(chan datagram, helloCount)
			conditions := transporttest.Conditions{Drop: func(_, to netip.AddrPort, packet []byte) bool {
				if header, _ := secure.ParseHeader(packet); header.Type == secure.TypeRetry && !to.Addr().IsLoopback() {
					retry := datagram{payload: bytes.Clone(packet)}
					retry.from.Address = to
					cookies <- retry
				}
				return false
			}}
			runPair(t, conditions, func(t *testing.T, p *pair) {
				hello := buildHello(t, p)
				for number := range helloCount {
					p.InjectPacket(getAddress(number), p.server.LocalAddress(), hello)
				}
				time.Sleep(roundTrip)
				for range len(cookies) {
					retry := <-cookies
					*secure.CookieField(hello) = *secure.CookieField(retry.payload)
					p.InjectPacket(retry.from.Address, p.server.LocalAddress(), hello)
				}
				time.Sleep(roundTrip)
				if duration := p.checkEcho(t, 10); duration > roundTrip*7/2 {
					t.Errorf("first call took %v, expected one extra round trip for the cookie", duration)
				}
			})
		})
	}
}

// slowReplySocket models a node that is short of CPU: each answer to a hello takes replyDuration.
type slowReplySocket struct {
	udp.Socket
	replyDuration time.Duration
}

func (s slowReplySocket) Send(batch *udp.Batch) error {
	if header, _ := secure.ParseHeader(batch.Packet(0)); header.Type == secure.TypeReply {
		time.Sleep(s.replyDuration)
	}
	return s.Socket.Send(batch)
}

// The clients repeat their hellos about 16 times as fast as the server answers them.
func TestHandshakesCompleteWhileHellosArriveFasterThanTheyAreAnswered(t *testing.T) {
	const clientCount, replyDuration, timeout = 100, 20 * time.Millisecond, 30 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		network.SetConditions(transporttest.Conditions{Delay: oneWayDelay})
		server := network.ListenWith(transport.Config{
			Socket:      slowReplySocket{network.NewSocket(netip.MustParseAddrPort("192.0.2.1:7400")), replyDuration},
			Credentials: network.Credentials("server", peer.Voter),
		})
		server.HandleCalls(echoChannel, echoRequest)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var connectedCount atomic.Int64
		var group sync.WaitGroup
		for number := range clientCount {
			client := network.Listen(fmt.Sprint("client-", number), peer.Replica)
			group.Go(func() {
				for ctx.Err() == nil {
					if _, err := client.Call(ctx, server.LocalAddress(), echoChannel, nil); err == nil {
						connectedCount.Add(1)
						return
					}
				}
			})
		}
		group.Wait()
		if actual := connectedCount.Load(); actual != clientCount {
			t.Errorf("%d clients connected within %v, expected %d", actual, timeout, clientCount)
		}
	})
}
