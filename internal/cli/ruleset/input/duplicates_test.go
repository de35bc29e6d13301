package input

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestStreamRefusesTheSecondValueOfAHAProxyKeyBeforeItIsWritten(t *testing.T) {
	keysByMatchType := map[MatchType]string{
		"str": "a.test", "beg": "/api", "end": "a.test", "sub": "bot", "int": "7", "ip": "192.0.2.7", "": "192.0.2.7",
	}
	for matchType, key := range keysByMatchType {
		content := fmt.Sprintf("%[1]s deny\n%[1]s deny\n%[1]s allow\n", key)
		options := Options{Prefix: "p/", Format: HAProxyMap, HAProxyMatch: matchType, SkipInvalid: true}
		source, err := OpenSource(StandardInput, strings.NewReader(content), options)
		testutil.RequireNoError(t, err)
		var values []string
		err = source.Scan(func(entry Entry) error {
			values = append(values, entry.Value)
			return nil
		})
		if !strings.Contains(fmt.Sprint(err), "line 3: duplicate key") || slices.Contains(values, "allow") {
			t.Errorf("match type %q: values = %q, error = %v, expected only the first value and a refusal of line 3",
				matchType, values, err)
		}
	}
}
