package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// expectAboveLimit expects the known issue to raise the duration called name above limit.
func expectAboveLimit(t *testing.T, name string, actual, limit time.Duration) {
	t.Helper()
	testutil.ExpectFailure(t, "A flood can delay a distant site with a narrow link", func() error {
		if actual > limit {
			return fmt.Errorf("%s = %v, expected at most %v", name, actual, limit)
		}
		return nil
	})
}

func TestDistantPausingReplicaWithALongQueueStaysFreshInBurst(t *testing.T) {
	t.Parallel()
	fleet, site := startDistantSite(10, 0.05) // Most seeds pass.
	site.Host.QueueDelay = 500 * time.Millisecond
	expectAboveLimit(t, "staleness", measureBurstWithPauses(t, fleet, site).MaxStaleness, freshnessPromise)
}

func TestDistantLossyLinkWithALongQueueStaysFreshWhenItNarrows(t *testing.T) {
	t.Parallel()
	fleet, site := startDistantSite(9, 0.05) // Most seeds pass.
	site.Host.QueueDelay = 500 * time.Millisecond
	expectAboveLimit(t, "staleness", measureBurstOnNarrowingLink(t, fleet, site).MaxStaleness, freshnessPromise)
}
