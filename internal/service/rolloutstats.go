package service

import (
	"time"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// The leader aborts a rollout within a heartbeat of its deadline. maxAbortDelay also covers an election.
	maxAbortDelay = 10 * time.Second
	// maxCompletionDuration covers the staging of the largest rule set at the guaranteed rate.
	maxCompletionDuration = 15 * time.Minute
)

// OverlayStats describes the rollouts and the overrides of a node's state.
type OverlayStats struct {
	// RolloutCounts counts the prefixes by the state of their last rollout.
	RolloutCounts map[apitypes.RolloutState]int
	// OverdueCount counts the rollouts that the leader should have aborted, or made a version, by now.
	OverdueCount int
	// LastChangeIndex is the last start, stage, finish or abort, or 0.
	LastChangeIndex uint64
	// LastAbortTime is zero if no kept record is of an aborted rollout.
	LastAbortTime time.Time
	OverrideCount int
}

// GetOverlayStats works whether or not the node is ready. It is not for a scoped follower.
func (s *Service) GetOverlayStats() OverlayStats {
	view := s.store.Acquire()
	defer view.Release()
	overlays, _ := system.ListOverlays(view) // A damaged state has an alarm of its own.
	stats, now := OverlayStats{RolloutCounts: map[apitypes.RolloutState]int{}}, view.GetTime()
	lastByPrefix := map[string]*system.Overlay{}
	for i := range overlays {
		overlay, record := &overlays[i], overlays[i].Rollout
		if record == nil {
			if !overlay.HasEnded() {
				stats.OverrideCount++
			}
			continue
		}
		if last := lastByPrefix[string(overlay.Prefix)]; last == nil || last.CreateIndex < overlay.CreateIndex {
			lastByPrefix[string(overlay.Prefix)] = overlay
		}
		stats.LastChangeIndex = max(stats.LastChangeIndex, record.Stages[len(record.Stages)-1].Index)
		if record.End != nil {
			stats.LastChangeIndex = max(stats.LastChangeIndex, record.End.Index)
		}
		switch state := overlay.State; {
		case state == system.OverlayActive && time.Duration(now.Elapsed-overlay.ElapsedDeadline) > maxAbortDelay,
			state == system.OverlayFinished && time.Duration(now.Elapsed-record.End.Elapsed) > maxCompletionDuration:
			stats.OverdueCount++
		case state == system.OverlayAborted && record.End.Time.After(stats.LastAbortTime):
			stats.LastAbortTime = record.End.Time
		}
	}
	for _, overlay := range lastByPrefix {
		stats.RolloutCounts[rolloutStates[overlay.State]]++
	}
	return stats
}
