package input

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/kv"
)

func writeFiles(t *testing.T, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

// loadPairs returns the entries at path as space-separated key=value pairs.
func loadPairs(path string, options Options) (string, error) {
	options.Prefix = cmp.Or(options.Prefix, "p/")
	source, err := OpenSource(path, nil, options)
	if err != nil {
		return "", err
	}
	entries, err := source.Load()
	var pairs []string
	for _, entry := range entries {
		pair := entry.Key + "=" + entry.Value
		if entry.TTL != 0 {
			pair += "@" + entry.TTL.String()
		}
		pairs = append(pairs, pair)
	}
	return strings.Join(pairs, " "), err
}

type fileCase struct {
	name, content string
	options       Options
	expected      string
}

var validFiles = []fileCase{
	{name: "records.jsonl", content: "\ufeff{\"key\":\"p/b\",\"value\":\"\"}\r\n\r\n# note\n{\"key\":\"p/a\",\"value\":{\"n\": 1.10},\"mod_index\":3}", expected: `p/a={"n":1.10} p/b=`},
	{name: "binary.jsonl", content: `{"key_base64":"cC//","value_base64":"","ttl":"30s"}`, expected: "p/\xff=@30s"},
	{name: "one-record.json", content: `{"key":"p/a","value":"b"}`, expected: "p/a=b"},
	{name: "relative.jsonl", content: `{"key":"a","value":"b"}`, options: Options{Keys: RelativeKeys}, expected: "p/a=b"},
	{name: "object.json", content: `{"b": 12345678901234567890, "a": "x\n", "c": [true]}`, expected: "p/a=x\n p/b=12345678901234567890 p/c=[true]"},
	{name: "array.json", content: `["a", 64500, {"key": "p/c", "value": "d"}]`, expected: "p/64500=1 p/a=1 p/c=d"},
	{name: "scalars.yaml", content: "a: 010\nno: NO\nc: 1.10 # note\n---\nd: ''\n---\n", expected: "p/a=010 p/c=1.10 p/d= p/no=NO"},
	{name: "nested.yml", content: "a: &base {z: 1.0, on: 2024-01-02, t: True}\nb:\n  <<: *base\n  z: [~, '2']\n", expected: `p/a={"z":1.0,"on":"2024-01-02","t":true} p/b={"z":[null,"2"],"on":"2024-01-02","t":true}`},
	{name: "sequence.yaml", content: "- 10.0.0.0/8\n- {key: p/a, value: b, ttl: 1m}\n", expected: "p/10.0.0.0/8=1 p/a=b@1m0s"},
	{name: "full.yaml", content: "p/a: b", options: Options{Keys: FullKeys}, expected: "p/a=b"},
	{name: "TABLE.CSV", content: "Value;Key;TTL\n\"x;y\"; a ;\n;b;1s\n", expected: "p/a=x;y p/b=@1s"},
	{name: "columns.csv", content: "host,backend\na,b\n", options: Options{KeyColumn: "Host", ValueColumn: "backend"}, expected: "p/a=b"},
	{name: "keys.csv", content: "key,note\na,b\n", options: Options{ListValue: new("deny")}, expected: "p/a=deny"},
	{name: "array.jsonl", content: `[{"key":"p/a","value":"b"}]`, expected: "p/a=b"},
	{name: "drop.txt", content: "; header\n! title, 2024\n1.2.3.0/24 ; SBL1\n\n\t::1\u00a0# note\n// end", expected: "p/1.2.3.0/24=1 p/::1=1"},
	{name: "hosts", content: "127.0.0.1 localhost\nff02::1 ip6-allnodes\n0.0.0.0 a.example b.example # ads\n", expected: "p/a.example=1 p/b.example=1"},
	{name: "ipv6.txt", content: "2001:DB8:0::/32\n2001:0db8::0001\nAB:CD\n", expected: "p/2001:db8::/32=1 p/2001:db8::1=1 p/AB:CD=1"},
	{name: "mapped.txt", content: "::ffff:192.0.2.7\n::FFFF:10.0.0.0/104\n", expected: "p/10.0.0.0/8=1 p/192.0.2.7=1"},
	{name: "exact.txt", content: "192.0.2.7/24\n::A\n", options: Options{Keys: RelativeKeys}, expected: "p/192.0.2.7/24=1 p/::A=1"},
	{name: "empty.json", content: "\n"},
}

var invalidFiles = []fileCase{
	{name: "duplicate.txt", content: "a\nb\n\na\n", expected: `line 4: duplicate key "p/a", first on line 1`},
	{name: "duplicate.json", content: "{\n\"a\": 1,\n\"a\": 2}", expected: `line 3: duplicate key "a"`},
	{name: "duplicate.yaml", content: "a:\n  x: 1\n  x: 2\n", expected: `line 3: duplicate key "x"`},
	{name: "truncated.jsonl", content: "{\"key\":\"p/a\",\"value\":\"b\"}\n{\"key\":\"p/b\",\"val", expected: "line 2: "},
	{name: "misspelled.jsonl", content: `{"key":"p/a","val":"b"}`, expected: `line 1: record needs exactly one of "value"`},
	{name: "outside.jsonl", content: `{"key":"q/a","value":"b"}`, expected: `line 1: key "q/a" is outside prefix "p/"`},
	{name: "ttl.jsonl", content: `{"key":"p/a","value":"b","ttl":"-1s"}`, expected: "line 1: ttl is"},
	{name: "surrogate.jsonl", content: `{"key":"p/a","value":"\ud800"}`, expected: "line 1: "},
	{name: "truncated.json", content: "{\n\"a\": 1,\n", expected: "unexpected EOF"},
	{name: "concatenated.json", content: "{\"a\": 1}\n{\"b\": 2}", expected: "line 2: text follows"},
	{name: "null.json", content: "{\n\"a\": null}", expected: "line 2: value is null"},
	{name: "null.yaml", content: "a: b\nc:\n", expected: `line 2: key "c" has no value`},
	{name: "prefixed.yaml", content: "p/a: b", expected: "line 1: key \"p/a\" already starts with prefix"},
	{name: "separator.yaml", content: "a: b", options: Options{Prefix: "routes"}, expected: `would become "routesa"`},
	{name: "tag.yaml", content: "a: !include b", expected: `line 1: tag "!include"`},
	{name: "octal.yaml", content: "a: {n: 010}", expected: `line 1: "010" is not a JSON number`},
	{name: "cycle.yaml", content: "a: &x [*x]", expected: "levels of nesting"},
	{name: "words.txt", content: "a\n404 Not Found\n", expected: "line 2: \"404 Not Found\" has several words"},
	{name: "host-bits.txt", content: "192.0.2.7/24\n", expected: "line 1: network 192.0.2.7/24 has host bits set"},
	{name: "page.txt", content: "<html>\n", expected: "line 1: entry"},
	{name: "invisible.txt", content: "a\u200b\n", expected: "line 1: key \"a\\u200b\" contains an invisible"},
	{name: "long.txt", content: strings.Repeat("a", kv.MaxKeySize), expected: "line 1: key has 4098 bytes"},
	{name: "headerless.csv", content: "a,b\n", expected: "no header row"},
	{name: "columns.csv", content: "key\na\n", expected: "pass --value-column"},
	{name: "empty-key.csv", content: "key,value\n,b\n", expected: "line 2: key is empty"},
	{name: "rules.xlsx", content: "PK", expected: "not a known format"},
}

func (c *fileCase) loadPairs(t *testing.T) (string, error) {
	return loadPairs(filepath.Join(writeFiles(t, map[string]string{c.name: c.content}), c.name), c.options)
}

func TestLoadReadsEachFormat(t *testing.T) {
	for _, test := range validFiles {
		t.Run(test.name, func(t *testing.T) {
			if actual, err := test.loadPairs(t); err != nil || actual != test.expected {
				t.Errorf("entries = %q, error = %v, expected %q", actual, err, test.expected)
			}
		})
	}
}

func TestLoadNamesTheInvalidLine(t *testing.T) {
	for _, test := range invalidFiles {
		t.Run(test.name, func(t *testing.T) {
			_, err := test.loadPairs(t)
			if _, isInput := errors.AsType[*Error](err); !isInput || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("error = %v, expected an Error with %q", err, test.expected)
			}
		})
	}
}

