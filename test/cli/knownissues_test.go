package cli_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestPreviousSkipsAnApplyThatRevertsAnEditAndRenewsExpiredKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: good\n")
	bad := cluster.WriteFile("bad.csv", "key,value,ttl\na,bad,\nb,1,2s\n")
	hasExpired := func() bool { return !strings.Contains(cluster.RequireSuccess("list", "f/", "--keys-only"), "f/b") }
	cluster.RequireSuccess("apply", "--prefix", "f/", bad)
	testcluster.WaitUntil(t, "f/b has expired", hasExpired)
	cluster.RequireSuccess("put", "f/a", "fix")
	renewalDeadline := time.Now().Add(2 * time.Second)
	cluster.RequireSuccess("apply", "--prefix", "f/", bad)
	cluster.RequireSuccess("rollback", "--prefix", "f/", "--to", "previous", "--yes")
	testutil.ExpectFailure(t, "A rollback can stop at a file that was applied twice", func() error {
		if value := cluster.RequireSuccess("get", "f/a"); !strings.HasPrefix(value, "good") {
			return fmt.Errorf("f/a is %q, expected good", value)
		} else if time.Now().After(renewalDeadline) {
			return errors.New("inconclusive, because the renewal may have expired before the rollback")
		}
		return nil
	})
}

func TestFirstNestedApplyAsksAfterTheOuterVersionsAreDropped(t *testing.T) {
	t.Parallel()
	const keptVersionCount = 20
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: 0\nn/a: 1\n")
	cluster.RequireSuccess("put", "f/n/manual", "1")
	cluster.RequireSuccess("history", "mark", "--prefix", "f/n/")
	for i := range keptVersionCount + 1 {
		applyText(cluster, "f/", fmt.Sprintf("a: %d\n", i+1))
	}
	testutil.ExpectFailure(t, "A prefix that was only marked forgets its older added keys", func() error {
		applyText(cluster, "f/n/", "a: 1\n")
		if !strings.Contains(cluster.RequireSuccess("list", "f/n/", "--keys-only"), "manual") {
			return errors.New("f/n/manual was deleted")
		}
		return nil
	})
}
