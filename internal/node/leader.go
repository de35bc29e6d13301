package node

import (
	"context"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
)

// checkedLeader is the leader as the service reaches it. It returns only a position of the node's own log.
type checkedLeader struct {
	*forward.Router
	state *localState
}

// ReadPosition implements forward.Leader. The leader's position covers every block that was committed
// before the call, so a store that was beyond it by then holds blocks that the cluster has lost.
func (l checkedLeader) ReadPosition(ctx context.Context) (block.Position, error) {
	head := l.state.store.Head()
	position, err := l.Router.ReadPosition(ctx)
	if err != nil {
		return position, err
	}
	if known := l.state.feed.getKnownHistory(); position.History < known {
		return position, errcode.New(errcode.NoQuorum, "the leader is in history %d, which history %d has replaced",
			position.History, known)
	}
	isDiverged := position.Compare(head) <= 0 && position != head
	if !isDiverged {
		head = l.state.store.Head()
		if isDiverged, err = hasIndexOfAnotherLog(ctx, head, position, l.findPosition); err != nil {
			return position, err
		}
	}
	if isDiverged {
		l.state.divergence.recordDivergence(head)
		return position, service.ErrDiverged
	}
	return position, nil
}

// hasIndexOfAnotherLog covers a read that waits only for the index of committed. If head has that index without the
// leader's last blocks, no link of the hash chain has yet shown that it names the same writes.
func hasIndexOfAnotherLog(
	ctx context.Context, head, committed block.Position, find func(context.Context, uint64) (block.Position, error),
) (bool, error) {
	switch {
	case head.History != committed.History || head == block.Origin || head.Sequence >= committed.Sequence:
		return false, nil
	case head.Index != committed.Index:
		return head.Index > committed.Index, nil
	}
	found, err := find(ctx, head.Sequence)
	return found.History == head.History && found != head, err
}

// findPosition returns the zero Position if the leader cannot tell.
func (l checkedLeader) findPosition(ctx context.Context, sequence uint64) (block.Position, error) {
	found, err := l.FindPosition(ctx, sequence)
	// That is the code of forward.ErrLeaderOutdated, and of a follower's upstream of such a release.
	if errcode.Of(err) == errcode.InvalidRequest {
		return block.Position{}, nil
	}
	return found, err
}

// buildMismatchCheck returns a task that asks the leader whether the node has diverged, once gossip or the store has
// found a contradiction. The peers' claims are not signed, and a signed block may be of a second cluster.
func (n *Node) buildMismatchCheck() func(context.Context) error {
	var checkedCount uint64
	return func(ctx context.Context) error {
		count, isContradicted := n.gossip.GetCounters().HashMismatches, n.findContradiction() != nil
		if count == checkedCount && !isContradicted {
			return nil
		} else if n.divergence.hasDiverged(n.store) {
			n.divergence.isDetected.CompareAndSwap(false, isContradicted)
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, service.DefaultReadTimeout)
		defer cancel()
		known := n.gossip.KnownHead()
		err := n.leader.compareStore(ctx, isContradicted, func(committed block.Position) {
			n.gossip.DropForeignBlocks(known, committed)
		})
		if err == nil {
			checkedCount = count
		}
		return err
	}
}

// compareStore records a divergence, or else calls dropForeignBlocks with the leader's position and ends the
// contradiction. If the leader cannot compare the store's head, a signed block that isContradicted reports counts
// against it.
func (l checkedLeader) compareStore(
	ctx context.Context, isContradicted bool, dropForeignBlocks func(committed block.Position),
) error {
	head := l.state.store.Head()
	committed, err := l.ReadPosition(ctx)
	if err != nil || committed.History != head.History {
		return err
	}
	found := head
	if head != committed && head != block.Origin {
		if found, err = l.findPosition(ctx, head.Sequence); err != nil {
			return err
		}
	}
	switch isUnknown := found.History != head.History; {
	case found == head:
		dropForeignBlocks(committed)
		l.state.contradiction.Store(nil) // A block that the feed has kept is reported again.
	case !isUnknown || isContradicted:
		l.state.divergence.recordDivergence(head)
		return service.ErrDiverged
	}
	return nil
}

// FindPosition implements forward.Leader.
func (v *voter) FindPosition(ctx context.Context, sequence uint64) (block.Position, error) {
	committed, err := v.ReadPosition(ctx)
	if err != nil || sequence > committed.Sequence {
		return block.Position{}, err
	}
	for changed := v.store.Changed(); v.store.Head().Compare(committed) < 0; changed = v.store.Changed() {
		if !syncutil.Wait(ctx, changed) {
			return block.Position{}, ctx.Err()
		}
	}
	if blocks, err := v.store.ReadBlocks(sequence, 1); err == nil && len(blocks) > 0 {
		return blocks[0].Position(), nil
	}
	// The block after a checkpoint names the checkpoint's position.
	if blocks, err := v.store.ReadBlocks(sequence+1, 1); err == nil && len(blocks) > 0 {
		return blocks[0].Previous(), nil
	}
	return block.Position{}, nil
}
