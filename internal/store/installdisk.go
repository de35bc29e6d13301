package store

import (
	"context"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// limitDiskUse keeps a replica's disk under about 2.7 times its base during an
// installation, when it holds two bases and the log after the new one. If the old
// state's delta and log are large too, it replaces them by a local checkpoint. That
// runs beside the first half of the download, and the second half waits for it.
// A voter's checkpoints must all be the leader's. The caller holds operationMutex.
func (n *Installer) limitDiskUse(ctx context.Context) error {
	const minChangeLimit = 1 << 30
	s := n.store
	limit := max(s.Acquire().base.size/3, minChangeLimit>>s.options.chunkSizeShift)
	if len(n.plan.sources) > 1 {
		limit /= 8 // The changes between the checkpoints are applied before the switch.
	}
	for !s.options.Voter && s.CheckIntegrity() == nil {
		if isPending := s.compactChanges(limit); !isPending || !n.isHalfReceived() {
			return nil
		}
		if !syncutil.Sleep(ctx, maintenanceInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (n *Installer) isHalfReceived() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return 2*len(n.plan.received) >= len(n.plan.sources[0].chunks)
}

// compactChanges takes the next step toward a delta and log of at most limit bytes,
// and reports whether Run has yet to write the checkpoint.
func (s *Store) compactChanges(limit int64) (isPending bool) {
	g := s.lockGeneration()
	if g.mark.position != g.head && g.base.oldest != g.head && g.frames.getSize()+g.log.SizeFrom(0) > limit {
		g.markCheckpoint(true)
	}
	isMarked, isPending, oldest := g.mark.position == g.head, g.isCheckpointPending(), g.base.oldest
	s.applyMutex.Unlock()
	if isMarked {
		// A damaged log cannot be trimmed, and must not stop the installation that replaces it.
		_ = g.log.Trim(oldest.Sequence+1, time.Unix(0, math.MaxInt64))
	}
	return isMarked && isPending
}
