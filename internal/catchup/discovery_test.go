package catchup

import (
	"testing"

	"github.com/hulvane/epilog/internal/peer"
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
