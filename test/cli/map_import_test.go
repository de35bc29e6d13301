package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestImportedMapRendersTheSameRules(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	rules := []string{".example.com allow", "Shop.Example allow", "https://ads.example/x?y=1 deny", "*.a.example deny"}
	source := cluster.WriteFile("source.map", strings.Join(rules, "\n"))
	slices.Sort(rules)
	for _, prefix := range []string{"allow/", "block/", "drop/", "waf/"} {
		output := filepath.Join(t.TempDir(), "rendered.map")
		cluster.RequireSuccess("apply", "--prefix", prefix, source, "--haproxy-match", "str")
		cluster.RequireSuccess("render", "--prefix", prefix, "--format", "haproxy-map", "--output", output, "--once")
		content, err := os.ReadFile(output)
		requireEqual(t, "error", err, nil)
		rendered := slices.DeleteFunc(strings.Split(string(content), "\n"), func(line string) bool {
			return line == "" || line[0] == '#'
		})
		slices.Sort(rendered)
		requireEqual(t, "rules under "+prefix, strings.Join(rendered, "\n"), strings.Join(rules, "\n"))
	}
}
