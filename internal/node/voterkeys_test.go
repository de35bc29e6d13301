package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

type emptyLog struct{}

func (emptyLog) Head() block.Position { return block.Origin }

func (emptyLog) ReadBlocks(uint64, int) ([]*block.Block, error) { return nil, nil }

// gossipBlock starts a replica that has a valid certificate, and offers only offered to the voter at index.
func (c *voterCluster) gossipBlock(offered *block.Block, index int) {
	c.gossipBlockAs("site", peer.Replica, offered, index)
}

func (c *voterCluster) gossipBlockAs(name string, role peer.Role, offered *block.Block, index int) {
	authority, err := auth.LoadAuthority(c.directory)
	testutil.RequireNoError(c.t, err)
	credentials, err := authority.Issue(name, role)
	testutil.RequireNoError(c.t, err)
	endpoint, err := transport.Listen(transport.Config{
		Address: "127.0.0.1:0", Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(c.t, err)
	runner := gossip.NewRunner(gossip.Config{
		Self: peer.Info{Name: name, Role: role, Address: endpoint.LocalAddress()}, Endpoint: endpoint,
		Verifier: credentials, Log: emptyLog{}, Deliver: func(*block.Block) error { return nil },
	})
	runner.Publish(offered)
	runner.SetPeers([]peer.Info{{
		Name: fmt.Sprint("voter-", index), Role: peer.Voter, Address: netip.MustParseAddrPort(c.configs[index].Address),
	}})
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = runner.Run(ctx) }) // It returns nil.
	c.t.Cleanup(func() { cancel(); group.Wait(); endpoint.Close() })
}

func TestRemovedVotersSignaturesAreRefused(t *testing.T) {
	c := startVoters(t)
	formerLeader := c.commitOp(blocktest.Put("key", "value"))
	state, formerIndex := formerLeader.GetStore(), slices.Index(c.nodes, formerLeader)
	earlier, err := state.ReadBlocks(state.Head().Sequence, 1)
	testutil.RequireNoError(t, err)
	index := (formerIndex + 1) % len(c.nodes)
	kept := c.nodes[index]
	testutil.WaitUntil(t, "the leader is removed", func() bool {
		return slices.ContainsFunc(c.nodes, func(asked *node.Node) bool {
			_, err := asked.GetLeaderInterface().ChangeMembers(t.Context(), peer.MemberChange{
				Action: peer.MemberRemove, Name: fmt.Sprint("voter-", formerIndex), Token: c.adminToken,
			})
			return err == nil
		})
	})
	forged := block.Seal(block.Position{History: 2, Sequence: 1}, 1, 0, &block.Body{}, formerLeader.GetSigner())
	testutil.WaitUntil(t, "the key is refused", func() bool { return forged.Verify(kept.GetVerifier()) != nil })
	testutil.RequireNoError(t, earlier[0].Verify(kept.GetVerifier()))

	c.gossipBlock(forged, index)
	testutil.WaitUntil(t, "the voter has fetched the block", func() bool {
		return kept.GetGossip().Stats().InvalidBlocks > 0 || kept.GetGossip().KnownHead().History == forged.History
	})
	if known := kept.GetGossip().KnownHead(); known.History == forged.History {
		t.Fatalf("known head = %v, which the removed voter has signed", known)
	}
	c.commitOp(blocktest.Put("key", "after"))
}
