package receiver

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const liveSequence = 200 * pieceLength

// script drives a Core that has applied block 1 and spooled liveSequence. It answers
// polls at once, and leaves other actions pending.
type script struct {
	core    *Core
	now     time.Duration
	local   LocalState
	offers  map[string]protocol.Offer
	pending map[uint64]Action
	// rateLimit is that of the last poll.
	rateLimit uint64
}

func listReplicas(region string, count int) (peers []peer.Info) {
	for number := range count {
		peers = append(peers, peer.Info{Name: region + strconv.Itoa(number), Role: peer.Replica, Region: region})
	}
	return peers
}

// newScript makes every peer current, with spare capacity.
func newScript(peers ...peer.Info) *script {
	s := &script{
		core: NewCore(peer.Info{Name: "receiver", Role: peer.Replica, Region: "near"}, 0, rand.New(rand.NewPCG(1, 1))),
		local: LocalState{State: applier.State{
			Head: block.Position{History: 1, Sequence: 1}, History: 1,
			Log: block.Spans{{First: 1, Last: 1}, {First: liveSequence, Last: liveSequence}},
		}},
		offers: map[string]protocol.Offer{}, pending: map[uint64]Action{},
	}
	s.core.SetPeers(peers)
	for _, info := range peers {
		s.offers[info.Name] = protocol.Offer{
			Head: block.Position{History: 1, Sequence: liveSequence, Index: 9}, BytesPerSecond: 20e6,
			Log: block.Spans{{First: 1, Last: 2 * liveSequence}},
		}
	}
	return s
}

func (s *script) editOffer(name string, edit func(*protocol.Offer)) {
	offer := s.offers[name]
	edit(&offer)
	s.offers[name] = offer
}

func (s *script) advanceBy(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += TickInterval {
		s.core.SetLocalState(s.local)
		for _, action := range s.core.Advance(s.now) {
			switch {
			case action.Kind == Cancel:
				delete(s.pending, action.ID)
			case action.Kind == SendRequest && action.Request.Kind == protocol.Poll:
				s.rateLimit = action.Request.MaxBytesPerSecond
				s.core.HandleResult(s.now, Result{ID: action.ID, Offer: s.offers[action.Peer.Name]})
			default:
				s.pending[action.ID] = action
			}
		}
	}
}

// measureSources polls the sources, and credits each with rateHorizon of its offered rate.
func (s *script) measureSources() {
	s.advanceBy(TickInterval)
	for measured := range s.core.sources.scan(allSlots) {
		measured.flow.recentSeconds = rateHorizon.Seconds()
		measured.flow.recentBytes = rateHorizon.Seconds() * float64(measured.offer.BytesPerSecond)
	}
}

func (s *script) listPending() (actions []Action) {
	for _, id := range slices.Sorted(maps.Keys(s.pending)) {
		actions = append(actions, s.pending[id])
	}
	return actions
}

func (s *script) countPendingByPeer() map[string]int {
	counts := map[string]int{}
	for _, action := range s.pending {
		counts[action.Peer.Name]++
	}
	return counts
}

func (s *script) finishAction(action Action, result Result) {
	result.ID = action.ID
	delete(s.pending, action.ID)
	s.core.HandleResult(s.now, result)
}

func (s *script) deliverLog(action Action) {
	span := action.Request.Span
	s.local.Log = block.MergeSpans(append(slices.Clone(s.local.Log), span))
	s.finishAction(action, Result{Bytes: span.CountBlocks() * assumedBlockSize, BlockCount: span.CountBlocks()})
}

func TestReceiverPollsOnlyWhileDataIsMissing(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	s.local.Log = block.Spans{{First: 1, Last: 1000}}
	s.core.SetLocalState(s.local)
	if actions := s.core.Advance(0); len(actions) != 0 {
		t.Fatalf("actions are %v with a complete log, expected none", actions)
	}
	s.local.Log = append(s.local.Log, block.Span{First: 2000, Last: 2000})
	s.core.SetLocalState(s.local)
	if actions := s.core.Advance(TickInterval); len(actions) != 1 || actions[0].Request.Kind != protocol.Poll {
		t.Fatalf("actions are %v with a new gap, expected one poll", actions)
	}
}

