package cli_test

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/test/testcluster"
)

// startRacingProxy returns an endpoint that runs one of commands before each commit that it forwards.
func startRacingProxy(t *testing.T, cluster *testcluster.Cluster, commands ...string) string {
	var commitCount atomic.Int32
	return startProxy(t, cluster, func(request *http.Request) {
		if request.URL.Path != "/v1/txn" {
			return
		}
		if index := int(commitCount.Add(1)) - 1; index < len(commands) {
			for command := range strings.SplitSeq(commands[index], ";") {
				if result := cluster.RunCommand(strings.Fields(command)...); result.ExitCode != 0 {
					t.Errorf("result of %q = %+v", command, result)
				}
			}
		}
	}, bytes.Clone)
}

// writeFeed returns the path of a file whose keys expire at deadline, and have the value "feed".
func writeFeed(cluster *testcluster.Cluster, deadline time.Time, keys string) string {
	rows := "key,value,expires_at\n"
	for key := range strings.FieldsSeq(keys) {
		rows += key + ",feed," + deadline.Format(time.RFC3339) + "\n"
	}
	return cluster.WriteFile("feed.csv", rows)
}

// requireEdits puts more values than a prefix keeps transactions.
func requireEdits(t *testing.T, connection *client.Client, key string) {
	t.Helper()
	for i := range versions.RetainedCount + 1 {
		_, err := connection.Put(t.Context(), key, []byte(strconv.Itoa(i)))
		testutil.RequireNoError(t, err)
	}
}

func TestRollbackRestoresEveryKeyWhenAnApplyCommitsDuringIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: good\nb: good\nc: good\n", "--ttl", "1h", "--tag", "good")
	applyText(cluster, "b/", "a: bad\nb: bad\nd: bad\n", "--ttl", "1h")
	var hasApplied atomic.Bool
	endpoint := startProxy(t, cluster, func(request *http.Request) {
		if request.URL.Path != "/v1/ruleset" && request.URL.Path != "/healthz" && !hasApplied.Swap(true) {
			cluster.RunCommand("apply", "--prefix", "b/", "rules.yaml", "--ttl", "1h")
		}
	}, bytes.Clone)
	cluster.RequireExit(0, "1 added, 2 updated, 1 deleted, 0 unchanged;",
		"rollback", "--prefix", "b/", "--to", "good", "--endpoints", endpoint)
	requireKeys(t, cluster, "b/", "a=good b=good c=good")
}

func TestCommandsKeepABlockThatArrivesJustBeforeTheirCommit(t *testing.T) {
	t.Parallel()
	cluster, deadline := testcluster.Start(t, 1, 0), time.Now().Add(time.Hour)
	cluster.RequireSuccess("apply", "--prefix", "b/", writeFeed(cluster, deadline, "a b c d e f g"))
	cluster.RequireExit(0, "0 added, 0 updated, 2 deleted, 5 unchanged",
		"apply", "--prefix", "b/", writeFeed(cluster, deadline, "c d e f g"),
		"--endpoints", startRacingProxy(t, cluster, "put b/a attack --ttl 1h"))
	cluster.RequireExit(0, "0 added, 2 updated, 0 deleted, 5 unchanged",
		"rollback", "--prefix", "b/", "--to", "previous",
		"--endpoints", startRacingProxy(t, cluster, "put b/b attack --ttl 1h"))
	requireKeys(t, cluster, "b/", "a=attack b=attack c=feed d=feed e=feed f=feed g=feed")

	cluster.RequireExit(0, "2 added, 0 updated, 2 deleted, 4 unchanged",
		"apply", "--prefix", "b/", writeFeed(cluster, deadline, "c d e f g h"),
		"--endpoints", startRacingProxy(t, cluster, "del b/c"))
	requireKeys(t, cluster, "b/", "a=attack b=attack c=feed d=feed e=feed f=feed g=feed h=feed")
}

