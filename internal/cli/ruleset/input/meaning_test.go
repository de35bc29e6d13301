package input

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf16"
)

// Each file would do something else as keys than it does in its own program.
func TestFilesWithOtherMeaningsAreRefused(t *testing.T) {
	tests := []struct {
		name, content string
		line          int
	}{
		{"two-sets.ipset", "#\ncreate bad hash:net\nadd bad 192.0.2.0/24\ncreate ok hash:ip\nadd ok 192.0.2.1", 2},
		{"nomatch.txt", "10.0.0.0/8\n10.1.0.0/16 nomatch", 2},
		{"action.txt", "127.0.0.1 allow", 1},
		{"geo.txt", "0.0.0.0 0;", 1},
		{"two-addresses.txt", "0.0.0.0 0.255.255.255", 1},
		{"negation.txt", "10.0.0.0/8\n!10.1.0.0/16", 2},
		{"spaced-negation.txt", "10.0.0.0/8\n! 10.1.0.0/16 office", 2},
		{"negated-name.txt", "root\n!admin", 2},
		{"nginx.conf", "allow 192.0.2.1;\ndeny all;", 1},
		{"iptables.txt", "*filter\n:INPUT ACCEPT [0:0]\n-A INPUT -s 192.0.2.1 -j DROP", 2},
		{"wrappers.deny", "ALL:192.0.2.1,192.0.2.2", 1},
		{"dnsmasq.conf", "address=/a.example/0.0.0.0", 1},
		{"unbound.conf", "server:\nlocal-zone: \"a.example\" refuse", 1},
		{"policy.zone", "$TTL 300\na.example CNAME .", 1},
		{"filter.txt", "! Title: ads\n||a.example^", 2},
		{"exception.txt", "a.example\n@@||b.a.example^", 2},
		{"sections.txt", "[deny]\na.example\n[allow]\nb.example", 1},
		{"labeled-range.txt", "Org:192.0.2.0-192.0.2.3", 1},
		{"registry.txt", "apnic|JP|ipv4|192.0.2.0|256", 1},
		{"ranges.json", "{\n\"syncToken\": \"1\",\n\"prefixes\": [{\"ip_prefix\": \"192.0.2.0/24\"}]}", 3},
		{"families.json", `{"addresses": ["192.0.2.0/24"], "ipv6_addresses": ["2001:db8::/32"]}`, 1},
		{"result.json", `{"result": {"ipv4_cidrs": ["192.0.2.0/24"]}, "success": true}`, 1},
		{"parameters.json", `{"Parameters": [{"Name": "a", "Value": "b"}]}`, 1},
		{"tree.json", `{"action": "get", "node": {"nodes": [{"key": "/a", "value": "b"}]}}`, 1},
		{"firewall.yaml", "name: deny-bad\nsourceRanges:\n- 192.0.2.0/24", 2},
		{"domains.json", `{"version": 1, "domains": ["ads.example", "tracker.example"]}`, 1},
		{"provider.yaml", "payload:\n- '+.ads.example'", 1},
		{"bulk.json", `[{"key": "p/a", "value": "Yg==", "base64": true}]`, 1},
		{"networks.jsonl", `{"cidr": "192.0.2.0/24", "sblid": "SBL1"}`, 1},
		{"rules.csv", "key,value,verdict\na,1,\nb,1,allow", 3},
		{"unnamed.csv", "key,,value\na,allow,1", 2},
		{"sorted.csv", "a,1\n\nkey,value\nz,2", 1},
		{"markdown.csv", "| key | value |\n| --- | --- |\n| a | 1 |", 2},
		{"aligned-markdown.csv", "key | value\n:-- | --:\na | 1", 2},
		{"hidden.map", ".example.com a\nwww.example.com b", 2},
		{"expression.map", "/a x\n^/a/[0-9]+ y", 2},
		{"suffix.map", "a.example b;\n.example.com c;", 2},
		{"deny.map", "deny 192.0.2.1;", 1},
		{"before.conf", "map_hash_bucket_size 128;\nmap $host $pool {\na b;\n}", 2},
		{"after.conf", "map $host $pool {\na b;\n}\ngzip on;", 4},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			directory := writeFiles(t, map[string]string{test.name: test.content})
			actual, err := loadPairs(filepath.Join(directory, test.name), Options{})
			message := fmt.Sprint(err)
			if !strings.Contains(message, fmt.Sprintf(": line %d: ", test.line)) {
				t.Errorf("entries = %q, error = %v, expected an error at line %d", actual, err, test.line)
			}
			for _, option := range []string{"--skip-invalid", "--key-column=1", "--widen", "--exact-keys"} {
				if strings.Contains(message, option) {
					t.Errorf("error %q suggests %s, which would change what the file does", message, option)
				}
			}
		})
	}
}

