package compat

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

var importFileCount = flag.Int("import-files", 8, "number of generated files for each imported proxy format")

// minAcceptedPercent keeps a test from passing by refusals.
const minAcceptedPercent = 25

// refusalPattern matches an error that names a line and gives a reason.
var refusalPattern = regexp.MustCompile(`: line \d+: \S+ \S+`)

// proxyFile is a generated file of a proxy, and the subjects to look up in it.
type proxyFile struct {
	content  string
	subjects []string
}

// importedFile is a proxyFile that apply has accepted.
type importedFile struct {
	proxyFile
	originalPath, renderedPath string
}

// importTest compares a proxy's answers from generated files with those from what apply and render make of them.
type importTest struct {
	*mapTest
	// extension selects the format of apply.
	extension string
	// applyFlags go to apply. renderFlags go to render, and start with its format.
	applyFlags, renderFlags []string
}

// importFiles returns those of the files from drawFile that apply accepts. File i has the seed i.
func (test *importTest) importFiles(drawFile func() proxyFile) (accepted []importedFile) {
	test.t.Helper()
	for seed := range *importFileCount {
		test.random = rand.New(rand.NewPCG(uint64(seed), 1))
		file := importedFile{proxyFile: drawFile()}
		name := fmt.Sprintf("%s-%d", strings.ReplaceAll(test.t.Name(), "/", "-"), seed)
		file.originalPath = test.WriteFile(name+test.extension, file.content)
		result := test.RunCommand(append([]string{"apply", "--yes", "--prefix", name + "/", file.originalPath},
			test.applyFlags...)...)
		if result.ExitCode == 2 && refusalPattern.MatchString(result.Stderr) {
			continue
		} else if result.ExitCode != 0 {
			test.t.Fatalf("seed %d: exit code %d with %q, expected 0, or 2 with a line, for\n%s",
				seed, result.ExitCode, result.Stderr, file.content)
		}
		file.renderedPath, _ = test.renderPrefix(name+"/", test.renderFlags[0], test.renderFlags[1:]...)
		accepted = append(accepted, file)
	}
	test.t.Logf("%d of %d files are accepted", len(accepted), *importFileCount)
	if len(accepted)*100 < *importFileCount*minAcceptedPercent {
		test.t.Fatalf("expected at least %d%% of the files to be accepted", minAcceptedPercent)
	}
	return accepted
}

// compareFiles expects the proxy to answer /N/original and /N/rendered from the paths of files[N].
func (test *importTest) compareFiles(address string, files []importedFile) {
	test.t.Helper()
	answers := map[string]bool{}
	for i, file := range files {
		for _, subject := range file.subjects {
			expected := test.fetchAnswer(fmt.Sprintf("http://%s/%d/original", address, i), subject)
			actual := test.fetchAnswer(fmt.Sprintf("http://%s/%d/rendered", address, i), subject)
			if answers[expected] = true; actual != expected {
				test.t.Errorf("%s: the rendered file answers %q for %q, expected %q as from\n%s",
					filepath.Base(file.originalPath), actual, subject, expected, file.content)
				break
			}
		}
	}
	if len(files) > 0 && (!answers[noMatch] || len(answers) < 2) {
		test.t.Errorf("answers = %v, expected both matches and misses", answers)
	}
}

func (test *importTest) fetchAnswer(url, subject string) string {
	request, err := http.NewRequestWithContext(test.t.Context(), http.MethodGet, url, nil)
	testutil.RequireNoError(test.t, err)
	request.Header.Set("Subject", subject)
	response, err := testutil.HTTPClient.Do(request)
	testutil.RequireNoError(test.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		test.t.Fatalf("%s: status %d, error = %v, expected an answer", url, response.StatusCode, err)
	}
	return string(answer)
}

// startImportTest returns a parallel subtest's view of cluster.
func startImportTest(t *testing.T, cluster *testcluster.Cluster) *importTest {
	t.Parallel()
	view := *cluster
	view.Shell = testcluster.NewShell(t)
	view.Environment = cluster.Environment
	return &importTest{mapTest: &mapTest{Cluster: &view, t: t}}
}

func (m *mapTest) drawOne(choices ...string) string { return choices[m.random.IntN(len(choices))] }

// drawRarely returns one of choices once in 25 calls, and otherwise usual. So most small files have none.
func (m *mapTest) drawRarely(usual string, choices ...string) string {
	if m.random.IntN(25) == 0 {
		return m.drawOne(choices...)
	}
	return usual
}

// drawProxyNetwork returns one of a few networks that nest, in a notation that both proxies load.
func (m *mapTest) drawProxyNetwork() string {
	return m.drawRarely(m.drawOne(
		"10.0.0.0/8", "10.1.0.0/16", "10.1.2.0/24", "10.1.2.3", "10.1.2.3/32", "10.1.2.30", "192.0.2.0/25",
		"192.0.2.200", "2001:db8::/32", "2001:db8:1::/48", "2001:db8:1::1", "2001:db8:1::1/128",
		"fd00::/8", "128.0.0.0/1",
	), "0.0.0.0/0", "::/0", "::/8", "10.1.2.3/24", "2001:DB8:0::/33", "::ffff:10.1.0.0/112", "010.1.2.4")
}

// addressSubjects has no IPv6 address that embeds an IPv4 one. A rendered file deliberately
// answers those as a lookup does; see TestHAProxyIPMapIgnoresEmbeddedIPv4Addresses.
var addressSubjects = strings.Fields("9.9.9.9 8.1.2.4 10.0.0.0 10.0.0.5 10.0.0.9 10.0.255.255 10.1.0.0 " +
	"10.1.2.3 10.1.2.4 10.1.2.30 10.1.3.0 10.2.0.0 10.3.0.7 10.9.9.0 192.0.2.1 192.0.2.200 192.0.2.201 " +
	"2001:db8::1 2001:db8:1::1 2001:db8:1::2 2001:db8:8000::1 2001:db9::1 fd00::1 64:1::1")
