package render

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func formatWithFingerprint(t *testing.T, format Formatter, snapshot *Snapshot, isNeeded bool) (string, fingerprint) {
	t.Helper()
	var content strings.Builder
	output := &Output{Writer: bufio.NewWriter(&content), needsFingerprint: isNeeded}
	testutil.RequireNoError(t, cmp.Or(format(output, snapshot), output.Flush()))
	return content.String(), output.fingerprint
}

func TestFingerprintIdentifiesTheEntriesAndChangesNone(t *testing.T) {
	lookup := NginxLookup{Source: "$uri", Variable: "pool"}
	blocks, blocksErr := NewNginxBlocksFormatter(64, lookup)
	geoBlock, geoErr := NewNginxGeoBlockFormatter(lookup)
	template, templateErr := ParseTemplate("", "{{.FingerprintKey}} {{.Fingerprint}}{{range .Items}} {{.Key}}{{end}}")
	testutil.RequireNoError(t, errors.Join(blocksErr, geoErr, templateErr))
	random, inputsByFingerprint := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for name, format := range map[string]Formatter{
		"haproxy-map": FormatHAProxyMap, "haproxy-ip-map": FormatHAProxyIPMap, "nginx-map": NewNginxMapFormatter(64),
		"nginx-geo": FormatNginxGeo, "map blocks": blocks, "geo block": geoBlock, "template": template,
	} {
		fingerprintsByInput := map[string]fingerprint{}
		for index := range uint64(300) {
			snapshot := &Snapshot{Index: index, clusterID: fmt.Sprint(random.IntN(2))}
			// Some of these entries are equal once their keys and values are concatenated.
			for _, key := range []string{"10.0.0.1", "10.0.0.11"} {
				if value := []string{"", "1", "11"}[random.IntN(3)]; value != "" {
					snapshot.Items = append(snapshot.Items, Item{key, value})
				}
			}
			input := fmt.Sprint(name, snapshot.clusterID, snapshot.Items)
			content, entry := formatWithFingerprint(t, format, snapshot, true)
			if previous, found := fingerprintsByInput[input]; found && previous != entry {
				t.Fatalf("%s: fingerprints %v and %v, expected one at every index", input, previous, entry)
			}
			fingerprintsByInput[input] = entry
			for part := range strings.FieldsSeq(entry.Key + " " + entry.Value) {
				if other := cmp.Or(inputsByFingerprint[part], input); other != input {
					t.Fatalf("%s and %s share %s", input, other, part)
				}
				inputsByFingerprint[part] = input
			}
			plain, _ := formatWithFingerprint(t, format, snapshot, false)
			entries, _, _ := strings.Cut(content, fingerprintComment)
			if entries != plain || entry.Value == "" || !strings.Contains(content, entry.Value) {
				t.Fatalf("%s: content = %q, expected %q and the fingerprint %v", input, content, plain, entry)
			}
		}
	}
}

// newProbedRenderer returns a Renderer whose proxy looks up the probe's key in the copy that the last reload has made.
func newProbedRenderer(node *testNode, path string) (renderer *Renderer, loadedPath string) {
	loadedPath = path + ".loaded"
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, value, _ := strings.Cut(readFile(loadedPath), "\n"+r.Header.Get(probeKeyHeader)+" ")
		fmt.Fprint(w, "other-file ", value)
	}))
	node.t.Cleanup(proxy.Close)
	renderer = node.newRenderer(path)
	renderer.File.ReloadCommand = `cp "$EPILOG_RENDER_FILE" ` + loadedPath
	renderer.File.ProbeURL, renderer.File.CommandTimeout = proxy.URL, time.Minute
	return renderer, loadedPath
}

func TestProbeRefusesEveryAnswerButTheFingerprint(t *testing.T) {
	t.Parallel()
	expected := fingerprint{Key: "key", Value: "123"}
	for name, handler := range map[string]http.HandlerFunc{
		"empty":         func(http.ResponseWriter, *http.Request) {},
		"echo":          func(w http.ResponseWriter, r *http.Request) { _ = r.Write(w) },
		"longer number": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "1234") },
		"error page":    func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "123", http.StatusBadGateway) },
		"redirect": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/" {
				http.Redirect(w, r, "/other", http.StatusFound)
			}
			fmt.Fprint(w, "123")
		},
	} {
		proxy := httptest.NewServer(handler)
		if err := (&File{ProbeURL: proxy.URL}).probeProxy(t.Context(), expected); err == nil {
			t.Errorf("%s: the answer confirms the file, expected an error", name)
		}
		proxy.Close()
	}
}

