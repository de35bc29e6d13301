package fleet

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// In each case only the voter's copy of the registry of node-2 lists a follower, which never confirms.
func TestWaitFindsAFollowerThatOnlyTheVotersKnow(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, followerSite, selectedSite string
		record                           kv.Op
	}{
		{"revoked join token", "node-1", "node-1", system.JoinedSites.Put("node-1", "node-1")},
		{"join token that a vouch has lost", "node-1", "node-1", system.PutRestore(1, system.Restore{IsVouch: true})},
		{"administrator's token", "", "node-2", kv.Op{Kind: kv.Put, Key: []byte("key")}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 3, 1)
			voter := f.nodes[0]
			address := voter.config.Endpoint.LocalAddress().String()
			voter.config.CopyDirectory = t.TempDir()
			voter.config.ListVoters = func() []system.Site { return []system.Site{{Name: "node-0", Address: address}} }
			stored := registry.Stored{Site: test.followerSite, Name: "server", TimeoutMs: time.Hour.Milliseconds()}
			content := apitypes.Marshal(heldCopy{Revision: 1, Followers: []registry.Stored{stored}})
			_, err := voter.serveCopy(nil, "node-2", request{method: methodStoreCopy, content: content})
			testutil.RequireNoError(t, err)
			f.nodes[2].adjustReport.Store(new(func(report *apitypes.Status) { report.RenderersIncomplete = true }))
			f.applyBlock(f.chain.SealOps(test.record), voter)

			query := apitypes.WaitQuery{Index: voter.config.Store.Head().Index}
			query.Sites = []string{test.selectedSite}
			for deadline := f.withTimeout(time.Minute); ; {
				result, err := voter.WaitIndex(f.withTimeout(300*time.Millisecond), query)
				if err != nil || result.Complete || deadline.Err() != nil {
					t.Fatalf("wait returned %s, %v, expected one unconfirmed follower", apitypes.Marshal(result), err)
				} else if result.FollowerCount == 1 {
					return
				}
			}
		})
	}
}
