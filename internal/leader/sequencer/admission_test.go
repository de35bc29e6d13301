package sequencer

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/pacing"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/lag"
)

func TestAdmissionFollowsTheReportedLag(t *testing.T) {
	for _, test := range []struct {
		name                 string
		lag                  time.Duration
		writesPerMillisecond int
		minRate, maxRate     float64
		expectedRefusal      string
	}{
		{"writes without reports", -1, 10, 1.7, 2, "no site reports"},
		{"writes while a site lags", 2 * time.Second, 10, 1.7, 2, "names the slowest"},
		{"writes while the fleet has room", 0, 3, 3.9, math.Inf(1), ""},
		{"staging without reports", -1, 0, 1.5, 1.7, ""},
		{"staging while a site lags", 2 * time.Second, 0, 1.5, 1.7, ""},
		{"staging while the fleet has room", 0, 0, 3.4, math.Inf(1), ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarnessWithLimit(t, 0)
			if test.writesPerMillisecond == 0 {
				h.submitRequest(txn.Request{Ops: buildPuts("set/", 50, 100_000)})
			}
			ops := buildPuts("app/", 500, 900)
			var startSize, writeCount int
			for ; h.now < time.Second; h.runFor(time.Millisecond) {
				var reports []lag.Report
				if test.lag >= 0 {
					reports = []lag.Report{{Sender: "site-1", Replica: "site-1", LogTime: int64(h.now - test.lag)}}
				}
				h.core.UpdatePacing(reports)
				for range test.writesPerMillisecond {
					writeCount++
					h.submitRequest(txn.Request{Token: writerSecret, Ops: ops[writeCount%len(ops):][:1]})
				}
				if h.now == time.Second/2 {
					startSize, _ = h.measureLog()
				}
			}
			endSize, _ := h.measureLog()
			rate := 2 * pacing.ComputeCost(float64(endSize-startSize), endSize-startSize, 0)
			if rate < test.minRate || rate > test.maxRate {
				t.Errorf("log rate = %.2f, expected %.1f to %.1f", rate, test.minRate, test.maxRate)
			}
			refusal := ""
			for _, reply := range h.replies {
				if reply.Err != nil {
					refusal = reply.Err.Error()
				}
			}
			if (refusal == "") != (test.expectedRefusal == "") || !strings.Contains(refusal, test.expectedRefusal) {
				t.Errorf("refusal = %q, expected %q", refusal, test.expectedRefusal)
			}
		})
	}
}

func TestFewSitesGetLongBlocksWhenThatCostsLittleOrOneLags(t *testing.T) {
	for _, test := range []struct{ commitLatency, lag, expectedInterval time.Duration }{
		{0, 0, time.Millisecond},
		{45 * time.Millisecond, 0, 15 * time.Millisecond},
		{0, time.Second, maxBlockInterval},
	} {
		h, ops := newHarnessWithLimit(t, 0), buildPuts("app/", 1, 1)
		h.isStalled = true
		var startCount int
		for ; h.now < 3*time.Second; h.runFor(time.Millisecond) {
			for len(h.proposed) > 0 && h.proposed[0].Time <= int64(h.now-test.commitLatency) {
				h.applyBlocks(h.proposed[0])
				h.proposed = h.proposed[1:]
			}
			h.core.UpdatePacing([]lag.Report{{Sender: "site-1", Replica: "site-1", LogTime: int64(h.now - test.lag)}})
			h.submitRequest(txn.Request{Ops: ops})
			if h.now == 2*time.Second {
				startCount = len(h.log)
			}
		}
		interval := time.Second / time.Duration(len(h.log)-startCount)
		if (interval - test.expectedInterval).Abs() > test.expectedInterval/8 {
			t.Errorf("%+v: a block every %v", test, interval)
		}
	}
}
