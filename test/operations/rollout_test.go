package operations

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/test/testcluster"
)

const exitConditionFailed, exitGuardFailed = 4, 6

// overlayCluster has the rule set routes/ with a=1 and b=1, and two sites of which canary has ring=canary.
type overlayCluster struct {
	*recovery
	canary, other *devcluster.Node
	// writer is the secret of a token that may write only routes/.
	writer       string
	requestCount int
}

func startOverlayCluster(t *testing.T, voterCount int) *overlayCluster {
	r := startRecovery(t, voterCount, 2)
	c := &overlayCluster{recovery: r, canary: r.Nodes[voterCount], other: r.Nodes[voterCount+1]}
	c.writer = strings.TrimSpace(r.RequireSuccess("token", "create", "deployer", "--write", "routes/"))
	r.RequireCommit("site", "label", c.canary.Name, "ring=canary")
	r.RequireCommit("apply", "--prefix", "routes/", "--tag", "v1", r.WriteFile("v1.json", `{"a": "1", "b": "1"}`))
	return c
}

// postJSON sends body to a site as the writer. It repeats it under one request ID while the cluster is unavailable.
func (c *overlayCluster) postJSON(path, body string, expectedStatus int, result any) (text string) {
	c.t.Helper()
	c.requestCount++
	var status int
	testcluster.WaitUntil(c.t, "POST "+path+" is decided", func() bool {
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "http://"+c.other.HTTP+path,
			strings.NewReader(body))
		testutil.RequireNoError(c.t, err)
		request.Header.Set("Authorization", "Bearer "+c.writer)
		request.Header.Set(apitypes.HeaderRequestID, strconv.Itoa(c.requestCount))
		response, err := testutil.HTTPClient.Do(request)
		testutil.RequireNoError(c.t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		status, text = response.StatusCode, string(content)
		return err == nil && status < http.StatusInternalServerError && status != http.StatusTooManyRequests
	})
	if status != expectedStatus {
		c.t.Fatalf("POST %s %s returned %d, expected %d: %s", path, body, status, expectedStatus, text)
	}
	if result != nil {
		testutil.RequireNoError(c.t, json.Unmarshal([]byte(text), result))
	}
	return text
}

// startRollout stages a=2 and c=2 for the canary, and drops b.
func (c *overlayCluster) startRollout() (id uint64) {
	c.t.Helper()
	var result apitypes.PublishResult
	c.postJSON("/v1/txn", `{"message": "release", "rule_set": {"prefix": "routes/", "complete": true, "tag": "v2",
		"rollout": {"only": ["ring=canary"]}},
		"ops": [{"op": "put", "key": "routes/a", "value": "2"}, {"op": "put", "key": "routes/c", "value": "2"}]}`,
		http.StatusOK, &result)
	return result.Index
}

func (c *overlayCluster) changeRollout(action string, id uint64, members string) (result apitypes.RolloutResult) {
	c.t.Helper()
	c.postJSON("/v1/rollouts/"+action, fmt.Sprintf(`{"prefix": "routes/", "id": %d%s}`, id, members),
		http.StatusOK, &result)
	return result
}

// readJSON reads path, which ends in "?" or "&", once node has every acknowledged write.
func (c *overlayCluster) readJSON(node *devcluster.Node, path string, result any) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, "GET "+path+" succeeds at "+node.Name, func() bool {
		status, body := fetchPage(c.t, node.HTTP, path+"consistency=linearizable", c.writer)
		return status == http.StatusOK && json.Unmarshal([]byte(body), result) == nil
	})
}

func (c *overlayCluster) requireRoutes(node *devcluster.Node, expected string) {
	c.t.Helper()
	var page struct{ Items []struct{ Key, Value string } }
	c.readJSON(node, "/v1/scan?prefix=routes/&", &page)
	var fields []string
	for _, item := range page.Items {
		fields = append(fields, strings.TrimPrefix(item.Key, "routes/")+"="+item.Value)
	}
	if actual := strings.Join(fields, " "); actual != expected {
		c.t.Fatalf("%s has %q, expected %q", node.Name, actual, expected)
	}
}

