package input

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
)

// Each flag must change the entries or the notices of each file, or else be refused.
func TestEveryFlagHasAnEffectOrIsRefused(t *testing.T) {
	files := map[string]string{
		"a.jsonl": `{"key":"p/a","value":{"b":1}}`, "mapping.json": "{\n\"a\": {\"b\": 1}}", "array.json": `["a"]`,
		"a.yaml": "a: {b: 1}", "a.toml": "a = {b = 1}", "a.csv": "key,value\na,b", "a.txt": "a",
		"haproxy.map": "a b", "nginx.map": "a b;",
	}
	flags := map[string]Options{
		"--key-column": {KeyColumn: "id"}, "--value-column": {ValueColumn: "id"}, "--last-column": {LastColumn: "id"},
		"--ignore-column": {IgnoredColumns: []string{"value"}}, "--no-header": {NoHeader: true},
		"--value": {ListValue: new("x")}, "--flatten": {Flatten: true}, "--haproxy-match": {HAProxyMatch: "ip"},
		"--widen": {Notation: notation.Rules{Widen: true}},
	}
	for name, content := range files {
		path := filepath.Join(writeFiles(t, map[string]string{name: content}), name)
		withoutFlag, err := loadPairs(path, Options{})
		if err != nil {
			t.Fatal(err)
		}
		for flag, options := range flags {
			isVacuous := name == "array.json" && flag == "--flatten" || name == "a.txt" && flag == "--widen" ||
				name == "array.json" && flag == "--widen" // These apply, but the entry needs no change.
			if actual, err := loadPairs(path, options); err == nil && actual == withoutFlag && !isVacuous {
				t.Errorf("%s with %s: entries = %q as without it, expected other entries or an error",
					name, flag, actual)
			}
		}
	}
}

func TestFlagNeedsOnlyOneFileOfADirectory(t *testing.T) {
	directory := writeFiles(t, map[string]string{"a.csv": "host,value\na,1", "b.txt": "b", "c.json": "{\n\"c\": 1}"})
	const expected = "p/a=1 p/b=1 p/c=1"
	if actual, err := loadPairs(directory, Options{KeyColumn: "host"}); err != nil || actual != expected {
		t.Errorf("entries = %q, error = %v, expected %q", actual, err, expected)
	}
}

func TestScanRefusesAFlagBeforeItsFirstEntry(t *testing.T) {
	source, _ := OpenSource(StandardInput, strings.NewReader(`{"key":"a","value":"b"}`), Options{NoHeader: true})
	err := source.Scan(func(entry Entry) error { return fmt.Errorf("visited %v", entry) })
	if !strings.Contains(fmt.Sprint(err), "--no-header has no effect") {
		t.Errorf("error = %v, expected a refusal of --no-header", err)
	}
}

func TestFeedMeansTheSameWithAnyRecordCount(t *testing.T) {
	longValue := strings.Repeat("v", 2*headSize)
	for _, test := range []struct {
		record, pair string
		options      Options
	}{
		{`{"id":"k%d","reason":"x"}`, "p/k%d=x", Options{KeyColumn: "id", ValueColumn: "reason"}},
		{`{"reason":"x","key":"p/k%d"}`, "p/k%d=x", Options{ValueColumn: "reason"}},
		{`{"ttl":"1s","key":"p/k%d"}`, "p/k%d=x@1s", Options{ListValue: new("x")}},
		{`{"Key":"p/k%d","Value":"x"}`, "p/k%d=x", Options{}},
		{`{"note":"","key":"p/k%d","value_base64":"eA=="}`, "p/k%d=x", Options{}},
		{`{"note":"","value":"` + longValue + `","key":"p/k%d"}`, "p/k%d=" + longValue, Options{}},
	} {
		for _, name := range []string{"feed.json", "feed.jsonl", "feed.txt", "feed"} {
			var content string
			var pairs []string
			for count := range 3 {
				path := filepath.Join(writeFiles(t, map[string]string{name: content}), name)
				actual, err := loadPairs(path, test.options)
				if expected := strings.Join(pairs, " "); err != nil || actual != expected {
					t.Errorf("%s with %d of %.60s: entries = %.60q, error = %v, expected %.60q",
						name, count, test.record, actual, err, expected)
				}
				content += fmt.Sprintf(test.record+"\n", count)
				pairs = slices.Concat(pairs, []string{fmt.Sprintf(test.pair, count)})
			}
		}
	}
}

func TestSkipInvalidLeavesOutRecords(t *testing.T) {
	const entry, metadata = `{"cidr":"192.0.2.0/24","id":"A1"}` + "\n", `{"type":"metadata","records":1}` + "\n"
	strict := Options{KeyColumn: "cidr", ValueColumn: "id"}
	skipping := Options{KeyColumn: "cidr", ValueColumn: "id", SkipInvalid: true}
	checkFiles(t, []fileCase{
		{name: "last.json", content: entry + metadata, options: skipping, expected: "p/192.0.2.0/24=A1",
			notice: `line 2: skipped: record has no "cidr"`},
		{name: "first.json", content: metadata + entry, options: skipping, expected: "p/192.0.2.0/24=A1"},
		{name: "null.json", content: entry + `{"cidr":"10.0.0.0/8","id":null}`, options: skipping,
			expected: "p/192.0.2.0/24=A1", notice: "value is null"},
		{name: "strict.json", content: entry + metadata, options: strict, refusal: `line 2: record has no "cidr"`},
		{name: "renamed.json", content: `{"prefix":"192.0.2.0/24","id":"A1"}`, options: skipping, refusal: "line 1: "},
		{name: "new-field.json", content: `{"cidr":"192.0.2.0/24","id":"A1","rir":"x"}`, options: skipping,
			refusal: `unknown field "rir"`},
		{name: "truncated.json", content: entry + `{"cidr":"10.`, options: skipping, refusal: "line 2: "},
	})
}
