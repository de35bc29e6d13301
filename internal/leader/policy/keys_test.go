package policy

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/system"
)

func TestProtectedNetworkIsFoundAfterANumericNamespace(t *testing.T) {
	check := CompilePutCheck(system.Guard{Prefix: "tenant:", Protect: []string{"2001:db8::/32", "fc00::/7"}})
	for name, isRefused := range map[string]bool{
		"42:2001:db8::1": true, "42:7:2001:db8::/48": true, "2345:2001:db8::1": true, "feed:2001:db8::1": true,
		"42:fd12::1": true, "42:2000::/3": true, "t1:0:2001:db8:1::/48": true,
		"42:2a00:1450::1": false, "2a00:2001:db8::/48": false, "2a01:4f8:fd12::/48": false, "2001:470:fd12::/48": false,
		"42:2a01:4f8:fd12::1": false,
	} {
		if err := check(name, nil); (err != nil) != isRefused {
			t.Errorf("name %q: error = %v, expected a refusal: %t", name, err, isRefused)
		}
	}
}
