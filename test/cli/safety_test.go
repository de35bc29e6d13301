package cli_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// applyText applies YAML content, and returns the index.
func applyText(cluster *testcluster.Cluster, prefix, content string, flags ...string) string {
	arguments := []string{"apply", "--prefix", prefix, cluster.WriteFile("rules.yaml", content)}
	return cluster.RequireCommit(append(arguments, flags...)...)
}

// requireKeys compares the keys under prefix with expected, which has the form "a=1 b=2".
func requireKeys(t *testing.T, cluster *testcluster.Cluster, prefix, expected string) {
	t.Helper()
	var actual []string
	for item, err := range cluster.NewClient().Scan(t.Context(), prefix, client.WithLinearizable()) {
		testutil.RequireNoError(t, err)
		actual = append(actual, strings.TrimPrefix(item.Key, prefix)+"="+string(item.Value))
	}
	requireEqual(t, "keys under "+prefix, strings.Join(actual, " "), expected)
}

func TestAppliedVersionsOutliveEditsAndTheLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0, func(options *devcluster.Options) { options.LogRetention = time.Second })
	connection := cluster.NewClient()
	goodIndex := applyText(cluster, "routes/", "shop.test: a\nwiki.test: a\n", "-m", "good version")
	applyText(cluster, "routes/", "shop.test: b\nwiki.test: a\nnew.test: b\n", "-m", "bad version")
	applyText(cluster, "routes/", "shop.test: b\nnew.test: c\n", "-m", "other keys")
	var lastIndex uint64
	for i := range 45 {
		var err error
		lastIndex, err = connection.Put(t.Context(), "routes/"+[]string{"new.test", "x"}[i%2], []byte(strconv.Itoa(i)))
		testutil.RequireNoError(t, err)
	}
	testcluster.WaitUntil(t, "the log is trimmed", func() bool {
		for _, err := range connection.Watch(t.Context(), "unrelated/", lastIndex) {
			return client.CodeOf(err) == client.Compacted
		}
		return false
	})
	cluster.Nodes[0].Kill() // A restart drops the views that a node retains for running scans.
	testcluster.StartNodes(t, cluster.Nodes[0])

	t.Run("history", func(t *testing.T) {
		result := cluster.RunCommand("history", "--prefix", "routes/shop.test")
		if strings.Count(result.Stdout, "put routes/shop.test") != 2 || strings.Contains(result.Stdout, "other keys") ||
			!strings.Contains(result.Stderr, "no longer known") {
			t.Errorf("history = %+v, expected the two changes of the key, and a notice", result)
		}
		result = cluster.RunCommand("history", "--prefix", "routes/wiki")
		if !strings.Contains(result.Stdout, "delete routes/wiki.test") {
			t.Errorf("history = %+v, expected the deletion of the key", result)
		}
	})
	cluster.RequireExit(0, `{"key":"routes/wiki.test","value":"a"}`, "export", "routes/", "--index", goodIndex)
	cluster.RequireExit(0, "routes/shop.test\ta\n", "list", "routes/", "--index", goodIndex)
	cluster.RequireSuccess("rollback", "--prefix", "routes/", "--to", goodIndex, "--delete-added")
	requireKeys(t, cluster, "routes/", "shop.test=a wiki.test=a")
}

func TestApplyAsksAboutATruncatedInput(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("apply", "--prefix", "b/", writeBlocklist(cluster, "whole.txt", 0, 202))
	// Kept keys neither hide a truncation nor look like one.
	cluster.RequireSuccess("import", "--prefix", "b/", "--ttl", "1h", writeBlocklist(cluster, "attack.txt", 1000, 2000))
	truncated := writeBlocklist(cluster, "truncated.txt", 0, 1)
	cluster.RequireExit(6, "delete 201 of the 202 keys", "apply", "--prefix", "b/", truncated)
	cluster.RequireExit(0, "would ask for confirmation", "diff", "--prefix", "b/", truncated)
	cluster.RequireExit(0, "202 added, 0 updated, 202 deleted",
		"apply", "--prefix", "b/", writeBlocklist(cluster, "replaced.txt", 300, 502))
	cluster.RequireExit(0, "1101 deleted",
		"apply", "--prefix", "b/", "--prune", writeBlocklist(cluster, "half.txt", 300, 401))
	cluster.RequireSuccess("apply", "--prefix", "b/", truncated, "--yes")
	requireKeys(t, cluster, "b/", "10.0.0.0=1")
}

