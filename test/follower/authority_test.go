package follower_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestRunningFollowerStopsTrustingARemovedAuthority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	// Only a copy of the deployment is rotated, so the voter keeps signing under the old authority.
	deployment := filepath.Join(t.TempDir(), "deployment")
	testutil.RequireNoError(t, os.CopyFS(deployment, os.DirFS(devcluster.BuildDeploymentPath(cluster.Directory))))
	follower := cluster.NewFollower("pinned", cluster.AdminToken, cluster.Nodes[0].HTTP)
	follower.Command = append(follower.Command, "--cluster-ca", filepath.Join(deployment, "ca.pem"))
	testcluster.StartNodes(t, follower)

	for _, stage := range []string{"prepare", "activate", "finish"} {
		cluster.RequireSuccess("cert", "rotate-ca", stage, "--dir", deployment)
	}
	testcluster.WaitUntil(t, "the follower refuses a block", func() bool {
		return strings.Contains(follower.ReadLogTail(), "not trusted")
	})
	cluster.RequireCommit("put", "key", "value")
	applied, latest := getStatus(t, follower).AppliedIndex, getStatus(t, cluster.Nodes[0]).AppliedIndex
	if applied >= latest {
		t.Errorf("the follower has applied index %d, expected it to refuse index %d", applied, latest)
	}
}

func TestCertCheckCoversTheAuthoritiesOfFollowers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	deployment, pinnedFile := devcluster.BuildDeploymentPath(cluster.Directory), filepath.Join(t.TempDir(), "ca.pem")
	copyAuthorities := func() {
		content, err := os.ReadFile(filepath.Join(deployment, "ca.pem"))
		testutil.RequireNoError(t, errors.Join(err, os.WriteFile(pinnedFile, content, 0o600)))
	}
	waitForCheck := func(expected string) {
		testcluster.WaitUntil(t, "cert check prints "+expected, func() bool {
			result := cluster.RunCommand("cert", "check", "--dir", deployment)
			return strings.Contains(result.Stdout, expected) && (result.ExitCode == 0) == (expected == "every node")
		})
	}
	copyAuthorities()
	pinned := cluster.NewFollower("pinned", cluster.AdminToken, cluster.Nodes[0].HTTP)
	pinned.Command = append(pinned.Command, "--cluster-ca", pinnedFile)
	testcluster.StartNodes(t, pinned, cluster.NewFollower("unpinned", cluster.AdminToken, cluster.Nodes[0].HTTP))
	waitForCheck("every node")
	cluster.RequireSuccess("cert", "rotate-ca", "prepare", "--dir", deployment)
	waitForCheck("the cluster-ca of pinned is")
	copyAuthorities()
	waitForCheck("every node")
}
