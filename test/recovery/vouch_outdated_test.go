package recovery_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func vouchFor(cluster *testcluster.Cluster, voters ...*devcluster.Node) {
	for _, voter := range voters {
		cluster.RequireSuccess("member", "vouch", "--yes", "--config", getConfigPath(voter),
			"--data-dir", voter.DataDirectory)
	}
}

func waitForVoters(t *testing.T, cluster *testcluster.Cluster, voters ...*devcluster.Node) {
	t.Helper()
	for _, voter := range voters {
		testcluster.WaitUntil(t, voter.Name+" votes", func() bool {
			status, err := cluster.NewClient(voter).GetStatus(t.Context())
			return err == nil && len(status.Alarms) == 0
		})
	}
	testcluster.WaitUntil(t, "no learner is left", func() bool {
		result := cluster.RunCommand("member", "list")
		return result.ExitCode == 0 && !strings.Contains(result.Stdout, "learner")
	})
}

// The store is behind the Raft log, as after a power loss.
func TestVouchKeepsTheIndexOfACommittedWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	voter.Kill()
	restoreStore := takeImage(t, filepath.Join(voter.DataDirectory, "store"))
	testcluster.StartNodes(t, voter)
	index := cluster.RequireCommit("put", "key", "kept")
	cluster.RequireCommit("put", "other", "value") // Its entry stores the commit index of the first.
	voter.Kill()
	restoreStore()
	vouchFor(cluster, voter)
	testcluster.StartNodes(t, voter)
	cluster.RequireExit(0, "kept", "get", "key", "--min-index", index)
}

func TestVouchForAnImageWithARetiredID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	survivor, vouched := cluster.Nodes[0], cluster.Nodes[1]
	waitForVoters(t, cluster, cluster.Nodes...)
	vouched.Kill()
	restoreImage := takeImage(t, vouched.DataDirectory, filepath.Dir(getConfigPath(vouched)))
	testutil.RequireNoError(t, os.RemoveAll(vouched.DataDirectory))
	testcluster.StartNodes(t, vouched)
	waitForVoters(t, cluster, vouched)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "kept"))
	killNodes(cluster)
	restoreImage()
	vouchFor(cluster, vouched)
	testcluster.StartNodes(t, survivor, vouched)
	cluster.RequireExit(0, "kept", "get", "key", "--linearizable", "--endpoints", vouched.HTTP)
}

// Only the replica knows that the third voter was removed and the fourth added.
func TestVouchKeepsMemberChangesThatNoRaftLogHas(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 4, 1)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+devcluster.BuildDeploymentPath(cluster.Directory))
	survivor, vouched, removed, added := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2], cluster.Nodes[3]
	cluster.RequireSuccess("member", "remove", added.Name)
	added.Kill()
	testutil.RequireNoError(t, os.RemoveAll(added.DataDirectory))
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "value"))
	survivor.Kill()
	changeMembers := func(arguments ...string) {
		testcluster.WaitUntil(t, "the members change", func() bool {
			return cluster.RunCommand(append(arguments, "--endpoints", vouched.HTTP)...).ExitCode == 0
		})
	}
	changeMembers("member", "add", added.Name, "--address", added.Peer)
	testcluster.StartNodes(t, added)
	changeMembers("member", "remove", removed.Name)
	cluster.RequireSuccess("get", "key", "--endpoints", cluster.Nodes[4].HTTP,
		"--min-index", cluster.RequireCommit("put", "key", "newest", "--endpoints", vouched.HTTP))
	for _, voter := range []*devcluster.Node{vouched, removed, added} {
		voter.Kill()
		testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))
	}
	vouchFor(cluster, vouched)
	testcluster.StartNodes(t, survivor, vouched)
	cluster.RequireCommit("put", "key", "current", "--endpoints", survivor.HTTP, "--retry-timeout", "1m")
	members := cluster.RequireSuccess("member", "list", "--endpoints", survivor.HTTP)
	if strings.Contains(members, removed.Name) || !strings.Contains(members, added.Name) {
		t.Fatalf("expected %s and not %s among the members:\n%s", added.Name, removed.Name, members)
	}
	testcluster.StartNodes(t, added)
	waitForVoters(t, cluster, added)
}

