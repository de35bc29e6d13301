package input

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/model/kv"
)

// fileCase expects either the entries of loadPairs or an error that contains
// refusal. The notices must contain notice.
type fileCase struct {
	name, content             string
	options                   Options
	expected, refusal, notice string
}

func checkFiles(t *testing.T, cases []fileCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			var notices string
			test.options.Notify = func(notice string) { notices += notice + "\n" }
			directory := writeFiles(t, map[string]string{test.name: test.content})
			actual, err := loadPairs(filepath.Join(directory, test.name), test.options)
			if test.refusal != "" {
				if _, isInput := errors.AsType[*Error](err); !isInput || !strings.Contains(err.Error(), test.refusal) {
					t.Errorf("entries = %q, error = %v, expected an error with %q", actual, err, test.refusal)
				}
			} else if err != nil || actual != test.expected {
				t.Errorf("entries = %q, error = %v, expected %q", actual, err, test.expected)
			}
			if !strings.Contains(notices, test.notice) {
				t.Errorf("notices = %q, expected %q", notices, test.notice)
			}
		})
	}
}

func TestRecords(t *testing.T) { checkFiles(t, recordCases) }

func TestDocuments(t *testing.T) { checkFiles(t, documentCases) }

func TestTables(t *testing.T) { checkFiles(t, tableCases) }

func TestLists(t *testing.T) { checkFiles(t, listCases) }

func TestFilesOfOtherPrograms(t *testing.T) { checkFiles(t, foreignCases) }

var recordCases = []fileCase{
	{name: "records.jsonl", expected: `p/a={"n":1.10} p/b=`, content: "\ufeff" + `{"key":"p/b","value":""}` +
		"\r\n\r\n# note\n" + `{"key":"p/a","value":{"n": 1.10},"mod_index":3}`},
	{name: "binary.jsonl", content: `{"key_base64":"cC//","value_base64":"","ttl":"30s"}`, expected: "p/\xff=@30s"},
	{name: "one-record.json", content: `{"ttl":"1s","key":"p/a","value":"b"}`, expected: "p/a=b@1s"},
	{
		name: "relative.jsonl", content: `{"key":"a","value":"b"}`, options: Options{Keys: RelativeKeys},
		expected: "p/a=b",
	},
	{name: "array.jsonl", content: `[{"key":"p/a","value":"b"}]`, expected: "p/a=b"},
	{name: "case.jsonl", content: `{"Key":"p/a","Value":"b","expiresAt":"2200-01-01T00:00:00Z","ttl":null}`,
		expected: "p/a=b@2200-01-01T00:00:00Z"},
	{
		name: "exact.jsonl", content: `{"key":"p/2001:DB8::/32","value":"1","exact_key":true}`,
		expected: "p/2001:DB8::/32=1",
	},
	{name: "members.jsonl", content: `{"asn":64500,"cc":"NL"}`, options: Options{KeyColumn: "asn", ValueColumn: "cc"},
		expected: "p/64500=NL"},
	{name: "expired.jsonl", content: `{"key":"p/a","value":"b","expires_at":"2001-01-01T00:00:00Z"}`,
		expected: "p/a=b@2001-01-01T00:00:00Z", notice: "has already expired"},
	{name: "longest.jsonl", expected: "p/a=1 p/b=1@2h0m0s", content: `{"key":"p/a","value":1,"ttl":"1h"}
		{"key":"p/a","value":1}
		{"key":"p/b","value":1,"ttl":"2h"}
		{"key":"p/b","value":1,"ttl":"1h"}`},
	{name: "flatten.jsonl", content: `{"key":"p/a","value":{"b":[1]},"ttl":"1s"}`, options: Options{Flatten: true},
		expected: "p/a/b/0=1@1s"},
	{name: "keyless.jsonl", content: `{"ip":"192.0.2.1"}`, refusal: `line 1: unknown field "ip"`},
	{
		name: "expiry.jsonl", content: `{"key":"p/a","value":"b","expires":"1h"}`,
		refusal: `unknown field "expires"`,
	},
	{name: "operation.jsonl", content: `{"op":"delete","key":"p/a","value":""}`, refusal: `unknown field "op"`},
	{name: "truncated.jsonl", content: `{"key":"p/a","value":"b"}` + "\n" + `{"key":"p/b","val`, refusal: "line 2: "},
	{name: "indented.json", content: "{\n \"key\": \"p/a\",\n \"value\": \"b\"\n}", refusal: "`jq -c`"},
	{name: "two.jsonl", content: `{"key":"p/a","value":"b"}{"key":"p/b","value":"b"}`, refusal: "line 1: text follows"},
	{name: "misspelled.jsonl", content: `{"key":"p/a","val":"b"}`, refusal: `line 1: unknown field "val"`},
	{name: "null.jsonl", content: `{"key":"p/a","value":null}`, refusal: "line 1: value is null"},
	{name: "outside.jsonl", content: `{"key":"q/a","value":"b"}`, refusal: `line 1: key "q/a" is outside prefix "p/"`},
	{name: "ttl.jsonl", content: `{"key":"p/a","value":"b","ttl":3600}`, refusal: `line 1: ttl is "3600"`},
	{name: "surrogate.jsonl", content: `{"key":"p/a","value":"\ud800"}`, refusal: "line 1: "},
}

