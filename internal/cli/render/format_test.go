package render

import (
	"bufio"
	"cmp"
	"errors"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// checkFormat compares the lines after the header with expected, which is empty
// for an error. It returns the warnings.
func checkFormat(t *testing.T, format Formatter, expected string, items ...Item) string {
	t.Helper()
	var content strings.Builder
	output := &Output{Writer: bufio.NewWriter(&content)}
	err := format(output, &Snapshot{Prefix: "p/", Items: items})
	if err == nil {
		err = output.Flush()
	} else {
		content.Reset()
	}
	actual := strings.TrimSuffix(strings.TrimPrefix(content.String(), fileHeader), "\n")
	if actual != expected || (err != nil) != (expected == "") {
		t.Errorf("items %.200q: content = %s, error = %v, expected %s",
			items, actual, err, cmp.Or(expected, "an error"))
	}
	if output.omission != nil {
		return "error: " + output.omission.Error() + "\n" + strings.Join(output.Warnings, "\n")
	}
	return strings.Join(output.Warnings, "\n")
}

func TestMapsEscapeOrRefuseSyntax(t *testing.T) {
	// An empty expectation is an error.
	tests := []struct {
		item           Item
		nginx, haproxy string
	}{
		{Item{"a.example", "pool-1"}, `"a.example" "pool-1";`, "a.example pool-1"},
		{Item{"a", `x"; include /etc/*; \`}, `"a" "x\"; include /etc/*; \\";`, `a x"; include /etc/*; \`},
		{Item{"default", "x"}, `"\\default" "x";`, "default x"},
		{Item{"~.*", "x"}, `"\\~.*" "x";`, "~.* x"},
		{Item{"a", "$http_cookie"}, "", "a $http_cookie"},
		{Item{"a b", "x"}, `"a b" "x";`, ""},
		{Item{"#a", "x"}, `"#a" "x";`, ""},
		{Item{"a", " x"}, `"a" " x";`, ""},
		{Item{"a", "x\nb y"}, "", ""},
		{Item{"a\tb", "x"}, "", ""},
		{Item{"a\xff", "x"}, "", ""},
		{Item{"a", strings.Repeat("x", 20000)}, "", ""},
		{Item{strings.Repeat("k", 4094), "x"}, "", strings.Repeat("k", 4094) + " x"},
	}
	for _, test := range tests {
		checkFormat(t, NewNginxMapFormatter(64), test.nginx, test.item)
		checkFormat(t, FormatHAProxyMap, test.haproxy, test.item)
	}
}

func TestHAProxyMapPutsSpecificKeysFirst(t *testing.T) {
	checkFormat(t, FormatHAProxyMap, "shop.example.com shop\na.example.com a\nb.example.com b\nexample.com root",
		Item{"a.example.com", "a"}, Item{"b.example.com", "b"}, Item{"example.com", "root"},
		Item{"shop.example.com", "shop"})
	checkFormat(t, FormatHAProxyMap, "192.0.2.1/32 b\n192.0.2.1 a", Item{"192.0.2.1", "a"}, Item{"192.0.2.1/32", "b"})
}

func TestNginxMapAvoidsWhatItsHashTableRefuses(t *testing.T) {
	fitting, long := strings.Repeat("k", 46), strings.Repeat("k", 47)
	if warnings := checkFormat(t, NewNginxMapFormatter(64), `"`+fitting+`" "x";`, Item{fitting, "x"}); warnings != "" {
		t.Errorf("warnings = %q, expected none", warnings)
	}
	warnings := checkFormat(t, NewNginxMapFormatter(64), `"~*^`+long+`\\z" "x";`, Item{long, "x"})
	if !strings.Contains(warnings, "map_hash_bucket_size 128;") {
		t.Errorf("warnings = %q, expected map_hash_bucket_size 128", warnings)
	}
	checkFormat(t, NewNginxMapFormatter(128), `"`+long+`" "x";`, Item{long, "x"})
	checkFormat(t, NewNginxMapFormatter(64), `"~^A\\.\\z" "1";`+"\n"+`"B" "2";`+"\n"+`"~^a\\.\\z" "3";`,
		Item{"A.", "1"}, Item{"B", "2"}, Item{"a.", "3"})
}

// A regular expression in a map would reset the captures of the request's location.
func TestNginxMapKeepsShortKeysInItsHashTable(t *testing.T) {
	for _, key := range []string{"shop.example:8443", "/sale", "Tenant1", "2001:db8::1"} {
		checkFormat(t, NewNginxMapFormatter(64), `"`+key+`" "x";`, Item{key, "x"})
	}
}

func TestNginxMapMatchesTheCaseOfEveryKey(t *testing.T) {
	testutil.ExpectFailure(t, "nginx ignores the case of a map's keys", func() error {
		var content strings.Builder
		output, snapshot := &Output{Writer: bufio.NewWriter(&content)}, &Snapshot{Items: []Item{{Key: "/sale"}}}
		testutil.RequireNoError(t, cmp.Or(NewNginxMapFormatter(64)(output, snapshot), output.Flush()))
		if strings.Contains(content.String(), `"/sale"`) {
			return errors.New("the key /sale is in the hash table, so it also matches /SALE")
		}
		return nil
	})
}

func TestNginxBlocksRefuseParametersThatWouldBeSyntax(t *testing.T) {
	for _, lookup := range []NginxLookup{
		{"", "pool", ""}, {"uri", "pool", ""}, {"$uri\n", "pool", ""}, {"$uri", "", ""}, {"$uri", "a;b", ""},
		{"$uri", strings.Repeat("v", 33), ""}, {"$uri", "pool", "$host"},
	} {
		if _, err := NewNginxBlocksFormatter(64, lookup); err == nil {
			t.Errorf("%+v is accepted, expected an error", lookup)
		}
	}
}

func TestNetworkFormatsOmitKeysThatNeverMatch(t *testing.T) {
	items := []Item{
		{"10.0.0.0/8", "a $b"}, {"10.0.0.1", "bare"}, {"10.0.0.1/32", "shadowed"}, {"10.0.0.1/8", "host bits"},
		{"2001:DB8::1", "upper case"}, {"::ffff:10.0.0.2", "mapped"}, {"default", "word"},
	}
	for _, warnings := range []string{
		checkFormat(t, FormatNginxGeo, "10.0.0.0/8 \"a $b\";\n10.0.0.1 \"bare\";", items...),
		checkFormat(t, FormatHAProxyIPMap, "::ffff:10.0.0.0/104 a $b\n::ffff:10.0.0.1/128 bare", items...),
	} {
		if !strings.HasPrefix(warnings, `error: key "p/10.0.0.1/8"`) || !strings.Contains(warnings, "omitted 1 key") {
			t.Errorf("warnings = %q, expected an error for the first network and a warning for the word", warnings)
		}
	}
}

func TestNetworkFormatsFailForMalformedNetworks(t *testing.T) {
	for key, isFailure := range map[string]bool{
		"1.2.3.4:80": true, "[2001:db8::1]:80": true, "10/8": true, "172.16/12": true, "1.2.3.0/33": true,
		"2001:db8::/129": true, "1.2.3.256": true, "1.2.3": true, "2001:db8:/32": true, "10.0.0./24": true,
		"2001:db8/32": true, "2001:db8::1::2": true, "192.0.2.1.": true, "12:30:45": false, "std::vector": false,
		"ads.example": false, "ads.example:80": false, "1.example": false, "2027/01": false, "7": false,
		"10.0.0.": true, "10.0.": true, "1.2.3.4,": true, "1.2.3.0/24;": true, `"1.2.3.4"`: true, "1.": false,
		"1.2.3.4,5.6.7.8": true, "1.2.3.4 # scanner": true, "2001:db8::1,": true, "ads.example,": false, ",": false,
	} {
		warnings := checkFormat(t, FormatNginxGeo, `192.0.2.1 "x";`, Item{"192.0.2.1", "x"}, Item{key, "x"})
		if strings.HasPrefix(warnings, "error: ") != isFailure {
			t.Errorf("key %q: warnings = %q, expected a failure: %t", key, warnings, isFailure)
		}
	}
}

func TestNginxGeoWritesTheBroadcastNetworkAsAnAddress(t *testing.T) {
	checkFormat(t, FormatNginxGeo, `255.255.255.255 "x";`, Item{"255.255.255.255/32", "x"})
}

func TestHAProxyNetworksExcludeMappedIPv4Addresses(t *testing.T) {
	checkFormat(t, FormatHAProxyIPMap, "::fffc:0:0/95 inner\n::fff8:0:0/94 outer\n::fffe:0:0/96 outer",
		Item{"::fff8:0:0/93", "outer"}, Item{"::fffc:0:0/95", "inner"})
}