func TestIfUnchangedSinceSeesChangesToExpiringKeys(t *testing.T) {
	t.Parallel()
	cluster, deadline := testcluster.Start(t, 1, 0), time.Now().Add(time.Hour)
	for _, command := range []string{"del b/a", "put b/a challenge"} {
		index := cluster.RequireCommit("apply", "--prefix", "b/", writeFeed(cluster, deadline, "a b c d"))
		cluster.RequireSuccess(strings.Fields(command)...)
		requireEdits(t, cluster.NewClient(), "other")
		cluster.RequireExit(4, "has changed", "apply", "--prefix", "b/", writeFeed(cluster, deadline, "a b c d e"),
			"--if-unchanged-since", index)
	}
	// A temporary value changes no entry, and outlasts the apply.
	index := applyText(cluster, "t/", "a: 1\nb: 1\n", "--ttl", "1h")
	cluster.RequireSuccess("put", "t/a", "challenge", "--ttl", "5m")
	applyText(cluster, "t/", "a: 2\nb: 1\n", "--ttl", "1h", "--if-unchanged-since", index)
	requireKeys(t, cluster, "t/", "a=2 b=1")
	applyText(cluster, "t/", "b: 1\n")
	requireKeys(t, cluster, "t/", "a=challenge b=1")

	const rows = "key,value,ttl\na,1,\nb,1,\nc,1,\n"
	index = cluster.RequireCommit("apply", "--prefix", "e/", cluster.WriteFile("rows.csv", rows+"brief,1,300ms\n"))
	testcluster.WaitUntil(t, "the key expires", func() bool {
		return cluster.RunCommand("get", "e/brief").ExitCode == 3
	})
	cluster.RequireSuccess("put", "e/brief", "attack", "--ttl", "1h")
	cluster.RequireSuccess("apply", "--prefix", "e/", cluster.WriteFile("rows.csv", rows),
		"--if-unchanged-since", index)
	requireKeys(t, cluster, "e/", "a=1 b=1 brief=attack c=1")
}

func TestLeaderRefusesWhatTheUserHasNotConfirmed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	const input = "a: 2\nb: 1\nc: 1\nd: 1\nn/x: 1\n"
	for i, test := range []struct {
		// The first command fails the attempt that omits the unchanged keys.
		racingCommands, flags string
		exitCode              int
		output, keys          string
	}{
		{"put P/b x | put P/manual x", "", 6, `added since the last apply: "P/manual"`, "a=1 b=x c=1 d=1 manual=x"},
		{"put P/manual x", "--delete-added", 0, `"P/manual"`, "a=2 b=1 c=1 d=1 n/x=1"},
		{"put P/a x", "", 0, "1 added, 1 updated", "a=2 b=1 c=1 d=1 n/x=1"},
		{"import --prefix P/ many.txt", "--delete-added", 6, "may be truncated", ""},
		{"history mark --prefix P/n/", "", 2, "nested rule set", "a=1 b=1 c=1 d=1"},
	} {
		prefix := fmt.Sprintf("p%d/", i)
		expand := strings.NewReplacer("P/", prefix).Replace
		writeBlocklist(cluster, "many.txt", 0, 10)
		applyText(cluster, prefix, "a: 1\nb: 1\nc: 1\nd: 1\n")
		endpoint := startRacingProxy(t, cluster, strings.Split(expand(test.racingCommands), "|")...)
		cluster.RequireExit(test.exitCode, expand(test.output), append([]string{
			"apply", "--prefix", prefix, cluster.WriteFile("next.yaml", input), "--endpoints", endpoint,
		}, strings.Fields(test.flags)...)...)
		if test.keys != "" {
			requireKeys(t, cluster, prefix, test.keys)
		}
	}
}

