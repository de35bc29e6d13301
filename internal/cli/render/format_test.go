package render

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// formatItems returns the lines after the header.
func formatItems(format Formatter, items ...Item) (content string, output *Output, err error) {
	var text strings.Builder
	output = newOutput(&text, "p/")
	if err := cmp.Or(format(output, &Snapshot{Prefix: "p/", Items: items}), output.Flush()); err != nil {
		return "", output, err
	}
	return strings.TrimSuffix(strings.TrimPrefix(text.String(), fileHeader), "\n"), output, nil
}

// checkFormat compares the lines after the header with expected, which is empty
// if the rendering must fail. It returns the warnings.
func checkFormat(t *testing.T, format Formatter, expected string, items ...Item) string {
	t.Helper()
	actual, output, err := formatItems(format, items...)
	if err = cmp.Or(err, output.unrenderable.buildError()); err != nil {
		actual = ""
	}
	if actual != expected || (err != nil) != (expected == "") {
		t.Errorf("items %.200q: content = %s, error = %v, expected %s",
			items, actual, err, cmp.Or(expected, "an error"))
	}
	return strings.Join(output.Warnings, "\n")
}

// checkIncompleteFormat is checkFormat for a file that is written although the entries of expectedKeys are not.
func checkIncompleteFormat(
	t *testing.T, format Formatter, expected string, expectedKeys []string, items ...Item,
) string {
	t.Helper()
	actual, output, err := formatItems(format, items...)
	if actual != expected || err != nil || len(output.unrenderable.faults) != len(expectedKeys) {
		t.Fatalf("items %.200q: content = %s, error = %v, unrenderable = %v, expected %s and the keys %q",
			items, actual, err, output.unrenderable.buildError(), expected, expectedKeys)
	}
	for _, key := range expectedKeys {
		if err := output.unrenderable.buildError(); !strings.Contains(err.Error(), fmt.Sprintf("key %q", "p/"+key)) {
			t.Errorf("error = %v, expected it to name the key %q", err, key)
		}
	}
	return strings.Join(output.Warnings, "\n")
}

func TestUnrenderableValueKeepsItsKeyAndTheOtherEntries(t *testing.T) {
	template, err := ParseTemplate("", "{{range .Items}}{{.Key}}={{.Value | nginx}},{{end}}")
	testutil.RequireNoError(t, err)
	for _, value := range []string{"deny\n", "\xff", strings.Repeat("x", 20000)} {
		items := []Item{{"10.0.0.0/8", "allow"}, {"10.1.0.0/16", value}, {"10.2.0.1", "deny"}, {"a\tb", "deny"}}
		for _, test := range []struct {
			format       Formatter
			expected     string
			expectedKeys []string
		}{
			{FormatHAProxyMap, "10.1.0.0/16 ?\n10.0.0.0/8 allow\n10.2.0.1 deny", []string{"a\tb"}},
			{FormatHAProxyIPMap, "::ffff:10.0.0.0/104 allow\n::ffff:10.1.0.0/112 ?\n::ffff:10.2.0.1/128 deny", nil},
			{FormatNginxGeo, "10.0.0.0/8 \"allow\";\n10.1.0.0/16 \"?\";\n10.2.0.1 \"deny\";", nil},
			{
				NewNginxMapFormatter(64),
				`"10.0.0.0/8" "allow";` + "\n" + `"10.1.0.0/16" "?";` + "\n" + `"10.2.0.1" "deny";`,
				[]string{"a\tb"},
			},
			{template, `10.0.0.0/8="allow",10.1.0.0/16="?",10.2.0.1="deny",`, []string{"a\tb"}},
		} {
			checkIncompleteFormat(t, test.format, strings.ReplaceAll(test.expected, "?", placeholderValue),
				append(test.expectedKeys, "10.1.0.0/16"), items...)
		}
	}
}

func TestTemplateNeverOmitsAKeyBecauseOfItsValue(t *testing.T) {
	format, err := ParseTemplate("", "{{range .Items}}{{.Key | nginx}} {{(fromJSON .Value).action}};{{end}}")
	testutil.RequireNoError(t, err)
	for _, key := range []string{"b", "b c"} {
		content, _, err := formatItems(format, Item{"a", `{"action":"allow"}`}, Item{key, `{"action":"deny"`})
		if err == nil || !strings.Contains(err.Error(), `"p/`+key+`"`) {
			t.Errorf("content = %q, error = %v, expected an error that names the key %q", content, err, key)
		}
	}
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
	malformedKeys := []string{"10.0.0.1/8", "2001:DB8::1", "::ffff:10.0.0.2"}
	for _, warnings := range []string{
		checkIncompleteFormat(t, FormatNginxGeo, "10.0.0.0/8 \"a $b\";\n10.0.0.1 \"bare\";", malformedKeys, items...),
		checkIncompleteFormat(t, FormatHAProxyIPMap, "::ffff:10.0.0.0/104 a $b\n::ffff:10.0.0.1/128 bare",
			malformedKeys, items...),
	} {
		if !strings.Contains(warnings, "omitted 1 key") {
			t.Errorf("warnings = %q, expected a warning for the word", warnings)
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
		var expectedKeys []string
		if isFailure {
			expectedKeys = []string{key}
		}
		checkIncompleteFormat(t, FormatNginxGeo, `192.0.2.1 "x";`, expectedKeys, Item{"192.0.2.1", "x"}, Item{key, "x"})
	}
}

func TestNginxGeoWritesTheBroadcastNetworkAsAnAddress(t *testing.T) {
	checkFormat(t, FormatNginxGeo, `255.255.255.255 "x";`, Item{"255.255.255.255/32", "x"})
}

func TestHAProxyNetworksExcludeMappedIPv4Addresses(t *testing.T) {
	checkFormat(t, FormatHAProxyIPMap, "::fffc:0:0/95 inner\n::fff8:0:0/94 outer\n::fffe:0:0/96 outer",
		Item{"::fff8:0:0/93", "outer"}, Item{"::fffc:0:0/95", "inner"})
}