func (c *overlayCluster) listRollouts() (list apitypes.RolloutList) {
	c.t.Helper()
	c.readJSON(c.other, "/v1/rollouts?prefix=routes/&", &list)
	return list
}

func (c *overlayCluster) waitForEnd(id uint64) (ended apitypes.Rollout) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, "the rollout has ended", func() bool {
		if list := c.listRollouts(); len(list.Ended) == 1 {
			ended = list.Ended[0]
		}
		return ended.ID == id
	})
	return ended
}

// killLeader returns a voter that still runs.
func (c *overlayCluster) killLeader() (survivor *devcluster.Node) {
	voters, index := c.Nodes[:len(c.Nodes)-2], -1
	testcluster.WaitUntil(c.t, "a voter leads", func() bool {
		index = slices.IndexFunc(voters, func(voter *devcluster.Node) bool {
			_, body := fetchPage(c.t, voter.HTTP, "/v1/status", "")
			return strings.Contains(body, `"is_leader":true`)
		})
		return index >= 0
	})
	voters[index].Kill()
	return voters[(index+1)%len(voters)]
}

func (c *overlayCluster) deleteThroughRedis(key string) {
	c.t.Helper()
	connection, err := net.Dial("tcp", c.canary.RESP)
	testutil.RequireNoError(c.t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "AUTH %s\r\nDEL %s\r\n", c.writer, key)
	testutil.RequireNoError(c.t, err)
	replies := bufio.NewReader(connection)
	for range 2 {
		if reply, err := replies.ReadString('\n'); err != nil || reply[0] == '-' {
			c.t.Fatalf("Redis replied %q, error %v", reply, err)
		}
	}
}

func TestRolloutBecomesAVersionAcrossAnElection(t *testing.T) {
	c := startOverlayCluster(t, 3)
	id := c.startRollout()
	c.requireRoutes(c.canary, "a=2 c=2")
	c.requireRoutes(c.other, "a=1 b=1")
	c.RequireExit(exitConditionFailed, "rollout abort", "apply", "--prefix", "routes/", "v1.json")
	c.RequireExit(exitConditionFailed, "rollout abort", "rollback", "--prefix", "routes/", "--to", "v1")

	c.RequireCommit("put", "routes/block", "emergency")
	c.deleteThroughRedis("routes/c") // Only the canary has that key.
	c.requireRoutes(c.canary, "a=2 block=emergency")
	voter := c.killLeader()
	c.changeRollout("promote", id, `, "only": ["site=`+c.other.Name+`"]`)
	c.requireRoutes(c.other, "a=2 block=emergency")
	c.requireRoutes(voter, "a=1 b=1 block=emergency")
	active := c.listRollouts().Items[0]
	if len(active.Stages) != 2 || !slices.Equal(active.Stages[1].Sites, []string{c.other.Name}) ||
		len(active.Sites) != 2 || active.RevertInMs <= 0 || active.Author != "deployer" {
		t.Errorf("status = %+v, expected two stages of one site each, and a deadline", active)
	}

	finish := c.changeRollout("finish", id, "")
	ended := c.waitForEnd(id)
	if ended.State != apitypes.RolloutFinished || ended.End.Index != finish.Index ||
		finish.VersionIndex != 0 && finish.VersionIndex != ended.VersionIndex {
		t.Errorf("status = %+v after the finish %+v", ended, finish)
	}
	c.requireRoutes(voter, "a=2 block=emergency")
	var history apitypes.History
	c.readJSON(voter, "/v1/history?prefix=routes/&limit=7&", &history)
	var summaries []string
	for _, entry := range history.Entries {
		summary := entry.Author + " " + entry.Tag + strings.Join(entry.Keys, ",")
		for _, event := range entry.Overlays {
			summary += event.Action
		}
		summaries = append(summaries, summary)
	}
	if expected := []string{
		"deployer v2routes/b,routes/a", "deployer rollout finish", "deployer rollout promote", "deployer routes/c",
		"admin routes/block", "deployer rollout start", "admin v1routes/a,routes/b",
	}; !slices.Equal(summaries, expected) {
		t.Errorf("history = %q, expected %q", summaries, expected)
	}
	c.RequireExit(0, "rollout promote", "audit", "--prefix", "routes/", "--author", "deployer")
	c.RequireExit(exitGuardFailed, `1 permanent key added since the last apply: "routes/block"`,
		"apply", "--prefix", "routes/", c.WriteFile("v3.json", `{"d": "3", "e": "3"}`))
	c.RequireCommit("rollback", "--prefix", "routes/", "--to", "previous", "--delete-added")
	c.requireRoutes(c.canary, "a=1 b=1")
}

