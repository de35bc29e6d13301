// Package upgrade_test checks, on real processes, that the data directories and backups of each release open whole.
package upgrade_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
	"github.com/hulvane/epilog/test/upgrade/fixture"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// upgradedCluster is a single voter that has opened a fixture.
type upgradedCluster struct {
	*testcluster.Cluster
	*fixture.Fixture
	release string
}

func (c *upgradedCluster) isAtLeast(release string) bool {
	return fixture.IsAtLeast(c.release, release)
}

// startUpgradedCluster lets installData replace the data of a stopped voter, and starts that voter.
func startUpgradedCluster(
	t *testing.T, release string, installData func(*testing.T, *upgradedCluster, *devcluster.Node),
) *upgradedCluster {
	t.Helper()
	loaded, err := fixture.Load(release)
	testutil.RequireNoError(t, err)
	cluster := &upgradedCluster{Cluster: testcluster.Start(t, 1, 0), Fixture: loaded, release: release}
	voter := cluster.Nodes[0]
	voter.Kill()
	for name, content := range loaded.Inputs {
		cluster.WriteFile(name, content)
	}
	installData(t, cluster, voter)
	cluster.AdminToken = loaded.Secrets["admin"]
	cluster.Environment = append(cluster.Environment, "EPILOG_TOKEN="+cluster.AdminToken)
	testcluster.StartNodes(t, voter)
	cluster.requireExit(t, 0, "", "get --linearizable frozen/key")
	testcluster.WaitUntil(t, "the migration has finished", func() bool {
		return !strings.Contains(cluster.RequireSuccess("status"), "Migration:")
	})
	return cluster
}

// runInProcess runs a command without the cost of starting the binary, since a fixture has about a hundred queries.
func (c *upgradedCluster) runInProcess(ctx context.Context, arguments []string) testcluster.Result {
	arguments = append(slices.Clone(arguments), "--endpoints", c.Nodes[0].HTTP)
	if !slices.Contains(arguments, "--token") {
		arguments = append(arguments, "--token", c.AdminToken)
	}
	for i, argument := range arguments {
		if _, isInput := c.Inputs[argument]; isInput {
			arguments[i] = filepath.Join(c.WorkingDirectory, argument)
		}
	}
	var stdout, stderr strings.Builder
	exitCode := cli.Run(ctx, arguments, strings.NewReader(""), &stdout, &stderr)
	return testcluster.Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: exitCode}
}

// requireExit is Shell.RequireExit for runInProcess. Spaces separate the arguments of command.
func (c *upgradedCluster) requireExit(t *testing.T, exitCode int, expectedText, command string) {
	t.Helper()
	result := c.runInProcess(t.Context(), strings.Split(command, " "))
	if result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		t.Fatalf("epilog %s exited with %d, expected %d and the text %q:\n%s%s", command, result.ExitCode, exitCode,
			expectedText, result.Stdout, result.Stderr)
	}
}

func getConfigPath(node *devcluster.Node) string {
	return node.Command[slices.Index(node.Command, "--config")+1]
}

// installDataDirectory vouches for the voter, because its witness shows that the directory is a copy.
func installDataDirectory(t *testing.T, cluster *upgradedCluster, voter *devcluster.Node) {
	t.Helper()
	clusterIDPath := filepath.Join(voter.DataDirectory, "cluster-id")
	clusterID, err := os.ReadFile(clusterIDPath)
	testutil.RequireNoError(t, errors.Join(err, os.RemoveAll(voter.DataDirectory),
		os.CopyFS(voter.DataDirectory, cluster.DataDirectory), os.WriteFile(clusterIDPath, clusterID, 0o600)))
	cluster.RequireSuccess("member", "vouch", "--yes", "--config", getConfigPath(voter),
		"--data-dir", voter.DataDirectory)
}

func installBackup(t *testing.T, cluster *upgradedCluster, voter *devcluster.Node) {
	t.Helper()
	cluster.WriteFile("old.backup", string(cluster.Backup))
	cluster.WriteFile("voters.csv", "name,address\n"+voter.Name+","+voter.Peer+"\n")
	cluster.RequireSuccess("restore", "plan", "old.backup", "--output", "plan.json", "--trust-backup",
		"--voters", "voters.csv")
	cluster.RequireSuccess("restore", "old.backup", "--plan", "plan.json", "--overwrite", "--yes",
		"--config", getConfigPath(voter), "--data-dir", voter.DataDirectory)
}
