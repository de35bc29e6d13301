package receiver

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

func (s *script) requireNewerPeer(t *testing.T, expected string) {
	t.Helper()
	if name, head := s.core.FindNewerPeer(); name != expected {
		t.Fatalf("newer peer = %q with head %v at %v, expected %q", name, head, s.now, expected)
	}
}

func TestNewerPeerIsReportedWhateverItOffers(t *testing.T) {
	for name, edit := range map[string]func(*protocol.Offer){
		"only its download's target": func(offer *protocol.Offer) {
			offer.Head.Sequence, offer.Log = 50, nil
			offer.Checkpoint.Position = block.Position{History: 1, Sequence: liveSequence - 1}
		},
		"no capacity":          func(offer *protocol.Offer) { offer.BytesPerSecond = 0 },
		"no log or checkpoint": func(offer *protocol.Offer) { offer.Log = nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(listReplicas("near", 1)...)
			s.editOffer("near0", edit)
			s.local.AcceptsOutdatedSources = true
			s.advanceBy(time.Minute)
			s.requireNewerPeer(t, "near0")
			s.local.Head = s.offers["near0"].Head
			s.advanceBy(TickInterval)
			s.requireNewerPeer(t, "")
		})
	}
}

func TestNewerPeerIsReportedThroughoutItsExclusion(t *testing.T) {
	s := newScript(listReplicas("near", 2)...)
	s.editOffer("near1", func(offer *protocol.Offer) { offer.Head.Sequence, offer.Log = 50, nil })
	s.measureSources()
	s.advanceBy(TickInterval)
	s.finishAction(s.listPending()[0], Result{Outcome: Invalid})
	for end := s.now + 2*invalidExclusion; s.now < end; s.advanceBy(time.Second) {
		s.requireNewerPeer(t, "near0")
	}
	s.core.SetPeers(listReplicas("near", 2)[1:])
	s.requireNewerPeer(t, "near1")
}

func TestNewerPeerIsNotReportedAfterAFailedPoll(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	s.editOffer("near0", func(offer *protocol.Offer) { offer.Log = nil })
	s.advanceBy(TickInterval)
	s.requireNewerPeer(t, "near0")
	for _, action := range s.core.Advance(s.now + pollInterval) {
		s.core.HandleResult(s.now+pollInterval, Result{ID: action.ID, Outcome: Unreachable})
	}
	s.requireNewerPeer(t, "")
}

func TestOnlyNewerPeerIsFoundAmongManyAfterAVouch(t *testing.T) {
	for _, region := range []string{"near", "far"} {
		peers := listReplicas(region, 900)
		s := newScript(peers...)
		for _, info := range peers[1:] {
			s.offers[info.Name] = protocol.Offer{Head: s.local.Head, BytesPerSecond: 20e6}
		}
		s.local.AcceptsOutdatedSources = true
		s.advanceBy(TickInterval)
		if !s.core.HasUnpolledPeers() {
			t.Fatalf("all %d %s peers count as polled after one tick", len(peers), region)
		}
		for range 10 {
			s.core.SetPeers(peers) // It restarts the rotation.
			s.advanceBy(time.Second)
		}
		s.requireNewerPeer(t, peers[0].Name)
		if s.core.HasUnpolledPeers() || s.countPendingByPeer()[peers[0].Name] == 0 {
			t.Errorf("HasUnpolledPeers = %v with the requests %v, expected false and one to %s",
				s.core.HasUnpolledPeers(), s.countPendingByPeer(), peers[0].Name)
		}
	}
}

// A snapshot that does not fit empties the spool, and no live block refills it during a vouch.
func TestCatchUpContinuesToTheKnownHeadWithAnEmptySpool(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	s.local.Log, s.local.KnownHead = s.local.Log[:1], s.offers["near0"].Head
	s.advanceBy(time.Second)
	s.requireNewerPeer(t, "")
	s.local.AcceptsOutdatedSources = true
	s.advanceBy(time.Second)
	s.requireNewerPeer(t, "near0")
	for len(s.pending) > 0 {
		s.deliverLog(s.listPending()[0])
		s.advanceBy(TickInterval)
	}
	if expected := (block.Spans{{First: 1, Last: liveSequence}}); !slices.Equal(s.local.Log, expected) {
		t.Errorf("log = %v, expected %v", s.local.Log, expected)
	}
}

func TestPeersThatAreAheadOnlyByHeartbeatsAreNotReported(t *testing.T) {
	peers := listReplicas("near", 10)
	s := newScript(peers...)
	for _, info := range peers[1:] {
		s.editOffer(info.Name, func(offer *protocol.Offer) { offer.Head.Sequence, offer.Head.Index = 2, 0 })
	}
	s.advanceBy(time.Second)
	s.requireNewerPeer(t, "near0")
	s.core.SetPeers(peers[1:])
	s.requireNewerPeer(t, "")
}

