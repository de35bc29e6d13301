package capacity

import (
	"testing"
	"time"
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
