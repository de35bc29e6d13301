package sequencer

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/lag"
)

func TestFloorIsCommittedOnAVersionedPrefix(t *testing.T) {
	const duration, maxLatency = 3 * time.Second, 200 * time.Millisecond
	for _, test := range []struct {
		batchSize, valueSize, keyCount int
		kind                           kv.OpKind
	}{
		{65, 745, 10_000, kv.Put}, {100, 745, 10_000, kv.Put}, {100, 745, 100, kv.Put}, {150, 745, 10_000, kv.Put},
		{150, 745, 150, kv.Put}, {1000, 745, 10_000, kv.Put}, {1000, 745, 1000, kv.Put}, {1000, 20, 10_000, kv.Put},
		{1, 60_000, 100, kv.Put}, {1, 100_000, 1, kv.Put}, {150, 745, 10_000, kv.Delete},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			h, ops := newHarnessWithLimit(t, 0), buildPuts("app/", test.keyCount, test.valueSize)
			h.core.limiter.BackgroundBurst = time.Second
			h.writeOps(ops...)
			h.writeOps(versions.BuildMarkOp([]byte("app/")))
			h.runWithBusySite(time.Second)
			interval := time.Duration(float64(test.batchSize) * float64(time.Second) *
				max(1.0/floorKeysPerSecond, float64(ops[0].Size())/floorBytesPerSecond))
			var writes []*Submission
			for start := h.now; h.now < start+duration; {
				batch := make([]kv.Op, test.batchSize)
				for i := range batch {
					op := ops[(len(writes)*test.batchSize+i)%len(ops)]
					if batch[i] = (kv.Op{Kind: test.kind, Key: op.Key}); test.kind == kv.Put {
						batch[i].Value = slices.Clone(op.Value)
						batch[i].Value[0] += byte(len(writes) + 1)
					}
				}
				writes = append(writes, h.submitRequest(txn.Request{Token: writerSecret, Ops: batch}))
				h.runWithBusySite(start + time.Duration(len(writes))*interval - h.now)
			}
			h.runWithBusySite(maxLatency)
			h.requireCommitted(writes)
		})
	}
}

func (h *harness) checkCommitted(writes []*Submission) error {
	for i, write := range writes {
		if !h.hasReply(write) {
			return fmt.Errorf("write %d of %d has no reply", i, len(writes))
		}
		if err := h.replies[write].Err; err != nil {
			return fmt.Errorf("write %d of %d has failed: %w", i, len(writes), err)
		}
	}
	return nil
}

func (h *harness) requireCommitted(writes []*Submission) {
	h.Helper()
	if err := h.checkCommitted(writes); err != nil {
		h.Fatal(err)
	}
}

// simulatedSite receives the log of a harness at rate times the rated load, and reports its progress.
type simulatedSite struct {
	*harness
	rate float64
	// oneWayDelay applies to blocks and to reports.
	oneWayDelay time.Duration
	// appliedTimes has the time at which the site has applied each block.
	appliedTimes []time.Duration
	maxLag       time.Duration
	// The leader knows of the marks among reportedCount blocks. unmarkedSize is the bytes after the last.
	reportedCount, unmarkedSize int
	markTime                    int64
}

const markSpacing = 120_000

// runBesideWrites writes writeCount keys with ordinary values every 10 ms, until isDone.
func (s *simulatedSite) runBesideWrites(writeCount int, isDone func() bool) {
	s.setLimits(admission.Limits{SiteCount: admission.LargeFleetSiteCount})
	ops := buildOrdinaryPuts("app/", 3000)
	var writes []*Submission
	for ; !isDone(); s.runFor(time.Millisecond) {
		if s.now%(10*time.Millisecond) == 0 && writeCount > 0 {
			batch := ops[len(writes)*writeCount%len(ops):][:writeCount]
			writes = append(writes, s.submitRequest(txn.Request{Token: writerSecret, Ops: batch}))
		}
		s.reportProgress()
	}
	s.runFor(2 * admission.MaxBlockInterval)
	s.requireCommitted(writes)
}

// preloadVersioned commits ops under the versioned prefix "set/", which the site applies without a queue.
func (s *simulatedSite) preloadVersioned(ops []kv.Op) {
	s.writeOps(ops...)
	s.writeOps(versions.BuildMarkOp([]byte("set/")))
	for _, applied := range s.log {
		s.appliedTimes = append(s.appliedTimes, time.Duration(applied.Time)+s.oneWayDelay)
	}
}

