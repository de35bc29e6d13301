package node

import (
	"context"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

func TestPeerWithASessionBecomesACatchUpCandidate(t *testing.T) {
	network := transporttest.NewNetwork(t)
	leader, site := network.Listen("leader", peer.Voter), network.Listen("site", peer.Replica)
	leader.HandleCalls(transport.ChannelClock, func(context.Context, transport.Identity, []byte) ([]byte, error) {
		return nil, nil
	})
	_, err := site.Call(t.Context(), leader.LocalAddress(), transport.ChannelClock, nil)
	testutil.RequireNoError(t, err)
	peers := map[string]peer.Info{}
	if names := addSessionPeers(leader, peers); peers["site"].Address != site.LocalAddress() || len(names) != 1 {
		t.Errorf("peers = %v and names = %v, expected site to be alive at %v", peers, names, site.LocalAddress())
	}
}
