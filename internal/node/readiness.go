package node

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/fsutil"
	"github.com/hulvane/epilog/internal/syncutil"
	"github.com/hulvane/epilog/internal/wire"
)

const (
	// caughtUpFileName holds a position at which the node was current.
	caughtUpFileName  = "caught-up"
	readinessInterval = 50 * time.Millisecond
)

var errCatchingUp = errcode.New(errcode.NotReady, "the node has not caught up with its peers since it started")

// Ready returns a NotReady error while the node must not answer reads.
func (n *Node) Ready() error {
	if n.divergence.hasDiverged() {
		return errDiverged
	}
	if !n.checkCaughtUp() {
		return errCatchingUp
	}
	if err := n.store.Damaged(); err != nil {
		return errcode.New(errcode.NotReady, "the node is repairing its data: %v", err)
	}
	return nil
}

// Staleness returns an upper bound on how long ago any view that is acquired
// after the call was the newest committed state.
func (n *Node) Staleness() (bound time.Duration, isKnown bool) { return n.gossip.Staleness() }

func (n *Node) checkCaughtUp() bool {
	if n.hasCaughtUp.Load() {
		return true
	}
	// Before the first leader's records, the state has no tokens and no roster.
	isCurrent := n.gossip.IsCurrent() && n.directory.getLeader().Name != ""
	if isCurrent {
		n.hasCaughtUp.Store(true)
	}
	return isCurrent
}

// awaitCatchUp notices that the node has caught up even if nothing reads from it,
// and records that for ServeStaleOnStart.
func (n *Node) awaitCatchUp(ctx context.Context) error {
	for !n.checkCaughtUp() {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return nil
		}
	}
	n.config.Logger.Info("node is ready", "index", n.store.Head().Index, "elapsed", time.Since(n.startTime))
	position, err := n.store.Sync()
	if err == nil {
		err = fsutil.WriteFileAtomic(filepath.Join(n.config.DataDirectory, caughtUpFileName), block.AppendPosition(nil, position), 0o600)
	}
	if err != nil {
		n.config.Logger.Warn("cannot record that the state is complete", "error", err)
	}
	return nil
}

// hasCaughtUpBefore reports whether the local state is complete. An interrupted
// first replay of the log leaves a state that is consistent but nearly empty.
func (n *Node) hasCaughtUpBefore() bool {
	encoded, err := os.ReadFile(filepath.Join(n.config.DataDirectory, caughtUpFileName))
	reader := wire.NewReader(encoded)
	position := block.ReadPosition(reader)
	return err == nil && reader.Finish() == nil && n.store.Head().Compare(position) >= 0
}
