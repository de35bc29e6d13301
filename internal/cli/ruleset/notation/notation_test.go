package notation

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/service/match"
)

// conversionCase expects the names, separated by spaces; "" for no conversion; or
// "error: " and a part of the message.
type conversionCase struct{ text, expected string }

var entryCases = []conversionCase{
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
	{"192.0.2.0/255.0.255.0", "error: not a valid address"},
	{"192.0.2.*", "192.0.2.0/24"}, {"10.*.*.*", "10.0.0.0/8"}, {"172.16.*", "172.16.0.0/16"},
	{"192.0.2.x", "192.0.2.0/24"}, {"192.0.2.xxx", "192.0.2.0/24"},
	{"192.*.2.1", "error: not a valid address"},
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
	{"*.ads.example", "error: is a wildcard"},
	{"192.0.2.256", "error: not a valid"}, {"192.0.2", "error: not a valid"}, {"192.0.2.", "error: not a valid"},
	{"192.0.2.0/33", "error: not a valid"}, {"192.0.2.0/", "error: not a valid"}, {"192.168/16", "error: not a valid"},
	{"'192.0.2.1'", "error: not a valid"}, {"0xC0.0.2.1", "error: not a valid"}, {"192.0.2.1|80", "error: not a valid"},
	{"2001:db8:*", "error: not a valid"}, {"2001:db8::/129", "error: not a valid"}, {"2001:db8:1/48", "error: not a"},
	{"Ads.Example", "ads.example"}, {"ads.example.", "ads.example"}, {".ads.example", "ads.example"},
	{"B\u00fccher.de", "xn--bcher-kva.de"}, {"_Dmarc.R3---sn.co.za", "_dmarc.r3---sn.co.za"},
	{"\u043f\u0440\u0438\u043c\u0435\u0440.\u0440\u0444", "xn--e1afmkfd.xn--p1ai"},
	{"Ads.Example/Banner", "ads.example/Banner"},
	{"||Ads.Example^", "ads.example"}, {"||ads.example^$important", "ads.example"}, {"||192.0.2.1^", "192.0.2.1"},
	{"||ads.example^$third-party", "error: filter rule"}, {"||ads.example/banner", "error: filter rule"},
	{"||ad*.example^", "error: filter rule"}, {`/^ad[0-9]\.example$/`, "error: filter rule"},
	{"@@||good.example^", "error: is an exception"},
	{"ad*.example.com", "error: not a valid host"}, {"ads..example", "error: not a valid host"},
	{"+.ads.example", "error: not a valid host"}, {"full:ads.example", "error: not a valid host"},
	{"ads.example:80/a", "error: not a valid host"}, {"Name:192.0.2.1", "error: not a valid address"},
	{"192.0.2.1:80/a", "error: not a valid address"}, {"block:2001:DB8::1", "block:2001:db8::1"},
	{"192.0.2.[0-255]", "error: not a valid address"}, {"10/8", "error: not a valid address"},
	{"0xC0000201", "error: not a valid address"}, {"\uff11\uff10.0.0.1", "10.0.0.1"},
	{"*.zip", "error: not a valid host"}, {"ads.example/*", "error: not a valid host"},
	{"v6/2001:DB8::/32", "v6/2001:db8::/32"},
	// Entries of lists of other things.
	{"AS64500", ""}, {"Ann.Smith", ""}, {"Ann@Example.com", ""}, {"/wp-admin/*", ""}, {"*.php", ""}, {".sh", ""},
	{"AA:BB:CC:DD:EE:FF", ""}, {"20:00:00:25:B5:00:00:0F", ""}, {"curl/8", ""}, {"curl/8.4.0", ""}, {"1.5", ""},
	{"192.0.2.1.nip.io", ""}, {"/Backup.zip", ""}, {"shop.mx", ""},
}

