package node

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

func TestVoterBetweenTheStepsOfItsPromotionIsNoAddedLearner(t *testing.T) {
	state, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	defer state.Close()
	testutil.RequireNoError(t, state.Apply(blocktest.NewChain().SealOps(system.VoterSets.Put("", system.VoterSet{
		Voters:        []system.Site{{Name: "voter"}, {Name: "rejoining"}, {Name: "added"}},
		AddedLearners: []string{"added"}, RejoiningLearners: []string{"rejoining"},
	}))))
	for name, expected := range map[string]bool{"voter": false, "rejoining": false, "added": true, "new": true} {
		if actual := isAddedLearner(consensus.Member{ID: 1, Name: name, Learner: true}, state); actual != expected {
			t.Errorf("isAddedLearner(%s) = %t, expected %t", name, actual, expected)
		}
	}
}
