package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/cli/restore"
	"github.com/hulvane/epilog/test/testcluster"
)

const backupFile = "state.backup"

// recovery is a cluster with the commands of a restore.
type recovery struct {
	*testcluster.Cluster
	t *testing.T
}

func startRecovery(t *testing.T, voterCount, replicaCount int) *recovery {
	t.Parallel()
	return &recovery{Cluster: testcluster.Start(t, voterCount, replicaCount), t: t}
}

func (r *recovery) createPlan(planFile string, flags ...string) (plan restore.Plan) {
	r.t.Helper()
	output := r.RequireSuccess(append([]string{"restore", "plan", backupFile, "--output", planFile, "--json"},
		flags...)...)
	testutil.RequireNoError(r.t, json.Unmarshal([]byte(output), &plan))
	return plan
}

func (r *recovery) getConfigPath(name string) string {
	return filepath.Join(bundle.BuildPath(devcluster.BuildDeploymentPath(r.Directory), name), bundle.ConfigFile)
}

func (r *recovery) buildRestoreCommand(planFile string, voter *devcluster.Node, flags ...string) []string {
	return append([]string{
		"restore", backupFile, "--plan", planFile, "--config", r.getConfigPath(voter.Name), "--data-dir",
		voter.DataDirectory,
	}, flags...)
}

func (r *recovery) restoreVoters(planFile string, voters ...*devcluster.Node) {
	r.t.Helper()
	for _, voter := range voters {
		voter.Kill()
		r.RequireSuccess(r.buildRestoreCommand(planFile, voter, "--overwrite", "--yes")...)
	}
}

// waitForHistory waits until each of nodes serves history and, if it is a voter, votes.
func (r *recovery) waitForHistory(history uint64, nodes ...*devcluster.Node) {
	r.t.Helper()
	for _, node := range nodes {
		testcluster.WaitUntil(r.t, fmt.Sprintf("%s serves history %d", node.Name, history), func() bool {
			var status client.Status
			_, body := fetchPage(r.t, node.HTTP, "/v1/status", "")
			return json.Unmarshal([]byte(body), &status) == nil && status.History == history && status.Ready &&
				status.Leader != "" && len(status.Alarms) == 0
		})
	}
}

// scanItems returns the node's keys with their values and metadata, as JSON.
func (r *recovery) scanItems(node *devcluster.Node, minIndex string) string {
	r.t.Helper()
	_, items, _ := strings.Cut(requirePage(r.t, node.HTTP, "/v1/scan?timeout=1m&min_index="+minIndex, "",
		http.StatusOK), `"items"`)
	return items
}

// openWatch returns, once a watch runs, a function that waits for its error.
func openWatch(t *testing.T, connection *client.Client) (waitForError func() error) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	next, stop := iter.Pull2(connection.Watch(ctx, "", 0))
	t.Cleanup(func() { cancel(); stop() })
	_, err, _ := next()
	testutil.RequireNoError(t, err)
	return func() error {
		for err == nil {
			_, err, _ = next()
		}
		return err
	}
}

