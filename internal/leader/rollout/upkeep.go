package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// keptEndedCount of the newest ended records stay, which keeps the resumption of a watch cheap.
	keptEndedCount = 100
	// The last ended rollout of a prefix stays beyond those, for its status, unless maxEndedCount records are newer.
	maxEndedCount = 500
	// maxSweptCount bounds the overlays that one call of BuildSweepOps visits or removes.
	maxSweptCount = 64
)

func hasReachedDeadline(overlay *system.Overlay, now kv.Instant) bool {
	return overlay.State == system.OverlayActive && now.Elapsed >= overlay.ElapsedDeadline
}

// AbortOverdue returns the abort, by author, of one rollout that has reached its deadline at now, and its reason.
func (c *Catalog) AbortOverdue(author string, now kv.Instant) (change Change, reason string) {
	for _, overlay := range c.rollouts {
		if hasReachedDeadline(overlay, now) {
			reason = fmt.Sprintf("the rollout was neither finished nor renewed within %v", overlay.Rollout.RevertAfter)
			end := system.RolloutEnd{Note: system.Note{Author: author, Reason: reason}, IsTimeout: true}
			change.addEnd(overlay, system.OverlayAborted, end)
			break
		}
	}
	return change, reason
}

// ListFinished returns the rollouts that wait for their completion.
func (c *Catalog) ListFinished() Overlays {
	return c.rollouts.selectIf(func(overlay *system.Overlay) bool { return overlay.State == system.OverlayFinished })
}

func sortNewestFirst(overlays Overlays) {
	slices.SortFunc(overlays, func(a, b *system.Overlay) int {
		return cmp.Or(cmp.Compare(b.ModIndex, a.ModIndex), cmp.Compare(b.ID, a.ID))
	})
}

// Sweeper deletes what ended overlays leave. No site sees that, so it needs no index. The zero Sweeper is ready
// for a new term.
type Sweeper struct {
	// isEmptied holds the ended overlays that are known to have no entries.
	isEmptied map[system.OverlayID]bool
}

// BuildOps returns the next deletions for state, whose records are catalog. The caller must sequence them.
func (s *Sweeper) BuildOps(state kv.Reader, catalog *Catalog) (ops []kv.Op, err error) {
	if s.isEmptied == nil {
		s.isEmptied = map[system.OverlayID]bool{}
	}
	var removed []system.Overlay
	hasNewerRollout, sweptCount := map[string]bool{}, 0
	for i, overlay := range catalog.ended {
		isLastRollout := overlay.Kind == system.OverlayRollout && !hasNewerRollout[string(overlay.Prefix)]
		if isLastRollout {
			hasNewerRollout[string(overlay.Prefix)] = true
		}
		switch isKept := i < keptEndedCount || isLastRollout && i < maxEndedCount; {
		case sweptCount == maxSweptCount:
		case !isKept:
			removed, sweptCount = append(removed, *overlay), sweptCount+1
			delete(s.isEmptied, overlay.ID)
		case !s.isEmptied[overlay.ID]:
			// Looking for an entry could visit millions of deleted ones, so each term repeats this small operation.
			ops, sweptCount = append(ops, overlay.ID.BuildEntriesDeletion()), sweptCount+1
			s.isEmptied[overlay.ID] = true
		}
	}
	if len(removed) == 0 {
		return ops, nil
	}
	removalOps, err := system.BuildOverlayRemovalOps(state, removed...)
	return append(ops, removalOps...), err
}
