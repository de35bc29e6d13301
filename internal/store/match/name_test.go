package match

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
)

// KeySet is a State of keys without values, for asking whether a lookup would find one.
type KeySet map[string]bool

// GetKeyShapes implements State.
func (s KeySet) GetKeyShapes() (shapes keyshape.Set) {
	for key := range s {
		shapes.Add([]byte(key))
	}
	return shapes
}

// GetFirst implements State.
func (s KeySet) GetFirst(keys [][]byte) (index int, value codec.Value, modIndex uint64) {
	for i, key := range keys {
		if s[string(key)] {
			return i, codec.Value{}, 0
		}
	}
	return -1, codec.Value{}, 0
}

func FuzzIsNetworkNameAgreesWithTheLookup(f *testing.F) {
	for _, seed := range []string{
		"192.0.2.1", "192.0.2.1/32", "192.0.2.1/24", "0.0.0.0/0", "::/0", "2001:db8::/32", "2001:DB8::1",
		"::ffff:1.2.3.4", "::ffff:0.0.0.0/96", "::ffff:0.0.0.0/95", "fe80::1%eth0", "192.0.2.0/024",
		"ads.example", "", "10.0.0.0/+8", "0::1",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		addressText, _, _ := strings.Cut(name, "/")
		address, _ := netip.ParseAddr(addressText)
		expected, isExpected := CIDR(KeySet{name: true}, "", address)
		if actual, isValid := ParseNetworkName(name); isValid != isExpected || isValid && actual != expected.Network {
			t.Errorf("name %q: network = %v, valid = %t, expected %v, %t",
				name, actual, isValid, expected.Network, isExpected)
		}
	})
}
