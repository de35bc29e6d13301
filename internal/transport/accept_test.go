package transport_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/transporttest"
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
