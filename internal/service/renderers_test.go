package service

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestRendererThatStopsReportingFailsAndIsForgotten(t *testing.T) {
	var table rendererTable
	start, report := time.Now(), apitypes.RendererReport{Output: "host:/a"}
	testutil.RequireNoError(t, table.recordReport(report, start, LocalReader.checkPrefix))
	if listed := table.listRenderers(start.Add(rendererSilence)); listed[0].Failure != "" {
		t.Errorf("renderers %+v, expected a healthy one", listed)
	}
	listed := table.listRenderers(start.Add(time.Minute))
	if listed[0].Failure != apitypes.RenderSilent || listed[0].FailingForMs != 60_000 {
		t.Errorf("renderers %+v, expected one that has been silent for a minute", listed)
	}
	if listed := table.listRenderers(start.Add(rendererLifetime + time.Second)); len(listed) != 0 {
		t.Errorf("renderers %+v, expected none", listed)
	}
}

func TestRendererReportsAreAuthorizedAndLimited(t *testing.T) {
	var table rendererTable
	recordReport := func(readable, prefix, output string) errcode.Code {
		report := apitypes.RendererReport{Output: output, Prefix: []byte(prefix)}
		return errcode.Of(table.recordReport(report, time.Now(), newLoopbackCaller([]string{readable}).checkPrefix))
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
