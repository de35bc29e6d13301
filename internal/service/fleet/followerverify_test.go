package fleet

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/store"
)

func TestSiteTakesTheWorstVerdictOfItsFollowers(t *testing.T) {
	scope := []string{"routes/"}
	equal, scopedEqual := registry.Digest{Hash: "full"}, registry.Digest{Hash: "scoped", Prefixes: scope}
	tests := []struct {
		name     string
		answers  []registry.Digest
		expected apitypes.Verdict
	}{
		{"all equal", []registry.Digest{equal, scopedEqual}, apitypes.VerdictEqual},
		{"no follower", nil, apitypes.VerdictIncomplete},
		{"one is silent", []registry.Digest{equal, {}}, apitypes.VerdictIncomplete},
		{"one differs after a silent one", []registry.Digest{{}, {Hash: "other"}, equal}, apitypes.VerdictDifferent},
		{"one differs before a silent one", []registry.Digest{{Hash: "other"}, {}}, apitypes.VerdictDifferent},
		{"a scoped one differs", []registry.Digest{{Hash: "full", Prefixes: scope}}, apitypes.VerdictDifferent},
		{"no reference", []registry.Digest{{Hash: "scoped", Prefixes: []string{"b/"}}}, apitypes.VerdictIncomplete},
		{"one has diverged", []registry.Digest{{Failure: apitypes.ReasonDiverged}}, apitypes.VerdictDifferent},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			shop := &site{enrolment: enrolment{name: "shop", role: peer.Follower}}
			digests := followerDigests{
				census:     &census{followers: map[*site][]registry.Follower{}},
				byInstance: map[uint64]registry.Digest{},
				references: map[string]string{encodePrefixes(scope): "scoped"},
			}
			for i, answer := range test.answers {
				follower := registry.Follower{Instance: uint64(i), Timeout: time.Hour, HeardAt: time.Now()}
				digests.census.followers[shop] = append(digests.census.followers[shop], follower)
				digests.byInstance[follower.Instance] = answer
			}
			var actual apitypes.SiteDigest
			if digests.addVerdicts(&actual, shop, "full"); actual.Verdict != test.expected {
				t.Errorf("result = %+v, expected the verdict %s", actual, test.expected)
			}
		})
	}
}

// A follower lists its prefixes before it waits for the index, and may load a narrower scope meanwhile.
func TestFollowerGivesNoDigestOfPrefixesThatItNoLongerStores(t *testing.T) {
	state, err := store.Open(store.Options{Directory: t.TempDir(), AllowsScope: true})
	testutil.RequireNoError(t, err)
	defer state.Close()
	position, scope := state.Head(), system.NewScope("shop", []string{"routes/"})
	position.Sequence, position.Index = position.Sequence+1, position.Index+1
	addNothing := func(*store.Importer) error { return nil }
	testutil.RequireNoError(t, state.ImportState(t.Context(), position, block.Stamp{}, scope, addNothing))

	getStatus := func() apitypes.Status { return apitypes.Status{Ready: true} }
	for _, test := range []struct {
		prefixes []string
		isStored bool
	}{
		{[]string{"routes/"}, true}, {[]string{"routes/eu/"}, true},
		{[]string{"block/", "routes/"}, false}, {nil, false},
	} {
		request := &registry.DigestRequest{Index: position.Index}
		digest := NewDigester(state).ComputeDigest(t.Context(), request, test.prefixes, getStatus)
		if (digest.Hash != "") != test.isStored {
			t.Errorf("digest of prefixes %q = %+v, expected a hash: %t", test.prefixes, digest, test.isStored)
		}
	}
}
