package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/lag"
)

// runWithBusySite runs for duration while a site of a large fleet lags and has no spare CPU.
func (h *harness) runWithBusySite(duration time.Duration) {
	h.setLimits(admission.Limits{SiteCount: admission.LargeFleetSiteCount})
	for end := h.now + duration; h.now < end; h.runFor(time.Millisecond) {
		h.core.UpdateAdmission([]lag.Report{{Sender: "a", Replica: "a", LogTime: int64(h.now - 2*time.Second)}})
	}
}

func TestFloorIsCommittedHoweverItIsBatched(t *testing.T) {
	const duration, maxLatency = 4 * time.Second, 500 * time.Millisecond
	for _, test := range []struct{ keyCount, valueSize, smallKeyCount int }{
		{132, 745, 0}, {165, 745, 0}, {1, 100_000, 0}, {1000, 745, 0}, {150, 745, 100},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			h, ops := newHarnessWithLimit(t, 0), buildPuts("app/", test.keyCount+test.smallKeyCount, test.valueSize)
			interval := time.Duration(max(float64(len(ops))/floorKeysPerSecond,
				float64(kv.SumSizes(ops))/floorBytesPerSecond) * float64(time.Second))
			var writes []*Submission
			for ; h.now < duration; h.runWithBusySite(interval) {
				writes = append(writes, h.submitRequest(txn.Request{Token: writerSecret, Ops: ops[:test.keyCount]}))
				if test.smallKeyCount > 0 {
					writes = append(writes, h.submitRequest(txn.Request{Token: writerSecret, Ops: ops[test.keyCount:]}))
				}
			}
			h.runWithBusySite(maxLatency)
			h.requireCommitted(writes)
		})
	}
}

func TestStagingLeavesALaggingSiteOnlyTheFloor(t *testing.T) {
	h, ops, ruleSet := newHarnessWithLimit(t, 0), buildPuts("app/", 33, 740), buildPuts("set/", 100, 100_000)
	for _, op := range ruleSet {
		clear(op.Value[len(op.Value)/4:]) // It compresses as the rated load does.
	}
	staged := h.submitRequest(txn.Request{Ops: ruleSet})
	for ; h.now < 3*time.Second; h.runWithBusySite(10 * time.Millisecond) {
		h.submitRequest(txn.Request{Token: writerSecret, Ops: ops})
	}
	if count := h.core.jobs.list[0].staging.opCount; h.hasReply(staged) || count < 5 || count > 20 {
		t.Errorf("staged %d values of 100 KB in 3s beside the floor, expected 5 to 20", count)
	}
}

func TestStagedRangeDeletesCauseNoRefusal(t *testing.T) {
	h, ops := newHarnessWithLimit(t, 1<<30), make([]kv.Op, 60_000)
	for i := range ops {
		ops[i] = kv.Op{Kind: kv.DeleteRange, Key: []byte("a"), End: []byte("b")}
	}
	staged := h.submitRequest(txn.Request{Ops: append(ops, buildPuts("a/", 1, 1)...)})
	for ; !h.hasReply(staged); h.runFor(20 * time.Millisecond) {
		h.expectCode(txn.Request{Token: writerSecret, Ops: buildPuts("app/", 1, 1)}, "")
	}
}

func TestExpiryKeepsUpWithLimitedWrites(t *testing.T) {
	const ttl, maxDelay, keysPerWrite = 200 * time.Millisecond, 300 * time.Millisecond, 50
	h := newHarnessWithLimit(t, 0)
	h.setLimits(admission.Limits{SiteCount: 1, MaxKeysPerSecond: 2000})
	for number := 0; h.now < 6*time.Second; h.runFor(10 * time.Millisecond) {
		ops := make([]kv.Op, keysPerWrite)
		for i := range ops {
			number++
			ops[i] = buildExpiringPut(fmt.Sprint("app/", number), ttl)
		}
		h.submitRequest(txn.Request{Token: writerSecret, Ops: ops})
	}
	for _, item := range h.listItems("app/") {
		if delay := h.now - time.Duration(item.ExpiresAt); delay > maxDelay {
			t.Fatalf("%s is %v past its expiry, expected at most %v", item.Key, delay, maxDelay)
		}
	}
}

func TestTokenCreatedAgainOwesNoWriteRate(t *testing.T) {
	h := newHarness(t)
	createToken := func(secret string, createdAt time.Time) txn.Request {
		h.writeOps(system.Tokens.Put(system.HashSecret(secret), system.Token{
			Name: "feed", SecretHash: system.HashSecret(secret), WritePrefixes: []string{"app/"}, WriteRate: 10,
			CreatedAt: createdAt,
		}))
		return txn.Request{Token: secret, Ops: buildPuts("app/", 500, 1)}
	}
	first := createToken("first", time.Unix(1, 0))
	h.expectCode(first, "")
	h.expectCode(first, errcode.Overloaded)
	second := createToken("second", time.Unix(2, 0))
	h.expectCode(second, "")
	h.expectCode(second, errcode.Overloaded)
}

func TestRuleSetUsesTheBurstOfAFixedLimitWithoutRefusingWrites(t *testing.T) {
	h := newHarness(t)
	h.core.limiter.BackgroundBurst = time.Second
	staged := h.submitRequest(txn.Request{Ops: buildPuts("set/", 10, fixedLogBytesPerSecond/20)})
	for ; !h.hasReply(staged); h.runFor(10 * time.Millisecond) {
		h.expectCode(txn.Request{Token: writerSecret, Ops: buildPuts("app/", 1, 1)}, "")
	}
	if h.now > 100*time.Millisecond {
		t.Errorf("half a second of the limit took %v, expected at most 100ms", h.now)
	}
}

func TestSeriesOfIncompressibleBatchesLeavesTheSiteFresh(t *testing.T) {
	t.Parallel()
	ops := buildPuts("set/", 1000, 740)
	site := startVersionedSite(t, ops)
	for range 3 {
		site.submitRequest(txn.Request{Ops: ops})
	}
	site.runBesideWrites(0, func() bool { return len(site.core.jobs.list) == 0 })
	if site.maxLag > 3*time.Second {
		t.Errorf("lag = %v, expected at most 3s", site.maxLag)
	}
}
