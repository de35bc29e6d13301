package service_test

import (
	"context"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// healthyFleet answers as the polls of healthy voters do.
type healthyFleet struct{ service.Fleet }

func (healthyFleet) GetStatus(context.Context, apitypes.StatusQuery) (apitypes.FleetStatus, error) {
	return apitypes.FleetStatus{Writes: apitypes.WriteAvailability{Available: true}}, nil
}

type blockedLeader struct{ forward.Leader }

func (blockedLeader) ReadPosition(context.Context) (block.Position, error) {
	return block.Position{}, errcode.New(errcode.NoQuorum, "cannot reach the leader")
}

func TestWritesAreAvailableOnlyIfTheLeaderAnswersTheNode(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	for leader, expected := range map[forward.Leader]bool{node: true, blockedLeader{}: false} {
		asked := service.New(service.Config{Store: node.Store, Node: node, Leader: leader, Fleet: healthyFleet{}})
		status, err := asked.GetFleetStatus(t.Context(), apitypes.StatusQuery{})
		if err != nil || status.Writes.Available != expected ||
			strings.Contains(status.Writes.Message, "unavailable") == expected {
			t.Errorf("writes = %+v, %v, expected available = %t", status.Writes, err, expected)
		}
	}
}
