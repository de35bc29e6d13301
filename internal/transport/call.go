package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport/reliable"
)

const (
	// maxHandlerSize bounds the memory of running handlers: handlerOverhead for
	// each goroutine, plus its request unless the receive budget covers that. One
	// peer may use half of it.
	maxHandlerSize  = 256 << 20
	handlerOverhead = 4 << 10
	// maxErrorTextSize keeps a handler's error a small message.
	maxErrorTextSize = 16 << 10
)

// CallHandler answers a request, which it owns. It must not modify the response
// afterwards. ctx ends when the caller cancels or becomes unreachable, and
// otherwise on return or, for CallBulk, once the response has arrived. The
// caller receives the text of an error, and the code of an *errcode.Error.
type CallHandler = func(ctx context.Context, from Identity, request []byte) ([]byte, error)

// HandleCalls sets the handler of channel; nil removes it. It runs at most once
// per call, on its own goroutine.
func (e *Endpoint) HandleCalls(channel Channel, handler CallHandler) {
	e.callHandlers[channel].Store(&handler)
}

// Call sends request, which the caller must not modify afterwards, and waits for
// the response, for the end of ctx, or until the peer is unreachable. Calls are
// unordered. The error wraps ErrNotSent if the handler certainly never runs.
func (e *Endpoint) Call(ctx context.Context, to netip.AddrPort, channel Channel, request []byte) ([]byte, error) {
	return e.performCall(ctx, nil, to, reliable.Header{Kind: reliable.KindRequest, Channel: uint8(channel)}, request)
}

// CallChecked is Call that fails with the error of checkResponder, which sees who has sent the result.
func (e *Endpoint) CallChecked(
	ctx context.Context, checkResponder func(Identity) error, to netip.AddrPort, channel Channel, request []byte,
) ([]byte, error) {
	header := reliable.Header{Kind: reliable.KindRequest, Channel: uint8(channel)}
	return e.performCall(ctx, checkResponder, to, header, request)
}

// CallNode is Call, or CallBulk if isBulk, that accepts a result only from the certificate of the node called name.
func (e *Endpoint) CallNode(
	ctx context.Context, name string, to netip.AddrPort, channel Channel, request []byte, isBulk bool,
) ([]byte, error) {
	header := reliable.Header{Kind: reliable.KindRequest, Channel: uint8(channel)}
	if isBulk {
		header.Kind = reliable.KindBulkRequest
	}
	return e.performCall(ctx, func(responder Identity) error {
		if name != "" && responder.Name != name {
			return fmt.Errorf("the node at %v is called %.128q", to, responder.Name)
		}
		return nil
	}, to, header, request)
}

// SetBulkRateLimit limits this endpoint's bulk responses, to all peers together, in the unit of
// Stats.BulkBytesSent. Zero removes the limit, and less than 64 KB/s counts as that.
func (e *Endpoint) SetBulkRateLimit(bytesPerSecond float64) { e.uplink.SetRateLimit(bytesPerSecond) }

// SetPeerBulkRateLimit limits the bulk responses to one peer that has a session, in the same unit.
// Zero removes the limit, and less than 16 KB/s counts as that.
func (e *Endpoint) SetPeerBulkRateLimit(to netip.AddrPort, bytesPerSecond float64) {
	const minBytesPerSecond = 16e3
	if bytesPerSecond != 0 {
		bytesPerSecond = max(bytesPerSecond, minBytesPerSecond)
	}
	if l := e.findLink(to); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.path.MaxBackgroundRate = bytesPerSecond
	}
}

// SetPeerMinBulkRate sets the rate below which the bulk responses to one peer that has a session do not yield
// to congestion, in the same unit. Both limits override it. The caller must bound a rate that the peer has chosen.
func (e *Endpoint) SetPeerMinBulkRate(to netip.AddrPort, bytesPerSecond float64) {
	if l := e.findLink(to); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.path.MinBackgroundRate = bytesPerSecond
	}
}

// ProposePeerBulkRate sets the rate at which the bulk responses to one peer that has a session start after a pause,
// in the same unit. They still yield to congestion. The caller must bound a rate that the peer has chosen.
func (e *Endpoint) ProposePeerBulkRate(to netip.AddrPort, bytesPerSecond float64) {
	if l := e.findLink(to); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.getExchangeLocked().conn.ProposeBackgroundRate(bytesPerSecond, e.now())
	}
}

