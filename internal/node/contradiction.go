package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/service"
)

// contradictionTimeout covers a comparison with the leader over the longest path.
const contradictionTimeout = 2 * time.Second

// contradictedFileName holds the head of an unresolved contradiction across restarts.
const contradictedFileName = "contradicted"

// contradiction says that a signed block did not follow head. Either may be the wrong one, and only the leader knows.
//
// Until it answers, the same index may name two states, so a read that names an index waits. Other reads continue for
// contradictionTimeout, so that a healthy node fails none while a leader answers. The peers cannot decide instead: most
// of them may have diverged too. Only the leader's answer ends the refusal: a restart loses the block, and the peers
// that hold it may be out of reach by then.
type contradiction struct {
	head block.Position
	// foundAt is zero if an earlier process found it.
	foundAt time.Time
}

func (n *Node) loadContradiction() (err error) {
	n.contradictionChanged = make(chan struct{}, 1)
	n.contradictionFile, err = loadPositionFile(filepath.Join(n.config.DataDirectory, contradictedFileName))
	if head := n.contradictionFile.saved; head != nil {
		n.contradiction.Store(&contradiction{head: *head})
	}
	return err
}

// saveContradictions keeps contradictedFileName up to date, until the last moment of a stop or a handover.
func (n *Node) saveContradictions(ctx context.Context) error {
	saveHead := func(context.Context) error {
		var head *block.Position
		if current := n.findContradiction(); current != nil {
			head = &current.head
		}
		return n.contradictionFile.savePosition(head)
	}
	err := n.repeatTaskOnEvent("record a contradiction", settingsInterval, n.contradictionChanged, saveHead)(ctx)
	_ = saveHead(ctx) // The task has reported a disk that fails.
	return err
}

func (n *Node) noteContradiction(head block.Position) {
	if current := n.contradiction.Load(); current == nil {
		n.contradiction.Store(&contradiction{head, time.Now()})
		syncutil.Notify(n.contradictionChanged)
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
