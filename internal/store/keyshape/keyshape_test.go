package keyshape

import (
	"net/netip"
	"testing"
)

func TestAddNotesOnlyTheNetworkOfAKey(t *testing.T) {
	const none = -1
	for key, expected := range map[string]struct{ ipv4Length, ipv6Length int }{
		"b/10.0.0.0/8": {8, none}, "0.0.0.0/0": {0, none}, "b:1.2.3.4/32": {32, none}, "b.2001:db8::/32": {none, 32},
		"::/0": {none, 0}, "b/fe80::1a/128": {none, 128}, "1.2.3.4/33": {none, none}, "::/129": {none, none},
		"::/1128": {none, none}, "10.0.0.1": {none, none}, "route/24": {none, none}, "/8": {none, none},
		"8": {none, none}, "::/": {none, none}, "": {none, none},
	} {
		var shapes Set
		shapes.Add([]byte(key))
		for length := range 129 {
			if length <= 32 && shapes.HasNetwork(true, length) != (length == expected.ipv4Length) ||
				shapes.HasNetwork(false, length) != (length == expected.ipv6Length) ||
				shapes.HasLength(length) != (length == len(key)) {
				t.Errorf("key %q has the wrong shapes at length %d, expected %v", key, length, expected)
			}
		}
	}
}

func FuzzEveryCanonicalNetworkIsCovered(f *testing.F) {
	f.Add([]byte("blocklist/"), []byte{10, 1, 2, 3}, uint8(24))
	f.Add([]byte("1."), netip.MustParseAddr("::fffe:1.2.3.4").AsSlice(), uint8(120))
	f.Fuzz(func(t *testing.T, prefix, octets []byte, length uint8) {
		address, _ := netip.AddrFromSlice(octets)
		network, err := address.Unmap().Prefix(int(length))
		if err != nil || !network.IsValid() {
			return
		}
		var shapes Set
		key := network.AppendTo(prefix)
		shapes.Add(key)
		if !shapes.HasNetwork(network.Addr().Is4(), network.Bits()) || !shapes.HasLength(len(key)) {
			t.Errorf("the shapes of %q do not cover it", key)
		}
	})
}
