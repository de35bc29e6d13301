package service

import (
	"cmp"
	"context"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// memberRequestTimeout bounds how long the audit delays a change of the voters.
const memberRequestTimeout = 3 * time.Second

// ListAudit returns the entries that filter selects, to an administrator.
func (r *Read) ListAudit(filter apitypes.AuditFilter) (apitypes.Audit, error) {
	if err := r.caller.CheckAdmin(); err != nil {
		return apitypes.Audit{}, err
	}
	entries, completeSince, err := audit.List(r.view, audit.Filter(filter))
	return apitypes.Audit{Index: r.Index, Entries: entries, CompleteSince: completeSince}, cmp.Or(r.Err(), err)
}

// recordMemberRequest adds the author of change to the audit. A failure must not prevent the
// change, which may be what lets writes work again. The leader records the new voters anyway.
func (s *Service) recordMemberRequest(ctx context.Context, caller *Caller, change *apitypes.MemberChange) {
	ctx, cancel := context.WithTimeout(ctx, memberRequestTimeout)
	defer cancel()
	op := system.MemberRequests.Put("", system.MemberRequest{
		Action: string(change.Action), Name: change.Name,
		Added: system.Site{Name: change.Member.Name, Address: change.Member.Address},
	})
	_, _ = s.Write(ctx, caller, &txn.Request{Message: "member " + string(change.Action), Ops: []kv.Op{op}})
}
