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
	code, local := errcode.Of(refusal), s.store.Head()
	isTokenRefused := code == errcode.Unauthenticated || code == errcode.Forbidden
	isLostByRestore := isTokenRefused && errcode.Of(s.CheckIndex(head.Index)) == errcode.HistoryMismatch
	// The followers below one that was refused have its state, and no other upstream to tell them.
	if isLostByRestore || head == local && errors.Is(refusal, ErrDiverged) {
		response.Set(follower.HeadHeader, request.Get(follower.HeadHeader))
	}
}
