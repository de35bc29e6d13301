package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestFormerMajorityAcknowledgesNoWriteAfterARestore(t *testing.T) {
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

	testutil.ExpectFailure(t, "A cut-off majority acknowledges writes that a restore has replaced", func() error {
		put := r.RunCommand("put", "late", "value", "--endpoints", former[0].HTTP)
		const exitNotApplied = 7
		if put.ExitCode == exitNotApplied {
			return nil
		} else if put.ExitCode != 0 {
			t.Fatalf("put exited with %d: %s", put.ExitCode, put.Stderr)
		}
		return fmt.Errorf("the replaced history acknowledged a put: %s", strings.TrimSpace(put.Stdout))
	})
}