var keyCases = []conversionCase{
	{"geo/2001:DB8::/32", "geo/2001:db8::/32"}, {"geo:v6:2001:DB8::/32", "geo:v6:2001:db8::/32"},
	{"2001:DB8::1", "2001:db8::1"}, {"geo/192.0.2.0/255.255.255.0", "geo/192.0.2.0/24"},
	{"geo/192.0.2.0-192.0.2.2", "geo/192.0.2.0/31 geo/192.0.2.2"}, {"geo/192.0.2.*", "geo/192.0.2.0/24"},
	{"geo/192.0.2.0/24\r", "geo/192.0.2.0/24"}, {"geo/192.0.2.7/24", "error: host bits"},
	{"firmware/1.02.03.04", "error: --exact-keys"}, {"routes/Shop.Example.com", "error: write shop.example.com"},
	{"block/Ads.Shop", "block/ads.shop"}, {"edge/ip-denylist/v4/192.0.2.8-15", "edge/ip-denylist/v4/192.0.2.8/29"},
	{"block/||ads.example^", "block/ads.example"}, {"ban:Ads.Example.", "ban:ads.example"},
	{"block/192.0.2.1:8080", "error: has a port"}, {"block/http://ads.example/a", "error: is a URL"},
	{"block/192.0.2.256", "error: not a valid"}, {"block/192.0.2.0/33", "error: not a valid"},
	{"feeds/||ads.example^", "error: write ads.example"}, {"block6/192.0.2.8-15", "block6/192.0.2.8/29"},
	// Keys that only resemble an address or a host.
	{"block//Backup.zip", ""},
	{"upstreams/10.0.0.1:8080", ""}, {"services/10.0.0.1/8080", ""}, {"routes/10.0.0.1/API", ""},
	{"versions/1.2.*", ""},
	{"packages/1.2.3.4-5", ""}, {"builds/2024.01.02.03", ""}, {"pages/README.md", ""}, {"settings/DB.Host", ""},
	{"cors/https://app.example.com", ""}, {"classes/Face::Add", ""}, {"routes/*.example.com", ""}, {"a/../b c", ""},
	{"block/192.0.2.1/reason", ""}, {"block/v4/192.0.2.1", ""}, {"banners/Sale.Top", ""}, {"\xff.\xfe", ""}, {"", ""},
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

func TestNormalizeEntry(t *testing.T) { checkConversions(t, Rules{}.NormalizeEntry, entryCases) }

func TestNormalizeKey(t *testing.T) { checkConversions(t, Rules{}.NormalizeKey, keyCases) }

func TestNormalizeHost(t *testing.T) {
	checkConversions(t, Rules{}.NormalizeHost, []conversionCase{
		{"Tracker", "tracker"}, {"Ads.Intranet.", "ads.intranet"}, {"192.0.2.1", ""},
		{"*.ads.example", "error: wildcard"},
		{"ads$", "error: not a valid host"},
	})
}

func TestWidenSelectsTheWholeHostOrNetwork(t *testing.T) {
	checkConversions(t, Rules{Widen: true}.NormalizeEntry, []conversionCase{
		{"192.0.2.7/24", "192.0.2.0/24"}, {"192.0.2.1:8080", "192.0.2.1"}, {"fe80::1%eth0", "fe80::1"},
		{"https://user@Ads.Example:8443/a?b", "ads.example"}, {"http://[2001:DB8::1]/", "2001:db8::1"},
		{"*.ads.example", "ads.example"}, {"192.0.2.7/0.0.0.0", "error: all of 0.0.0.0/0"},
	})
}

func TestExactKeepsEveryName(t *testing.T) {
	for _, convert := range []func(string) ([]string, error){
		Rules{Exact: true}.NormalizeKey, Rules{Exact: true}.NormalizeEntry, Rules{Exact: true}.NormalizeHost,
	} {
		checkConversions(t, convert, []conversionCase{{"2001:DB8::/32", ""}, {"192.0.2.7/24", ""}, {"Ads.Example", ""}})
	}
}

func TestRangeMatchesExactlyItsAddresses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	buildAddress := func(n int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, byte(n >> 8), byte(n)}) }
	for range 50 {
		first := 1 + random.IntN(500)
		last := first + random.IntN(500)
		keys, err := Rules{}.NormalizeKey(fmt.Sprintf("b/%s-%s", buildAddress(first), buildAddress(last)))
		if err != nil {
			t.Fatal(err)
		}
		state := match.KeySet{}
		for _, key := range keys {
			state[key] = true
		}
		for n := range 1024 {
			if _, found := match.CIDR(state, "b/", buildAddress(n)); found != (first <= n && n <= last) {
				t.Fatalf("keys %q of range %d to %d: address %d found = %t", keys, first, last, n, found)
			}
		}
	}
}

func FuzzNormalizationIsIdempotent(f *testing.F) {
	for _, seed := range append(entryCases, keyCases...) {
		f.Add(seed.text, false)
	}
	f.Fuzz(func(t *testing.T, text string, widen bool) {
		rules := Rules{Widen: widen}
		for _, convert := range []func(string) ([]string, error){rules.NormalizeKey, rules.NormalizeEntry} {
			names, _ := convert(text)
			for _, name := range names {
				if again, err := convert(name); again != nil || err != nil {
					t.Fatalf("%q gives %q, which gives %q, error = %v", text, name, again, err)
				}
			}
		}
	})
}