func TestNextLeaderAbortsARolloutAtItsDeadline(t *testing.T) {
	c := startOverlayCluster(t, 3)
	id := c.startRollout()
	c.requireRoutes(c.canary, "a=2 c=2")
	c.changeRollout("promote", id, `, "revert_after": "2s"`)
	voter := c.killLeader()
	if ended := c.waitForEnd(id); ended.State != apitypes.RolloutAborted || !ended.End.IsTimeout {
		t.Errorf("status = %+v, expected an abort at the deadline", ended)
	}
	c.requireRoutes(c.canary, "a=1 b=1")
	c.requireRoutes(voter, "a=1 b=1")
	exposition := requirePage(t, voter.HTTP, "/metrics", "", http.StatusOK)
	if !strings.Contains(exposition, "\nepilog_rollouts{state=\"aborted\"} 1\n") ||
		strings.Contains(exposition, "\nepilog_rollout_abort_timestamp_seconds 0\n") {
		t.Error("/metrics does not show the abort")
	}
	late := fmt.Sprintf(`{"prefix": "routes/", "id": %d}`, id)
	c.startRollout()
	if text := c.postJSON("/v1/rollouts/finish", late, http.StatusConflict, nil); !strings.Contains(text, "aborted") {
		t.Errorf("a late finish got %s, expected the reason of the abort", text)
	}
	c.RequireCommit("rollback", "--prefix", "routes/", "--to", "v1", "--freeze")
	c.requireRoutes(c.canary, "a=1 b=1")
}

func TestOverridesWinAndNeverTie(t *testing.T) {
	c := startOverlayCluster(t, 1)
	putOverride := func(selector, value string, expectedStatus int) {
		c.postJSON("/v1/txn", fmt.Sprintf(`{"only": [%q], "ops": [{"op": "put", "key": "routes/a", "value": %q}]}`,
			selector, value), expectedStatus, nil)
	}
	c.RequireCommit("site", "label", c.other.Name, "tier=large")
	putOverride("ring=canary", "ring", http.StatusOK)
	putOverride("tier=large", "tier", http.StatusOK)
	putOverride("percent=100", "all", http.StatusConflict)
	putOverride("ring=misspelled", "none", http.StatusBadRequest)
	c.postJSON("/v1/txn", `{"only": [], "ops": [{"op": "delete", "key": "routes/a"}]}`, http.StatusBadRequest, nil)
	c.RequireExit(exitConditionFailed, "two overrides", "site", "label", c.canary.Name, "tier=large")
	putOverride("site="+c.canary.Name, "site", http.StatusOK)

	var result apitypes.PublishResult
	c.postJSON("/v1/txn", `{"ops": [{"op": "put", "key": "routes/a", "value": "3"}]}`, http.StatusOK, &result)
	if result.Overridden == nil || !slices.Equal(result.Overridden.Sites, []string{c.canary.Name, c.other.Name}) {
		t.Errorf("the write is overridden at %+v, expected both sites", result.Overridden)
	}
	c.requireRoutes(c.canary, "a=site b=1")
	c.postJSON("/v1/txn", `{"only": ["tier=large"], "ops": [{"op": "delete", "key": "routes/a"}]}`, http.StatusOK, nil)
	c.requireRoutes(c.other, "a=3 b=1")
	var list apitypes.List[apitypes.Override]
	if c.readJSON(c.other, "/v1/overrides?", &list); len(list.Items) != 2 ||
		string(list.Items[0].Items[0].Value) != "site" || !slices.Equal(list.Items[1].Sites, []string{c.canary.Name}) {
		t.Errorf("overrides = %+v, expected those of the site and of the ring", list.Items)
	}
}

