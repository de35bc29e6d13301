package service

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestRendererFailsUntilItConfirmsOrIsRemoved(t *testing.T) {
	path, start := filepath.Join(t.TempDir(), "renderers.json"), time.Now()
	var table *rendererTable
	restartNode := func() {
		table = &rendererTable{}
		testutil.RequireNoError(t, table.loadFile(path, start))
	}
	recordReport := func(report apitypes.RendererReport) {
		report.Output, report.Prefix = "host:/a", []byte("a/")
		testutil.RequireNoError(t, table.recordReport(LocalReader, report, start))
	}
	requireState := func(elapsed time.Duration, expected string) {
		t.Helper()
		var actual string
		for _, renderer := range table.listRenderers(start.Add(elapsed)) {
			actual += fmt.Sprintf("%s %d %s", renderer.Prefix, renderer.Index, renderer.Failure)
		}
		if actual != expected {
			t.Errorf("renderers after %s = %q, expected %q", elapsed, actual, expected)
		}
	}
	restartNode()
	recordReport(apitypes.RendererReport{Index: 7})
	requireState(rendererSilence, "a/ 7 ")
	requireState(1000*time.Hour, "a/ 7 silent")
	restartNode()
	recordReport(apitypes.RendererReport{Index: 8, Once: true})
	requireState(0, "a/ 0 silent")
	recordReport(apitypes.RendererReport{Index: 9})
	requireState(0, "a/ 9 ")

	err := table.removeRenderer(newLoopbackCaller([]string{"b/"}), "host:/a", "", start)
	if errcode.Of(err) != errcode.Forbidden {
		t.Errorf("removal by a reader of another prefix: %v, expected forbidden", err)
	}
	testutil.RequireNoError(t, table.removeRenderer(LocalReader, "host:/a", "", start))
	restartNode()
	requireState(0, "")

	recordReport(apitypes.RendererReport{Index: 10, Once: true, Failure: apitypes.RenderCheck})
	restartNode()
	requireState(1000*time.Hour, "a/ 10 check")
	recordReport(apitypes.RendererReport{Index: 11, Once: true})
	restartNode()
	requireState(0, "")
}

func TestRendererRegistrationIsSavedAfterADiskFailure(t *testing.T) {
	var table, restarted rendererTable
	path, report := filepath.Join(t.TempDir(), "absent", "renderers.json"), apitypes.RendererReport{Output: "host:/a"}
	testutil.RequireNoError(t, table.loadFile(path, time.Now()))
	if table.recordReport(LocalReader, report, time.Now()) == nil ||
		table.removeRenderer(LocalReader, "host:/a", "", time.Now()) == nil ||
		len(table.listRenderers(time.Now())) != 1 {
		t.Fatal("a failed write was not reported, or the renderer is not listed")
	}
	testutil.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, table.recordReport(LocalReader, report, time.Now()))
	testutil.RequireNoError(t, restarted.loadFile(path, time.Now()))
	if listed := restarted.listRenderers(time.Now()); len(listed) != 1 {
		t.Errorf("renderers after a restart = %+v, expected one", listed)
	}
}

// newTokenCaller returns the caller of a token that is not stored.
func newTokenCaller(token system.Token) *Caller {
	caller := &Caller{secret: token.Name, token: token, grants: buildGrants(&token)}
	caller.record.Store(&tokenRecord{})
	return caller
}

func newReader(name, prefix string) *Caller {
	return newTokenCaller(system.Token{Name: name, ReadPrefixes: []string{prefix}})
}

