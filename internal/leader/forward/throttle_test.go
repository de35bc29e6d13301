package forward

import (
	"context"
	"testing"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

func TestLockedKeysDoNotThrottleOtherWrites(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		leader := network.Listen("leader", peer.Voter)
		serveLeader(leader, func(_ context.Context, request *txn.Request) (txn.Result, error) {
			if string(request.Ops[0].Key) == "locked" {
				return txn.Result{}, txn.ErrKeysLocked
			}
			return txn.Result{}, nil
		})
		getRoute := func() Route { return Route{Address: leader.LocalAddress()} }
		router := newSiteRouter(t, network.Listen("site", peer.Replica), getRoute)
		for _, step := range []struct {
			key      string
			expected errcode.Code
		}{{"locked", errcode.Overloaded}, {"other", ""}} {
			_, err := router.Write(t.Context(), &txn.Request{Ops: []kv.Op{blocktest.Put(step.key, "")}})
			if errcode.Of(err) != step.expected {
				t.Errorf("write of %q: error = %v, expected code %q", step.key, err, step.expected)
			}
		}
	})
}
