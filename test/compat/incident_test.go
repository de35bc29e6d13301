package compat

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

const (
	listedCount, attackCount, attackBatchSize = 2000, 50_000, 500
	// Every version of the blocklist has exactly one of the two marker addresses.
	evenMarker, oddMarker = "198.51.100.2", "198.51.100.1"
	customerAddress       = "203.0.113.80"
	liftedAddress         = "192.0.2.99"
)

// Both programs answer with the values of the addresses in the headers First and Second.
const (
	incidentHAProxyConfig = `defaults
    mode http
    timeout connect 5s
    timeout client 30s
    timeout server 30s
frontend edge
    bind %[1]s
    http-request set-var(txn.first) req.hdr(first),map_ip(%[2]s,allowed)
    http-request set-var(txn.second) req.hdr(second),map_ip(%[2]s,allowed)
    http-request return content-type text/plain lf-string "%%[var(txn.first)] %%[var(txn.second)]"
`
	incidentNginxConfig = `daemon off;
pid nginx.pid;
events {}
http {
    access_log off;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    geo $http_first $first { default allowed; include %[2]s; }
    geo $http_second $second { default allowed; include %[2]s; }
    server { listen %[1]s; return 200 "$first $second"; }
}
`
)

// incidentTest is a cluster, a git repository with a blocklist, and two proxies that enforce it.
type incidentTest struct {
	*testcluster.Cluster
	t          *testing.T
	repository string
	// proxies holds each program's address.
	proxies map[string]string
	// committedCount counts the attack's addresses that are blocked.
	committedCount atomic.Int64
}

func formatIPv4(network, number int) string {
	return fmt.Sprintf("%d.%d.%d.%d", network, number>>16, number>>8&255, number&255)
}

func formatIPv4List(network, first, end int) string {
	var list strings.Builder
	for number := first; number < end; number++ {
		list.WriteString(formatIPv4(network, number) + "\n")
	}
	return list.String()
}

func (i *incidentTest) createToken(name string, rights ...string) (flag string) {
	secret := i.RequireSuccess(append([]string{"token", "create", name}, rights...)...)
	return "--token-file=" + i.WriteFile(name+".token", secret)
}

// commitBlocklist commits a blocklist to git, and returns the command with which CI applies it.
func (i *incidentTest) commitBlocklist(tokenFlag, tag, content string) []string {
	path := filepath.Join(i.repository, "block.txt")
	testutil.RequireNoError(i.t, os.WriteFile(path, []byte("# Reviewed blocks\n"+content), 0o600))
	for _, arguments := range []string{"init -q", "add .", "commit -q -m " + tag} {
		command := exec.Command("git", strings.Fields("-c user.name=ci -c user.email=ci@example.invalid "+arguments)...)
		command.Dir = i.repository
		if output, err := command.CombinedOutput(); err != nil {
			i.t.Fatalf("git %s: %v: %s", arguments, err, output)
		}
	}
	return []string{
		"apply", tokenFlag, "--prefix", "block/", i.repository, "--value", "git", "--tag", tag, "--wait",
		"--delete-added",
	}
}

// startProxies runs both programs and their `epilog render` as docs/reference/render.md describes.
func (i *incidentTest) startProxies() {
	directory, err := os.MkdirTemp("", "edge") // A path under t.TempDir can be too long for a socket.
	testutil.RequireNoError(i.t, err)
	i.t.Cleanup(func() { os.RemoveAll(directory) })
	port, tokenFlag := testcluster.ReservePorts(i.t), i.createToken("edge", "--read", "block/")
	i.proxies = map[string]string{
		"haproxy": testcluster.FormatAddress(port), "nginx": testcluster.FormatAddress(port + 1),
	}
	startProxy := func(program, format, config, reload string, arguments ...string) {
		output := filepath.Join(directory, format)
		render := []string{
			"render", tokenFlag, "--endpoints", i.Nodes[len(i.Nodes)-1].HTTP, "--prefix", "block/",
			"--format", format, "--output", output, "--allow-empty",
		}
		i.RequireSuccess(append(render, "--once")...)
		config = fmt.Sprintf(config, i.proxies[program], output)
		testutil.RequireNoError(i.t, os.WriteFile(filepath.Join(directory, program+".conf"), []byte(config), 0o600))
		startProgram(i.t, nil, program, arguments...)
		i.waitForAnswer(program, evenMarker, customerAddress, "git allowed")
		startProgram(i.t, nil, testcluster.GetExecutable(), append(render, "--trust-reload", "--reload", reload)...)
	}
	socket := filepath.Join(directory, "master.sock")
	startProxy("haproxy", "haproxy-ip-map", incidentHAProxyConfig, getExamplePath("haproxy/reload.sh")+" "+socket,
		"-W", "-db", "-f", filepath.Join(directory, "haproxy.conf"), "-S", socket)
	nginxFlags := []string{"-e", "stderr", "-p", directory, "-c", filepath.Join(directory, "nginx.conf")}
	startProxy("nginx", "nginx-geo", incidentNginxConfig, formatNginxReload(directory, nginxFlags), nginxFlags...)
}