func TestPreviousVersionFollowsTheRuleSetsKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	rollBack := []string{"rollback", "--prefix", "r/", "--to", "previous", "--yes"}
	applyText(cluster, "r/", "a: 1\n")
	applyText(cluster, "r/", "a: 2\n")
	cluster.RequireSuccess("put", "r/a", "3")
	applyText(cluster, "r/", "a: 3\n")
	cluster.RequireSuccess("put", "r/ban", "1", "--ttl", "1h")
	applyText(cluster, "r/", "a: 3\n", "--tag", "same-keys")
	for _, expected := range []string{"a=2 ban=1", "a=1 ban=1"} {
		cluster.RequireSuccess(rollBack...)
		requireKeys(t, cluster, "r/", expected)
	}
}

func TestRollbackRestoresWhatTheUndoneVersionRemoved(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for prefix, test := range map[string]struct{ command, expected string }{
		"pruned/":  {"apply --prefix pruned/ good.yaml --prune --yes", "a=1 b=1 ban=attack n/x=2"},
		"named/":   {"apply --prefix named/ named.yaml --yes", "a=1 b=1 ban=attack n/x=2"},
		"deleted/": {"del --prefix deleted/ --yes", "a=1 b=1 ban=attack manual=1 n/x=2"},
	} {
		cluster.WriteFile("named.yaml", "a: 1\nb: 1\nban: listed\n")
		cluster.RequireSuccess("apply", "--prefix", prefix, cluster.WriteFile("good.yaml", "a: 1\nb: 1\n"))
		applyText(cluster, prefix+"n/", "x: 1\n", "--ttl", "1h")
		applyText(cluster, prefix+"n/", "x: 2\n", "--ttl", "1h")
		cluster.RequireSuccess("put", prefix+"ban", "attack", "--ttl", "1h")
		cluster.RequireSuccess("put", prefix+"manual", "1")
		cluster.RequireSuccess(strings.Fields(test.command)...)
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous")
		requireKeys(t, cluster, prefix, test.expected)
		applyText(cluster, prefix, "a: 1\nb: 1\n", "--yes")
		applyText(cluster, prefix+"n/", "y: 1\n")
		requireKeys(t, cluster, prefix, "a=1 b=1 ban=attack n/y=1")
	}
	cluster.RequireSuccess("del", "--prefix", "deleted/", "--yes")
	applyText(cluster, "deleted/n/", "z: 1\n")
	cluster.RequireExit(0, `also changed the nested rule set "deleted/n/"`,
		"rollback", "--prefix", "deleted/", "--to", "previous")
	requireKeys(t, cluster, "deleted/", "a=1 b=1 ban=attack n/z=1")
}

func TestRollbackRestoresThePrunedBlockAndNotAnEarlierLiftedOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "b/ban", "deny", "--ttl", "720h")
	applyText(cluster, "b/", "a: 1\n")
	cluster.RequireSuccess("del", "b/ban")
	cluster.RequireSuccess("put", "b/ban", "challenge", "--ttl", "1h")
	applyText(cluster, "b/", "a: 2\n", "--prune")
	cluster.RequireExit(0, "+ b/ban = challenge", "rollback", "--prefix", "b/", "--to", "previous", "--dry-run")
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", "previous")
	requireKeys(t, cluster, "b/", "a=1 ban=challenge")
}

