package scale_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// maxCommitDelay is the documented bound from a write to its last site.
const maxCommitDelay = 3 * time.Second

func TestMassExpiryDoesNotDelayOtherCommits(t *testing.T) {
	rules := createRuleFile(t, rulePrefix, 1)
	cluster := testcluster.Start(t, *voterCount, *replicaCount)
	writer := cluster.NewClient()
	var readers []*client.Client
	for _, node := range cluster.Nodes {
		readers = append(readers, cluster.NewClient(node))
	}
	// The time to live starts before staging, and must outlast it.
	timeToLive := 2*time.Second + time.Duration(*keyCount)*8*time.Microsecond
	cluster.RequireCommit("import", rules, "--ttl", timeToLive.String())

	var longestDelay time.Duration
	commitCount, startTime := 0, time.Now()
	testcluster.WaitUntil(t, "every key has expired at every node", func() bool {
		commitCount++
		sendTime, remainingCount := time.Now(), 0
		index, err := writer.Put(t.Context(), "urgent", []byte(strconv.Itoa(commitCount)))
		testutil.RequireNoError(t, err)
		for _, reader := range readers {
			page, err := reader.Read(t.Context(),
				[]string{formatKey(rulePrefix, 0), formatKey(rulePrefix, *keyCount-1)}, client.WithMinIndex(index))
			testutil.RequireNoError(t, err)
			remainingCount += len(page.Items)
		}
		longestDelay = max(longestDelay, time.Since(sendTime))
		// A scan steps over every deleted key, so it would slow this loop if it ran earlier.
		for i := 0; i < len(readers) && remainingCount == 0; i++ {
			page, err := readers[i].ScanPage(t.Context(), rulePrefix, "", client.WithLimit(1))
			testutil.RequireNoError(t, err)
			remainingCount = len(page.Items)
		}
		return remainingCount == 0
	})
	t.Logf("all keys were gone %.1f s after the import; the slowest of %d other commits reached every node in %.3f s",
		time.Since(startTime).Seconds(), commitCount, longestDelay.Seconds())
	if longestDelay > maxCommitDelay {
		t.Errorf("a commit took %s to reach every node, expected at most %s", longestDelay, maxCommitDelay)
	}
}