func (s *simulatedSite) reportProgress() {
	for _, next := range s.log[len(s.appliedTimes):] {
		start := time.Duration(next.Time) + s.oneWayDelay
		if len(s.appliedTimes) > 0 {
			start = max(start, s.appliedTimes[len(s.appliedTimes)-1])
		}
		end := start + time.Duration(float64(len(next.Bytes()))/admission.RatedLogBytesPerSecond/s.rate*
			float64(time.Second))
		s.appliedTimes, s.maxLag = append(s.appliedTimes, end), max(s.maxLag, end-time.Duration(next.Time))
	}
	// The report is the sample from before the last one, with the last mark that has had time to arrive.
	sampledAt := (s.now - s.oneWayDelay).Truncate(lag.SampleInterval) - lag.SampleInterval
	for s.reportedCount < len(s.appliedTimes) && s.appliedTimes[s.reportedCount] <= s.now-s.oneWayDelay {
		if s.unmarkedSize += len(s.log[s.reportedCount].Bytes()); s.unmarkedSize >= markSpacing {
			s.unmarkedSize, s.markTime = 0, s.log[s.reportedCount].Elapsed
		}
		s.reportedCount++
	}
	if index, _ := slices.BinarySearch(s.appliedTimes, sampledAt); index > 0 && s.now%admission.UpdateInterval == 0 {
		logTime := s.log[index-1].Time + int64(s.now-s.oneWayDelay-s.appliedTimes[index-1])
		s.core.UpdateAdmission([]lag.Report{
			{Sender: "a", Replica: "a", LogTime: logTime, SpareCores: 4, MarkTime: s.markTime},
		})
	}
}

// buildOrdinaryPuts returns puts of the size of the rated load's, which compress as those do.
func buildOrdinaryPuts(prefix string, count int) []kv.Op {
	ops := buildPuts(prefix, count, 740)
	for _, op := range ops {
		clear(op.Value[170:])
	}
	return ops
}

// stageBesideWrites returns the changes a second at which ops commit after 3 s of the writes.
func (s *simulatedSite) stageBesideWrites(writeCount int, ops []kv.Op) float64 {
	start := s.now + 3*time.Second
	s.runBesideWrites(writeCount, func() bool { return s.now >= start })
	staged := s.submitRequest(txn.Request{Ops: ops})
	s.runBesideWrites(writeCount, func() bool { return s.hasReply(staged) })
	s.requireCommitted([]*Submission{staged})
	return float64(len(ops)) / (s.now - start).Seconds()
}

func TestStagingKeepsItsRateAndTheSiteFresh(t *testing.T) {
	// The reported staleness exceeds the lag by up to a second.
	// A quarter of the rated load is 750 changes a second.
	const maxLag, highRate = 2 * time.Second, 0.9 * 2250
	const near, far = 130 * time.Millisecond, 450 * time.Millisecond
	for name, test := range map[string]struct {
		siteRate    float64
		oneWayDelay time.Duration
		writeCount  int
		ops         []kv.Op
		minRate     float64
		isVersioned bool
	}{
		"rule set, quarter to spare":       {1.25, near, 30, buildOrdinaryPuts("set/", 9500), 1000, false},
		"import, quarter to spare":         {1.25, near, 15, buildOrdinaryPuts("set/", 30_000), highRate, false},
		"import beside the rated load":     {1.25, near, 30, buildOrdinaryPuts("set/", 15_000), 750, false},
		"incompressible, quarter to spare": {1.25, near, 0, buildPuts("set/", 30_000, 740), 750, false},
		"versioned, quarter to spare":      {1.25, near, 0, buildOrdinaryPuts("set/", 15_000), 1500, true},
		"versioned, distant site":          {20, far, 0, buildOrdinaryPuts("set/", 15_000), highRate, true},
		"import, distant site":             {20, far, 30, buildOrdinaryPuts("set/", 20_000), highRate, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := simulatedSite{rate: test.siteRate, oneWayDelay: test.oneWayDelay}
			site.harness = newHarnessWithLimit(t, 0)
			if test.isVersioned {
				site.preloadVersioned(test.ops)
			}
			rate := site.stageBesideWrites(test.writeCount, test.ops)
			if rate < test.minRate || site.maxLag > maxLag {
				t.Errorf("staged %.0f changes/s with a lag of %v, expected at least %.0f and at most %v",
					rate, site.maxLag, test.minRate, maxLag)
			}
		})
	}
}

