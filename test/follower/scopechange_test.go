package follower_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// A scoped follower's copy of a token has only the rights within its scope, so a wider scope brings further rights.
func TestTokenInUseGainsItsRightsInAWiderScope(t *testing.T) {
	t.Parallel()
	for name, widerPrefixes := range map[string][]string{"another prefix": {"routes/", "catalog/"}, "every key": {""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 0)
			cluster.RequireCommit("put", "secret/a", "1")
			index := cluster.RequireCommit("put", "catalog/a", "1")
			token := createToken(cluster, "till", "--read", "routes/", "--write", "catalog/")
			follower := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/")
			connection, err := net.Dial("tcp", follower.RESP)
			testutil.RequireNoError(t, err)
			defer connection.Close()
			replies := bufio.NewReader(connection)
			requireReply := func(command, expected string) {
				t.Helper()
				fmt.Fprintf(connection, "%s\r\n", command)
				if reply, err := replies.ReadString('\n'); !strings.HasPrefix(reply, expected) {
					t.Errorf("%.20s = %q, %v, expected %q", command, reply, err, expected)
				}
			}
			requireReply("AUTH "+token, "+OK")
			requireReply("EXISTS routes/a", ":0")

			setSitePrefixes(cluster, "shop", widerPrefixes...)
			waitForValue(t, follower, "catalog/a", index, "1")
			requireReply("SET catalog/b 2", "+OK") // No read on this connection precedes it.
			requireReply("EXISTS catalog/a", ":1")
			requireReply("SET routes/a 2", "-")
			for key, isAllowed := range map[string]bool{"catalog/a": true, "secret/a": false} {
				answer := sendRequest(t, follower, "/v1/kv/"+key, token)
				if (answer.status == http.StatusOK) != isAllowed {
					t.Errorf("GET %s = %+v, expected success: %t", key, answer, isAllowed)
				}
			}
		})
	}
}
