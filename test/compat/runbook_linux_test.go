package compat

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// siteNode is a node with a copy of its bundle, as on a host of its own.
type siteNode struct {
	name, role, address, httpAddress string
	host                             *host
	process                          *exec.Cmd
}

// troubledFleet is three voters and four sites: "plain", "dead", "cut-off", and "nat",
// which is behind a router that masquerades it and lets nothing pass to or from "plain".
type troubledFleet struct {
	t                *testing.T
	shell            *testcluster.Shell
	core, cutOffHost *host
	nodes            []*siteNode
}

// newFleet returns a fleet without nodes, whose core host routes between all others.
func newFleet(t *testing.T) *troubledFleet {
	for _, name := range []string{"unshare", "nsenter", "ip", "nft"} {
		requireProgram(t, name)
	}
	f := &troubledFleet{t: t, shell: testcluster.NewShell(t)}
	f.core = startHost(t, "unshare", "--map-root-user", "--net", "--mount")
	f.core.runScript("echo 1 > /proc/sys/net/ipv4/ip_forward")
	return f
}

// addHost returns a host with the address subnet.2, whose gateway is parent.
func (f *troubledFleet) addHost(parent *host, link, subnet string) *host {
	child := startHost(f.t, f.core.buildCommand("unshare", "--net", "--mount").Args...)
	parent.runScript(fmt.Sprintf("ip link add %[1]s type veth peer name eth0 netns %[2]s; "+
		"ip address add %[3]s.1/24 dev %[1]s; ip link set %[1]s up", link, child.processID, subnet))
	child.runScript(fmt.Sprintf(
		"ip address add %[1]s.2/24 dev eth0; ip link set eth0 up; ip route add default via %[1]s.1", subnet))
	return child
}

// addNATHost returns a host with the address 192.168.0.2, behind a router of its own that drops port 7430.
func (f *troubledFleet) addNATHost(link, publicSubnet string) *host {
	router := f.addHost(f.core, link, publicSubnet)
	router.runScript(`echo 1 > /proc/sys/net/ipv4/ip_forward; nft 'add table ip site
		add chain ip site out { type nat hook postrouting priority 100; }
		add rule ip site out oif eth0 masquerade random
		add chain ip site pass { type filter hook forward priority 0; }; add rule ip site pass udp dport 7430 drop'`)
	return f.addHost(router, "private", "192.168.0")
}

func startTroubledFleet(t *testing.T) *troubledFleet {
	f := newFleet(t)
	natHost := f.addNATHost("router", "10.0.0")
	f.cutOffHost = f.addHost(f.core, "remote", "10.0.1")
	for i, name := range []string{"voter-1", "voter-2", "voter-3", "plain", "dead"} {
		f.nodes = append(f.nodes, &siteNode{
			name: name, address: fmt.Sprint("10.0.0.1:", 7400+10*i), httpAddress: fmt.Sprint("127.0.0.1:", 7100+i),
			host: f.core,
		})
	}
	f.nodes = append(f.nodes,
		&siteNode{name: "cut-off", address: "10.0.1.2:7400", httpAddress: "127.0.0.1:7100", host: f.cutOffHost},
		&siteNode{name: "nat", address: "10.0.0.2:7400", httpAddress: "127.0.0.1:7100", host: natHost})
	f.startNodes()
	return f
}

func (f *troubledFleet) startNodes() {
	lists := map[string]string{}
	for _, node := range f.nodes {
		node.role = "replica"
		if strings.HasPrefix(node.name, "voter") {
			node.role = "voter"
		}
		lists[node.role] += "\n" + node.name + "," + node.address
	}
	f.shell.RequireSuccess("init", "--dir", "deployment",
		"--voters", f.shell.WriteFile("voters.csv", "name,address"+lists["voter"]),
		"--sites", f.shell.WriteFile("sites.csv", "name,address"+lists["replica"]))
	for _, node := range f.nodes {
		f.copyBundle(node, "*")
		if node.role == "voter" {
			f.shell.RequireSuccess("member", "found", "--config", node.name+"/epilog.yaml", "--data-dir",
				node.name+"-data")
		}
		f.startNode(node)
	}
}

