package operations

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// The site has applied the revocation of a key that signs the blocks of the new history.
func TestSiteFollowsARemovedVoterThatARestoreHasRevived(t *testing.T) {
	r := startRecovery(t, 3, 1)
	voters, revived, site := r.Nodes[:3], r.Nodes[2], r.Nodes[3]
	r.Environment = append(r.Environment, "EPILOG_ENDPOINTS="+voters[0].HTTP)
	r.RequireSuccess("backup", "--output", backupFile)
	r.RequireSuccess("member", "remove", revived.Name)
	testcluster.WaitUntil(t, "the site has the mark of the key", func() bool { return r.hasRevokedKey(site) })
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

// hasRevokedKey reports whether the state of node marks a voter's key.
func (r *recovery) hasRevokedKey(node *devcluster.Node) bool {
	content := requirePage(r.t, node.HTTP, "/v1/backup", r.AdminToken, http.StatusOK)
	return strings.Contains(decompressBackup(r.t, content), `"revoked":true`)
}
