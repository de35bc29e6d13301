package compat

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// liveProxy is a HAProxy with several threads, whose map of the prefix p/ follows `render --haproxy-socket`.
// It answers a request with the value of the header Subject.
type liveProxy struct {
	*mapTest
	format, converter        string
	address, socket, mapPath string
	haproxy                  *exec.Cmd
	render                   *testcluster.Process
}

// startLiveProxy starts render first, so HAProxy starts on the file that it writes meanwhile.
func startLiveProxy(t *testing.T, format, converter string, arguments ...string) *liveProxy {
	p := &liveProxy{mapTest: startMapTest(t, "haproxy"), format: format, converter: converter}
	directory, err := os.MkdirTemp("", "haproxy") // The path of a socket is limited to 107 bytes.
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	p.socket, p.mapPath = filepath.Join(directory, "admin.sock"), filepath.Join(directory, "live;1.map")
	p.address = testcluster.FormatAddress(testcluster.ReservePorts(t))
	config := fmt.Sprintf("global\n nbthread 4\n stats socket %s level admin\n"+haproxyMapConfig,
		p.socket, p.address, converter, p.mapPath)
	if strings.HasSuffix(converter, "_int") {
		config = strings.Replace(config, noMatch, "0", 1)
	}
	p.WriteFile("live.cfg", config)
	p.startRender(arguments...)
	testcluster.WaitUntil(t, "the file exists", func() bool { return p.readMapFile() != "" })
	p.startServer()
	p.waitForRender()
	return p
}

func (p *liveProxy) startRender(arguments ...string) {
	if len(arguments) == 0 {
		arguments = []string{"--min-interval", "10ms"}
	}
	p.render = p.StartCommand("", append([]string{
		"render", "--prefix", "p/", "--allow-empty", "--format", p.format, "--output", p.mapPath,
		"--haproxy-socket", p.socket,
	}, arguments...)...)
}

// startServer starts a process. With -sf it takes over from a running one, as in a reload.
func (p *liveProxy) startServer(arguments ...string) {
	command := exec.CommandContext(p.t.Context(), "haproxy",
		append([]string{"-db", "-f", filepath.Join(p.WorkingDirectory, "live.cfg")}, arguments...)...)
	testutil.RequireNoError(p.t, command.Start())
	p.t.Cleanup(func() { _ = command.Wait() })
	p.haproxy = command
	testcluster.WaitUntil(p.t, "the new process of HAProxy answers", func() bool {
		return strings.Contains(p.sendCommand("show info"), fmt.Sprintf("\nPid: %d\n", command.Process.Pid))
	})
}

func (p *liveProxy) killServer() {
	testutil.RequireNoError(p.t, p.haproxy.Process.Kill())
	_ = p.haproxy.Wait()
}

func (p *liveProxy) sendCommand(command string) string {
	connection, err := net.Dial("unix", p.socket)
	if err != nil {
		return ""
	}
	defer connection.Close()
	_, _ = fmt.Fprintln(connection, command)
	answer, _ := io.ReadAll(connection)
	return string(answer)
}

func (p *liveProxy) sendMapCommand(verb, argument string) string {
	return p.sendCommand(verb + " " + strings.ReplaceAll(p.mapPath, ";", `\;`) + " " + argument)
}

// readVersion returns the number of the map's last replacement.
func (p *liveProxy) readVersion() string {
	return regexp.MustCompile(`curr_ver=\d+`).FindString(p.sendCommand("show map"))
}

func (p *liveProxy) readMapFile() string {
	content, _ := os.ReadFile(p.mapPath)
	return string(content)
}

func (p *liveProxy) commitOps(ops ...client.Op) {
	_, err := p.client.Txn(p.t.Context(), client.Txn{Ops: ops})
	testutil.RequireNoError(p.t, err)
}

// waitForRender returns once render has confirmed every commit so far.
func (p *liveProxy) waitForRender() {
	p.t.Helper()
	status, err := p.client.GetStatus(p.t.Context())
	testutil.RequireNoError(p.t, err)
	testcluster.WaitUntil(p.t, "render confirms the last commit", func() bool {
		current, err := p.client.GetStatus(p.t.Context())
		return err == nil && len(current.Renderers) == 1 && current.Renderers[0].Index >= status.AppliedIndex &&
			current.Renderers[0].Failure == ""
	})
}

