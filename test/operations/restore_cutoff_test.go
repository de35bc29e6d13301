package operations

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

// A majority that cannot hear of a restore goes on; see "Outside the promises" in docs/guarantees.md.
func TestCutOffMajorityAcknowledgesAWriteThatTheRestoredHistoryLacks(t *testing.T) {
	r := startRecovery(t, 3, 0)
	restored, former := r.Nodes[0], r.Nodes[1:]
	r.RequireSuccess("wait", r.RequireCommit("put", "key", "saved"))
	r.RequireSuccess("backup", "--output", backupFile)
	r.createPlan("plan.json", "--voters", r.WriteFile("voters.csv", "name,address\n"+restored.Name+","+restored.Peer))
	for _, voter := range former {
		voter.Kill()
	}
	r.restoreVoters("plan.json", restored)
	testcluster.StartNodes(t, restored)
	restored.Kill() // The two groups never run together, which to them is a partition.
	testcluster.StartNodes(t, former...)

	r.RequireCommit("put", "late", "value", "--endpoints", former[0].HTTP, "--retry-timeout", "1m")
	for _, voter := range former {
		voter.Kill()
	}
	testcluster.StartNodes(t, restored)
	const exitNotFound = 3
	r.RequireExit(exitNotFound, "", "get", "late", "--linearizable", "--endpoints", restored.HTTP,
		"--retry-timeout", "1m")
}
