package receiver

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const testChunkCount, testChunkSize, testLiveRate = 200, 4 << 20, 600e3

// newDownloadScript starts a download of which no chunk has arrived. Every peer holds all of it.
func newDownloadScript(peers ...peer.Info) *script {
	s := newScript(peers...)
	installation := &Installation{Target: summarizeCheckpoint(0), ChunkCount: testChunkCount}
	installation.Target.Size, installation.Target.ManifestHash = testChunkCount*testChunkSize, block.Hash{1}
	for index := range testChunkCount {
		installation.MissingChunks = append(installation.MissingChunks,
			Chunk{Hash: block.Hash{byte(index)}, Size: testChunkSize, Index: index})
	}
	for _, info := range peers {
		s.editOffer(info.Name, func(offer *protocol.Offer) {
			offer.Checkpoint, offer.Chunks = installation.Target, buildBitmap(testChunkCount)
		})
	}
	s.local.LiveBytesPerSecond = testLiveRate
	s.core.SetInstallation(installation)
	return s
}

// buildBitmap returns the first count chunks.
func buildBitmap(count int) protocol.Bitmap {
	bitmap := protocol.NewBitmap(testChunkCount)
	for index := range count {
		bitmap.Add(index)
	}
	return bitmap
}

// setDownloading makes a peer a receiver that has the first heldCount chunks.
func (s *script) setDownloading(name string, heldCount int) {
	s.editOffer(name, func(offer *protocol.Offer) { offer.Head.Sequence, offer.Chunks = 1, buildBitmap(heldCount) })
}

func (s *script) deliverFirstChunk() {
	pending := s.listPending()
	isChunk := func(a Action) bool { return a.Request.Kind == protocol.FetchChunk }
	if index := slices.IndexFunc(pending, isChunk); index >= 0 {
		s.finishAction(pending[index], Result{Bytes: testChunkSize})
	}
}

func TestLagIsMeasuredAgainstTheMedianReceiver(t *testing.T) {
	tests := map[string]struct {
		heldCounts map[string]int
		expected   float64
	}{
		"only current peers":        {nil, 0},
		"neighbors ahead":           {map[string]int{"near0": 10, "near1": 40, "near2": 190}, 0.2},
		"one neighbor ahead of all": {map[string]int{"near0": 0, "near1": 0, "near2": 190}, 0},
		"the whole region lags":     {map[string]int{"near0": 0, "far0": 100, "far1": 100}, 0},
		"no neighbor downloads":     {map[string]int{"far0": 100, "far1": 100}, 0.5},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			s := newDownloadScript(slices.Concat(listReplicas("near", 5), listReplicas("far", 2))...)
			for peerName, heldCount := range test.heldCounts {
				s.setDownloading(peerName, heldCount)
			}
			if s.advanceBy(2 * TickInterval); math.Abs(s.core.Progress().LagShare-test.expected) > 1e-9 {
				t.Errorf("LagShare = %g, expected %g", s.core.Progress().LagShare, test.expected)
			}
		})
	}
}

func TestLagOfASmallCheckpointCountsInProportionToItsSize(t *testing.T) {
	s := newDownloadScript(listReplicas("near", 2)...)
	s.core.installation.Target.Size = minLagScale / 4
	s.editOffer("near0", func(offer *protocol.Offer) { offer.Checkpoint = s.core.installation.Target })
	s.editOffer("near1", func(offer *protocol.Offer) { offer.Checkpoint = s.core.installation.Target })
	s.setDownloading("near0", testChunkCount/2)
	if s.advanceBy(2 * TickInterval); s.core.Progress().LagShare != 0.125 {
		t.Errorf("LagShare = %g, expected 0.125", s.core.Progress().LagShare)
	}
}

// The neighbors keep delivering, but none has chunk 2, which is in the partition of another.
func TestChunkThatNoReplicaOffersIsImportedDuringTheDownload(t *testing.T) {
	const replicaCount = 8
	s := newDownloadScript(append(listReplicas("near", replicaCount-1), peer.Info{Name: "voter", Role: peer.Voter})...)
	for _, neighbor := range listReplicas("near", replicaCount-1) {
		s.setDownloading(neighbor.Name, testChunkCount)
		s.offers[neighbor.Name].Chunks[0] &^= 1 << 2
	}
	for s.countPendingByPeer()["voter"] == 0 {
		s.deliverFirstChunk()
		s.advanceBy(time.Second / 4)
	}
	const firstDoubling = busyHopSlowdown * partitionDoublingTime
	if s.now < firstDoubling || len(s.core.missing.chunks) < testChunkCount/2 {
		t.Errorf("the voter was asked after %v, with %d chunks missing, expected at least %v and half of them", s.now,
			len(s.core.missing.chunks), firstDoubling)
	}
}

