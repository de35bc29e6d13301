package recovery_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/test/testcluster"
)

func getConfigPath(node *devcluster.Node) string {
	return node.Command[slices.Index(node.Command, "--config")+1]
}

// writeFoundingWitness puts a permission to found into the voter's bundle, as an earlier `epilog init` did.
func writeFoundingWitness(t *testing.T, voter *devcluster.Node) {
	testutil.RequireNoError(t, consensus.PrepareBootstrap(consensus.Paths{
		Directory: t.TempDir(), Witness: filepath.Join(filepath.Dir(getConfigPath(voter)), "witness"),
	}, block.Origin))
}

func TestCopyingBundlesAgainIsHarmless(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	for _, voter := range cluster.Nodes {
		writeFoundingWitness(t, voter)
	}
	cluster.RequireCommit("put", "key", "before")
	killNodes(cluster)
	testcluster.StartNodes(t, cluster.Nodes...)
	cluster.RequireCommit("put", "key", "after")
}

func TestRebuiltMajorityDoesNotFoundACluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 1)
	rebuilt, replica := cluster.Nodes[:2], cluster.Nodes[3]
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "saved"))
	testutil.RequireNoError(t, cluster.SetIsolated(replica.Name, true))
	for _, voter := range cluster.Nodes[:3] {
		voter.Kill()
	}
	for _, voter := range rebuilt {
		found := []string{"member", "found", "--config", getConfigPath(voter), "--data-dir", voter.DataDirectory}
		cluster.RequireExit(1, "was part of a cluster", found...)
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(filepath.Join(voter.DataDirectory, "raft")),
			os.Remove(filepath.Join(filepath.Dir(getConfigPath(voter)), "witness.current"))))
		cluster.RequireExit(1, "was part of a cluster", found...)
		testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))
		writeFoundingWitness(t, voter)
		testutil.RequireNoError(t, voter.Start())
	}
	for _, voter := range rebuilt {
		testcluster.WaitUntil(t, voter.Name+" reports that it cannot found", func() bool {
			return strings.Contains(voter.ReadLogTail(), "epilog member found")
		})
	}
	cluster.RequireExit(7, "", "put", "key", "lost", "--endpoints", rebuilt[0].HTTP, "--retry-timeout", "5s")
	testutil.RequireNoError(t, cluster.SetIsolated(replica.Name, false))
	cluster.RequireExit(0, "saved", "get", "key", "--endpoints", replica.HTTP)
}

func TestVoterThatStartedTooEarlyCanFound(t *testing.T) {
	t.Parallel()
	shell, address := testcluster.NewShell(t), testcluster.FormatAddress(testcluster.ReservePorts(t))
	shell.RequireSuccess("init", "--dir", "d", "--voters", shell.WriteFile("voters.csv", "name,address\nv1,"+address))
	shell.Environment = append(shell.Environment, "EPILOG_CONFIG=d/nodes/v1/epilog.yaml", "EPILOG_DATA_DIR=data",
		"EPILOG_ENDPOINTS="+address, "EPILOG_TOKEN_FILE=d/admin-token")
	voter := shell.StartCommand("", "voter", "--http", address)
	testcluster.WaitUntil(t, "the voter's status names the missing step", func() bool {
		response, err := testutil.HTTPClient.Get("http://" + address + "/v1/status")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && strings.Contains(string(body), "epilog member found")
	})
	shell.RequireExit(1, "stop it first", "member", "found")
	voter.Terminate()
	shell.RequireSuccess("member", "found")
	shell.RequireSuccess("member", "found")
	shell.StartCommand("", "voter", "--http", address)
	shell.RequireCommit("put", "key", "value", "--retry-timeout", "1m")
}

func TestWitnessDirectoryKeepsBundleUnchanged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	voter.Kill()
	inBundle := filepath.Join(filepath.Dir(getConfigPath(voter)), "witness.current")
	testutil.RequireNoError(t, errors.Join(os.Mkdir(voter.DataDirectory+"-witness", 0o700),
		os.Rename(inBundle, filepath.Join(voter.DataDirectory+"-witness", "witness.current"))))
	testcluster.StartNodes(t, voter)
	cluster.RequireCommit("put", "key", "value")
	if _, err := os.Stat(inBundle); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("stat %s = %v, expected no file", inBundle, err)
	}
}

// saveMachineImage returns a function that rolls the stopped voter back to its present data and
// witness. It keeps the identity file, whose inode an image would preserve.
func saveMachineImage(t *testing.T, voter *devcluster.Node) (restoreImage func()) {
	image, witnessPath := t.TempDir(), filepath.Join(filepath.Dir(getConfigPath(voter)), "witness.current")
	witness, err := os.ReadFile(witnessPath)
	testutil.RequireNoError(t, errors.Join(err, os.CopyFS(filepath.Join(image, "data"), os.DirFS(voter.DataDirectory))))
	return func() {
		const identityPath = "raft/identity"
		testutil.RequireNoError(t, errors.Join(
			os.Rename(filepath.Join(voter.DataDirectory, identityPath), filepath.Join(image, "data", identityPath)),
			os.RemoveAll(voter.DataDirectory), os.Rename(filepath.Join(image, "data"), voter.DataDirectory),
			os.WriteFile(witnessPath, witness, 0o600),
		))
	}
}

