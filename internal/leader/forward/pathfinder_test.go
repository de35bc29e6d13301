package forward

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// follower is a LocalLeader that refuses and counts every write.
type follower struct {
	writeFunc
	writeCount atomic.Int32
}

func (*follower) IsLeading() bool { return false }

func (f *follower) Write(context.Context, *txn.Request) (txn.Result, error) {
	f.writeCount.Add(1)
	return txn.Result{}, errcode.New(errcode.NoQuorum, "not the leader")
}

func TestWaitingWritesShareOneSearch(t *testing.T) {
	const writeCount = 3000
	for _, isRouteKnown := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			network, deposed := transporttest.NewNetwork(t), &follower{}
			voter := network.Listen("voter", peer.Voter)
			NewRouter(Config{Local: deposed, Endpoint: voter, GetRoute: func() Route { return Route{} }})
			var pollCount atomic.Int32
			router := newSiteRouter(t, network.Listen("site", peer.Replica), func() Route {
				pollCount.Add(1)
				if isRouteKnown {
					return Route{Address: voter.LocalAddress()}
				}
				return Route{}
			}, voter.LocalAddress())
			var writers sync.WaitGroup
			for range writeCount {
				writers.Go(func() {
					if _, err := router.Write(t.Context(), &txn.Request{}); errcode.Of(err) != errcode.NoQuorum {
						t.Errorf("error = %v, expected no_quorum", err)
					}
				})
			}
			writers.Wait()
			if pollCount.Load() > 3*writeCount || deposed.writeCount.Load() > writeCount {
				t.Errorf("route known %t: %d writes polled %d times and made %d attempts, expected at "+
					"most 3 and 1 each",
					isRouteKnown, writeCount, pollCount.Load(), deposed.writeCount.Load())
			}
		})
	}
}

func TestSilentLeaderIsNotReportedAsOverloaded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		leader := network.Listen("leader", peer.Voter)
		serveLeader(leader, func(context.Context, *txn.Request) (txn.Result, error) { return txn.Result{}, nil })
		route := Route{Address: leader.LocalAddress()}
		router := newSiteRouter(t, network.Listen("site", peer.Replica), func() Route { return route })
		if _, err := router.Write(t.Context(), &txn.Request{}); err != nil {
			t.Fatal(err)
		}
		leader.SetIsolated(true)
		if counts := offerWrites(t.Context(), router); counts[errcode.Overloaded] > 0 || counts[errcode.NoQuorum] == 0 {
			t.Errorf("codes = %v, expected no_quorum and no overloaded", counts)
		}
	})
}

func TestWriteIsRelayedAroundBrokenLink(t *testing.T) {
	for _, isRouteKnown := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			network := transporttest.NewNetwork(t)
			leader, relay := network.Listen("leader", peer.Voter), network.Listen("relay", peer.Voter)
			var commitCount atomic.Uint64
			serveLeader(leader, func(context.Context, *txn.Request) (txn.Result, error) {
				return txn.Result{Index: commitCount.Add(1)}, nil
			})
			direct := Route{Address: leader.LocalAddress()}
			NewRouter(Config{Local: &follower{}, Endpoint: relay, GetRoute: func() Route { return direct }})
			// Nothing answers at silentAddress, as if the link to the leader were broken.
			silentAddress, route := network.NewAddress(), Route{}
			if isRouteKnown {
				route.Address = silentAddress
			}
			site := network.Listen("site", peer.Replica)
			router := newSiteRouter(t, site, func() Route { return route }, silentAddress, relay.LocalAddress())
			for expected := uint64(1); expected <= 100; expected++ {
				timeout := 200 * time.Millisecond
				if expected == 1 {
					timeout += slowCallDuration + probeTimeout
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				result, err := router.Write(ctx, &txn.Request{})
				cancel()
				if err != nil || result.Index != expected {
					t.Fatalf("route known %t: Write = %+v, %v, expected index %d", isRouteKnown, result, err, expected)
				}
				time.Sleep(100 * time.Millisecond)
			}
			if _, err := router.ReadPosition(t.Context()); err != nil {
				t.Errorf("ReadPosition through the relay: %v", err)
			}
		})
	}
}

func TestRelayedRefusalOfAnOutdatedLeaderIsRecognized(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		leader, relay := network.Listen("leader", peer.Voter), network.Listen("relay", peer.Voter)
		serveLeader(leader, func(context.Context, *txn.Request) (txn.Result, error) {
			return txn.Result{}, errcode.New(errcode.InvalidRequest, decodeFailure+"trailing bytes")
		})
		direct := Route{Address: leader.LocalAddress()}
		NewRouter(Config{Local: &follower{}, Endpoint: relay, GetRoute: func() Route { return direct }})
		site := network.Listen("site", peer.Replica)
		router := newSiteRouter(t, site, func() Route { return Route{} }, relay.LocalAddress())
		if _, err := router.Write(t.Context(), &txn.Request{}); !errors.Is(err, ErrLeaderOutdated) {
			t.Errorf("error = %v, expected ErrLeaderOutdated", err)
		}
	})
}
