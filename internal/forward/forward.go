// Package forward carries writes, read barriers and membership changes from any
// node to the leader, and retries them across leader changes.
package forward

import (
	"context"
	"errors"
	"net/netip"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/txn"
)

// Leader is the operations that only the leader performs. Each returns an error
// with errcode.NoQuorum if it had no effect because the node does not lead.
type Leader interface {
	Write(ctx context.Context, request *txn.Request) (txn.Result, error)
	// ReadPosition returns a position that includes every acknowledged write.
	ReadPosition(ctx context.Context) (block.Position, error)
	ChangeMembers(ctx context.Context, change apitypes.MemberChange) ([]apitypes.Member, error)
}

// Route is where a node believes the leader to be. The zero Route is unknown.
type Route struct {
	IsLocal bool
	// Address is the leader's consensus address, unless IsLocal.
	Address netip.AddrPort
}

// errNoResponse reports that a request may have reached the leader.
var errNoResponse = errors.New("no response from the leader")
