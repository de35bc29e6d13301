package node_test

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// The voter was added during the site's absence, so neither the site's roster nor its membership names it.
func TestCatchUpPollsAnUnknownVoterWithASession(t *testing.T) {
	c := startVotersAndSites(t, 1, 1)
	leader := c.commitOp(blocktest.Put("key", "value"))
	authority, err := auth.LoadAuthority(c.directory)
	testutil.RequireNoError(t, err)
	credentials, err := authority.Issue("added", peer.Voter)
	testutil.RequireNoError(t, err)
	endpoint, err := transport.Listen(transport.Config{
		Address: "127.0.0.1:0", Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { endpoint.Close() })
	var isPolled atomic.Bool
	endpoint.HandleCalls(transport.ChannelCatchup, func(context.Context, transport.Identity, []byte) ([]byte, error) {
		isPolled.Store(true)
		return nil, errors.New("no offer")
	})
	previous := block.Position{History: block.Origin.History, Sequence: 1 << 20, Index: 1 << 20}
	later := block.Seal(previous, leader.GetTerm(), 0, &block.Body{}, leader.GetSigner())
	testutil.RequireNoError(t, c.nodes[1].DeliverBlock(later))
	testutil.WaitUntil(t, "the added voter is polled", func() bool {
		// The call only opens the session.
		_, _ = endpoint.Call(t.Context(), netip.MustParseAddrPort(c.configs[1].Address), transport.ChannelClock, nil)
		return isPolled.Load()
	})
}
