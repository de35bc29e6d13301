package match

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"testing"
)

// listSpellings returns the canonical name of a random address and network, each with other spellings of it.
func listSpellings(random *rand.Rand) map[string][]string {
	var octets [16]byte
	for i := range octets {
		octets[i] = byte(random.IntN(256) * random.IntN(2))
	}
	octets[0], octets[1] = 0x2a, 0x0b
	v4, v6 := netip.AddrFrom4([4]byte(octets[:])), netip.AddrFrom16(octets)
	network4, network6 := netip.PrefixFrom(v4, 1+random.IntN(32)), netip.PrefixFrom(v6, 16+random.IntN(113))
	return map[string][]string{
		v4.String(): {
			"::ffff:" + v4.String(), netip.AddrFrom16(v4.As16()).StringExpanded(),
			v4.String() + "\r\n", " " + v4.String(), "\ufeff" + v4.String(),
			fmt.Sprintf("%03d.%03d.%03d.%03d", octets[0], octets[1], octets[2], octets[3]),
			strings.ReplaceAll(v4.String(), ".", "[.]"),
		},
		v6.String(): {
			strings.ToUpper(v6.String()), v6.StringExpanded(), "[" + v6.String() + "]", v6.String() + "%eth0",
		},
		network4.Masked().String(): {
			network4.String(), fmt.Sprintf("::ffff:%s/%d", v4, 96+network4.Bits()),
			fmt.Sprintf("%s/%s", v4, net.IP(net.CIDRMask(network4.Bits(), 32))),
			fmt.Sprintf("%s/0%d", v4, network4.Bits()),
		},
		network6.Masked().String(): {network6.String(), strings.ToUpper(network6.String())},
	}
}

func TestEverySpellingIsCanonicalOrReported(t *testing.T) {
	for seed := range uint64(300) {
		for expected, spellings := range listSpellings(rand.New(rand.NewPCG(seed, 0))) {
			for _, prefix := range []string{"", "block/", "a/b/", "geo:v6:", "tenant:42:block:", "feed:acl.v4:"} {
				for _, spelling := range append(spellings, expected) {
					name, canonical, isMisspelled := FindMisspelledNetwork(prefix + spelling)
					isDescribed := name == spelling && canonical == expected
					if isMisspelled != (spelling != expected) || isMisspelled && !isDescribed {
						t.Fatalf("key %q: name %q, canonical %q, isMisspelled %t; expected the spelling %q",
							prefix+spelling, name, canonical, isMisspelled, expected)
					}
				}
			}
		}
	}
}

func FuzzFindMisspelledNetwork(f *testing.F) {
	for _, key := range []string{
		"pools/10.0.0.1:8080", "services/10.0.0.1/8080", "wwn/50:06:01:60:3B:20:19:D4", "versions/1.2.3.x",
		"geo/192.0.2.1-192.0.2.4", "user:1:name", "a.b.example.com",
	} {
		if _, _, isMisspelled := FindMisspelledNetwork(key); isMisspelled {
			f.Errorf("key %q is reported as a misspelled network", key)
		}
		f.Add(key)
	}
	f.Add("block/[::FFFF:192.000.2.7]/120")
	f.Fuzz(func(t *testing.T, key string) {
		name, canonical, isMisspelled := FindMisspelledNetwork(key)
		if isMisspelled && (!strings.HasSuffix(key, name) || IsNetworkName(name) || !IsNetworkName(canonical)) {
			t.Errorf("key %q: name %q has the canonical spelling %q", key, name, canonical)
		}
	})
}
