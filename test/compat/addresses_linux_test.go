package compat

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// host is a network and a mount namespace, with an interface eth0 and its own /etc/hosts.
type host struct {
	t                  *testing.T
	processID          string
	hostsPath, logPath string
}

// startHost runs command, which must create the namespaces and then run its arguments.
func startHost(t *testing.T, command ...string) *host {
	directory := t.TempDir()
	h := &host{t: t, hostsPath: filepath.Join(directory, "hosts"), logPath: filepath.Join(directory, "log")}
	h.setHosts("")
	holder := exec.CommandContext(t.Context(), command[0], append(command[1:], "sh", "-ec",
		`mount --bind "$0" /etc/hosts; ip link set lo up; echo ready; exec sleep 600`, h.hostsPath)...)
	output, err := holder.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() })
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Skipf("this user cannot create namespaces with %q", command)
	}
	h.processID = strconv.Itoa(holder.Process.Pid)
	return h
}

func (h *host) setHosts(content string) {
	testutil.RequireNoError(h.t, os.WriteFile(h.hostsPath, []byte(content), 0o644))
}

func (h *host) buildCommand(arguments ...string) *exec.Cmd {
	namespaces := []string{"--target", h.processID, "--user", "--net", "--mount", "--preserve-credentials"}
	command := exec.CommandContext(h.t.Context(), "nsenter", append(namespaces, arguments...)...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + filepath.Dir(h.logPath)}
	return command
}