func TestGuardMeasuresEachRuleSetByItself(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("apply", "--prefix", "b/", writeBlocklist(cluster, "own.txt", 0, 10))
	cluster.RequireSuccess("apply", "--prefix", "b/big/", writeBlocklist(cluster, "big.txt", 0, 500))
	cluster.RequireSuccess("apply", "--prefix", "b/feed/", "own.txt", "--ttl", "168h")
	applyText(cluster, "b/auto/", "first: 1\n")
	cluster.RequireSuccess("apply", "--prefix", "below/", "own.txt", "--ttl", "168h")
	for _, prefix := range []string{"b/", "below/10."} {
		cluster.RequireSuccess("guard", "set", "--prefix", prefix,
			"--max-delete-percent", "20", "--max-add-percent", "50")
	}
	writeBlocklist(cluster, "short.txt", 0, 6)
	for _, command := range []string{"diff", "apply"} {
		for arguments, expected := range map[string]string{
			"b/ short.txt":                  "deletes 4 keys where 10 exist",
			"b/feed/ short.txt --ttl 168h":  "deletes 4 keys where 10 exist",
			"b/feed/ own.txt --ttl 2s":      "sets an expiry on 10 keys where 10 exist",
			"b/feed/ own.txt --ttl 100h":    "sets an expiry on 10 keys where 10 exist",
			"below/ own.txt --ttl 2s":       "sets an expiry on 10 keys where 10 exist",
			"b/auto/ short.txt --prune":     "where 1 exists",
			"b/feed/ big.txt --ttl 168h":    "adds 490 keys where 10 exist",
			"b/ own.txt --prune --ttl 168h": "deletes or sets an expiry on",
		} {
			if command == "apply" {
				arguments += " --yes"
			}
			cluster.RequireExit(6, expected, strings.Fields(command+" --prefix "+arguments)...)
		}
	}
	cluster.RequireSuccess("put", "b/auto/second", "1")
	cluster.RequireSuccess("apply", "--prefix", "b/feed/", "own.txt", "--ttl", "168h")
}

func TestGuardJudgesTheUndoingOfOlderChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("apply", "--prefix", "b/", writeBlocklist(cluster, "v1.txt", 0, 4), "--tag", "v1")
	cluster.RequireSuccess("del", "b/10.0.0.0")
	requireEdits(t, cluster.NewClient(), "b/10.0.0.1")
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--protect", "10.0.0.0", "--max-delete-percent", "0")
	cluster.RequireSuccess("apply", "--prefix", "b/", writeBlocklist(cluster, "v2.txt", 1, 10))
	rollBack := []string{"rollback", "--prefix", "b/", "--to", "v1"}
	cluster.RequireExit(6, "protected network", rollBack...)
	// A guard that accepted the additions accepts their deletion, although an older edit is undone too.
	cluster.RequireSuccess("apply", "--prefix", "r/", "v1.txt", "--tag", "v1")
	cluster.RequireSuccess("put", "r/10.0.0.1", "edited")
	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--max-delete-percent", "0")
	cluster.RequireSuccess("import", "--prefix", "r/", writeBlocklist(cluster, "more.txt", 4, 10))
	cluster.RequireExit(0, "1 updated, 6 deleted", "rollback", "--prefix", "r/", "--to", "v1", "--delete-added")
}

func TestRollbackIsRepeatedSafelyAfterAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for _, value := range []string{"1", "2", "3"} {
		applyText(cluster, "r/", "a: "+value)
	}
	endpoint := startProxy(t, cluster, func(*http.Request) {}, func(body []byte) []byte {
		if regexp.MustCompile(`"(items|versions|deadline)"`).Match(body) {
			return body
		}
		return nil
	})
	rollBack := []string{"rollback", "--prefix", "r/", "--to", "previous", "--yes", "--retry-timeout", "0s"}
	result := cluster.RunCommand(append(rollBack, "--endpoints", endpoint)...)
	advice := regexp.MustCompile(`--request-id \w+`).FindString(result.Stderr)
	if result.ExitCode != 8 || advice == "" {
		t.Fatalf("result = %+v, expected exit code 8 and a request ID", result)
	}
	cluster.RequireExit(0, "0 added, 1 updated, 0 deleted, 0 unchanged; restored index",
		append(rollBack, strings.Fields(advice)...)...)
	requireKeys(t, cluster, "r/", "a=2")
}

