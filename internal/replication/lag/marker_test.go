package lag

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestReplicasThatStartAtDifferentBlocksChooseTheSameMarks(t *testing.T) {
	const spacing, blockInterval = 120_000, 20 * time.Millisecond
	random, markers := rand.New(rand.NewPCG(1, 1)), [2]marker{{spacing: spacing}, {spacing: spacing}}
	var marks [2][]time.Duration
	for now := time.Duration(0); now < 5*time.Second; now += blockInterval {
		size := random.IntN(22_000)
		for i := range markers {
			hasStarted := now >= time.Duration(i)*17*blockInterval
			if hasStarted && markers[i].addBlock(int64(now), size) && now >= markAlignment {
				marks[i] = append(marks[i], now)
			}
		}
	}
	if !slices.Equal(marks[0], marks[1]) || len(marks[0]) < 12 {
		t.Errorf("marks = %v, expected two equal lists of about 16", marks)
	}
}

func TestMarkReachesTheVoterOnceEveryReplicaHasAppliedIt(t *testing.T) {
	const replicaCount, lastIndex = 120, 77
	n := newNetwork(t, replicaCount)
	n.loss = 0
	applyMark := func(index int) {
		n.cores[index].marker.spacing = 1
		n.cores[index].AddBlock(int64(time.Hour+n.now), 1)
		n.sendDatagrams(index)
	}
	getEarliestMark := func() time.Duration {
		earliest := 2 * time.Hour
		for _, report := range n.cores[0].ListReports(n.now) {
			earliest = min(earliest, time.Duration(report.MarkTime))
		}
		return earliest
	}
	n.now += minMarkInterval
	expected := time.Hour + n.now
	for index := 1; index <= replicaCount; index++ {
		if index != lastIndex {
			applyMark(index)
		}
	}
	n.runFor(3 * refreshInterval)
	if actual := getEarliestMark(); actual != 0 {
		t.Fatalf("earliest mark = %v while one replica lacks it, expected 0", actual)
	}
	n.now += minMarkInterval
	if applyMark(lastIndex); getEarliestMark() != expected {
		t.Errorf("earliest mark = %v without any further sample, expected %v", getEarliestMark(), expected)
	}
}
