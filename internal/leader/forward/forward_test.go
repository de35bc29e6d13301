package forward

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// writeFunc is a Leader whose writes the test decides.
type writeFunc func(context.Context, *txn.Request) (txn.Result, error)

func (f writeFunc) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	return f(ctx, request)
}

func (writeFunc) ReadPosition(context.Context) (block.Position, error) { return block.Origin, nil }

func (writeFunc) FindPosition(_ context.Context, sequence uint64) (block.Position, error) {
	return block.Position{History: 1, Sequence: sequence}, nil
}

func (writeFunc) IssueDeadline(context.Context) (requestid.Deadline, error) {
	return requestid.Deadline{}, nil
}

func (writeFunc) QueryLeases(_ context.Context, queries []txn.LeaseQuery) ([]txn.LeaseAnswer, error) {
	return make([]txn.LeaseAnswer, len(queries)), nil
}

func (writeFunc) FetchTime(context.Context) (time.Time, error) { return time.Now(), nil }

func (writeFunc) ChangeMembers(_ context.Context, change peer.MemberChange) ([]peer.Member, error) {
	return []peer.Member{change.Member}, nil
}

func (writeFunc) IsLeading() bool { return true }

func (writeFunc) CountWrite(string) {}

// serveLeader answers the calls that are forwarded to endpoint with write.
func serveLeader(endpoint *transport.Endpoint, write writeFunc) {
	NewRouter(Config{Local: write, Endpoint: endpoint, GetRoute: func() Route { return Route{IsLocal: true} }})
}

// newSiteRouter returns the Router of a replica that may relay through voters.
func newSiteRouter(t *testing.T, site *transport.Endpoint, getRoute func() Route, voters ...netip.AddrPort) *Router {
	t.Cleanup(func() { time.Sleep(detourLifetime) }) // The last search ends by then.
	return NewRouter(Config{Endpoint: site, GetRoute: getRoute, ListVoters: func() []netip.AddrPort { return voters }})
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
			serveLeader(first, writeFunc(func(ctx context.Context, request *txn.Request) (txn.Result, error) {
				if test.isFirstSilent {
					silentID.Store(request.ID)
					<-ctx.Done()
				}
				return txn.Result{}, errcode.New(errcode.NoQuorum, "not the leader")
			}))
			serveLeader(second, writeFunc(func(_ context.Context, request *txn.Request) (txn.Result, error) {
				if test.isFirstSilent && (request.ID == "" || request.ID != silentID.Load()) {
					t.Errorf("%s: retry has request ID %q, expected %q", test.name, request.ID, silentID.Load())
				}
				if test.secondCode != "" {
					return txn.Result{}, errcode.New(test.secondCode, "refused")
				}
				return txn.Result{Index: 7}, nil
			}))
			electionTime := time.Now().Add(time.Second)
			router := newSiteRouter(t, network.Listen("site", peer.Replica), func() Route {
				if time.Now().Before(electionTime) {
					return Route{Address: first.LocalAddress()}
				}
				return Route{Address: second.LocalAddress()}
			})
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
			router := newSiteRouter(t, site, func() Route { return route })
			if _, err := router.Write(t.Context(), &txn.Request{}); errcode.Of(err) != errcode.NoQuorum {
				t.Errorf("route %+v: error = %v, expected no_quorum", route, err)
			}
		}
	})
}

func TestSiteWithoutARouteToAnyVoterWritesThroughATunnel(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		site, relay := network.Listen("site", peer.Replica), network.Listen("relay", peer.Replica)
		leader, leaderGossip := network.Listen("leader", peer.Voter), network.Listen("leader", peer.Voter)
		network.SetConditions(transporttest.Conditions{Delay: 50 * time.Millisecond,
			Drop: func(from, to netip.AddrPort, _ []byte) bool {
				return from == site.LocalAddress() && to != relay.LocalAddress()
			}})
		site.RouteTunnels(func(netip.AddrPort) netip.AddrPort { return relay.LocalAddress() })
		relay.RouteTunnels(func(netip.AddrPort) netip.AddrPort { return leaderGossip.LocalAddress() })
		leaderGossip.RouteTunnels(func(netip.AddrPort) netip.AddrPort { return netip.AddrPort{} })
		NewRouter(Config{
			Endpoint: leader, TunnelEndpoint: leaderGossip, GetRoute: func() Route { return Route{IsLocal: true} },
			Local: writeFunc(func(context.Context, *txn.Request) (txn.Result, error) {
				return txn.Result{Index: 7}, nil
			}),
		})
		router := newSiteRouter(t, site, func() Route { return Route{Address: leader.LocalAddress()} })
		router.finder.listTunnels = func() []netip.AddrPort {
			return []netip.AddrPort{transport.GetTunnelAddress("leader")}
		}
		// Only the first write waits for the search. The others last beyond detourLifetime.
		for i, timeout := 0, 5*time.Second; i < 50; i, timeout = i+1, time.Second/2 {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			result, err := router.Write(ctx, &txn.Request{})
			if cancel(); err != nil || result.Index != 7 {
				t.Fatalf("write %d = %+v, %v, expected index 7", i, result, err)
			}
		}
	})
}