func (h *host) runScript(script string) {
	h.t.Helper()
	if output, err := h.buildCommand("sh", "-ec", script).CombinedOutput(); err != nil {
		h.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

func (h *host) readLog() string {
	content, _ := os.ReadFile(h.logPath) // It is missing until the node starts.
	return string(content)
}

func (h *host) waitForLog(text string) {
	h.t.Helper()
	testcluster.WaitUntil(h.t, "the log has "+text, func() bool { return strings.Contains(h.readLog(), text) })
}

// hostPair is a voter's host and a site's host on one link.
type hostPair struct {
	t           *testing.T
	voter, site *host
	deployment  string
}

func startHostPair(t *testing.T, voterIPs, siteIPs string) *hostPair {
	t.Parallel()
	for _, name := range []string{"unshare", "nsenter", "ip"} {
		requireProgram(t, name)
	}
	p := &hostPair{t: t, deployment: filepath.Join(t.TempDir(), "deployment")}
	p.voter = startHost(t, "unshare", "--map-root-user", "--net", "--mount")
	p.site = startHost(t, p.voter.buildCommand("unshare", "--net", "--mount").Args...)
	p.voter.runScript("ip link add eth0 type veth peer name eth0 netns " + p.site.processID)
	for h, addresses := range map[*host]string{p.voter: voterIPs, p.site: siteIPs} {
		h.runScript("ip link set eth0 up; for a in " + addresses + "; do ip address add $a dev eth0 nodad 2>&1; done")
	}
	return p
}

func (p *hostPair) startNodes(voterAddress, siteAddress string) {
	shell := testcluster.NewShell(p.t)
	shell.RequireSuccess("init", "--dir", p.deployment,
		"--voters", shell.WriteFile("voters.csv", "name,address\nvoter,"+voterAddress),
		"--sites", shell.WriteFile("sites.csv", "name,address\nreplica,"+siteAddress))
	for role, h := range map[string]*host{"voter": p.voter, "replica": p.site} {
		flags := []string{
			"--data-dir", p.t.TempDir(), "--config", filepath.Join(p.deployment, "nodes", role, "epilog.yaml"),
		}
		if role == "voter" {
			shell.RequireSuccess(append([]string{"member", "found"}, flags...)...)
		}
		node := h.buildCommand(append([]string{testcluster.GetExecutable(), role}, flags...)...)
		logFile, err := os.Create(h.logPath)
		testutil.RequireNoError(p.t, err)
		node.Stderr, node.SysProcAttr = logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		testutil.RequireNoError(p.t, node.Start())
		p.t.Cleanup(func() {
			_ = node.Wait() // The end of the test has killed it.
			logFile.Close()
			if p.t.Failed() {
				p.t.Logf("log of the %s:\n%s", role, h.readLog())
			}
		})
	}
}

// requireJoined writes through the site, and has each node confirm that the other is current.
func (p *hostPair) requireJoined() {
	p.t.Helper()
	runEpilog := func(h *host, arguments string) bool {
		script := fmt.Sprintf("%s %s --endpoints 127.0.0.1:7100 --retry-timeout 1s --token-file %s/admin-token",
			testcluster.GetExecutable(), arguments, p.deployment)
		return h.buildCommand("sh", "-c", script).Run() == nil
	}
	testcluster.WaitUntil(p.t, "the site has joined", func() bool {
		return runEpilog(p.site, "put key value") && runEpilog(p.site, "status --stale") &&
			runEpilog(p.voter, "status --stale")
	})
}

func TestNodesJoinWhenTheirOwnNameIsLoopback(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24", "10.0.0.2/24")
	p.voter.setHosts("127.0.1.1 voter.test\n10.0.0.2 site.test\n")
	p.site.setHosts("10.0.0.1 voter.test\n127.0.1.1 site.test\n")
	p.startNodes("voter.test:7400", "site.test:7400")
	p.requireJoined()
	p.site.waitForLog("advertised=10.0.0.2:7400")
}

func TestIPv6SiteJoinsIPv4Voters(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24", "10.0.0.2/24 fd00::2/64")
	p.startNodes("10.0.0.1:7400", "[fd00::2]:7400")
	p.requireJoined()
}

func TestIPv6OnlySiteUsesTheVotersIPv6Record(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24 fd00::1/64", "fd00::2/64")
	for _, h := range []*host{p.voter, p.site} {
		h.setHosts("10.0.0.1 voter.test\nfd00::1 voter.test\n")
	}
	p.startNodes("voter.test:7400", "[fd00::2]:7400")
	p.requireJoined()
}

func TestSiteWithoutAPathSaysWhyOnce(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24", "fd00::2/64")
	p.startNodes("10.0.0.1:7400", "[fd00::2]:7400")
	p.site.waitForLog("network is unreachable; check that this host has an IPv4 route there")
	p.site.runScript("ip address add 10.0.0.2/24 dev eth0")
	p.requireJoined()
	p.site.waitForLog("peers are reachable again")
	if count := strings.Count(p.site.readLog(), "level=WARN"); count != 1 {
		t.Errorf("the site logged %d warnings, expected 1", count)
	}
}

func TestSiteBehindNATJoinsWithNonlocalBind(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24", "10.0.0.2/24")
	p.site.runScript("echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind")
	p.startNodes("10.0.0.1:7400", "192.0.2.7:7400")
	p.requireJoined()
}

func TestSiteKeepsItsSecondaryAddress(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24", "10.0.0.2/24 10.0.0.3/24")
	p.startNodes("10.0.0.1:7400", "10.0.0.3:7400")
	p.requireJoined()
	p.site.waitForLog(`"listening for peers" address=10.0.0.3:7400`)
}

func TestSiteFollowsItsChangedAddress(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24", "10.0.0.2/24")
	p.startNodes("10.0.0.1:7400", "10.0.0.2:7400")
	p.requireJoined()
	p.site.runScript("ip address flush dev eth0; ip address add 10.0.0.9/24 dev eth0")
	p.requireJoined()
}

func TestVoterFollowsItsChangedAddressAndRecord(t *testing.T) {
	p := startHostPair(t, "10.0.0.1/24", "10.0.0.2/24")
	setRecord := func(address string) {
		p.voter.setHosts(address + " voter.test\n")
		p.site.setHosts(address + " voter.test\n")
	}
	setRecord("10.0.0.1")
	p.startNodes("voter.test:7400", "10.0.0.2:7400")
	p.requireJoined()
	p.voter.runScript("ip address flush dev eth0; ip address add 10.0.0.19/24 dev eth0")
	setRecord("10.0.0.19")
	p.requireJoined()
	p.voter.waitForLog(`"listening for peers" address=10.0.0.19:7400`)
}
