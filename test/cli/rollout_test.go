package cli_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// rolloutFleet is a voter and three replicas, of which replica-1 is the canary. routes/api starts as v1.
type rolloutFleet struct {
	*testcluster.Cluster
	t *testing.T
}

func startRolloutFleet(t *testing.T) rolloutFleet {
	t.Parallel()
	f := rolloutFleet{testcluster.Start(t, 1, 3), t}
	f.RequireSuccess("site", "label", "replica-1", "ring=canary")
	f.RequireSuccess(f.buildApply("v1", "--wait")...)
	return f
}

func (f rolloutFleet) buildApply(value string, flags ...string) []string {
	return append([]string{"apply", "--prefix", "routes/", f.WriteFile(value+".yaml", "api: "+value)}, flags...)
}

// requireValues compares routes/api at the voter and at each replica.
func (f rolloutFleet) requireValues(expected string) {
	f.t.Helper()
	var values []string
	for _, node := range f.Nodes {
		values = append(values, f.RequireSuccess("get", "routes/api", "--linearizable", "--endpoints", node.HTTP))
	}
	requireEqual(f.t, "values", strings.Join(values, " "), expected)
}

func TestApplyRefusesInvalidRolloutFlagsBeforeItCommits(t *testing.T) {
	f := startRolloutFleet(t)
	for expected, flags := range map[string][]string{
		`stage is ""`:                   {"--stages="},
		`stage is "ring=canary"`:        {"--stages=ring=canary"},
		"--only is empty":               {"--only="},
		"--check is empty":              {"--stages=ring=canary:1s", "--check="},
		"--check needs --stages":        {"--only=ring=canary", "--check=true"},
		"either --stages or --only":     {"--only=ring=canary", "--stages=ring=canary:1s"},
		"--revert-after needs":          {"--revert-after=1m"},
		"not a positive duration":       {"--only=ring=canary", "--revert-after=0s"},
		"ring=typo matches no site":     {"--stages=ring=canary:0s,ring=typo:0s"},
		"unless --only or --stages":     {"--region=east"},
		"select what --wait checks; a ": {"--stages=ring=canary:0s", "--site=replica-1"},
	} {
		f.RequireExit(2, expected, f.buildApply("v2", flags...)...)
	}
	f.RequireExit(3, "has no rollout", "rollout", "abort", "--prefix", "routes/")
	f.RequireExit(0, "there is no rollout", f.buildApply("v1", "--stages=ring=canary:1h")...)
	f.RequireExit(0, "select only what --wait checks", f.buildApply("v1", "--wait", "--site=replica-1")...)
	f.requireValues("v1 v1 v1 v1")
}

func TestRolloutCommandsDriveARolloutWithAWriteToken(t *testing.T) {
	f := startRolloutFleet(t)
	token, err := f.NewClient().CreateToken(t.Context(), client.Token{Name: "bot", WritePrefixes: []string{"routes/"}})
	testutil.RequireNoError(t, err)
	f.RequireSuccess("wait", fmt.Sprint(token.Index))
	f.Environment = append(f.Environment, "EPILOG_TOKEN="+token.Secret)
	buildStep := func(verb string, flags ...string) []string {
		return append([]string{"rollout", verb, "--prefix", "routes/"}, flags...)
	}

	firstID := f.RequireCommit(f.buildApply("v2", "--only", "ring=canary")...)
	f.requireValues("v1 v2 v1 v1")
	f.RequireExit(4, "epilog rollout abort", f.buildApply("v3")...)
	f.RequireExit(0, "In progress: rollout "+firstID, "diff", "--prefix", "routes/", "v3.yaml")
	f.RequireExit(0, "only at 1 of 3 sites (replica-1), and reverts in", "status")
	f.RequireExit(3, `but prefix "routes/" has one`, "rollout", "abort", "--prefix", "routes/api")
	f.RequireExit(0, "applied at 2 of 2 nodes", buildStep("promote", "--only", "site=replica-2", "--wait")...)
	f.requireValues("v1 v2 v2 v1")
	f.RequireExit(0, "site=replica-2 adds replica-2", buildStep("status")...)
	f.RequireExit(0, "applied at 2 of 2 nodes", buildStep("abort", "-m", "errors", "--wait")...)
	f.requireValues("v1 v1 v1 v1")
	f.RequireExit(4, "was aborted", buildStep("finish")...)

	f.RequireExit(0, "applied at 1 of 1 node", f.buildApply("v3", "--tag=v3", "--only=ring=canary", "--wait")...)
	f.RequireSuccess(buildStep("abort", "--id", firstID)...) // A late repetition leaves the next rollout alone.
	f.RequireExit(0, "applied at all 4 nodes", buildStep("finish", "--wait")...)
	f.requireValues("v3 v3 v3 v3")
	for _, action := range []string{"start", "promote", "abort", "finish"} {
		f.RequireExit(0, "rollout "+action+" routes/", "history", "--prefix", "routes/")
	}
	f.RequireSuccess(f.buildApply("v4", "--stages=ring=canary:0s", "--min-percent=99")...)
	f.RequireSuccess("rollback", "--prefix", "routes/", "--to", "v3")
	f.requireValues("v3 v3 v3 v3")
}