// requireAbortInFirstState checks the history that a restore or a vouch has started while rollout id was active.
func (c *overlayCluster) requireAbortInFirstState(id, firstIndex uint64, reason string) {
	c.t.Helper()
	c.waitForHistory(firstIndex/system.IndexesPerHistory, c.Nodes...)
	c.requireRoutes(c.canary, "a=1 b=1 own=1")
	c.requireRoutes(c.other, "a=1 b=1")
	// No state of the new history has the rollout, so the abort is in the first one.
	list := c.listRollouts()
	if len(list.Items) != 0 || len(list.Ended) != 1 || list.Ended[0].ID != id ||
		list.Ended[0].State != apitypes.RolloutAborted || list.Ended[0].End.Index != firstIndex {
		c.t.Fatalf("rollouts = %+v, expected only rollout %d, aborted at index %d", list, id, firstIndex)
	}
	c.RequireExit(0, fmt.Sprintf(`id=%d reason="%s`, id, reason), "audit")
}

func TestRestoreAbortsRolloutsAndKeepsOverrides(t *testing.T) {
	c := startOverlayCluster(t, 1)
	voter := c.Nodes[0]
	c.postJSON("/v1/txn", `{"only": ["ring=canary"], "ops": [{"op": "put", "key": "routes/own", "value": "1"}]}`,
		http.StatusOK, nil)
	id := c.startRollout()
	c.RequireSuccess("backup", "--output", backupFile, "--min-index", fmt.Sprint(id))
	c.changeRollout("abort", id, "")
	lostID := c.startRollout()

	plan := c.createPlan("plan.json")
	c.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	c.requireAbortInFirstState(id, plan.FirstIndex, "the cluster was restored")
	for _, ended := range []uint64{id, lostID} {
		c.postJSON("/v1/rollouts/finish", fmt.Sprintf(`{"prefix": "routes/", "id": %d}`, ended),
			http.StatusConflict, nil)
	}
	// A watcher that has seen the rollout must not continue as if its site still had it.
	const exitNotFound = 3
	c.RequireExit(exitNotFound, "history_mismatch", "watch", "--prefix", "routes/", "--from-index", fmt.Sprint(id+1),
		"--endpoints", c.canary.HTTP)
	nextID := c.startRollout()
	c.changeRollout("finish", nextID, "")
	c.waitForEnd(nextID)
	c.requireRoutes(voter, "a=2 c=2")
	c.RequireSuccess("verify")
}

func TestVouchAbortsRolloutsAndKeepsOverrides(t *testing.T) {
	c := startOverlayCluster(t, 1)
	c.postJSON("/v1/txn", `{"only": ["ring=canary"], "ops": [{"op": "put", "key": "routes/own", "value": "1"}]}`,
		http.StatusOK, nil)
	voter, id := c.Nodes[0], c.startRollout()
	c.RequireSuccess("wait", fmt.Sprint(id))
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(voter.DataDirectory, "raft")))
	c.RequireSuccess("member", "vouch", "--yes", "--config", c.getConfigPath(voter.Name),
		"--data-dir", voter.DataDirectory)
	testcluster.StartNodes(t, voter)
	index, err := strconv.ParseUint(c.RequireCommit("put", "other", "1"), 10, 64)
	testutil.RequireNoError(t, err)
	c.requireAbortInFirstState(id, index-index%system.IndexesPerHistory, "a vouch")
	c.postJSON("/v1/rollouts/finish", fmt.Sprintf(`{"prefix": "routes/", "id": %d}`, id), http.StatusConflict, nil)
	c.RequireSuccess("verify")

	id = c.startRollout()
	c.RequireSuccess("wait", c.RequireCommit("put", "routes/block", "emergency"))
	c.changeRollout("promote", id, "")
	c.requireRoutes(c.canary, "a=2 block=emergency c=2 own=1")
	c.requireRoutes(c.other, "a=1 b=1 block=emergency")
	c.changeRollout("finish", id, "")
	c.waitForEnd(id)
	c.requireRoutes(voter, "a=2 block=emergency c=2")
	c.RequireExit(exitGuardFailed, `"routes/block"`, "rollback", "--prefix", "routes/", "--to", "previous")
}
