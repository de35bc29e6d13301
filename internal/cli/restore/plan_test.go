package restore

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/system"
)

var backupTime = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func TestLaterHistoryStartsBeyondAnEarlierOne(t *testing.T) {
	const transactionsPerSecond = 49_999
	older := backup.Header{History: 1, Index: 10, Time: backupTime.AddDate(-1, 0, 0)}
	newer := backup.Header{History: 1, Index: 90_000_000_000, Time: backupTime}
	ahead := backup.Header{History: 1e12, Index: 5e13, Time: backupTime}
	for name, sources := range map[string][2]backup.Header{
		"same backup": {newer, newer}, "then an older backup": {newer, older}, "then a newer backup": {older, newer},
		"ahead of the clock": {ahead, ahead},
	} {
		for _, elapsed := range []time.Duration{time.Millisecond, time.Hour, 20 * 365 * 24 * time.Hour} {
			first, firstErr := chooseHistory(sources[0], 0, backupTime)
			second, secondErr := chooseHistory(sources[1], 0, backupTime.Add(elapsed))
			lastLostIndex := first*indexesPerHistory + uint64(elapsed.Seconds()*transactionsPerSecond)
			if firstErr != nil || secondErr != nil || first*indexesPerHistory <= sources[0].Index ||
				second*indexesPerHistory <= lastLostIndex || second*indexesPerHistory >= 1e14 {
				t.Errorf("%s, %v later: histories %d and %d, errors %v and %v", name, elapsed, first, second, firstErr,
					secondErr)
			}
		}
	}
}

func TestChooseHistoryChecksTheClockAndTheIndexLimit(t *testing.T) {
	tests := []struct {
		name                      string
		sourceHistory, afterIndex uint64
		clockOffsetYears          int
		isValid                   bool
	}{
		{"clock before the backup", 1, 0, -1, false},
		{"clock before the backup, with afterIndex", 1, 7e13, -1, true},
		{"clock beyond the limit", 1, 0, 60, false},
		{"afterIndex beyond the limit", 1, math.MaxUint64, 0, false},
		{"history that would overflow", math.MaxUint64, 0, 1, false},
	}
	for _, test := range tests {
		history, err := chooseHistory(backup.Header{History: test.sourceHistory, Index: 5, Time: backupTime},
			test.afterIndex, backupTime.AddDate(test.clockOffsetYears, 0, 0))
		if (err == nil) != test.isValid || test.isValid && history*indexesPerHistory <= test.afterIndex {
			t.Errorf("%s: history %d, error %v", test.name, history, err)
		}
	}
}

func TestLoadPlanRefusesModifiedAndExpiredPlans(t *testing.T) {
	plan := &Plan{CreatedAt: backupTime, History: 777, Voters: []system.Site{{Name: "voter-1"}}}
	plan.ID = plan.computeID()
	tests := []struct {
		name    string
		content []byte
		age     time.Duration
		isValid bool
	}{
		{"unmodified", plan.Encode(), time.Hour, true},
		{"other line endings", bytes.ReplaceAll(plan.Encode(), []byte("\n"), []byte("\r\n")), 0, true},
		{"modified", bytes.Replace(plan.Encode(), []byte("voter-1"), []byte("voter-2"), 1), 0, false},
		{"empty", nil, 0, false},
		{"expired", plan.Encode(), planLifetime + time.Second, false},
		{"from the future", plan.Encode(), -time.Hour, false},
	}
	for _, test := range tests {
		path := filepath.Join(t.TempDir(), "plan.json")
		if err := os.WriteFile(path, test.content, 0o600); err != nil {
			t.Fatal(err)
		}
		if loaded, err := LoadPlan(path, backupTime.Add(test.age)); (err == nil) != test.isValid ||
			test.isValid && loaded.computePosition() != plan.computePosition() {
			t.Errorf("%s: plan %+v, error %v", test.name, loaded, err)
		}
	}
}

func TestRevokedSecretIsNotAddedAgain(t *testing.T) {
	plan, saved := &Plan{}, []system.Token{{Name: "admin", SecretHash: system.HashSecret("leaked"), Admin: true}}
	if err := plan.chooseTokens(saved, Options{RevokedTokens: []string{"admin"}, AdminSecret: "leaked"}); err == nil {
		t.Errorf("tokens are %+v, expected an error for the lack of an administrator", plan.Tokens)
	}
}
