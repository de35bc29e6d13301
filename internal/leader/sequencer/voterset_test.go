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

func TestFirstLeaderAfterAnUpgradeSetsTheCutoffOnce(t *testing.T) {
	h, voters := newHarness(t), system.VoterSet{Leader: "a", Voters: []system.Site{{Name: "a"}}}
	upgradeTime := h.getTime().GetWallTime().Add(time.Hour)
	expectCutoff := func(description string, wallTime, expected time.Time) {
		t.Helper()
		h.core.SetVoterSet(voters, wallTime)
		h.runFor(time.Second)
		recorded, _, err := system.VoterSets.Get(h.state, "")
		if err != nil || recorded.Cutoff.History != 1 || !recorded.Cutoff.IssuedBefore.Equal(expected) {
			t.Errorf("%s: cutoff = %+v (error %v), expected %v", description, recorded.Cutoff, err, expected)
		}
	}
	expectCutoff("a new cluster", upgradeTime, time.Time{})
	h.writeOps(system.VoterSets.Put("", voters)) // A leader of format 2 writes no cutoff.
	expectCutoff("the upgrade", upgradeTime, upgradeTime)
	expectCutoff("a later turn", upgradeTime.Add(time.Hour), upgradeTime)
}
