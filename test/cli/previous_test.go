package cli_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestPreviousDistinguishesRepeatsFromNewVersions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for prefix, test := range map[string]struct{ flags, edit, lastFlags, expected string }{
		"put/":     {"", "put put/a fix", "", "a=good b=1"},
		"del/":     {"", "del del/a", "", "a=good b=1"},
		"added/":   {"", "put added/c 1", "--yes", "a=good b=1"},
		"feed/":    {"--ttl 1h", "put feed/a fix", "--ttl 1h --yes", "a=good b=1"},
		"block/":   {"--ttl 1h", "put block/b 2 --ttl 1h", "--ttl 1h", "a=good b=2"},
		"new-ttl/": {"--ttl 1h", "del new-ttl/a", "--ttl 3601s", "a=bad b=1"},
		"pruned/":  {"", "put pruned/c 1 --ttl 1h", "--prune", "a=bad b=1 c=1"},
	} {
		applyText(cluster, prefix, "a: good\nb: 1\n", strings.Fields(test.flags)...)
		applyText(cluster, prefix, "a: bad\nb: 1\n", strings.Fields(test.flags)...)
		for range 2 {
			cluster.RequireSuccess(strings.Fields(test.edit)...)
			applyText(cluster, prefix, "a: bad\nb: 1\n", strings.Fields(test.lastFlags)...)
		}
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous")
		requireKeys(t, cluster, prefix, test.expected)
	}
}

func TestPreviousSkipsAnApplyThatRevertsAnEditAndRenewsExpiredKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: good\n")
	path := cluster.WriteFile("bad.csv", "key,value,ttl\na,bad,\nb,1,2s\n")
	cluster.RequireSuccess("apply", "--prefix", "f/", path)
	testcluster.WaitUntil(t, "f/b has expired", func() bool {
		return !strings.Contains(cluster.RequireSuccess("list", "f/", "--keys-only"), "f/b")
	})
	cluster.RequireSuccess("put", "f/a", "fix")
	cluster.RequireSuccess("apply", "--prefix", "f/", path)
	cluster.RequireSuccess("rollback", "--prefix", "f/", "--to", "previous", "--yes")
	requireKeys(t, cluster, "f/", "a=good")
}