func (f *troubledFleet) buildCommand(on *host, arguments ...string) *exec.Cmd {
	return on.buildCommand(append([]string{"env", "--chdir", f.shell.WorkingDirectory}, arguments...)...)
}

func (f *troubledFleet) copyBundle(node *siteNode, pattern string) {
	f.core.runScript(fmt.Sprintf("cd %s; install -D -m 0600 -t %[2]s deployment/nodes/%[2]s/%s",
		f.shell.WorkingDirectory, node.name, pattern))
}

func (f *troubledFleet) startNode(node *siteNode) {
	process := f.buildCommand(node.host, testcluster.GetExecutable(), node.role, "--http", node.httpAddress,
		"--config", node.name+"/epilog.yaml", "--data-dir", node.name+"-data")
	logFile, err := os.Create(filepath.Join(f.shell.WorkingDirectory, node.name+".log"))
	testutil.RequireNoError(f.t, err)
	defer logFile.Close()
	process.Stderr, process.SysProcAttr = logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(f.t, process.Start())
	node.process = process
	f.t.Cleanup(func() {
		if _ = process.Wait(); f.t.Failed() && node.process == process { // The end of the test has killed it.
			f.t.Logf("log of %s:\n%s", node.name, f.shell.ReadFile(node.name+".log"))
		}
	})
}

func (f *troubledFleet) stopNode(node *siteNode) {
	testutil.RequireNoError(f.t, node.process.Process.Signal(syscall.SIGTERM))
	testutil.RequireNoError(f.t, node.process.Wait())
}

// runEpilog runs a command against node alone.
func (f *troubledFleet) runEpilog(node *siteNode, arguments string) (output string, hasSucceeded bool) {
	command := f.buildCommand(node.host, append([]string{testcluster.GetExecutable()}, strings.Fields(arguments)...)...)
	command.Env = append(command.Env, "EPILOG_ENDPOINTS="+node.httpAddress, "EPILOG_DIR=deployment",
		"EPILOG_TOKEN_FILE=deployment/admin-token")
	start := time.Now()
	text, err := command.CombinedOutput()
	f.t.Logf("%s$ epilog %s (%d ms, error %v)\n%s", node.name, arguments, time.Since(start).Milliseconds(), err, text)
	return string(text), err == nil
}

func (f *troubledFleet) requireOutput(node *siteNode, arguments string, isSuccessExpected bool, expected ...string) {
	f.t.Helper()
	output, hasSucceeded := f.runEpilog(node, arguments)
	for _, text := range append(expected, "") {
		if hasSucceeded != isSuccessExpected || !strings.Contains(output, text) {
			f.t.Fatalf("epilog %s: success is %t, expected %t and the text %q", arguments, hasSucceeded,
				isSuccessExpected, text)
		}
	}
}

func (f *troubledFleet) waitForSuccess(node *siteNode, arguments string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, arguments+" succeeds", func() bool {
		_, hasSucceeded := f.runEpilog(node, arguments)
		return hasSucceeded
	})
}

