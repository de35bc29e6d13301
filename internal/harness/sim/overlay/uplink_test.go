package overlay

import (
	"testing"
	"time"
)

// The site is cut off until its queue has drained, which docs/guarantees.md states as a limit.
func TestRelayIsFreshAgainAfterItsUplinkAlmostStops(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(buildConfig(10, 1))
	site := fleet.Replicas[0]
	site.Host.UplinkRate, site.Host.UplinkQueueDelay = 128_000/8, time.Minute
	measureFleet(t, fleet, 12*time.Second)
	requireAtMost(t, "staleness after the queue has drained", measureFleet(t, fleet, 5*time.Second).MaxStaleness,
		freshnessPromise)
}