// fetchValue returns the proxy's answer for subject, or the error.
func fetchValue(address, subject string) string {
	request, _ := http.NewRequest(http.MethodGet, "http://"+address, nil)
	request.Header.Set("Subject", subject)
	response, err := testutil.HTTPClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return response.Status
	}
	return string(body)
}

func (p *liveProxy) requireValue(subject, expected string) {
	p.t.Helper()
	if actual := fetchValue(p.address, subject); actual != expected {
		p.t.Fatalf("HAProxy answers %q for %q, expected %q", actual, subject, expected)
	}
}

func (p *liveProxy) waitForValue(subject, expected string) {
	p.t.Helper()
	testcluster.WaitUntil(p.t, fmt.Sprintf("HAProxy answers %q for %q", expected, subject), func() bool {
		return fetchValue(p.address, subject) == expected
	})
}

// requireEqualToFile compares the running map's entries with the file's, and its answers with those of a
// process that has loaded that file.
func (p *liveProxy) requireEqualToFile(subjects []string) {
	p.t.Helper()
	var running []string
	for line := range strings.Lines(strings.TrimSuffix(p.sendMapCommand("show map", ""), "\n")) {
		_, entry, _ := strings.Cut(line, " ")
		running = append(running, entry)
	}
	stored := slices.Sorted(strings.Lines(strings.SplitN(p.readMapFile(), "\n", 2)[1]))
	if slices.Sort(running); !slices.Equal(running, stored) {
		p.t.Fatalf("the running map has %q, expected the file's %q", running, stored)
	}
	reference := p.startHAProxy(p.converter, p.mapPath)
	p.compareAnswers(p.converter, p.address, subjects, func(subject string) string {
		return fetchValue(reference, subject)
	})
}

func buildPut(key, value string) client.Op {
	return client.Op{Kind: client.OpPut, Key: key, Value: []byte(value)}
}

// drawNetwork returns one of a few overlapping networks as a key, and an address in or near it.
func (m *mapTest) drawNetwork() (key, address string) {
	base := []string{"10.1.2.3", "10.1.130.3", "192.0.2.255", "2001:db8::1", "2001:db8:0:1::", "::1", "2002:a01:203::"}
	bytes := netip.MustParseAddr(base[m.random.IntN(len(base))]).AsSlice()
	bytes[m.random.IntN(len(bytes))] ^= byte(m.random.IntN(2)) << m.random.IntN(8)
	parsed, _ := netip.AddrFromSlice(bytes)
	bits := parsed.BitLen() + 1 - m.random.IntN([]int{3, 20, parsed.BitLen() + 2}[m.random.IntN(3)])
	if bits > parsed.BitLen() {
		return parsed.String(), parsed.String()
	}
	return netip.PrefixFrom(parsed, bits).Masked().String(), parsed.String()
}

