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
		finalHead        block.Position
		expectedDuration time.Duration
	}{
		"it supplies its state": {newer, faultDuration},
		"it stops":              {older, faultDuration + branchStallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				startTime := time.Now()
				testutil.RequireNoError(t, waitForSurvivingWrites(t.Context(), func() branchProgress {
					if time.Since(startTime) < faultDuration {
						return branchProgress{head: older, knownHead: newer, newerPeer: "site", newerHead: newer}
					}
					return branchProgress{head: test.finalHead, knownHead: newer}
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
	virtualtime.RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		testutil.RequireNoError(t, waitForSurvivingWrites(t.Context(), func() branchProgress {
			return branchProgress{knownHead: block.Origin, hasUnpolledPeers: time.Since(startTime) < searchDuration}
		}, slog.New(slog.DiscardHandler)))
		if actual := time.Since(startTime); (actual - searchDuration).Abs() > readinessInterval {
			t.Errorf("the wait ended after %v, expected %v", actual, searchDuration)
		}
	})
}
