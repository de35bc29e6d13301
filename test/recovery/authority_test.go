package recovery_test

import (
	"errors"
	"io/fs"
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
	cluster.RequireSuccess("member", "transfer", cluster.Nodes[0].Name)
	cluster.Nodes[2].Kill()
	needed := cluster.Nodes[1]
	cluster.RequireExit(2, "fewer than 2 voters", "member", "replace", needed.Name, needed.Name, "--address",
		needed.Peer)
	if audit := cluster.RequireSuccess("audit"); strings.Contains(audit, "cert revoke") {
		t.Errorf("the refused replacement has revoked a certificate:\n%s", audit)
	}
}

func TestOldImageOfARemovedVoterDoesNotLead(t *testing.T) { checkOldImageOfRemovedVoter(t, false) }

func TestOldImageOfATwiceRemovedVoterDoesNotLead(t *testing.T) { checkOldImageOfRemovedVoter(t, true) }

func checkOldImageOfRemovedVoter(t *testing.T, isRemovedAgain bool) {
	t.Parallel()
	cluster := testcluster.Start(t, 2, 0)
	first, second := cluster.Nodes[0], cluster.Nodes[1]
	deployment := devcluster.BuildDeploymentPath(cluster.Directory)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+deployment, "EPILOG_ENDPOINTS="+first.HTTP)
	cluster.RequireSuccess("member", "remove", second.Name)
	second.Kill()
	testutil.RequireNoError(t, os.RemoveAll(second.DataDirectory))
	first.Stop()
	restoreImage := takeImage(t, first.DataDirectory, bundle.BuildPath(deployment, first.Name))
	testcluster.StartNodes(t, first)
	cluster.RequireSuccess("member", "add", second.Name, "--address", second.Peer)
	testcluster.StartNodes(t, second)
	testcluster.WaitUntil(t, "the first voter is removed", func() bool {
		return cluster.RunCommand("member", "remove", first.Name, "--endpoints", second.HTTP).ExitCode == 0
	})
	first.Kill()
	if isRemovedAgain {
		cluster.RequireSuccess("member", "add", first.Name, "--endpoints", second.HTTP,
			"--address", testcluster.FormatAddress(testcluster.ReservePorts(t)))
		cluster.RequireSuccess("member", "remove", first.Name, "--endpoints", second.HTTP)
		second.Stop() // Its transport would still deliver an earlier notice.
		testcluster.StartNodes(t, second)
	}
	restoreImage()
	testutil.RequireNoError(t, first.Start())
	testcluster.WaitUntil(t, "the old image learns of its removal", func() bool {
		status, err := cluster.NewClient(first).GetStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Alarms, ""), "is not a member")
	})
}

// takeImage returns a function that rolls directories back. The files that still exist keep their inodes.
func takeImage(t *testing.T, directories ...string) (restore func()) {
	contents := map[string][]byte{}
	walkFiles := func(visit func(path string) error) {
		for _, directory := range directories {
			err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				return visit(path)
			})
			testutil.RequireNoError(t, err)
		}
	}
	walkFiles(func(path string) (err error) {
		contents[path], err = os.ReadFile(path)
		return err
	})
	return func() {
		walkFiles(func(path string) error {
			if _, isInImage := contents[path]; isInImage {
				return nil
			}
			return os.Remove(path)
		})
		for path, content := range contents {
			testutil.RequireNoError(t,
				errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
		}
	}
}
