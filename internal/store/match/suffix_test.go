package match

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestNetworkIsFoundAfterAnyNamespace(t *testing.T) {
	for _, prefix := range []string{
		"", "block/", "tenant:42:block:", "db:0:acl.v4:", "{a}:1:list:", "deny/ip-", "ip_",
	} {
		for _, name := range []string{"0.0.0.0/0", "198.51.100.7", "::/0", "2001:db8::/32", "2001:db8::1"} {
			if actual := FindNetworkName(prefix + name); actual != name {
				t.Errorf("key %q: name = %q, expected %q", prefix+name, actual, name)
			}
		}
	}
	for key, expected := range map[string]string{
		"feed:0.0.0.0/0": "0.0.0.0/0", "tenant:42:198.51.100.7": "198.51.100.7", "tenant:42:::/0": "::/0",
		"block/ip-0.0.0.0/0": "0.0.0.0/0", "list.198.51.100.7": "198.51.100.7", "block/ip-::/0": "::/0",
		"oid/1.3.6.1.4.1": "", "pools/10.0.0.1:8080": "", "a.b.example.com": "", "v1.2.3.4": "",
	} {
		if actual := FindNetworkName(key); actual != expected {
			t.Errorf("key %q: name = %q, expected %q", key, actual, expected)
		}
	}
}

func TestMisspellingIsFoundAfterAnyNamespace(t *testing.T) {
	for _, prefix := range []string{"feed:", "block-", "tenant:42:", "a/ip_", "cafe:"} {
		for spelling, expected := range map[string]string{
			"::ffff:192.0.2.7": "192.0.2.7", "192.0.2.7/24": "192.0.2.0/24", "192.000.002.007": "192.0.2.7",
			"2001:0db8:0000:0000:0000:0000:0000:0001": "2001:db8::1", "[2001:db8:1:2:3:4:5:6]": "2001:db8:1:2:3:4:5:6",
			"192.0.2.7\r": "192.0.2.7",
		} {
			name, canonical, _ := FindMisspelledNetwork(prefix + spelling)
			if name != spelling || canonical != expected {
				t.Errorf("key %q: name %q, canonical %q, expected %q", prefix+spelling, name, canonical, expected)
			}
			if name, _, isMisspelled := FindMisspelledNetwork(prefix + expected); isMisspelled {
				t.Errorf("key %q: %q is reported as misspelled", prefix+expected, name)
			}
		}
	}
	for _, key := range []string{
		"build-24.01.15.1", "orders-2024::0001", "ns-ABC::DEF", "log-2024:01:02:03:04:05:06:07:08", "pool-10.0.0.1:80",
		"md5-00:11:22:33:44:55:66:77:88:99:aa:bb:cc:dd:ee:ff", "oid-1.3.6.1.4.01",
		"up/be-[2001:db8::1]:443", "up/[2001:db8::1]:443", "geo/2001:db8::-2001:db8:0:0:ffff:ffff:ffff:ffff",
		"deny/feed-2027:2a01:4f8::/32",
	} {
		if name, _, isMisspelled := FindMisspelledNetwork(key); isMisspelled {
			t.Errorf("key %q: %q is reported as misspelled", key, name)
		}
	}
}

func TestOnlyAnAddressAfterAWordHasOtherReadings(t *testing.T) {
	for key, expectedCount := range map[string]int{
		"v6/2404:6800:2600::1": 0, "tenant:2404:6800:2600::1": 1, "ip-2a01:4f8:fd12::1": 0,
		"tenant-3f2a:2001:db8::1": 1, "as-3320:fd00::1": 1,
	} {
		if networks := ListAlternativeNetworks(key, FindNetworkName(key)); len(networks) != expectedCount {
			t.Errorf("key %q has the other readings %v, expected %d", key, networks, expectedCount)
		}
	}
}

func TestMisspelledFirstGroupAfterAWordIsFound(t *testing.T) {
	const key = "deny/ip-2A01:4f8::1"
	testutil.ExpectFailure(t, "A misspelled address passes after a hyphenated word", func() error {
		if _, canonical, _ := FindMisspelledNetwork(key); canonical != "2a01:4f8::1" {
			return fmt.Errorf("key %q has the canonical spelling %q, expected 2a01:4f8::1", key, canonical)
		}
		return nil
	})
}
