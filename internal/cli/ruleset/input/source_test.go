package input

import (
	"bytes"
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

	"github.com/hulvane/epilog/internal/model/kv"
)

func writeFiles(t *testing.T, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600))
		if err != nil {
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
		if entry.ExpiresAt != 0 {
			pair += "@" + time.Unix(0, entry.ExpiresAt).UTC().Format(time.RFC3339)
		}
		pairs = append(pairs, pair)
	}
	return strings.Join(pairs, " "), err
}

func TestLoadReadsDirectories(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"a.txt": "x", "c.txt": "x", "sub/b.yaml": "y: 2", ".git/c": "z", "README.md": "# Rules", "a.txt~": "x",
	})
	for format, expected := range map[Format]string{
		AutoFormat: "p/x=1 p/y=2", Files: "p/a.txt=x p/c.txt=x p/sub/b.yaml=y: 2",
	} {
		if actual, err := loadPairs(directory, Options{Format: format}); err != nil || actual != expected {
			t.Errorf("format %s: entries = %q, error = %v, expected %q", format, actual, err, expected)
		}
	}
	_, err := loadPairs(writeFiles(t, map[string]string{"a.txt": "x", "b.yaml": "\nx: 2"}), Options{})
	if !regexp.MustCompile(`b.yaml: line 2: duplicate key "p/x", first on line 1 of .*a.txt`).MatchString(fmt.Sprint(
		err)) {
		t.Errorf("error = %v, expected both locations of the duplicate", err)
	}
}

func TestDirectorySkipsOnlyReadmesAndSaysSo(t *testing.T) {
	var notices string
	directory := writeFiles(t, map[string]string{"readme.com.yaml": "a: 1", "README.de.md": "x", "README": "x"})
	actual, err := loadPairs(directory, Options{Notify: func(notice string) { notices += notice }})
	if err != nil || actual != "p/a=1" || !strings.Contains(notices, "README or backup is left out") {
		t.Errorf("entries = %q, error = %v, notices = %q, expected p/a=1 and a notice", actual, err, notices)
	}
}

func TestLoadSortsConcurrently(t *testing.T) {
	const keyCount = 48 << 10
	var input strings.Builder
	for i := range keyCount {
		fmt.Fprintf(&input, "%06d\n", i*7919%keyCount)
	}
	source, _ := OpenSource(StandardInput, strings.NewReader(input.String()), Options{})
	entries, err := source.Load()
	if err != nil || len(entries) != keyCount ||
		!slices.IsSortedFunc(entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) }) {
		t.Errorf("%d entries, error = %v, expected %d in key order", len(entries), err, keyCount)
	}
}

func TestDuplicatesDoNotCountTowardTheLimits(t *testing.T) {
	const copyCount = 2 * kv.MaxTransactionSize / kv.MaxValueSize
	value := strings.Repeat("v", kv.MaxValueSize)
	source, _ := OpenSource(StandardInput, strings.NewReader(strings.Repeat("a\n", copyCount)),
		Options{ListValue: &value})
	if entries, err := source.Load(); err != nil || len(entries) != 1 {
		t.Errorf("%d entries, error = %v, expected 1", len(entries), err)
	}
	distinct := strings.Join(strings.Split("abcdefghijklmnopq", ""), "\n")
	source, _ = OpenSource(StandardInput, strings.NewReader(distinct), Options{ListValue: &value})
	if _, err := source.Load(); !strings.Contains(fmt.Sprint(err), "exceeds the transaction limit") {
		t.Errorf("error = %v, expected the transaction limit", err)
	}
}

func FuzzLoad(f *testing.F) {
	for _, seed := range slices.Concat(recordCases, documentCases, tableCases, listCases, foreignCases,
		columnCases, rangeCases, haproxyCases, nginxCases) {
		f.Add(seed.content, seed.options.Flatten)
	}
	f.Fuzz(func(t *testing.T, content string, flatten bool) {
		for format := range parsersByFormat {
			checkLoadedEntries(t, content, Options{
				Format: format, Flatten: flatten && slices.Contains([]Format{JSONLines, JSON, YAML, TOML}, format),
				NoHeader: flatten && format == CSV,
			})
		}
		checkLoadedEntries(t, content, Options{})
		checkLoadedEntries(t, content, Options{Format: List, KeyColumn: "1", ValueColumn: "2", SkipInvalid: true})
		checkLoadedEntries(t, content, Options{Format: List, KeyColumn: "1", LastColumn: "2", SkipInvalid: true})
		for _, matchType := range []MatchType{"end", "int", "ip", "sub"} {
			checkLoadedEntries(t, content, Options{Format: HAProxyMap, HAProxyMatch: matchType})
			checkLoadedEntries(t, content, Options{Format: List, HAProxyMatch: matchType})
		}
	})
}

func checkLoadedEntries(t *testing.T, content string, options Options) {
	options.Prefix = "p/"
	source, _ := OpenSource(StandardInput, strings.NewReader(content), options)
	entries, _ := source.Load()
	for i, entry := range entries {
		if !strings.HasPrefix(entry.Key, "p/") || i > 0 && entries[i-1].Key >= entry.Key || entry.TTL < 0 {
			t.Fatalf("options %+v: entry %d of %+v is outside the prefix, out of order or has a negative TTL",
				options, i, entries)
		}
	}
}

func FuzzExportedLineRoundTrips(f *testing.F) {
	for _, key := range []string{
		"key\r", "block/2001:DB8::/32", "block/192.0.2.7/24", "block/192.0.2.1-192.0.2.9", "r/Shop.Example.com",
		"\xff/::0A",
	} {
		f.Add(key, []byte("\xff\x00"))
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		if key == "" || len(key) > kv.MaxKeySize {
			t.Skip()
		}
		source, _ := OpenSource(StandardInput, bytes.NewReader(AppendRecord(nil, key, value, time.Unix(5, 7))),
			Options{})
		entries, err := source.Load()
		expected := []Entry{{Key: key, Value: string(value), ExpiresAt: 5e9 + 7}}
		if err != nil || !slices.Equal(entries, expected) {
			t.Fatalf("entries = %+v, error = %v, expected %+v", entries, err, expected)
		}
	})
}
