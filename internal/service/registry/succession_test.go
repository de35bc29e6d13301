package registry

import (
	"math/rand/v2"
	"slices"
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
	if count := countRegistered(stored, 10.3); count != 1 {
		t.Errorf("%d processes are registered after two crashes, expected 1", count)
	}
	// The first process may be a namesake that still runs. It must not succeed the second.
	entries := append(LoadFollowers(stored, getTime(12), getTime(12)), buildProcess(1, 0, 60))
	if merged := Merge(entries, getTime(60)); len(merged) != 2 {
		t.Errorf("%d processes remain after the first is heard again, expected 2", len(merged))
	}
}

// TestEachProcessSucceedsOneServer lets namesakes run side by side, hang, and return after a crash or a stop, with any
// data directory, while their upstream restarts. The table must keep one entry for each server, and each hung process.
func TestEachProcessSucceedsOneServer(t *testing.T) {
	for seed := range uint64(300) {
		random, now, table := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0), &Table{}
		servers, isHung := make([]*Follower, 2+random.IntN(3)), map[int]bool{}
		record := func(entries ...Follower) {
			_, err := table.RecordFollowers(entries, now)
			testutil.RequireNoError(t, err)
		}
		runServers := func(duration time.Duration) {
			for end := now.Add(duration); now.Before(end); {
				now = now.Add(500 * time.Millisecond)
				for i, server := range servers {
					if server != nil && !isHung[i] {
						server.HeardAt = now
						record(*server)
					}
				}
			}
		}
		restartUpstream := func() {
			entries := append(LoadDepartures(table.ListDepartures(now), now),
				LoadFollowers(table.ListStored(now), now, now)...)
			table = &Table{}
			record(entries...)
		}
		startServer := func(i int, serverID uint64) {
			servers[i] = &Follower{
				Name: "till", Instance: random.Uint64(), ServerID: serverID, Timeout: time.Hour, StartedAt: now,
				ServerCreatedAt: now, Report: &apitypes.Status{RenderersIncomplete: true},
			}
			runServers(TwinSilence)
			_, servers[i].Twins = FindPredecessors(servers[i], table.ListFollowers(now), now)
			servers[i].Report = &apitypes.Status{}
			runServers(2 * time.Second)
		}
		isCloned := seed%2 == 0
		for i := range servers {
			startServer(i, map[bool]uint64{true: 1, false: random.Uint64()}[isCloned])
		}
		for step := range 20 {
			switch i, action := random.IntN(len(servers)), random.IntN(6); {
			case action == 0:
				restartUpstream()
			case action == 1:
				isHung[i] = !isHung[i]
			case !isHung[i]:
				if servers[i].HasLeft = action%2 == 0; servers[i].HasLeft {
					record(*servers[i])
				}
				startServer(i, []uint64{servers[i].ServerID, random.Uint64()}[action/4])
			}
			runServers(2 * time.Second)
			var expected, actual []uint64
			for _, server := range servers {
				expected = append(expected, server.Instance)
			}
			for _, stored := range table.ListStored(now) {
				actual = append(actual, stored.Instance)
			}
			if slices.Sort(expected); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, step %d: registered = %v, expected %v", seed, step, actual, expected)
			}
		}
	}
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
