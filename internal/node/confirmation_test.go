package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/node"
)

func TestVotersStayFreshWithoutTheLeadersGossip(t *testing.T) {
	c := startVoters(t)
	leader := c.commitOp(kv.Op{Key: []byte("k")})
	leader.IsolateGossip()
	isolatedAt := time.Now()
	testutil.WaitUntil(t, "every voter is confirmed after the isolation", func() bool {
		return !slices.ContainsFunc(c.nodes, func(voter *node.Node) bool {
			elapsed := time.Since(isolatedAt)
			staleness, isKnown := voter.Staleness()
			return !isKnown || staleness > elapsed-time.Second
		})
	})
}