func TestStagesFollowTheGuardTheCheckAndTheRenderer(t *testing.T) {
	f := startRolloutFleet(t)
	f.RequireSuccess("guard", "set", "--prefix", "routes/", "--require-stages", "ring=canary:100ms")
	f.RequireExit(6, "--stages ring=canary:100ms", f.buildApply("v2")...)
	f.RequireExit(6, "none was started", f.buildApply("v2", "--stages=ring=canary:99ms")...)

	// A site in maintenance neither fails its stage nor is named to the check.
	f.RequireSuccess("site", "maintenance", "replica-3", "on")
	var result struct{ Rollout client.Rollout }
	output := f.RequireSuccess(f.buildApply("v2", "--json", "--stages=ring=canary:100ms,percent=100:0s", "--check",
		`echo "$EPILOG_ROLLOUT_PREFIX $EPILOG_ROLLOUT_ID $EPILOG_ROLLOUT_SELECTOR [$EPILOG_ROLLOUT_SITES]" \
			"[$EPILOG_ROLLOUT_REACHED_SITES]" >environment`)...)
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &result))
	requireEqual(t, "state", result.Rollout.State, client.RolloutFinished)
	requireEqual(t, "environment of the last check", f.ReadFile("environment"),
		fmt.Sprintf("routes/ %d percent=100 [replica-2] [replica-1 replica-2]\n", result.Rollout.ID))
	f.requireValues("v2 v2 v2 v2")

	f.RequireExit(9, "too many errors\nThe rollout is aborted",
		f.buildApply("v3", "--stages=ring=canary:1h", "--check", "echo too many errors; false")...)
	f.RequireExit(0, "too many errors", "rollout", "status")

	f.StartCommand("", "render", "--prefix", "routes/", "--format", "haproxy-map", "--output", "r.map",
		"--endpoints", f.Nodes[1].HTTP, "--check", `! grep rejected "$EPILOG_RENDER_FILE"`)
	testcluster.WaitUntil(t, "the canary lists the file", func() bool {
		return strings.Contains(f.RequireSuccess("status", "--site", "replica-1"), "r.map at index")
	})
	f.RequireExit(9, "its check command rejects the file", f.buildApply("rejected", "--stages=ring=canary:1h")...)

	command := f.StartCommand("", f.buildApply("v4", "--stages=ring=canary:1h", "--check=sleep 60")...)
	testcluster.WaitUntil(t, "the canary has the rollout", func() bool {
		return strings.Contains(f.ReadFile("r.map"), "v4")
	})
	interrupted := command.Interrupt()
	requireEqual(t, "exit code after "+interrupted.Stderr, interrupted.ExitCode, 130)
	f.requireValues("v2 v2 v2 v2")
}

func TestCutOffCanaryFailsItsStageAndIsNamedAtTheAbort(t *testing.T) {
	f := startRolloutFleet(t)
	f.Nodes[1].Kill()
	result := f.RequireExit(9, "It may still be served",
		f.buildApply("v2", "--stages=ring=canary:0s", "--timeout=1s", "--check=true")...)
	requireEqual(t, "mentions of the canary in "+result.Stderr, strings.Count(result.Stderr, "replica-1 ("), 2)
	requireEqual(t, "base", f.RequireSuccess("get", "routes/api", "--linearizable"), "v1")

	// A canary that is cut off does not hear that it has lost its label either.
	f.RequireSuccess(f.buildApply("v2", "--only=ring=canary", "--only=site=replica-2")...)
	f.RequireSuccess("site", "label", "replica-1", "ring-")
	f.RequireExit(9, "replica-1", "rollout", "abort", "--prefix=routes/", "--wait", "--timeout=1s")
}

