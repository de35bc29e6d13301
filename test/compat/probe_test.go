package compat

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// Both programs answer with the value of the header Subject at ADDRESS, and with the fingerprint at PROBE.
const (
	nginxProbeConfig = `daemon off;
pid proxy.pid;
worker_processes 2;
events {}
http {
    access_log off;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    %s
    server { listen ADDRESS; return 200 $answer; }
    server { listen PROBE; return 200 %s; }
}
`
	haproxyProbeConfig = `defaults
    mode http
    timeout connect 5s
    timeout client 30s
    timeout server 30s
frontend edge
    bind ADDRESS
    http-request return content-type text/plain lf-string "%%[req.hdr(subject),%s(FILE,` + noMatch + `)]"
frontend probe
    bind PROBE
    http-request return content-type text/plain lf-string "%%[req.hdr(epilog-fingerprint-key),%s(FILE)]"
`
	// probedKey is valid in every format.
	probedKey = "192.0.2.1"
	// probeFailure is part of the alarm of a file that its proxy does not confirm.
	probeFailure = "does not confirm"
)

// probeSetup is one of the configurations in docs/reference/render.md.
type probeSetup struct{ program, config, renderFlags, template string }

func formatNginxEntriesConfig(block string) string {
	return fmt.Sprintf(nginxProbeConfig, block+" $http_epilog_fingerprint_key $fingerprint { include FILE; }\n"+
		block+" $http_subject $answer { default "+noMatch+"; include FILE; }", "$fingerprint")
}

const nginxBlockFlags = " --nginx-source $http_subject --nginx-variable answer --nginx-default " + noMatch

var nginxBlocksConfig = fmt.Sprintf(nginxProbeConfig, "include FILE;", "$epilog_loaded_answer")

var probeSetups = map[string]probeSetup{
	"nginx map blocks":  {"nginx", nginxBlocksConfig, "--format nginx-map" + nginxBlockFlags, ""},
	"nginx geo block":   {"nginx", nginxBlocksConfig, "--format nginx-geo" + nginxBlockFlags, ""},
	"nginx map entries": {"nginx", formatNginxEntriesConfig("map"), "--format nginx-map --nginx-ignore-case", ""},
	"nginx geo entries": {"nginx", formatNginxEntriesConfig("geo"), "--format nginx-geo", ""},
	"nginx template": {
		"nginx", nginxBlocksConfig, "--template template",
		"map $http_subject $answer { default " + noMatch + "; {{range .Items}}{{.Key}} {{.Value}};{{end}} }\n" +
			"geo $epilog_loaded_answer { default {{.Fingerprint}}; }\n",
	},
	"haproxy map":    {"haproxy", fmt.Sprintf(haproxyProbeConfig, "map_sub", "map"), "--format haproxy-map", ""},
	"haproxy ip map": {"haproxy", fmt.Sprintf(haproxyProbeConfig, "map_ip", "map_ip"), "--format haproxy-ip-map", ""},
	"haproxy template": {
		"haproxy", fmt.Sprintf(haproxyProbeConfig, "map_reg", "map"), "--template template",
		"{{range .Items}}^{{.Key}}$ {{.Value}}\n{{end}}{{.FingerprintKey}} {{.Fingerprint}}\n",
	},
}

// probeTest is a real proxy and its `epilog render --probe`.
type probeTest struct {
	*testcluster.Cluster
	t     *testing.T
	setup probeSetup
	// The proxy reads the output through the symbolic link loadedPath.
	directory, address, probeAddress, outputPath, loadedPath string
	versionCount                                             int
}

// startProbeTest starts the proxy on the first version of the rules.
func startProbeTest(t *testing.T, setupName string) *probeTest {
	setup := probeSetups[setupName]
	requireProgram(t, setup.program)
	requireProgram(t, "socat")
	t.Parallel()
	directory, err := os.MkdirTemp("", "edge") // A path under t.TempDir can be too long for a socket.
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	port := testcluster.ReservePorts(t)
	p := &probeTest{
		Cluster: testcluster.Start(t, 1, 0), t: t, setup: setup, directory: directory,
		address: testcluster.FormatAddress(port), probeAddress: testcluster.FormatAddress(port + 1),
		outputPath: filepath.Join(directory, "rules"), loadedPath: filepath.Join(directory, "loaded"),
	}
	p.WriteFile("template", setup.template)
	p.publishVersion()
	p.RequireSuccess(p.buildRenderCommand("--once")...)
	p.linkLoadedFile(p.outputPath)
	p.writeConfig("")
	p.startProxy()
	return p
}

