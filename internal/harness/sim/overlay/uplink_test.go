package overlay

import (
	"fmt"
	"testing"
	"time"
)

// The queue holds the site's probes and pulls for over 6 s.
func TestRelayStaysFreshWhenItsUplinkAlmostStops(t *testing.T) {
	for replicaCount, loss := range map[int]float64{10: 0, 20: 0.05} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			t.Parallel()
			config := buildConfig(replicaCount, 1)
			config.Conditions.Loss = loss
			fleet := startLoadedFleet(config)
			site := fleet.Replicas[0]
			site.Host.UplinkRate, site.Host.UplinkQueueDelay = 128_000/8, time.Minute
			report := measureFleet(t, fleet, 17*time.Second)
			requireAtMost(t, "latency", report.Max, freshnessPromise)
			requireAtMost(t, "staleness", report.MaxStaleness, freshnessPromise)
		})
	}
}
