package system

import (
	"math"
	"testing"
	"time"
)

var backupTime = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func TestLaterHistoryStartsBeyondAnEarlierOne(t *testing.T) {
	const transactionsPerSecond = 49_999
	older := HistorySource{History: 1, Index: 10, Time: backupTime.AddDate(-1, 0, 0)}
	newer := HistorySource{History: 1, Index: 90_000_000_000, Time: backupTime}
	ahead := HistorySource{History: 1e12, Index: 5e13, Time: backupTime}
	for name, sources := range map[string][2]HistorySource{
		"same backup": {newer, newer}, "then an older backup": {newer, older}, "then a newer backup": {older, newer},
		"ahead of the clock": {ahead, ahead},
	} {
		for _, elapsed := range []time.Duration{time.Millisecond, time.Hour, 20 * 365 * 24 * time.Hour} {
			first, firstErr := ChooseHistory(sources[0], 0, backupTime)
			second, secondErr := ChooseHistory(sources[1], 0, backupTime.Add(elapsed))
			lastLostIndex := first*IndexesPerHistory + uint64(elapsed.Seconds()*transactionsPerSecond)
			if firstErr != nil || secondErr != nil || first*IndexesPerHistory <= sources[0].Index ||
				second*IndexesPerHistory <= lastLostIndex || second*IndexesPerHistory >= 1e14 {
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
		history, err := ChooseHistory(HistorySource{History: test.sourceHistory, Index: 5, Time: backupTime},
			test.afterIndex, backupTime.AddDate(test.clockOffsetYears, 0, 0))
		if (err == nil) != test.isValid || test.isValid && history*IndexesPerHistory <= test.afterIndex {
			t.Errorf("%s: history %d, error %v", test.name, history, err)
		}
	}
}

// A watch that resumes at the first index of a history is taken to have read nothing of the lost one.
func TestNewHistoryLeavesAGapAfterTheLastLostIndex(t *testing.T) {
	const firstAfterIndex = 50_000_000_000_000
	for afterIndex := uint64(firstAfterIndex); afterIndex < firstAfterIndex+IndexesPerHistory; afterIndex++ {
		history, err := ChooseHistory(HistorySource{}, afterIndex, historyEpoch)
		if firstIndex := history * IndexesPerHistory; err != nil || firstIndex <= afterIndex+1 {
			t.Errorf("first index = %d, error = %v, expected an index above %d", firstIndex, err, afterIndex+1)
		}
	}
}
