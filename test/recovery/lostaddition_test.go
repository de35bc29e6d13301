package recovery_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// The new history has no record of the added voter's name.
func TestVoterWhoseAdditionIsLostRevokesItself(t *testing.T) {
	t.Parallel()
	for _, recovery := range []string{"restore", "vouch"} {
		t.Run(recovery, func(t *testing.T) {
			t.Parallel()
			const name = "added"
			cluster := testcluster.Start(t, 1, 0)
			kept, deployment := cluster.Nodes[0], devcluster.BuildDeploymentPath(cluster.Directory)
			cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+kept.HTTP, "EPILOG_DIR="+deployment)
			cluster.RequireSuccess("token", "create", "leaked", "--admin")
			index := cluster.RequireCommit("put", "key", "before")
			cluster.RequireSuccess("backup", "--output", "state.backup", "--min-index", index)
			kept.Stop()
			restoreImage := takeImage(t, kept.DataDirectory)
			testcluster.StartNodes(t, kept)
			address, dataDirectory := testcluster.FormatAddress(testcluster.ReservePorts(t)), t.TempDir()
			cluster.RequireSuccess("member", "add", name, "--address", address)
			configPath := filepath.Join(bundle.BuildPath(deployment, name), filepath.Base(getConfigPath(kept)))
			command := []string{"voter", "--config", configPath, "--data-dir", dataDirectory, "--http", address}
			added := cluster.StartCommand("", command...)
			cluster.RequireSuccess("token", "revoke", "leaked", "--retry-timeout", "1m")
			cluster.RequireSuccess("get", "key", "--endpoints", address, "--retry-timeout", "1m",
				"--min-index", cluster.RequireCommit("put", "key", "lost", "--retry-timeout", "1m"))
			kept.Kill()
			added.Terminate()
			if recovery == "vouch" {
				restoreImage()
				vouchFor(cluster, kept)
			} else {
				cluster.RequireSuccess("restore", "plan", "state.backup", "--output", "plan.json", "--trust-backup")
				cluster.RequireSuccess("restore", "state.backup", "--plan", "plan.json", "--overwrite", "--yes",
					"--config", getConfigPath(kept), "--data-dir", kept.DataDirectory)
			}
			testcluster.StartNodes(t, kept)
			cluster.RequireCommit("put", "key", "after", "--retry-timeout", "1m")
			cluster.StartCommand("", command...)
			connection := cluster.NewClient(kept)
			testcluster.WaitUntil(t, "the added voter is revoked", func() bool {
				revocations, _ := connection.ListRevocations(t.Context())
				return slices.ContainsFunc(revocations, func(r client.Revocation) bool { return r.Name == name })
			})
			if saved, err := filepath.Glob(filepath.Join(dataDirectory, "lost-writes-*.backup")); len(saved) != 1 {
				t.Errorf("saved states = %v (error %v), expected one", saved, err)
			}
			if recovery == "vouch" { // The restore has kept every credential on purpose.
				testcluster.WaitUntil(t, "the revocation that only the added voter held is repeated", func() bool {
					return !strings.Contains(cluster.RunCommand("token", "list").Stdout, "leaked")
				})
			}
		})
	}
}
