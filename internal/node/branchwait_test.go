package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
)

func TestVouchWaitsWhileANewerPeerAnswers(t *testing.T) {
	const faultDuration = time.Hour
	older, newer := block.Position{History: 1, Sequence: 5}, block.Position{History: 1, Sequence: 50}
	for name, test := range map[string]struct {
		knownHead, finalHead block.Position
		expectedDuration     time.Duration
	}{
		"it supplies its state": {newer, newer, faultDuration},
		"it stops":              {newer, older, faultDuration + branchStallTimeout},
		"gossip lacks its head": {older, older, faultDuration + branchStallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				startTime := time.Now()
				testutil.RequireNoError(t, waitForSurvivingWrites(t.Context(), func() branchProgress {
					if time.Since(startTime) < faultDuration {
						return branchProgress{
							head: older, knownHead: test.knownHead, newerPeer: "site", newerHead: newer,
						}
					}
					return branchProgress{head: test.finalHead, knownHead: test.knownHead}
				}, slog.New(slog.DiscardHandler)))
				if actual := time.Since(startTime); (actual - test.expectedDuration).Abs() > readinessInterval {
					t.Errorf("the wait ended after %v, expected %v", actual, test.expectedDuration)
				}
			})
		})
	}
}

func TestVouchWaitsUntilEveryPeerWasPolled(t *testing.T) {
	const searchDuration = 3 * branchStallTimeout
	for _, head := range []block.Position{{}, block.Origin} {
		virtualtime.RunTest(t, func(t *testing.T) {
			startTime := time.Now()
			testutil.RequireNoError(t, waitForSurvivingWrites(t.Context(), func() branchProgress {
				return branchProgress{
					head: head, knownHead: block.Origin, hasUnpolledPeers: time.Since(startTime) < searchDuration,
				}
			}, slog.New(slog.DiscardHandler)))
			if actual := time.Since(startTime); (actual - searchDuration).Abs() > readinessInterval {
				t.Errorf("head %v: the wait ended after %v, expected %v", head, actual, searchDuration)
			}
		})
	}
}