// An older image of the only voter's machine loses a write that the replica has applied.
func TestDivergedReplicaStopsAnswering(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	waitForBody := func(expected string) {
		t.Helper()
		testcluster.WaitUntil(t, "the replica answers with "+expected, func() bool {
			request, err := http.NewRequest(http.MethodGet, "http://"+replica.HTTP+"/readyz", nil)
			testutil.RequireNoError(t, err)
			response, err := testutil.HTTPClient.Do(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return err == nil && strings.Contains(string(body), expected)
		})
	}
	voter.Kill()
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter)
	index := cluster.RequireCommit("put", "key", "lost", "--endpoints", voter.HTTP)
	cluster.RequireSuccess("get", "key", "--endpoints", replica.HTTP, "--min-index", index)
	voter.Kill()
	restoreImage()
	// A node that returns with fewer blocks would fetch the lost ones from the replica.
	replica.Kill()
	testcluster.StartNodes(t, voter)
	for range 50 {
		cluster.RequireCommit("put", "key", "current", "--endpoints", voter.HTTP)
	}
	replica.Command = append(replica.Command, "--serve-stale-on-start")
	testutil.RequireNoError(t, replica.Start())
	waitForBody("differs from the cluster's")
	cluster.RequireExit(7, "differs from the cluster's", "get", "key", "--endpoints", replica.HTTP, "--timeout", "1s")

	testcluster.WaitUntil(t, "the replica records the divergence", func() bool {
		_, err := os.Stat(filepath.Join(replica.DataDirectory, "diverged"))
		return err == nil
	})
	killNodes(cluster)
	replica.Command = append(replica.Command, "--max-staleness", "1ms") // It must not prevent the backup.
	testutil.RequireNoError(t, replica.Start())
	waitForBody("differs from the cluster's")

	backupCommand := []string{"backup", "--output", "site.backup", "--endpoints", replica.HTTP, "--retry-timeout", "1s"}
	cluster.RequireExit(7, "differs from the cluster's", backupCommand...)
	cluster.RequireExit(7, "differs from the cluster's", append(backupCommand, "--allow-stale", "--min-index", "1")...)
	cluster.RequireExit(0, "1 key at index "+index, append(backupCommand, "--allow-stale")...)

	replica.Kill()
	replica.Command = testcluster.ReplaceFlags(replica.Command, "--max-staleness", "0s")
	testutil.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	testcluster.StartNodes(t, voter, replica)
	cluster.RequireExit(0, "current", "get", "key", "--endpoints", replica.HTTP)
}

// The cluster's log stays shorter than the replica's, so no block ever contradicts that.
func TestReplicaFarAheadOfTheClusterHasDiverged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	voter.Kill()
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter)
	var index uint64
	for connection := cluster.NewClient(voter); index < 600; {
		var err error
		index, err = connection.Put(t.Context(), "key", []byte("lost"))
		testutil.RequireNoError(t, err)
	}
	cluster.RequireSuccess("wait", strconv.FormatUint(index, 10))
	voter.Kill()
	replica.Stop()
	restoreImage()
	testcluster.StartNodes(t, voter)
	current := cluster.RequireCommit("put", "key", "current", "--endpoints", voter.HTTP)
	testutil.RequireNoError(t, replica.Start())
	testcluster.WaitUntil(t, "a node reports the divergence", func() bool {
		result := cluster.RunCommand("get", "key", "--endpoints", replica.HTTP, "--min-index", current,
			"--retry-timeout", "100ms")
		if result.ExitCode == 0 {
			t.Fatalf("the replica answers index %s with %q", current, result.Stdout)
		}
		// Either one may find it first, and the replica cannot ask a voter that has stopped.
		return strings.Contains(result.Stderr, "differs from the cluster's") || hasIncompleteLog(t, voter)
	})
}

func hasIncompleteLog(t *testing.T, voter *devcluster.Node) bool {
	response, err := testutil.HTTPClient.Get("http://" + voter.HTTP + "/v1/status")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return strings.Contains(string(body), "but other nodes hold index")
}

func TestOnlyVoterStopsIfAReplicaHasPassedItsImage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter := cluster.Nodes[0]
	voter.Kill()
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter)
	var index uint64
	for connection := cluster.NewClient(voter); index < 300; {
		var err error
		index, err = connection.Put(t.Context(), "key", []byte("value"))
		testutil.RequireNoError(t, err)
	}
	cluster.RequireSuccess("wait", strconv.FormatUint(index, 10))
	voter.Kill()
	restoreImage()
	testutil.RequireNoError(t, voter.Start())
	testcluster.WaitUntil(t, "the voter stops voting", func() bool { return hasIncompleteLog(t, voter) })
	if result := cluster.RunCommand("put", "key", "forked", "--retry-timeout", "1s"); result.ExitCode == 0 {
		t.Errorf("the voter acknowledges writes: %s", result.Stdout)
	}
}