func TestAlivePeerReplacesUnreachableSource(t *testing.T) {
	s := newScript(listReplicas("far", 61)...)
	aliveName := s.core.sources.candidates[farTier][60].Name
	s.core.SetAlivePeers([]string{aliveName})
	s.core.SetLocalState(s.local)
	for _, poll := range s.core.Advance(0) {
		s.core.HandleResult(PollTimeout, Result{ID: poll.ID, Outcome: Unreachable})
	}
	polls := s.core.Advance(PollTimeout)
	if !slices.ContainsFunc(polls, func(poll Action) bool { return poll.Peer.Name == aliveName }) {
		t.Errorf("polls are %v, expected one to peer %s", polls, aliveName)
	}
}

func TestNeighborIsUsedOnlyWithSpareCapacity(t *testing.T) {
	for expected, neighborRate := range map[string]uint64{"near0": 20e6, "far0": 0} {
		s := newScript(slices.Concat(listReplicas("near", 1), listReplicas("far", 1))...)
		s.editOffer("near0", func(offer *protocol.Offer) { offer.BytesPerSecond = neighborRate })
		s.measureSources()
		s.advanceBy(TickInterval)
		if counts := s.countPendingByPeer(); len(counts) != 1 || counts[expected] == 0 {
			t.Errorf("requests by source are %v at a neighbor's rate of %d, expected all to %s", counts, neighborRate,
				expected)
		}
	}
}

func TestSourceWithoutSpareCapacityIsLastResort(t *testing.T) {
	for expected, otherLog := range map[string]block.Spans{"far0": nil, "far1": {{First: 1, Last: liveSequence}}} {
		s := newScript(listReplicas("far", 2)...)
		s.editOffer("far0", func(offer *protocol.Offer) { offer.BytesPerSecond = protocol.LastResortBytesPerSecond })
		s.editOffer("far1", func(offer *protocol.Offer) { offer.BytesPerSecond, offer.Log = 2e6, otherLog })
		s.advanceBy(2 * TickInterval)
		if counts := s.countPendingByPeer(); len(counts) != 1 || counts[expected] == 0 {
			t.Errorf("requests by source are %v while far1 holds %v, expected all to %s", counts, otherLog, expected)
		}
	}
}

func TestFirstSourceToAnswerGetsFewRequests(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	if s.advanceBy(2 * TickInterval); len(s.pending) == 0 || len(s.pending) > 3 {
		t.Errorf("%d requests are pending at a source that has delivered nothing, expected 1 to 3", len(s.pending))
	}
}

func TestRequestsFollowOfferedRatesInLogOrder(t *testing.T) {
	s := newScript(listReplicas("near", 2)...)
	s.editOffer("near1", func(offer *protocol.Offer) { offer.BytesPerSecond /= 4 })
	s.measureSources()
	s.advanceBy(TickInterval)
	if counts := s.countPendingByPeer(); counts["near1"] == 0 || counts["near0"] < 4*counts["near1"] {
		t.Errorf("requests by source are %v, expected at least four times as many to near0", counts)
	}
	for index, action := range s.listPending() {
		if action.Request.Span.First/pieceLength != uint64(index) {
			t.Errorf("request %d is for %v, expected piece %d", index, action.Request.Span, index)
		}
	}
}

func TestPendingResponsesFitASmallMemoryLimit(t *testing.T) {
	for memoryLimit, expectedSize := range map[int64]float64{128 << 20: 4 << 20, 1 << 30: 32 << 20, 0: 32 << 20} {
		s := newScript(listReplicas("near", 4)...)
		s.core.SetMemoryLimit(memoryLimit)
		s.measureSources()
		s.advanceBy(TickInterval)
		size := s.core.attempt.windows.near.flow.pendingBytes
		if size < expectedSize/2 || size > expectedSize+typicalResponseSize {
			t.Errorf("%.0f bytes are pending with a memoryLimit of %d, expected about %.0f", size, memoryLimit,
				expectedSize)
		}
	}
}

