package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func checkFreshness(report Report) error {
	if report.MaxStaleness > freshnessPromise {
		return fmt.Errorf("staleness = %v, expected at most %v", report.MaxStaleness, freshnessPromise)
	}
	return nil
}

func TestPausingReplicaOnNarrowLinkStaysFreshInBurst(t *testing.T) {
	t.Parallel()
	config := buildConfig(12, 1)
	config.Conditions.Loss = 0
	fleet := startLoadedFleet(config)
	site := fleet.Replicas[config.ReplicaCount-1]
	narrowLink(fleet, site)
	fleet.ScheduleEvery(800*time.Millisecond, func() { site.Host.Pause(200 * time.Millisecond) })
	runAdmittedBurst(fleet)
	testutil.ExpectFailure(t, "A flood can delay a site that both keeps pausing and has a narrow link", func() error {
		return checkFreshness(measureFleet(t, fleet, 6*time.Second))
	})
}
