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
	isForked   bool
}

func (s spliceSource) ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	head := s.applier.config.Store.Head()
	if from > GetSpliceSequence(head, s.isForked) || head.History != s.checkpoint.History {
		return nil, nil
	}
	return s.applier.spool.readBlocks(from, maxBytes)
}

// GetSpliceSequence returns the sequence to which an older checkpoint must be rolled forward to replace the store at
// head. A forked store must be passed, because only a later state makes it save its lost writes.
func GetSpliceSequence(head block.Position, isForked bool) uint64 {
	if isForked {
		return head.Sequence + 1
	}
	return head.Sequence
}

// SetForkedHead says that the store at head is to be replaced by a longer log that contradicts it. nil ends that,
// and so does any change of the store's head.
//
// Nothing tells where the two logs have forked, so no applied block counts as held. Catch-up then loads any checkpoint
// of the other log, and all of its blocks from there past head.
func (a *Applier) SetForkedHead(head *block.Position) { a.forkedHead.Store(head) }

// replayOtherLog replaces the store at the forked head once the spool has the other log from its first block. A young
// cluster has no checkpoint that catch-up could load instead.
func (a *Applier) replayOtherLog(ctx context.Context, head block.Position) error {
	spooled := a.spool.getState()
	if span, found := block.MergeSpans(spooled.spans).FindSpan(1); !found || span.Last <= head.Sequence ||
		spooled.history != block.Origin.History {
		return nil
	}
	defer syncutil.Notify(a.spoolChanged)
	return a.config.Store.RebuildFromOrigin(ctx, spliceSource{a, block.Origin, true})
}

func (a *Applier) isForked(head block.Position) bool {
	forked := a.forkedHead.Load()
	return forked != nil && *forked == head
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
	err = installer.Finish(ctx, spliceSource{a, target.Manifest.Position, a.isForked(a.config.Store.Head())})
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