func requireRenderers(t *testing.T, table *rendererTable, now time.Time, expected ...string) {
	t.Helper()
	var actual []string
	for _, renderer := range table.listRenderers(now) {
		if !strings.HasPrefix(renderer.Output, "filler") {
			actual = append(actual, fmt.Sprint(renderer.Output, " ", string(renderer.Prefix), " ", renderer.Failure))
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("renderers = %q, expected %q", actual, expected)
	}
}

func TestRenderersThatShareANameAreTrackedApart(t *testing.T) {
	var table rendererTable
	now := time.Now()
	runRenderers := func(seconds int, caller *Caller, fileIDs ...string) {
		for range seconds {
			for _, fileID := range fileIDs {
				now = now.Add(time.Second)
				report := apitypes.RendererReport{Output: "host:/a", FileID: fileID, Prefix: []byte("a/")}
				testutil.RequireNoError(t, table.recordReport(caller, report, now))
			}
		}
	}
	const healthy, silent = "host:/a a/ ", "host:/a a/ silent"
	proxy := newReader("proxy", "a/")
	runRenderers(20, proxy, "first")
	for _, fileID := range []string{"short-1", "short-2", "short-3"} {
		runRenderers(1, proxy, fileID)
	}
	runRenderers(20, proxy, "rebooted")
	requireRenderers(t, &table, now, healthy)
	runRenderers(2, proxy, "rebooted", "twin")
	runRenderers(20, proxy, "twin")
	requireRenderers(t, &table, now, silent, healthy)
	runRenderers(20, proxy, "twin", "replacement")
	requireRenderers(t, &table, now, healthy, healthy)
	testutil.RequireNoError(t, table.removeRenderer(proxy, "host:/a", "twin", now))
	requireRenderers(t, &table, now, healthy)

	runRenderers(20, newReader("renamed", "a/"), "replacement")
	requireRenderers(t, &table, now, healthy)
	runRenderers(20, newReader("stranger", "a/"), "")
	requireRenderers(t, &table, now, silent, healthy)
}

func TestSuccessionOfARendererSurvivesARestart(t *testing.T) {
	const healthy, silent = "host:/a a/ ", "host:/a a/ silent"
	for fileIDs, expected := range map[string][]string{
		"old new": {healthy}, "old short new": {healthy}, "twin new twin": {silent, healthy},
	} {
		path, now := filepath.Join(t.TempDir(), "renderers.json"), time.Now()
		var table *rendererTable
		for _, reportedIDs := range []string{fileIDs, "new", strings.Repeat("new ", 20)} {
			table = &rendererTable{}
			testutil.RequireNoError(t, table.loadFile(path, now))
			for fileID := range strings.FieldsSeq(reportedIDs) {
				now = now.Add(time.Second)
				report := apitypes.RendererReport{Output: "host:/a", FileID: fileID, Prefix: []byte("a/")}
				testutil.RequireNoError(t, table.recordReport(LocalReader, report, now))
			}
		}
		requireRenderers(t, table, now, expected...)
	}
}

func TestRestartedRendererDoesNotSucceedItsTwin(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "renderers.json"), time.Now()
	var table *rendererTable
	restartAndReport := func(fileIDs ...string) {
		table = &rendererTable{}
		testutil.RequireNoError(t, table.loadFile(path, now))
		for _, fileID := range slices.Repeat(fileIDs, 20) {
			now = now.Add(time.Second)
			report := apitypes.RendererReport{Output: "host:/a", FileID: fileID, Prefix: []byte("a/")}
			testutil.RequireNoError(t, table.recordReport(LocalReader, report, now))
		}
	}
	restartAndReport("restarted", "dead")
	testutil.RequireNoError(t, table.removeRenderer(LocalReader, "host:/a", "restarted", now))
	restartAndReport("dead")
	restartAndReport("restarted")
	requireRenderers(t, table, now, "host:/a a/ silent", "host:/a a/ ")
	restartAndReport("restarted", "replacement")
	requireRenderers(t, table, now, "host:/a a/ ", "host:/a a/ ")
}

func TestReportWithoutAFileIDConfirmsOnlyItsOwnToken(t *testing.T) {
	var table rendererTable
	now, report := time.Now(), apitypes.RendererReport{Output: "host:/a", Prefix: []byte("a/")}
	testutil.RequireNoError(t, table.recordReport(newReader("proxy", "a/"), report, now))
	now = now.Add(time.Minute)
	testutil.RequireNoError(t, table.recordReport(newReader("stranger", "a/"), report, now))
	requireRenderers(t, &table, now, "host:/a a/ silent", "host:/a a/ ")
}

func TestRendererEndsTheFailureOfASingleRunForAnyProxy(t *testing.T) {
	var table rendererTable
	now := time.Now()
	report := apitypes.RendererReport{Output: "host:/a", FileID: "file/proxy", Prefix: []byte("a/")}
	singleRun := report
	singleRun.FileID, singleRun.Once, singleRun.Failure = "file/none", true, apitypes.RenderEmpty
	testutil.RequireNoError(t, table.recordReport(newReader("setup", "a/"), singleRun, now))
	testutil.RequireNoError(t, table.recordReport(newReader("proxy", "a/"), report, now))
	requireRenderers(t, &table, now, "host:/a a/ ")
}

func TestOnlyItsOwnerOrAWriterRemovesARenderer(t *testing.T) {
	owner := newReader("proxy", "a/")
	for caller, expected := range map[*Caller]errcode.Code{
		owner: "", newReader("stranger", "a/"): errcode.Forbidden, LocalReader: errcode.Forbidden,
		newTokenCaller(system.Token{Name: "writer", WritePrefixes: []string{"a/"}}): "",
		newTokenCaller(system.Token{Name: "admin", Admin: true}):                    "",
	} {
		var table rendererTable
		report := apitypes.RendererReport{Output: "host:/a", FileID: "id", Prefix: []byte("a/")}
		testutil.RequireNoError(t, table.recordReport(owner, report, time.Now()))
		if code := errcode.Of(table.removeRenderer(caller, "host:/a", "", time.Now())); code != expected {
			t.Errorf("removal by %q: code %q, expected %q", caller.Name(), code, expected)
		}
	}
}