func TestPublicationKeepsTheKeysOfOtherOwners(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	firstIndex := applyText(cluster, "team/", "a: 1\n")
	applyText(cluster, "team/eu/", "x: 1\n")
	cluster.RequireSuccess("freeze", "--prefix", "team/eu/")
	cluster.RequireSuccess("put", "team/ban", "1", "--ttl", "1h")
	cluster.RequireExit(0, "1 kept (expiring keys of other writers), 1 kept (nested rule sets)",
		"apply", "--prefix", "team/", cluster.WriteFile("own.csv", "key,value,ttl\na,2,\nown,1,1h\n"), "--yes")
	requireKeys(t, cluster, "team/", "a=2 ban=1 eu/x=1 own=1")
	applyText(cluster, "team/", "a: 3\neu/x: 1\n")
	requireKeys(t, cluster, "team/", "a=3 ban=1 eu/x=1")
	cluster.RequireExit(2, `nested rule set "team/eu/"`,
		"apply", "--prefix", "team/", cluster.WriteFile("nested.yaml", "a: 3\neu/x: 2\n"))

	cluster.RequireExit(0, "1 kept (nested", "rollback", "--prefix", "team/", "--to", firstIndex, "--yes")
	requireKeys(t, cluster, "team/", "a=1 ban=1 eu/x=1")
	cluster.RequireExit(6, "is frozen", "rollback", "--prefix", "team/", "--to", firstIndex, "--prune")
	cluster.RequireSuccess("freeze", "remove", "--prefix", "team/eu/")
	cluster.RequireSuccess("rollback", "--prefix", "team/", "--to", firstIndex, "--prune")
	requireKeys(t, cluster, "team/", "a=1")
}

func TestExpiringKeysAreNoConflict(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "r/", "a: 1\nb: 1\nc: 1\n")
	reviewedIndex := cluster.RequireCommit("put", "r/brief", "1", "--ttl", "200ms")
	cluster.RequireSuccess("put", "r/ban", "1", "--ttl", "1h")
	testcluster.WaitUntil(t, "the key expires", func() bool {
		return cluster.RunCommand("get", "r/brief").ExitCode == 3
	})
	reviewedIndex = applyText(cluster, "r/", "a: 2\nb: 1\nc: 1\n", "--if-unchanged-since", reviewedIndex)
	requireKeys(t, cluster, "r/", "a=2 b=1 ban=1 c=1")
	cluster.RequireSuccess("del", "r/b")
	cluster.RequireExit(4, "has changed",
		"apply", "--prefix", "r/", "rules.yaml", "--if-unchanged-since", reviewedIndex)
}

