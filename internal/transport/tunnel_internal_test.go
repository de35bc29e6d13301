package transport

import (
	"bytes"
	"testing"
)

func FuzzDecodeTunnelPacket(f *testing.F) {
	f.Add((&tunnelPacket{isForSite: true, remainingHops: 3, voterID: 1, siteID: 2, packet: []byte("packet")}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeTunnelPacket(payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Errorf("%x is encoded again as %x", payload, decoded.encode())
		}
	})
}
