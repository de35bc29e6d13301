package subflow

import (
	"testing"
	"time"
)

// path carries windowSize in each round trip on each connection, and linkBytesPerSecond in all.
type path struct {
	roundTrip                      time.Duration
	windowSize, linkBytesPerSecond float64
}

func (p path) computeGoodput(connectionCount int) float64 {
	return min(float64(connectionCount)*p.windowSize/p.roundTrip.Seconds(), p.linkBytesPerSecond)
}

// sendBacklog runs c from now for duration, and returns the mean goodput and the highest count of connections.
func (p path) sendBacklog(c *controller, now *time.Time, duration time.Duration) (goodput float64, maxCount int) {
	for endTime := now.Add(duration); now.Before(endTime); goodput += maxSegmentSize / duration.Seconds() {
		if c.targetCount == 1 {
			c.startTrial(*now, p.roundTrip, p.computeGoodput(1))
		}
		offeredAt, count := *now, c.targetCount
		*now = now.Add(time.Duration(maxSegmentSize / p.computeGoodput(count) * float64(time.Second)))
		c.addSegment(offeredAt, *now, maxSegmentSize, count)
		maxCount = max(maxCount, count)
	}
	return goodput, maxCount
}

func TestConnectionCountFollowsTheGoodput(t *testing.T) {
	const near, far, lossyWindowSize, unlimited = 20 * time.Millisecond, 160 * time.Millisecond, 6000, 1e9
	for _, test := range []struct {
		name string
		// before lasts for 5 s, and after for 8 s before it is measured for 8 s.
		before, after path
		minGoodput    float64
		maxCount      int
	}{
		{"loss", path{far, lossyWindowSize, unlimited}, path{far, lossyWindowSize, unlimited}, 1.8e6, 65},
		{"slight loss", path{far, 50_000, unlimited}, path{far, 50_000, unlimited}, 2e6, 65},
		{"a narrow link", path{far, unlimited, 375e3}, path{far, unlimited, 375e3}, 370e3, 4},
		{"a near narrow link", path{near, unlimited, 375e3}, path{near, unlimited, 375e3}, 370e3, 9},
		{"loss on a narrow link", path{far, lossyWindowSize, 700e3}, path{far, lossyWindowSize, 700e3},
			700e3 / minGain * 0.95, 65},
		{"a link that narrows", path{far, lossyWindowSize, unlimited}, path{far, unlimited, 375e3}, 370e3, 8},
		{"a link that becomes lossy", path{far, unlimited, 375e3}, path{far, lossyWindowSize, unlimited}, 1.5e6, 65},
	} {
		c, now := controller{targetCount: 1}, time.Unix(1, 0)
		test.before.sendBacklog(&c, &now, 5*time.Second)
		test.after.sendBacklog(&c, &now, 8*time.Second)
		goodput, maxCount := test.after.sendBacklog(&c, &now, 8*time.Second)
		if goodput < test.minGoodput || maxCount > test.maxCount {
			t.Errorf("%s: goodput = %.0f with up to %d connections, expected at least %.0f with at most %d",
				test.name, goodput, maxCount, test.minGoodput, test.maxCount)
		}
	}
}
