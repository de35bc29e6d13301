package sequencer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/lag"
)

const prefetchRoundTrip = 250 * time.Millisecond

// prefetchingSite confirms the log after prefetchRoundTrip, and fetches attachments at bytesPerSecond.
type prefetchingSite struct {
	*harness
	bytesPerSecond, spareCores float64
	// arrivals holds when the leader learns of each announced attachment of prefetch id.
	id        uint64
	arrivals  []time.Duration
	seenCount int
	// includedSize counts the attachments in blocks, and maxPendingSize is the most that the site had to hold.
	includedSize, maxPendingSize int
	pendingSizes                 []int
	// logDelay is added to the confirmations of the log. limitCount, if set, may lower the reported position.
	logDelay   time.Duration
	limitCount func(heldCount uint64) uint64
	// reported is the position in the last report.
	reported block.PrefetchPosition
}

func startPrefetchingSite(t *testing.T, bytesPerSecond float64) *prefetchingSite {
	s := &prefetchingSite{harness: newHarnessWithLimit(t, 0), bytesPerSecond: bytesPerSecond, spareCores: 4}
	s.setLimits(admission.Limits{SiteCount: admission.LargeFleetSiteCount})
	s.core.limiter.BackgroundBurst = time.Second
	s.runUntil(func() bool { return s.now > time.Second })
	return s
}

func (s *prefetchingSite) getPosition() block.PrefetchPosition {
	count, _ := slices.BinarySearch(s.arrivals, s.now)
	return block.PrefetchPosition{ID: s.id, Count: uint64(count)}
}

func (s *prefetchingSite) addStep(step *block.PrefetchStep) {
	if step.ID != s.id {
		s.id, s.arrivals, s.pendingSizes = step.ID, nil, nil
	}
	if len(step.Included) > 0 && !s.reported.Covers(step) {
		s.Fatalf("a block includes attachments up to %d, but the site has confirmed %+v",
			step.FirstIncluded+uint64(len(step.Included)), s.reported)
	}
	for _, info := range step.Announced {
		start := s.now + 2*prefetchRoundTrip
		if len(s.arrivals) > 0 {
			start = max(start, s.arrivals[len(s.arrivals)-1])
		}
		s.arrivals = append(s.arrivals, start+time.Duration(float64(info.Size)/s.bytesPerSecond*float64(time.Second)))
		s.pendingSizes = append(s.pendingSizes, info.Size)
	}
	for _, info := range step.Included {
		s.includedSize += info.Size
	}
	pendingSize := 0
	for _, size := range s.pendingSizes[step.FirstIncluded:] {
		pendingSize += size
	}
	s.maxPendingSize = max(s.maxPendingSize, pendingSize)
}

func (s *prefetchingSite) runUntil(isDone func() bool) {
	for deadline := s.now + time.Minute; !isDone(); s.runFor(time.Millisecond) {
		if s.now > deadline {
			s.Fatal("the condition is false after a minute of virtual time")
		}
		for ; s.seenCount < len(s.log); s.seenCount++ {
			if step := s.log[s.seenCount].GetPrefetchStep(); step != nil {
				s.addStep(step)
			}
		}
		confirmed := int64(s.now - prefetchRoundTrip - s.logDelay)
		if s.reported = s.getPosition(); s.limitCount != nil {
			s.reported.Count = s.limitCount(s.reported.Count)
		}
		s.core.UpdateAdmission([]lag.Report{{
			Sender: "a", Replica: "a", LogTime: confirmed, MarkTime: confirmed, SpareCores: s.spareCores,
			Prefetch: s.reported,
		}})
	}
}