// startVersionedSite returns a site with a quarter to spare, which has applied ops under the versioned prefix "set/".
func startVersionedSite(t *testing.T, ops []kv.Op) *simulatedSite {
	site := &simulatedSite{harness: newHarnessWithLimit(t, 0), rate: 1.25, oneWayDelay: 100 * time.Millisecond}
	site.core.limiter.BackgroundBurst = time.Second
	site.preloadVersioned(ops)
	start := site.now + 3*time.Second
	site.runBesideWrites(0, func() bool { return site.now >= start })
	return site
}

func TestVersionRecordsOfDeletedRangesFollowTheSite(t *testing.T) {
	t.Parallel()
	const rangeCount = 6
	var ops []kv.Op
	for i := range rangeCount {
		ops = append(ops, buildOrdinaryPuts(fmt.Sprint("set/", i, "/"), 4000)...)
	}
	site := startVersionedSite(t, ops)
	for i := range rangeCount {
		deletion := site.submitRequest(txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, fmt.Append(nil, "set/", i))}})
		site.runBesideWrites(0, func() bool { return site.hasReply(deletion) })
		site.requireCommitted([]*Submission{deletion})
	}
	if site.maxLag > time.Second {
		t.Errorf("lag = %v, expected at most 1s", site.maxLag)
	}
}

func TestTransactionsOnTheSameKeysStageTheirVersionsOnce(t *testing.T) {
	t.Parallel()
	const transactionCount = 8
	ops := buildOrdinaryPuts("set/", 1500)
	site := startVersionedSite(t, ops)
	initialSize, _ := site.measureLog()
	var writes []*Submission
	for range transactionCount {
		writes = append(writes, site.submitRequest(txn.Request{Ops: ops}))
	}
	site.runBesideWrites(0, func() bool { return len(site.core.jobs.list) == 0 })
	site.requireCommitted(writes)
	size, _ := site.measureLog()
	if ratio := float64(size-initialSize) / float64(transactionCount*initialSize); ratio > 2.2 {
		t.Errorf("the log is %.1f times that of the changes, expected at most 2.2", ratio)
	}
}

func TestVersionedIncompressibleTransactionLeavesTheSiteFresh(t *testing.T) {
	for _, test := range []struct {
		siteRate    float64
		oneWayDelay time.Duration
	}{{1.25, 100 * time.Millisecond}, {1.6, 10 * time.Millisecond}, {1.6, 130 * time.Millisecond}} {
		t.Run(fmt.Sprint(test.siteRate, test.oneWayDelay), func(t *testing.T) {
			t.Parallel()
			site := startVersionedSite(t, buildPuts("set/", 8000, 740))
			site.rate, site.oneWayDelay = test.siteRate, test.oneWayDelay
			site.stageBesideWrites(0, buildPuts("set/", 8000, 739))
			if site.maxLag > 2200*time.Millisecond {
				t.Errorf("lag = %v, expected at most 2.2s", site.maxLag)
			}
		})
	}
}

// versionedRandomLinkFactor is the link that the manual names for edits of versioned values that do not compress, over
// the one for JSON.
const versionedRandomLinkFactor = 8

func TestSingleIncompressibleBatchLeavesTheSiteFresh(t *testing.T) {
	for name, test := range map[string]struct {
		prefix                string
		batchSize, writeCount int
	}{
		"versioned":                         {"set/", 3000, 0},
		"versioned and smaller":             {"set/", 2000, 0},
		"versioned beside the rated load":   {"set/", 1350, 30},
		"unversioned beside the rated load": {"other/", 3300, 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := startVersionedSite(t, buildPuts("set/", 3000, 740))
			site.stageBesideWrites(test.writeCount, buildPuts(test.prefix, test.batchSize, 739))
			if site.maxLag > 2*time.Second {
				t.Errorf("lag = %v, expected at most 2s", site.maxLag)
			}
		})
	}
}

func TestIncompressibleBatchHardlyDelaysASiteWithTheLinkForIt(t *testing.T) {
	t.Parallel()
	site := startVersionedSite(t, buildPuts("set/", 3000, 740))
	site.rate *= versionedRandomLinkFactor
	site.stageBesideWrites(0, buildPuts("set/", 3000, 739))
	if site.maxLag > time.Second/2 {
		t.Errorf("lag = %v, expected at most 500ms", site.maxLag)
	}
}

