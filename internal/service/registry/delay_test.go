package registry

import (
	"slices"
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

// The node is paused for the whole life of process 2, so it dates that one's last report by its arrival. Process 3
// started 4 s after it.
func TestDelayedReportDoesNotReviveAnEarlierProcessOfTheDirectory(t *testing.T) {
	for name, row := range map[string]struct {
		uptime     int64
		hasStopped bool
		expected   []uint64
	}{
		"stop": {3, true, []uint64{3}}, "crash": {3, false, []uint64{3}},
		"copied directory": {8, false, []uint64{2, 3}},
		// Process 2 seems to have started right after the first report of process 3.
		"short life": {0, true, []uint64{3}},
	} {
		var table Table
		recordReport := func(report Follower, startedAt, arrival int64) {
			report.Name, report.Timeout, report.ServerID, report.Report = "edge", DefaultTimeout, 1, &apitypes.Status{}
			report.StartedAt, report.HeardAt = time.Unix(startedAt, 0), time.Unix(arrival, 0)
			_, err := table.RecordFollowers([]Follower{report}, report.HeardAt)
			testutil.RequireNoError(t, err)
		}
		successor := Follower{Instance: 3, EarlierStarts: []EarlierStart{{Instance: 2, Lead: 4 * time.Second}}}
		recordReport(successor, 100, 110)
		recordReport(Follower{Instance: 2, HasStopped: row.hasStopped}, 110-row.uptime, 110)
		recordReport(successor, 100, 112)
		var actual []uint64
		for _, entry := range table.ListFollowers(time.Unix(112, 0)) {
			actual = append(actual, entry.Instance)
		}
		if !slices.Equal(actual, row.expected) {
			t.Errorf("%s: processes = %v, expected %v", name, actual, row.expected)
		}
	}
}
