package publish

import (
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

func TestReportTimesWritesToTheLastReplica(t *testing.T) {
	const ms = time.Millisecond
	p := &plan.Plan{Nodes: []plan.Node{{Name: "near", Role: plan.Replica}, {Name: "far", Role: plan.Replica}}}
	records := []HostRecord{{
		Arrivals: map[string][]record.Progress{"near": {{At: 150 * ms, Index: 2}, {At: 2100 * ms, Index: 4}}},
		Writer: &WriterRecord{
			Measurements: []Measurement{
				{Name: "7mb", End: 1000 * ms, IsPublication: true}, {Name: "peak", Start: 2000 * ms, End: 4000 * ms},
			},
			Writes: []Write{
				{ScheduledAt: 100 * ms, AnsweredAt: 140 * ms, Index: 2, ChangeCount: 1, IsTimed: true, IsRefused: true},
				{ScheduledAt: 2000 * ms, AnsweredAt: 2050 * ms, Index: 4, ChangeCount: 1, IsTimed: true, IsBurst: true},
				{ScheduledAt: 2001 * ms, ChangeCount: 3, IsBurst: true, IsRefused: true},
			},
		},
	}, {
		ClockSamples: []clocksync.Sample{{Offset: 50 * ms}},
		Arrivals:     map[string][]record.Progress{"far": {{At: 250 * ms, Index: 3}}},
	}}

	rows, err := BuildReport(p, records, nil)
	expected := []Row{
		{
			Name: "7mb", Seconds: []float64{1}, P50Ms: 200, P99Ms: 200, MaxSpreadMs: 160, CommitP99Ms: 40,
			RefusedCount: 1,
		},
		{
			Name: "peak", P50Ms: -1, P99Ms: -1, MaxSpreadMs: -1, CommitP99Ms: 50, AcceptedPerSecond: 0.5,
			AcceptedShare: 0.25,
		},
	}
	if err != nil || !reflect.DeepEqual(rows, expected) {
		t.Errorf("rows = %+v and error = %v, expected %+v", rows, err, expected)
	}
	if CheckFreshness(rows) == nil {
		t.Error("a commit that never reached a replica passed the freshness check")
	}
	if rows, err := BuildReport(p, records[:1], []string{"far"}); err != nil || CheckFreshness(rows) != nil {
		t.Errorf("without the excluded replica, rows = %+v and error = %v, expected a pass", rows, err)
	}
	if _, err := BuildReport(p, records[:1], nil); err == nil {
		t.Error("a report lacks the record of a replica, expected an error")
	}
}
