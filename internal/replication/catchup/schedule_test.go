package catchup

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestSlowSourceIsRelativeToReceiveRate(t *testing.T) {
	tests := []struct {
		name           string
		bytesPerSecond float64
		transferTime   time.Duration
		expectsSlow    bool
	}{
		{"fast receiver", 22e6, 3 * time.Second, true},
		{"CPU-bound receiver", 4e6, 5 * time.Second, false},
		{"every source is slow", 1e5, 9 * time.Second, true},
		{"nothing received", 0, 3 * time.Second, true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			core := NewCore(peer.Info{Name: "receiver", Role: peer.Replica}, 0, rand.New(rand.NewPCG(1, 1)))
			core.attempt = &attempt{responseSize: 1 << 20, meter: meter{bytesPerSecond: test.bytesPerSecond}}
			core.sources.addSource(0, nearTier, peer.Info{Name: "source", Role: peer.Replica})
			from := core.sources.findByName("source")
			core.startTransfer(0, &item{key: itemKey{kind: FetchLog}}, from.slot)
			core.scheduleTransfers(test.transferTime)
			if from.isSlow != test.expectsSlow {
				t.Errorf("isSlow is %v after %v, expected %v", from.isSlow, test.transferTime, test.expectsSlow)
			}
		})
	}
}

// newReceiverCore returns a Core that has applied block 1 and spooled the live span.
func newReceiverCore(live Span, peers ...peer.Info) *Core {
	core := NewCore(peer.Info{Name: "receiver", Role: peer.Replica}, 0, rand.New(rand.NewPCG(1, 1)))
	core.SetPeers(peers)
	core.SetLocalState(LocalState{
		Head: block.Position{History: 1, Sequence: 1}, History: 1, Log: MergeSpans([]Span{{1, 1}, live}),
	})
	return core
}

func TestOnlyShortGapPrefersCurrentReplicaToNearReceiver(t *testing.T) {
	for expected, liveSequence := range map[string]uint64{
		"current": 10 * pieceLength, "neighbor": 2 * maxShortGapPieces * pieceLength,
	} {
		// One distant replica is too few for a region of two to import a long gap twice.
		core := newReceiverCore(Span{liveSequence, liveSequence},
			peer.Info{Name: "neighbor", Role: peer.Replica},
			peer.Info{Name: "current", Role: peer.Replica, Region: "far"})
		for _, poll := range core.Advance(0) {
			offer := Offer{Head: block.Position{History: 1, Sequence: 1}, Log: Spans{{1, liveSequence}}}
			if poll.Peer.Name == "current" {
				offer.Head.Sequence = liveSequence
			}
			core.HandleResult(0, Result{ID: poll.ID, Offer: offer})
		}
		actions := core.Advance(0)
		if len(actions) != 1 {
			t.Fatalf("%d actions for an unmeasured source, expected 1", len(actions))
		}
		core.sources.findByName(expected).receivedBytes = 1
		actions = append(actions, core.Advance(0)...)
		if len(actions) < pipelineDepth {
			t.Fatalf("%d actions, expected at least %d", len(actions), pipelineDepth)
		}
		for index, action := range actions {
			if action.Peer.Name != expected || action.Span.First/pieceLength != uint64(index) {
				t.Errorf("requested %v from %s, expected piece %d from %s", action.Span, action.Peer.Name, index,
					expected)
			}
		}
	}
}

func TestFirstRequestsGoToDifferentSources(t *testing.T) {
	const sourceCount = 8
	const liveSequence = sourceCount * pieceLength
	var peers []peer.Info
	for number := range sourceCount {
		peers = append(peers, peer.Info{Name: strconv.Itoa(number), Role: peer.Replica})
	}
	core := newReceiverCore(Span{liveSequence, liveSequence}, peers...)
	for _, poll := range core.Advance(0) {
		core.HandleResult(0, Result{
			ID:    poll.ID,
			Offer: Offer{Head: block.Position{History: 1, Sequence: liveSequence}, Log: Spans{{1, liveSequence}}},
		})
	}
	requestCounts := map[string]int{}
	for _, action := range core.Advance(0) {
		requestCounts[action.Peer.Name]++
	}
	if len(requestCounts) != sourceCount {
		t.Errorf("requests by source are %v, expected one to each of %d", requestCounts, sourceCount)
	}
}

func TestOnlyReplicaHasChunkQuota(t *testing.T) {
	const chunkSize, chunkCount = 2 << 20, 1000
	for role, expected := range map[peer.Role]int{
		peer.Replica: snapshotQuota * chunkCount, peer.Voter: 4 * chunkCount,
	} {
		source := newAdmission(role, 0)
		for _, now := range []time.Duration{0, quotaPeriod} {
			servedCount := 0
			for servedCount < 4*chunkCount && source.ChargeChunk(now, chunkSize, chunkCount*chunkSize) {
				servedCount++
			}
			if servedCount != expected {
				t.Errorf("a %v served %d chunks at %v, expected %d", role, servedCount, now, expected)
			}
		}
	}
}
