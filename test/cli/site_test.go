package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestRepeatedSiteAddKeepsEditedLabels(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	directory := devcluster.BuildDeploymentPath(cluster.Directory)
	address := testcluster.FormatAddress(testcluster.ReservePorts(t))
	addSite := []string{"site", "add", "fra-1", "--dir", directory, "--address", address}
	cluster.RequireSuccess(append(addSite, "--region", "east")...)
	path := filepath.Join(bundle.BuildPath(directory, "fra-1"), bundle.ConfigFile)
	testutil.RequireNoError(t,
		os.WriteFile(path, []byte("address: "+address+"\nregion: europe\nfailure-domain: rack-7\n"), 0o600))
	requireLabels := func(expected string) {
		t.Helper()
		config, err := bundle.LoadConfig(path)
		testutil.RequireNoError(t, err)
		requireEqual(t, "labels", config.Region+" "+config.FailureDomain, expected)
	}
	cluster.RequireExit(0, "1 unchanged", addSite...)
	requireLabels("europe rack-7")
	cluster.RequireExit(0, "1 updated", append(addSite, "--region", "east")...)
	requireLabels("east rack-7")
}
