package scale_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestLeaderLearnsTheLimitOfASmallerVoter(t *testing.T) {
	const limitMiB, keyCount, pollTimeout = 128, 10_000, 2 * time.Second
	cluster := testcluster.Start(t, 3, 0)
	large, small := cluster.Nodes[0], cluster.Nodes[2]
	small.Kill()
	testcluster.WaitUntil(t, "a large voter leads", func() bool {
		status, _ := sendRoute(t.Context(), large, cluster.AdminToken, "PUT /v1/kv/other", nil)
		return status == ok
	})
	limitMemory(t, small, limitMiB)
	padding := strings.Repeat("k", 4000)
	testcluster.WaitUntil(t, "the leader refuses the keys for the small voter", func() bool {
		time.Sleep(pollTimeout)
		body := joinElements(`{"ops":[`, keyCount, func(number int) string {
			return fmt.Sprintf(`{"op":"put","key":"%05d%s","value":"1"}`, number, padding)
		})
		status, text := sendRoute(t.Context(), large, cluster.AdminToken, "POST /v1/txn", body)
		return status == tooLarge && strings.Contains(text, "voter "+small.Name)
	})
}
