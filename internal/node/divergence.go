package node

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/store"
)

// divergedFileName holds the position of divergenceGuard across restarts.
const divergedFileName = "diverged"

// divergenceGuard keeps a node from answering once a committed block has contradicted
// its store. No block of the cluster follows the contradicted position, so the store
// passes it only after a snapshot or a restore has replaced its state.
type divergenceGuard struct {
	// file belongs to savePosition. position is nil until a divergence.
	file     positionFile
	position atomic.Pointer[block.Position]
	// isDetected is set if this process has found a divergence, and has not merely loaded one.
	isDetected atomic.Bool
	// changed signals a new position.
	changed chan struct{}
}

func loadDivergenceGuard(dataDirectory string) (g *divergenceGuard, err error) {
	g = &divergenceGuard{changed: make(chan struct{}, 1)}
	g.file, err = loadPositionFile(filepath.Join(dataDirectory, divergedFileName))
	g.position.Store(g.file.saved)
	return g, err
}

// recordDivergence notes that the cluster's log does not contain position.
func (g *divergenceGuard) recordDivergence(position block.Position) {
	g.isDetected.Store(true)
	if recorded := g.position.Load(); recorded == nil || position.Compare(*recorded) > 0 {
		g.position.Store(&position)
		syncutil.Notify(g.changed)
	}
}

func (g *divergenceGuard) hasDiverged(local *store.Store) bool { return g.coversPosition(local.Head()) }

// coversPosition reports whether head is at or before the contradicted position.
func (g *divergenceGuard) coversPosition(head block.Position) bool {
	position := g.position.Load()
	return position != nil && head.Compare(*position) <= 0
}

func (g *divergenceGuard) savePosition(context.Context) error {
	return g.file.savePosition(g.position.Load())
}

var errStoppedByDivergence = errcode.New(errcode.NotReady,
	"the replica has stopped, because it holds writes that the cluster's log does not; to save them, run "+
		"`epilog replica` on its data directory and `epilog backup --allow-stale`, and then empty that directory")

// failAfterDivergence is the part that enforces Config.DivergenceTimeout. It leaves a node running that can
// still recover: one that has a new history to load, and one that no peer has contradicted since its start.
func (s *localState) failAfterDivergence(ctx context.Context) error {
	interval := min(settingsInterval, s.config.DivergenceTimeout)
	for startTime := time.Now(); syncutil.Sleep(ctx, interval); {
		if !s.divergence.isDetected.Load() || !s.divergence.hasDiverged(s.store) ||
			s.feed.getKnownHistory() > s.store.Head().History {
			startTime = time.Now()
		} else if time.Since(startTime) >= s.config.DivergenceTimeout {
			return errStoppedByDivergence
		}
	}
	return nil
}
