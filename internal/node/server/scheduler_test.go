package server

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
)

func TestSchedulerSettingsFollowRoleAndCores(t *testing.T) {
	for _, test := range []struct {
		role        peer.Role
		respAddress string
		coreCount   int
		expected    schedulerSettings
	}{
		{peer.Replica, "", 1, schedulerSettings{4, replicaTimerSlack}},
		{peer.Replica, ":6379", 2, schedulerSettings{4, replicaTimerSlack}},
		{peer.Replica, ":6379", 4, schedulerSettings{6, 0}},
		{peer.Voter, "", 2, schedulerSettings{4, 0}},
		{peer.Voter, "", 8, schedulerSettings{8, 0}},
	} {
		config := Config{Node: node.Config{Role: test.role}, RESP: test.respAddress}
		if actual := config.selectSchedulerSettings(test.coreCount); actual != test.expected {
			t.Errorf("%+v: settings = %+v", test, actual)
		}
	}
}