func TestRestoreMovesTheWholeFleetToANewHistory(t *testing.T) {
	r := startRecovery(t, 3, 3)
	voters, running, stopped, retired := r.Nodes[:3], r.Nodes[3], r.Nodes[4], r.Nodes[5]
	firstVersion := r.RequireCommit("apply", "--prefix", "routes/", r.WriteFile("routes.json", `{"a": "1"}`))
	r.RequireCommit("apply", "--prefix", "routes/", r.WriteFile("routes.json", `{"a": "2"}`))
	r.RequireSuccess("freeze", "--prefix", "frozen/")
	secret := strings.TrimSpace(r.RequireSuccess("token", "create", "operator", "--admin"))
	revokedSecret := r.AdminToken
	r.AdminToken, r.Environment = secret, append(r.Environment, "EPILOG_TOKEN="+secret)
	r.RequireSuccess("token", "revoke", "admin")
	r.RequireSuccess("site", "retire", retired.Name)
	backupIndex := r.RequireCommit("put", "expiring", "1", "--ttl", "1h")
	expectedItems := r.scanItems(running, backupIndex)
	r.RequireExit(0, "2 keys at index "+backupIndex, "backup", "--output", backupFile, "--endpoints", running.HTTP,
		"--min-index", backupIndex)

	reader, waitForWatchError := r.NewClient(running), openWatch(t, r.NewClient(running))
	lostIndex := r.RequireCommit("put", "routes/a", "lost")
	r.RequireSuccess("wait", lostIndex)
	_, err := reader.Get(t.Context(), "routes/a")
	testutil.RequireNoError(t, err)
	stopped.Stop()
	plan := r.createPlan("plan.json")
	r.restoreVoters("plan.json", voters...)
	testcluster.StartNodes(t, append(slices.Clone(voters), stopped)...)
	r.waitForHistory(plan.History, r.Nodes[:5]...)

	for _, node := range r.Nodes[:5] {
		if actual := r.scanItems(node, backupIndex); actual != expectedItems {
			t.Errorf("%s holds %s, expected %s", node.Name, actual, expectedItems)
		}
		for _, path := range []string{
			"/v1/kv/routes/a?min_index=", "/v1/scan?index=", "/v1/watch?from_index=", "/v1/fleet/wait?index=",
		} {
			requirePage(t, node.HTTP, path+lostIndex, "", http.StatusConflict)
		}
		requirePage(t, node.HTTP, "/v1/tokens", revokedSecret, http.StatusUnauthorized)
	}
	if err := waitForWatchError(); client.CodeOf(err) != client.HistoryMismatch {
		t.Errorf("the open watch ended with %v, expected history_mismatch", err)
	}
	for _, expected := range []client.Code{client.HistoryMismatch, ""} {
		if _, err := reader.Get(t.Context(), "routes/a"); client.CodeOf(err) != expected {
			t.Errorf("a client that had read a lost index got %v, expected the code %q", err, expected)
		}
	}
	r.RequireExit(3, "history_mismatch", "txn", r.WriteFile("txn.json",
		`{"conditions": [{"prefix": "routes/", "unchanged_since": `+lostIndex+
			`, "key_count": 1}], "ops": [{"op": "delete", "key": "routes/a"}]}`))
	r.RequireExit(6, "frozen", "put", "frozen/a", "1")
	r.RequireExit(0, `"index":`+firstVersion+",", "history", "--prefix", "routes/", "--json")
	index := r.RequireCommit("rollback", "--prefix", "routes/", "--to", firstVersion)
	if expected := strconv.FormatUint(plan.FirstIndex+1, 10); index != expected || len(index) > 14 {
		t.Errorf("the first commit has index %s, expected %s with at most 14 digits", index, expected)
	}
	if output := r.RequireSuccess("verify", "--json"); strings.Contains(output, retired.Name) {
		t.Errorf("the retired site is on the roster again: %s", output)
	}
	for _, text := range []string{r.ReadFile("plan.json"), decompressBackup(t, r.ReadFile(backupFile))} {
		if strings.Contains(text, secret) || !strings.Contains(text, "operator") {
			t.Error("the plan or the backup holds the token's secret, or lacks its name")
		}
	}
}

func TestSurvivingVoterCannotDisturbTheNewHistory(t *testing.T) {
	r := startRecovery(t, 3, 1)
	restored, survivor := r.Nodes[1:3], r.Nodes[0]
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	var previous restore.Plan
	// The second restore from the same backup has to supersede the first.
	for _, planFile := range []string{"first.json", "second.json"} {
		lostIndex := r.RequireCommit("put", "key", "lost")
		r.RequireSuccess("wait", lostIndex)
		plan := r.createPlan(planFile)
		if plan.History <= previous.History || plan.FirstIndex <= previous.FirstIndex {
			t.Fatalf("plan %+v does not follow plan %+v", plan, previous)
		}
		r.restoreVoters(planFile, restored...)
		testcluster.StartNodes(t, restored...)
		r.waitForHistory(plan.History, r.Nodes...)
		r.RequireExit(0, "saved", "get", "key", "--endpoints", survivor.HTTP, "--linearizable")
		r.RequireExit(3, "history_mismatch", "get", "key", "--min-index", lostIndex)
		r.RequireSuccess("verify")
		previous = plan
	}
	restored[0].Stop()
	r.RequireCommit("put", "key", "needs the survivor's vote")
	for _, planFile := range []string{"first.json", "second.json"} {
		r.RequireExit(1, "create a new plan", r.buildRestoreCommand(planFile, restored[0], "--overwrite", "--yes")...)
	}
}

