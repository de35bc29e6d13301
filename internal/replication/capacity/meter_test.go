package capacity

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func TestSustainedIgnoresOneSampleAndFollowsMany(t *testing.T) {
	spare := Spare{1, 1}
	spare.AddSample(0)
	if spare.Recent != 0 || spare.Sustained < 0.9 {
		t.Errorf("after one busy sample, spare = %+v, expected 0 and at least 0.9", spare)
	}
	for range 15 * time.Second / SampleInterval {
		spare.AddSample(0.25)
	}
	if spare.Sustained < 0.25 || spare.Sustained > 0.3 {
		t.Errorf("after 15 s at 0.25, Sustained = %.2f", spare.Sustained)
	}
}

func TestMeterSkipsFailedReadings(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var meter Meter
		start := time.Now()
		// Half of a core is idle at first, then readings fail, and then a quarter is idle.
		go meter.sampleIdleTime(t.Context(), func() time.Duration {
			switch elapsed := time.Since(start); {
			case elapsed < time.Second:
				return time.Hour + elapsed/2
			case elapsed < 2*time.Second:
				return 0
			default:
				return time.Hour + time.Second/4 + elapsed/4
			}
		})
		for _, expected := range []float64{0.5, 0.5, 0.25} {
			time.Sleep(time.Second - time.Millisecond)
			if actual := meter.GetSpare().Recent; actual != expected {
				t.Errorf("Recent after %v = %v, expected %v", time.Since(start), actual, expected)
			}
		}
	})
}
