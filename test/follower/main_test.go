// Package follower_test checks followers on real processes.
package follower_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strconv"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// fetchPage sends an anonymous request, without the client's retries. The status is 0 if node does not answer.
func fetchPage(t *testing.T, node *devcluster.Node, path string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.HTTP+path, nil)
	testutil.RequireNoError(t, err)
	response, err := testutil.HTTPClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body) // A truncated body fails the caller's check.
	return response.StatusCode, string(content)
}

// getStatus returns the zero Status if node does not answer.
func getStatus(t *testing.T, node *devcluster.Node) (status client.Status) {
	if code, body := fetchPage(t, node, "/v1/status"); code == http.StatusOK {
		testutil.RequireNoError(t, json.Unmarshal([]byte(body), &status))
	}
	return status
}

func waitForUpstream(t *testing.T, follower, upstream *devcluster.Node) {
	t.Helper()
	testcluster.WaitUntil(t, follower.Name+" follows "+upstream.Name, func() bool {
		parents := getStatus(t, follower).Parents
		return len(parents) == 1 && parents[0].Name == upstream.Name
	})
}

// requireReplication commits a value at the first voter, and reads it at each of followers.
func requireReplication(t *testing.T, cluster *testcluster.Cluster, value string, followers ...*devcluster.Node) {
	t.Helper()
	index, err := cluster.NewClient(cluster.Nodes[0]).Put(t.Context(), "probe", []byte(value))
	testutil.RequireNoError(t, err)
	for _, follower := range followers {
		testcluster.WaitUntil(t, follower.Name+" serves "+value, func() bool {
			status, body := fetchPage(t, follower, "/v1/kv/probe?min_index="+strconv.FormatUint(index, 10))
			if status == http.StatusNotFound || status == http.StatusOK && body != value {
				t.Fatalf("%s answers %d %q at index %d, expected %q", follower.Name, status, body, index, value)
			}
			return status == http.StatusOK
		})
	}
}
