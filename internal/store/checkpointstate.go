package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/delta"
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
		for ; cursor.IsValid() && len(changed)-previousCount <= maxCount; cursor.AdvanceKey() {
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

// changeReader implements checkpoint.ChangeReader. Its cursors need no hash table, and load the next items early.
type changeReader struct {
	view    *View
	space   kv.Space
	cursors []*delta.Cursor
}

func (s checkpointState) OpenChanges(space kv.Space, keys kv.Range) checkpoint.ChangeReader {
	reader := &changeReader{view: s.View, space: space}
	for i := range s.layers {
		reader.cursors = append(reader.cursors, s.layers[i].NewCursor(space, keys, false))
	}
	return reader
}

func (r *changeReader) MergeRecord(previous, item *chunk.Record) error {
	isComplete, err := r.mergeLayers(item)
	if err == nil && !isComplete {
		err = mergeRecord(previous, item)
	}
	if err == nil && item.Version != 0 {
		err = resolveUndoReference(r.view, r.space, item, nil)
	}
	return err
}

// mergeLayers reports whether the layers hide the base's record of item.Key.
func (r *changeReader) mergeLayers(item *chunk.Record) (isComplete bool, err error) {
	for i, cursor := range r.cursors {
		for cursor.IsValid() && bytes.Compare(cursor.Key(), item.Key) < 0 {
			cursor.Advance()
		}
		var state delta.State
		if cursor.IsValid() && bytes.Equal(cursor.Key(), item.Key) {
			state, err = cursor.MergeItem(item)
		} else if cursor.HasDeletedRanges() {
			state, err = r.view.layers[i].MergeItem(r.space, chunk.HashKey(item.Key), item)
		}
		if err != nil || hidesOlderLayers(state) {
			return true, err
		}
	}
	return false, nil
}

func (s checkpointState) ListDeletedRanges(space kv.Space, keys kv.Range) (deleted []kv.Range) {
	for i := range s.layers {
		deleted = append(deleted, s.layers[i].ListDeletedRanges(space, keys)...)
	}
	return deleted
}
