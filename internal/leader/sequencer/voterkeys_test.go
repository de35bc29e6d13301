package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

func TestLeaderMarksEveryRevokedKeyButItsOwn(t *testing.T) {
	h, removalTime := newHarness(t), time.Unix(1000, 0).UTC()
	buildKey := func(publicKey, name string, age time.Duration) system.VoterKey {
		return system.VoterKey{PublicKey: publicKey, Name: name, IssuedAt: removalTime.Add(-age)}
	}
	a, b := buildKey("a1", "a", time.Hour), buildKey("b1", "b", time.Hour)
	expectRevoked := func(own system.VoterKey, others []system.VoterKey, expected ...string) {
		t.Helper()
		h.core.RecordVoterKeys(own, others)
		h.runFor(time.Second)
		keys, err := system.VoterKeys.List(h.state)
		var revoked []string
		for _, key := range keys {
			if key.IsRevoked {
				revoked = append(revoked, key.PublicKey)
			}
		}
		if err != nil || !slices.Equal(revoked, expected) {
			t.Errorf("revoked keys = %q (error %v), expected %q", revoked, err, expected)
		}
	}
	everyVoter := system.VoterSet{Voters: []system.Site{{Name: "a"}, {Name: "b"}}}
	h.core.SetVoterSet(everyVoter, removalTime)
	expectRevoked(a, []system.VoterKey{b, buildKey("a2", "a", -time.Hour)})

	h.core.SetVoterSet(system.VoterSet{Voters: everyVoter.Voters[1:]}, removalTime)
	expectRevoked(a, nil, "a2")
	h.electLeader(2)
	expectRevoked(b, nil, "a1", "a2")

	// Only a certificate from after the removal is valid again.
	h.core.SetVoterSet(everyVoter, removalTime)
	expectRevoked(b, nil, "a1")
}
