package catchup

import (
	"slices"
	"strconv"
	"testing"

	"github.com/hulvane/epilog/internal/model/peer"
)

func TestReceiverPollsOnlyWhileDataIsMissing(t *testing.T) {
	core := newReceiverCore(Span{2, 1000}, peer.Info{Name: "neighbor", Role: peer.Replica})
	if actions := core.Advance(0); len(actions) != 0 {
		t.Fatalf("actions are %v with a complete log, expected none", actions)
	}
	state := core.local
	state.Log = Spans{{1, 1000}, {2000, 2000}}
	core.SetLocalState(state)
	if actions := core.Advance(TickInterval); len(actions) != 1 || actions[0].Kind != Poll {
		t.Fatalf("actions are %v with a new gap, expected one poll", actions)
	}
}

func TestAlivePeerReplacesUnreachableSource(t *testing.T) {
	peers := make([]peer.Info, 31)
	for index := range peers {
		peers[index] = peer.Info{Name: strconv.Itoa(index), Role: peer.Replica, Region: "far"}
	}
	core := newReceiverCore(Span{1000, 1000}, peers...)
	aliveName := core.sources.candidates[farTier][len(peers)-1].Name
	core.SetAlivePeers([]string{aliveName})
	for _, poll := range core.Advance(0) {
		core.HandleResult(PollTimeout, Result{ID: poll.ID, Outcome: Unreachable})
	}
	polls := core.Advance(PollTimeout)
	if len(polls) != farSourceCount ||
		!slices.ContainsFunc(polls, func(poll Action) bool { return poll.Peer.Name == aliveName }) {
		t.Errorf("polls are %v, expected %d including peer %s", polls, farSourceCount, aliveName)
	}
}
