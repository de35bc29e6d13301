package input

import (
	"path/filepath"
	"testing"
)

// Each directory of testdata/variants holds one sample as editors and spreadsheets save it.
func TestSavedVariantsGiveTheSameEntries(t *testing.T) {
	for directory, test := range map[string]struct {
		options  Options
		expected string
	}{
		"countries": {Options{KeyColumn: "first", LastColumn: "last", ValueColumn: "country"},
			"p/192.0.2.0/25=NZ p/198.51.100.0/24=AU"},
		"geofeed": {Options{NoHeader: true, IgnoredColumns: []string{"3", "4", "5"}},
			"p/192.0.2.0/24=NZ p/2001:db8::/32=AU"},
		"redirects": {keyAndValue, "p//old=https://shop.example/new p//sale=https://shop.example/offers?ids=1,2#top"},
		"drop":      {Options{KeyColumn: "cidr", ValueColumn: "sblid"}, "p/192.0.2.0/24=A1 p/198.51.100.0/24=A2"},
	} {
		paths, err := filepath.Glob(filepath.Join("testdata", "variants", directory, "*"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("%s: %d files, error = %v, expected some", directory, len(paths), err)
		}
		for _, path := range paths {
			if actual, err := loadPairs(path, test.options); err != nil || actual != test.expected {
				t.Errorf("%s: entries = %q, error = %v, expected %q", path, actual, err, test.expected)
			}
		}
	}
}
