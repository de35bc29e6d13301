package operations

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// keyMark is in the record of each revoked key.
const keyMark = `"revoked":true`

// The site has applied the revocation of a key that signs the blocks of the new history.
func TestSiteFollowsARemovedVoterThatARestoreHasRevived(t *testing.T) {
	r := startRecovery(t, 3, 1)
	voters, revived, site := r.Nodes[:3], r.Nodes[2], r.Nodes[3]
	r.Environment = append(r.Environment, "EPILOG_ENDPOINTS="+voters[0].HTTP)
	r.RequireSuccess("backup", "--output", backupFile)
	r.RequireSuccess("member", "remove", revived.Name)
	testcluster.WaitUntil(t, "the site has the mark", func() bool { return r.countInState(site, keyMark) > 0 })
	for _, node := range r.Nodes {
		node.Stop()
	}
	plan := r.createPlan("plan.json", "--trust-backup")
	r.restoreVoters("plan.json", voters...)
	testcluster.StartNodes(t, voters...)
	testcluster.WaitUntil(t, "the removed voter leads", func() bool {
		return r.RunCommand("member", "transfer", revived.Name).ExitCode == 0
	})
	index := r.RequireCommit("put", "key", "value")
	testutil.RequireNoError(t, site.Start())
	r.waitForHistory(plan.History, site)
	r.RequireSuccess("get", "key", "--endpoints", site.HTTP, "--min-index", index)
}

func TestRestoreKeepsRevokingAKeyThatTheBackupLacks(t *testing.T) {
	r := startRecovery(t, 1, 0)
	voter := r.Nodes[0]
	r.Environment = append(r.Environment, "EPILOG_DIR="+devcluster.BuildDeploymentPath(r.Directory))
	renewCertificate := func(expectedKeyCount int) {
		r.RequireSuccess("cert", "renew", voter.Name)
		testcluster.WaitUntil(t, "the log has the new key", func() bool {
			return r.countInState(voter, `"public_key"`) == expectedKeyCount
		})
	}
	testcluster.WaitUntil(t, "the log has a key", func() bool { return r.countInState(voter, `"public_key"`) > 0 })
	r.RequireSuccess("backup", "--output", backupFile)
	renewCertificate(2)
	renewCertificate(3)
	r.RequireSuccess("cert", "revoke", voter.Name)
	r.createPlan("plan.json")
	r.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	testcluster.WaitUntil(t, "two keys are marked", func() bool { return r.countInState(voter, keyMark) == 2 })
}

// countInState returns how often the records of node hold text.
func (r *recovery) countInState(node *devcluster.Node, text string) int {
	content := requirePage(r.t, node.HTTP, "/v1/backup", r.AdminToken, http.StatusOK)
	return strings.Count(decompressBackup(r.t, content), text)
}
