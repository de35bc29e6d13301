package follower

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/tlstransport"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// resolveInterval bounds how long a new address of a name goes unused. A failed lookup is repeated sooner.
	resolveInterval, resolveRetryInterval = 5 * time.Second, 500 * time.Millisecond
	resolveTimeout                        = 5 * time.Second
	// maxAddressCount bounds the polls that one name causes. Each follower takes its own random sample.
	maxAddressCount = 8
	// maxIdleConnections serves that many concurrent writes without a new handshake.
	maxIdleConnections = 64
	// idleConnectionTimeout is below that of the listener and of common load balancers.
	idleConnectionTimeout = 50 * time.Second
	maxErrorSize          = 4 << 10
)

// ErrNotAttempted is wrapped by the error of a call that the upstream has not received, or has refused unread.
var ErrNotAttempted = errors.New("the upstream has not taken the request")

var errIsolated = errors.New("the isolation file exists")

// endpoint is one address of an upstream, with its connections.
type endpoint struct {
	Candidate
	base *url.URL
	// address is valid if it replaces the host of base.
	address   netip.Addr
	transport *tlstransport.Transport
	// lossBoundUntil is when selectSubflowMode forgets that a stream from this address has met loss.
	lossBoundUntil atomic.Int64
	subflows       subflowLimiter
}

// newEndpoint connects to address, if it is valid, in place of the host of base. TLS still verifies that host.
func (r *Runner) newEndpoint(rank int, base *url.URL, address netip.Addr) *endpoint {
	candidate := Candidate{ID: formatID(base, address), Rank: rank}
	template := &http.Transport{
		Proxy: r.config.Proxy, TLSClientConfig: r.config.TLS, TLSHandshakeTimeout: firstPollTimeout,
		MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleConnectionTimeout, DisableCompression: true,
		DialContext: dialUpstream,
	}
	if address.IsValid() {
		template.DialContext = func(ctx context.Context, network, hostPort string) (net.Conn, error) {
			_, port, _ := net.SplitHostPort(hostPort) // The transport always passes a port.
			return dialUpstream(ctx, network, net.JoinHostPort(address.String(), port))
		}
	}
	transport := tlstransport.New(template, r.config.GetTLS)
	return &endpoint{Candidate: candidate, base: base, address: address, transport: transport}
}

// dialUpstream returns a connection that discards its unsent data when it is closed, or the process dies.
//
// Otherwise the kernel keeps retransmitting a poll after that. If the follower is killed and restarted during a
// partition, the upstream gets the dead process's poll when the partition ends. It then takes the two processes
// for two servers with one name, and every wait fails until the dead one has expired.
func dialUpstream(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: firstPollTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		_ = socket.SetLinger(0) // It fails only for a closed connection.
	}
	return &batchingConnection{Conn: connection}, nil
}

func formatID(base *url.URL, address netip.Addr) string {
	if address.IsValid() {
		return fmt.Sprintf("%s%s (%s)", base.Host, base.Path, address)
	}
	return base.Host + base.Path
}

// trackAddresses keeps the endpoints of Config.Upstreams[rank] equal to the addresses of its name, until ctx ends.
// While the name does not resolve, its last addresses stay.
func (r *Runner) trackAddresses(ctx context.Context, rank int) {
	base := r.config.Upstreams[rank]
	_, parseErr := netip.ParseAddr(base.Hostname())
	proxy, _ := r.config.Proxy(&http.Request{URL: base}) // Each request reports an invalid proxy.
	if parseErr == nil || proxy != nil {                 // Behind a proxy, the name need not resolve here.
		r.setAddresses(rank, []netip.Addr{{}}, nil)
		return
	}
	var used []netip.Addr
	for interval := time.Duration(0); syncutil.Sleep(ctx, interval); {
		lookupContext, cancel := context.WithTimeout(ctx, resolveTimeout)
		resolved, err := r.config.Resolve(lookupContext, base.Hostname())
		cancel()
		if interval = resolveRetryInterval; err == nil {
			used, interval = selectAddresses(used, resolved), resolveInterval
		}
		r.setAddresses(rank, used, err)
	}
}

// selectAddresses keeps those of used that still resolve, and adds others in random order, which spreads
// the followers of a site over its replicas.
func selectAddresses(used, resolved []netip.Addr) (selected []netip.Addr) {
	rand.Shuffle(len(resolved), func(i, j int) { resolved[i], resolved[j] = resolved[j], resolved[i] })
	for i := range resolved {
		resolved[i] = resolved[i].Unmap()
	}
	for _, address := range slices.Concat(used, resolved) {
		if slices.Contains(resolved, address) && !slices.Contains(selected, address) {
			selected = append(selected, address)
		}
	}
	return selected[:min(len(selected), maxAddressCount)]
}