func TestSlowDownloadKeepsGossipPausedOnlyWithAnAmpleSource(t *testing.T) {
	for offeredRate, expectsPause := range map[uint64]bool{20e6: true, protocol.LastResortBytesPerSecond: false} {
		s := newDownloadScript(listReplicas("near", 1)...)
		s.editOffer("near0", func(offer *protocol.Offer) {
			offer.BytesPerSecond, offer.Log = offeredRate, block.Spans{{First: 1, Last: math.MaxInt32}}
		})
		s.advanceBy(time.Second)
		for s.now < 3*pauseReviewInterval { // The log grows faster than this node fetches it.
			jumped := s.local.Log.GetLast().Last + 10*pieceLength
			s.local.Log = append(s.local.Log, block.Span{First: jumped, Last: jumped})
			if pending := s.listPending(); len(pending) > 0 && pending[0].Request.Kind == protocol.FetchLog {
				s.deliverLog(pending[0])
			} else {
				s.deliverFirstChunk()
			}
			s.advanceBy(2 * time.Second)
		}
		if s.core.IsGossipPaused() != expectsPause {
			t.Errorf("IsGossipPaused = %v at an offered rate of %d", !expectsPause, offeredRate)
		}
	}
}

func TestGossipResumesWhenTheReplayIsAboutToEnd(t *testing.T) {
	const spooledCount = 10_000
	for _, test := range []struct {
		// The first heartbeatCount blocks are empty, and take no time.
		heartbeatCount, blocksPerTick uint64
		expectedTime                  time.Duration
	}{{0, 50, 8 * time.Second}, {0, 1000, time.Second / 4}, {1000, 50, 6700 * time.Millisecond}} {
		s := newDownloadScript(listReplicas("near", 1)...)
		s.local.Log[1].Last += spooledCount
		for s.advanceBy(TickInterval); s.core.control.Kind != Install; s.advanceBy(TickInterval) {
			s.deliverFirstChunk()
		}
		s.local.Head, s.local.Log = summarizeCheckpoint(0).Position, s.local.Log[1:]
		s.finishAction(s.core.control, Result{})
		installedAt := s.now
		s.local.Head.Sequence += test.heartbeatCount
		for ; s.core.IsGossipPaused(); s.advanceBy(TickInterval) {
			s.local.Head.Sequence += test.blocksPerTick
		}
		if elapsed := s.now - installedAt; (elapsed - test.expectedTime).Abs() > 4*TickInterval {
			t.Errorf("gossip resumed after %v of a replay, expected %+v", elapsed, test)
		}
	}
}

func TestBusySourceIsAskedOneRequestAtATime(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	s.measureSources()
	s.advanceBy(TickInterval)
	fullCount := len(s.pending)
	for _, action := range s.listPending() {
		s.finishAction(action, Result{Outcome: Busy})
	}
	for len(s.pending) == 0 {
		s.advanceBy(TickInterval)
	}
	if fullCount < 2 || len(s.pending) != 1 {
		t.Errorf("%d requests followed the refusal of %d, expected one", len(s.pending), fullCount)
	}
	if s.advanceBy(refusalSpacing + TickInterval); len(s.pending) < fullCount/2 {
		t.Errorf("%d requests are pending after one was admitted, expected about %d", len(s.pending), fullCount)
	}
}

func TestWindowIsLargerOnlyOnAWideLink(t *testing.T) {
	const deliveredBytes = 3 * testChunkSize
	for arrivalRate, expectedCount := range map[float64]int{2 * testLiveRate: 3, 5 * testLiveRate: 6} {
		s := newDownloadScript(listReplicas("near", 12)...)
		s.core.SetLocalState(s.local)
		polls := s.core.Advance(0)
		s.core.attempt.windows.near.flow.recentBytes = deliveredBytes
		s.core.attempt.arrivals.bytesPerSecond = arrivalRate
		for _, poll := range polls {
			s.core.HandleResult(0, Result{ID: poll.ID, Offer: s.offers[poll.Peer.Name]})
		}
		if s.advanceBy(TickInterval); len(s.pending) != expectedCount {
			t.Errorf("%d chunks are pending at %g bytes/s, expected %d", len(s.pending), arrivalRate, expectedCount)
		}
	}
}

func TestWindowStaysLargerWhenAPausedDownloadSlowsDown(t *testing.T) {
	s := newDownloadScript(listReplicas("near", 1)...)
	for _, arrivalRate := range []uint64{0, 5 * testLiveRate, testLiveRate, testLiveRate} {
		s.local.ReceivedBytes += arrivalRate
		s.advanceBy(arrivalInterval)
	}
	if s.core.isLinkWide() || !s.core.attempt.windows.isLinkWide {
		t.Errorf("isLinkWide = %v for the arrivals and %v for the windows, expected false and true",
			s.core.isLinkWide(), s.core.attempt.windows.isLinkWide)
	}
}
