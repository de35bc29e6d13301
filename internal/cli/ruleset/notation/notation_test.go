package notation

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/match"
)

// conversionCase expects the names, separated by spaces; "" for no conversion; or
// "error: " and a part of the message.
type conversionCase struct{ text, expected string }

var nameCases = []conversionCase{
	{"192.0.2.1", ""}, {"192.0.2.1/32", ""}, {"2001:db8::/32", ""}, {"0.0.0.0/0", ""}, {"ads.example", ""},
	{"192.0.2.0-192.0.2.255", "192.0.2.0/24"},
	{"192.0.2.1 \u2013 192.0.2.4", "192.0.2.1 192.0.2.2/31 192.0.2.4"},
	{"192.0.2.8-15", "192.0.2.8/29"},
	{"2001:db8::-2001:DB8::ffff", "2001:db8::/112"},
	{"192.0.2.9-192.0.2.1", "error: not a valid range"},
	{"192.0.2.1-2001:db8::1", "error: not a valid range"},
	{"192.0.2.0/255.255.255.0", "192.0.2.0/24"},
	{"192.0.2.0/0.0.0.255", "192.0.2.0/24"},
	{"192.0.2.0/024", "192.0.2.0/24"},
	{"192.0.2.0/255.0.255.0", "error: not a valid"},
	{"192.0.2.*", "192.0.2.0/24"}, {"10.*.*.*", "10.0.0.0/8"}, {"172.16.*", "172.16.0.0/16"},
	{"192.0.2.x", "192.0.2.0/24"}, {"192.0.2.xxx", "192.0.2.0/24"},
	{"192.*.2.1", "error: not a valid"},
	{"192.000.002.010", "192.0.2.10"}, {"192.0.02.1", "192.0.2.1"},
	{"192.0.2.010", "error: write 192.0.2.10 if it is decimal"},
	{"2001:DB8:0::/32", "2001:db8::/32"}, {"[2001:0db8::0001]", "2001:db8::1"}, {"[2001:db8::]/32", "2001:db8::/32"},
	{"::ffff:192.0.2.7", "192.0.2.7"}, {"::FFFF:10.0.0.0/104", "10.0.0.0/8"}, {"::ffff:c000:207", "192.0.2.7"},
	{"192[.]0[.]2[.]1", "192.0.2.1"}, {"2001[:]db8[:][:]1", "2001:db8::1"}, {"Ads[dot]Example", "ads.example"},
	{"192.0.2.1\r", "192.0.2.1"}, {"\u200e192.0.2.0/24\u00a0", "192.0.2.0/24"},
	{"192.0.2.7/24", "error: write 192.0.2.0/24, or pass --widen"},
	{"192.0.2.1:8080", "error: has a port"}, {"[2001:db8::1]:443", "error: write 2001:db8::1,"},
	{"fe80::1%eth-0", "error: has a zone"}, {"ads.example:443", "error: has a port"},
	{"hxxp://Ads[.]Example/a.exe", "error: is a URL, so no lookup would match it; write ads.example,"},
	{"*.ads.example", "error: pattern for subdomains"}, {".ads.example", "error: pattern for subdomains"},
	{"192.0.2.256", "error: not a valid"}, {"192.0.2", "error: not a valid"}, {"192.0.2.", "error: not a valid"},
	{"192.0.2.0/33", "error: not a valid"}, {"192.0.2.0/", "error: not a valid"}, {"192.168/16", "error: not a valid"},
	{"'192.0.2.1'", "error: not a valid"}, {"0xC0.0.2.1", "error: not a valid"}, {"192.0.2.1|80", "error: not a valid"},
	{"2001:db8:*", "error: not a valid"}, {"2001:db8::/129", "error: not a valid"}, {"2001:db8:1/48", "error: not a"},
	{"Ads.Example", "ads.example"}, {"ads.example.", "ads.example"}, {"Tracker", "tracker"},
	{"B\u00fccher.de", "xn--bcher-kva.de"}, {"_Dmarc.R3---sn.co.za", "_dmarc.r3---sn.co.za"},
	{"\u043f\u0440\u0438\u043c\u0435\u0440.\u0440\u0444", "xn--e1afmkfd.xn--p1ai"},
	{"Ads.Example/Banner", "error: not a valid"}, {"||ads.example^", "error: not a valid"},
	{"ad*.example.com", "error: not a valid"}, {"ads..example", "error: not a valid"},
	{"Name:192.0.2.1", "error: not a valid"}, {"0xC0000201", "error: not a valid"}, {"", "error: not a valid"},
	{"\uff11\uff10.0.0.1", "10.0.0.1"}, {"192.0.2.1.nip.io", ""}, {"\xff.example", "error: not a valid"},
	{strings.Repeat("a", 64) + ".example", "error: not a valid"},
}

var typedRules = Rules{Guards: []system.Guard{
	{Prefix: "", NoEmptyValues: true}, {Prefix: "hosts/", HostKeys: true}, {Prefix: "n", NetworkKeys: true},
	{Prefix: "nets/", NetworkKeys: true}, {Prefix: "nets/1", MaxValueSize: 1},
}}

