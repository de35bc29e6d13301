package servicetest

import (
	"slices"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// StartRollout adds a site, starts a rollout of puts under prefix for it, and returns the index of the start.
func (n *Node) StartRollout(prefix string, puts ...kv.Op) uint64 {
	n.t.Helper()
	n.CommitOps(system.Sites.Put("canary", system.Site{Name: "canary", Address: "canary.invalid:7000"}))
	key, confirmed := []byte(prefix), &txn.Intent{Confirmed: txn.Confirmation{All: true}}
	result, err := n.Service.Write(n.t.Context(), n.Admin, &txn.Request{
		Publication: &txn.Publication{Prefix: key, IsComplete: true, Intent: confirmed},
		Overlay:     &txn.OverlayChange{Action: txn.StartRollout, Selectors: []string{"site=canary"}},
		Ops:         slices.Concat([]kv.Op{kv.DeletePrefix(kv.User, key)}, puts, []kv.Op{versions.BuildMarkOp(key)}),
	})
	testutil.RequireNoError(n.t, err)
	return result.Index
}
