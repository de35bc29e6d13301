package service

import (
	"errors"
	"net/http"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
)

// ReportLostHead adds follower.HeadHeader to the response that carries refusal, if the follower that sent request has
// a state which the cluster has lost, and will get no other here.
func (s *Service) ReportLostHead(request, response http.Header, refusal error) {
	head, isValid := follower.ParseHeadHeader(request, s.GetClusterID())
	if !isValid {
		return
	}
	var lost follower.LostRange
	code, hasDiverged := errcode.Of(refusal), errors.Is(refusal, ErrDiverged)
	if code == errcode.Unauthenticated || code == errcode.Forbidden {
		lost = s.findLostRange(head.Index)
	}
	// The followers below one that was refused have no other upstream to tell them.
	if holder, isHolder := s.node.(LostRangeHolder); isHolder && !lost.Contains(head.Index) {
		lost = holder.GetLostRange()
	}
	if lost.Contains(head.Index) {
		response.Set(follower.LostRangeHeader, lost.String())
	} else if !hasDiverged || head != s.store.Head() {
		return
	}
	response.Set(follower.HeadHeader, request.Get(follower.HeadHeader))
}

// LostRangeHolder is a Node that learns of a restore from a refusal, since its store cannot follow it.
type LostRangeHolder interface {
	GetLostRange() follower.LostRange
}

// findLostRange returns an empty range unless the store shows that index is lost.
func (s *Service) findLostRange(index uint64) follower.LostRange {
	view := s.store.Acquire()
	defer view.Release()
	restores, _ := s.listRestores(view) // A damaged store reports nothing as lost.
	for _, restore := range restores {
		if restore.HasLost(index) {
			return follower.LostRange{BackupIndex: restore.BackupIndex, FirstIndex: restore.FirstIndex}
		}
	}
	return follower.LostRange{}
}
