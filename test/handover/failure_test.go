//go:build linux

package handover_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestOldProgramServesOnAfterABrokenBinaryOrConfiguration(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	cluster := installed.startCluster(1, 1)
	replica := cluster.Nodes[1]
	configPath := replica.Command[slices.Index(replica.Command, "--config")+1]
	original, err := os.ReadFile(configPath)
	testutil.RequireNoError(t, err)
	addSetting := func(line string) {
		testutil.RequireNoError(t, os.WriteFile(configPath, append(slices.Clip(original), line+"\n"...), 0o600))
	}
	// installScript installs a program that passes the check, and whose start runs command.
	installScript := func(command string) {
		installed.installFile(fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *--check) echo '%s'; exit;; esac\n%s\n",
			handover.CheckOutput, command))
	}
	clients := startLoad(t, readPause, listReaders(t, replica))

	for _, step := range []struct {
		prepare       func()
		expectedAlarm string
	}{
		{func() { installed.installFile("\x7fELF, but truncated") }, "exec format error"},
		{func() { installed.installFile("#!/bin/sh\nexit 0\n") }, "expected the output"},
		{func() { installScript("exec " + testcluster.GetExecutable() + ` "$@" --mistake`) }, "unknown flag --mistake"},
		{func() { // The binary disappears between its check and its start.
			installed.installFile(fmt.Sprintf("#!/bin/sh\nrm \"$0\"; echo '%s'\n", handover.CheckOutput))
		}, "no such file or directory"},
		{func() { installed.installBinary(); addSetting("max-stalenes: 5s") }, "unknown key"},
		{func() { addSetting("tls-cert: missing.crt\ntls-key: missing.key") }, "missing.crt"},
		// No check can find this one. The old program must then ignore the file.
		{func() { addSetting("metrics: " + cluster.Nodes[0].HTTP) }, "address already in use"},
	} {
		step.prepare()
		requireFailedHandover(t, replica, step.expectedAlarm)
		if _, err := os.Stat(installed.path); err == nil && installed.isRunBy(replica) {
			t.Fatalf("the replica runs the new program after %q", step.expectedAlarm)
		}
		clients.waitForProgress()
	}
	if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", replica.PID)); string(name) != "epilog\n" {
		t.Errorf("the process is named %q", name)
	}

	metricsAddress := testcluster.FormatAddress(testcluster.ReservePorts(t))
	addSetting("metrics: " + metricsAddress)
	if handOver(t, replica); !installed.isRunBy(replica) {
		t.Error("the replica does not run the repaired program")
	}
	testutil.RequireNoError(t, connectRaw(t, "tcp", metricsAddress).exchangeHTTP(
		"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n", 1, "epilog_"))
	// The counts have passed through every program, whether the check or the start has failed.
	_, metrics := fetchPage(replica, "/metrics")
	for _, expected := range []string{
		`epilog_handovers_total{result="failed"} 7` + "\n", `epilog_handovers_total{result="succeeded"} 1` + "\n",
	} {
		if !strings.Contains(metrics, expected) {
			t.Errorf("the metrics lack %q", expected)
		}
	}
	var pauseSeconds float64
	_, sample, _ := strings.Cut(metrics, "\nepilog_handover_pause_seconds ")
	if _, err := fmt.Sscan(sample, &pauseSeconds); err != nil || pauseSeconds <= 0 ||
		pauseSeconds > testcluster.Timeout.Seconds() {
		t.Errorf("the pause is %g s (%v), expected a part of the handover's duration", pauseSeconds, err)
	}
	clients.waitForProgress()
	clients.stop()
	cluster.RequireCommit("put", "last", "value", "--wait")
}

func TestHandoverRefusesAnotherDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := newInstallation(t).startCluster(1, 0)
	node := cluster.NewFollower("server", cluster.AdminToken, cluster.Nodes[0].HTTP)
	index := slices.Index(node.Command, "--data-dir")
	configPath := cluster.WriteFile("follower.yaml", "data-dir: "+node.DataDirectory)
	node.Command[index], node.Command[index+1] = "--config", configPath
	testcluster.StartNodes(t, node)
	cluster.WriteFile("follower.yaml", "data-dir: "+node.DataDirectory+"-mistake")
	requireFailedHandover(t, node, "needs a restart")
	if code, body := fetchPage(node, "/v1/kv/"+probeKey); code != http.StatusOK {
		t.Errorf("a read gets %d %s", code, body)
	}
}

func TestActivatedSocketsServeAndOutlastAHandover(t *testing.T) {
	t.Parallel()
	cluster := newInstallation(t).startCluster(1, 0)
	node := cluster.NewFollower("server", cluster.AdminToken, cluster.Nodes[0].HTTP)
	// The node finds the first socket by its address, and the second by its name.
	arguments := testcluster.ReplaceFlags(node.Command, "--resp", "")
	process := exec.Command("sh", append([]string{"-c", `LISTEN_PID=$$ exec "$0" "$@"`}, arguments...)...)
	process.Env = append(os.Environ(), "LISTEN_FDS=2", "LISTEN_FDNAMES=epilog.socket:resp")
	for _, address := range []string{node.HTTP, node.RESP} {
		socket, err := net.Listen("tcp", address)
		testutil.RequireNoError(t, err)
		file, err := socket.(*net.TCPListener).File()
		testutil.RequireNoError(t, err)
		defer file.Close()
		socket.Close()
		process.ExtraFiles = append(process.ExtraFiles, file)
	}
	early := connectRaw(t, "tcp", node.HTTP)
	logPath := filepath.Join(t.TempDir(), "log")
	log, err := os.Create(logPath)
	testutil.RequireNoError(t, err)
	defer log.Close()
	process.Stderr = log
	testutil.RequireNoError(t, process.Start())
	defer func() {
		_ = process.Process.Kill() // It fails only after the exit.
		_ = process.Wait()         // That is the result of the signal.
	}()
	testutil.RequireNoError(t, early.exchangeHTTP("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", 1, ""))
	testcluster.WaitUntil(t, "the follower is ready", func() bool { return getStatus(t, node).Ready })

	clients := startLoad(t, readPause, listReaders(t, node))
	node.PID = process.Process.Pid
	handOver(t, node)
	clients.waitForProgress()
	clients.stop()
	if content, _ := os.ReadFile(logPath); strings.Contains(string(content), "level=ERROR") {
		t.Errorf("the log has an error:\n%s", content)
	}
}
