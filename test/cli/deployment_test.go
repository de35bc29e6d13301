package cli_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

// TestDeploymentLifecycle follows an operator from init through new sites and a
// replaced voter to a new certificate authority.
func TestDeploymentLifecycle(t *testing.T) {
	t.Parallel()
	shell, basePort := testcluster.NewShell(t), testcluster.ReservePorts(t)
	addresses := map[string]string{}
	for i, name := range []string{"v1", "v2", "s1", "s2"} {
		addresses[name] = testcluster.FormatAddress(basePort + 2*i)
	}
	startNode := func(role, name string) *testcluster.Process {
		return shell.StartCommand("", role, "--config", "d/nodes/"+name+"/epilog.yaml", "--data-dir", name, "--http",
			addresses[name])
	}
	shell.RequireSuccess("init", "--dir", "d", "--voters",
		shell.WriteFile("voters.csv", "name,address\nv1,"+addresses["v1"]))
	shell.Environment = append(shell.Environment,
		"EPILOG_DIR=d", "EPILOG_TOKEN_FILE=d/admin-token", "EPILOG_RETRY_TIMEOUT=1m",
		"EPILOG_ENDPOINTS="+addresses["v1"]+","+addresses["v2"])
	shell.RequireSuccess("member", "found", "--config", "d/nodes/v1/epilog.yaml", "--data-dir", "v1")
	firstVoter := startNode("voter", "v1")

	sites := shell.WriteFile("sites.csv",
		"Name;Address;Region\r\ns1;"+addresses["s1"]+";eu\r\ns2;"+addresses["s2"]+";eu\r\n")
	shell.RequireExit(0, "2 added", "site", "add", "--from", sites)
	siteKey := shell.ReadFile("d/nodes/s1/node-key.pem")
	replica := startNode("replica", "s1")
	index := shell.RequireCommit("put", "k", "1")
	shell.RequireExit(9, "s2", "wait", index, "--timeout", "100ms")
	shell.RequireSuccess("wait", shell.RequireCommit("site", "retire", "s2"))
	shell.RequireExit(0, "0 added, 0 updated, 1 unchanged", "site", "add", "--from", sites)
	shell.RequireExit(0, "retired", "site", "list")
	requireEqual(t, "site's key after a repeated add", shell.ReadFile("d/nodes/s1/node-key.pem"), siteKey)

	shell.RequireExit(0, "learner", "member", "add", "v2", "--address", addresses["v2"])
	startNode("voter", "v2")
	testcluster.WaitUntil(t, "v2 is promoted", func() bool {
		return !strings.Contains(shell.RequireSuccess("member", "list"), "learner")
	})
	shell.RequireSuccess("member", "transfer", "v2")
	shell.RequireSuccess("member", "remove", "v1")
	firstVoter.Terminate()

	for _, stage := range []string{"prepare", "activate", "finish"} {
		shell.RequireSuccess("cert", "rotate-ca", stage)
		testcluster.WaitUntil(t, "the nodes load stage "+
			stage, func() bool { return shell.RunCommand("cert", "check").ExitCode == 0 })
		shell.RequireSuccess("wait", shell.RequireCommit("put", "k", stage))
	}
	shell.RequireSuccess("cert", "revoke", "s1")
	requireEqual(t, "exit code of the replica", replica.Terminate().ExitCode, 0)
	shell.RequireSuccess("cert", "renew", "s1")
	shell.RequireExit(9, "not confirmed by s1", "cert", "check")
	startNode("replica", "s1")
	shell.RequireSuccess("wait", shell.RequireCommit("put", "k", "after the rotation"))
	requireEqual(t, "authority count", strings.Count(shell.RequireSuccess("cert", "list"), "authority"), 1)
	shell.RequireExit(9, "expires at", "cert", "list", "--dir", "d/nodes/s1", "--expires-within", "100000h")
	shell.RequireExit(0, "all 2 nodes are equal", "verify")
}