// TestRunbooksWithSitesDownAndBehindNAT follows docs/operations.md. It asks the site
// that can reach the one behind NAT only through a voter.
func TestRunbooksWithSitesDownAndBehindNAT(t *testing.T) {
	t.Parallel()
	f := startTroubledFleet(t)
	plain, dead, cutOff, nat := f.nodes[3], f.nodes[4], f.nodes[5], f.nodes[6]
	reachable := []*siteNode{nat, plain, f.nodes[2], f.nodes[1], f.nodes[0]}
	f.waitForSuccess(plain, "status --stale")
	f.stopNode(dead)
	f.core.runScript("ip link set remote down")
	f.requireOutput(cutOff, "status", true, "cut-off is cut off", "Writes are unavailable")
	for _, node := range reachable {
		f.requireOutput(node, "status --stale --site dead,cut-off", false, "not current: cut-off, dead",
			"Writes are available")
	}

	f.shell.WriteFile("routes.yaml", "api: pool-a")
	f.requireOutput(plain, "apply --prefix routes/ routes.yaml --wait --min-percent 70", true, "5 of 7 nodes")
	for _, node := range []*siteNode{dead, cutOff} {
		f.requireOutput(plain, "site maintenance "+node.name+" on", true)
	}
	f.shell.WriteFile("routes.yaml", "api: pool-b")
	f.requireOutput(plain, "apply --prefix routes/ routes.yaml --wait", true, "all 5 nodes")

	for _, node := range reachable {
		f.stopNode(node)
		f.startNode(node)
		f.waitForSuccess(plain, "status --stale")
	}

	for _, stage := range []string{"prepare", "activate", "finish"} {
		f.requireOutput(plain, "cert rotate-ca "+stage, true)
		f.requireOutput(plain, "cert check", false)
		for _, node := range reachable {
			f.copyBundle(node, "*.pem")
		}
		f.waitForSuccess(plain, "cert check")
	}
	f.shell.WriteFile("routes.yaml", "api: pool-c")
	f.requireOutput(plain, "apply --prefix routes/ routes.yaml --wait", true, "all 5 nodes")
	f.requireOutput(plain, "verify", true, "all 5 nodes are equal")
	log := f.shell.ReadFile("cut-off.log")
	if count := strings.Count(log, "no peer is reachable"); count != 1 {
		t.Errorf("the site that is cut off logged that %d times, expected once:\n%s", count, log)
	}

	f.core.runScript("ip link set remote up")
	f.copyBundle(cutOff, "*.pem")
	f.copyBundle(dead, "*.pem")
	f.startNode(dead)
	for _, node := range []*siteNode{dead, cutOff} {
		f.waitForSuccess(plain, "status --stale --site "+node.name)
		f.requireOutput(plain, "site maintenance "+node.name+" off", true)
	}
	f.requireOutput(plain, "verify", true, "all 7 nodes are equal")
}

func TestSitesBehindSeparateNATsShareAPrivateAddress(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.nodes = []*siteNode{{name: "voter-1", address: "10.0.0.1:7400", httpAddress: "127.0.0.1:7100", host: f.core}}
	for i := range 3 {
		name := fmt.Sprint("shop-", i)
		f.nodes = append(f.nodes, &siteNode{
			name: name, address: "192.168.0.2:7400", httpAddress: "127.0.0.1:7100",
			host: f.addNATHost(name, fmt.Sprint("10.0.", i)),
		})
	}
	f.startNodes()
	for _, node := range f.nodes {
		f.waitForSuccess(node, "status --stale")
		f.shell.WriteFile("routes.yaml", "api: "+node.name)
		f.requireOutput(node, "apply --prefix routes/ routes.yaml --wait", true, "all 4 nodes")
	}
	f.requireOutput(f.nodes[1], "verify", true)
	// A call to the shared address reaches the caller itself, which must not pass for the stopped site.
	f.stopNode(f.nodes[2])
	f.requireOutput(f.nodes[1], "status --stale", false, "not current: shop-1", "no response for about")
	f.requireOutput(f.nodes[0], "put other value", true)
	f.startNode(f.nodes[2])
	f.waitForSuccess(f.nodes[1], "status --stale")
	f.requireOutput(f.nodes[2], "get routes/api", true, "shop-2")
	f.requireOutput(f.nodes[0], "site add shop-3 --address 192.168.0.2:7400", true)
	f.requireOutput(f.nodes[0], "site add shop-4 --address 10.0.0.1:7400", false, "both use address")
	// A busy host causes the first warning. The second is true of a private address whose site is slow to start.
	allowedWarnings := regexp.MustCompile(`a write to the Raft log was slow|some peers cannot be sent to`)
	for _, node := range f.nodes {
		for line := range strings.Lines(f.shell.ReadFile(node.name + ".log")) {
			if strings.Contains(line, "level=WARN") && !allowedWarnings.MatchString(line) {
				t.Errorf("%s has logged the warning %s", node.name, line)
			}
		}
	}
}