func TestProbeWaitsUntilNoOldWorkerAnswers(t *testing.T) {
	t.Parallel()
	const lastOldAnswer = 6
	var answerCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if count := answerCount.Add(1); count > lastOldAnswer || count%2 == 1 {
			fmt.Fprint(w, "123")
		}
	}))
	defer proxy.Close()
	file, installed := &File{ProbeURL: proxy.URL}, fileState{Fingerprint: fingerprint{Value: "123"}}
	path := filepath.Join(t.TempDir(), "map")
	testutil.RequireNoError(t, file.waitUntilServed(t.Context(), path, installed, handoverDuration, time.Minute))
	if count := answerCount.Load(); count <= lastOldAnswer {
		t.Errorf("the wait ended after %d answers, expected over %d", count, lastOldAnswer)
	}
}

func TestSingleRenderingFailsUntilTheProxyServesTheFile(t *testing.T) {
	t.Parallel()
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	node.CommitOps(blocktest.Put("p/a", "1"))
	renderer, loadedPath := newProbedRenderer(node, path)
	reload := renderer.File.ReloadCommand
	renderer.File.ReloadCommand, renderer.File.CommandTimeout = "", 100*time.Millisecond
	failure, _ := errors.AsType[stepError](renderer.RenderOnce(t.Context()))
	if failure.step != apitypes.RenderProbe {
		t.Errorf("failure = %+v, expected one of the probe", failure)
	}
	requireMode(t, buildSiblingPath(path, stateSuffix), 0o600)

	renderer.File.ReloadCommand, renderer.File.CommandTimeout = reload, time.Minute
	for range 2 { // The second run has a recorded reload, but the proxy has lost the file.
		testutil.RequireNoError(t, renderer.RenderOnce(t.Context()))
		testutil.RequireNoError(t, os.Remove(loadedPath))
	}
}

func TestRunRestoresAFingerprintThatAnotherRenderHasRemoved(t *testing.T) {
	t.Parallel()
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	node.CommitOps(blocktest.Put("p/a", "1"))
	renderer, _ := newProbedRenderer(node, path)
	runUntilCleanup(t, renderer)
	node.WaitUntil("the proxy serves the file", func() bool { return renderer.File.isServed(t.Context(), 0) })
	testutil.RequireNoError(t, node.newRenderer(path).RenderOnce(t.Context()))
	node.WaitUntil("the file has a fingerprint", func() bool {
		return strings.Contains(readFile(path), fingerprintComment)
	})
}

func TestProbeAcceptsALaterVersionOfAnotherRender(t *testing.T) {
	t.Parallel()
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	node.CommitOps(blocktest.Put("p/a", "1"))
	renderer, _ := newProbedRenderer(node, path)
	testutil.RequireNoError(t, renderer.RenderOnce(t.Context()))
	earlier, err := readFileState(path)
	testutil.RequireNoError(t, err)
	node.CommitOps(blocktest.Put("p/a", "2"))
	other, _ := newProbedRenderer(node, path)
	testutil.RequireNoError(t, other.RenderOnce(t.Context()))
	testutil.RequireNoError(t, renderer.File.waitUntilServed(t.Context(), path, earlier, 0, time.Second))
}

func TestProbeNeedsATemplateThatPrintsTheFingerprint(t *testing.T) {
	for _, text := range []string{"{{.Prefix}}", "{{range .Items}}{{$.Fingerprint}}{{end}}"} {
		format, err := ParseTemplate("pools", text)
		testutil.RequireNoError(t, err)
		output := &Output{Writer: bufio.NewWriter(&strings.Builder{}), needsFingerprint: true}
		if err := format(output, &Snapshot{}); err == nil || !strings.Contains(err.Error(), ".Fingerprint") {
			t.Errorf("%s: error = %v, expected one that names .Fingerprint", text, err)
		}
	}
}

func TestNginxGeoBlockRefusesParametersThatWouldBeSyntax(t *testing.T) {
	for _, lookup := range []NginxLookup{
		{"$a$b", "block", ""}, {"$a {", "block", ""}, {"", "", ""}, {"", "block", "\n"},
	} {
		if _, err := NewNginxGeoBlockFormatter(lookup); err == nil {
			t.Errorf("%+v is accepted, expected an error", lookup)
		}
	}
}