func TestGuardDoesNotRefuseTheRollbackOfWhatItAllowed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	token := strings.TrimSpace(cluster.RequireSuccess("token", "create", "ci", "--write", "r/"))
	goodIndex := applyText(cluster, "r/", "a: long\n")
	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--max-delete-percent", "20")
	badIndex := applyText(cluster, "r/", "a: 1\nb: 1\nc: 1\n", "--token", token)
	cluster.RequireExit(5, `freeze of prefix "r/"; that needs the token of its owner or of an administrator`,
		"rollback", "--prefix", "r/", "--to", goodIndex, "--token", token, "--freeze")
	cluster.RequireSuccess("rollback", "--prefix", "r/", "--to", goodIndex, "--token", token)
	requireKeys(t, cluster, "r/", "a=long")

	// A guard that is newer than the undone change still applies.
	cluster.RequireSuccess("rollback", "--prefix", "r/", "--to", badIndex)
	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--max-delete-percent", "20", "--max-value-size", "1")
	cluster.RequireExit(6, "guard_failed", "rollback", "--prefix", "r/", "--to", goodIndex)

	// An unmarked prefix has only the log.
	importIndex := cluster.RequireCommit("put", "u/a", "1")
	cluster.RequireSuccess("guard", "set", "--prefix", "u/", "--max-delete-percent", "20")
	cluster.RequireSuccess("import", "--prefix", "u/", writeBlocklist(cluster, "bad.txt", 0, 10))
	cluster.RequireSuccess("rollback", "--prefix", "u/", "--to", importIndex)
	requireKeys(t, cluster, "u/", "a=1")
}

func TestRollbackToNamedVersions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	rollBack := []string{"rollback", "--prefix", "r/", "--to"}
	cluster.RequireExit(3, "no previous applied version", append(rollBack, "previous")...)
	applyText(cluster, "r/", "a: 1\n", "--tag", "v1")
	cluster.RequireSuccess("put", "r/a", "fix")
	fixIndex := applyText(cluster, "r/", "a: fix\n")
	cluster.RequireSuccess("put", "r/ban", "1", "--ttl", "1h")
	lastIndex := cluster.RequireCommit("del", "r/ban")
	requireEqual(t, "index of a repeated apply", applyText(cluster, "r/", "a: fix\n"), lastIndex)
	applyText(cluster, "r/", "a: bad\n", "--tag", "v2")
	cluster.RequireSuccess("put", "r/b", "automation")
	cluster.RequireExit(0, "v1", "history", "--prefix", "r/")
	listing := cluster.RequireSuccess("history", "--prefix", "r/", "--applied")
	requireEqual(t, "count of lines in "+listing, strings.Count(listing, "\n"), 4)

	cluster.RequireSuccess("freeze", "--prefix", "r/")
	cluster.RequireExit(6, "is frozen", append(rollBack, "previous", "--delete-added")...)
	cluster.RequireExit(0, "restored index "+fixIndex, append(rollBack, "previous", "--freeze", "--delete-added")...)
	cluster.RequireExit(6, "already rolled back", append(rollBack, "previous", "--freeze")...)
	requireKeys(t, cluster, "r/", "a=fix")
	cluster.RequireSuccess(append(rollBack, "v1", "--freeze")...)
	requireKeys(t, cluster, "r/", "a=1")

	cluster.RequireSuccess("del", "--prefix", "r/", "--yes", "--override")
	cluster.RequireSuccess(append(rollBack, "previous", "--freeze")...)
	requireKeys(t, cluster, "r/", "a=1")

	cluster.RequireExit(3, `the tag "v3"`, append(rollBack, "v3")...)
	cluster.RequireExit(2, "--to is", append(rollBack, "0")...)
	for _, tag := range []string{"", "42", "previous", "a b"} {
		cluster.RequireExit(2, "tag", "apply", "--prefix", "r/", "rules.yaml", "--tag", tag)
	}
}

func TestImportKeepsPermanentKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	isPermanent := func(key string) bool {
		return !strings.Contains(cluster.RequireSuccess("get", key, "--json", "--linearizable"), "expires_at")
	}
	cluster.RequireSuccess("put", "b/10.0.0.1", "permanent")
	importFeed := []string{"import", "--prefix", "b/", "--ttl", "1h", writeBlocklist(cluster, "feed.txt", 0, 3)}
	for _, flag := range []string{"--non-atomic", "--wait"} {
		cluster.RequireExit(0, "2 keys imported, 1 kept as they are because they are permanent",
			append(importFeed, flag)...)
		requireKeys(t, cluster, "b/", "10.0.0.0=1 10.0.0.1=permanent 10.0.0.2=1")
		requireEqual(t, "the repeated key is permanent", isPermanent("b/10.0.0.1"), true)
		requireEqual(t, "a new key is permanent", isPermanent("b/10.0.0.2"), false)
	}
	cluster.RequireExit(0, "applied at all 2 nodes", append(importFeed, "--expire-permanent", "--wait")...)
	requireEqual(t, "the key is permanent after --expire-permanent", isPermanent("b/10.0.0.1"), false)
}

func TestGuardsOnValueChangesAndNetworkKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--max-change-percent", "50")
	applyText(cluster, "r/", "a: 1\nb: 1\nc: 1\nd: 1\n")
	applyText(cluster, "r/", "a: 2\nb: 2\nc: 1\nd: 1\n", "--ttl", "1h") // A renewal changes no value.
	cluster.RequireExit(6, "changes the values of 3 keys",
		"apply", "--prefix", "r/", cluster.WriteFile("all.yaml", "a: 3\nb: 3\nc: 3\nd: 1\n"))

	cluster.RequireSuccess("guard", "set", "--prefix", "block/", "--network-keys")
	connection := cluster.NewClient()
	for expected, names := range map[client.Code][]string{
		"": {"192.0.2.1", "192.0.2.1/32", "192.0.2.0/24", "0.0.0.0/0", "2001:db8::/32", "::1"},
		client.GuardFailed: {
			"", "ads.example", "2001:DB8::/32", "2001:db8:0::1", "192.0.2.1/24", "192.0.2.0/024", "192.0.2.0/33",
			"192.0.2.0/255.255.255.0", "192.0.2.0-192.0.2.255", "::ffff:192.0.2.1", "fe80::1%eth0", "192.0.2.1 ",
		},
	} {
		for _, name := range names {
			_, err := connection.Put(t.Context(), "block/"+name, []byte("1"))
			requireEqual(t, "error code for "+strconv.Quote(name), client.CodeOf(err), expected)
		}
	}
}

func TestRepeatedFlagIsAnError(t *testing.T) {
	t.Parallel()
	shell, endpoint := testcluster.NewShell(t), testcluster.FormatAddress(testcluster.ReservePorts(t))
	for _, command := range []string{
		"apply --prefix a/ --prefix b/ rules.yaml", "del --prefix=a/ --prefix=b/ --yes", "list a/ --prefix b/",
		"put a 1 --ttl 1s --ttl 1h", "put a 1 -m first --message second", "rollback --prefix a/ --to 2 --to 3",
		"history --prefix a/ --prefix b/", "freeze --prefix a/ --prefix b/",
	} {
		arguments := append(strings.Fields(command), "--endpoints", endpoint, "--retry-timeout", "0s")
		shell.RequireExit(2, "more than once", arguments...)
	}
}

func TestGuardRemovalAsks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--no-empty-values")
	cluster.RequireExit(6, "no empty values", "guard", "remove", "--prefix", "r/")
	cluster.RequireExit(6, "value is empty", "put", "r/a", "")
	cluster.RequireSuccess("guard", "remove", "--prefix", "r/", "--yes")
	cluster.RequireSuccess("put", "r/a", "")
	cluster.RequireExit(3, "has no guard", "guard", "remove", "--prefix", "r/")
}

func TestSiteAddKeepsOmittedLabels(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	port := testcluster.ReservePorts(t)
	addSite := []string{"site", "add", "fra-1", "--dir", devcluster.BuildDeploymentPath(cluster.Directory), "--address"}
	cluster.RequireSuccess(append(addSite, testcluster.FormatAddress(port),
		"--region", "europe", "--failure-domain", "rack-7")...)
	cluster.RequireExit(0, "1 updated", append(addSite, testcluster.FormatAddress(port+1))...)
	expected := `"address":"` + testcluster.FormatAddress(port+1) + `","region":"europe","failure_domain":"rack-7"`
	cluster.RequireExit(0, expected, "site", "list", "--json")
}
