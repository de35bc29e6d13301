package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestReplacedVoterDoesNotRejoinWithItsRevokedKey(t *testing.T) {
	c := startVoters(t)
	leader := c.commitOp(blocktest.Put("key", "value"))
	replacedIndex := (slices.Index(c.nodes, leader) + 1) % len(c.nodes)
	name := c.nodes[replacedIndex].Status().Name
	change := peer.MemberChange{
		Action: peer.MemberReplace, Name: name, Token: c.adminToken, RevokeBefore: time.Now(),
		Member: peer.Member{Name: name, Address: c.configs[replacedIndex].Address},
	}
	testutil.WaitUntil(t, "the replacement", func() bool {
		leader = c.commitOp(blocktest.Put("key", "value"))
		_, err := leader.GetLeaderInterface().ChangeMembers(t.Context(), change)
		return err == nil
	})
	time.Sleep(2 * time.Second) // The replaced process sends ten requests to join.
	for _, member := range leader.Stats().ConsensusStatus.Members {
		if member.Name == name && member.ID != 0 {
			t.Errorf("member = %+v, expected a learner without an ID", member)
		}
	}
}
