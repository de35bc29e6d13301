package service_test

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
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
	testutil.ExpectFailure(t, "A restarted site can take the age of an isolated voter", checkRead)
}
