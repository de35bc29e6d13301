package service

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// memberRequestTimeout bounds how long the audit delays a change of the voters.
const memberRequestTimeout = 3 * time.Second

// ListAudit returns the entries that filter selects, to an administrator.
func (r *Read) ListAudit(filter system.AuditFilter) (system.Audit, error) {
	if err := cmp.Or(r.caller.CheckAdmin(), r.checkUnscoped(subjectRecords)); err != nil {
		return system.Audit{}, err
	}
	defer r.paceScans().finishSlice()
	listing, err := audit.List(r.view, filter)
	listing.Index = r.Index
	return listing, cmp.Or(r.Err(), err)
}

type messageKey struct{}

// WithMessage returns a context whose administrative changes are committed with message, unless that is empty.
func WithMessage(ctx context.Context, message string) context.Context {
	return context.WithValue(ctx, messageKey{}, message)
}

// getMessage returns the message of WithMessage, or else as much of defaultMessage as a commit can hold.
func getMessage(ctx context.Context, defaultMessage string) string {
	message, _ := ctx.Value(messageKey{}).(string)
	return cmp.Or(message, defaultMessage[:min(len(defaultMessage), txn.MaxMessageSize)])
}

// recordMemberRequest adds the author of change to the audit. A failure must not prevent the
// change, which may be what lets writes work again. The leader records the new voters anyway.
func (s *Service) recordMemberRequest(ctx context.Context, caller *Caller, change *peer.MemberChange) {
	ctx, cancel := context.WithTimeout(ctx, memberRequestTimeout)
	defer cancel()
	op := system.MemberRequests.Put("", system.MemberRequest{
		Action: string(change.Action), Name: change.Name,
		Added: system.Site{Name: change.Member.Name, Address: change.Member.Address},
	})
	request := &txn.Request{Message: getMessage(ctx, "member "+string(change.Action)), Ops: []kv.Op{op}}
	request.Deadline = change.Deadline
	if change.RequestID != "" { // That ID itself marks the completed change.
		request.ID = fmt.Sprintf("audit-%x-%x", xxhash.Sum64String(change.RequestID), change.ChangeDigest)
	}
	_, _ = s.Write(ctx, caller, request)
}
