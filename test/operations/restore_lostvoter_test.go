package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// addVoter returns a new member that does not run yet.
func (r *recovery) addVoter(name string) *devcluster.Node {
	r.t.Helper()
	address := testcluster.FormatAddress(testcluster.ReservePorts(r.t))
	r.RequireSuccess("member", "add", name, "--address", address, "--dir", devcluster.BuildDeploymentPath(r.Directory))
	return &devcluster.Node{
		Name: name, Peer: address, HTTP: address, DataDirectory: filepath.Join(r.WorkingDirectory, name),
	}
}

func TestRevocationIsRepeatedAlthoughARestoreHasLostItsLeader(t *testing.T) {
	r := startRecovery(t, 1, 1)
	voter, replica := r.Nodes[0], r.Nodes[1]
	r.Environment = append(r.Environment, "EPILOG_ENDPOINTS="+voter.HTTP)
	secret := strings.TrimSpace(r.RequireSuccess("token", "create", "leaked", "--write", "app/"))
	r.RequireSuccess("backup", "--output", backupFile)
	r.createPlan("plan.json")
	lost := r.addVoter("voter-2")
	r.StartCommand("", "voter", "--config", r.getConfigPath(lost.Name), "--data-dir", lost.DataDirectory, "--http",
		lost.HTTP)
	testcluster.WaitUntil(t, lost.Name+" leads", func() bool {
		return r.RunCommand("member", "transfer", lost.Name).ExitCode == 0
	})
	r.RequireSuccess("token", "revoke", "leaked")
	r.RequireSuccess("get", "key", "--endpoints", replica.HTTP, "--min-index", r.RequireCommit("put", "key", "lost"))
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))

	r.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	testcluster.WaitUntil(t, "the leader repeats the revocation", func() bool {
		return strings.Contains(r.RunCommand("audit").Stdout, "repeat the revocation of token leaked")
	})
	r.RequireExit(5, "revoked", "put", "app/key", "1", "--token", secret)
}

// Every node refuses the lost voter's certificate, so none would follow a history that only that voter signs.
func TestRestoreRefusesACertificateThatTheSitesRefuse(t *testing.T) {
	r := startRecovery(t, 1, 1)
	voter, replica := r.Nodes[0], r.Nodes[1]
	r.RequireSuccess("backup", "--output", backupFile, "--min-index", r.RequireCommit("put", "key", "saved"))
	first := r.createPlan("first.json")
	replica.Stop()
	spare := r.addVoter("voter-2")
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))
	r.restoreVoters("first.json", voter)
	testcluster.StartNodes(t, voter, replica)
	r.waitForHistory(first.History, voter, replica)
	r.RequireSuccess("wait", r.RequireCommit("put", "key", "later"))
	voter.Kill()

	second := r.createPlan("second.json", "--endpoints", replica.HTTP,
		"--voters", r.WriteFile("voters.csv", "name,address\nvoter-2,"+spare.Peer))
	renewal := []string{"cert", "renew", spare.Name, "--dir", devcluster.BuildDeploymentPath(r.Directory)}
	r.RequireSuccess(renewal...)
	r.RequireExit(1, "epilog cert renew voter-2 --admit", r.buildRestoreCommand("second.json", spare, "--yes")...)
	r.RequireSuccess(append(renewal, "--admit")...)
	r.RequireSuccess(r.buildRestoreCommand("second.json", spare, "--yes")...)
	r.StartCommand("", "voter", "--config", r.getConfigPath(spare.Name), "--data-dir", spare.DataDirectory, "--http",
		spare.HTTP)
	r.waitForHistory(second.History, spare, replica)
}
