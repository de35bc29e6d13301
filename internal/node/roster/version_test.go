package roster

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/system"
)

func TestProofsAreRequiredUnlessTheStateNamesAnEarlierVoter(t *testing.T) {
	registry := &Registry{}
	registry.snapshot.Store(&snapshot{minVoterVersion: findMinVersion(system.VoterSet{})})
	if registry.HasVoterWithoutProofs() {
		t.Error("HasVoterWithoutProofs() = true for a state without a leader, expected false")
	}
	for _, test := range []struct {
		versions map[string]byte
		expected bool
	}{{nil, true}, {map[string]byte{"a": 4, "b": 3}, true}, {map[string]byte{"a": 4, "b": 5}, false}} {
		voterSet := system.VoterSet{Leader: "a", ProtocolVersions: test.versions}
		registry.snapshot.Store(&snapshot{minVoterVersion: findMinVersion(voterSet)})
		if actual := registry.HasVoterWithoutProofs(); actual != test.expected {
			t.Errorf("HasVoterWithoutProofs() = %t for versions %v, expected %t", actual, test.versions, test.expected)
		}
	}
}
