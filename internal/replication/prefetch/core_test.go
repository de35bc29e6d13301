package prefetch_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/replication/prefetch"
)

const announcedSize = 48 << 10

var firstSource, secondSource = netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")

// site is a Core whose requests the test answers.
type site struct {
	*prefetch.Core
	environment prefetch.Environment
	announced   []block.AttachmentInfo
}

// newSite returns a site with one parent, to which count attachments were announced at the time 0.
func newSite(count int) *site {
	s := &site{
		Core:        prefetch.NewCore(linkBytesPerSecond),
		environment: prefetch.Environment{Parents: []netip.AddrPort{firstSource}, IsStalenessKnown: true},
	}
	for i := range count {
		info := block.DescribeAttachment(binary.AppendUvarint(nil, uint64(i)))
		info.Size = announcedSize
		s.announced = append(s.announced, info)
	}
	s.applyBlock(0, 0, &block.PrefetchStep{ID: prefetchID, Announced: s.announced})
	return s
}

func (s *site) applyBlock(now, sealTime time.Duration, step *block.PrefetchStep) {
	applied := blocktest.NewChain().SealBody(&block.Body{Prefetch: step})
	applied.Elapsed = int64(sealTime)
	s.AddBlock(now, applied)
}

// advance applies a timely block, and returns the new requests.
func (s *site) advance(now time.Duration) []prefetch.Request {
	s.applyBlock(now, now, nil)
	started, _ := s.Advance(now, s.environment)
	return started
}

// The host handles blocks and attachments in their order of arrival, and has time for a fraction of the announcements.
func TestBusyHostKeepsItsLogTimely(t *testing.T) {
	const tick, duration, roundTrip = 10 * time.Millisecond, 20 * time.Second, 40 * time.Millisecond
	const attachmentCost, maxDelay, minUtilization = 50 * time.Millisecond, 350 * time.Millisecond, 0.8
	s := newSite(1000)
	s.environment.IsShortOfCPU = true
	// A packet without a requestID is a block.
	type packet struct {
		arrivalTime time.Duration
		requestID   uint64
	}
	var queue []packet
	var busyUntil, longestDelay time.Duration
	for now := time.Duration(0); now < duration; now += tick {
		started, _ := s.Advance(now, s.environment)
		queue = append(queue, packet{arrivalTime: now})
		for _, request := range started {
			queue = append(queue, packet{now + roundTrip, request.ID})
		}
		slices.SortStableFunc(queue, func(a, b packet) int { return int(a.arrivalTime - b.arrivalTime) })
		for ; len(queue) > 0 && max(queue[0].arrivalTime, busyUntil) <= now; queue = queue[1:] {
			if next := queue[0]; next.requestID == 0 {
				s.applyBlock(now, next.arrivalTime, nil)
				longestDelay = max(longestDelay, now-next.arrivalTime)
			} else {
				s.HandleResponse(now, next.requestID, []byte{0})
				busyUntil = now + attachmentCost
			}
		}
	}
	position, _ := s.GetPosition()
	utilization := float64(time.Duration(position.Count)*attachmentCost) / float64(duration)
	if longestDelay > maxDelay || utilization < minUtilization {
		t.Errorf("blocks waited up to %v, and attachments used %.2f of the time; expected at most %v and at least %g",
			longestDelay, utilization, maxDelay, minUtilization)
	}
}

func TestBusyRelayFirstFetchesWhatAChildWaitsFor(t *testing.T) {
	s := newSite(400)
	s.environment.IsShortOfCPU = true
	s.FindAttachment(s.announced[300].Hash)
	if started := s.advance(0); started[0].Info != s.announced[300] {
		t.Errorf("attachment %d was requested first, expected 300", slices.Index(s.announced, started[0].Info))
	}
}

func TestFullWindowLetsAnEarlierAttachmentForAChildPass(t *testing.T) {
	s := newSite(400)
	s.environment.IsShortOfCPU = true
	for _, info := range s.announced[300:] {
		s.FindAttachment(info.Hash)
	}
	s.advance(0)
	s.FindAttachment(s.announced[7].Hash)
	if started := s.advance(0); len(started) != 1 || started[0].Info != s.announced[7] {
		t.Errorf("the new requests are %+v, expected only attachment 7", started)
	}
}

func TestSiteHoldsNoMoreThanItsMemoryLimitAllows(t *testing.T) {
	const memoryLimit, expectedSize = 384 << 20, 24 << 20
	s, heldSize := newSite(1000), 0
	s.environment.MemoryLimit = memoryLimit
	for started := s.advance(0); len(started) > 0; started = s.advance(0) {
		for _, request := range started {
			s.HandleResponse(0, request.ID, []byte{0})
			heldSize += request.Info.Size
		}
	}
	if heldSize != expectedSize {
		t.Errorf("the site holds %d bytes, expected %d", heldSize, expectedSize)
	}
}

func TestRequestThatItsSourcePassesOverGoesToAnotherParent(t *testing.T) {
	s := newSite(40)
	s.environment.Parents, s.environment.Fallback = []netip.AddrPort{firstSource, secondSource}, firstSource
	// The sources answer every request but the first, one in 50 ms.
	for i, request := range s.advance(0)[1:] {
		now := time.Duration(i) * 50 * time.Millisecond
		s.HandleResponse(now, request.ID, []byte{0})
		if started := s.advance(now); len(started) > 0 {
			if started[0].Info != s.announced[0] || started[0].Source != secondSource {
				t.Errorf("the repeated request is %+v, expected attachment 0 from %v", started[0], secondSource)
			}
			return
		}
	}
	t.Error("the first request was not repeated within 1.9s")
}
