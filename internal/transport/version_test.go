package transport

import (
	"log/slog"
	"net/netip"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/udp"
)

func TestPeerOfAnotherVersionIsLoggedOnce(t *testing.T) {
	var output strings.Builder
	var mismatches mismatchLog
	receive := func(port int, version byte, packetType secure.PacketType) {
		data := make([]byte, udp.BasePacketSize)
		data[0], data[1] = version, byte(packetType)
		from := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))
		mismatches.inspectPacket(udp.Packet{From: from, Data: data}, slog.New(slog.NewTextHandler(&output, nil)))
	}
	receive(1, 1, secure.TypeHello)
	receive(1, 1, secure.TypeHello)
	receive(2, 1, secure.TypeData)
	receive(3, secure.Version, secure.TypeHello)
	if text := output.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, "[::1]:1 peer_version=1") {
		t.Errorf("log = %q, expected one line about port 1 and version 1", text)
	}
	for port := range 10_000 {
		receive(port, 1, secure.TypeHello)
	}
	if lineCount := strings.Count(output.String(), "\n"); lineCount > 2*mismatchLogBurst {
		t.Errorf("a flood caused %d lines, expected about %d", lineCount, mismatchLogBurst)
	}
}
