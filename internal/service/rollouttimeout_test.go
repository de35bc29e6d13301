package service_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestOnlyAStepThatANewerGuardJudgesGetsALongTimeout(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	node.CommitOps(system.Guards.Put("routes/eu/", system.Guard{Prefix: "routes/eu/"}))
	const before, after = 1, 1000
	for _, test := range []struct {
		action    txn.OverlayAction
		prefix    string
		rolloutID uint64
		selectors []string
		isLong    bool
	}{
		{txn.FinishRollout, "routes/", before, nil, true},
		{txn.PromoteRollout, "routes/eu/fr/", before, []string{"ring=2"}, true},
		{txn.PromoteRollout, "routes/", before, nil, false},
		{txn.AbortRollout, "routes/", before, nil, false},
		{txn.FinishRollout, "routes/", after, nil, false},
		{txn.FinishRollout, "routes/us/", before, nil, false},
	} {
		timeout := node.Service.EstimateRolloutTimeout(&txn.OverlayChange{
			Action: test.action, Prefix: []byte(test.prefix), RolloutID: test.rolloutID, Selectors: test.selectors,
		})
		if isLong := timeout > txn.EstimateTimeout(0, 0); isLong != test.isLong {
			t.Errorf("%+v: timeout = %v", test, timeout)
		}
	}
}
