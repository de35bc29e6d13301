package registry

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// recordPoll takes, at the second arrival, a poll that instance has sent after uptime seconds.
func recordPoll(t *testing.T, table *Table, instance uint64, uptime, arrival int64) (now time.Time) {
	now = time.Unix(arrival, 0)
	_, err := table.RecordFollowers([]Follower{{
		Name: "edge", Instance: instance, Timeout: DefaultTimeout, ServerID: 1, ServerCreatedAt: time.Unix(0, 0),
		StartedAt: time.Unix(arrival-uptime, 0), HeardAt: now, Report: &apitypes.Status{},
	}}, now)
	testutil.RequireNoError(t, err)
	return now
}

func TestDelayedPollDoesNotReviveACrashedProcess(t *testing.T) {
	for _, isSuccessorFirst := range []bool{false, true} {
		var table Table
		recordPoll(t, &table, 1, 100, 100) // The node then pauses until second 110, and process 2 starts at 104.
		if isSuccessorFirst {
			recordPoll(t, &table, 2, 6, 110)
		}
		recordPoll(t, &table, 1, 101, 110)
		recordPoll(t, &table, 1, 102, 110)
		listed := table.ListFollowers(recordPoll(t, &table, 2, 7, 111))
		if len(listed) != 1 || listed[0].Instance != 2 {
			t.Errorf("followers = %+v, expected only the successor", listed)
		}
	}
}

func TestFollowerWhoseClockStoodStillIsHeardAgain(t *testing.T) {
	var table Table
	recordPoll(t, &table, 1, 100, 100)
	recordPoll(t, &table, 1, 101, 1000)
	now := recordPoll(t, &table, 1, 103, 1002)
	if listed := table.ListFollowers(now); len(listed) != 1 || !listed[0].HeardAt.Equal(now) {
		t.Errorf("followers = %+v, expected one that was heard at %v", listed, now)
	}
}
