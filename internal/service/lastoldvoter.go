package service

import (
	"context"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// checkOldVoterRemains refuses to remove the last voter that reads only log format 2 while it runs. That voter must
// lead until the switch, and no leader removes itself: it would hand over, get the leadership back, and repeat that.
func (s *Service) checkOldVoterRemains(ctx context.Context, change *peer.MemberChange) error {
	isRemoval := change.Action == peer.MemberRemove || change.Action == peer.MemberReplace
	if !isRemoval || s.store.HeadStamp().Format != block.Format2 {
		return nil
	}
	var query apitypes.StatusQuery
	query.Role = string(peer.Voter)
	status, _ := s.fleet.GetStatus(ctx, query) // Without a status, the leader decides.
	if !isLastOldVoter(status.Sites, change.Name) {
		return nil
	}
	return errcode.New(errcode.InvalidRequest, "voter %s is the last that runs the older release, so it must lead and "+
		"cannot be removed; upgrade or stop it, which switches the log's format, and repeat the command", change.Name)
}

// isLastOldVoter reports whether only the voter called name has answered with an old format. A learner cannot lead.
func isLastOldVoter(voters []apitypes.SiteStatus, name string) (isLast bool) {
	for i := range voters {
		if voter := &voters[i]; voter.IsOlderThan(block.FormatVersion) && !voter.Learner {
			if isLast = voter.Name == name; !isLast {
				return false
			}
		}
	}
	return isLast
}
