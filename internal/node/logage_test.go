package node

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
)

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

func TestLogAgeIsThatOfTheLastHeldBlock(t *testing.T) {
	buildHeader := func(history, term, sequence uint64) (header block.Header) {
		header.History, header.Term, header.Sequence = history, term, sequence
		return header
	}
	applied := buildHeader(2, 7, 100)
	for name, test := range map[string]struct{ logged, expected block.Header }{
		"uncommitted first block of a term": {buildHeader(2, 8, 101), buildHeader(2, 8, 101)},
		"log behind the store":              {buildHeader(2, 7, 90), applied},
		"log of a deposed leader":           {buildHeader(2, 6, 110), applied},
		"log of an earlier history":         {buildHeader(1, 9, 200), applied},
	} {
		if actual, _ := chooseLaterHeader(applied, true, &block.Block{Header: test.logged}); actual != test.expected {
			t.Errorf("%s: the header is %+v, expected %+v", name, actual, test.expected)
		}
	}
}
