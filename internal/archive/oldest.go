package archive

import (
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
)

// checkOldestCheckpoint records a gap if the oldest checkpoint has vanished while the retention needs it, and then
// leaves one object of kindOldest, for the checkpoint that is the oldest now.
//
// A listing alone cannot show that loss: a new archive, and one whose retention was raised, also begin after the
// cutoff, with log before their first checkpoint. The retention deletes the object of kindOldest before its checkpoint,
// and this lists them in the opposite order. So one that precedes every checkpoint names a checkpoint that the
// retention has not deleted. That of an earlier release leaves the object, but keeps a checkpoint before the cutoff.
func (r *Archiver) checkOldestCheckpoint(ctx context.Context) error {
	checkpoints, err := r.archive.listObjects(ctx, kindCheckpoint, block.Position{})
	if err != nil || len(checkpoints) == 0 || r.endTime.Load() == 0 {
		return err
	}
	markers, err := r.archive.listObjects(ctx, kindOldest, block.Position{})
	if err != nil {
		return err
	}
	oldest := checkpoints[0]
	if len(markers) > 0 && markers[0].position.Compare(oldest.position) < 0 && oldest.time >= r.getCutoff() {
		if err := r.recordLostCheckpoint(ctx, markers[0], oldest); err != nil {
			return err
		}
	}
	current := newObject(kindOldest, oldest.position, oldest.time, nil, 0).formatName()
	var names []string
	for _, marker := range markers {
		names = append(names, marker.formatName())
	}
	if index := slices.Index(names, current); index >= 0 {
		names = slices.Delete(names, index, index+1)
	} else if err := r.archive.putObject(ctx, current, nil); err != nil {
		return err
	}
	if len(names) == 0 {
		return nil
	}
	return r.archive.objects.Delete(ctx, names)
}

// recordLostCheckpoint records a gap at lost, unless the archive has one there.
func (r *Archiver) recordLostCheckpoint(ctx context.Context, lost, oldest object) error {
	gaps, err := r.archive.listObjects(ctx, kindGap, block.Position{})
	if err != nil || slices.ContainsFunc(gaps, func(gap object) bool { return gap.position == lost.position }) {
		return err
	}
	r.Logger.Error("the oldest checkpoint is missing, so some states within the retention cannot be restored",
		"index", lost.position.Index, "before_index", oldest.position.Index)
	return r.recordGap(ctx, lost.position)
}