var keyCases = []conversionCase{
	{"nets/2001:DB8::/32", "nets/2001:db8::/32"}, {"nets/192.0.2.0-192.0.2.2", "nets/192.0.2.0/31 nets/192.0.2.2"},
	{"nets/192.0.2.7/24", "error: host bits"}, {"nets/ads.example", `error: guard on prefix "nets/"`},
	{"hosts/Ads.Example.", "hosts/ads.example"}, {"hosts/192.0.2.1", "error: not a valid host name"},
	{"hosts/.ads.example", "error: pattern for subdomains"}, {"hosts/ads.example", ""},
	// Without a key type, a misspelled network is ambiguous.
	{"geo/2001:DB8::/32", "error: spell 2001:db8::/32; write that, pass --exact-keys"},
	{"geo:v6:2001:DB8::1", `error: --prefix "geo:v6:" --network-keys`}, {"10.1.2.3/24", "error: spell 10.1.2.0/24"},
	{"ban:10.1.2.3/24", "error: spell 10.1.2.0/24"}, {"a/::ffff:192.0.2.7", "error: spell 192.0.2.7"},
	{"a/fe80::1%eth0", "error: spell fe80::1"}, {"orders/2024::0001", "error: spell 2024::1"},
	{"block/192.000.002.007", "error: spell 192.0.2.7"},
	// Every other key is kept.
	{"block/Ads.Example", ""}, {"cms/blocks/Footer.md", ""}, {"deny/files/.env.prod", ""}, {"versions/1.2.3.x", ""},
	{"block/192.0.2.1-192.0.2.4", ""}, {"block/192.0.2.1:8080", ""},
	{"block/192.0.2.0/24", ""}, {"block/2001:db8::1", ""}, {"services/10.0.0.1/8080", ""}, {"a/../b c", ""},
	{"block/http://ads.example/a", ""}, {"\xff.\xfe", ""}, {"", ""},
}

func buildNameConverter(rules Rules) func(string) ([]string, error) {
	return func(name string) ([]string, error) { return rules.ConvertName("", name, Networks|Hosts) }
}

func checkConversions(t *testing.T, convert func(string) ([]string, error), cases []conversionCase) {
	t.Helper()
	for _, test := range cases {
		names, err := convert(test.text)
		if message, isError := strings.CutPrefix(test.expected, "error: "); isError {
			if err == nil || !strings.Contains(err.Error(), message) {
				t.Errorf("%q gives %q, error = %v, expected an error with %q", test.text, names, err, message)
			}
		} else if err != nil || strings.Join(names, " ") != test.expected {
			t.Errorf("%q gives %q, error = %v, expected %q", test.text, names, err, test.expected)
		}
	}
}

func TestConvertName(t *testing.T) { checkConversions(t, buildNameConverter(Rules{}), nameCases) }

func TestResolveNewKey(t *testing.T) { checkConversions(t, typedRules.ResolveNewKey, keyCases) }

func TestResolveKeyKeepsAnAmbiguousKey(t *testing.T) {
	checkConversions(t, typedRules.ResolveKey, []conversionCase{
		{"geo/2001:DB8::/32", ""}, {"nets/2001:DB8::/32", "nets/2001:db8::/32"},
	})
}

func TestWidenSelectsTheWholeHostOrNetwork(t *testing.T) {
	checkConversions(t, buildNameConverter(Rules{Widen: true}), []conversionCase{
		{"192.0.2.7/24", "192.0.2.0/24"}, {"192.0.2.1:8080", "192.0.2.1"}, {"fe80::1%eth0", "fe80::1"},
		{"https://user@Ads.Example:8443/a?b", "ads.example"}, {"http://[2001:DB8::1]/", "2001:db8::1"},
		{"*.ads.example", "ads.example"}, {"192.0.2.7/0.0.0.0", "error: all of 0.0.0.0/0"},
	})
}

func TestExactKeepsEveryKey(t *testing.T) {
	checkConversions(t, Rules{Guards: typedRules.Guards, Exact: true}.ResolveNewKey,
		[]conversionCase{{"nets/2001:DB8::/32", ""}, {"192.0.2.7/24", ""}, {"hosts/Ads.Example", ""}})
}

func TestRangeMatchesExactlyItsAddresses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	buildAddress := func(n int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, byte(n >> 8), byte(n)}) }
	for range 50 {
		first := 1 + random.IntN(500)
		last := first + random.IntN(500)
		keys, err := Rules{}.ConvertName("b/", fmt.Sprintf("%s-%s", buildAddress(first), buildAddress(last)), Networks)
		if err != nil {
			t.Fatal(err)
		}
		for n := range 1024 {
			found := slices.ContainsFunc(keys, func(key string) bool {
				network, isValid := match.ParseNetworkName(strings.TrimPrefix(key, "b/"))
				return isValid && network.Contains(buildAddress(n))
			})
			if found != (first <= n && n <= last) {
				t.Fatalf("keys %q of range %d to %d: address %d found = %t", keys, first, last, n, found)
			}
		}
	}
}

func FuzzConversionSatisfiesTheGuard(f *testing.F) {
	for _, seed := range nameCases {
		f.Add(seed.text, false)
	}
	f.Fuzz(func(t *testing.T, text string, widen bool) {
		for _, keyType := range []KeyType{Networks, Hosts, Networks | Hosts} {
			names, err := Rules{Widen: widen}.ConvertName("", text, keyType)
			if names == nil && err == nil {
				names = []string{text}
			}
			for _, name := range names {
				if (keyType&Networks == 0 || !match.IsNetworkName(name)) &&
					(keyType&Hosts == 0 || !match.IsHostName(name)) {
					t.Fatalf("%q gives %q, which %s refuses", text, name, keyType.FormatFlags())
				}
				if again, err := (Rules{Widen: widen}).ConvertName("", name, keyType); again != nil || err != nil {
					t.Fatalf("%q gives %q, which gives %q, error = %v", text, name, again, err)
				}
			}
		}
	})
}