// CallBulk is Call with a response that uses only spare bandwidth.
func (e *Endpoint) CallBulk(ctx context.Context, to netip.AddrPort, channel Channel, request []byte) ([]byte, error) {
	header := reliable.Header{Kind: reliable.KindBulkRequest, Channel: uint8(channel)}
	return e.performCall(ctx, nil, to, header, request)
}

// isDelayTolerant reports whether a call may wait for a retransmission. A catch-up has dozens of small calls
// in flight and awaits no single one, and full parity would send each five times.
func isDelayTolerant(request reliable.Header) bool { return Channel(request.Channel) == ChannelCatchup }

func getMaxCallSize(channel Channel) int {
	if channel == ChannelForward {
		return MaxForwardSize
	}
	return MaxMessageSize
}

type pendingCall struct {
	exchange *exchange
	request  reliable.Outgoing
	// done receives one result, from whoever removes the call from exchange.calls.
	done chan callResult
}

var errNotVoter = errors.New("the peer at this address is not a voter")

// requiresVoter reports whether the request may hold a client's token, or the
// response is trusted without a signature. An address does not prove a role.
func (c *pendingCall) requiresVoter() bool {
	channel := Channel(c.request.Channel)
	return channel == ChannelForward || channel == ChannelCheckpoint
}

type callResult struct {
	message   reliable.Incoming
	responder Identity
	err       error
}

// classifyError adds ErrNotSent to cause if it applies. The request must have
// been withdrawn.
func (c *pendingCall) classifyError(cause error) error {
	if c.request.IsSent() {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrNotSent, cause)
}

// performCall accepts any responder if checkResponder is nil.
func (e *Endpoint) performCall(
	ctx context.Context, checkResponder func(Identity) error, to netip.AddrPort, header reliable.Header, request []byte,
) ([]byte, error) {
	call := &pendingCall{
		request: reliable.Outgoing{Header: header, Payload: request, IsDelayTolerant: isDelayTolerant(header)},
		done:    make(chan callResult, 1),
	}
	var result callResult
	if err := e.startCall(ctx, to, call); err != nil {
		result.err = call.classifyError(err)
	} else {
		select {
		case result = <-call.done:
		case <-ctx.Done():
			call.cancelRequest(ctx.Err())
			result = <-call.done
		}
	}
	defer result.message.Reservation.Release()
	var responderErr error
	if result.err == nil && checkResponder != nil {
		responderErr = checkResponder(result.responder)
	}
	switch payload := result.message.TakePayload(); {
	case result.err != nil:
		return nil, fmt.Errorf("call %v: %w", to, result.err)
	case responderErr != nil:
		return nil, responderErr
	case result.message.Kind == reliable.KindRejection:
		return nil, fmt.Errorf("call %v: %w: %s", to, ErrNotSent, payload)
	case result.message.Kind == reliable.KindError:
		return nil, fmt.Errorf("call %v: %w", to, decodeHandlerError(payload))
	default:
		return payload, nil
	}
}

func (e *Endpoint) startCall(ctx context.Context, to netip.AddrPort, call *pendingCall) error {
	if err := errors.Join(ctx.Err(),
		checkPayloadSize(call.request.Payload, getMaxCallSize(Channel(call.request.Channel)))); err != nil {
		return err
	}
	l, err := e.lockLink(to)
	if err != nil {
		return err
	}
	defer l.mutex.Unlock()
	if call.requiresVoter() && len(l.sessions) > 0 && l.sessions[0].Peer.Role != peer.Voter {
		return errNotVoter
	}
	x := l.getExchangeLocked()
	x.lastCallID++
	call.exchange, call.request.ID = x, x.lastCallID
	if err := x.conn.Send(&call.request); err != nil {
		return err
	}
	x.calls[call.request.ID] = call
	l.scheduleFlushLocked()
	return nil
}

func (c *pendingCall) cancelRequest(cause error) {
	x := c.exchange
	x.link.mutex.Lock()
	defer x.link.mutex.Unlock()
	if x.calls[c.request.ID] != nil {
		delete(x.calls, c.request.ID)
		x.conn.Cancel(&c.request)
		c.done <- callResult{err: c.classifyError(cause)}
		x.link.scheduleFlushLocked()
	}
}

