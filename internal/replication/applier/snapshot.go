package applier

import (
	"context"
	"errors"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// spliceSource is the part of the spool without which a snapshot cannot replace the
// store. The rest is applied after the switch, when the old state has left the disk.
type spliceSource struct {
	applier    *Applier
	checkpoint block.Position
}

func (s spliceSource) ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	if head := s.applier.config.Store.Head(); from > head.Sequence || head.History != s.checkpoint.History {
		return nil, nil
	}
	return s.applier.spool.readBlocks(from, maxBytes)
}

// DropThrough frees the spooled blocks that the snapshot at checkpoint replaces.
func (a *Applier) DropThrough(checkpoint block.Position) { a.spool.trimThrough(checkpoint) }

// InstallSnapshot switches the store to the installer's complete target. It returns
// false without an error if State has a new gap, which must be closed first.
func (a *Applier) InstallSnapshot(ctx context.Context, installer *store.Installer) (isInstalled bool, err error) {
	target, found := installer.Target()
	if !found {
		return false, errors.New("install snapshot: no checkpoint was fetched")
	}
	err = installer.Finish(ctx, spliceSource{a, target.Manifest.Position})
	head := a.config.Store.Head()
	if errors.Is(err, store.ErrGap) && a.unreadableSequence.Swap(head.Sequence) == 0 && head.Sequence != 0 {
		a.config.Logger.Warn("the local log is unreadable and will be fetched from peers", "reason", err)
		return false, nil
	}
	if err != nil {
		a.discardDivergedSpool(err)
		return false, err
	}
	a.unreadableSequence.Store(0)
	a.config.Logger.Info("installed a snapshot", "history", head.History,
		"checkpoint", target.Manifest.Position.Sequence, "index", head.Index)
	syncutil.Notify(a.spoolChanged)
	return true, nil
}
