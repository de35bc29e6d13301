package fleet

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestOnlyANodeThatWasCurrentAfterTheGivenTimeIsConfirmed(t *testing.T) {
	t.Parallel()
	since, minPosition := time.Now(), block.Position{History: block.Origin.History, Index: 5}
	for name, adjustReport := range map[string]func(*apitypes.Status){
		"current":           func(*apitypes.Status) {},
		"not ready":         func(s *apitypes.Status) { s.Ready = false },
		"stale":             func(s *apitypes.Status) { s.StalenessMs = new(int64(1000)) },
		"unknown staleness": func(s *apitypes.Status) { s.StalenessMs = nil },
		"earlier index":     func(s *apitypes.Status) { s.AppliedIndex-- },
		"later history":     func(s *apitypes.Status) { s.History++ },
		"replaced history":  func(s *apitypes.Status) { s.KnownHistory = s.History + 1 },
	} {
		observed := observation{report: new(buildReport("node-1", 5)), reportedAt: since.Add(time.Second)}
		adjustReport(observed.report)
		if actual := observed.isConfirmed(minPosition, since); actual != (name == "current") {
			t.Errorf("%s: isConfirmed = %t", name, actual)
		}
	}
}
