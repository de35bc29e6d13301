package service

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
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

	if err := table.removeRenderer(newLoopbackCaller([]string{"b/"}), "host:/a"); errcode.Of(err) != errcode.Forbidden {
		t.Errorf("removal by a reader of another prefix: %v, expected forbidden", err)
	}
	testutil.RequireNoError(t, table.removeRenderer(LocalReader, "host:/a"))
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
		table.removeRenderer(LocalReader, "host:/a") == nil || len(table.listRenderers(time.Now())) != 1 {
		t.Fatal("a failed write was not reported, or the renderer is not listed")
	}
	testutil.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, table.recordReport(LocalReader, report, time.Now()))
	testutil.RequireNoError(t, restarted.loadFile(path, time.Now()))
	if listed := restarted.listRenderers(time.Now()); len(listed) != 1 {
		t.Errorf("renderers after a restart = %+v, expected one", listed)
	}
}

func TestRendererReportsAreAuthorizedAndLimited(t *testing.T) {
	var table rendererTable
	recordReport := func(readable, prefix, output string) errcode.Code {
		report := apitypes.RendererReport{Output: output, Prefix: []byte(prefix)}
		return errcode.Of(table.recordReport(newLoopbackCaller([]string{readable}), report, time.Now()))
	}
	for i := range maxRendererCount {
		if code := recordReport("a/", "a/", fmt.Sprint(i)); code != "" {
			t.Fatalf("renderer %d was refused with %s", i, code)
		}
	}
	actual := fmt.Sprint(recordReport("a/", "a/", "new"), " ", recordReport("b/", "b/", "0"), " ",
		recordReport("b/", "a/", "0"), " ", recordReport("a/", "a/", "0"))
	if expected := "overloaded forbidden unauthenticated "; actual != expected {
		t.Errorf("codes %q, expected %q", actual, expected)
	}
}
