package registry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// modelProcess is the truth about one follower.
type modelProcess struct {
	Follower
	// isRunning is false after a crash or a stop. isReplaced is set once a later process has its name.
	isRunning, isReplaced bool
	// reportedAt is when a host last heard it.
	reportedAt time.Time
}

// TestMergedTablesNeverLoseARegisteredProcess lets processes start, move, crash, stop and return among hosts that
// restart. Every process that was heard within its timeout, and was neither stopped nor replaced, must be registered.
// At the end nothing else may be.
func TestMergedTablesNeverLoseARegisteredProcess(t *testing.T) {
	const timeout, hostCount, nameCount = time.Minute, 3, 4
	for seed := range uint64(300) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
		hosts := []*Table{{}, {}, {}}
		var processes []*modelProcess
		sendReport := func(p *modelProcess, host *Table) {
			p.HeardAt, p.reportedAt = now, now
			_, err := host.RecordFollowers([]Follower{p.Follower}, now)
			testutil.RequireNoError(t, err)
		}
		listRegistered := func() (instances []uint64) {
			var entries []Follower
			for _, host := range hosts {
				entries = append(entries, host.ListFollowers(now)...)
			}
			for _, entry := range Merge(entries, now) {
				if entry.IsRegistered(now) {
					instances = append(instances, entry.Instance)
				}
			}
			return instances
		}
		for step := range 200 {
			now = now.Add(time.Duration(random.Int64N(int64(5 * time.Second))))
			host, name := random.IntN(hostCount), fmt.Sprint("server-", random.IntN(nameCount))
			index := slices.IndexFunc(processes, func(p *modelProcess) bool { return p.Name == name && p.isRunning })
			switch action := random.IntN(10); {
			case action == 0:
				restarted := &Table{}
				_, err := restarted.RecordFollowers(LoadFollowers(hosts[host].ListStored(now), now, now), now)
				testutil.RequireNoError(t, err)
				hosts[host] = restarted
			case index < 0:
				for _, earlier := range processes {
					earlier.isReplaced = earlier.isReplaced || earlier.Name == name
				}
				processes = append(processes, &modelProcess{isRunning: true, Follower: Follower{
					Name: name, Instance: random.Uint64(), Timeout: timeout, StartedAt: now, Report: &apitypes.Status{},
				}})
			case action == 1:
				processes[index].isRunning = false
			case action == 2:
				processes[index].isRunning, processes[index].HasLeft = false, true
				sendReport(processes[index], hosts[host])
			default:
				sendReport(processes[index], hosts[host])
			}
			registered := listRegistered()
			for _, p := range processes {
				isExpected := !p.isReplaced && !p.HasLeft && now.Sub(p.reportedAt) < timeout
				if isExpected && !slices.Contains(registered, p.Instance) {
					t.Fatalf("seed %d, step %d: %s was heard %s ago, but is not registered", seed, step, p.Name,
						now.Sub(p.reportedAt))
				}
			}
		}
		if now = now.Add(timeout); len(listRegistered()) > 0 {
			t.Fatalf("seed %d: %v are registered a timeout after their last report", seed, listRegistered())
		}
	}
}

func TestTwoRunningServersOfOneNameKeepAnEntryEach(t *testing.T) {
	start, table := time.Unix(1e9, 0), &Table{}
	sendReport := func(instance uint64, startSecond, second time.Duration) {
		now := start.Add(second * time.Second)
		_, err := table.RecordFollowers([]Follower{{
			Name: "localhost", Instance: instance, Timeout: time.Minute,
			StartedAt: start.Add(startSecond * time.Second), HeardAt: now, Report: &apitypes.Status{},
		}}, now)
		testutil.RequireNoError(t, err)
	}
	sendReport(1, 0, 8)
	sendReport(2, 5, 8)
	sendReport(2, 5, 20) // The first one is cut off.
	now := start.Add(20 * time.Second)
	stored := table.ListStored(now)
	table = &Table{}
	_, err := table.RecordFollowers(LoadFollowers(stored, now, now), now)
	testutil.RequireNoError(t, err)
	sendReport(2, 5, 30)
	if entries := table.ListFollowers(now); len(entries) != 2 {
		t.Errorf("entries after a restart of the host = %+v, expected both processes", entries)
	}
}

func TestOneSiteCannotFillTheTable(t *testing.T) {
	now, table := time.Unix(1e9, 0), &Table{}
	register := func(site string, number int) error {
		_, err := table.RecordFollowers([]Follower{{
			Site: site, Name: fmt.Sprint(number), Timeout: time.Minute, HeardAt: now, Report: &apitypes.Status{},
		}}, now)
		return err
	}
	for i := range maxSiteFollowerCount {
		testutil.RequireNoError(t, register("partner", i))
	}
	if err := register("partner", maxSiteFollowerCount); err == nil {
		t.Errorf("follower %d of one site was registered", maxSiteFollowerCount+1)
	}
	testutil.RequireNoError(t, register("partner", 0))
	testutil.RequireNoError(t, register("shop", 0))
	now = now.Add(time.Minute)
	testutil.RequireNoError(t, register("partner", maxSiteFollowerCount))
}

// The host restarts, once or twice, before the earlier process has been silent for successionMargin.
func TestRestartedFollowerSucceedsItsEarlierProcessAfterItsHostRestarts(t *testing.T) {
	for _, test := range []struct {
		isEarlierHeardAgain bool
		expected            []uint64
	}{{false, []uint64{2}}, {true, []uint64{1, 2}}} {
		start, table := time.Unix(1e9, 0), &Table{}
		var file []Stored
		sendReport := func(instance uint64, startedAt, heardAt time.Duration) {
			isChanged, err := table.RecordFollowers([]Follower{{
				Name: "server", Instance: instance, Timeout: time.Minute,
				StartedAt: start.Add(startedAt), HeardAt: start.Add(heardAt), Report: &apitypes.Status{},
			}}, start.Add(heardAt))
			if testutil.RequireNoError(t, err); isChanged {
				file = table.ListStored(start.Add(heardAt))
			}
		}
		sendReport(1, 0, 10*time.Second)
		sendReport(2, 10200*time.Millisecond, 10500*time.Millisecond)
		if test.isEarlierHeardAgain {
			sendReport(1, 0, 12*time.Second)
		}
		now := start.Add(15 * time.Second)
		for range 2 {
			table = &Table{}
			_, err := table.RecordFollowers(LoadFollowers(file, now, now), now)
			testutil.RequireNoError(t, err)
			file = table.ListStored(now)
		}
		sendReport(2, 10200*time.Millisecond, 20*time.Second)
		var actual []uint64
		for _, stored := range file {
			actual = append(actual, stored.Instance)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("instances with %+v = %v", test, actual)
		}
	}
}
