package compat

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestWaitWithoutAProbeFailsWhileAContainerMountsTheReplacedFile(t *testing.T) {
	t.Parallel()
	cluster, output := testcluster.Start(t, 1, 0), filepath.Join(t.TempDir(), "my rules.map")
	renderer := cluster.StartCommand("", "render", "--prefix", "r/", "--format", "haproxy-map", "--output", output,
		"--allow-empty", "--reload", "true", "--trust-reload")
	defer renderer.Terminate()
	testcluster.WaitUntil(t, "the file is registered and written", func() bool {
		_, err := os.Stat(output) // The registration comes first.
		return err == nil &&
			strings.Contains(cluster.RunCommand("status", "--site", cluster.Nodes[0].Name).Stdout, "Rendered")
	})
	container := startHost(t, "unshare", "--user", "--map-root-user", "--net", "--mount")
	mountPoint := cluster.WriteFile("mounted.map", "")
	container.runScript("mount --bind '" + output + "' " + mountPoint)
	index := cluster.RequireCommit("put", "r/a", "deny")
	cluster.RequireExit(9, probeFailure, "wait", index, "--prefix", "r/")

	container.runScript("umount " + mountPoint + " && mount --bind '" + output + "' " + mountPoint)
	testcluster.WaitUntil(t, "the wait passes after a new mount", func() bool {
		return cluster.RunCommand("wait", index, "--prefix", "r/", "--timeout", "500ms").ExitCode == 0
	})
	container.runScript("grep -q deny " + mountPoint)
}
