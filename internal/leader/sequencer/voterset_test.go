package sequencer

import (
	"maps"
	"reflect"
	"strings"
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

func TestProtocolVersionsOutlastTheLeader(t *testing.T) {
	h := newHarness(t)
	for term, step := range []struct {
		leader, names       string
		announced, expected map[string]byte
	}{
		{"a", "a b c d", map[string]byte{"a": 3, "b": 3, "c": 2}, map[string]byte{"a": 3, "b": 3, "c": 2}},
		{"b", "a b c d", map[string]byte{"b": 3}, map[string]byte{"a": 3, "b": 3, "c": 2}},
		{"c", "b c d e", map[string]byte{"c": 3}, map[string]byte{"b": 3, "c": 3, "e": 3}},
		{"c", "b c d e", map[string]byte{"c": 3, "e": 2}, map[string]byte{"b": 3, "c": 3, "e": 2}},
	} {
		voters := system.VoterSet{Leader: step.leader, ProtocolVersions: step.announced}
		for name := range strings.FieldsSeq(step.names) {
			voters.Voters = append(voters.Voters, system.Site{Name: name})
		}
		h.electLeader(uint64(term + 2))
		h.core.SetVoterSet(voters, time.Unix(1000, 0))
		h.runFor(time.Second)
		if recorded, _, _ := system.VoterSets.Get(h.state, ""); !maps.Equal(recorded.ProtocolVersions, step.expected) {
			t.Errorf("step %d: versions = %v, expected %v", term, recorded.ProtocolVersions, step.expected)
		}
	}
}
