package fleet

import (
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestVoterOfUnknownReleaseDoesNotPassAsUpgraded(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 5, 1)
	voterSet := system.VoterSet{Leader: "node-0", ProtocolVersions: map[string]byte{"node-3": 2, "node-4": 3}}
	for i, node := range f.nodes {
		voterSet.Voters = append(voterSet.Voters,
			system.Site{Name: node.config.Name, Address: node.config.Endpoint.LocalAddress().String()})
		node.config.Endpoint.SetIsolated(i >= 2)
	}
	f.applyBlock(f.chain.SealOps(system.VoterSets.Put("", voterSet)), f.nodes[0])
	running, unreachable, err := f.nodes[1].ListSecondReleaseVoters(t.Context())
	testutil.RequireNoError(t, err)
	if expected := []string{"node-2", "node-3"}; len(running) > 0 || !slices.Equal(unreachable, expected) {
		t.Errorf("running = %q and unreachable = %q, expected none and %q", running, unreachable, expected)
	}
}
