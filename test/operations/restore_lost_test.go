package operations

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// recordEndpoint returns a server that keeps answering `restore plan` as node does now, like a cut-off site.
func (r *recovery) recordEndpoint(node *devcluster.Node) string {
	pages := map[string]string{}
	for _, path := range []string{"/v1/status", "/v1/backup"} {
		pages[path] = requirePage(r.t, node.HTTP, path, r.AdminToken, http.StatusOK)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, pages[request.URL.Path]) // The command reports a failed download.
	}))
	r.t.Cleanup(server.Close)
	return server.URL
}

func TestPlanReadsAnEndpointOfEachHistory(t *testing.T) {
	r := startRecovery(t, 1, 0)
	voter := r.Nodes[0]
	r.RequireSuccess("token", "create", "leaked", "--read", "key")
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	first := r.createPlan("first.json")
	r.scanItems(voter, r.RequireCommit("token", "revoke", "leaked"))
	lostEndpoint := r.recordEndpoint(voter)
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))
	r.restoreVoters("first.json", voter)
	testcluster.StartNodes(t, voter)
	r.scanItems(voter, strconv.FormatUint(first.FirstIndex, 10))

	second := r.createPlan("second.json", "--endpoints", voter.HTTP+","+lostEndpoint)
	if !slices.Equal(second.RevokedTokens, []string{"leaked"}) {
		t.Errorf("revoked tokens = %q, expected the one that only the lost history has revoked", second.RevokedTokens)
	}
}