var documentCases = []fileCase{
	{name: "phone.yaml", content: "a: {phone: +4930123, id: 1_0, port: 80}",
		expected: `p/a={"phone":4930123,"id":10,"port":80}`,
		notice:   "+4930123 is stored as 4930123; write it between quotes to keep it as text (and 1 more"},
	{name: "numbers.yaml", expected: "p/+49=2027_01 p/0x1F=True", options: Options{KeyColumn: "id"},
		content: "- id: +49\n  value: 2027_01\n- id: 0x1F\n  value: True\n"},
	{name: "nested-numbers.yaml", expected: "p/a/n=0x1F", options: Options{KeyColumn: "id", Flatten: true},
		content: "- id: a\n  value: {n: 0x1F}\n"},
	{name: "key-member.json", content: "{\n \"key\": 1,\n \"other\": 2\n}", expected: "p/key=1 p/other=2"},
	{name: "empty.json", content: "\n"},
	{name: "object.json", content: `{"b": 12345678901234567890, "a": "x\n", "c": [true], "a": "x\n"}`,
		expected: "p/a=x\n p/b=12345678901234567890 p/c=[true]"},
	{name: "array.json", content: `["Ads.Example", 64500, {"key": "p/c", "value": "d"}]`,
		expected: "p/64500=1 p/Ads.Example=1 p/c=d"},
	{name: "flatten.json", content: `{"10.0.0.1": [{"a": 1.10}, "x"], "tls": {}, "none": []}`,
		options: Options{Flatten: true}, expected: "p/10.0.0.1/0/a=1.10 p/10.0.0.1/1=x p/tls=", notice: "empty array"},
	{
		name: "conflict.json", content: "{\n\"a\": 1,\n\"a\": 2}",
		refusal: `line 3: duplicate key "p/a", first on line 2`,
	},
	{name: "nested-duplicate.json", content: `{"a": {"x": 1, "x": 2}}`, refusal: `line 1: duplicate key "x"`},
	{name: "truncated.json", content: "{\n\"a\": 1,\n", refusal: "unexpected EOF"},
	{name: "concatenated.json", content: "{\n\"a\": 1}\n{\"b\": 2}", refusal: "line 3: text follows"},
	{name: "null.json", content: "{\n\"a\": null}", refusal: "line 2: value is null"},

	{name: "scalars.yaml", content: "a: 010\nno: NO\nc: 1.10 # note\n---\nd: ''\n---\n",
		expected: "p/a=010 p/c=1.10 p/d= p/no=NO"},
	{name: "nested.yml", content: "a: &base {z: 1.0, on: 2024-01-02, t: True}\nb:\n  <<: *base\n  z: [~, '2']\n",
		expected: `p/a={"z":1.0,"on":"2024-01-02","t":true} p/b={"z":[null,"2"],"on":"2024-01-02","t":true}`},
	{name: "sequence.yaml", content: "- 10.0.0.0/8\n- {key: p/a, value: b, ttl: 1m}\n",
		expected: "p/10.0.0.0/8=1 p/a=b@1m0s"},
	{name: "full.yaml", content: "p/::a1: b", options: Options{Keys: FullKeys}, expected: "p/::a1=b"},
	{name: "version.yaml", content: "# note\n%YAML 1.2\n---\na: \"\\/x\"\nb: |-\n  %YAML 1.2\n",
		expected: "p/a=/x p/b=%YAML 1.2"},
	{name: "numbers.yaml", content: "a: [0644, .5, -.5e3, +1, 1., 1_000, 0x1F, 0o17, .inf]",
		expected: `p/a=["0644",0.5,-0.5e3,1,1,1000,31,15,".inf"]`, notice: `stored as the string "0644" (and 1 more`},
	{name: "traefik.yaml", content: "http:\n  routers: {site: {rule: r}}",
		expected: `p/http={"routers":{"site":{"rule":"r"}}}`,
		notice:   "--flatten"},
	{name: "flatten.yaml", content: "http:\n  a: &x {mode: 0644, urls: [u, v]}\n  b: {<<: *x, urls: w}",
		options: Options{Flatten: true}, expected: "p/http/a/mode=0644 p/http/a/urls/0=u p/http/a/urls/1=v " +
			"p/http/b/mode=0644 p/http/b/urls=w"},
	{
		name: "collision.yaml", content: "a/b: 1\na:\n  b: 2", options: Options{Flatten: true},
		refusal: "line 3: duplicate key",
	},
	{name: "ports.yaml", content: "ports: {80: ['a,b', 0x10]}", options: Options{Flatten: true},
		expected: "p/ports/80/0=a,b p/ports/80/1=0x10"},
	{name: "traefik.yaml", content: "http:\n  routers:\n    80: {rule: a}", options: Options{Flatten: true},
		refusal: `line 3: at key "http/routers", Traefik's etcd provider would take the name "80" for an array index`},
	{name: "empty-merge.yaml", content: "tls: {<<: {}}", options: Options{Flatten: true}, expected: "p/tls="},
	{name: "duplicate.yaml", content: "a:\n  x: 1\n  x: 2\n", refusal: `line 3: duplicate key "x"`},
	{name: "null.yaml", content: "a: b\nc:\n", refusal: "line 2: value is null"},
	{name: "null-element.yaml", content: "- a\n- ~\n", refusal: `line 2: "null" is not a record`},
	{name: "syntax.yaml", content: "a:\n\tb: c\n", refusal: `in "\tb: c"`},
	{name: "prefixed.yaml", content: "p/a: b", refusal: `line 1: key "p/a" already starts with prefix`},
	{name: "separator.yaml", content: "a: b", options: Options{Prefix: "routes"}, refusal: `would become "routesa"`},
	{name: "tag.yaml", content: "a: !include b", refusal: `line 1: tag "!include"`},
	{name: "collection-tag.yaml", content: "a: !join [b]", refusal: `line 1: tag "!join"`},
	{name: "cycle.yaml", content: "a: &x [*x]", refusal: "levels of nesting"},
	{
		name: "flattened-cycle.yaml", content: "a: &x [*x]", options: Options{Flatten: true},
		refusal: "levels of nesting",
	},

	{name: "routes.toml", content: "\"a.example\" = \"x\"\nv = 1.10\n[t]\nz = [1_0, {on = true}]\na.b = 1979-05-27",
		expected: `p/a.example=x p/t={"z":[10,{"on":true}],"a":{"b":"1979-05-27"}} p/v=1.10`},
	{name: "flatten.toml", content: "[[s.servers]]\nurl = 'u'\n[[s.servers]]\n[s.servers.check]\npath = '/'",
		options: Options{Flatten: true}, expected: "p/s/servers/0/url=u p/s/servers/1/check/path=/"},
	{name: "unordered.toml", content: "[a.x]\n[b]\n'' = 1\n[a.y]", options: Options{Flatten: true},
		refusal: "line 3: a key below"},
	{name: "dotted.toml", content: "a = 1\nshop.example = 'x'", refusal: "line 2: TOML reads the dots"},
	{name: "syntax.toml", content: "a = 1\nb = x", refusal: "line 2: "},
	{name: "duplicate.toml", content: "a = 1\na = 2", refusal: `line 2: duplicate key "a", first on line 1`},
	{name: "redefined.toml", content: "a = []\n[a.b]", refusal: `line 2: duplicate key "a"`},
	{name: "table-array.toml", content: "[a]\n[[a]]", refusal: `line 2: duplicate key "a"`},
}