func TestStalledSourceLosesItsRequests(t *testing.T) {
	s := newScript(listReplicas("near", 2)...)
	for s.now < 2*rateHorizon && s.local.Log[0].Last < liveSequence {
		s.advanceBy(2 * TickInterval)
		for _, action := range s.listPending() {
			if action.Peer.Name == "near0" {
				s.deliverLog(action)
			}
		}
	}
	if s.now > rateHorizon {
		t.Errorf("the log is %v after %v, expected it to be complete within %v", s.local.Log, s.now, rateHorizon)
	}
}

func TestPollTimeoutKeepsTransfersOnlyOnCongestedLink(t *testing.T) {
	for arrivalRate, expectsTransfers := range map[uint64]bool{25e3: true, 5e6: false} {
		s := newScript(listReplicas("near", 1)...)
		for range 2 {
			s.local.ReceivedBytes += arrivalRate
			s.advanceBy(arrivalInterval)
		}
		s.local.ReceivedBytes += arrivalRate
		s.core.SetLocalState(s.local)
		for _, poll := range s.core.Advance(s.now + pollInterval/2) {
			s.core.HandleResult(s.now+pollInterval/2, Result{ID: poll.ID, Outcome: Unreachable})
		}
		if actual := len(s.core.transfers) > 0; actual != expectsTransfers {
			t.Errorf("has transfers = %v after a poll timeout at %d bytes/s", actual, arrivalRate)
		}
	}
}

func TestTransferEndsOnVerySlowLink(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	s.editOffer("near0", func(offer *protocol.Offer) { offer.Head.Sequence *= 2 }) // The live log always lags.
	startedAt := map[uint64]time.Duration{}
	for s.local.Log[0].Last == 1 {
		if s.advanceBy(time.Second); s.now > 10*time.Minute {
			t.Fatalf("no transfer was given a minute within %v", s.now)
		}
		for _, action := range s.listPending() {
			if startedAt[action.ID] == 0 {
				startedAt[action.ID] = s.now
			} else if s.now-startedAt[action.ID] >= time.Minute {
				s.deliverLog(action)
			}
		}
	}
}

func TestDownloadYieldsToLiveLog(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	commitBlock := func() { s.editOffer("near0", func(offer *protocol.Offer) { offer.Head.Sequence++ }) }
	receiveBlocks := func() { s.local.Log[len(s.local.Log)-1].Last = s.offers["near0"].Head.Sequence }
	s.measureSources()
	for range 5 {
		commitBlock()
		s.advanceBy(maxLiveLag / 2)
		receiveBlocks()
	}
	fullCount := len(s.pending)
	if fullCount < maxWindowSize/(pieceLength*assumedBlockSize) {
		t.Fatalf("%d transfers are pending with a timely live log, expected a full window", fullCount)
	}
	commitBlock()
	s.advanceBy(pollInterval + 2*maxLiveLag)
	if len(s.pending) != 1 || s.rateLimit == 0 {
		t.Errorf("%d transfers are pending at a rate limit of %d with a stalled live log, expected one with a limit",
			len(s.pending), s.rateLimit)
	}
	for _, action := range s.listPending() {
		s.deliverLog(action)
	}
	if s.advanceBy(TickInterval); len(s.pending) != 0 {
		t.Errorf("%d transfers started while the live log is stalled, expected none", len(s.pending))
	}
	receiveBlocks()
	s.advanceBy(pollInterval)
	// The pause leaves no limit behind: the window doubles with each round of transfers.
	for range 9 {
		for _, action := range s.listPending() {
			s.deliverLog(action)
		}
		s.advanceBy(pollInterval / 4)
	}
	if len(s.pending) < fullCount-1 || s.rateLimit != 0 {
		t.Errorf("%d transfers are pending at a rate limit of %d after the recovery, expected %d and none",
			len(s.pending), s.rateLimit, fullCount)
	}
}

