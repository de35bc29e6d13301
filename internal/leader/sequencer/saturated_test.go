package sequencer

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/lag"
	replicaprefetch "github.com/hulvane/epilog/internal/replication/prefetch"
)

// saturatedSite runs a prefetch.Core on a host without spare CPU. Blocks and attachments wait in one queue, which
// it works off at saturatedBytesPerSecond.
type saturatedSite struct {
	*harness
	fetcher *replicaprefetch.Core
	// inTransit is ordered by time. The first of queue has had workedSize bytes of work.
	inTransit, queue []delivery
	workedSize       int
	// reports holds one for each millisecond. The leader gets them after half of prefetchRoundTrip.
	reports                  []lag.Report
	seenCount, receivedSize  int
	logTime, logOffset       time.Duration
	stallStart, stallEnd     time.Duration
	isFetchingBroken, hasRun bool
	// The first quarter of each chunkSize bytes of a value is random. With a single chunk, the leader's sample
	// overestimates the compression, so it expects much of a prefetch, and starts one.
	chunkSize int
}

// saturatedBytesPerSecond is three rated loads, in compressed bytes.
const saturatedBytesPerSecond = 3 * admission.RatedLogBytesPerSecond

// delivery is a block, or else the response to requestID.
type delivery struct {
	at        time.Duration
	size      int
	block     *block.Block
	requestID uint64
}

func (s *saturatedSite) send(sent delivery) {
	index, _ := slices.BinarySearchFunc(s.inTransit, sent.at+1, func(d delivery, at time.Duration) int {
		return int(d.at - at)
	})
	s.inTransit = slices.Insert(s.inTransit, index, sent)
}

func (s *saturatedSite) receive() {
	for ; s.seenCount < len(s.log); s.seenCount++ {
		sealed := s.log[s.seenCount]
		size := len(sealed.Bytes())
		if step := sealed.GetPrefetchStep(); step != nil {
			for _, info := range step.Included {
				size -= info.Size
			}
		}
		s.send(delivery{at: s.now + prefetchRoundTrip/2, size: size, block: sealed})
	}
	for ; len(s.inTransit) > 0 && s.inTransit[0].at <= s.now; s.inTransit = s.inTransit[1:] {
		s.queue, s.receivedSize = append(s.queue, s.inTransit[0]), s.receivedSize+s.inTransit[0].size
	}
}

func (s *saturatedSite) work() {
	for s.workedSize += saturatedBytesPerSecond / 1000; len(s.queue) > 0; s.queue = s.queue[1:] {
		next := s.queue[0]
		if s.workedSize < next.size {
			return
		}
		if s.workedSize -= next.size; next.block == nil {
			s.fetcher.HandleResponse(s.now, next.requestID, []byte{0})
			continue
		}
		s.fetcher.AddBlock(s.now, next.block)
		s.logTime = time.Duration(next.block.Elapsed)
		s.logOffset = s.now - s.logTime
	}
	s.workedSize = 0
}

func (s *saturatedSite) fetch() {
	started, cancelledIDs := s.fetcher.Advance(s.now, replicaprefetch.Environment{
		Fallback: netip.MustParseAddrPort("192.0.2.1:1"), IsStalenessKnown: true, IsShortOfCPU: true,
	})
	// A cancellation stops only a response that the source has yet to send.
	s.inTransit = slices.DeleteFunc(s.inTransit, func(d delivery) bool {
		return slices.Contains(cancelledIDs, d.requestID) && d.at > s.now+prefetchRoundTrip
	})
	for _, request := range started {
		if !s.isFetchingBroken {
			s.send(delivery{at: s.now + prefetchRoundTrip, size: request.Info.Size, requestID: request.ID})
		}
	}
}

func (s *saturatedSite) runStep() {
	s.runFor(time.Millisecond)
	if s.receive(); s.now < s.stallStart || s.now >= s.stallEnd {
		s.work()
		s.fetch()
	}
	position, isOpen := s.fetcher.GetPosition()
	s.hasRun = s.hasRun || isOpen
	s.reports = append(s.reports, lag.Report{
		Sender: "a", Replica: "a", LogTime: int64(s.now - s.logOffset), MarkTime: int64(s.logTime), Prefetch: position,
	})
	if delay := int(prefetchRoundTrip / 2 / time.Millisecond); len(s.reports) > delay {
		s.core.UpdateAdmission(s.reports[:1])
		s.reports = s.reports[1:]
	}
}

