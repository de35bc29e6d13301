package node_test

import (
	"context"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

func openIsolatedSite(t *testing.T) *node.Node {
	opened, err := node.Open(buildIsolatedSiteConfig(t))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, opened.Run(t.Context())) }) // That context has ended by then.
	return opened
}

func sendPoll(ctx context.Context, to *node.Node, role peer.Role, isSearch bool) ([]byte, error) {
	request := protocol.Request{Kind: protocol.Poll}
	if isSearch {
		request.MarkSearch()
	}
	return to.ServeCatchUp(ctx, role, protocol.EncodeRequest(request))
}

func TestDivergedNodeServesTheCatchUpOfOnlyVoters(t *testing.T) {
	t.Parallel()
	site := openIsolatedSite(t)
	requireStatus := func(role peer.Role, expected protocol.Status) {
		t.Helper()
		response, err := sendPoll(t.Context(), site, role, false)
		if err != nil || protocol.Status(response[0]) != expected {
			t.Errorf("response to a %s = %x (error %v), expected status %d", role, response, err, expected)
		}
	}
	requireStatus(peer.Replica, protocol.Succeeded)
	site.RecordDivergence()
	requireStatus(peer.Replica, protocol.Unavailable)
	requireStatus(peer.Voter, protocol.Succeeded)
}

func TestOnlyTheSearchOfAVoterMakesASiteAskForAFollowersBlocks(t *testing.T) {
	t.Parallel()
	site, announcement := openIsolatedSite(t), []byte{9}
	for _, row := range []struct {
		role                 peer.Role
		isSearch, isExpected bool
		expectedIndex        uint64
	}{{peer.Voter, false, false, 0}, {peer.Replica, true, false, 0}, {peer.Voter, true, true, 9}} {
		_, err := site.AcceptOffer(announcement)
		testutil.RequireNoError(t, err)
		response, err := sendPoll(t.Context(), site, row.role, row.isSearch)
		testutil.RequireNoError(t, err)
		offer, err := protocol.DecodeOffer(response[1:])
		testutil.RequireNoError(t, err)
		response, err = site.AcceptOffer(announcement)
		testutil.RequireNoError(t, err)
		if acceptsBlocks := response[len(response)-1] == 1; acceptsBlocks != row.isExpected ||
			offer.FollowerIndex != row.expectedIndex {
			t.Errorf("%+v: acceptsBlocks = %t, FollowerIndex = %d", row, acceptsBlocks, offer.FollowerIndex)
		}
	}
}
