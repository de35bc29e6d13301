package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestWitnessRefusesPlansThatDoNotOutrankItsHistory(t *testing.T) {
	r := startRecovery(t, 1, 0)
	voter := r.Nodes[0]
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	afterIndex := r.createPlan("unused.json").FirstIndex + system.LaggingIndexMargin
	first := r.createPlan("first.json", "--after-index", strconv.FormatUint(afterIndex, 10))
	r.restoreVoters("first.json", voter)
	r.restoreVoters("first.json", voter) // The history has not begun.
	testcluster.StartNodes(t, voter)
	r.RequireCommit("put", "key", "first")
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))

	r.RequireExit(1, "create a new plan", r.buildRestoreCommand("first.json", voter)...)
	r.createPlan("lower.json", "--trust-backup")
	refusal := r.RequireExit(1, "--after-index ", r.buildRestoreCommand("lower.json", voter)...)
	_, suggested, _ := strings.Cut(strings.TrimSpace(refusal.Stderr), "--after-index ")
	second := r.createPlan("second.json", "--trust-backup", "--after-index", suggested)
	if second.History <= first.History {
		t.Fatalf("history %d, expected more than %d", second.History, first.History)
	}
	r.restoreVoters("second.json", voter)
	r.RequireExit(1, "create a new plan", r.buildRestoreCommand("first.json", voter, "--overwrite")...)
}

func TestRestoreAsksWhileAFormerMajorityMayRun(t *testing.T) {
	r := startRecovery(t, 3, 0)
	r.RequireSuccess("backup", "--output", backupFile)
	listVoters := func(count int) string {
		text := "name,address\n"
		for _, voter := range r.Nodes[:count] {
			text += voter.Name + "," + voter.Peer + "\n"
		}
		return r.WriteFile("voters.csv", text)
	}
	r.createPlan("minority.json", "--voters", listVoters(1))
	r.createPlan("majority.json", "--voters", listVoters(2))
	for _, voter := range r.Nodes {
		voter.Kill() // To `epilog restore`, a voter that it cannot reach looks the same.
	}
	r.RequireExit(6, "may still accept writes", r.buildRestoreCommand("minority.json", r.Nodes[0], "--overwrite")...)
	r.RequireSuccess(r.buildRestoreCommand("majority.json", r.Nodes[0], "--overwrite")...)
}

func TestSurvivingVoterSavesWritesThatThePlanDidNotSee(t *testing.T) {
	r := startRecovery(t, 3, 0)
	restored, survivor := r.Nodes[1:], r.Nodes[0]
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	r.createPlan("plan.json")
	lostIndex := r.RequireCommit("put", "key", "acknowledged after the plan")
	r.RequireSuccess("wait", lostIndex)
	survivor.Kill()
	r.restoreVoters("plan.json", restored...)
	testcluster.StartNodes(t, restored...)
	// The second plan reads a higher index, but of another history.
	plan := r.createPlan("second.json")
	r.restoreVoters("second.json", restored...)
	testcluster.StartNodes(t, r.Nodes...)
	r.scanItems(survivor, strconv.FormatUint(plan.FirstIndex, 10))
	r.RequireExit(0, "at index "+lostIndex, "backup", "verify",
		filepath.Join(survivor.DataDirectory, "lost-writes-"+lostIndex+".backup"))
}

func TestEmergencyBackupIgnoresTheNodesMaxStaleness(t *testing.T) {
	r := startRecovery(t, 1, 1)
	voter, replica := r.Nodes[0], r.Nodes[1]
	replica.Stop()
	replica.Command = append(replica.Command, "--max-staleness", "2s")
	testcluster.StartNodes(t, replica)
	r.RequireSuccess("wait", r.RequireCommit("put", "key", "saved"))
	voter.Kill()
	testcluster.WaitUntil(t, "the replica refuses reads", func() bool {
		_, body := fetchPage(t, replica.HTTP, "/v1/kv/key", r.AdminToken)
		return strings.Contains(body, "too_stale")
	})
	r.Environment = append(r.Environment, "EPILOG_ENDPOINTS="+replica.HTTP)
	r.RequireExit(7, "--allow-stale", "backup", "--output", backupFile, "--retry-timeout", "1ms")
	r.RequireSuccess("backup", "--output", backupFile, "--allow-stale", "--retry-timeout", "1s")
	if plan := r.createPlan("plan.json"); plan.LaterState == nil {
		t.Error("the plan did not read the replica")
	}
}

