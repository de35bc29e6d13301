package forward

import (
	"context"
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

func TestLeaderReservesAForwardedWriteWhileItRuns(t *testing.T) {
	const maxPartCount = 100
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		leader := network.Listen("leader", peer.Voter)
		var reserved WriteSummary
		NewRouter(Config{
			Endpoint: leader, GetRoute: func() Route { return Route{IsLocal: true} },
			Local: writeFunc(func(_ context.Context, request *txn.Request) (txn.Result, error) {
				if count := len(request.Ops) + len(request.Conditions); reserved.PartCount != count ||
					reserved.Token != request.Token || reserved.Size < request.Size() || count > maxPartCount {
					t.Errorf("a write of %d parts runs with the reservation %+v", count, reserved)
				}
				return txn.Result{}, nil
			}),
			ReserveWrite: func(_ context.Context, write WriteSummary) (release func(), err error) {
				if reserved = write; write.PartCount > maxPartCount {
					err = errcode.New(errcode.TooLarge, "refused")
				}
				return func() { reserved = WriteSummary{} }, err
			},
		})
		router := newSiteRouter(t, network.Listen("site", peer.Replica),
			func() Route { return Route{Address: leader.LocalAddress()} })
		for opCount, expected := range map[int]errcode.Code{maxPartCount - 2: "", maxPartCount - 1: errcode.TooLarge} {
			request := &txn.Request{Token: "secret", Message: "message", Conditions: make([]txn.Condition, 2)}
			for i := range opCount {
				request.Ops = append(request.Ops, kv.Op{Key: fmt.Append(nil, i), Value: []byte("value")})
			}
			if _, err := router.Write(t.Context(), request); errcode.Of(err) != expected || reserved.Size != 0 {
				t.Errorf("%d operations: error %v, reserved %+v, expected %q", opCount, err, reserved, expected)
			}
		}
	})
}
