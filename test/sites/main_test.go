// Package sites_test checks sites with many servers on real processes: their records, and the checks that cover them.
package sites_test

import (
	"os"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

const exitUsage, exitCheckFailed = 2, 9

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// fixture is a cluster whose commands all go to the first voter.
type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

func startFixture(t *testing.T, voterCount, replicaCount int, adjustments ...func(*devcluster.Options)) *fixture {
	t.Helper()
	t.Parallel()
	cluster := testcluster.Start(t, voterCount, replicaCount, adjustments...)
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+cluster.Nodes[0].HTTP)
	return &fixture{cluster, t}
}

func (f *fixture) createJoinToken(site string) string {
	f.t.Helper()
	return strings.TrimSpace(f.RequireSuccess("token", "create", site+"-servers", "--join", site))
}

// newServer returns a follower that has not started.
func (f *fixture) newServer(name, token string, upstreams ...*devcluster.Node) *devcluster.Node {
	return f.NewFollower(name, token, (&devcluster.Description{Nodes: upstreams}).ListEndpoints()...)
}

func (f *fixture) startServer(name, token string, upstreams ...*devcluster.Node) *devcluster.Node {
	f.t.Helper()
	node := f.newServer(name, token, upstreams...)
	testcluster.StartNodes(f.t, node)
	return node
}

// requireWaitPasses commits a change, and waits for it.
func (f *fixture) requireWaitPasses(expectedText string, flags ...string) {
	f.t.Helper()
	f.RequireExit(0, expectedText, append([]string{"wait", f.RequireCommit("put", "probe", "1")}, flags...)...)
}

// requireWaitFails commits a change, and requires that no wait for it passes until one names expectedText. A node
// that has just stopped or started may at first be the reason instead.
func (f *fixture) requireWaitFails(expectedText string, flags ...string) {
	f.t.Helper()
	arguments := append([]string{"wait", f.RequireCommit("put", "probe", "2"), "--timeout", "1s"}, flags...)
	testcluster.WaitUntil(f.t, "the wait names "+expectedText, func() bool {
		return strings.Contains(f.RequireExit(exitCheckFailed, "", arguments...).Stdout, expectedText)
	})
}

// waitForOutput repeats a command until its output has expectedText, with single spaces between the columns.
func (f *fixture) waitForOutput(expectedText string, arguments ...string) {
	f.t.Helper()
	var output string
	defer func() {
		if f.t.Failed() {
			f.t.Logf("last output of %q:\n%s", arguments, output)
		}
	}()
	testcluster.WaitUntil(f.t, "the output has "+expectedText, func() bool {
		output = f.RunCommand(arguments...).Stdout
		return strings.Contains(strings.Join(strings.Fields(output), " "), expectedText)
	})
}