func TestWaitOfARolloutStepFailsWhereAnOverrideHidesIt(t *testing.T) {
	f := startRolloutFleet(t)
	const hidden = "is committed, but: an override hides it at replica-2"
	f.RequireSuccess("override", "put", "routes/other", "own", "--only=site=replica-3")
	f.RequireSuccess(f.buildApply("v2", "--only=ring=canary", "--wait")...)
	f.RequireSuccess("override", "put", "routes/api", "own", "--only=site=replica-2")
	f.RequireExit(0, "this write at replica-2", "rollout", "promote", "--prefix=routes/", "--only=ring=canary")
	f.RequireSuccess("rollout", "promote", "--prefix=routes/", "--only=site=replica-3", "--wait")
	f.RequireExit(9, hidden, "rollout", "promote", "--prefix=routes/", "--only=site=replica-2", "--wait")
	f.RequireExit(0, `overridden at replica-2 (keys: "routes/api")`, "rollout", "status")
	for range 2 { // The repetition finds an applied version.
		f.RequireExit(9, hidden, "rollout", "finish", "--prefix=routes/", "--wait")
	}
	f.requireValues("v2 v2 own v2")
	f.RequireSuccess("override", "del", "routes/api", "--only=site=replica-2")
	f.RequireSuccess("rollout", "finish", "--prefix=routes/", "--wait")
}

func TestOverrideCommandsAndTheWritesThatTheyHide(t *testing.T) {
	f := startRolloutFleet(t)
	f.RequireExit(2, "--only", "override", "put", "routes/api", "own")
	f.RequireExit(0, "applied at 1 of 1 node", "override", "put", "routes/api", "own", "--only=ring=canary", "--wait")
	f.RequireExit(4, "replica-1", "override", "put", "routes/api", "tie", "--only=percent=100")
	// No selector matches a voter.
	f.RequireExit(0, "applied at 3 of 3 nodes", "override", "del", "routes/api", "--only=percent=100", "--wait")
	f.requireValues("v1 own v1 v1")

	const hidden = "is committed, but: an override hides it at replica-1"
	f.RequireExit(9, "would not test it", f.buildApply("v2", "--stages=ring=canary:1h")...)
	f.RequireExit(9, hidden, f.buildApply("v2", "--wait")...)
	f.RequireExit(9, hidden, "del", "routes/api", "--wait")
	f.RequireExit(9, hidden, "import", "--prefix", "routes/", "v1.yaml", "--wait")
	f.RequireExit(9, hidden, "import", "--prefix", "routes/", "v2.yaml", "--wait", "--non-atomic")
	f.RequireExit(9, hidden, "txn", "--wait",
		f.WriteFile("txn.json", `{"ops": [{"op": "put", "key": "routes/api", "value": "v3"}]}`))
	f.RequireExit(0, `"overridden":{"sites":["replica-1"]`, "put", "routes/api", "v4", "--json")
	f.RequireExit(0, "override wins over this write at replica-1",
		"put", "routes/api", "v5", "--wait", "--site=replica-2")
	f.RequireSuccess("put", "routes/api", "v6", "--wait", "--min-percent=75")
	f.requireValues("v6 own v6 v6")

	applyOverrides := func(exitCode int, expected, content string) {
		f.RequireExit(exitCode, expected, "override", "apply", "--prefix", "routes/", "--only=site=replica-2",
			f.WriteFile("overrides.yaml", content))
	}
	applyOverrides(0, "2 added", "{api: near, extra: x}")
	applyOverrides(0, "0 added, 0 updated, 1 deleted, 1 unchanged", "{api: near}")
	applyOverrides(6, "because the input has no keys", "{}")
	listed := strings.Join(strings.Fields(f.RequireSuccess("override", "list")), " ")
	requireEqual(t, "list", listed, "KEY VALUE ONLY SITES AUTHOR MESSAGE "+
		"routes/api near site=replica-2 replica-2 admin - routes/api own ring=canary replica-1 admin -")
	f.RequireExit(0, "no such override", "override", "del", "routes/api", "--only=site=replica-1")
	f.RequireExit(0, "1 deleted", "override", "del", "routes/api", "--only=ring=canary")
	f.requireValues("v6 v6 near v6")
}
