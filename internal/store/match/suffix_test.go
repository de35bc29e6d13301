package match

import "testing"

func TestNetworkIsFoundAfterAnyNamespace(t *testing.T) {
	for _, prefix := range []string{"", "block/", "tenant:42:block:", "db:0:acl.v4:", "{a}:1:list:"} {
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
