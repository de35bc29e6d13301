package match

import (
	"net/netip"
	"strings"
	"testing"
)

func FuzzIsNetworkNameAgreesWithTheLookup(f *testing.F) {
	for _, seed := range []string{
		"192.0.2.1", "192.0.2.1/32", "192.0.2.1/24", "0.0.0.0/0", "::/0", "2001:db8::/32", "2001:DB8::1", "::ffff:1.2.3.4",
		"::ffff:0.0.0.0/96", "::ffff:0.0.0.0/95", "fe80::1%eth0", "192.0.2.0/024", "ads.example", "",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		addressText, _, _ := strings.Cut(name, "/")
		address, _ := netip.ParseAddr(addressText)
		if _, found := CIDR(KeySet{name: true}, "", address); found != IsNetworkName(name) {
			t.Errorf("lookup finds %q = %t, but IsNetworkName = %t", name, found, !found)
		}
	})
}
