package node

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/service"
)

// contradictionTimeout covers a comparison with the leader over the longest path.
const contradictionTimeout = 2 * time.Second

// contradiction says that a signed block did not follow head. Either may be the wrong one, and only the leader knows.
//
// Until it answers, the same index may name two states, so a read that names an index waits. Other reads continue for
// contradictionTimeout, so that a healthy node fails none while a leader answers. The peers cannot decide instead: most
// of them may have diverged too. Nothing is stored, so the leader's answer can end the refusal.
type contradiction struct {
	head    block.Position
	foundAt time.Time
}

func (n *Node) noteContradiction(head block.Position) {
	if current := n.contradiction.Load(); current == nil {
		n.contradiction.Store(&contradiction{head, time.Now()})
	} else if head.Compare(current.head) > 0 {
		n.contradiction.Store(&contradiction{head, current.foundAt})
	}
}

// findContradiction returns nil once a block, a snapshot or a restore has taken the store past the contradicted head.
func (n *Node) findContradiction() *contradiction {
	current := n.contradiction.Load()
	if current != nil && n.store.Head().Compare(current.head) > 0 {
		n.contradiction.CompareAndSwap(current, nil)
		return nil
	}
	return current
}

// isContradictionOverdue reports whether the leader has had the time to resolve the current contradiction.
func (n *Node) isContradictionOverdue() bool {
	current := n.findContradiction()
	return current != nil && time.Since(current.foundAt) > contradictionTimeout && !n.divergence.hasDiverged(n.store)
}

// CheckReady implements service.Node.
func (n *Node) CheckReady() error {
	if n.isContradictionOverdue() {
		return service.ErrContradicted
	}
	return n.localState.CheckReady()
}

// checkSourceReady fails from the first moment of a contradiction, because a follower keeps what it has received.
func (n *Node) checkSourceReady() error {
	if n.findContradiction() != nil && !n.divergence.hasDiverged(n.store) {
		return service.ErrContradicted
	}
	return n.localState.CheckReady()
}

// WaitUncontradicted implements service.ContradictableNode.
func (n *Node) WaitUncontradicted(ctx context.Context, timeout time.Duration) error {
	if n.findContradiction() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for n.findContradiction() != nil && !n.divergence.hasDiverged(n.store) {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return service.ErrContradicted
		}
	}
	return n.CheckReady()
}
