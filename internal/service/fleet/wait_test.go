package fleet

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// reportFollower records a poll of a follower of n that has applied index.
func (n *testNode) reportFollower(t testing.TB, name string, index uint64) {
	now := time.Now()
	_, err := n.config.Followers.RecordFollowers([]registry.Follower{{
		Name: name, Instance: 1, Timeout: time.Hour, StartedAt: now, HeardAt: now,
		Report: new(buildReport(name, index)),
	}}, now)
	testutil.RequireNoError(t, err)
}

func TestWaitCoversAFollowerThatRegisteredAfterAnEarlierWait(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 1)
	query := apitypes.WaitQuery{Index: f.chain.Head.Index}
	if result, err := f.nodes[0].WaitIndex(f.withTimeout(time.Minute), query); err != nil || !result.Complete {
		t.Fatalf("result %+v, %v, expected a complete one", result, err)
	}
	f.nodes[1].reportFollower(t, "edge", query.Index-1)
	result, err := f.nodes[0].WaitIndex(f.withTimeout(waitRoundDuration), query)
	if err != nil || result.Complete {
		t.Fatalf("result %+v, %v, expected an incomplete one", result, err)
	}
	f.nodes[1].reportFollower(t, "edge", query.Index)
	result, err = f.nodes[0].WaitIndex(f.withTimeout(time.Minute), query)
	if err != nil || !result.Complete || result.ReachedFollowerCount != 1 {
		t.Fatalf("result %+v, %v, expected a complete one with 1 follower", result, err)
	}
}

func TestRepeatedWaitsCompleteWithTimeoutsBelowTheRoundTrip(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 1)
	f.network.SetLink(f.nodes[1].config.Endpoint.LocalAddress(), transporttest.Link{Delay: 50 * time.Millisecond})
	query := apitypes.WaitQuery{Index: f.chain.Head.Index}
	testutil.WaitUntil(t, "a wait with a timeout of 1 ms completes", func() bool {
		result, err := f.nodes[0].WaitIndex(f.withTimeout(time.Millisecond), query)
		return err == nil && result.Complete
	})
}
