package match

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/store/codec"
)

func TestLongestPrefix(t *testing.T) {
	state := KeySet{"r/": true, "r/a.com/": true, "r/a.com/api": true, "s": true}
	tests := []struct {
		name, prefix, subject string
		expectedLength        int
		expectedFound         bool
	}{
		{"longest", "r/", "a.com/api/v1", 9, true},
		{"exact", "r/", "a.com/", 6, true},
		{"default route", "r/", "b.com", 0, true},
		{"key above the prefix", "s/", "x", 0, false},
		{"subject longer than any key", "r/", "a.com/" + strings.Repeat("x", 9000), 6, true},
		{"prefix longer than any key", strings.Repeat("x", 9000), "", 0, false},
	}
	for _, test := range tests {
		route, found := LongestPrefix(state, test.prefix, test.subject)
		if route.Length != test.expectedLength || found != test.expectedFound {
			t.Errorf("%s: length %d, found %t, expected %d, %t", test.name, route.Length, found, test.expectedLength,
				test.expectedFound)
		}
	}
}

func TestCIDR(t *testing.T) {
	state := KeySet{
		"b/10.0.0.0/8": true, "b/10.1.0.0/16": true, "b/10.1.2.3": true, "b/2001:db8::/32": true, "b/fe80::1/128": true,
	}
	for address, expected := range map[string]string{
		"10.9.9.9": "10.0.0.0/8", "10.1.9.9": "10.1.0.0/16", "10.1.2.3": "10.1.2.3", "::ffff:10.9.9.9": "10.0.0.0/8",
		"2001:db8:1::5": "2001:db8::/32", "fe80::1%eth0": "fe80::1/128", "11.0.0.0": "", "2001:db9::": "",
	} {
		network, found := CIDR(state, "b/", netip.MustParseAddr(address))
		if actual := string(network.AppendName(nil)); actual != expected || found != (expected != "") {
			t.Errorf("CIDR(%s) = %q, %t, expected %q", address, actual, found, expected)
		}
	}
}

func TestCIDRAgreesWithLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateAddress := func() netip.Addr {
		octets := make([]byte, 4+12*random.IntN(2))
		for i := range octets {
			octets[i] = byte(random.Uint32() & 0x81)
		}
		address, _ := netip.AddrFromSlice(octets)
		return address
	}
	state, networks := KeySet{}, []netip.Prefix{}
	for range 300 {
		address := generateAddress()
		network := netip.PrefixFrom(address, random.IntN(address.BitLen()+1)).Masked()
		state["b/"+network.String()], networks = true, append(networks, network)
	}
	for range 2000 {
		address, expected := generateAddress(), netip.Prefix{}
		for _, network := range networks {
			if network.Contains(address) && network.Bits() > expected.Bits() {
				expected = network
			}
		}
		if actual, _ := CIDR(state, "b/", address); actual.Network != expected {
			t.Fatalf("CIDR(%s) = %s, expected %s", address, actual.Network, expected)
		}
	}
}

// countingState counts the keys that are looked up.
type countingState struct {
	KeySet
	lookupCount int
}

func (s *countingState) GetFirst(keys [][]byte) (int, codec.Value, uint64) {
	s.lookupCount += len(keys)
	return s.KeySet.GetFirst(keys)
}

func TestMissTriesOnlyTheLengthsThatExist(t *testing.T) {
	keys := KeySet{"b/10.0.0.0/8": true, "b/10.1.0.0/16": true, "b/2001:db8::/32": true}
	for name, test := range map[string]struct {
		match         func(State)
		expectedCount int
	}{
		"IPv4":  {func(s State) { CIDR(s, "b/", netip.MustParseAddr("11.1.1.1")) }, 2},
		"IPv6":  {func(s State) { CIDR(s, "b/", netip.MustParseAddr("fe80::1")) }, 1},
		"route": {func(s State) { LongestPrefix(s, "b/", strings.Repeat("x", 200)) }, 3},
	} {
		state := &countingState{KeySet: keys}
		test.match(state)
		if state.lookupCount != test.expectedCount {
			t.Errorf("%s: %d lookups, expected %d", name, state.lookupCount, test.expectedCount)
		}
	}
}

func TestMatchingDoesNotAllocate(t *testing.T) {
	state, address := KeySet{"r/x": true, "b/::/64": true}, netip.MustParseAddr("2001:db8::1")
	for name, match := range map[string]func(){
		"LongestPrefix": func() { LongestPrefix(state, "r/", "a.com/api") },
		"CIDR":          func() { CIDR(state, "b/", address) },
	} {
		if allocationCount := testing.AllocsPerRun(1000, match); allocationCount != 0 {
			t.Errorf("%s allocates %v times, expected 0", name, allocationCount)
		}
	}
}
