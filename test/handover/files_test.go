//go:build linux

package handover_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestVoterServesOnWhateverHappensToItsFilesBeforeAReload(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	cluster := installed.startCluster(1, 0)
	voter := cluster.Nodes[0]
	bundle := getBundlePath(voter)
	requireWrite := func() { cluster.RequireCommit("put", "last", "value") }

	testutil.RequireNoError(t, os.Remove(filepath.Join(bundle, "witness.current.lock")))
	handOver(t, voter)
	requireWrite()

	testutil.RequireNoError(t, os.Mkdir(voter.DataDirectory+"-witness", 0o700))
	handOver(t, voter)
	requireWrite()

	// A volume that is mounted at store/ has this directory, which only root may enter.
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(voter.DataDirectory, "store", "lost+found"), 0o500))
	handOver(t, voter)

	genesisPath := filepath.Join(bundle, "genesis.json")
	testutil.RequireNoError(t, os.Rename(genesisPath, genesisPath+".moved"))
	requireFailedHandover(t, voter, "genesis.json")
	testutil.RequireNoError(t, os.Rename(genesisPath+".moved", genesisPath))

	if os.Geteuid() != 0 { // No mode stops root.
		store := filepath.Join(voter.DataDirectory, "store")
		testutil.RequireNoError(t, os.Chmod(store, 0o500))
		requireFailedHandover(t, voter, store)
		testutil.RequireNoError(t, os.Chmod(store, 0o700))
	}

	// The files vanish after the check, so the program that returns cannot read them either.
	installed.installFile(fmt.Sprintf(
		"#!/bin/sh\ncase \"$*\" in *--check) echo '%s'; exit;; esac\nrm '%s'/*.pem '%s'\nexec %s \"$@\"\n",
		handover.CheckOutput, bundle, genesisPath, testcluster.GetExecutable()))
	requireFailedHandover(t, voter, "ca.pem")
	requireWrite()
}
