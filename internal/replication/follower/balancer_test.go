package follower_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
)

// startBalancedFixture acts as a load balancer over the upstream and another node. After the returned function, that
// node answers each connection that existed before, and the next one.
func startBalancedFixture(t *testing.T, otherNode http.HandlerFunc) (f *fixture, switchNodes func()) {
	var mutex sync.Mutex
	isAtOtherNode, isSwitched, newCount := map[string]bool{}, false, 0
	lifetime, endStreams := context.WithCancel(t.Context())
	f = newFixture(t, time.Hour, nil, func(upstream http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			if _, isKnown := isAtOtherNode[request.RemoteAddr]; !isKnown {
				isAtOtherNode[request.RemoteAddr] = newCount == 0
				if isSwitched {
					newCount++
				}
			}
			wasSwitched, isOther := isSwitched, isAtOtherNode[request.RemoteAddr]
			mutex.Unlock()
			switch {
			case !wasSwitched:
				upstream.ServeHTTP(writer, request.WithContext(lifetime))
			case isOther:
				otherNode(writer, request)
			default:
				upstream.ServeHTTP(writer, request)
			}
		})
	})
	f.startRunner()
	f.waitUntilCurrent()
	return f, func() {
		mutex.Lock()
		defer mutex.Unlock()
		isSwitched = true
		endStreams()
	}
}

func TestFollowerLeavesAStaleNodeBehindALoadBalancer(t *testing.T) {
	f, switchNodes := startBalancedFixture(t, func(writer http.ResponseWriter, request *http.Request) {
		status, _ := json.Marshal(follower.Status{Name: "stale", Staleness: new(time.Hour)})
		if strings.HasSuffix(request.URL.Path, follower.MethodPoll) {
			_ = follower.WriteFrame(writer, follower.FrameStatus, status)
		}
	})
	switchNodes()
	f.waitUntilCurrent()
}

func TestCallInACycleThroughAnOldFollowerEnds(t *testing.T) {
	var f *fixture
	var callCount atomic.Int64
	// The upstream returns each call without the header that names the callers.
	f = newFixture(t, time.Hour, nil, func(upstream http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case !strings.HasSuffix(request.URL.Path, follower.MethodFleet):
				upstream.ServeHTTP(writer, request)
			case callCount.Add(1) > 400:
				_ = follower.WriteError(writer, errcode.New(errcode.Internal, "the cycle has no end"))
			default:
				_, err := f.runner.Call(follower.WithCallers(request.Context(), nil), follower.MethodFleet, nil)
				_ = follower.WriteError(writer, err)
			}
		})
	})
	f.startRunner()
	f.waitUntilCurrent()
	if _, err := f.runner.Call(t.Context(), follower.MethodFleet, nil); errcode.Of(err) != errcode.Overloaded {
		t.Errorf("error after %d rounds = %v, expected overloaded", callCount.Load(), err)
	}
}

// The balancer sends the polls to two nodes. As in a round robin, a stream that follows a poll reaches a paused one.
func TestFollowerHedgesItsStreamBehindABalancerOfRequests(t *testing.T) {
	var pollCount, pollCountAtStream atomic.Int64
	var isPaused atomic.Bool
	lifetime, endStreams := context.WithCancel(t.Context())
	hedged := make(chan struct{}, 1)
	f := newFixture(t, time.Hour, nil, func(upstream http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch isStream := strings.HasSuffix(request.URL.Path, follower.MethodStream); {
			case strings.HasSuffix(request.URL.Path, follower.MethodPoll) && pollCount.Add(1) == 3:
				status, _ := json.Marshal(follower.Status{Name: "other", Staleness: new(time.Hour)})
				_ = follower.WriteFrame(writer, follower.FrameStatus, status)
			case !isStream:
				upstream.ServeHTTP(writer, request)
			case !isPaused.Load():
				upstream.ServeHTTP(writer, request.WithContext(lifetime))
			case pollCount.Load() != pollCountAtStream.Swap(pollCount.Load()):
				_, _ = io.Copy(io.Discard, request.Body)
				<-request.Context().Done()
			default:
				syncutil.Notify(hedged)
				upstream.ServeHTTP(writer, request)
			}
		})
	})
	f.startRunner()
	f.waitUntilCurrent()
	for pollCount.Load() < 5 {
		time.Sleep(10 * time.Millisecond)
	}
	isPaused.Store(true)
	endStreams()
	select {
	case <-hedged:
		f.waitUntilCurrent()
	case <-time.After(10 * time.Second):
		t.Error("every stream has reached the paused node")
	}
}