func TestRestoreOnOtherVotersSupersedesARunningMajority(t *testing.T) {
	r := startRecovery(t, 3, 1)
	replica, address := r.Nodes[3], testcluster.FormatAddress(testcluster.ReservePorts(t))
	deployment := devcluster.BuildDeploymentPath(r.Directory)
	removed := &devcluster.Node{Name: "removed", DataDirectory: t.TempDir()}
	r.RequireSuccess("member", "add", removed.Name, "--address", address, "--dir", deployment)
	r.RequireSuccess("member", "remove", removed.Name)
	testcluster.WaitUntil(t, "the replica omits the removed voter", func() bool {
		status := r.RunCommand("status", "--json", "--endpoints", replica.HTTP)
		return status.ExitCode == 0 && !strings.Contains(status.Stdout, `"`+removed.Name+`"`)
	})
	// This leaves the bundle of a voter that no node has heard of.
	added := &devcluster.Node{Name: "voter-4", HTTP: address, DataDirectory: filepath.Join(r.WorkingDirectory, "data")}
	reader := strings.TrimSpace(r.RequireSuccess("token", "create", "reader", "--read", "key"))
	r.RequireExit(5, "forbidden",
		"member", "add", added.Name, "--address", address, "--dir", deployment, "--token", reader)
	r.RequireSuccess("cert", "renew", added.Name, "--admit", "--dir", deployment)
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	r.RequireCommit("put", "key", "lost")

	r.RequireExit(1, "was removed from the cluster", "restore", "plan", backupFile, "--output", "removed.json",
		"--voters", r.WriteFile("voters.csv", "name,address\nremoved,"+address))
	r.createPlan("both.json", "--voters",
		r.WriteFile("voters.csv", "name,address\nremoved,"+address+"\nvoter-4,"+replica.Peer))
	r.RequireExit(1, "revokes this certificate", r.buildRestoreCommand("both.json", removed)...)
	r.createPlan("mistyped.json", "--voters", r.WriteFile("voters.csv", "name,address\nvoter-4,"+replica.Peer))
	r.RequireExit(1, "has the address "+address, r.buildRestoreCommand("mistyped.json", added)...)
	plan := r.createPlan("plan.json", "--voters", r.WriteFile("voters.csv", "name,address\nvoter-4,"+address),
		"--revoke-token", "admin", "--admin-token-file",
		r.WriteFile("new-token", "a-new-secret-of-sufficient-length\n"))
	r.RequireExit(1, "not a voter of the plan", r.buildRestoreCommand("plan.json", r.Nodes[0])...)
	r.RequireExit(6, "still accepts writes", r.buildRestoreCommand("plan.json", added)...)
	r.RequireExit(0, `{"voter":"voter-4"}`, r.buildRestoreCommand("plan.json", added, "--json", "--yes")...)
	r.StartCommand("", "voter", "--config", r.getConfigPath(added.Name), "--data-dir", added.DataDirectory, "--http",
		added.HTTP)
	r.waitForHistory(plan.History, added, replica)

	r.Environment = append(r.Environment, "EPILOG_ENDPOINTS="+replica.HTTP)
	r.RequireExit(5, "revoked", "put", "other", "1")
	r.Environment = append(r.Environment, "EPILOG_TOKEN_FILE=new-token")
	index := r.RequireCommit("put", "other", "1")
	r.RequireSuccess("verify")
	for _, node := range []*devcluster.Node{added, replica} {
		r.RequireExit(0, "saved", "get", "key", "--endpoints", node.HTTP, "--min-index", index)
	}
	// The plan has revoked the other voters. They must learn that also after a restart has ended their sessions.
	dropped := r.Nodes[:3]
	for _, voter := range dropped {
		voter.Kill()
		if !plan.RevokedBefore.IsRevoked(voter.Name, plan.CreatedAt.Add(-1)) {
			t.Errorf("the plan does not revoke %s", voter.Name)
		}
	}
	for _, voter := range dropped {
		testutil.RequireNoError(t, voter.Start())
	}
	for _, voter := range dropped {
		testcluster.WaitUntil(t, voter.Name+" stops voting", func() bool {
			_, body := fetchPage(t, voter.HTTP, "/v1/status", "")
			return strings.Contains(body, "is not a member")
		})
	}
}

