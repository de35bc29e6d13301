package fleet

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestWriteAvailability(t *testing.T) {
	tests := []struct {
		name string
		// voters has a letter for each: Leader, Follower, Recovering, Joining or Down.
		voters                          string
		stalenessMs, cutOffMs           int64
		expectedLeader, expectedMessage string
	}{
		{"majority", "FLFDD", 2000, 0, "v1", "Writes are available: 3 of 5 voters reachable, 3 needed"},
		{
			"leader without a majority", "LFDDD", 2000, 0, "",
			"Writes are unavailable: 2 of 5 voters reachable, 3 needed",
		},
		{"recovering voter", "FFRDD", 9000, 0, "", "Writes are unavailable: 2 of 5 voters reachable, 3 needed"},
		{"joining voter", "LFFDDJ", 100, 0, "v0", "Writes are available: 3 of 5 voters reachable, 3 needed"},
		{"live log only", "DDDDD", 200, 0, "logged", "Writes are available: 0 of 5 voters reachable, 3 needed"},
		{
			"no leader", "FFFDD", 9000, 0, "",
			"Writes are unavailable: 3 of 5 voters reachable, 3 needed, but none leads a majority",
		},
		{
			"cut off", "DDDDD", 2000, 2000, "",
			"Writes are unavailable: 0 of 5 voters reachable, 3 needed. site is cut off, so they may work " +
				"at other nodes",
		},
	}
	for _, test := range tests {
		var voters []apitypes.SiteStatus
		for i, letter := range test.voters {
			voter := apitypes.SiteStatus{State: apitypes.SiteCurrent, Report: &apitypes.Status{
				Name: fmt.Sprint("v", i), VoterCount: 5, StalenessMs: &test.stalenessMs,
				IsLeader: letter == 'L' || letter == 'D', IsVoting: letter != 'R' && letter != 'J',
			}}
			if letter == 'D' {
				voter.State = apitypes.SiteUnreachable
			}
			voters = append(voters, voter)
		}
		self := &apitypes.Status{
			Name: "site", Leader: "logged", StalenessMs: &test.stalenessMs, CutOffMs: test.cutOffMs,
		}
		writes, leader := assessWrites(voters, self)
		if leader != test.expectedLeader || writes.Message != test.expectedMessage ||
			writes.Available != (leader != "") {
			t.Errorf("%s: leader %q and %+v, expected %q and %q", test.name, leader, writes, test.expectedLeader,
				test.expectedMessage)
		}
	}
}

func TestWritesAreUnavailableUnderAStalledLeader(t *testing.T) {
	report := &apitypes.Status{
		Name: "v0", VoterCount: 1, StalenessMs: new(int64(10)), IsLeader: true, IsVoting: true,
		Alarms: []string{apitypes.AlarmSequencerStalled},
	}
	writes, _ := assessWrites([]apitypes.SiteStatus{{State: apitypes.SiteCurrent, Report: report}}, report)
	if writes.Available {
		t.Errorf("writes = %+v, expected them to be unavailable", writes)
	}
}