func TestLoadReadsDirectories(t *testing.T) {
	directory := writeFiles(t, map[string]string{"a.txt": "x", "sub/b.yaml": "y: 2", ".git/c": "z", "README.md": "# Rules", "a.txt~": "x"})
	for format, expected := range map[Format]string{AutoFormat: "p/x=1 p/y=2", Files: "p/a.txt=x p/sub/b.yaml=y: 2"} {
		if actual, err := loadPairs(directory, Options{Format: format}); err != nil || actual != expected {
			t.Errorf("format %s: entries = %q, error = %v, expected %q", format, actual, err, expected)
		}
	}
	_, err := loadPairs(writeFiles(t, map[string]string{"a.txt": "x", "b.txt": "\nx"}), Options{})
	if !regexp.MustCompile(`b.txt: line 2: duplicate key "p/x", first on line 1 of .*a.txt`).MatchString(fmt.Sprint(err)) {
		t.Errorf("error = %v, expected both locations of the duplicate", err)
	}
}

func TestLoadMergesSortedRuns(t *testing.T) {
	const keyCount = 3 * sortRunSize
	var input strings.Builder
	for i := range keyCount {
		fmt.Fprintf(&input, "%06d\n", i*7919%keyCount)
	}
	source, _ := OpenSource(StandardInput, strings.NewReader(input.String()), Options{})
	entries, err := source.Load()
	if err != nil || len(entries) != keyCount || !slices.IsSortedFunc(entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) }) {
		t.Errorf("%d entries, error = %v, expected %d in key order", len(entries), err, keyCount)
	}
	source, _ = OpenSource(StandardInput, strings.NewReader(input.String()+"000000"), Options{})
	if _, err := source.Load(); !strings.HasSuffix(fmt.Sprint(err), "first on line 1") {
		t.Errorf("error = %v, expected the duplicate of line 1", err)
	}
}

func FuzzLoad(f *testing.F) {
	for _, seed := range slices.Concat(validFiles, invalidFiles) {
		f.Add(seed.content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		for _, format := range []Format{JSONLines, JSON, YAML, CSV, List} {
			source, _ := OpenSource(StandardInput, strings.NewReader(content), Options{Prefix: "p/", Format: format})
			entries, _ := source.Load()
			for i, entry := range entries {
				if !strings.HasPrefix(entry.Key, "p/") || i > 0 && entries[i-1].Key >= entry.Key || entry.TTL < 0 {
					t.Fatalf("format %s: entry %d of %+v is outside the prefix, out of order or has a negative TTL", format, i, entries)
				}
			}
		}
	})
}

func FuzzExportedLineRoundTrips(f *testing.F) {
	f.Add("key\r", []byte("\xff\x00"))
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		entry, err := decodeRecord(apitypes.AppendItem(nil, key, value, 0, time.Unix(5, 7)))
		if expected := (Entry{Key: key, Value: string(value), ExpiresAt: 5e9 + 7}); err != nil || entry != expected {
			t.Fatalf("entry = %+v, error = %v, expected %+v", entry, err, expected)
		}
	})
}