func (p *probeTest) buildRenderCommand(arguments ...string) []string {
	return slices.Concat([]string{"render", "--prefix", "r/", "--output", p.outputPath, "--min-interval", "10ms"},
		strings.Fields(p.setup.renderFlags), arguments)
}

// formatSilentReload returns a reload command that succeeds whatever the proxy does, so only the probe can fail.
func (p *probeTest) formatSilentReload() string {
	if p.setup.program == "haproxy" {
		return getExamplePath("haproxy/reload.sh") + " " + p.directory + "/master.sock; true"
	}
	return "kill -HUP $(cat " + p.directory + "/proxy.pid); true"
}

func (p *probeTest) startRender(reload string) {
	renderer := p.StartCommand("", p.buildRenderCommand(
		"--reload", reload, "--probe", "http://"+p.probeAddress, "--command-timeout", "3s")...)
	p.t.Cleanup(func() {
		if log := renderer.Terminate().Stderr; p.t.Failed() {
			p.t.Logf("log of render:\n%s", log)
		}
	})
	p.waitForRegistration()
}

func (p *probeTest) waitForRegistration() {
	testcluster.WaitUntil(p.t, "the file is registered", func() bool {
		return strings.Contains(p.RunCommand("status", "--site", p.Nodes[0].Name).Stdout, "Rendered")
	})
}

func (p *probeTest) writeConfig(suffix string) {
	config := strings.NewReplacer("ADDRESS", p.address, "PROBE", p.probeAddress, "FILE", p.loadedPath).
		Replace(p.setup.config + suffix)
	testutil.RequireNoError(p.t, os.WriteFile(filepath.Join(p.directory, "proxy.conf"), []byte(config), 0o600))
}

func (p *probeTest) startProxy() {
	config := filepath.Join(p.directory, "proxy.conf")
	arguments := []string{"-e", "stderr", "-p", p.directory, "-c", config}
	if p.setup.program == "haproxy" {
		arguments = []string{
			"-W", "-db", "-f", config, "-S", p.directory + "/master.sock", "-p", p.directory + "/proxy.pid",
		}
	}
	startProgram(p.t, nil, p.setup.program, arguments...)
	testcluster.WaitUntil(p.t, "the proxy answers", func() bool { return p.fetchAnswer("192.0.2.2") == noMatch })
}

func (p *probeTest) stopProxy() {
	text, err := os.ReadFile(filepath.Join(p.directory, "proxy.pid"))
	testutil.RequireNoError(p.t, err)
	processID, err := strconv.Atoi(strings.TrimSpace(string(text)))
	testutil.RequireNoError(p.t, err)
	testutil.RequireNoError(p.t, syscall.Kill(processID, syscall.SIGTERM))
	testcluster.WaitUntil(p.t, "the proxy has exited", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
		return strings.Contains(string(status), "zombie") // startProgram waits for it when the test ends.
	})
}

func (p *probeTest) linkLoadedFile(target string) {
	testutil.RequireNoError(p.t, os.Symlink(target, p.loadedPath+".new"))
	testutil.RequireNoError(p.t, os.Rename(p.loadedPath+".new", p.loadedPath))
}

// openOutput returns a path of the output's present inode, which like a bind mount does not follow a rename.
func (p *probeTest) openOutput() string {
	file, err := os.Open(p.outputPath)
	testutil.RequireNoError(p.t, err)
	p.t.Cleanup(func() { file.Close() })
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
}