func TestDownloadOnWideLinkIgnoresLiveLag(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	s.local.LiveBytesPerSecond = 600e3
	s.advanceBy(2 * TickInterval)
	fullCount := len(s.pending)
	s.editOffer("near0", func(offer *protocol.Offer) { offer.Head.Sequence++ })
	for range 2 * rateHorizon / TickInterval {
		s.local.ReceivedBytes += uint64(3e6 * TickInterval.Seconds())
		if s.advanceBy(TickInterval); fullCount == 0 || len(s.pending) != fullCount || s.rateLimit != 0 {
			t.Fatalf("%d transfers are pending at a rate limit of %d, expected %d and none", len(s.pending),
				s.rateLimit, fullCount)
		}
	}
}

func summarizeCheckpoint(number uint64) protocol.CheckpointSummary {
	return protocol.CheckpointSummary{
		Position: block.Position{History: 1, Sequence: liveSequence + number}, ManifestHash: block.Hash{byte(number)},
	}
}

func newSmallInstallation(target protocol.CheckpointSummary) *Installation {
	return &Installation{Target: target, ChunkCount: 1, MissingChunks: []Chunk{{Size: 1}}}
}

func TestTargetChangesOnlyForOneNeighborOrWhenLost(t *testing.T) {
	s := newScript(slices.Concat(listReplicas("near", 1), listReplicas("far", 1))...)
	s.local.IsDamaged = true
	for _, step := range []struct {
		current, neighbor uint64
		isTargetHeld      bool
		expected          string
	}{{1, 0, true, "[1]"}, {2, 0, true, "[]"}, {2, 2, true, "[2]"}, {3, 3, true, "[]"}, {4, 0, false, "[4]"}} {
		s.editOffer("far0", func(offer *protocol.Offer) {
			offer.Checkpoint, offer.Chunks = summarizeCheckpoint(step.current), nil
			if step.isTargetHeld {
				offer.Chunks = protocol.Bitmap{1}
			}
		})
		s.offers["near0"] = protocol.Offer{Checkpoint: summarizeCheckpoint(step.neighbor)}
		var targets []int
		for end := s.now + 2*targetLossTimeout; s.now < end; {
			s.advanceBy(TickInterval)
			for _, action := range s.listPending() {
				if action.Request.Kind == protocol.FetchCheckpoint {
					targets = append(targets, int(action.Request.Hash[0]))
					s.finishAction(action, Result{Installation: newSmallInstallation(action.Checkpoint)})
				}
			}
		}
		if actual := fmt.Sprint(targets); actual != step.expected {
			t.Fatalf("targets for %+v = %s", step, actual)
		}
	}
}