var tableCases = []fileCase{
	{name: "inner-crlf.csv", content: "key,value\na,\"x\r\ny\nz\"\n", expected: "p/a=x\r\ny\nz"},
	{name: "all-crlf.csv", content: "key,value\r\na,\"x\r\ny\"\r\n", expected: "p/a=x\ny", notice: "stored as LF"},
	{name: "german.csv", content: "key;value\na;#BEZUG!\n", refusal: "spreadsheet's error"},
	{name: "russian.csv", content: "key;value\na;#ДЕЛ/0!\n", refusal: "spreadsheet's error"},
	{name: "colour.csv", content: "key,value\na,#FFF\n", expected: "p/a=#FFF"},
	{name: "round.csv", content: "key,value\n2E+11,a\n", refusal: "key 2E+11 was rounded"},
	{name: "TABLE.CSV", content: "Value;Key;TTL\n\"x;y\"; a ;\n;b;1s\n", expected: "p/a=x;y p/b=@1s"},
	{name: "columns.csv", content: "host,backend,owner,unused,Comment\na,b,c,,d\n", expected: "p/a=b",
		options: Options{KeyColumn: "Host", ValueColumn: "backend", IgnoredColumns: []string{"owner"}}},
	{
		name: "keys.csv", content: "key,note\nAds.Shop,b\n", options: Options{ListValue: new("deny")},
		expected: "p/Ads.Shop=deny",
	},
	{name: "deadline.csv", content: "key,value,Expires At\na,1,2200-01-01 01:00:00+01\nb,1,\n",
		expected: "p/a=1@2200-01-01T00:00:00Z p/b=1"},
	{name: "spaces.csv", content: "key,value\na,\"Bearer \"\nb,Basic \n", expected: "p/a=Bearer  p/b=Basic",
		notice: `line 3: the spaces around value "Basic "`},
	{
		name: "comments.csv", content: "key,value\n#note\n# old,x\n\"#promo\",y\n", expected: "p/#promo=y",
		notice: "line 3: ",
	},
	{name: "json.tsv", content: "key\tvalue\na\t{\"pool\": \"a\"}\n", expected: `p/a={"pool": "a"}`},
	{name: "binary.csv", content: "key_base64,value_base64\n/w==,AA==\n", expected: "p/\xff=\x00"},
	{
		name: "title.csv", content: "Routes,\n\nkey,value\na,b\n", expected: "p/a=b",
		notice: "line 1: a title above the header",
	},
	{name: "no-header.csv", content: "\"a;\",b;c\nd,e\n", options: Options{NoHeader: true}, expected: "p/a;=b;c p/d=e"},
	{name: "bars.tsv", content: "a|b\t1\nc|d\t2\n", options: Options{NoHeader: true}, expected: "p/a|b=1 p/c|d=2"},
	{name: "declared.csv", content: "sep=;\na,b;1\n", options: Options{NoHeader: true}, expected: "p/a,b=1"},
	{name: "colon.csv", content: "sep=:\na,b:1\n", options: Options{NoHeader: true}, refusal: "line 1: expected a"},
	{name: "quoted.csv", content: "a,\"x; y\"\nb,\"z; w\"\n", options: Options{NoHeader: true},
		expected: "p/a=x; y p/b=z; w"},
	{name: "multiline.csv", content: "a,b;\"x\ny,z\"\nc,d;w\n", options: Options{NoHeader: true},
		refusal: "',' or ';'"},
	{name: "concatenated.csv", content: "sep=;\nkey;value\na;1\nsep=;\nkey;value\n", refusal: "line 4: "},
	{name: "tab-first.csv", content: "a\t1,2\n", options: Options{NoHeader: true}, expected: "p/a=1,2"},
	{name: "ambiguous.csv", content: "a,b;1\nc,d;2\n", options: Options{NoHeader: true}, refusal: "',' or ';'"},
	{name: "cut-utf16.csv", content: encodeUTF16("key,value\na,b") + "c", refusal: "line 2: text is not valid"},
	{name: "no-header.tsv", content: "7\t192.0.2.*\n",
		options:  Options{NoHeader: true, KeyColumn: "2", ListValue: new("1"), IgnoredColumns: []string{"1"}},
		expected: "p/192.0.2.0/24=1"},
	{name: "ignored.csv", content: "key,value,enabled\na,b,yes\n",
		options:  Options{IgnoredColumns: []string{"Enabled"}},
		expected: "p/a=b"},
	{
		name: "hash.csv", content: "key,value\na,b\n#promo,pool-a",
		refusal: `line 3: "#promo" may start a row or a comment`,
	},
	{name: "enabled.csv", content: "key,value,enabled\na,b,no\n", refusal: `line 2: unknown field "enabled"`},
	{name: "end.csv", content: "key,value,End IP\na,b,c\n", refusal: `unknown field "end_ip"`},
	{name: "until.csv", content: "key,value,Valid Until\na,b,c\n", refusal: `unknown field "valid_until"`},
	{name: "zone.csv", content: "key,value,expires_at\na,b,2200-01-01 00:00\n", refusal: "line 2: expires_at is"},
	{name: "sorted.csv", content: "a,1\nkey,value\nz,2\n", refusal: "line 1: a row is above the header"},
	{name: "calc.csv", content: "key,value\na,Err:502\n", refusal: "line 2: Err:502 is a spreadsheet's error"},
	{name: "dashes.csv", content: "key|value\na|---\n\"-\"|-\n", expected: "p/-=- p/a=---"},
	{name: "calc-quoted.csv", content: "key,value\na,\"Err:502\"\n", expected: "p/a=Err:502"},
	{name: "formula.csv", content: "key,value\na,#N/A\n", refusal: "line 2: #N/A is a spreadsheet's error"},
	{name: "rounded.csv", content: "key,value\n1.92169E+11,a\n", refusal: "line 2: key 1.92169E+11 was rounded"},
	{name: "headerless.csv", content: "a,b\n", refusal: "pass --no-header"},
	{name: "one-column.csv", content: "a\n", options: Options{NoHeader: true}, refusal: "--value=1"},
	{name: "valueless.csv", content: "key\na\n", refusal: "pass --value-column"},
	{name: "empty-key.csv", content: "key,value\n,b\n", refusal: "line 2: key is empty"},
	{name: "rules.xlsx", content: "PK", refusal: "not a known format"},
}

