package sequencer

import (
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

func TestNextLeaderRevokesRemovedVoter(t *testing.T) {
	h, wallTime := newHarness(t), time.Unix(1000, 0).UTC()
	h.core.SetVoterSet(system.VoterSet{Leader: "a", Voters: []system.Site{{Name: "a"}, {Name: "b"}}}, wallTime)
	h.runFor(time.Second)
	h.electLeader(2)
	index := h.state.Position().Index
	h.core.SetVoterSet(system.VoterSet{Leader: "b", Voters: []system.Site{{Name: "b"}}}, wallTime)
	h.runFor(time.Second)
	revocations, err := system.Revocations.List(h.state)
	if err != nil || !reflect.DeepEqual(revocations, []system.Revocation{{Name: "a", IssuedBefore: wallTime}}) {
		t.Errorf("revocations = %v (error %v), expected that of a", revocations, err)
	}
	if actual := h.state.Position().Index; actual != index+1 {
		t.Errorf("index = %d, expected %d", actual, index+1)
	}
}

func TestRemovalAdvancesARevocationThatIsAheadOfTheClock(t *testing.T) {
	h, wallTime, previous := newHarness(t), time.Unix(1000, 0), time.Unix(2000, 0)
	h.writeOps(system.Revocation{}.Extend(system.Site{Name: "b"}, previous))
	h.core.SetVoterSet(system.VoterSet{Leader: "a", Voters: []system.Site{{Name: "a"}, {Name: "b"}}}, wallTime)
	h.core.SetVoterSet(system.VoterSet{Leader: "a", Voters: []system.Site{{Name: "a"}}}, wallTime)
	h.runFor(time.Second)
	if revocation, _, err := system.Revocations.Get(h.state, "b"); !revocation.IssuedBefore.After(previous) {
		t.Errorf("IssuedBefore = %v (error %v), expected a time after %v", revocation.IssuedBefore, err, previous)
	}
}
