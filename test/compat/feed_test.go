package compat

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// The feeds have the layouts in which Spamhaus and FireHOL publish theirs.
const (
	dropFeed = `; Spamhaus DROP List 2027/01/08
; Last-Modified: Fri, 08 Jan 2027 10:00:00 GMT
192.0.2.0/25 ; SBL256894
198.18.0.0/15 ; SBL434604
`
	netsetFeed = `#
# firehol_level1
#
# ipv4 hash:net ipset
#
# Entries         : 2 subnets, 257 unique IPs
#
198.51.100.0/24
203.0.113.7
`
)

// feedProxy is a real proxy whose blocklist is rendered from block/.
type feedProxy struct {
	format, config string
	// buildCommand returns the program's arguments, and the command that reloads it.
	buildCommand func(directory, configPath string) (arguments []string, reload string)
}

var feedProxies = map[string]feedProxy{
	"haproxy": {"haproxy-ip-map", incidentHAProxyConfig, func(directory, configPath string) ([]string, string) {
		socket := filepath.Join(directory, "master.sock")
		return []string{"-W", "-db", "-f", configPath, "-S", socket}, getExamplePath("haproxy/reload.sh") + " " + socket
	}},
	"nginx": {"nginx-geo", incidentNginxConfig, func(directory, configPath string) ([]string, string) {
		flags := []string{"-e", "stderr", "-p", directory, "-c", configPath}
		return flags, formatNginxReload(directory, flags)
	}},
}

func TestFeedReachesTheProxyAndARejectedReloadFailsWait(t *testing.T) {
	for program, proxy := range feedProxies {
		t.Run(program, func(t *testing.T) {
			requireProgram(t, program)
			requireProgram(t, "socat")
			t.Parallel()
			checkFeedProxy(t, program, proxy)
		})
	}
}

func checkFeedProxy(t *testing.T, program string, proxy feedProxy) {
	directory, err := os.MkdirTemp("", "edge") // A path under t.TempDir can be too long for a socket.
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	address := testcluster.FormatAddress(testcluster.ReservePorts(t))
	i := &incidentTest{Cluster: testcluster.Start(t, 1, 1), t: t, proxies: map[string]string{program: address}}
	output, configPath := filepath.Join(directory, "block.map"), filepath.Join(directory, "proxy.conf")
	writeConfig := func(listenAddress, suffix string) {
		config := fmt.Sprintf(proxy.config, listenAddress, output) + suffix
		testutil.RequireNoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	}
	apply := func(exitCode int, expectedText, feed string) {
		t.Helper()
		i.RequireExit(exitCode, expectedText, "apply", "--prefix", "block/", i.WriteFile("feed.txt", feed), "--wait")
	}
	writeConfig(address, "")
	testutil.RequireNoError(t, os.WriteFile(output, nil, 0o600))
	arguments, reload := proxy.buildCommand(directory, configPath)
	startProgram(t, nil, program, arguments...)
	i.waitForAnswers("192.0.2.1", "198.51.100.1", "allowed allowed")

	// The two commands.
	apply(0, "", dropFeed)
	startProgram(t, nil, testcluster.GetExecutable(), "render", i.createToken("edge", "--read", "block/"),
		"--endpoints", i.Nodes[1].HTTP, "--prefix", "block/", "--format", proxy.format, "--output", output,
		"--reload", reload, "--trust-reload", "--command-timeout", "5s")
	waitForBlock := func(blocked, allowed string) {
		t.Helper()
		testcluster.WaitUntil(t, fmt.Sprintf("%s blocks %s and allows %s", program, blocked, allowed), func() bool {
			answer, _ := i.fetchAnswer(program, blocked, allowed, true)
			return strings.HasSuffix(answer, " allowed") && answer != "allowed allowed"
		})
	}
	waitForBlock("192.0.2.127", "192.0.2.128")

	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer occupied.Close()
	for _, breakConfig := range []func(){
		func() { writeConfig(address, "unknown-keyword;\n") },
		func() { writeConfig(occupied.Addr().String(), "") }, // No check of the syntax finds this.
	} {
		breakConfig()
		apply(9, "its reload command fails", dropFeed+netsetFeed)
		waitForBlock("192.0.2.127", "203.0.113.7")
		writeConfig(address, "")
		testcluster.WaitUntil(t, "the repeated reload succeeds", func() bool {
			return i.RunCommand("status", "--stale").ExitCode == 0
		})
		waitForBlock("203.0.113.7", "203.0.113.8")
		apply(0, "", dropFeed)
		waitForBlock("198.19.255.255", "203.0.113.7")
	}
}