// startRouter returns a Router on a replica whose leader is write.
func startRouter(t *testing.T, write writeFunc) *Router {
	network := transporttest.NewNetwork(t)
	leader := network.Listen("leader", peer.Voter)
	serveLeader(leader, write)
	return newSiteRouter(t, network.Listen("site", peer.Replica), func() Route {
		return Route{Address: leader.LocalAddress()}
	})
}

func buildRequest(token string, valueSize int) *txn.Request {
	return &txn.Request{Token: token, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("key"), Value: make([]byte, valueSize)}}}
}

// offerWrites starts 300 writes of 16 KiB in 3 s, each with a timeout of 1 s, and
// counts their error codes.
func offerWrites(ctx context.Context, router *Router) map[errcode.Code]int {
	codes := make([]errcode.Code, 300)
	var writers sync.WaitGroup
	for i := range codes {
		writers.Go(func() {
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, err := router.Write(ctx, buildRequest("runaway", 16<<10))
			codes[i] = errcode.Of(err)
		})
	}
	writers.Wait()
	counts := map[errcode.Code]int{}
	for _, code := range codes {
		counts[code]++
	}
	return counts
}

func TestWriteOutlastsForgottenLeader(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var isForgotten atomic.Bool
		router := startRouter(t, func(context.Context, *txn.Request) (txn.Result, error) {
			isForgotten.Store(true)
			time.Sleep(2 * slowCallDuration)
			return txn.Result{}, errcode.New(errcode.Overloaded, "refused")
		})
		route := router.finder.getRoute()
		router.finder.getRoute = func() Route {
			if isForgotten.Load() {
				return Route{}
			}
			return route
		}
		if _, err := router.Write(t.Context(), &txn.Request{}); errcode.Of(err) != errcode.Overloaded {
			t.Errorf("error = %v, expected the leader's refusal", err)
		}
	})
}

func TestRefusedWritesStopBeingForwarded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var refusedCount atomic.Int32
		router := startRouter(t, func(_ context.Context, request *txn.Request) (txn.Result, error) {
			if request.Token != "runaway" || request.Size() < 1<<10 {
				return txn.Result{}, nil
			}
			refusedCount.Add(1)
			return txn.Result{}, errcode.New(errcode.Overloaded, "refused")
		})
		counts := offerWrites(t.Context(), router)
		if len(counts) != 1 || refusedCount.Load() < 7 || refusedCount.Load() > 9 {
			t.Errorf("codes = %v with %d writes forwarded, expected only overloaded and 2.5 a second", counts,
				refusedCount.Load())
		}
		for _, request := range []*txn.Request{buildRequest("operator", 16<<10), buildRequest("runaway", 1)} {
			if _, err := router.Write(t.Context(), request); err != nil {
				t.Errorf("write of %d bytes with token %q: %v", request.Size(), request.Token, err)
			}
		}
	})
}

func TestSlowLeaderCausesRefusalsInsteadOfTimeouts(t *testing.T) {
	for _, test := range []struct {
		name              string
		concurrency       int
		duration          time.Duration
		isRefusalExpected bool
	}{
		{"slower than the load", 1, 25 * time.Millisecond, true},
		{"only distant", 300, 500 * time.Millisecond, false},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			slots := make(chan struct{}, test.concurrency)
			router := startRouter(t, func(context.Context, *txn.Request) (txn.Result, error) {
				slots <- struct{}{}
				time.Sleep(test.duration)
				<-slots
				return txn.Result{}, nil
			})
			_, err := router.Write(t.Context(), &txn.Request{})
			counts := offerWrites(t.Context(), router)
			if err != nil || counts[errcode.OutcomeUnknown] > 0 || counts[""] < 80 ||
				counts[errcode.Overloaded] > 0 != test.isRefusalExpected {
				t.Errorf("%s: codes = %v after error %v, expected commits, no unknown outcome, and refusals: %t",
					test.name, counts, err, test.isRefusalExpected)
			}
		})
	}
}

func FuzzServeCall(f *testing.F) {
	f.Add(txn.AppendRequest([]byte{formatVersion, 0, methodWrite}, &txn.Request{ID: "id"}))
	f.Add([]byte{formatVersion, 0, methodReadPosition})
	f.Add([]byte{formatVersion, 0, methodChangeMembers, '{', '}'})
	leader := writeFunc(func(context.Context, *txn.Request) (txn.Result, error) { return txn.Result{}, nil })
	router := &Router{local: leader}
	f.Fuzz(func(t *testing.T, request []byte) {
		response, err := router.serveCall(t.Context(), transport.Identity{}, request)
		if response == nil && errcode.Of(err) != errcode.InvalidRequest {
			t.Errorf("no response, and error = %v, expected invalid_request", err)
		}
	})
}