func TestRollbackRestoresTheOwnerOfAKeyAfterAnyNumberOfVersions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	connection := cluster.NewClient()
	index := applyText(cluster, "b/", "listed: 1\n", "--ttl", "1h")
	publishVersions := func(count int) {
		for i := range count {
			_, err := connection.Txn(t.Context(), client.Txn{
				RuleSet: &client.Publication{Prefix: "b/", Complete: true},
				Ops:     []client.Op{{Kind: client.OpPut, Key: "b/other", Value: []byte(strconv.Itoa(i))}},
			})
			testutil.RequireNoError(t, err)
		}
	}
	publishVersions(100)
	cluster.RequireExit(0, "+ b/listed = 1", "rollback", "--prefix", "b/", "--to", index, "--dry-run")
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", index)
	publishVersions(105)
	requireKeys(t, cluster, "b/", "other=104")
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", index)
	requireKeys(t, cluster, "b/", "listed=1")
	publishVersions(1)
	requireKeys(t, cluster, "b/", "other=0")
}

func TestEmptyFirstApplyMarksItsPrefix(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("apply", "--prefix", "b/auto/", cluster.WriteFile("empty.txt", "# Filled by automation\n"))
	cluster.RequireSuccess("put", "b/auto/x", "1")
	applyText(cluster, "b/", "a: 1\n", "--yes")
	requireKeys(t, cluster, "b/", "a=1 auto/x=1")
}

func TestRestoredBlockOutlastsAnEntryWithItsDeadline(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: 1\nb: 1\n")
	cluster.RequireSuccess("put", "b/ban", "1", "--ttl", "1h")
	exported := cluster.WriteFile("export.jsonl", cluster.RequireSuccess("export", "b/"))
	applyText(cluster, "b/", "a: 1\nb: 1\n", "--prune")
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", "previous")
	cluster.RequireExit(0, "1 updated", "apply", "--prefix", "b/", exported)
	cluster.RequireExit(0, "3 unchanged", "apply", "--prefix", "b/", exported)
	applyText(cluster, "b/", "a: 1\nb: 1\n")
	requireKeys(t, cluster, "b/", "a=1 b=1 ban=1")
}

func TestKeepVersionsDoesNotLetAPermanentKeyExpire(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: 1\n")
	cluster.RequireExit(6, "is permanent in the rule set", "txn", cluster.WriteFile("txn.json",
		`{"keep_versions": "b/", "ops": [{"op": "put", "key": "b/a", "value": "1", "ttl": "1s"}]}`))
}

func TestImportStoresDeadlinesExactlyAndCountsWhatItCommitted(t *testing.T) {
	t.Parallel()
	cluster, deadline := testcluster.Start(t, 1, 0), time.Now().Add(time.Hour).Truncate(time.Second)
	cluster.RequireSuccess("put", "b/old", "1", "--ttl", "1h")
	rows := "key,value,expires_at\nold,feed,2020-01-01T00:00:00Z\n"
	for _, key := range []string{"a", "b", "c"} {
		rows += key + ",feed," + deadline.Format(time.RFC3339) + "\n"
	}
	cluster.RequireExit(0, "2 keys imported, 1 kept as they are", "import", "--prefix", "b/",
		cluster.WriteFile("feed.csv", rows), "--endpoints", startRacingProxy(t, cluster, "put b/a permanent"))
	requireKeys(t, cluster, "b/", "a=permanent b=feed c=feed old=1")
	cluster.RequireExit(0, "0 added, 3 updated, 1 deleted", "apply", "--prefix", "b/", "--prune", "feed.csv")
	for item, err := range cluster.NewClient().Scan(t.Context(), "b/", client.WithLinearizable()) {
		if err != nil || !item.ExpiresAt.Equal(deadline) {
			t.Errorf("item = %+v, error = %v, expected the deadline %s", item, err, deadline)
		}
	}
}

func TestAuditListsTheDeletionOfARuleSetBesideKeptKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: 1\nb: 1\n")
	applyText(cluster, "b/n/", "x: 1\n")
	cluster.RequireSuccess("put", "b/ban", "1", "--ttl", "1h")
	cluster.RequireSuccess("txn", cluster.WriteFile("txn.json",
		`{"ops": [{"op": "delete", "key": "b/a"}, {"op": "delete", "key": "b/b"}]}`))
	cluster.RequireExit(0, "rule set delete", "audit", "--prefix", "b/")
}

