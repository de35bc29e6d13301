package node

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestLinkIsLosingWhileItReceivesLessThanTheLog(t *testing.T) {
	var monitor linkMonitor
	start := time.Now()
	for second, step := range []struct {
		name                             string
		gossipRate, catchupRate, logRate int64
		isCurrent                        bool
		expectedLosingForMs              int64
	}{
		{"current", 600, 0, 650, true, 0},
		{"deficit begins", 400, 0, 650, false, 1},
		{"deficit lasts", 100, 300, 650, false, 1000},
		{"catch-up gains", 0, 700, 650, false, 0},
		{"deficit returns at once", 0, 300, 650, false, 3000},
		{"current again", 650, 0, 650, true, 0},
		{"deficit begins again", 0, 300, 650, false, 1},
		{"peers report no log rate", 0, 300, 0, false, 0},
	} {
		stats := gossip.Stats{
			Link: gossip.LinkStatus{ReceiveRate: float64(step.gossipRate), LogRate: float64(step.logRate)},
		}
		link := monitor.observeLink(start.Add(time.Duration(second)*time.Second), &stats,
			&apitypes.Catchup{BytesPerSecond: step.catchupRate}, step.isCurrent)
		if link.LosingForMs != step.expectedLosingForMs ||
			link.ReceiveBytesPerSecond != step.gossipRate+step.catchupRate {
			t.Errorf("%s: link = %+v, expected LosingForMs = %d and the sum of both rates", step.name, link,
				step.expectedLosingForMs)
		}
	}
}

func TestTimeLeftReturnsOnlyAfterALastingSurplus(t *testing.T) {
	var monitor linkMonitor
	start, stats := time.Now(), gossip.Stats{Link: gossip.LinkStatus{LogRate: 650}}
	for _, step := range []struct {
		elapsed             time.Duration
		catchupRate         int64
		expectedSecondsLeft float64
	}{{0, 700, 43}, {time.Second, 400, 0}, {2 * time.Second, 900, 0}, {2*time.Second + maxSurplusDuration, 900, 43}} {
		catchup := apitypes.Catchup{BytesPerSecond: step.catchupRate, SecondsLeft: 43}
		monitor.observeLink(start.Add(step.elapsed), &stats, &catchup, false)
		if catchup.SecondsLeft != step.expectedSecondsLeft {
			t.Errorf("after %v: SecondsLeft = %v, expected %v", step.elapsed, catchup.SecondsLeft,
				step.expectedSecondsLeft)
		}
	}
}
