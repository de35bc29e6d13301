package cli

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestUnifiedDiffShowsEveryChange(t *testing.T) {
	buildItem := func(value string) *client.Item { return &client.Item{Key: "r/a\nb", Value: []byte(value)} }
	const header = "--- a/r/a\\nb\n+++ b/r/a\\nb\n"
	for name, test := range map[string]struct {
		change   changeRecord
		expected string
	}{
		"one member of a JSON value": {
			changeRecord{Old: buildItem(`{"origin":"a","weight":1}`), New: buildItem(`{"origin":"a","weight":2}`)},
			header + "@@ -1,4 +1,4 @@\n {\n   \"origin\": \"a\",\n-  \"weight\": 1\n+  \"weight\": 2\n }\n",
		},
		"only white space of a JSON value": {
			changeRecord{Old: buildItem(`[1]`), New: buildItem(`[ 1]`)}, header + "@@ -1 +1 @@\n-[1]\n+[ 1]\n",
		},
		"a control character for its escape": {
			changeRecord{Old: buildItem(`\x1b`), New: buildItem("\x1b")}, header + "@@ -1 +1 @@\n-\\x1b\n+\\x1b\n",
		},
		"an added empty value": {changeRecord{New: buildItem("")}, "--- /dev/null\n+++ b/r/a\\nb\n@@ -0,0 +1 @@\n+\n"},
		"a deleted key": {
			changeRecord{Old: buildItem("1")}, "--- a/r/a\\nb\n+++ /dev/null\n@@ -1 +0,0 @@\n-1\n",
		},
	} {
		var actual strings.Builder
		testutil.RequireNoError(t, printUnifiedDiff(&actual, []changeRecord{test.change}))
		if actual.String() != test.expected {
			t.Errorf("%s: output = %q, expected %q", name, actual.String(), test.expected)
		}
	}
}
