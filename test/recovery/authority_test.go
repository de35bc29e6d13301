package recovery_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// Every peer still has the log that the replicas lack, but nobody trusts its
// signatures any more.
func TestReplicasCatchUpAfterAuthorityRotation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 3)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+devcluster.BuildDeploymentPath(cluster.Directory))
	behind, emptied := cluster.Nodes[2], cluster.Nodes[3]
	behind.Stop()
	olderCopy := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(olderCopy, os.DirFS(behind.DataDirectory)))
	testcluster.StartNodes(t, behind)
	for _, stage := range []string{"prepare", "activate", "finish"} {
		cluster.RequireCommit("put", "before-"+stage, "value")
		cluster.RequireSuccess("cert", "rotate-ca", stage)
		testcluster.WaitUntil(t, "the nodes load stage "+
			stage, func() bool { return cluster.RunCommand("cert", "check").ExitCode == 0 })
	}
	killNodes(cluster)
	for _, replica := range []*devcluster.Node{behind, emptied} {
		testutil.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	}
	testutil.RequireNoError(t, os.CopyFS(behind.DataDirectory, os.DirFS(olderCopy)))
	testcluster.StartNodes(t, cluster.Nodes...)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "after", "value"))
	cluster.RequireExit(0, "all 4 nodes are equal", "verify")
}

func TestMemberChangesRevokeOldCertificates(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"remove", "replace"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 3, 0)
			deployment, former := devcluster.BuildDeploymentPath(cluster.Directory), cluster.Nodes[2]
			cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+deployment,
				"EPILOG_ENDPOINTS="+cluster.Nodes[0].HTTP)
			// As on its own host, the voter runs from a copy of its bundle.
			former.Stop()
			oldBundle := t.TempDir()
			testutil.RequireNoError(t, os.CopyFS(oldBundle, os.DirFS(bundle.BuildPath(deployment, former.Name))))
			oldProcess := cluster.StartCommand("", "voter", "--config", filepath.Join(oldBundle, bundle.ConfigFile),
				"--data-dir", former.DataDirectory, "--http", former.HTTP)
			testcluster.WaitUntil(t, "the voter is current", func() bool { return receivesWrites(cluster, former) })

			if action == "remove" {
				cluster.RequireSuccess("member", "remove", former.Name)
			} else {
				cluster.RequireSuccess("member", "replace", former.Name, former.Name, "--address", former.Peer)
			}
			testcluster.WaitUntil(t, "peers refuse the old certificate", func() bool {
				return !receivesWrites(cluster, former)
			})
			cluster.RequireSuccess("cert", "revoke", former.Name)

			oldProcess.Terminate()
			if action == "remove" {
				cluster.RequireSuccess("cert", "renew", "--all")
				testutil.RequireNoError(t, former.Start())
				if receivesWrites(cluster, former) {
					t.Errorf("the removed %s receives writes with a renewed certificate", former.Name)
				}
				former.Stop()
				renewed := t.TempDir()
				testutil.RequireNoError(t, os.CopyFS(renewed, os.DirFS(bundle.BuildPath(deployment, former.Name))))
				cluster.RequireSuccess("member", "add", former.Name, "--address", former.Peer)
				oldProcess = cluster.StartCommand("", "voter", "--config", filepath.Join(renewed, bundle.ConfigFile),
					"--data-dir", t.TempDir(), "--http", former.HTTP)
				if receivesWrites(cluster, former) {
					t.Errorf("the earlier %s receives writes once its name is used again", former.Name)
				}
				oldProcess.Terminate()
			}
			testcluster.StartNodes(t, former)
			cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "after"))
		})
	}
}

// receivesWrites reports whether a new write reaches node within five seconds.
func receivesWrites(cluster *testcluster.Cluster, node *devcluster.Node) bool {
	index := cluster.RequireCommit("put", "key", "value")
	return cluster.RunCommand("get", "key", "--endpoints", node.HTTP, "--min-index", index, "--retry-timeout",
		"5s").ExitCode == 0
}

func TestReplacementUnderTheSameNameKeepsTheMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+devcluster.BuildDeploymentPath(cluster.Directory),
		"EPILOG_ENDPOINTS="+cluster.Nodes[0].HTTP)
	cluster.Nodes[2].Stop()
	needed := cluster.Nodes[1]
	cluster.RequireExit(2, "writes need 2", "member", "replace", needed.Name, needed.Name, "--address", needed.Peer)
	if audit := cluster.RequireSuccess("audit"); strings.Contains(audit, "cert revoke") {
		t.Errorf("the refused replacement has revoked a certificate:\n%s", audit)
	}
}
