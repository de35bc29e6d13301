//go:build linux

package handover_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func getBundlePath(node *devcluster.Node) string {
	return filepath.Dir(node.Command[slices.Index(node.Command, "--config")+1])
}

func TestHandoverRefusesAProgramThatCannotReplayTheFirstBlock(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	cluster := testcluster.Start(t, 1, 0, func(options *devcluster.Options) {
		options.Executable = installed.path
		options.AdjustCommand = func(node *devcluster.Node) []string { // The genesis becomes that of `epilog init`.
			script := `sed -i 's/\("short_indexes": *\)true/\1false/' "$0/genesis.json" && exec "$@"`
			return append([]string{"/bin/sh", "-c", script, getBundlePath(node)}, node.Command...)
		}
	})
	cluster.RequireCommit("put", probeKey, probeValue)
	handOver(t, cluster.Nodes[0])
	installed.installFile(fmt.Sprintf("#!/bin/sh\necho '%s'\n", handover.CheckOutput)) // As 40c47cac answers.
	requireFailedHandover(t, cluster.Nodes[0], "cannot replay this cluster's first block")
	cluster.RequireCommit("put", "last", "value")
}

func TestHandoverRefusesAMissingWitnessDirectory(t *testing.T) {
	t.Parallel()
	cluster := newInstallation(t).startCluster(3, 0)
	voter := cluster.Nodes[0]
	// With a leader, the voter would create the directory again at its next write.
	for _, other := range cluster.Nodes[1:] {
		other.Kill()
	}
	testcluster.WaitUntil(t, "the voter has no leader", func() bool { return getStatus(t, voter).Leader == "" })
	// A leader that steps down writes its witness once more, so the first rename may not last.
	testcluster.WaitUntil(t, "the voter refuses the handover", func() bool {
		time.Sleep(500 * time.Millisecond)
		alarms := strings.Join(getStatus(t, voter).Alarms, "\n")
		if err := os.Rename(getBundlePath(voter), filepath.Join(t.TempDir(), "bundle")); !os.IsNotExist(err) {
			testutil.RequireNoError(t, err)
		}
		voter.Signal(syscall.SIGHUP)
		return strings.Contains(alarms, "without the witness directory")
	})
}