var listCases = []fileCase{
	{name: "drop.txt", content: "; header\n! title, 2024\n1.2.3.0/24 ; SBL1\n\n\t::1\u00a0# note\n// end",
		expected: "p/1.2.3.0/24=1 p/::1=1"},
	{name: "repeated.txt", content: "192.0.2.1\n::ffff:192.0.2.1\n192.0.2.1\n", expected: "p/192.0.2.1=1"},
	{name: "hosts",
		content: "127.0.0.1 localhost\nff02::1 ip6-allnodes\n255.255.255.255 broadcasthost\n0.0.0.0 0.0.0.0\n" +
			"0.0.0.0 A.example. Tracker#ads b.example\n", expected: "p/a.example=1 p/tracker=1"},
	{name: "compact.hosts", content: "0 a.example b.example", expected: "p/a.example=1 p/b.example=1"},
	{name: "ranges.txt", content: "10.0.0.0 - 10.0.0.2\n127.0.0.0 255.0.0.0\n0.0.0.0 - 0.255.255.255\n10.1.0.0 /16",
		expected: "p/0.0.0.0/8=1 p/10.0.0.0/31=1 p/10.0.0.2=1 p/10.1.0.0/16=1 p/127.0.0.0/8=1",
		notice:   "(and 2 more like it)"},
	{name: "counts.txt", content: "# IP count\n192.0.2.1\t7\n192.0.2.2#4#x\n0.0.0.0 a.example",
		options: Options{KeyColumn: "1"}, expected: "p/192.0.2.1=1 p/192.0.2.2=1 p/a.example=1"},
	{
		name: "values.txt", content: "  7 192.0.2.1", options: Options{KeyColumn: "2", ValueColumn: "1"},
		expected: "p/192.0.2.1=7",
	},
	{name: "urls.txt", content: "http://a.example/x?y=1\n192.0.2.1:80",
		options:  Options{Notation: notation.Rules{Widen: true}},
		expected: "p/192.0.2.1=1 p/a.example=1"},
	{name: "exact.txt", content: "192.0.2.7/24\n::A\n", options: Options{Notation: notation.Rules{Exact: true}},
		expected: "p/192.0.2.7/24=1 p/::A=1"},
	{
		name: "count.txt", content: "192.0.2.1\t7",
		refusal: `line 1: "192.0.2.1 7" has several words`,
	},
	{
		name: "two-columns.txt", content: "192.0.2.1,192.0.2.9", options: Options{KeyColumn: "1"},
		refusal: "two addresses",
	},
	{name: "two.txt", content: "192.0.2.1 192.0.2.9", refusal: "several words"},
	{name: "mapping.hosts", content: "192.0.2.1 a.example", refusal: "several words"},
	{name: "words.txt", content: "a\n404 Not Found\n", refusal: `line 2: "404 Not Found" has several words`},
	{name: "host-bits.txt", content: "192.0.2.7/24\n", refusal: `line 1: "192.0.2.7/24" has host bits set`},
	{name: "page.txt", content: "<html>\n", refusal: `line 1: "<html>" contains`},
	{name: "invisible.txt", content: "a\u200bb\n", refusal: `line 1: key "a\u200bb" contains an invisible`},
	{name: "long.txt", content: strings.Repeat("a", kv.MaxKeySize), refusal: "line 1: key has 4098 bytes"},
}

