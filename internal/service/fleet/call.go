package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// addressLifetime is how long a resolved host name is reused.
const addressLifetime = time.Minute

// errOwnAddress is for a site behind another NAT with this node's private address. Only its relays can reach it.
var errOwnAddress = errors.New("no response")

// callDirectly is callSite without relays.
func (f *Fleet) callDirectly(ctx context.Context, target *site, r request) (*wire.Reader, error) {
	start := time.Now()
	response, err := f.sendRequest(ctx, target, r)
	if isRetryable(err, time.Since(start)) && ctx.Err() == nil {
		response, err = f.sendRequest(ctx, target, r)
	}
	if err != nil {
		target.needsLookup.Store(true) // The site may have moved.
		return nil, err
	}
	return openResponse(target, response)
}

// openResponse checks the name that the responder gives. A relayed call has no session with the responder.
func openResponse(target *site, response []byte) (*wire.Reader, error) {
	reader := wire.NewReader(response)
	if name := reader.Text(); name != target.name {
		return nil, fmt.Errorf("the node at %s is called %.128q", target.address, name)
	}
	return reader, nil
}

// isRetryable reports whether a call that failed after duration may have met a
// site that has just returned.
func isRetryable(err error, duration time.Duration) bool {
	// minProbeDuration spans two retransmissions. A request that failed sooner
	// may have been queued behind older traffic, and shared its timeout.
	const minProbeDuration = 2 * time.Second
	if errors.Is(err, transport.ErrNotSent) {
		return errors.Is(err, transport.ErrUnreachable) && duration < minProbeDuration
	}
	// The first call after a site restarts fails, because its session is gone.
	return errcode.Of(err) == errcode.Internal
}

func (f *Fleet) sendRequest(ctx context.Context, target *site, r request) (response []byte, err error) {
	if target.name == f.config.Name {
		return f.handleCall(ctx, transport.Identity{}, encodeRequest(r))
	}
	// A session reaches a site behind NAT, or one that has moved. After a failure the
	// enrolled address is tried next, since the session may be that of a stopped process.
	address, usesSession := f.config.Endpoint.FindSessionAddress(target.name)
	// A voter's newest session may be with its consensus port.
	usesSession = usesSession && target.role == peer.Replica && !target.hasSessionFailed.Load()
	defer func() { target.hasSessionFailed.Store(usesSession && err != nil && !errors.Is(err, context.Canceled)) }()
	if !usesSession {
		if address, err = f.resolveAddress(ctx, target); err != nil {
			return nil, err
		}
		if address == f.config.Endpoint.LocalAddress() {
			return nil, errOwnAddress
		}
	}
	return f.callAddress(ctx, target.name, address, r)
}

// callAddress accepts any responder if name is empty.
func (f *Fleet) callAddress(ctx context.Context, name string, address netip.AddrPort, r request) ([]byte, error) {
	return f.config.Endpoint.CallNode(ctx, name, address, transport.ChannelFleet, encodeRequest(r),
		r.method == methodScan)
}

// resolveAddress returns the enrolled address of target.
func (f *Fleet) resolveAddress(ctx context.Context, target *site) (netip.AddrPort, error) {
	maxAge := addressLifetime
	if target.needsLookup.Swap(false) {
		maxAge = 0
	}
	return f.config.ResolveAddress(ctx, target.address, maxAge)
}