// awaitCommit requires that "set/" then holds exactly the puts in expected, and returns how long it has waited.
func (s *prefetchingSite) awaitCommit(submission *Submission, expected []kv.Op) time.Duration {
	s.Helper()
	start := s.now
	s.runUntil(func() bool { return s.hasReply(submission) })
	if err := s.replies[submission].Err; err != nil {
		s.Fatal(err)
	}
	if items := s.listItems("set/"); !slices.EqualFunc(items, expected, func(item kv.Item, op kv.Op) bool {
		return bytes.Equal(item.Key, op.Key) && bytes.Equal(item.Value, op.Value)
	}) {
		s.Fatalf("the %d items differ from the %d expected", len(items), len(expected))
	}
	return s.now - start
}

func (s *prefetchingSite) commitPuts(ops []kv.Op) time.Duration {
	s.Helper()
	return s.awaitCommit(s.submitRequest(txn.Request{Ops: ops}), ops)
}

// isPrefetchOpen reports whether the last step in the log leaves the sites holding attachments.
func (s *prefetchingSite) isPrefetchOpen() bool {
	for _, applied := range slices.Backward(s.log) {
		if step := applied.GetPrefetchStep(); step != nil {
			return !step.IsLast
		}
	}
	return false
}

func TestPrefetchIsFasterThanTheLogAndNeverMuchSlower(t *testing.T) {
	t.Parallel()
	// Without a memory limit, either input would fit within the bound on pending attachments.
	const memoryLimit, maxPendingSize = 256 << 20, 16 << 20
	// The second input has values that span attachments.
	for _, ops := range [][]kv.Op{buildPuts("set/", 4000, 10_000), buildPuts("set/", 80, 500_000)} {
		logged := startPrefetchingSite(t, 1)
		logged.core.prefetches.startTime = time.Hour
		logDuration := logged.commitPuts(ops)
		for bytesPerSecond, maxShare := range map[float64]float64{20e6: 0.55, 8e6: 0.8, 2e6: 1.25, 1: 1.25} {
			site := startPrefetchingSite(t, bytesPerSecond)
			site.core.settings.GetMemoryLimit = func() int64 { return memoryLimit }
			if duration := site.commitPuts(ops); float64(duration) > maxShare*float64(logDuration) {
				t.Errorf("%d operations took %v at %g bytes a second, expected at most %g times the log's %v", len(ops),
					duration, bytesPerSecond, maxShare, logDuration)
			}
			maxSize := maxPendingSize + compressionBatchCount*2*admission.FullBlockSize
			if site.maxPendingSize > maxSize || site.isPrefetchOpen() {
				t.Errorf("the site held %d bytes, expected at most %d; the prefetch is open: %t", site.maxPendingSize,
					maxSize, site.isPrefetchOpen())
			}
		}
	}
}

func TestOvertakenPrefetchIsAbandonedForAWhile(t *testing.T) {
	t.Parallel()
	site, ops := startPrefetchingSite(t, 1), buildPuts("set/", 3000, 10_000)
	site.commitPuts(ops)
	abandonedID := site.id
	site.bytesPerSecond = 20e6
	if site.commitPuts(ops); site.id != abandonedID {
		t.Errorf("prefetch %d has started right after %d was abandoned", site.id, abandonedID)
	}
	site.runUntil(func() bool { return site.now >= site.core.prefetches.startTime })
	if site.commitPuts(ops); site.includedSize == 0 {
		t.Errorf("no attachment was included %v after an abandoned prefetch", prefetchBackoff)
	}
}

func TestAttachmentsOfAnOutdatedDecisionAreNotIncluded(t *testing.T) {
	t.Parallel()
	// Each write makes the publication omit one operation: a staged, an announced or an uncut one.
	for _, changedIndex := range []int{10, 1500, 2999} {
		site, ops := startPrefetchingSite(t, 20e6), buildPuts("set/", 3000, 10_000)
		site.writeOps(versions.BuildMarkOp([]byte("set/")))
		const missingKey = "other/missing"
		publication := site.submitRequest(txn.Request{
			Ops:         slices.Concat([]kv.Op{kv.DeletePrefix(kv.User, []byte("set/"))}, ops),
			Publication: &txn.Publication{Prefix: []byte("set/"), IsComplete: true},
			Conditions:  []txn.Condition{txn.RequireModIndex(kv.User, []byte(missingKey), 0)},
		})
		site.runUntil(func() bool { return site.includedSize > 0 })
		// The delete makes the next evaluation start at once, since it may affect the condition.
		site.submitRequest(txn.Request{Ops: []kv.Op{ops[changedIndex], {Kind: kv.Delete, Key: []byte(missingKey)}}})
		site.awaitCommit(publication, ops)
	}
}