// fetchAnswer uses a new connection, and returns the text of any error.
func (p *probeTest) fetchAnswer(subject string) string {
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodGet, "http://"+p.address, nil)
	testutil.RequireNoError(p.t, err)
	request.Header.Set("Subject", subject)
	request.Close = true
	response, err := testutil.HTTPClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func (p *probeTest) publishVersion() (index, value string) {
	p.versionCount++
	value = fmt.Sprint("version-", p.versionCount)
	return p.RequireCommit("put", "r/"+probedKey, value), value
}

// requireConfirmedChange checks that the proxy gives only new answers as soon as the wait has passed.
func (p *probeTest) requireConfirmedChange() (index, value string) {
	p.t.Helper()
	index, value = p.publishVersion()
	p.RequireSuccess("wait", index, "--prefix", "r/")
	for range 10 {
		if answer, other := p.fetchAnswer(probedKey), p.fetchAnswer("100::1"); answer != value || other != noMatch {
			p.t.Fatalf("answers after the wait = %q and %q, expected %q and %q", answer, other, value, noMatch)
		}
	}
	return index, value
}

func (p *probeTest) requireUnconfirmedChange() {
	p.t.Helper()
	index, value := p.publishVersion()
	p.RequireExit(9, probeFailure, "wait", index, "--prefix", "r/")
	if p.fetchAnswer(probedKey) == value {
		p.t.Fatalf("the proxy serves %s, expected the fault to prevent that", value)
	}
}

func TestWaitFailsWhileTheProxyReadsAReplacedFile(t *testing.T) {
	t.Parallel()
	for name := range probeSetups {
		t.Run(name, func(t *testing.T) {
			p := startProbeTest(t, name)
			p.startRender(p.formatSilentReload())
			p.requireConfirmedChange()
			p.linkLoadedFile(p.openOutput())
			p.requireUnconfirmedChange()
			p.linkLoadedFile(p.outputPath)
			p.requireConfirmedChange()
		})
	}
}

func TestWaitFailsAfterARejectedReloadOrARestartOnAnOldFile(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"nginx geo block", "haproxy ip map"} {
		t.Run(name, func(t *testing.T) {
			p := startProbeTest(t, name)
			p.startRender(p.formatSilentReload())
			p.requireConfirmedChange()
			oldFile := p.openOutput()
			p.writeConfig("unknown-keyword;\n")
			p.requireUnconfirmedChange()
			p.writeConfig("")
			index, value := p.requireConfirmedChange()

			p.linkLoadedFile(oldFile)
			p.stopProxy()
			p.startProxy()
			waitForIndex := func() bool {
				return p.RunCommand("wait", index, "--prefix", "r/", "--timeout", "500ms").ExitCode == 0
			}
			testcluster.WaitUntil(t, "the confirmation is withdrawn", func() bool { return !waitForIndex() })
			p.RequireExit(9, probeFailure, "wait", index, "--prefix", "r/")
			p.linkLoadedFile(p.outputPath)
			testcluster.WaitUntil(t, "render has reloaded without a change", waitForIndex)
			if answer := p.fetchAnswer(probedKey); answer != value {
				t.Errorf("answer after the repair = %q, expected %q", answer, value)
			}
		})
	}
}

func TestProbeOfAMapWhoseValuesAreAddresses(t *testing.T) {
	p := startProbeTest(t, "haproxy map")
	p.RequireSuccess("put", "r/"+probedKey, "10.0.0.1")
	p.startRender(p.formatSilentReload())
	p.setup.config = strings.Replace(p.setup.config, "map_sub(FILE,"+noMatch, "map_str_ip(FILE,0.0.0.0", 1)
	p.writeConfig("")
	p.RequireSuccess("wait", p.RequireCommit("put", "r/"+probedKey, "10.0.0.2"), "--prefix", "r/")
	if answer := p.fetchAnswer(probedKey); answer != "10.0.0.2" {
		t.Errorf("answer = %q, expected 10.0.0.2", answer)
	}
}

// The reload command kills the workers instead of signalling the master, which thus keeps its configuration.
func TestWaitFailsAfterNginxRespawnsItsWorkers(t *testing.T) {
	p := startProbeTest(t, "nginx map blocks")
	p.startRender("kill -KILL $(pgrep -P $(cat " + p.directory + "/proxy.pid))")
	p.requireUnconfirmedChange()
}

