package forward

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/peer"
	"github.com/hulvane/epilog/internal/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/transport/transporttest"
	"github.com/hulvane/epilog/internal/txn"
)

// writeFunc is a Leader whose writes the test decides.
type writeFunc func(context.Context, *txn.Request) (txn.Result, error)

func (f writeFunc) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	return f(ctx, request)
}

func (writeFunc) ReadPosition(context.Context) (block.Position, error) { return block.Origin, nil }

func (writeFunc) ChangeMembers(_ context.Context, change apitypes.MemberChange) ([]apitypes.Member, error) {
	return []apitypes.Member{change.Member}, nil
}

func TestWriteAcrossLeaderChange(t *testing.T) {
	tests := []struct {
		name                 string
		isFirstSilent        bool
		secondCode, expected errcode.Code
	}{
		{"refused, then committed", false, "", ""},
		{"refused by every leader", false, errcode.NoQuorum, errcode.NoQuorum},
		{"no response, then committed", true, "", ""},
		{"no response, then no quorum", true, errcode.NoQuorum, errcode.OutcomeUnknown},
		{"no response, then overloaded", true, errcode.Overloaded, errcode.OutcomeUnknown},
	}
	for _, test := range tests {
		virtualtime.RunTest(t, func(t *testing.T) {
			network := transporttest.NewNetwork(t)
			first, second := network.Listen("first", peer.Voter), network.Listen("second", peer.Voter)
			var silentID atomic.Value
			Serve(first, writeFunc(func(ctx context.Context, request *txn.Request) (txn.Result, error) {
				if test.isFirstSilent {
					silentID.Store(request.ID)
					<-ctx.Done()
				}
				return txn.Result{}, errcode.New(errcode.NoQuorum, "not the leader")
			}))
			Serve(second, writeFunc(func(_ context.Context, request *txn.Request) (txn.Result, error) {
				if test.isFirstSilent && (request.ID == "" || request.ID != silentID.Load()) {
					t.Errorf("%s: retry has request ID %q, expected %q", test.name, request.ID, silentID.Load())
				}
				if test.secondCode != "" {
					return txn.Result{}, errcode.New(test.secondCode, "refused")
				}
				return txn.Result{Index: 7}, nil
			}))
			electionTime := time.Now().Add(time.Second)
			router := &Router{Endpoint: network.Listen("site", peer.Replica), GetRoute: func() Route {
				if time.Now().Before(electionTime) {
					return Route{Address: first.LocalAddress()}
				}
				return Route{Address: second.LocalAddress()}
			}}
			result, err := router.Write(t.Context(), &txn.Request{})
			if errcode.Of(err) != test.expected || err == nil && result.Index != 7 {
				t.Errorf("%s: Write = %+v, %v, expected code %q", test.name, result, err, test.expected)
			}
		})
	}
}

func TestUnreachableLeaderIsDefiniteRefusal(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		site, leader := network.Listen("site", peer.Replica), network.Listen("leader", peer.Voter)
		leader.SetIsolated(true)
		for _, route := range []Route{{}, {Address: leader.LocalAddress()}} {
			router := &Router{Endpoint: site, GetRoute: func() Route { return route }}
			if _, err := router.Write(t.Context(), &txn.Request{}); errcode.Of(err) != errcode.NoQuorum {
				t.Errorf("route %+v: error = %v, expected no_quorum", route, err)
			}
		}
	})
}

func FuzzHandleCall(f *testing.F) {
	f.Add(txn.AppendRequest([]byte{formatVersion, methodWrite}, &txn.Request{ID: "id"}))
	f.Add([]byte{formatVersion, methodReadPosition})
	f.Add([]byte{formatVersion, methodChangeMembers, '{', '}'})
	leader := writeFunc(func(context.Context, *txn.Request) (txn.Result, error) { return txn.Result{}, nil })
	f.Fuzz(func(t *testing.T, request []byte) {
		if response, err := handleCall(t.Context(), leader, request); len(response) == 0 && errcode.Of(err) != errcode.InvalidRequest {
			t.Errorf("no response, and error = %v, expected invalid_request", err)
		}
	})
}