func TestFailedConditionClosesThePrefetch(t *testing.T) {
	t.Parallel()
	site, otherOps := startPrefetchingSite(t, 20e6), buildPuts("set/else-", 2000, 10_000)
	submission := site.submitRequest(txn.Request{
		Ops: buildPuts("set/", 3000, 10_000), ElseOps: otherOps,
		Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("lock"), 0)},
	})
	site.runUntil(func() bool { return site.includedSize > 0 })
	site.submitRequest(txn.Request{Ops: []kv.Op{{Key: []byte("lock")}}})
	if site.awaitCommit(submission, otherOps); site.isPrefetchOpen() {
		t.Error("the prefetch is open after the commit")
	}
}

func TestCancelledTransactionClosesItsPrefetch(t *testing.T) {
	t.Parallel()
	site := startPrefetchingSite(t, 20e6)
	submission := site.submitRequest(txn.Request{Ops: buildPuts("set/", 3000, 10_000)})
	site.runUntil(func() bool { return site.includedSize > 0 })
	submission.Cancel()
	site.runUntil(func() bool { return site.hasReply(submission) })
	site.runFor(2 * admission.MaxBlockInterval)
	if count := len(site.listItems("set/")); count > 0 || site.isPrefetchOpen() {
		t.Errorf("%d keys were applied, expected none; the prefetch is open: %t", count, site.isPrefetchOpen())
	}
}

func TestSiteWithOneCoreGetsNoPrefetch(t *testing.T) {
	t.Parallel()
	site := startPrefetchingSite(t, 20e6)
	site.spareCores = 0.5
	start := site.now
	site.runUntil(func() bool { return site.now > start })
	if site.commitPuts(buildPuts("set/", 1000, 10_000)); site.id != 0 {
		t.Errorf("prefetch %d has started, expected none", site.id)
	}
}

// startStalledSite returns a site without spare CPU, whose stalls delay each confirmation of the log.
func startStalledSite(t *testing.T) *prefetchingSite {
	site := startPrefetchingSite(t, 20e6)
	site.spareCores, site.logDelay = 0, 700*time.Millisecond
	start := site.now
	site.runUntil(func() bool { return site.now > start })
	return site
}

func TestStalledSiteDelaysNoAnnouncement(t *testing.T) {
	t.Parallel()
	const size = 20_000_000
	site, ops := startStalledSite(t), buildPuts("set/", size/10_000, 10_000)
	site.limitCount = func(uint64) uint64 { return 0 }
	start, submission := site.now, site.submitRequest(txn.Request{Ops: ops})
	site.runUntil(func() bool { return site.now > start+8*time.Second })
	if site.maxPendingSize <= size/4 || !site.isPrefetchOpen() {
		t.Fatalf("at most %d bytes were announced ahead of the log, expected over %d; the prefetch is open: %t",
			site.maxPendingSize, size/4, site.isPrefetchOpen())
	}
	site.limitCount = nil
	if site.awaitCommit(submission, ops); site.includedSize < size/4 {
		t.Errorf("%d bytes were included after the stall, expected at least %d", site.includedSize, size/4)
	}
}

func TestInclusionWaitsForASiteThatCountsAgain(t *testing.T) {
	t.Parallel()
	site, ops := startStalledSite(t), buildPuts("set/", 2000, 10_000)
	// The position of the other sites shows in one of 1,000 reports. addStep checks each inclusion.
	reportCount := 0
	site.limitCount = func(heldCount uint64) uint64 {
		if reportCount++; reportCount%1000 == 0 {
			return heldCount
		}
		return heldCount / 2
	}
	if site.commitPuts(ops); site.includedSize == 0 {
		t.Error("no attachment was included")
	}
}

