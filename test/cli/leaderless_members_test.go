package cli_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMemberListWithoutALeaderNamesLearners(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	testcluster.WaitUntil(t, "a learner is added", func() bool {
		cluster.RunCommand("member", "add", "added", "--address", "127.0.0.1:1",
			"--dir", devcluster.BuildDeploymentPath(cluster.Directory))
		return strings.Contains(cluster.RunCommand("member", "list").Stdout, "added")
	})
	survivor := "--endpoints=" + cluster.Nodes[0].HTTP
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "value"), "--site", cluster.Nodes[0].Name)
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	var output string
	testcluster.WaitUntil(t, "the list is that of a node without a leader", func() bool {
		output = cluster.RunCommand("member", "list", survivor).Stdout
		return strings.Contains(output, "REACHABLE") && strings.Contains(output, "added")
	})
	for row := range strings.Lines(output) {
		if isLearner := strings.HasPrefix(row, "added "); strings.Contains(row, "learner") != isLearner {
			t.Errorf("expected only the added member as a learner:\n%s", output)
		}
	}
}
