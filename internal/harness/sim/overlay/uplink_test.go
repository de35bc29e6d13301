package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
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

// collapseUplink returns the highest staleness in the 40 s after one site's uplink has narrowed.
func collapseUplink(t *testing.T, replicaCount int, bitsPerSecond int64) time.Duration {
	fleet := startLoadedFleet(buildConfig(replicaCount, 1))
	site := fleet.Replicas[0]
	site.Host.UplinkRate, site.Host.UplinkQueueDelay = bitsPerSecond/8, time.Minute
	return measureFleet(t, fleet, 40*time.Second).MaxStaleness
}

// The site's own retries must leave the queue room to drain, or its subscriptions lapse in the end.
func TestRelayDrainsItsCollapsedUplink(t *testing.T) {
	t.Parallel()
	requireAtMost(t, "staleness", collapseUplink(t, 14, 96_000), freshnessPromise)
}

func TestRelayStaysFreshBehindAnUplinkOf64Kbit(t *testing.T) {
	t.Parallel()
	staleness := collapseUplink(t, 20, 64_000)
	testutil.ExpectFailure(t, "An uplink below 128 kbit/s with a deep queue makes its site stale", func() error {
		if staleness > freshnessPromise {
			return fmt.Errorf("staleness = %v, expected at most %v", staleness, freshnessPromise)
		}
		return nil
	})
}
