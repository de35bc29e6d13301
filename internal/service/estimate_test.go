package service_test

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// restartedNode has started with a state that was confirmed a second ago.
type restartedNode struct{ *servicetest.Node }

func (restartedNode) EstimateStaleness() (time.Duration, bool) { return time.Second, true }

func TestOldBoundDoesNotReplaceANewerEstimate(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	limited := service.New(service.Config{
		Store: node.Store, Node: restartedNode{node}, Leader: node, MaxStaleness: time.Minute,
	})
	checkRead := func() error { return limited.CheckRead(t.Context(), node.Admin, &service.ReadOptions{}) }
	node.SetStaleness(servicetest.UnknownStaleness)
	testutil.RequireNoError(t, checkRead())
	node.SetStaleness(time.Hour)
	testutil.RequireNoError(t, checkRead())
	if estimate, _ := limited.EstimateStaleness(); estimate != time.Second {
		t.Errorf("estimate beside a higher bound = %v, expected 1s", estimate)
	}
	if bound := limited.GetFreshness().Staleness; bound != time.Hour {
		t.Errorf("bound = %v, expected 1h", bound)
	}
	err := limited.CheckRead(t.Context(), node.Admin, &service.ReadOptions{MaxStaleness: time.Minute})
	if errcode.Of(err) != errcode.TooStale {
		t.Errorf("read with max_staleness returned %v, expected too_stale", err)
	}
	node.SetStaleness(time.Millisecond)
	if estimate, isKnown := limited.EstimateStaleness(); isKnown {
		t.Errorf("estimate beside a lower bound = %v, expected none", estimate)
	}
}
