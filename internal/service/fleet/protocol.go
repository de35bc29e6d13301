package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	formatVersion = 1
	// addressLifetime is how long a resolved host name is reused.
	addressLifetime = time.Minute
)

type method byte

// A response is the responder's name, then what the method returns.
const (
	// methodStatus waits up to maxHold for index. It returns the nanoseconds that
	// it waited, and the compressed JSON of an apitypes.Status.
	methodStatus method = iota
	// methodDigest returns the key count and the digest of the state at index.
	methodDigest
	// methodScan returns whether more items follow, and up to limit items of keys at index.
	methodScan
)

type request struct {
	method       method
	index, limit uint64
	keys         kv.Range
}

func encodeRequest(r request) []byte {
	buffer := wire.AppendUvarints([]byte{formatVersion, byte(r.method)}, r.index, r.limit)
	return wire.AppendBytes(wire.AppendBytes(buffer, r.keys.Start), r.keys.End)
}

func decodeRequest(encoded []byte) (request, error) {
	reader := wire.NewReader(encoded)
	if version := reader.Byte(); version != formatVersion {
		reader.Failf("format version %d, expected %d", version, formatVersion)
	}
	decoded := request{
		method: method(reader.Enum(byte(methodScan))), index: reader.Uvarint(), limit: reader.Uvarint(),
		keys: kv.Range{Start: reader.Bytes(), End: reader.Bytes()},
	}
	return decoded, reader.Finish()
}

// callSite returns a reader of what the method of r returned at target.
func (f *Fleet) callSite(ctx context.Context, target *site, r request) (*wire.Reader, error) {
	start := time.Now()
	response, err := f.sendRequest(ctx, target, r)
	if isRetryable(err, time.Since(start)) && ctx.Err() == nil {
		response, err = f.sendRequest(ctx, target, r)
	}
	if err != nil {
		target.resolved.Store(nil) // The site may have moved.
		return nil, err
	}
	// Otherwise one node could answer for every site that has its address.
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
	// enrolled address has its turn, since the session may be that of a stopped process.
	address, usesSession := f.config.Endpoint.FindSessionAddress(target.name)
	// A voter's newest session may be with its consensus port.
	usesSession = usesSession && target.role == peer.Replica && !target.hasSessionFailed.Load()
	defer func() { target.hasSessionFailed.Store(usesSession && err != nil && !errors.Is(err, context.Canceled)) }()
	if !usesSession {
		if address, err = target.resolveAddress(ctx); err != nil {
			return nil, err
		}
	}
	if r.method == methodScan {
		return f.config.Endpoint.CallBulk(ctx, address, transport.ChannelFleet, encodeRequest(r))
	}
	return f.config.Endpoint.Call(ctx, address, transport.ChannelFleet, encodeRequest(r))
}

type resolvedAddress struct {
	address    netip.AddrPort
	resolvedAt time.Time
}

func (s *site) resolveAddress(ctx context.Context) (netip.AddrPort, error) {
	if cached := s.resolved.Load(); cached != nil && time.Since(cached.resolvedAt) < addressLifetime {
		return cached.address, nil
	}
	address, err := peer.Resolve(ctx, s.address)
	if err == nil {
		s.resolved.Store(&resolvedAddress{address, time.Now()})
	}
	return address, err
}

func (f *Fleet) handleCall(ctx context.Context, _ transport.Identity, encoded []byte) ([]byte, error) {
	decoded, err := decodeRequest(encoded)
	if err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "decode fleet request: %v", err)
	}
	f.mutex.Lock()
	isOpen := f.addTaskLocked()
	f.mutex.Unlock()
	if !isOpen {
		return nil, errClosed
	}
	defer f.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.lifetime, cancel)()

	response := wire.AppendBytes(nil, f.config.Name)
	switch decoded.method {
	case methodStatus:
		return f.appendStatus(ctx, response, decoded.index), nil
	case methodDigest:
		return f.past.appendDigest(ctx, response, decoded.index)
	default:
		return f.past.appendPage(ctx, response, decoded)
	}
}

var errClosed = errcode.New(errcode.NotReady, "the node is shutting down")

func (f *Fleet) appendStatus(ctx context.Context, response []byte, index uint64) []byte {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, maxHold)
	defer cancel()
	_ = f.config.Store.WaitIndex(ctx, index) // The report shows whether index was reached.
	return appendReport(response, time.Since(start), f.config.Status())
}

// describeFailure returns the reason that an operator sees for a failed call.
func describeFailure(err error) string {
	if err == nil || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return "no response"
	}
	return errcode.From(err).Message
}