func TestGossipPausesOnceWhileChunksArrive(t *testing.T) {
	const chunkCount, chunkSize = 200, maxWindowSize / 8
	for name, test := range map[string]struct{ deliveredCount, expectedMissingCount int }{
		"complete": {chunkCount, 0}, "stalled": {20, chunkCount - 20},
	} {
		t.Run(name, func(t *testing.T) {
			s, installation := newScript(listReplicas("near", 1)...), &Installation{Target: summarizeCheckpoint(0)}
			for index := range chunkCount {
				installation.MissingChunks = append(installation.MissingChunks,
					Chunk{Hash: block.Hash{byte(index)}, Size: chunkSize, Index: index})
			}
			s.local.LiveBytesPerSecond = 600e3
			allChunks := bytes.Repeat([]byte{0xff}, chunkCount/8)
			s.editOffer("near0", func(offer *protocol.Offer) { offer.Chunks = allChunks })
			s.core.SetInstallation(installation)
			s.advanceBy(time.Second)
			s.editOffer("near0", func(offer *protocol.Offer) { offer.Head.Sequence++ }) // Gossip delivers nothing.
			for deliveredCount := 0; s.core.IsGossipPaused(); s.advanceBy(time.Second / 2) {
				if s.rateLimit != 0 || s.now > 3*pauseReviewInterval {
					t.Fatalf("rate limit is %d after %v with gossip paused, expected none", s.rateLimit, s.now)
				}
				if pending := s.listPending(); len(pending) > 0 && deliveredCount < test.deliveredCount {
					s.finishAction(pending[0], Result{Bytes: chunkSize})
					deliveredCount++
				}
			}
			if actual := len(s.core.missing.chunks); actual != test.expectedMissingCount {
				t.Errorf("gossip resumed with %d chunks missing, expected %d", actual, test.expectedMissingCount)
			}
			s.core.SetInstallation(installation)
			if s.advanceBy(time.Second); s.core.IsGossipPaused() {
				t.Error("gossip was paused a second time")
			}
		})
	}
}

// FuzzOffer checks that no offer makes a Core request blocks outside its gap.
func FuzzOffer(f *testing.F) {
	f.Add(protocol.AppendOffer(nil, newScript(listReplicas("near", 1)...).offers["near0"]))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newScript(listReplicas("near", 1)...)
		s.offers["near0"], _ = protocol.DecodeOffer(data)
		s.advanceBy(time.Second)
		for _, action := range s.pending {
			if span := action.Request.Span; action.Request.Kind == protocol.FetchLog &&
				(span.First < 2 || span.Last >= liveSequence) {
				t.Errorf("requested %v, expected blocks 2 to %d", span, liveSequence-1)
			}
		}
	})
}

func TestFullDiskFollowsTheNewestCheckpointBeyondTheHead(t *testing.T) {
	s := newScript(listReplicas("far", 1)...)
	// The disk has refused the live blocks, so no gap shows.
	s.local.Head.Sequence, s.local.Log = liveSequence+1, block.Spans{{First: 1, Last: liveSequence + 1}}
	s.local.NeedsLaterSnapshot = true
	var targets []int
	for number := range uint64(4) {
		s.editOffer("far0", func(offer *protocol.Offer) {
			offer.Head.Sequence = 2 * liveSequence
			offer.Checkpoint, offer.Chunks = summarizeCheckpoint(number), protocol.Bitmap{1}
		})
		for end := s.now + 2*targetLossTimeout; s.now < end; {
			s.advanceBy(TickInterval)
			for _, action := range s.listPending() {
				if action.Request.Kind == protocol.FetchCheckpoint {
					targets = append(targets, int(action.Request.Hash[0]))
					s.finishAction(action, Result{Installation: newSmallInstallation(action.Checkpoint)})
				}
			}
		}
	}
	if expected := []int{2, 3}; !slices.Equal(targets, expected) {
		t.Errorf("targets = %v, expected %v", targets, expected)
	}
}

func TestSuspensionCancelsTheTransfersUntilItEnds(t *testing.T) {
	s := newScript(listReplicas("near", 2)...)
	for _, isSuspended := range []bool{false, true, false} {
		s.local.IsSuspended = isSuspended
		if s.advanceBy(time.Second); (len(s.pending) == 0) != isSuspended {
			t.Errorf("%d transfers are running with IsSuspended = %t", len(s.pending), isSuspended)
		}
	}
}

func TestSkippedBlockIsFetchedWithoutALaterOne(t *testing.T) {
	s := newScript(listReplicas("near", 2)...)
	s.local.Log, s.local.SkippedSequence = block.Spans{{First: 1, Last: 1}}, 2
	s.advanceBy(time.Second)
	pending := s.listPending()
	if len(pending) != 1 || pending[0].Request.Span != (block.Span{First: 2, Last: 2}) {
		t.Errorf("actions = %+v, expected a request for block 2", pending)
	}
}
