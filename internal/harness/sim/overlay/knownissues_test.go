package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestRelayStaysFreshWhenItsUplinkAlmostStops(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(buildConfig(10, 1))
	site := fleet.Replicas[0]
	site.Host.UplinkRate, site.Host.UplinkQueueDelay = 128_000/8, time.Minute
	staleness := measureFleet(t, fleet, 12*time.Second).MaxStaleness
	testutil.ExpectFailure(t, "An uplink that collapses into a deep queue makes its site stale once", func() error {
		if staleness > freshnessPromise {
			return fmt.Errorf("staleness = %v, expected at most %v", staleness, freshnessPromise)
		}
		return nil
	})
}
