package recovery_test

import (
	"crypto/rand"
	"strconv"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// A new leader would send the whole transaction again, so the log would hold more than one copy of it.
func TestPlannedChangeOfLeaderKeepsALargeStaging(t *testing.T) {
	t.Parallel()
	const valueSize, valueCount = 64 << 10, 128
	for name, changeLeader := range map[string]func(cluster *testcluster.Cluster, leader, other *devcluster.Node){
		"transfer": func(cluster *testcluster.Cluster, _, other *devcluster.Node) {
			cluster.RunCommand("member", "transfer", other.Name) // A slow host makes it refuse.
		},
		"stop": func(_ *testcluster.Cluster, leader, _ *devcluster.Node) { leader.Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 3, 1)
			leader, other, site := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[3]
			waitForPromotions(t, cluster)
			killNodes(cluster)
			for _, voter := range cluster.Nodes[:3] {
				voter.Command = testcluster.ReplaceFlags(voter.Command, "--max-log-mbit", "16")
			}
			testcluster.StartNodes(t, cluster.Nodes...)
			testcluster.WaitUntil(t, leader.Name+" leads", func() bool {
				return cluster.RunCommand("member", "transfer", leader.Name).ExitCode == 0
			})
			var txn client.Txn
			for i := range valueCount {
				value := make([]byte, valueSize)
				_, _ = rand.Read(value) // It never fails.
				txn.Ops = append(txn.Ops, client.Op{Kind: client.OpPut, Key: "large/" + strconv.Itoa(i), Value: value})
			}
			result, connection, observer := make(chan error, 1), cluster.NewClient(site), cluster.NewClient(leader)
			go func() {
				_, err := connection.Txn(t.Context(), txn)
				result <- err
			}()
			testcluster.WaitUntil(t, "half of the transaction is staged", func() bool {
				status, err := observer.GetStatus(t.Context())
				return err == nil && status.Admission != nil && status.Admission.StagedBytes > valueSize*valueCount/2
			})
			changeLeader(cluster, leader, other)
			testutil.RequireNoError(t, <-result)
			_, err := connection.Get(t.Context(), "large/0", client.WithLinearizable())
			testutil.RequireNoError(t, err)
			status, err := connection.GetStatus(t.Context())
			testutil.RequireNoError(t, err)
			if actual := status.Counters.LogBytesApplied; actual > valueSize*valueCount*5/4 {
				t.Errorf("the site applied %d bytes of log, expected about %d", actual, valueSize*valueCount)
			}
		})
	}
}