func TestNginxRecipeEndsAnOldWorkerThatHasAnOpenStream(t *testing.T) {
	p := startProbeTest(t, "nginx geo block")
	manual, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", "proxies.md"))
	testutil.RequireNoError(t, err)
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer upstream.Close()
	p.setup.config = strings.Replace(p.setup.config, "return 200 $answer;", "location = / { return 200 $answer; } "+
		"location /events { proxy_buffering off; proxy_read_timeout 1h; proxy_pass "+upstream.URL+"; }", 1)
	p.writeConfig(regexp.MustCompile(`worker_shutdown_timeout \w+;`).FindString(string(manual)))
	p.startRender(p.formatSilentReload())
	p.requireConfirmedChange()

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.address+"/events", nil)
	testutil.RequireNoError(t, err)
	response, err := testutil.HTTPClient.Transport.RoundTrip(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	p.requireConfirmedChange()
	if _, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error of the stream = %v, expected the old worker to close it", err)
	}
}

// Each publication gives two keys its number, so a pair that differs is half of a transaction.
func TestNginxServesWholeConfirmedTransactionsThroughRandomFaults(t *testing.T) {
	p := startProbeTest(t, "nginx map blocks")
	random, connection := rand.New(rand.NewPCG(3, 1)), p.NewClient()
	commitOps := func(ops ...client.Op) (index string) {
		committed, err := connection.Txn(t.Context(), client.Txn{Ops: ops})
		testutil.RequireNoError(t, err)
		return fmt.Sprint(committed)
	}
	waitForAnswer := func(subject, expected string) {
		testcluster.WaitUntil(t, fmt.Sprintf("nginx answers %q for %s", expected, subject), func() bool {
			return p.fetchAnswer(subject) == expected
		})
	}
	render := p.buildRenderCommand("--reload", p.formatSilentReload(), "--probe", "http://"+p.probeAddress,
		"--command-timeout", "2s")
	renderer := p.StartCommand("", render...)
	published, hasFault := noMatch, false
	requirePublication := func(step int) {
		t.Helper()
		if x, y := p.fetchAnswer("x"), p.fetchAnswer("y"); x != published || y != published {
			t.Fatalf("step %d: x = %q and y = %q, expected the confirmed %q", step, x, y, published)
		}
	}
	p.waitForRegistration()
	// Each of the six faults occurs twice, and so does a publication.
	for step, choice := range random.Perm(16) {
		number := fmt.Sprint(step)
		switch choice % 8 {
		case 0:
			renderer.Kill()
			renderer = p.StartCommand("", render...)
		case 1:
			p.stopProxy()
			p.startProxy()
		case 2:
			testutil.RequireNoError(t,
				syscall.Kill(readProcessIDs(t, filepath.Join(p.directory, "proxy.pid"))[0], syscall.SIGHUP))
		case 3:
			p.Nodes[0].Kill()
			testcluster.StartNodes(t, p.Nodes[0])
		case 4:
			p.RequireSuccess("put", "r/temporary", number, "--ttl", "1h")
			waitForAnswer("temporary", number)
			p.RequireSuccess("put", "r/temporary", number, "--ttl", "1s")
			waitForAnswer("temporary", noMatch)
		case 5:
			index := commitOps(buildPut("r/x", number), buildPut("r/y", number), buildPut("r/a\tb", number))
			p.RequireExit(9, "", "wait", index, "--prefix", "r/")
			hasFault = true
		default:
			ops := []client.Op{buildPut("r/x", number), buildPut("r/y", number)}
			if hasFault {
				ops = append(ops, client.Op{Kind: client.OpDelete, Key: "r/a\tb"})
			}
			p.RequireSuccess("wait", commitOps(ops...), "--prefix", "r/")
			published, hasFault = number, false
		}
		requirePublication(step)
		commitOps(buildPut("r/block", number))
		waitForAnswer("block", number)
		requirePublication(step)
	}
}
