package node

import (
	"context"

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
	if position.Compare(head) <= 0 && position != head {
		l.state.divergence.recordDivergence(head)
		return position, service.ErrDiverged
	}
	return position, nil
}

// buildMismatchCheck returns a task that asks the leader whether the node has diverged, once
// gossip has found a contradiction. The peers' claims are not signed, so they prove nothing.
func (n *Node) buildMismatchCheck() func(context.Context) error {
	var checkedCount uint64
	return func(ctx context.Context) error {
		count := n.gossip.GetCounters().HashMismatches
		if count == checkedCount || n.divergence.hasDiverged(n.store) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, service.DefaultReadTimeout)
		defer cancel()
		_, err := n.leader.ReadPosition(ctx)
		if err == nil {
			checkedCount = count
		}
		return err
	}
}
