// Package forward carries writes, read barriers and membership changes from any
// node to the leader, and retries them across leader changes.
//
// A Router sends each request along the node's Route. When a request fails or is
// slow, one pathFinder per Router probes for a path that works: the leader itself,
// or a voter that relays to it, which a site without a route to any voter calls
// through a tunnel of the transport. Waiting requests sleep until it has found
// one, so the cost of an outage does not grow with their number.
//
// Invariants: a refusal means that no attempt was or will be applied; a write is
// repeated only with a request ID; and a request is relayed by at most one voter.
package forward

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Leader is the operations that only the leader performs. Each returns an error
// with errcode.NoQuorum if it had no effect because the node does not lead.
type Leader interface {
	Write(ctx context.Context, request *txn.Request) (txn.Result, error)
	// ReadPosition returns a position that includes every acknowledged write.
	ReadPosition(ctx context.Context) (block.Position, error)
	// FindPosition returns the position of the committed block with sequence, or zero if the leader's log lacks it.
	FindPosition(ctx context.Context, sequence uint64) (block.Position, error)
	// FetchTime returns the cluster's wall time, after a poll of the voters' clocks.
	FetchTime(ctx context.Context) (time.Time, error)
	// IssueDeadline returns the deadline for an attempt of an administrative change that starts now.
	IssueDeadline(ctx context.Context) (requestid.Deadline, error)
	// QueryLeases returns one answer for each query. A failed call may have renewed leases.
	QueryLeases(ctx context.Context, queries []txn.LeaseQuery) ([]txn.LeaseAnswer, error)
	ChangeMembers(ctx context.Context, change peer.MemberChange) ([]peer.Member, error)
}

// LocalLeader is the Leader in a voter's own process.
type LocalLeader interface {
	Leader
	// IsLeading reports whether Write accepts requests now.
	IsLeading() bool
	// CountWrite records that the node called origin, or "" for this one, submits a write.
	CountWrite(origin string)
}

// Route is where a node believes the leader to be. The zero Route is unknown.
type Route struct {
	IsLocal bool
	// Address is the leader's consensus address, unless IsLocal.
	Address netip.AddrPort
	// Upstream replaces Address on a follower. It names the node that passes requests on to the leader.
	Upstream string
}

// errNoResponse reports that a request may have reached the leader.
var errNoResponse = errors.New("no response from the leader")
