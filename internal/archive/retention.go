package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// maxStagingDuration is how long before its commit the fragments of a large transaction are kept and searched.
// A query reports a transaction that began earlier as incomplete.
const maxStagingDuration = time.Hour

// applyRetention deletes what no time from cutoff on needs.
//
// The base is the last checkpoint that precedes cutoff. It stays with everything after it, so the archive always has
// a checkpoint, and two archivers that delete concurrently each keep at least the later of their bases. The older
// checkpoints go first and the segments last, oldest first. So after a crash in between, no checkpoint lacks its log.
func (a *Archive) applyRetention(ctx context.Context, cutoff int64, stagingDuration time.Duration) error {
	checkpoints, err := a.listObjects(ctx, kindCheckpoint, block.Position{})
	// Wall time can step back, so only an unbroken run of old checkpoints counts.
	if index := slices.IndexFunc(checkpoints, func(c object) bool { return c.time >= cutoff }); index >= 0 {
		checkpoints = checkpoints[:index]
	}
	if err != nil || len(checkpoints) == 0 {
		return err
	}
	base, err := a.findBase(ctx, checkpoints, Target{Time: time.Unix(0, cutoff)})
	if errors.Is(err, ErrCorrupt) { // An earlier base deletes less, and one damaged object must not end the retention.
		base, err = checkpoints[max(0, len(checkpoints)-2)], nil
	}
	if err != nil || base.kind == "" {
		return err
	}
	for _, obsoleteKind := range []kind{
		kindOldest, kindCheckpoint, kindLargeIndex, kindSmallIndex, kindSegment, kindStart, kindGap,
	} {
		var names []string
		err := a.visitObjects(ctx, obsoleteKind, block.Position{}, func(listed object) bool {
			isObsolete := listed.position.Compare(base.position) < 0 &&
				(obsoleteKind == kindOldest || obsoleteKind == kindCheckpoint ||
					listed.time < base.time-int64(stagingDuration))
			if isObsolete {
				names = append(names, listed.formatName())
			}
			return isObsolete
		})
		if err == nil {
			err = a.objects.Delete(ctx, names)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
