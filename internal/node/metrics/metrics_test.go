package metrics

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

func scrapeRegistry(registry *Registry) string {
	recorder := httptest.NewRecorder()
	registry.ServeHTTP(recorder, httptest.NewRequest("GET", "/metrics", nil))
	return recorder.Body.String()
}

func TestUnknownStalenessIsInfinite(t *testing.T) {
	for expected, milliseconds := range map[string]*int64{"+Inf": nil, "0.25": new(int64(250))} {
		registry := newEmptyRegistry()
		registry.addCollector(func(output sampleWriter) {
			writeStatus(output, &apitypes.Status{StalenessMs: milliseconds})
		})
		if actual := scrapeRegistry(registry); !strings.Contains(actual, "\nepilog_staleness_seconds "+expected+"\n") {
			t.Errorf("expected a staleness of %s in:\n%s", expected, actual)
		}
	}
}

func TestLatencyRecorderCreatesSeriesLazilyAndDoesNotAllocate(t *testing.T) {
	registry := newEmptyRegistry()
	recordLatency := registry.NewLatencyRecorder("GET /v1/scan")
	if actual := scrapeRegistry(registry); actual != "" {
		t.Errorf("an unused endpoint has series:\n%s", actual)
	}
	if allocationCount := testing.AllocsPerRun(100, func() { recordLatency(time.Millisecond) }); allocationCount != 0 {
		t.Errorf("%v allocations per request, expected 0", allocationCount)
	}
}

func BenchmarkRecordLatency(b *testing.B) {
	recordLatency := newEmptyRegistry().NewLatencyRecorder("GET /v1/kv/*")
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			start := time.Now()
			recordLatency(time.Since(start))
		}
	})
}