func TestIncompressibleBatchesOfWaitingWritersLeaveTheSiteFresh(t *testing.T) {
	const duration, maxLag = 8 * time.Second, 2500 * time.Millisecond
	for _, test := range []struct {
		prefix                 string
		batchSize, writerCount int
	}{{"set/", 3000, 1}, {"other/", 3000, 1}, {"other/", 1200, 2}, {"other/", 200, 12}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			site := startVersionedSite(t, buildPuts("set/", 3000, 740))
			ops, end := buildPuts(test.prefix, test.batchSize*test.writerCount, 739), site.now+duration
			var writes []*Submission
			lastWrites := make([]*Submission, test.writerCount)
			site.runBesideWrites(0, func() bool {
				for i, last := range lastWrites {
					if site.now < end && (last == nil || site.hasReply(last)) {
						lastWrites[i] = site.submitRequest(txn.Request{Ops: ops[i*test.batchSize:][:test.batchSize]})
						writes = append(writes, lastWrites[i])
					}
				}
				return site.now >= end && site.checkCommitted(lastWrites) == nil || site.now >= 3*end
			})
			if site.requireCommitted(writes); site.maxLag > maxLag {
				t.Errorf("lag = %v after %d batches, expected at most %v", site.maxLag, len(writes), maxLag)
			}
		})
	}
}

func TestLoweredGuaranteedRateKeepsANarrowSiteFreshInAnIncompressibleBatch(t *testing.T) {
	t.Parallel()
	rate := system.DefaultGuaranteedRate
	rate.BytesPerSecond /= versionedRandomLinkFactor
	for _, batchSize := range []int{400, 2000, 3000} {
		site := startVersionedSite(t, buildPuts("set/", 3000, 740))
		site.writeOps(system.GuaranteedRates.Put("", rate))
		site.stageBesideWrites(0, buildPuts("set/", batchSize, 739))
		if site.maxLag > 2*time.Second {
			t.Errorf("lag = %v with %d keys, expected at most 2s", site.maxLag, batchSize)
		}
	}
}

func TestSingleBatchWithinTheFloorMeetsItsTimeoutWhileASiteLags(t *testing.T) {
	for batchSize, smallKeysPerSecond := range map[int]int{700: 2600, 3300: 0, 1500: 2700, 3000: 2400} {
		t.Run(fmt.Sprint(batchSize, " keys"), func(t *testing.T) {
			t.Parallel()
			ops := buildPuts("set/", batchSize, 740)
			smallOps := buildPuts("app/", smallKeysPerSecond/100, 740)
			h := startVersionedSite(t, ops).harness
			batch := h.submitRequest(txn.Request{Ops: ops})
			end := h.now + txn.EstimateTimeout(batch.Request.Size(), batchSize)
			for h.now < end && !h.hasReply(batch) {
				if len(smallOps) > 0 {
					h.submitRequest(txn.Request{Token: writerSecret, Ops: smallOps})
				}
				h.runWithBusySite(10 * time.Millisecond)
			}
			h.requireCommitted([]*Submission{batch})
		})
	}
}

// checkConsecutiveBatches writes ops again and again at the rated load, as a writer that waits for each reply does.
// It returns an error unless each batch commits before the next is due, while a site lags.
func checkConsecutiveBatches(t *testing.T, ops []kv.Op) error {
	h := startVersionedSite(t, ops).harness
	for first := h.submitRequest(txn.Request{Ops: ops}); !h.hasReply(first); {
		h.runWithBusySite(time.Millisecond)
	}
	for range 3 {
		batch := h.submitRequest(txn.Request{Ops: ops})
		h.runWithBusySite(time.Duration(len(ops)) * time.Second / 3000)
		if err := h.checkCommitted([]*Submission{batch}); err != nil {
			return err
		}
	}
	return nil
}

func TestConsecutiveLargeBatchesGetTheFloorWhileASiteLags(t *testing.T) {
	t.Parallel()
	const batchSize = 1000
	testutil.RequireNoError(t, checkConsecutiveBatches(t, buildOrdinaryPuts("set/", batchSize)))
	testutil.RequireNoError(t, checkConsecutiveBatches(t, buildPuts("set/", batchSize, 740)))
}

func TestFloorIsCommittedInLongTransactionsWhileTheSiteHasRoom(t *testing.T) {
	t.Parallel()
	const batchSize, transactionCount = 4000, 6
	ops := buildPuts("set/", 2*batchSize, 740)
	site := startVersionedSite(t, ops)
	site.rate = 20
	var writes []*Submission
	for i := range transactionCount {
		writes = append(writes, site.submitRequest(txn.Request{Ops: ops[i%2*batchSize:][:batchSize]}))
		end := site.now + batchSize*time.Second/floorKeysPerSecond - 2*admission.MaxBlockInterval
		site.runBesideWrites(0, func() bool { return site.now >= end })
		site.requireCommitted(writes[:i])
	}
}

