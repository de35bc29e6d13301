package metrics

import (
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// writeOverlays has no label for the prefix, because a scrape needs no right to read it.
func writeOverlays(w sampleWriter, stats service.OverlayStats) {
	for _, state := range []apitypes.RolloutState{
		apitypes.RolloutActive, apitypes.RolloutFinishing, apitypes.RolloutFinished, apitypes.RolloutAborted,
	} {
		w.addGauge("rollouts", "Prefixes, by the state of their last rollout.", float64(stats.RolloutCounts[state]),
			"state", string(state))
	}
	w.addGauge("rollouts_overdue", "Rollouts that the leader should have aborted, or made a version, by now.",
		float64(stats.OverdueCount))
	w.addGauge("rollout_change_index", "The index of the last start, stage, finish or abort of a rollout, or 0.",
		float64(stats.LastChangeIndex))
	w.addGauge("rollout_abort_timestamp_seconds", "When a rollout was last aborted, or 0.",
		float64(max(stats.LastAbortTime.Unix(), 0)))
	w.addGauge("overrides", "Overrides of sites. One may hold many keys.", float64(stats.OverrideCount))
}