func TestValuesWithListsAreStored(t *testing.T) {
	checkFiles(t, []fileCase{
		{name: "routes.yaml", content: "a: {allow: [10.0.0.0/8]}\nb: [{weight: 1}]",
			expected: `p/a={"allow":["10.0.0.0/8"]} p/b=[{"weight":1}]`},
		{name: "pools.yaml", content: "a: [a.internal]\nb: [b.internal]",
			expected: `p/a=["a.internal"] p/b=["b.internal"]`},
		{name: "settings.yaml", content: "index: [index.html]\nroot: /srv", expected: `p/index=["index.html"] p/root=/srv`},
		{name: "explicit.json", content: `{"office": ["10.0.0.0/8"]}`, options: Options{Keys: RelativeKeys},
			expected: `p/office=["10.0.0.0/8"]`},
	})
}

func encodeUTF16(text string) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		encoded = append(encoded, byte(unit), byte(unit>>8))
	}
	return string(encoded)
}

func TestResavedFilesGiveTheSameEntries(t *testing.T) {
	const expected = "p/a.example=1 p/b.example=1"
	for name, content := range map[string]string{
		"list.txt":    "a.example\nb.example\n",
		"hosts":       "0.0.0.0 a.example\n0.0.0.0 b.example\n",
		"table.csv":   "key,value\na.example,1\nb.example,1\n",
		"haproxy.map": "a.example 1\nb.example 1\n",
		"nginx.map":   "a.example 1;\nb.example 1;\n",
		"a.jsonl":     `{"key":"p/a.example","value":1}` + "\n" + `{"key":"p/b.example","value":1}` + "\n",
		"a.json":      "{\"a.example\": 1,\n\"b.example\": 1}\n",
		"a.yaml":      "a.example: 1\nb.example: 1\n",
		"a.toml":      "'a.example' = 1\n'b.example' = 1\n",
	} {
		for variant, resaved := range map[string]string{
			"CRLF":            strings.ReplaceAll(content, "\n", "\r\n"),
			"CR":              strings.ReplaceAll(content, "\n", "\r"),
			"byte-order mark": "\ufeff" + content,
			"UTF-16":          encodeUTF16(content),
			"blank lines":     "\n" + strings.ReplaceAll(content, "\n", "\n \n"),
			"no last newline": strings.TrimSpace(content),
		} {
			actual, err := loadPairs(filepath.Join(writeFiles(t, map[string]string{name: resaved}), name), Options{})
			if actual != expected {
				t.Errorf("%s with %s: entries = %q, error = %v, expected %q", name, variant, actual, err, expected)
			}
		}
	}
}

func TestConcatenatedYAMLFilesLoseTheirByteOrderMarks(t *testing.T) {
	checkFiles(t, []fileCase{
		{name: "keys.yaml", content: "\ufeffa: 1\r\n\ufeffb: 2\r\n", expected: "p/a=1 p/b=2",
			notice: "byte-order mark"},
		{name: "leading.yaml", content: "\ufeff\ufeff\ufeffa: 1\nb: 2\n", expected: "p/a=1 p/b=2"},
		{name: "doubled.yaml", content: "a: 1\n\ufeff\ufeffb: 2\n", expected: "p/a=1 p/b=2",
			notice: "byte-order mark"},
		{name: "cr.yaml", content: "\ufeffa: 1\r\ufeffb: 2\r", expected: "p/a=1 p/b=2"},
		{name: "documents.yaml", content: "\ufeff---\na: 1\n\ufeff---\nb: 2\n", expected: "p/a=1 p/b=2",
			notice: "byte-order mark"},
	})
}