const (
	consulExport = `[{"key": "p/", "flags": 0, "value": ""},
		{"key": "p/api", "flags": 0, "value": "cG9vbC1h"}, {"key": "p/empty", "flags": 0, "value": ""}]`
	etcdctlOutput = `{"header":{"cluster_id":14841639068965178418,"revision":3},"kvs":[` +
		`{"key":"cC9hcGk=","create_revision":2,"mod_revision":2,"version":1,"value":"cG9vbC1h"},` +
		`{"key":"cC9lbXB0eQ==","create_revision":3,"mod_revision":3,"version":1}],"count":2}` + "\n"
)

var foreignCases = []fileCase{
	{name: "consul.json", content: consulExport, options: Options{Format: Consul}, expected: "p/api=pool-a p/empty=",
		notice: "Consul folder"},
	{name: "consul-api.json", content: `[{"LockIndex":0,"Key":"p/a","Flags":0,"Value":null,"ModifyIndex":7}]`,
		options: Options{Format: Consul}, expected: "p/a="},
	{
		name: "consul-auto.json", content: consulExport,
		refusal: "line 1: \"flags\" marks an export of Consul",
	},
	{name: "consul-flags.json", content: `[{"key":"p/a","flags":42,"value":""}]`, options: Options{Format: Consul},
		refusal: "has flags 42"},
	{name: "etcd.json", content: etcdctlOutput + `{"header":{}}`, options: Options{Format: Etcdctl},
		expected: "p/api=pool-a p/empty="},
	{name: "etcd-auto.json", content: etcdctlOutput, refusal: "--format=etcdctl"},
	{
		name: "etcd-kvs.json", content: `[{"key":"cC9h","create_revision":2,"value":"eA=="}]`,
		refusal: "--format=etcdctl",
	},
	{
		name: "etcd-limit.json", content: `{"kvs":[],"more":true}`, options: Options{Format: Etcdctl},
		refusal: "incomplete",
	},
	{name: "etcd-lease.json", content: `{"kvs":[{"key":"cC9h","lease":7587900120112298246}]}`,
		options: Options{Format: Etcdctl}, refusal: `key "p/a" has a lease`},
	{name: "etcd.txt", content: "p/api\npool-a\n", options: Options{Format: Etcdctl}, refusal: "-w json"},

	{name: "haproxy.map", content: "# note\n192.0.2.0/24 b\n  a.example \t pool a \n",
		expected: "p/192.0.2.0/24=b p/a.example=pool a"},
	{name: "mask.map", content: "a b\n192.0.2.0/255.255.255.0 b\n", refusal: "a spelling that lookups do not find"},
	{name: "valueless.map", content: "a b\nc\n", refusal: `line 2: key "c" has no value`},
	{name: "nginx.map", content: "# note\n\"a b\" 'x;\\'y'; \\default z;\n/c#d\n  \"\"; # note",
		expected: "p//c#d= p/a b=x;'y p/default=z"},
	{name: "geo.conf", content: "geo $blocked {\n ranges;\n 10.0.0.0-10.0.0.3 1;\n}", expected: "p/10.0.0.0/30=1"},
	{
		name: "default.conf", content: "map $host $pool {\n default none;\n}",
		refusal: `line 2: "default" is a directive`,
	},
	{name: "pattern.map", content: "a b;\n~^www c;", refusal: `line 2: "~^www" is a pattern`},
	{name: "hostnames.map", content: "hostnames;\n*.a.example c;", refusal: "line 2: \"*.a.example\" is a pattern"},
	{name: "variable.map", content: "a $host;", refusal: "has a variable"},
	{name: "truncated.map", content: "a b;\nc d", refusal: "line 2: the file ends"},
}
