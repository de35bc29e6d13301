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
	peers, liveness := map[string]peer.Info{}, map[string]bool{}
	addSessionPeers(leader, peers, liveness)
	if peers["site"].Address != site.LocalAddress() || !liveness["site"] {
		t.Errorf("peers = %v and liveness = %v, expected site to be alive at %v", peers, liveness, site.LocalAddress())
	}
}
