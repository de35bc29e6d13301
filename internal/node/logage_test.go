package node

import "testing"

func TestOnlyTheFirstBlockOfATermSignalsARecordOfTheLogAge(t *testing.T) {
	signal := newTermSignal()
	for i, step := range []struct {
		term          uint64
		expectedCount int
	}{{7, 1}, {7, 0}, {8, 1}, {8, 0}} {
		signal.noteTerm(step.term)
		if count := len(signal.changed); count != step.expectedCount {
			t.Fatalf("block %d of term %d left %d signals, expected %d", i, step.term, count, step.expectedCount)
		} else if count > 0 {
			<-signal.changed
		}
	}
}
