package operations

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestCredentialFlagReplacesEveryOtherToken(t *testing.T) {
	t.Parallel()
	const exitDenied = 5
	cluster := testcluster.Start(t, 1, 0)
	reader := strings.TrimSpace(cluster.RequireSuccess("token", "create", "reader", "--read", "limits/"))
	cluster.Environment = append(cluster.Environment, "EPILOG_TOKEN="+reader,
		"EPILOG_TOKEN_FILE="+cluster.WriteFile("admin-token", cluster.AdminToken))
	cluster.RequireCommit("put", "limits/api", "1")
	cluster.RequireExit(exitDenied, "read-only", "put", "limits/api", "0", "--token", reader)
	cluster.RequireExit(exitDenied, "token", "put", "limits/api", "0", "--token", "")
	cluster.RequireExit(exitDenied, "token", "put", "limits/api", "0", "--token-file", "")
}
