package service

import (
	"context"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// WriteGrantLookup answers, for one request, what the leader lets a caller write. It is not safe for concurrent use.
//
// Caller.CheckWriteKey passes every key outside the scope of a follower, and leaves the refusal to the leader. That
// does not suit an operation that an adapter adds by itself, such as the type of a Redis hash: its refusal would fail
// the client's permitted write with it. So a scoped follower asks its upstream for the token's rights, which never
// change, and the Caller keeps them.
type WriteGrantLookup struct {
	service *Service
	caller  *Caller
	// isUpstreamOld is set once an upstream of 40c47cac has refused the question.
	isUpstreamOld bool
}

// NewWriteGrantLookup sends nothing.
func (s *Service) NewWriteGrantLookup(caller *Caller) WriteGrantLookup {
	return WriteGrantLookup{service: s, caller: caller}
}

// AllowsPrefix reports whether the caller is known to have the right to write every key under prefix.
func (l *WriteGrantLookup) AllowsPrefix(ctx context.Context, prefix []byte) (bool, error) {
	caller := l.caller
	if caller.getGrants().write.AllowsKey(prefix) {
		return true, nil
	} else if l.isUpstreamOld || caller.CheckWriteKey(prefix) != nil {
		return false, nil
	}
	if caller.upstreamWriteGrant.Load() == nil {
		page, err := l.service.readKeysAtUpstream(ctx, fleetCall{Method: fleetReadKeys, Token: caller.secret})
		if l.isUpstreamOld = errcode.Of(err) == errcode.NotStored; l.isUpstreamOld {
			return false, nil
		} else if err != nil {
			return false, err
		}
		caller.upstreamWriteGrant.Store(&page.WriteGrant)
	}
	return caller.upstreamWriteGrant.Load().AllowsKey(prefix), nil
}
