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

func (s *localState) loadContradiction() (err error) {
	s.contradictionChanged = make(chan struct{}, 1)
	s.contradictionFile, err = loadPositionFile(filepath.Join(s.config.DataDirectory, contradictedFileName))
	if head := s.contradictionFile.saved; head != nil {
		s.contradiction.Store(&contradiction{head: *head})
	}
	return err
}

// saveContradictions keeps contradictedFileName up to date, until the last moment of a stop or a handover.
func (s *localState) saveContradictions(ctx context.Context) error {
	saveHead := func(context.Context) error {
		var head *block.Position
		if current := s.findContradiction(); current != nil {
			head = &current.head
		}
		return s.contradictionFile.savePosition(head)
	}
	err := s.repeatTaskOnEvent("record a contradiction", settingsInterval, s.contradictionChanged, saveHead)(ctx)
	_ = saveHead(ctx) // The task has reported a disk that fails.
	return err
}

func (s *localState) noteContradiction(head block.Position) {
	if current := s.contradiction.Load(); current == nil {
		s.contradiction.Store(&contradiction{head, time.Now()})
		syncutil.Notify(s.contradictionChanged)
	} else if head.Compare(current.head) > 0 {
		s.contradiction.Store(&contradiction{head, current.foundAt})
	}
}

// findContradiction returns nil once a block, a snapshot or a restore has taken the store past the contradicted head.
func (s *localState) findContradiction() *contradiction {
	current := s.contradiction.Load()
	if current != nil && s.store.Head().Compare(current.head) > 0 {
		s.contradiction.CompareAndSwap(current, nil)
		return nil
	}
	return current
}

// isContradictionOverdue reports whether the leader has had the time to resolve the current contradiction.
func (s *localState) isContradictionOverdue() bool {
	current := s.findContradiction()
	return current != nil && time.Since(current.foundAt) > contradictionTimeout && !s.divergence.hasDiverged(s.store)
}

// checkSourceReady fails from the first moment of a contradiction, because a follower keeps what it has received.
func (s *localState) checkSourceReady() error {
	if s.findContradiction() != nil && !s.divergence.hasDiverged(s.store) {
		return service.ErrContradicted
	}
	return s.CheckReady()
}

// WaitUncontradicted implements service.ContradictableNode.
func (s *localState) WaitUncontradicted(ctx context.Context, timeout time.Duration) error {
	if s.findContradiction() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for s.findContradiction() != nil && !s.divergence.hasDiverged(s.store) {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return service.ErrContradicted
		}
	}
	return s.CheckReady()
}