// publishToSaturatedSite returns the time to stage 60 MB that compress like the rated load, and the bytes that the
// site has received. The site stalls once, at a time that seed selects.
func publishToSaturatedSite(t *testing.T, seed uint64, configure func(*saturatedSite)) (time.Duration, int) {
	s := &saturatedSite{harness: newHarnessWithLimit(t, 0), fetcher: replicaprefetch.NewCore(25e6), chunkSize: 10_000}
	s.setLimits(admission.Limits{SiteCount: admission.LargeFleetSiteCount})
	random := rand.New(rand.NewPCG(seed, 0))
	s.stallStart = 3*time.Second + time.Duration(random.Int64N(int64(2*time.Second)))
	s.stallEnd = s.stallStart + 2*time.Second + time.Duration(random.Int64N(int64(time.Second)))
	for configure(s); s.now < time.Second; {
		s.runStep()
	}
	ops := buildPuts("set/", 6000, 10_000)
	for i := range ops {
		for chunk := range slices.Chunk(ops[i].Value, s.chunkSize) {
			clear(chunk[s.chunkSize*24/100:])
		}
	}
	start, submission := s.now, s.submitRequest(txn.Request{Ops: ops})
	for !s.hasReply(submission) {
		s.runStep()
	}
	if err := s.replies[submission].Err; err != nil {
		t.Fatal(err)
	}
	if isExpected := s.core.prefetches.startTime < time.Hour; s.hasRun != isExpected {
		t.Fatalf("a prefetch has run: %t, expected %t", s.hasRun, isExpected)
	}
	duration := s.now - start
	for end := s.now + time.Second; s.now < end; {
		s.runStep()
	}
	return duration, s.receivedSize
}

func TestSaturatedSiteResumesFetchingAfterTheLogHasOvertakenIt(t *testing.T) {
	t.Parallel()
	// A site that bounds the delay of its blocks uses about 80% of its capacity, and the log all of it.
	const maxSlowdown, maxBrokenSlowdown, maxSizeRatio = 1.65, 1.5, 1.2
	for seed := range uint64(3) {
		logDuration, logSize := publishToSaturatedSite(t, seed, func(s *saturatedSite) {
			s.core.prefetches.startTime = time.Hour
		})
		duration, size := publishToSaturatedSite(t, seed, func(*saturatedSite) {})
		brokenDuration, _ := publishToSaturatedSite(t, seed, func(s *saturatedSite) { s.isFetchingBroken = true })
		t.Logf("seed %d: %v and %d bytes; %v and %d in the log; %v if no request succeeds", seed, duration, size,
			logDuration, logSize, brokenDuration)
		if float64(duration) > maxSlowdown*float64(logDuration) || float64(size) > maxSizeRatio*float64(logSize) {
			t.Errorf("seed %d: expected at most %g times the log's duration, and %g times its bytes", seed, maxSlowdown,
				maxSizeRatio)
		}
		if float64(brokenDuration) > maxBrokenSlowdown*float64(logDuration) {
			t.Errorf("seed %d: expected at most %g times the log's duration if no request succeeds", seed,
				maxBrokenSlowdown)
		}
	}
}

func TestSaturatedSiteThatDoesNotStallIsAsFastAsInTheLog(t *testing.T) {
	t.Parallel()
	removeStall := func(s *saturatedSite) { s.stallStart, s.stallEnd, s.chunkSize = 0, 0, 100 }
	logDuration, _ := publishToSaturatedSite(t, 0, func(s *saturatedSite) {
		removeStall(s)
		s.core.prefetches.startTime = time.Hour
	})
	duration, _ := publishToSaturatedSite(t, 0, removeStall)
	testutil.ExpectFailure(t, "A large transaction is slower where every site is saturated", func() error {
		if duration > logDuration*11/10 {
			return fmt.Errorf("the staging took %v, expected about the log's %v", duration, logDuration)
		}
		return nil
	})
}