func TestRestoreRefusesTheWitnessOfARunningVoter(t *testing.T) {
	r := startRecovery(t, 1, 0)
	r.RequireSuccess("backup", "--output", backupFile)
	r.createPlan("plan.json")
	elsewhere := *r.Nodes[0]
	elsewhere.DataDirectory = t.TempDir()
	r.RequireExit(1, "stop it first", r.buildRestoreCommand("plan.json", &elsewhere)...)
}

func TestRestoredVoterFoundsOnlyThePlannedHistory(t *testing.T) {
	r := startRecovery(t, 1, 0)
	voter := r.Nodes[0]
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	plan := r.createPlan("plan.json")
	r.restoreVoters("plan.json", voter)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(voter.DataDirectory, "store")))
	testutil.RequireNoError(t, voter.Start())
	testcluster.WaitUntil(t, "the voter reports that its store is not the planned one", func() bool {
		status := r.RunCommand("status", "--json", "--retry-timeout", "1s").Stdout
		if strings.Contains(status, `"is_leader":true`) {
			t.Fatalf("the voter leads an empty store: %s", status)
		}
		_, body := fetchPage(t, voter.HTTP, "/v1/status", "")
		return strings.Contains(body, "run `epilog restore` again")
	})
	r.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	r.waitForHistory(plan.History, voter)
}

func TestDroppedVotersStopAfterASecondRestore(t *testing.T) {
	r := startRecovery(t, 3, 0)
	kept, dropped := r.Nodes[0], r.Nodes[1:]
	r.RequireSuccess("backup", "--output", backupFile)
	voters := r.WriteFile("voters.csv", "name,address\n"+kept.Name+","+kept.Peer)
	for _, planFile := range []string{"first.json", "second.json"} {
		r.createPlan(planFile, "--voters", voters, "--endpoints", kept.HTTP)
		for _, voter := range dropped {
			voter.Kill()
		}
		r.restoreVoters(planFile, kept)
		testcluster.StartNodes(t, kept)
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

func TestSiteRefusesAPlanThatItHasPassed(t *testing.T) {
	r := startRecovery(t, 1, 1)
	voter := r.Nodes[0]
	r.RequireSuccess("backup", "--output", backupFile)
	plan := r.createPlan("plan.json")
	r.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	r.waitForHistory(plan.History, r.Nodes...)
	voter.Kill()
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(voter.DataDirectory),
		os.Remove(filepath.Join(filepath.Dir(r.getConfigPath(voter.Name)), "witness.current"))))
	r.RequireExit(1, r.Nodes[1].Name+" has reached index", r.buildRestoreCommand("plan.json", voter)...)
}

func TestRestoreAsksAboutVotersThatOnlyTheReplacedDataLists(t *testing.T) {
	r := startRecovery(t, 1, 0)
	voter := r.Nodes[0]
	r.RequireSuccess("backup", "--output", backupFile)
	r.createPlan("plan.json", "--trust-backup")
	for _, name := range []string{"voter-2", "voter-3"} {
		r.RequireSuccess("member", "add", name, "--address", testcluster.FormatAddress(testcluster.ReservePorts(t)),
			"--dir", devcluster.BuildDeploymentPath(r.Directory))
	}
	testcluster.WaitUntil(t, "the log lists the new voters", func() bool {
		return strings.Contains(r.RunCommand("status", "--json").Stdout, `"voter-3"`)
	})
	r.RequireCommit("put", "key", "later")
	voter.Stop()
	r.RequireExit(6, "may still accept writes", r.buildRestoreCommand("plan.json", voter, "--overwrite")...)
}