// vouchAfterUncommittedWrite has the first of two voters propose a request that cannot commit, and then vouches for
// the second without its data. It returns the index of the write before that request.
func vouchAfterUncommittedWrite(t *testing.T, cluster *testcluster.Cluster, method, path, content string) string {
	survivor, vouched := cluster.Nodes[0], cluster.Nodes[1]
	var lastIndex string
	testcluster.WaitUntil(t, "the leader has proposed a write that cannot commit", func() bool {
		if cluster.RunCommand("member", "transfer", survivor.Name).ExitCode != 0 {
			return false
		}
		lastIndex = cluster.RequireCommit("put", "key", "committed", "--retry-timeout", "1m")
		vouched.Signal(syscall.SIGSTOP)
		// The command would repeat the request, and report the last attempt's refusal.
		request, err := http.NewRequest(method, "http://"+survivor.HTTP+path+"?timeout=5s", strings.NewReader(content))
		testutil.RequireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
		response, err := testutil.HTTPClient.Do(request)
		testutil.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		testutil.RequireNoError(t, errors.Join(err, response.Body.Close()))
		isProposed := strings.Contains(string(body), "after proposing the write")
		if !isProposed {
			vouched.Signal(syscall.SIGCONT)
		}
		return isProposed
	})
	vouched.Kill()
	testutil.RequireNoError(t, os.RemoveAll(vouched.DataDirectory))
	vouchFor(cluster, vouched)
	testcluster.StartNodes(t, vouched)
	cluster.RequireCommit("put", "other", "value", "--retry-timeout", "1m")
	return lastIndex
}

// The write is in the Raft log of a leader without a majority, at an index that the majority may have used otherwise.
func TestVouchGivesAnUncommittedWriteANewIndex(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 2, 0)
	lastIndex := vouchAfterUncommittedWrite(t, cluster, http.MethodPut, "/v1/kv/key", "uncommitted")
	cluster.RequireExit(0, "uncommitted", "get", "key", "--linearizable")
	var item struct {
		ModIndex json.Number `json:"mod_index"`
	}
	testutil.RequireNoError(t,
		json.Unmarshal([]byte(cluster.RequireSuccess("get", "key", "--linearizable", "--json")), &item))
	if parseIndex(t, item.ModIndex.String()) == parseIndex(t, lastIndex)+1 {
		t.Errorf("mod_index = %s, expected an index of the new history", item.ModIndex)
	}
	cluster.RequireSuccess("get", "key", "--min-index", item.ModIndex.String())
}

// A publication keeps its index, which counts as lost.
func TestRuleSetThatAVouchHasKeptCanBeChanged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 2, 0)
	vouchAfterUncommittedWrite(t, cluster, http.MethodPost, "/v1/txn",
		`{"rule_set": {"prefix": "routes/", "complete": true, "confirmed": {}}, "ops": [
			{"op": "put", "key": "routes/a", "value": "1"},
			{"op": "put", "key": "routes/b", "value": "1", "ttl": "1h"}]}`)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "routes/added", "1"))

	connection, err := net.Dial("tcp", cluster.Nodes[0].RESP)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "AUTH %s\r\nPERSIST routes/b\r\nQUIT\r\n", cluster.AdminToken)
	testutil.RequireNoError(t, err)
	if replies, err := io.ReadAll(connection); string(replies) != "+OK\r\n:1\r\n+OK\r\n" {
		t.Errorf("replies = %q (error %v), expected 1 for PERSIST", replies, err)
	}

	cluster.WriteFile("routes.json", `{"a": "2", "b": "2"}`)
	cluster.RequireExit(0, "routes/added", "diff", "--prefix", "routes/", "routes.json")
	cluster.RequireExit(6, "routes/added", "apply", "--prefix", "routes/", "routes.json")
	cluster.RequireSuccess("apply", "--prefix", "routes/", "routes.json", "--delete-added")
}
