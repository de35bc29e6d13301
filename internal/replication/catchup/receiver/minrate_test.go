package receiver

import (
	"testing"
	"time"
)

func TestNarrowLinkReplacesGossipByAMinimumRate(t *testing.T) {
	const liveRate = 600e3
	for name, test := range map[string]struct {
		arrivalRate, expectedMinRate float64
		isGossipPaused               bool
	}{
		"wide":                  {10 * liveRate, minRateBesideGossip * liveRate, false},
		"narrow":                {1.5 * liveRate, minRateWithoutGossip * liveRate, true},
		"narrower than the log": {liveRate / 2, maxArrivalGain * liveRate / 2, true},
	} {
		s := newScript(listReplicas("near", 1)...)
		s.local.LiveBytesPerSecond = liveRate
		for ; s.now < narrowLinkDelay+2*time.Second; s.advanceBy(TickInterval) {
			s.local.ReceivedBytes += uint64(test.arrivalRate * TickInterval.Seconds())
		}
		minRate := float64(s.core.sources.findByName("near0").offerRequest.MinBytesPerSecond)
		if s.core.IsGossipPaused() != test.isGossipPaused || minRate < 0.99*test.expectedMinRate ||
			minRate > test.expectedMinRate {
			t.Errorf("%s: IsGossipPaused() = %t with a minimum rate of %.0f, expected %+v", name,
				s.core.IsGossipPaused(), minRate, test)
		}
	}
}