func formatNginxReload(directory string, flags []string) string {
	return fmt.Sprintf("%s %s/nginx.pid %s", getExamplePath("nginx-lua/reload.sh"), directory, strings.Join(flags, " "))
}

// fetchAnswer uses a new connection if isNew, so that no process of an older reload answers.
func (i *incidentTest) fetchAnswer(program, first, second string, isNew bool) (string, error) {
	request, err := http.NewRequestWithContext(i.t.Context(), http.MethodGet, "http://"+i.proxies[program], nil)
	if err != nil {
		return "", err
	}
	request.Header, request.Close = http.Header{"First": {first}, "Second": {second}}, isNew
	response, err := testutil.HTTPClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return string(answer), err
}

func (i *incidentTest) waitForAnswer(program, first, second, expected string) {
	i.t.Helper()
	testcluster.WaitUntil(i.t, fmt.Sprintf("%s answers %q for %s and %s", program, expected, first, second),
		func() bool {
			answer, _ := i.fetchAnswer(program, first, second, true)
			return answer == expected
		})
}

func (i *incidentTest) waitForAnswers(first, second, expected string) {
	i.t.Helper()
	for program := range i.proxies {
		i.waitForAnswer(program, first, second, expected)
	}
}

// probeProxy checks what must hold at every moment, until ctx ends.
func (i *incidentTest) probeProxy(ctx context.Context, program string) {
	answerCount := 0
	for number := 0; ctx.Err() == nil; number += 37 {
		for _, probe := range []struct{ first, second, expected string }{
			{evenMarker, oddMarker, "git allowed|allowed git"},
			{formatIPv4(10, number%(listedCount/2)), formatIPv4(11, number), "git allowed"},
			{formatIPv4(20, number%attackBatchSize), formatIPv4(20, attackCount+number), "attack allowed"},
		} {
			// HAProxy can reset a connection that is queued while it reloads.
			answer, err := i.fetchAnswer(program, probe.first, probe.second, true)
			if err == nil && !strings.Contains("|"+probe.expected+"|", "|"+answer+"|") {
				i.t.Errorf("%s answers %q, expected %+v", program, answer, probe)
				return
			} else if err == nil {
				answerCount++
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
	if answerCount < 100 {
		i.t.Errorf("%s answered %d probes, expected at least 100", program, answerCount)
	}
}

// blockAttackers imports the next temporary blocks, and reports whether it succeeded.
func (i *incidentTest) blockAttackers(tokenFlag string) bool {
	first := int(i.committedCount.Load())
	result := i.StartCommand(formatIPv4List(20, first, first+attackBatchSize),
		"import", tokenFlag, "--prefix", "block/", "--ttl", "1h", "--value", "attack", "-").Wait()
	if result.ExitCode == 0 {
		i.committedCount.Add(attackBatchSize)
	} else {
		i.t.Errorf("the import of temporary blocks failed: %+v", result)
	}
	return result.ExitCode == 0
}

// runAutomation adds permanent blocks and brief ones, until the prefix is frozen.
func (i *incidentTest) runAutomation(ctx context.Context, tokenFlag string) {
	for number := 0; ctx.Err() == nil; number++ {
		for _, arguments := range [][]string{
			{"block/" + formatIPv4(30, number%10), "automation"},
			{"block/" + formatIPv4(31, number), "brief", "--ttl", "200ms"},
		} {
			if result := i.RunCommand(append([]string{"put", tokenFlag}, arguments...)...); result.ExitCode != 0 {
				if !strings.Contains(result.Stderr, "frozen") {
					i.t.Errorf("a put of the automation failed: %+v", result)
				}
				return
			}
		}
	}
}

// requireEveryAddress asks both proxies about each address that any writer has named.
func (i *incidentTest) requireEveryAddress() {
	for program := range i.proxies {
		for _, block := range []struct {
			network, first, end int
			value               string
		}{
			{10, 0, listedCount + 100, "git"},
			{10, listedCount + 100, listedCount + 200, "allowed"},
			{20, 0, attackCount, "attack"},
			{30, 0, 10, "allowed"},
		} {
			for number := block.first; number < block.end; number += 2 {
				first, second := formatIPv4(block.network, number), formatIPv4(block.network, number+1)
				expected := block.value + " " + block.value
				// For a moment after a reload, the previous process also answers.
				if answer, _ := i.fetchAnswer(program, first, second, false); answer != expected {
					i.waitForAnswer(program, first, second, expected)
				}
			}
		}
	}
}

// The commands are those of docs/rule-sets.md and docs/reference/render.md.
func TestProxiesEnforceABlocklistThroughAnIncident(t *testing.T) {
	for _, program := range []string{"git", "haproxy", "nginx", "socat"} {
		requireProgram(t, program)
	}
	t.Parallel()
	i := &incidentTest{Cluster: testcluster.Start(t, 3, 1), t: t, repository: t.TempDir()}
	ci, detector := i.createToken("ci", "--write", "block/"), i.createToken("detector", "--write", "block/")
	i.RequireSuccess("guard", "set", "--prefix", "block/", "--max-delete-percent", "20", "--max-add-percent", "50",
		"--network-keys")
	i.RequireSuccess(i.commitBlocklist(ci, "v1", formatIPv4List(10, 0, listedCount)+evenMarker)...)
	i.RequireSuccess("put", detector, "block/"+liftedAddress, "mistake", "--ttl", "1h")
	i.blockAttackers(detector)
	i.startProxies()
	i.waitForAnswers(formatIPv4(20, 0), liftedAddress, "attack mistake")

	ctx, cancel := context.WithCancel(t.Context())
	var background, attack sync.WaitGroup
	stopBackground := func() {
		cancel()
		attack.Wait()
		background.Wait()
	}
	defer stopBackground()
	for program := range i.proxies {
		background.Go(func() { i.probeProxy(ctx, program) })
	}
	background.Go(func() { i.runAutomation(ctx, detector) })
	attack.Go(func() {
		for isAccepted := true; isAccepted && ctx.Err() == nil && i.committedCount.Load() < attackCount; {
			isAccepted = i.blockAttackers(detector)
		}
	})

	testcluster.WaitUntil(t, "the attack is under way", func() bool { return i.committedCount.Load() >= 10_000 })
	goodList := formatIPv4List(10, 0, listedCount+100) + oddMarker + "\n"
	i.RequireSuccess(i.commitBlocklist(ci, "v2", goodList)...)
	// 30% of the blocklist is under 20% of all keys by now.
	truncated := i.commitBlocklist(ci, "v3", formatIPv4List(10, 0, listedCount*7/10)+oddMarker)
	i.RequireExit(6, "over the limit of 20%", truncated...)
	i.waitForAnswers(oddMarker, formatIPv4(10, listedCount), "git git")
	i.RequireSuccess("del", detector, "block/"+liftedAddress)
	bad := i.commitBlocklist(ci, "v4", formatIPv4List(10, 0, listedCount-100)+evenMarker+"\n203.0.113.0/24")
	i.RequireSuccess(bad...)
	i.waitForAnswers(customerAddress, formatIPv4(10, listedCount), "git allowed")
	attack.Wait()

	i.RequireSuccess("rollback", "--prefix", "block/", "--to", "previous", "--delete-added", "--freeze", "--wait")
	i.RequireExit(6, "frozen", bad...)
	i.waitForAnswers(customerAddress, oddMarker, "allowed git")
	i.waitForAnswers(liftedAddress, formatIPv4(31, 0), "allowed allowed")
	stopBackground()
	i.requireEveryAddress()
}
