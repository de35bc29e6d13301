//go:build linux

// Package handover_test upgrades real processes with SIGHUP while clients use them.
package handover_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// installation is the path from which the nodes of a test run, as a package manager would maintain it.
type installation struct {
	t    testing.TB
	path string
}

func newInstallation(t testing.TB) *installation {
	installed := &installation{t: t, path: filepath.Join(t.TempDir(), "epilog")}
	installed.installBinary()
	return installed
}

// startCluster returns a cluster that has probeKey, and whose nodes run from the installation.
func (i *installation) startCluster(voterCount, replicaCount int) *testcluster.Cluster {
	cluster := testcluster.Start(i.t, voterCount, replicaCount, func(options *devcluster.Options) {
		options.Executable = i.path
	})
	cluster.RequireCommit("put", probeKey, probeValue, "--wait")
	return cluster
}

func (i *installation) startFollower(
	cluster *testcluster.Cluster, upstream *devcluster.Node, flags ...string,
) *devcluster.Node {
	node := cluster.NewFollower("server", cluster.AdminToken, upstream.HTTP)
	node.Command = append(node.Command, flags...)
	node.Command[0] = i.path
	testcluster.StartNodes(i.t, node)
	return node
}

// installBinary replaces the file with a new copy of the binary, so the running one is deleted.
func (i *installation) installBinary() {
	content, err := os.ReadFile(testcluster.GetExecutable())
	testutil.RequireNoError(i.t, err)
	i.installFile(string(content))
}

func (i *installation) installFile(content string) {
	i.t.Helper()
	// A child that another test forks meanwhile would hold the file open for writing, and execve would refuse it.
	syscall.ForkLock.RLock()
	err := os.WriteFile(i.path+".new", []byte(content), 0o755)
	syscall.ForkLock.RUnlock()
	testutil.RequireNoError(i.t, err)
	testutil.RequireNoError(i.t, os.Rename(i.path+".new", i.path))
}

// isRunBy reports whether node runs the file that is installed now.
func (i *installation) isRunBy(node *devcluster.Node) bool {
	running, err := os.Stat(fmt.Sprintf("/proc/%d/exe", node.PID))
	testutil.RequireNoError(i.t, err)
	installed, err := os.Stat(i.path)
	testutil.RequireNoError(i.t, err)
	return os.SameFile(running, installed)
}

// fetchPage sends an anonymous request, without the client's retries. The status is 0 if node does not answer.
func fetchPage(node *devcluster.Node, path string) (status int, body string) {
	response, err := testutil.HTTPClient.Get("http://" + node.HTTP + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body) // A truncated body fails the caller's check.
	return response.StatusCode, string(content)
}

func getStatus(t testing.TB, node *devcluster.Node) (status client.Status) {
	t.Helper()
	code, body := fetchPage(node, "/v1/status")
	if code != http.StatusOK {
		t.Fatalf("the status of %s fails with %d %s", node.Name, code, body)
	}
	testutil.RequireNoError(t, json.Unmarshal([]byte(body), &status))
	return status
}

// handOver returns the first status of the next program.
func handOver(t testing.TB, node *devcluster.Node) (status client.Status) {
	t.Helper()
	startedAt := getStatus(t, node).StartedAt
	testutil.RequireNoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
	testcluster.WaitUntil(t, node.Name+" has handed over", func() bool {
		status = getStatus(t, node)
		return !status.StartedAt.Equal(startedAt)
	})
	if !status.Ready {
		t.Errorf("%s is not ready after the handover: %s", node.Name, status.NotReadyReason)
	}
	// A voter has one until it has heard from a majority, as after any start.
	testcluster.WaitUntil(t, node.Name+" has no alarm", func() bool { return len(getStatus(t, node).Alarms) == 0 })
	return status
}

// requireFailedHandover waits for an alarm that contains expected.
func requireFailedHandover(t *testing.T, node *devcluster.Node, expected string) {
	t.Helper()
	node.Signal(syscall.SIGHUP)
	testcluster.WaitUntil(t, fmt.Sprintf("%s has an alarm with %q", node.Name, expected), func() bool {
		alarms := strings.Join(getStatus(t, node).Alarms, "\n")
		return strings.Contains(alarms, "the last handover has failed") && strings.Contains(alarms, expected)
	})
}
