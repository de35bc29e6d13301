package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestFollowerThatCrashedTwiceIsSucceededAfterARestartOfItsUpstream(t *testing.T) {
	getTime := func(seconds float64) time.Time { return time.Unix(1e9, int64(seconds*1e9)) }
	buildProcess := func(instance uint64, startSeconds, heardSeconds float64) Follower {
		return Follower{
			Site: "shop", Name: "till", Instance: instance, Timeout: 5 * time.Minute,
			StartedAt: getTime(startSeconds), HeardAt: getTime(heardSeconds), Report: &apitypes.Status{},
		}
	}
	// The upstream saves the first two processes, and stops. The third starts before the upstream returns.
	stored := listStored([]Follower{buildProcess(1, 0, 10), buildProcess(2, 10.1, 10.2)}, getTime(10.2))
	countRegistered := func(stored []Stored, startSeconds float64) (count int) {
		now := getTime(60)
		entries := append(LoadFollowers(stored, getTime(12), getTime(12)), buildProcess(3, startSeconds, 60))
		for _, entry := range Merge(entries, now) {
			if entry.IsRegistered(now) {
				count++
			}
		}
		return count
	}
	if count := countRegistered(stored[1:], 10.3); count != 1 {
		t.Fatalf("%d processes are registered after one crash, expected 1", count)
	}
	if count := countRegistered(stored, 20); count != 1 {
		t.Fatalf("%d processes are registered after a start that follows the upstream's, expected 1", count)
	}
	testutil.ExpectFailure(t, "A follower that crashes twice while its upstream restarts counts twice", func() error {
		if count := countRegistered(stored, 10.3); count != 1 {
			return fmt.Errorf("%d processes are registered after two crashes, expected 1", count)
		}
		return nil
	})
}

func TestOnlyARestartOnTheRegisteredDirectoryKeepsASilentNamesake(t *testing.T) {
	type process struct{ serverID, createdAt, startedAt, silentAt int64 }
	for name, row := range map[string]struct {
		processes     []process
		expectedCount int
	}{
		"restart beside a hung one": {[]process{{1, 0, 0, 25}, {2, 5, 5, 20}, {1, 0, 30, 50}}, 2},
		"two restarts":              {[]process{{1, 0, 0, 25}, {2, 5, 5, 20}, {1, 0, 30, 35}, {1, 0, 40, 50}}, 2},
		"earlier directory":         {[]process{{1, 0, 0, 5}, {2, 10, 10, 20}, {1, 0, 30, 50}}, 1},
		"copied directory":          {[]process{{2, 10, 10, 20}, {1, 0, 30, 50}}, 1},
		"copy that crashes at once": {[]process{{2, 10, 10, 20}, {1, 0, 20, 21}, {1, 0, 30, 50}}, 1},
	} {
		var table Table
		for second := range int64(50) {
			for instance, p := range row.processes {
				if p.startedAt <= second && second < p.silentAt {
					_, err := table.RecordFollowers([]Follower{{
						Site: "shop", Name: "till", Instance: uint64(instance), Timeout: DefaultTimeout,
						ServerID: uint64(p.serverID), ServerCreatedAt: time.Unix(p.createdAt, 0),
						StartedAt: time.Unix(p.startedAt, 0), HeardAt: time.Unix(second, 0), Report: &apitypes.Status{},
					}}, time.Unix(second, 0))
					testutil.RequireNoError(t, err)
				}
			}
		}
		if count := len(table.ListFollowers(time.Unix(50, 0))); count != row.expectedCount {
			t.Errorf("%s: %d processes are registered, expected %d", name, count, row.expectedCount)
		}
	}
}