func TestEveryPeerIsPolledAfterAVouchWithoutAGap(t *testing.T) {
	for _, role := range []peer.Role{peer.Replica, peer.Voter} {
		peers := listReplicas("near", 100)
		s := newScript(peers...)
		for i, info := range peers[1:] {
			peers[i].Role, s.offers[info.Name] = role, protocol.Offer{Head: s.local.Head, BytesPerSecond: 20e6}
		}
		s.core.SetPeers(peers)
		s.local.Log = s.local.Log[:1]
		s.advanceBy(time.Second)
		if !s.core.HasUnpolledPeers() {
			t.Fatalf("role %v: HasUnpolledPeers = false before the search, expected true", role)
		}
		s.local.AcceptsOutdatedSources = true
		s.advanceBy(5 * time.Second)
		s.requireNewerPeer(t, "near0")
		if s.core.HasUnpolledPeers() || s.countPendingByPeer()["near0"] == 0 {
			t.Errorf("role %v: HasUnpolledPeers = %v with the requests %v, expected false and one to near0",
				role, s.core.HasUnpolledPeers(), s.countPendingByPeer())
		}
		if s.core.RestartSearch(); !s.core.HasUnpolledPeers() {
			t.Errorf("role %v: HasUnpolledPeers = false after RestartSearch, expected true", role)
		}
	}
}

func TestPeerInALaterHistoryIsReportedAfterAVouch(t *testing.T) {
	s := newScript(listReplicas("near", 1)...)
	s.editOffer("near0", func(offer *protocol.Offer) { offer.Head.History, offer.Log = 2, nil })
	s.local.Log, s.local.AcceptsOutdatedSources = s.local.Log[:1], true
	s.advanceBy(time.Second)
	s.requireNewerPeer(t, "near0")
}

func TestSearchWaitsForAFollowerUntilItsIndexIsReachedOrItsReportExpires(t *testing.T) {
	s := newScript(listReplicas("near", 100)...)
	s.local.Log, s.local.AcceptsOutdatedSources = s.local.Log[:1], true
	head := s.local.Head
	for name := range s.offers {
		s.offers[name] = protocol.Offer{Head: head}
	}
	report := protocol.Offer{Head: head, FollowerIndex: head.Index + 5}
	arrived := protocol.Offer{Head: head}
	arrived.Head.Sequence, arrived.Head.Index = head.Sequence+5, report.FollowerIndex
	for _, step := range []struct {
		name        string
		offer       protocol.Offer
		duration    time.Duration
		expectsWait bool
	}{
		{"a report", report, time.Minute, true},
		{"a failed poll during a reload", protocol.Offer{}, 10 * time.Second, true},
		{"an answer before the next announcement", protocol.Offer{Head: head}, 10 * time.Second, true},
		{"a follower that has stopped", protocol.Offer{Head: head}, 15 * time.Second, false},
		{"writes that this node has", protocol.Offer{FollowerIndex: head.Index}, 10 * time.Second, false},
		{"another report", report, 10 * time.Second, true},
		{"the arrival of the writes", arrived, 2 * time.Second, false},
	} {
		if step.offer.FollowerIndex != 0 {
			s.core.RestartSearch()
		}
		s.offers["near7"] = step.offer
		s.advanceBy(step.duration)
		upstream, _ := s.core.FindNewerFollower()
		if actual := s.core.HasUnpolledPeers(); actual != step.expectsWait || (upstream == "near7") != actual {
			t.Errorf("%s: HasUnpolledPeers = %t, upstream = %q, expected %t", step.name, actual, upstream,
				step.expectsWait)
		}
	}
}

func TestSearchNoticesThatANewerVoterHasStopped(t *testing.T) {
	peers := listReplicas("near", 5)
	s := newScript(peers...)
	for i, info := range peers {
		s.offers[info.Name] = protocol.Offer{Head: s.local.Head, BytesPerSecond: 20e6}
		if i < 4 {
			peers[i].Role = peer.Voter
		}
	}
	s.core.SetPeers(peers)
	s.offers["near0"] = protocol.Offer{Head: block.Position{History: 2, Sequence: 1, Index: s.local.Head.Index + 1}}
	s.local.Log, s.local.AcceptsOutdatedSources = s.local.Log[:1], true
	s.advanceBy(10 * time.Second)
	s.requireNewerPeer(t, "near0")
	s.offers["near0"] = protocol.Offer{} // That is the offer of a failed poll.
	s.advanceBy(10 * time.Second)
	s.requireNewerPeer(t, "")
}