func TestLiveMapAnswersAsItsFileAfterRandomChanges(t *testing.T) {
	t.Parallel()
	for _, converter := range []string{"map_str", "map_beg", "map_end", "map_sub", "map_ip"} {
		t.Run(converter, func(t *testing.T) {
			format := "haproxy-map"
			if converter == "map_ip" {
				format = "haproxy-ip-map"
			}
			p := startLiveProxy(t, format, converter)
			keys, subjects := []string{}, []string{"c", "203.0.113.9", "ffff::1"}
			for len(keys) < 40 {
				key := p.drawText(3, "a", "b", ";", `\`, "<<", "@1", "é", `"`, ">")
				subject := p.drawText(1, "", "a", "b") + key + p.drawText(1, "", "", "a")
				if converter == "map_ip" {
					key, subject = p.drawNetwork()
				}
				keys, subjects = append(keys, key), append(subjects, subject, strings.Split(key, "/")[0])
			}
			for range 3 {
				for i := range 60 {
					op := buildPut("p/"+keys[p.random.IntN(len(keys))], fmt.Sprint(i, p.drawText(3,
						"; clear map #0", " <<", `\`, `\;`, " a", `"`, "é", "> x", "+")))
					if choice := p.random.IntN(20); choice < 6 {
						op = client.Op{Kind: client.OpDelete, Key: op.Key}
					} else if choice == 6 {
						op.Value = nil
					}
					p.commitOps(op)
					// A replacement would hide a wrong delta before it, so the last steps are compared one by one.
					if i >= 58 {
						p.waitForRender()
						p.requireEqualToFile(subjects)
					}
				}
			}
		})
	}
}

func TestLiveMapTakesOneKeyAndExpiryAsDeltas(t *testing.T) {
	t.Parallel()
	for format, keys := range map[string][2]string{
		"haproxy-map": {`a;\<<`, `b\`}, "haproxy-ip-map": {"192.0.2.7", "2001:db8::7"},
	} {
		t.Run(format, func(t *testing.T) {
			p := startLiveProxy(t, format, map[string]string{"haproxy-map": "map", "haproxy-ip-map": "map_ip"}[format])
			version := p.readVersion()
			for _, value := range []string{"", `x; disable frontend edge`, `a\ b\; <<`, `<<`, `\`} {
				p.RequireSuccess("put", "--wait", "--", "p/"+keys[0], value)
				p.requireValue(keys[0], value)
			}
			p.RequireSuccess("del", "--wait", "p/"+keys[0])
			p.requireValue(keys[0], noMatch)
			deadline := time.Now().Add(time.Second)
			for _, key := range keys {
				op := buildPut("p/"+key, "temporary")
				op.ExpiresAt = deadline
				p.commitOps(op)
			}
			testcluster.WaitUntil(t, "both keys have expired", func() bool {
				return p.RunCommand("get", "p/"+keys[0]).ExitCode*p.RunCommand("get", "p/"+keys[1]).ExitCode != 0
			})
			p.waitForRender()
			p.requireValue(keys[0], noMatch)
			p.requireValue(keys[1], noMatch)
			if actual := p.readVersion(); actual != version {
				t.Errorf("the map has %s, expected no replacement since %s", actual, version)
			}

			// The longest line that the format allows exceeds a command on one entry.
			for _, filler := range []string{"x", ";"} {
				p.RequireSuccess("put", "--wait", "p/"+keys[0], strings.Repeat(filler, 15_950))
				if !strings.Contains(p.sendMapCommand("show map", ""), strings.Repeat(filler, 15_950)) {
					t.Errorf("the map lacks the long value of %q", filler)
				}
			}
		})
	}
}

func TestLiveMapNeverShowsPartOfATransaction(t *testing.T) {
	p := startLiveProxy(t, "haproxy-ip-map", "map_ip")
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprintf("10.0.%d.%d", i/256, i%256))
	}
	// Requests in sequence must never see a generation go back, whichever keys they ask for.
	checkTransactionsUnderLoad(t, p.client, "p/", keys, p.waitForRender, func(index int) []string {
		return []string{fetchValue(p.address, keys[index])}
	}, true)
}

func TestLiveMapIsRepairedAfterEitherSideRestarts(t *testing.T) {
	// With this interval the file keeps its first state until render stops.
	p := startLiveProxy(t, "haproxy-map", "map", "--min-interval", "1h")
	requireUnconfirmedPut := func(key, value string) {
		t.Helper()
		p.RequireExit(9, "", "wait", p.RequireCommit("put", key, value), "--prefix", "p/", "--timeout", "1s")
	}
	p.commitOps(buildPut("p/a", "1"))
	p.waitForValue("a", "1")
	requireUnconfirmedPut("p/b", "1")

	p.killServer()
	p.startServer()
	p.waitForValue("a", "1")

	// The old process stays for its open connection, and must not be the one that gets the changes.
	idle, err := net.Dial("tcp", p.address)
	testutil.RequireNoError(t, err)
	defer idle.Close()
	p.startServer("-sf", fmt.Sprint(p.haproxy.Process.Pid))
	p.commitOps(buildPut("p/a", "2"))
	testcluster.WaitUntil(t, "the new process has the change", func() bool {
		return strings.Contains(p.sendMapCommand("get map", "a"), `value="2"`)
	})
	p.waitForValue("a", "2")

	p.sendMapCommand("clear map", "")
	p.waitForValue("b", "1")

	p.render.Terminate()
	if content := p.readMapFile(); !strings.Contains(content, "a 2\n") {
		t.Errorf("the file after SIGTERM has %q, expected the last change", content)
	}
	p.RequireSuccess("del", "p/b")
	p.startRender()
	p.RequireSuccess("put", "p/a", "3", "--wait")
	p.requireValue("a", "3")
	p.requireValue("b", noMatch)

	// A change that --wait has confirmed outlasts both programs.
	p.render.Kill()
	p.killServer()
	p.startServer()
	p.requireValue("a", "3")

	p.startRender()
	testutil.RequireNoError(t, p.haproxy.Process.Signal(syscall.SIGSTOP))
	requireUnconfirmedPut("p/a", "4")
	p.killServer()
	requireUnconfirmedPut("p/a", "5")
	p.startServer()
	p.waitForRender()
	p.requireValue("a", "5")
}

func TestValueThatHAProxyRefusesStaysOutOfTheFile(t *testing.T) {
	p := startLiveProxy(t, "haproxy-ip-map", "map_ip_int")
	p.RequireSuccess("put", "p/192.0.2.1", "5", "--wait")
	for _, key := range []string{"192.0.2.1", "192.0.2.2"} { // A new value, and a new key.
		p.RequireExit(9, "the proxy does not confirm", "put", "p/"+key, "many", "--wait")
		p.killServer()
		p.startServer()
		p.requireValue("192.0.2.1", "5")
		p.commitOps(buildPut("p/"+key, "5"))
		p.waitForRender()
		p.requireValue(key, "5")
	}
	if log := p.render.Terminate().Stderr; !strings.Contains(log, "p/192.0.2.2") {
		t.Errorf("the log does not name the refused entry:\n%s", log)
	}
}

func TestLiveMapHandlesUnrenderableEntriesAsTheFileDoes(t *testing.T) {
	t.Parallel()
	for flag, expected := range map[string][2]string{
		"--json": {"epilog-unrenderable", "2"}, "--strict": {"1", noMatch},
	} {
		t.Run(flag, func(t *testing.T) {
			p := startLiveProxy(t, "haproxy-map", "map", "--min-interval", "10ms", flag)
			p.RequireSuccess("put", "p/a", "1", "--wait")
			p.RequireExit(9, "cannot be written", "put", "p/a", "x\n\nclear map #0\n", "--wait")
			p.RequireExit(9, "cannot be written", "put", "p/b", "2", "--wait")
			p.requireValue("a", expected[0])
			p.requireValue("b", expected[1])
			p.RequireSuccess("put", "p/a", "3", "--wait")
			p.requireValue("a", "3")
			p.requireValue("b", "2")
		})
	}
}

func TestSingleRunUpdatesTheLiveMap(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map")
	p.render.Interrupt()
	p.commitOps(buildPut("p/a", "1"))
	once := []string{"render", "--once", "--prefix", "p/", "--format", p.format, "--haproxy-socket", p.socket}
	p.RequireExit(1, "--haproxy-map", append(once, "--output", "other.map")...)
	p.requireValue("a", noMatch)
	p.RequireSuccess(append(once, "--output", "other.map", "--haproxy-map", p.mapPath)...)
	p.requireValue("a", "1")
	p.RequireExit(2, "replaces --check", append(once, "--output", "other.map", "--reload", "true")...)
}

func TestEphemeralRenderEndsItsRegistration(t *testing.T) {
	p := startLiveProxy(t, "haproxy-map", "map", "--ephemeral", "1h")
	countRenderers := func() int {
		status, err := p.client.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		return len(status.Renderers)
	}
	if p.render.Terminate(); countRenderers() != 0 {
		t.Error("the file is still registered after SIGTERM")
	}
	p.startRender("--ephemeral", "3s")
	p.waitForRender()
	p.render.Kill()
	p.RequireSuccess("put", "p/a", "1", "--wait")
	if count := countRenderers(); count != 0 {
		t.Errorf("--wait has passed beside %d renderers, expected only after the registration has ended", count)
	}
	p.RequireExit(2, "--ephemeral is 1s",
		"render", "--prefix", "p/", "--format", p.format, "-o", "x", "--ephemeral", "1s")
}
