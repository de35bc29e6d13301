package fleet

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestDigestsDifferForAnotherLease(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 3)
	for i, leaseID := range []int64{1, 1, 2} {
		leased, fork := blocktest.Put("c", "1"), *f.chain
		leased.LeaseID = leaseID
		f.applyBlock(fork.SealOps(leased), f.nodes[i])
	}
	for _, isFull := range []bool{false, true} {
		result, err := f.nodes[0].VerifyState(t.Context(), everySite, isFull)
		testutil.RequireNoError(t, err)
		if sites := result.Sites; sites[1].Verdict != apitypes.VerdictEqual || sites[2].Digest != result.Digest ||
			sites[2].Verdict != apitypes.VerdictDifferent || !strings.Contains(sites[2].Reason, "lease") {
			t.Errorf("isFull = %t: result = %+v, expected only the leases of the last site to differ", isFull, result)
		}
	}
}

func TestDigestWithoutLeasesIsComparedByItsState(t *testing.T) {
	t.Parallel()
	state, otherState := strings.Repeat("a", 64), strings.Repeat("b", 64)
	var run verification
	// The first two are voters of 40c47cac.
	for i, digest := range []string{state, state, state + "01", state + "02", state, otherState} {
		role := map[bool]peer.Role{true: peer.Voter, false: peer.Replica}[i < 3]
		run.sites = append(run.sites, &site{enrolment: enrolment{role: role}})
		run.digests = append(run.digests, apitypes.SiteDigest{Digest: digest})
	}
	reference := run.chooseReference().Digest
	for i, expected := range []bool{true, true, true, false, true, false} {
		if actual := areDigestsEqual(run.digests[i].Digest, reference); actual != expected {
			t.Errorf("digest %d equals the reference %s: %t, expected %t", i, reference, actual, expected)
		}
	}
}
