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

func TestDistantPausingReplicaOnNarrowLinkStaysFreshInBurst(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9, 52} { // Most seeds pass.
		fleet, site := startDistantSite(seed, 0)
		expectAboveLimit(t, "staleness", measureBurstWithPauses(t, fleet, site).MaxStaleness, freshnessPromise)
	}
}

func TestDistantLossyLinkThatNarrowsDuringBurstStaysFresh(t *testing.T) {
	t.Parallel()
	fleet, site := startDistantSite(127, 0.05) // Most seeds pass.
	expectAboveLimit(t, "staleness", measureBurstOnNarrowingLink(t, fleet, site).MaxStaleness, freshnessPromise)
}

func TestDistantLossyLinkReturnsToPushAfterBurst(t *testing.T) {
	t.Parallel()
	fleet, site := startDistantSite(42, 0.05) // Most seeds pass.
	expectAboveLimit(t, "latency on a wide link", measureRecoveryFromBurst(t, fleet, site), maxWideLinkLatency)
}