func TestNoTokenDisplacesTheRenderersOfAnother(t *testing.T) {
	for _, isOnce := range []bool{true, false} {
		var table rendererTable
		now, other := time.Now(), newReader("other", "other/")
		for i := range 2 * maxRendererCount {
			report := apitypes.RendererReport{
				Output: fmt.Sprint("filler", i), Prefix: fmt.Append(nil, "other/", i), Once: isOnce,
				Failure: apitypes.RenderEmpty,
			}
			isRefused := errcode.Of(table.recordReport(other, report, now)) == errcode.Overloaded
			if isRefused != (!isOnce && i >= maxRendererCount) {
				t.Fatalf("renderer %d: refused = %t", i, isRefused)
			}
		}
		registered := apitypes.RendererReport{Output: "filler0", Prefix: []byte("other/0")}
		testutil.RequireNoError(t, table.recordReport(other, registered, now))
		report := apitypes.RendererReport{Output: "host:/a", Prefix: []byte("a/")}
		if code := errcode.Of(table.recordReport(other, report, now)); code != errcode.Forbidden {
			t.Errorf("report of an unreadable prefix: code %q, expected forbidden", code)
		}
		testutil.RequireNoError(t, table.recordReport(newReader("proxy", "a/"), report, now))
		expected := []string{"host:/a a/ "}
		if !isOnce {
			expected = append(expected, "untracked-files other/ limit")
		}
		requireRenderers(t, &table, now, expected...)
		if count := len(table.listRenderers(now)); count != maxRendererCount+len(expected)-1 {
			t.Errorf("%d renderers are listed, expected %d and the overflow record", count, maxRendererCount)
		}
	}
}

func TestRenderersAreMergedOnlyFromANewerCopy(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "renderers.json"), time.Now()
	startNode := func(content []byte, copies ...[]byte) *rendererTable {
		table := &rendererTable{}
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		_ = table.loadFile(path, now) // A damaged file is one of the cases.
		if isNew := !bytes.HasSuffix(content, []byte("}")); table.isIncomplete() != isNew {
			t.Errorf("incomplete = %t after loading %q", !isNew, content)
		}
		testutil.RequireNoError(t, table.mergeCopies(copies))
		return table
	}
	const silent = "host:/a a/ silent"
	table := startNode([]byte(`[{"output":"host:/a","prefix_base64":"YS8=","index":0,"failure":"silent"}]`))
	requireRenderers(t, table, now, silent)
	withOne := table.exportCopy()
	report := apitypes.RendererReport{Output: "host:/a", FileID: "id", Prefix: []byte("a/")}
	testutil.RequireNoError(t, table.recordReport(newReader("proxy", "a/"), report, now.Add(time.Minute)))
	requireRenderers(t, table, now, "host:/a a/ ")
	withOwner := table.exportCopy()
	testutil.RequireNoError(t, table.removeRenderer(LocalReader, "host:/a", "id", now))
	withNone := table.exportCopy()

	requireRenderers(t, startNode(nil, nil, []byte("{"), withOne, withOwner), now, silent)
	requireRenderers(t, startNode([]byte("{damaged"), withOwner), now, silent)
	requireRenderers(t, startNode(nil, withOwner, withNone), now)
	requireRenderers(t, startNode(withNone, withOwner), now)
	requireRenderers(t, startNode([]byte(`{"revision":1}`), withOwner), now, silent)
}

func TestOnlyANewDataDirectoryAwaitsTheCopiesOfItsRenderers(t *testing.T) {
	for _, test := range []struct {
		content               string
		hasData, isIncomplete bool
	}{{"", false, true}, {"", true, false}, {"[]", true, false}, {`{"revision":0}`, true, true}} {
		path, hasData := filepath.Join(t.TempDir(), "renderers.json"), test.hasData
		if test.content != "" {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(test.content), 0o600))
		}
		for start := range 3 {
			var table rendererTable
			testutil.RequireNoError(t, table.loadFile(path, time.Now()))
			testutil.RequireNoError(t, table.recordOrigin(hasData))
			if table.isIncomplete() != test.isIncomplete {
				t.Errorf("%+v, start %d: incomplete = %t", test, start, !test.isIncomplete)
			}
			if hasData = true; start == 1 {
				report := apitypes.RendererReport{Output: "host:/a"}
				testutil.RequireNoError(t, table.recordReport(LocalReader, report, time.Now()))
			}
		}
	}
}