func TestBusySiteThatLiesCannotHoldAStagingBelowTheGuaranteedRate(t *testing.T) {
	t.Parallel()
	const size, maxDuration = 15_000_000, 10 * time.Second // The guaranteed rate needs 6 s.
	for name, limitCount := range map[string]func(now time.Duration) uint64{
		"it confirms nothing":      func(time.Duration) uint64 { return 0 },
		"it confirms one a second": func(now time.Duration) uint64 { return uint64(now / time.Second) },
		"it alternates":            func(now time.Duration) uint64 { return uint64(now.Milliseconds() % 2 * 20) },
	} {
		site := startStalledSite(t)
		site.limitCount = func(heldCount uint64) uint64 { return min(heldCount, limitCount(site.now)) }
		ops := buildPuts("set/", size/10_000, 10_000)
		for i := range ops {
			clear(ops[i].Value[2000:]) // The guaranteed rate of random values also needs the window.
		}
		site.logDelay = 1500 * time.Millisecond
		if duration := site.commitPuts(ops); duration > maxDuration || site.id == 0 {
			t.Errorf("%s: the staging took %v with prefetch %d, expected at most %v with one", name, duration, site.id,
				maxDuration)
		}
	}
}

func TestWindowLeavesRoomForAttachmentsInFlight(t *testing.T) {
	t.Parallel()
	site := startPrefetchingSite(t, 20e6)
	site.commitPuts(buildPuts("set/", 2000, 10_000)) // The window grows to its limit.
	start, previousID := site.now, site.id
	site.runUntil(func() bool { return site.now > start+time.Second })
	sizeBefore, _ := site.measureLog()
	site.submitRequest(txn.Request{Ops: buildPuts("set/", 2000, 10_000)})
	// The site confirms nothing more, as if its link had just narrowed.
	for confirmed := int64(site.now); site.now < start+1500*time.Millisecond; site.runFor(time.Millisecond) {
		site.core.UpdateAdmission([]lag.Report{{
			Sender: "a", Replica: "a", LogTime: int64(site.now - prefetchRoundTrip), MarkTime: confirmed, SpareCores: 4,
			Prefetch: block.PrefetchPosition{ID: previousID},
		}})
	}
	size, _ := site.measureLog()
	if seconds := float64(size-sizeBefore) / admission.RatedLogBytesPerSecond; seconds < 1.3 || seconds > 1.9 {
		t.Errorf("%.2f s of log are unconfirmed, expected about 1.75", seconds)
	}
}

func TestLogDoesNotOvertakeASiteThatCountsAgainAndKeepsFetching(t *testing.T) {
	t.Parallel()
	const size, attachmentInterval = 45_000_000, 70 * time.Millisecond // The guaranteed rate needs 77 ms.
	site, ops := startStalledSite(t), buildPuts("set/", size/10_000, 10_000)
	for i := range ops {
		clear(ops[i].Value[2000:])
	}
	site.logDelay = 1500 * time.Millisecond
	start := site.now
	site.limitCount = func(heldCount uint64) uint64 {
		if site.id == 0 {
			start = site.now
		}
		// Each second, one report lacks the slowest site.
		if site.now%time.Second == 0 {
			return heldCount
		}
		return min(heldCount, uint64((site.now-start)/attachmentInterval))
	}
	submission := site.submitRequest(txn.Request{Ops: ops})
	site.runUntil(func() bool { return site.id != 0 })
	site.awaitCommit(submission, ops)
	includedCount := 0
	for _, applied := range site.log {
		if step := applied.GetPrefetchStep(); step != nil {
			includedCount += len(step.Included)
		}
	}
	if includedCount != len(site.arrivals) {
		t.Errorf("%d attachments were included, expected all %d that were announced", includedCount, len(site.arrivals))
	}
}