// sendRequest returns the body of a successful response, which the caller closes. The upstream stops
// working on the request after timeout, if that is positive.
func (r *Runner) sendRequest(
	ctx context.Context, to *endpoint, method string, body []byte, timeout time.Duration,
) (io.ReadCloser, error) {
	target := to.base.String() + PathPrefix + method
	if timeout > 0 {
		target += fmt.Sprintf("?%s=%d", TimeoutParameter, max(timeout.Milliseconds(), 1))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
	if err == nil {
		err = r.addCallers(request)
	}
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.config.GetToken())
	if mode, found := ctx.Value(subflowModeKey{}).(string); found {
		request.Header.Set(SubflowsHeader, mode)
	}
	if method == MethodPoll || method == MethodOffer {
		r.addHead(request)
	}
	response, err := r.exchangeHTTP(to, request)
	if err != nil {
		return nil, err
	} else if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	r.checkLostHead(response)
	err = decodeRefusal(response)
	isOverloaded := response.StatusCode == http.StatusTooManyRequests ||
		response.StatusCode == http.StatusServiceUnavailable
	if _, isFromNode := errors.AsType[*errcode.Error](err); isOverloaded && !isFromNode {
		to.subflows.reduceLimit(r.clock.ReadTime())
	}
	return nil, err
}

// exchangeHTTP wraps ErrNotAttempted if request has reached no connection. No other error has a code, nor has one
// from the body of the response; see removeErrorCode.
func (r *Runner) exchangeHTTP(to *endpoint, request *http.Request) (*http.Response, error) {
	if r.isIsolated.Load() {
		return nil, fmt.Errorf("%w: %w", ErrNotAttempted, errIsolated)
	}
	var connection atomic.Pointer[net.Conn]
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection.Store(&info.Conn) }}
	response, err := to.transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil && connection.Load() == nil {
		return nil, fmt.Errorf("%w: %w", ErrNotAttempted, err)
	} else if err != nil {
		return nil, removeErrorCode(err)
	}
	response.Body = uncodedBody{response.Body, findBatchingConnection(*connection.Load())}
	return response, nil
}

// removeErrorCode returns an error of the transport without the code that it may wrap.
//
// Callers take an error with a code for the upstream's verdict on their request. But the transport returns the cause
// of a canceled context, which has a code if this node hands over or the client's token ends. The upstream may
// already have passed a write on by then, and its client would be told that a committed write was not applied.
func removeErrorCode(err error) error {
	if _, hasCode := errors.AsType[*errcode.Error](err); hasCode {
		return errors.New(err.Error())
	}
	return err
}

// uncodedBody applies removeErrorCode to the errors of a response's body.
type uncodedBody struct {
	io.ReadCloser
	connection *batchingConnection
}

func (b uncodedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	return count, removeErrorCode(err)
}

// decodeRefusal tells a node's refusal from the status of a load balancer, which may have passed the request on.
func decodeRefusal(response *http.Response) error {
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)) // The status alone is an error too.
	var decoded struct {
		Error errcode.Error `json:"error"`
	}
	if json.Unmarshal(content, &decoded) != nil || decoded.Error.Code == "" {
		return fmt.Errorf("HTTP status %s: %.200q", response.Status, bytes.TrimSpace(content))
	}
	if decoded.Error.Code == errcode.NotFound {
		decoded.Error.Message += "; the upstream may run a release without followers"
	}
	return fmt.Errorf("%w: %w", ErrNotAttempted, &decoded.Error)
}

// exchangeFrame returns the payload of a response that is one frame of the expected kind.
func (r *Runner) exchangeFrame(
	ctx context.Context, to *endpoint, method string, body []byte, timeout time.Duration, expected FrameKind,
) ([]byte, error) {
	response, err := r.sendRequest(ctx, to, method, body, timeout)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	frame, err := ReadFrame(response)
	_, _ = io.CopyN(io.Discard, response, maxErrorSize) // Only a connection that was read to its end is used again.
	if err != nil || frame.Kind != expected {
		return nil, cmp.Or(err, fmt.Errorf("the response is a frame of kind %d, expected %d", frame.Kind, expected))
	}
	return frame.Payload, nil
}
