package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// The plan reads a replica that was stopped before the revocations. The other replica returns after the restore.
func TestReturningReplicaRepeatsTheRevocationsThatARestoreLost(t *testing.T) {
	r := startRecovery(t, 1, 3)
	voter, outdated, returning, retired := r.Nodes[0], r.Nodes[1], r.Nodes[2], r.Nodes[3]
	secrets := map[string]string{}
	for _, name := range []string{"leaked", "kept"} {
		secrets[name] = strings.TrimSpace(r.RequireSuccess("token", "create", name, "--write", "app/"))
	}
	r.RequireSuccess("wait", r.RequireCommit("put", "key", "saved"))
	r.RequireSuccess("backup", "--output", backupFile, "--endpoints", voter.HTTP)
	outdated.Stop()
	r.Environment = append(r.Environment, "EPILOG_ENDPOINTS="+voter.HTTP)
	for name := range secrets {
		r.RequireSuccess("token", "revoke", name)
	}
	r.RequireSuccess("site", "retire", retired.Name)
	r.RequireSuccess("get", "key", "--endpoints", returning.HTTP, "--min-index", r.RequireCommit("put", "key", "lost"))
	returning.Stop()
	retired.Stop()
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))

	plan := r.createPlan("plan.json", "--later-state", outdated.DataDirectory, "--keep-token", "kept")
	r.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	r.RequireCommit("put", "app/key", "1", "--token", secrets["leaked"])
	testcluster.StartNodes(t, returning)
	testcluster.WaitUntil(t, "the leader repeats both revocations", func() bool {
		return strings.Count(r.RequireSuccess("audit"), "repeat the revocation of") >= 2
	})
	r.RequireExit(5, "revoked", "put", "app/key", "2", "--token", secrets["leaked"])
	r.RequireExit(0, "repeat the revocation of site "+retired.Name, "audit")
	r.RequireCommit("put", "app/key", "3", "--token", secrets["kept"])
	r.waitForHistory(plan.History, returning)
	saved, err := os.ReadFile(filepath.Join(returning.DataDirectory, "lost-revocations.json"))
	if err != nil || strings.Contains(string(saved), `"kept"`) {
		t.Errorf("saved receipts = %s (error %v), expected none for the kept token", saved, err)
	}
}

func TestRestartOfAVoterDoesNotRepeatItsLostRemoval(t *testing.T) {
	r := startRecovery(t, 3, 1)
	first, removed, returning := r.Nodes[0], r.Nodes[2], r.Nodes[3]
	r.Environment = append(r.Environment, "EPILOG_ENDPOINTS="+first.HTTP)
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	r.createPlan("plan.json")
	r.RequireSuccess("member", "remove", removed.Name)
	r.RequireSuccess("get", "key", "--endpoints", returning.HTTP, "--min-index", r.RequireCommit("put", "key", "lost"))
	returning.Stop()
	for _, voter := range r.Nodes[:3] {
		voter.Kill()
		testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))
	}
	r.restoreVoters("plan.json", r.Nodes[:3]...)
	testcluster.StartNodes(t, r.Nodes[:3]...)
	testcluster.StartNodes(t, returning)
	testcluster.WaitUntil(t, "the leader refuses the receipt", func() bool {
		_, status := fetchPage(t, returning.HTTP, "/v1/status", "")
		return strings.Contains(status, "uses such a certificate")
	})
	for _, voter := range r.Nodes[:3] { // Each has then had a session with the removed one.
		testcluster.WaitUntil(t, voter.Name+" leads", func() bool {
			return r.RunCommand("member", "transfer", voter.Name).ExitCode == 0
		})
	}
	removed.Kill()
	time.Sleep(6 * time.Second) // The replica resends its receipt every second.
	r.RequireCommit("put", "key", "current", "--retry-timeout", "1m")
	if audit := r.RequireSuccess("audit"); strings.Contains(audit, "repeat the revocation") {
		t.Errorf("the leader has revoked a voter that was only restarting:\n%s", audit)
	}
}