func (x *exchange) receiveResult(message reliable.Incoming) {
	call := x.calls[message.ID]
	if call == nil {
		message.Reservation.Release()
		return
	}
	delete(x.calls, message.ID)
	call.done <- callResult{message: message, responder: *x.sender}
}

func getHandlerCharge(request *reliable.Incoming) int {
	if request.Reservation != nil {
		return handlerOverhead
	}
	return handlerOverhead + request.Size
}

func (x *exchange) receiveRequest(request reliable.Incoming) {
	e, from, charge := x.link.endpoint, x.sender, getHandlerCharge(&request)
	if request.IsDiscarded {
		x.conn.SendControl(reliable.Header{Kind: reliable.KindError, ID: request.ID},
			encodeHandlerError(errcode.New(errcode.TooLarge, "the request has %d bytes, over the memory budget of "+
				"%d bytes at a voter", request.Size, e.config.MaxRequestSize)))
		return
	}
	handler := e.callHandlers[request.Channel].Load()
	var rejection string
	switch {
	case handler == nil || *handler == nil:
		rejection = fmt.Sprintf("the peer has no handler for channel %d", request.Channel)
	case x.handlerSize+charge > maxHandlerSize/2 || e.handlerSize.Load()+int64(charge) > maxHandlerSize:
		rejection = "the peer has too many calls in progress"
	case x.handlers[request.ID] != nil:
		rejection = fmt.Sprintf("call ID %d is in use", request.ID)
	}
	if rejection != "" {
		request.Reservation.Release()
		x.conn.SendControl(reliable.Header{Kind: reliable.KindRejection, ID: request.ID}, []byte(rejection))
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	x.handlers[request.ID] = cancel
	x.addHandlerSize(charge)
	e.goroutines.Go(func() {
		response, err := (*handler)(ctx, *from, request.TakePayload())
		x.finishRequest(ctx, &request, response, err)
	})
}

func (x *exchange) addHandlerSize(delta int) {
	x.handlerSize += delta
	x.link.endpoint.handlerSize.Add(int64(delta))
}

func (x *exchange) finishRequest(ctx context.Context, request *reliable.Incoming, response []byte, err error) {
	request.Reservation.Release()
	x.link.mutex.Lock()
	defer x.link.mutex.Unlock()
	defer x.link.scheduleFlushLocked()
	x.addHandlerSize(-getHandlerCharge(request))
	if ctx.Err() != nil {
		// The caller cancelled, or the exchange was reset.
		x.removeHandler(request.ID)
		return
	}
	if err == nil {
		err = x.sendResponse(request.Header, response)
	}
	if err != nil {
		x.conn.SendControl(reliable.Header{Kind: reliable.KindError, ID: request.ID}, encodeHandlerError(err))
	}
	if err != nil || request.Kind != reliable.KindBulkRequest {
		x.removeHandler(request.ID)
	}
}

func (x *exchange) sendResponse(request reliable.Header, payload []byte) error {
	if err := checkPayloadSize(payload, getMaxCallSize(Channel(request.Channel))); err != nil {
		return err
	}
	response := &reliable.Outgoing{
		IsDelayTolerant: isDelayTolerant(request),
		Header:          request, Payload: payload, IsBackground: request.Kind == reliable.KindBulkRequest,
	}
	response.Kind = reliable.KindResponse
	if response.IsBackground {
		response.OnDone = func() { x.removeHandler(request.ID) }
	}
	return x.conn.Send(response)
}

func (x *exchange) removeHandler(id uint64) {
	x.handlers[id]()
	delete(x.handlers, id)
}

func encodeHandlerError(err error) []byte {
	code, text := "", err.Error()
	if coded, ok := errors.AsType[*errcode.Error](err); ok {
		code, text = string(coded.Code), coded.Message
	}
	return append(wire.AppendBytes(nil, code), text[:min(len(text), maxErrorTextSize)]...)
}

func decodeHandlerError(payload []byte) error {
	reader := wire.NewReader(payload)
	code, text := reader.Text(), string(reader.Rest())
	if code == "" {
		return errors.New(text)
	}
	return &errcode.Error{Code: errcode.Code(code), Message: text}
}
