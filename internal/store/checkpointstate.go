package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// checkpointState implements checkpoint.State with a view whose layers end at the mark.
type checkpointState struct {
	*View
	requestCutoff int64
}

func (s *Store) newCheckpointJob(
	ctx context.Context, g *generation, view *View, mark checkpointMark, pacers []pacer,
) *checkpoint.Job {
	state := checkpointState{View: view, requestCutoff: view.getRequestCutoff(mark.stamp.Elapsed)}
	job := &checkpoint.Job{
		Layout: s.options.layout, Previous: view.base, State: state, Index: mark.position.Index,
		Format: mark.stamp.Format, IsFull: mark.isFull, Table: view.GetTable(), RequestCutoff: state.requestCutoff,
	}
	for _, pacer := range pacers {
		job.Pacers = append(job.Pacers, jobPacer{ctx: ctx, generation: g, pacer: pacer})
	}
	return job
}

func (s checkpointState) MayChange(space kv.Space, keys kv.Range) bool {
	if space == requestSpace {
		// Records are in order of expiry, after the one hold.
		for item := range s.Scan(space, keys) {
			if item.ElapsedDeadline < s.requestCutoff {
				return true
			}
			if !slices.Equal(item.Key, requestHoldKey) {
				break
			}
		}
	}
	return slices.ContainsFunc(s.layers, func(layer viewLayer) bool { return layer.MayChange(space, keys) })
}

func (s checkpointState) AppendChangedKeys(
	changed [][]byte, space kv.Space, keys kv.Range, maxCount int,
) (_ [][]byte, isComplete bool) {
	for i := range s.layers {
		cursor, previousCount := s.layers[i].NewCursor(space, keys, false), len(changed)
		for ; cursor.IsValid() && len(changed)-previousCount <= maxCount; cursor.Advance() {
			changed = append(changed, cursor.Key())
		}
		if previousCount > 0 && len(changed) > previousCount {
			slices.SortFunc(changed, bytes.Compare)
			changed = slices.CompactFunc(changed, bytes.Equal)
		}
		if len(changed) > maxCount {
			return changed, false
		}
	}
	return changed, true
}

func (s checkpointState) ListDeletedRanges(space kv.Space, keys kv.Range) (deleted []kv.Range) {
	for i := range s.layers {
		deleted = append(deleted, s.layers[i].ListDeletedRanges(space, keys)...)
	}
	return deleted
}