func TestRestoreFromASurvivingReplicaOnANewHost(t *testing.T) {
	r := startRecovery(t, 1, 1)
	voter, replica, address := r.Nodes[0], r.Nodes[1], testcluster.FormatAddress(testcluster.ReservePorts(t))
	r.RequireSuccess("wait", r.RequireCommit("put", "key", "saved"))
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))
	testutil.RequireNoError(t, os.WriteFile(r.getConfigPath(voter.Name), []byte("address: "+address), 0o600))

	r.RequireSuccess("backup", "--output", backupFile, "--allow-stale")
	plan := r.createPlan("plan.json", "--voters", r.WriteFile("voters.csv", "name,address\n"+voter.Name+","+address))
	r.RequireExit(6, "may still accept writes", r.buildRestoreCommand("plan.json", voter)...)
	r.RequireSuccess(r.buildRestoreCommand("plan.json", voter, "--yes")...)
	testcluster.StartNodes(t, voter)
	r.waitForHistory(plan.History, replica)
	r.RequireExit(0, "saved", "get", "key", "--endpoints", replica.HTTP, "--linearizable")
}

func TestBackupAndRestoreRefuseMisuseWithoutEffect(t *testing.T) {
	r := startRecovery(t, 1, 1)
	voter, replica := r.Nodes[0], r.Nodes[1]
	reader := strings.TrimSpace(r.RequireSuccess("token", "create", "reader", "--read", "", "--yes"))
	r.RequireExit(5, "may not take a backup", "backup", "--output", backupFile, "--token", reader)
	requirePage(t, voter.HTTP, "/v1/backup", "", http.StatusUnauthorized)
	r.RequireSuccess("backup", "--output", backupFile)
	r.RequireSuccess("backup", "--output", "newer.backup", "--min-index", r.RequireCommit("put", "key", "kept"))
	r.RequireExit(0, "intact", "backup", "verify", backupFile)
	r.WriteFile("piped.backup", r.RequireSuccess("backup", "--output", "-"))
	r.RequireExit(0, "intact: 1 key", "backup", "verify", "piped.backup")
	r.createPlan("plan.json")
	r.RequireExit(6, "already exists", "restore", "plan", backupFile, "--output", "plan.json")
	r.RequireExit(1, "no token", "restore", "plan", backupFile, "--output", "other.json", "--revoke-token",
		"misspelled")

	r.RequireExit(1, "is a replica", r.buildRestoreCommand("plan.json", replica, "--overwrite")...)
	overwrite := r.buildRestoreCommand("plan.json", voter, "--overwrite")
	r.RequireExit(1, "stop it first", overwrite...)
	voter.Stop()
	r.RequireExit(2, "--plan is missing", r.buildRestoreCommand("", voter)...)
	r.RequireExit(6, "--overwrite", r.buildRestoreCommand("plan.json", voter)...)
	content := r.ReadFile(backupFile)
	r.WriteFile(backupFile, content[:len(content)-1])
	r.RequireExit(2, "truncated", "backup", "verify", backupFile)
	r.RequireExit(2, "truncated", overwrite...)
	r.WriteFile(backupFile, r.ReadFile("newer.backup"))
	r.RequireExit(1, "the plan is for index", overwrite...)

	replica.Stop()
	replica.Command = append(replica.Command, "--serve-stale-on-start")
	testcluster.StartNodes(t, replica)
	r.RequireExit(7, "--allow-stale", "backup", "--output", backupFile, "--endpoints", replica.HTTP)
	r.RequireSuccess("backup", "--output", backupFile, "--allow-stale")
	testcluster.StartNodes(t, voter)
	r.RequireExit(0, "kept", "get", "key", "--linearizable")
}