func TestEphemeralRendererEndsAfterItsSilence(t *testing.T) {
	path, start := filepath.Join(t.TempDir(), "renderers.json"), time.Now()
	restartNode := func() *rendererTable {
		table := &rendererTable{}
		testutil.RequireNoError(t, table.loadFile(path, start))
		return table
	}
	table := restartNode()
	for output, ephemeral := range map[string]time.Duration{"host:/a": time.Minute, "host:/b": 0} {
		report := apitypes.RendererReport{Output: output, Prefix: []byte("a/"), Ephemeral: ephemeral}
		testutil.RequireNoError(t, table.recordReport(LocalReader, report, start))
	}
	requireRenderers(t, table, start.Add(time.Minute), "host:/a a/ silent", "host:/b a/ silent")
	table = restartNode()
	requireRenderers(t, table, start.Add(time.Minute), "host:/a a/ silent", "host:/b a/ silent")
	requireRenderers(t, table, start.Add(time.Minute+time.Second), "host:/b a/ silent")
	requireRenderers(t, restartNode(), start, "host:/b a/ silent")
}

func TestManyRenderersOfOnePrefixAreListedAsTheOneFurthestBehind(t *testing.T) {
	var table rendererTable
	now, edge := time.Now(), newReader("edge", "edge/")
	recordReport := func(number int, index uint64, failure apitypes.RenderFailure) error {
		return table.recordReport(edge, apitypes.RendererReport{
			Output: fmt.Sprint("server-", number), Prefix: fmt.Append(nil, "edge/", number%3), Index: index,
			Failure: failure, IsProbed: number != 30,
		}, now)
	}
	for number := range 1024 {
		testutil.RequireNoError(t, recordReport(number, 9, ""))
	}
	testutil.RequireNoError(t, errors.Join(recordReport(300, 8, ""), recordReport(301, 9, apitypes.RenderRead),
		recordReport(304, 7, "")))
	var actual []string
	for _, r := range table.listRenderers(now) {
		actual = append(actual, fmt.Sprintf("%s %s %d %t %s", r.Output, r.Prefix, r.Index, r.IsProbed, r.Failure))
	}
	expected := []string{"server-2 edge/2 9 true ", "server-300 edge/0 8 false ", "server-301 edge/1 7 true read"}
	if !slices.Equal(actual, expected) {
		t.Errorf("renderers = %q, expected %q", actual, expected)
	}

	// Another token's prefixes displace only its own.
	for number := range 100 {
		testutil.RequireNoError(t, table.removeRenderer(edge, fmt.Sprint("server-", number), "", now))
		testutil.RequireNoError(t, table.removeRenderer(edge, fmt.Sprint("server-", 500+number), "", now))
	}
	for number := range 150 {
		report := apitypes.RendererReport{
			Output: fmt.Sprint("filler", number), Prefix: fmt.Append(nil, "other/", number),
		}
		_ = table.recordReport(newReader("other", "other/"), report, now) // The last ones are refused.
	}
	if count := len(table.listRenderers(now)); count != maxRendererCount+1 {
		t.Errorf("%d renderers are listed, expected %d and the overflow record", count, maxRendererCount)
	}
	number := 2000
	for recordReport(number, 9, "") == nil {
		number++
	}
	if expected := 2000 + 200 - (maxRendererCount - 3); number != expected {
		t.Errorf("server %d is the first that is refused, expected %d", number, expected)
	}
}

func TestConcurrentRegistrationsShareWrites(t *testing.T) {
	const reportCount = 500
	var table rendererTable
	path, now := filepath.Join(t.TempDir(), "renderers.json"), time.Now()
	testutil.RequireNoError(t, errors.Join(table.loadFile(path, now), table.recordOrigin(true)))
	var started, finished sync.WaitGroup
	started.Add(reportCount)
	table.mutex.Lock()
	for number := range reportCount {
		finished.Go(func() {
			started.Done()
			report := apitypes.RendererReport{Output: fmt.Sprintf("server-%03d", number), Prefix: []byte("a/")}
			err := table.recordReport(LocalReader, report, now)
			if err != nil || !bytes.Contains(table.exportCopy(), []byte(report.Output)) {
				t.Errorf("%s is not saved when its report returns %v", report.Output, err)
			}
		})
	}
	started.Wait()
	table.mutex.Unlock()
	finished.Wait()
	if revision, _ := table.getRevisions(); revision >= reportCount {
		t.Errorf("%d registrations took %d revisions, expected fewer", reportCount, revision)
	}
}