func TestHistoryNamesBinaryKeysAndWaitsForItsIndex(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	connection := cluster.NewClient()
	index, err := connection.Txn(t.Context(), client.Txn{Ops: []client.Op{
		{Kind: client.OpPut, Key: "h/a"}, {Kind: client.OpPut, Key: "h/\xff"},
		{Kind: client.OpDeletePrefix, Key: "h/п"},
	}})
	testutil.RequireNoError(t, err)
	history, err := connection.GetHistory(t.Context(), "h/")
	testutil.RequireNoError(t, err)
	entry := history.Entries[0]
	requireEqual(t, "keys", strings.Join(entry.Keys, " "), "h/a h/\xff h/п")
	requireEqual(t, "range", entry.DeletedRanges[0].Start+" "+entry.DeletedRanges[0].End, "h/п h/\xd0\xc0")
	_, err = connection.GetHistory(t.Context(), "h/", client.WithIndex(index+10), client.WithTimeout(time.Millisecond))
	requireEqual(t, "error code of a future page", client.CodeOf(err), client.IndexNotReached)
}

func TestDiffAddsUpThePartsOfALargeCheck(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("apply", "--prefix", "b/", writeBlocklist(cluster, "list.txt", 0, 2), "--ttl", "1h")
	var maxBodySize atomic.Int64
	endpoint := startProxy(t, cluster, func(request *http.Request) {
		maxBodySize.Store(max(maxBodySize.Load(), request.ContentLength))
	}, bytes.Clone)
	var rows strings.Builder
	for i := range 20 {
		fmt.Fprintf(&rows, `{"key":"b/%d","value":"%s"}`+"\n", i, strings.Repeat("v", 1<<20))
	}
	diff := []string{"diff", "--prefix", "b/", cluster.WriteFile("large.jsonl", rows.String()), "--summary"}
	for percent, exitCode := range map[string]int{"950": 6, "1000": 0} {
		cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--max-add-percent", percent)
		cluster.RequireExit(exitCode, "20 added", append(diff, "--endpoints", endpoint)...)
	}
	if size := maxBodySize.Load(); size > 18<<20 {
		t.Errorf("a request has %d bytes, expected parts of about 16 MiB", size)
	}
}

func TestGuardCommandsKeepARuleThatArrivesJustBeforeTheirCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	var racingPrefix atomic.Value
	endpoint := startProxy(t, cluster, func(request *http.Request) {
		if request.URL.Path == "/v1/guards" && request.Method != http.MethodGet {
			cluster.RunCommand("guard", "set", "--prefix", racingPrefix.Load().(string), "--protect", "10.0.0.0/8")
		}
	}, bytes.Clone)
	for _, test := range []struct {
		prefix, command  string
		expectedExitCode int
		isRuleKept       bool
	}{
		{"a/", "set --prefix a/ --no-empty-values", 4, true},
		{"b/", "remove --prefix b/", 4, true},
		{"c/", "set --prefix c/ --protect 10.0.0.0/8", 0, true},
		{"d/", "set --prefix d/ --no-empty-values --yes", 0, false},
		{"other/", "set --prefix e/ --protect 10.0.0.0/8", 0, true},
	} {
		racingPrefix.Store(test.prefix)
		result := cluster.RunCommand(strings.Fields("guard " + test.command + " --endpoints " + endpoint)...)
		requireEqual(t, "exit code of guard "+test.command, result.ExitCode, test.expectedExitCode)
		guards, err := cluster.NewClient().ListGuards(t.Context(), client.WithLinearizable())
		testutil.RequireNoError(t, err)
		isRuleKept := slices.ContainsFunc(guards, func(guard client.Guard) bool {
			return guard.Prefix == test.prefix && len(guard.Protect) > 0
		})
		requireEqual(t, "rule is kept after guard "+test.command, isRuleKept, test.isRuleKept)
	}
}
