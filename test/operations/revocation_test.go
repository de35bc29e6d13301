package operations

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// revocationScenario is a cluster that has revoked a token, a site and a
// certificate after its backup.
type revocationScenario struct {
	*recovery
	voter, survivor, retired, leaked *devcluster.Node
	keptSecret, revokedSecret        string
	deployment                       string
}

func startRevocationScenario(t *testing.T) *revocationScenario {
	r := startRecovery(t, 1, 3)
	s := &revocationScenario{
		recovery: r, voter: r.Nodes[0], survivor: r.Nodes[1], retired: r.Nodes[2], leaked: r.Nodes[3],
		keptSecret:    strings.TrimSpace(r.RequireSuccess("token", "create", "kept", "--read", "key")),
		revokedSecret: strings.TrimSpace(r.RequireSuccess("token", "create", "revoked", "--read", "key")),
		deployment:    devcluster.BuildDeploymentPath(r.Directory),
	}
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	s.retired.Kill()
	s.leaked.Kill()
	// The leaked node keeps its old credentials in a copy of its bundle.
	bundleCopy := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(bundleCopy, os.DirFS(s.deployment+"/nodes/"+s.leaked.Name)))
	s.leaked.Command = append(s.leaked.Command, "--bundle-dir", bundleCopy)
	r.RequireSuccess("cert", "renew", s.leaked.Name, "--dir", s.deployment)
	r.RequireSuccess("cert", "revoke", s.leaked.Name, "--dir", s.deployment)
	r.RequireSuccess("site", "retire", s.retired.Name)
	index := r.RequireCommit("token", "revoke", "revoked")
	r.RequireSuccess("get", "key", "--endpoints", s.survivor.HTTP, "--min-index", index)
	return s
}

// requireRefused starts node, and waits until the voter or the survivor has refused its certificate.
func (s *revocationScenario) requireRefused(node *devcluster.Node) {
	s.t.Helper()
	for _, peer := range []*devcluster.Node{s.voter, s.survivor} {
		testutil.RequireNoError(s.t, os.Truncate(peer.LogPath, 0))
	}
	testutil.RequireNoError(s.t, node.Start())
	testcluster.WaitUntil(s.t, node.Name+" is refused", func() bool {
		if status, _ := fetchPage(s.t, node.HTTP, "/readyz", ""); status == http.StatusOK {
			s.t.Fatalf("%s has joined the restored cluster", node.Name)
		}
		return strings.Contains(s.voter.ReadLogTail()+s.survivor.ReadLogTail(), node.Name+`\" is revoked`)
	})
	node.Kill()
}

func (s *revocationScenario) requireRevocationsKept() {
	s.t.Helper()
	requirePage(s.t, s.voter.HTTP, "/v1/kv/key", s.keptSecret, http.StatusOK)
	requirePage(s.t, s.voter.HTTP, "/v1/kv/key", s.revokedSecret, http.StatusUnauthorized)
	fleet := requirePage(s.t, s.voter.HTTP, "/v1/fleet/status", "", http.StatusOK)
	if strings.Contains(fleet, s.retired.Name) {
		s.t.Errorf("the retired site is on the roster again: %s", fleet)
	}
	s.requireRefused(s.retired)
	s.requireRefused(s.leaked)
}

func TestRestoreKeepsRevocationsOfASurvivingSite(t *testing.T) {
	s := startRevocationScenario(t)
	s.voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(s.voter.DataDirectory))
	plan := s.createPlan("plan.json")
	s.restoreVoters("plan.json", s.voter)
	testcluster.StartNodes(t, s.voter)
	s.waitForHistory(plan.History, s.voter, s.survivor)
	s.requireRevocationsKept()
}

func TestRestoreKeepsRevocationsOfAStoppedDisk(t *testing.T) {
	s := startRevocationScenario(t)
	s.voter.Stop()
	s.survivor.Stop()
	s.RequireExit(6, "--later-state", "restore", "plan", backupFile, "--output", "plan.json")
	// The backup is no later than itself, which the voter's own disk exposes.
	s.createPlan("outdated.json", "--later-state", backupFile)
	s.RequireExit(1, "certificates of replica-3, site replica-2, token revoked",
		s.buildRestoreCommand("outdated.json", s.voter, "--overwrite")...)

	s.createPlan("plan.json", "--later-state", backupFile, "--later-state", s.survivor.DataDirectory)
	s.restoreVoters("plan.json", s.voter)
	testcluster.StartNodes(t, s.voter)
	s.requireRevocationsKept()
}

func TestRestoreRevokesEverythingIfOnlyTheBackupSurvives(t *testing.T) {
	s := startRevocationScenario(t)
	for _, node := range s.Nodes {
		node.Kill()
		testutil.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	flags := []string{
		"--admin-token-file", s.WriteFile("token", "a-new-secret-of-sufficient-length"), "--keep-token", "kept",
	}
	s.RequireExit(6, "--yes", append([]string{"restore", "plan", backupFile, "--output", "plan.json"}, flags...)...)
	plan := s.createPlan("plan.json", append(flags, "--yes")...)
	s.RequireExit(1, "cert renew", s.buildRestoreCommand("plan.json", s.voter)...)
	s.RequireSuccess("cert", "renew", s.voter.Name, s.survivor.Name, "--dir", s.deployment)
	s.restoreVoters("plan.json", s.voter)
	testcluster.StartNodes(t, s.voter)

	s.RequireExit(5, "revoked", "token", "list")
	s.Environment = append(s.Environment, "EPILOG_TOKEN_FILE=token")
	s.RequireExit(0, "1 added", "site", "add", s.survivor.Name, "--address", s.survivor.Peer, "--dir", s.deployment)
	testcluster.StartNodes(t, s.survivor)
	s.waitForHistory(plan.History, s.survivor)
	s.requireRevocationsKept()
}

func TestTrustedBackupUndoesRevocations(t *testing.T) {
	s := startRevocationScenario(t)
	plan := s.createPlan("plan.json", "--trust-backup")
	s.restoreVoters("plan.json", s.voter)
	testcluster.StartNodes(t, s.voter, s.retired)
	s.waitForHistory(plan.History, s.retired)
	requirePage(t, s.retired.HTTP, "/v1/kv/key", s.revokedSecret, http.StatusOK)
}