func TestExpiryOfManyKeysFollowsTheSite(t *testing.T) {
	t.Parallel()
	const ttl, maxExpiryDuration = 8 * time.Second, 7 * time.Second
	ops := buildPuts("", 30_000, 50)
	for i, op := range ops {
		ops[i] = buildExpiringPut("app/"+hex.EncodeToString(op.Value), ttl)
	}
	site := startVersionedSite(t, ops)
	site.runBesideWrites(0, func() bool { return site.now >= ttl+maxExpiryDuration })
	if count := len(site.listItems("app/")); count > 0 || site.maxLag > time.Second {
		t.Errorf("%d keys remain with a lag of %v, expected none and at most 1s", count, site.maxLag)
	}
}

func TestSmallDeletesOfLargeVersionedValuesFollowTheSite(t *testing.T) {
	t.Parallel()
	ops := buildPuts("set/", 600, 64_000)
	for _, op := range ops {
		clear(op.Value[15_000:])
	}
	site := startVersionedSite(t, ops)
	for _, op := range ops {
		site.submitRequest(txn.Request{Ops: []kv.Op{{Kind: kv.Delete, Key: op.Key}}})
		for range 8 {
			site.runFor(time.Millisecond)
			site.reportProgress()
		}
	}
	if site.maxLag > 2500*time.Millisecond {
		t.Errorf("lag = %v, expected at most 2.5s", site.maxLag)
	}
}

func TestRuleSetProgressesBesideStagedVersionedWrites(t *testing.T) {
	const ratedKeysPerMillisecond, minKeysPerSecond = 3, 2250
	for _, test := range []struct{ batchSize, ruleSetSize, importSize int }{
		{65, 4500, 0}, {150, 4500, 0}, {1000, 4500, 0}, {65, 2250, 9000},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			ops := buildOrdinaryPuts("set/", 2*test.batchSize)
			h := startVersionedSite(t, ops).harness
			stepCount := 1000 * test.ruleSetSize / minKeysPerSecond
			if test.importSize > 0 {
				h.submitRequest(txn.Request{Ops: buildOrdinaryPuts("import/", test.importSize)})
				stepCount *= 2 // They take turns.
			}
			writes := []*Submission{h.submitRequest(txn.Request{Ops: buildOrdinaryPuts("other/", test.ruleSetSize)})}
			for step := range stepCount {
				if step*ratedKeysPerMillisecond >= (len(writes)-1)*test.batchSize {
					batch := ops[len(writes)%2*test.batchSize:][:test.batchSize]
					writes = append(writes, h.submitRequest(txn.Request{Ops: batch}))
				}
				// The site is current, but has no spare CPU.
				h.core.UpdateAdmission([]lag.Report{
					{Sender: "a", Replica: "a", LogTime: int64(h.now), MarkTime: int64(h.now)},
				})
				h.runFor(time.Millisecond)
			}
			h.requireCommitted(writes[:len(writes)-3])
		})
	}
}

func TestVersionedBatchesDoNotStarveAfterARuleSet(t *testing.T) {
	t.Parallel()
	const batchSize, writerCount, maxLatency = 100, 4, time.Second
	const roundDuration = writerCount * batchSize * time.Second / 3000
	ops := buildOrdinaryPuts("set/", 3000)
	site := startVersionedSite(t, ops)
	site.submitRequest(txn.Request{Ops: buildOrdinaryPuts("other/", 9500)})
	submittedAt := map[*Submission]time.Duration{}
	var latency time.Duration
	for i := range 200 {
		submittedAt[site.submitRequest(txn.Request{Ops: ops[i*batchSize%len(ops):][:batchSize]})] = site.now
		if (i+1)%writerCount != 0 {
			continue
		}
		for end := site.now + roundDuration; site.now < end; site.reportProgress() {
			site.runFor(time.Millisecond)
		}
		for batch, start := range submittedAt {
			if !site.hasReply(batch) || site.replies[batch].Err != nil {
				latency = max(latency, site.now-start)
			}
		}
	}
	if latency > maxLatency {
		t.Errorf("a batch was uncommitted after %v, expected at most %v", latency, maxLatency)
	}
}
