package cli_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestDiffSendsOnlyChangesThatAGuardMayRefuse(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	var sentSize atomic.Int64
	endpoint := startProxy(t, cluster, func(request *http.Request) { sentSize.Add(request.ContentLength) }, bytes.Clone)
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--network-keys", "--protect", "192.0.2.0/24",
		"--max-add-percent", "10", "--max-delete-percent", "10")
	var feed strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&feed, "10.0.%d.%d\n", i/256, i%256)
	}
	requireDiff := func(exitCode int, message, content string) {
		t.Helper()
		cluster.RequireExit(exitCode, message, "diff", "--prefix", "b/", cluster.WriteFile("feed.txt", content),
			"--summary", "--endpoints", endpoint)
		if size := sentSize.Swap(0); size > 500 {
			t.Errorf("diff sent %d bytes, expected at most one operation", size)
		}
	}
	requireDiff(0, "2000 added", feed.String())
	requireDiff(6, "overlaps the protected network", feed.String()+"192.0.2.1\n")
	cluster.RequireSuccess("freeze", "--prefix", "b/10.0.3.")
	requireDiff(6, "is frozen", feed.String())

	cluster.RequireSuccess("freeze", "remove", "--prefix", "b/10.0.3.")
	cluster.RequireSuccess("put", "b/10.0.0.0", "1")
	for i := range 30_000 {
		fmt.Fprintf(&feed, "10.1.%d.%d\n", i/256, i%256)
	}
	cluster.RequireExit(6, "in the first 20000 of 31999 such changes", "diff", "--prefix", "b/",
		cluster.WriteFile("feed.txt", feed.String()), "--summary")
}

func TestDiffRefusesExactlyWhatApplyRefuses(t *testing.T) {
	t.Parallel()
	cluster, random := testcluster.Start(t, 1, 0), rand.New(rand.NewPCG(1, 2))
	connection, countByExitCode := cluster.NewClient(), map[int]int{}
	drawFile := func(keyCount int) string {
		content := "key,value,ttl\n"
		for _, key := range []string{"a", "b", "c", "n/a", "n/b", "z"}[:keyCount] {
			if fields := []string{"", "1,", "1,", "1,", "1,", "22,", "1,1h"}[random.IntN(7)]; fields != "" {
				content += key + "," + fields + "\n"
			}
		}
		return cluster.WriteFile("rules.csv", content+"kept,1,\n")
	}
	for i := range 60 {
		outer := fmt.Sprint(i, "/")
		prefix := outer + "r/"
		for _, key := range []string{outer + "other", prefix + "n/other"}[:random.IntN(3)] {
			cluster.RequireSuccess("put", key, "1", "--ttl", "1h")
		}
		if random.IntN(5) > 0 {
			cluster.RequireSuccess("apply", "--prefix", prefix, drawFile(6))
		}
		guard := client.Guard{Prefix: []string{outer, prefix, prefix + "n/"}[random.IntN(3)]}
		limits := []**int{&guard.MaxAddPercent, &guard.MaxDeletePercent, &guard.MaxChangePercent}
		*limits[random.IntN(3)] = new(25 * random.IntN(3))
		guard.MaxValueSize = 1 + random.IntN(4)
		_, err := connection.SetGuard(t.Context(), guard)
		testutil.RequireNoError(t, err)
		file := drawFile(3 + random.IntN(4))
		diff := cluster.RunCommand("diff", "--prefix", prefix, file)
		if apply := cluster.RunCommand("apply", "--prefix", prefix, file, "--yes"); diff.ExitCode != apply.ExitCode {
			t.Errorf("iteration %d: diff = %+v, expected the exit code of apply = %+v", i, diff, apply)
		}
		countByExitCode[diff.ExitCode]++
	}
	if countByExitCode[0] < 10 || countByExitCode[6] < 10 {
		t.Errorf("counts by exit code = %v, expected at least 10 each of 0 and 6", countByExitCode)
	}
}

// A complete transaction can delete the whole prefix instead of its keys, but renews no unchanged deadline.
func TestDiffChecksWhatACompleteTransactionWrites(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	expiring := "n/a,22," + time.Now().Add(time.Hour).Format(time.RFC3339) + "\n"
	const unchanged = "a,1,\nb,1,\nc,1,\n"
	freeze, guard := []string{"freeze"}, []string{"guard", "set", "--max-value-size", "1"}
	for i, test := range []struct {
		rule            []string
		stored, desired string
		exitCode        int
	}{
		{freeze, "a,1,\nb,1,\n", "c,1,\n", 0},
		{freeze, "a,1,\nn/b,1,\n", "c,1,\n", 6},
		{freeze, "a,1,\nb,1,\n", "a,1,\nc,1,\n", 0},
		{freeze, "a,1,\n", "c,1,\n", 0},
		{freeze, expiring, expiring + unchanged, 0},
		{guard, expiring, expiring + unchanged, 0},
		{freeze, expiring + unchanged, expiring + unchanged + "d,1,\n", 0},
	} {
		prefix, header := fmt.Sprint(i, "/"), "key,value,expires_at\n"
		cluster.RequireSuccess("apply", "--prefix", prefix, cluster.WriteFile("rules.csv", header+test.stored))
		cluster.RequireSuccess(append(test.rule, "--prefix", prefix+"n/")...)
		file := cluster.WriteFile("rules.csv", header+test.desired)
		cluster.RequireExit(test.exitCode, "", "diff", "--prefix", prefix, file)
		cluster.RequireExit(test.exitCode, "", "apply", "--prefix", prefix, file, "--yes")
	}
}
