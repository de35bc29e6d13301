package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/net/http/httpguts"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// defaultProbeTimeout allows a TLS handshake across the world with a lost packet.
	defaultProbeTimeout = 2 * time.Second
	// The attempt timeout is the backstop for a dead connection to a healthy node.
	// It exceeds the server's own timeouts, grows with the request's size, and restarts while bytes move.
	baseAttemptTimeout = 30 * time.Second
	minBytesPerSecond  = 256 << 10
	maxErrorBodySize   = 1 << 20
)

var (
	errEndpointHung   = errors.New("no response to the request or to a health check")
	errAttemptTimeout = errors.New("no complete response within the attempt timeout")
)

// sendAttempt sends request to the endpoint at position. Every error it returns has a Code.
func (c *Client) sendAttempt(callContext context.Context, position int, request *call) error {
	if request.kind == kindFleet {
		if err := c.checkEndpointFreshness(callContext, position); err != nil {
			return err
		}
	}
	endpoint := c.endpoints[position]
	ctx, cancel := context.WithCancelCause(callContext)
	defer cancel(nil)
	timeout := baseAttemptTimeout + request.serverTimeout +
		time.Duration(len(request.body)/minBytesPerSecond)*time.Second
	monitorContext, stopMonitor := context.WithCancel(ctx)
	defer stopMonitor()
	var progress transferProgress
	defer time.AfterFunc(c.probeTimeout, func() {
		c.monitorAttempt(monitorContext, endpoint, timeout, &progress, cancel)
	}).Stop()

	var unansweredCount atomic.Int32
	trace := c.traceAttempt(ctx, request, &unansweredCount, &progress, cancel)
	// A node checks the history of one index. The caller's comes first, because a later write would hide its loss.
	highestIndex := c.HighestIndex()
	var minIndex uint64
	if request.kind == kindRead {
		minIndex = cmp.Or(request.minIndex, highestIndex)
	}
	if minIndex > 0 {
		withNumber("min_index", minIndex)(request)
	}
	c.chooseSite(request, position)
	httpRequest, err := c.buildRequest(httptrace.WithClientTrace(ctx, trace), endpoint, request)
	if err != nil {
		return errcode.New(InvalidRequest, "%v", err)
	}
	if len(request.body) > minBytesPerSecond { // The transport sends only an unwrapped body with its header.
		httpRequest.Body = monitoredBody{httpRequest.Body, &progress.bodySize}
	}
	response, err := c.transport.RoundTrip(httpRequest)
	if err == nil {
		defer response.Body.Close()
		response.Body = monitoredBody{response.Body, &progress.bodySize}
		if err = c.checkCluster(request, response); err == nil {
			c.learnSite(request, position, response) // A stale endpoint still knows its site.
			err = c.checkResponseFreshness(ctx, position, request, response)
		}
	}
	if err == nil && request.kind == kindRead && 0 < request.minIndex && request.minIndex < highestIndex &&
		isAnswerFromState(response) && parseIndex(response.Header) < highestIndex {
		cancel(nil)
		request.minIndex = highestIndex
		return c.sendAttempt(callContext, position, request)
	}
	if err == nil {
		if request.isStream && response.StatusCode == http.StatusOK {
			stopMonitor()
		}
		request.position = position
		c.observeResponse(request, response, minIndex)
		if request.kind == kindRead && isAnswerFromState(response) {
			if err := c.checkGaps(ctx, position, parseIndex(response.Header)); err != nil {
				return err
			}
		}
		if err = receiveResponse(request, response); err == nil {
			return nil
		}
	}
	if refusal, isCoded := errors.AsType[*Error](err); !isCoded {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		err = errcode.New(Unreachable, "%s: %v", endpoint, err)
	} else if refusal.Code != OutcomeUnknown && refusal.Code != Internal {
		unansweredCount.Add(-1)
	}
	if request.kind == kindWrite && request.unknownCause == nil && unansweredCount.Load() > 0 {
		request.unknownCause = err
	}
	return err
}

// isAnswerFromState reports whether response depends on the state at its index. Other errors only
// report how far the node is.
func isAnswerFromState(response *http.Response) bool {
	return response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotFound ||
		response.StatusCode == http.StatusUnprocessableEntity || isDenial(response)
}

// isDenial reports whether response is the 403 of /v1/authorize, which is a result and not an error.
func isDenial(response *http.Response) bool {
	return response.StatusCode == http.StatusForbidden &&
		response.Header.Get(apitypes.HeaderDecision) == apitypes.DecisionDeny
}

// observeResponse raises HighestIndex to the index of response. A conflict is a false condition,
// or an index that a restore has lost, which is below every index of the new history. The node has checked minIndex.
func (c *Client) observeResponse(request *call, response *http.Response, minIndex uint64) {
	index := parseIndex(response.Header)
	request.hasConflictIndex = response.StatusCode == http.StatusConflict && index != 0 && !request.isStream
	if request.hasConflictIndex || isAnswerFromState(response) && request.path != statusPath {
		c.observeClusterIndex(response.Header, index, minIndex)
	}
}

func (c *Client) buildRequest(ctx context.Context, endpoint string, request *call) (*http.Request, error) {
	// Request IDs are scoped to a token's name, so another token could apply a write again.
	if request.unknownCause == nil {
		request.clientToken = c.getToken()
	}
	token := strings.TrimSpace(cmp.Or(request.token, request.clientToken))
	if !httpguts.ValidHeaderFieldValue(token) || !httpguts.ValidHeaderFieldValue(request.requestID) {
		return nil, errors.New("the token or the request ID contains a control character")
	}
	target := endpoint + request.path
	if len(request.query) > 0 {
		target += "?" + request.query.Encode()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, target, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	if token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	// Another cluster may never reach min_index, and has other states at the indexes that a write names.
	namesIndex := request.kind == kindRead || request.namesIndex || request.query.Has("unchanged_since")
	if namesIndex && request.clusterID != "" {
		httpRequest.Header.Set(apitypes.HeaderCluster, request.clusterID)
	}
	if request.logID != "" {
		httpRequest.Header.Set(apitypes.HeaderLogID, request.logID)
	}
	if request.siteHeader != "" {
		httpRequest.Header.Set(apitypes.HeaderSite, request.siteHeader)
	}
	if c.hasExactKeys {
		httpRequest.Header.Set(apitypes.HeaderExactKeys, "true")
	}
	if request.acceptsStoredGuards {
		httpRequest.Header.Set(apitypes.HeaderStoredGuards, "true")
	}
	if request.fileID != "" {
		httpRequest.Header.Set(apitypes.HeaderFileID, request.fileID)
	}
	if request.firstChunk != "" {
		httpRequest.Header.Set(apitypes.HeaderFirstChunk, request.firstChunk)
	}
	if request.isProbed {
		httpRequest.Header.Set(apitypes.HeaderProbed, "true")
	}
	if request.readbackAge > 0 {
		httpRequest.Header.Set(apitypes.HeaderReadbackAge, strconv.FormatInt(int64(request.readbackAge), 10)+"ns")
	}
	if request.ephemeral != 0 {
		httpRequest.Header.Set(apitypes.HeaderEphemeral, request.ephemeral.String())
	}
	if request.contentType != "" {
		httpRequest.Header.Set("Content-Type", request.contentType)
	}
	if request.accept != "" {
		httpRequest.Header.Set("Accept", request.accept)
	}
	if request.requestID != "" {
		httpRequest.Header.Set(apitypes.HeaderRequestID, request.requestID)
	}
	if request.deadline != "" {
		httpRequest.Header.Set(apitypes.HeaderDeadline, request.deadline)
	}
	return httpRequest, nil
}

// receiveResponse returns an *Error only for an error that a node sent. Anything
// else, such as a proxy's 502, leaves open whether a node got the request.
func receiveResponse(request *call, response *http.Response) error {
	request.header = response.Header
	if response.StatusCode == http.StatusOK || isDenial(response) {
		return request.receive(response)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize))
	if err != nil {
		return err
	}
	var decoded apitypes.ErrorResponse
	if json.Unmarshal(body, &decoded) != nil || decoded.Error == nil || decoded.Error.Code == "" {
		return fmt.Errorf("unexpected response %s: %.200q", response.Status, bytes.TrimSpace(body))
	}
	return decoded.Error
}

// monitoredBody counts the bytes that are read from a request or a response.
type monitoredBody struct {
	io.ReadCloser
	transferredSize *atomic.Int64
}

func (b monitoredBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	b.transferredSize.Add(int64(size))
	return size, err
}

// transferProgress observes whether an attempt's request or response is moving.
type transferProgress struct {
	bodySize   atomic.Int64
	connection atomic.Pointer[net.Conn]
}

// readCounter returns a number that changes with any progress. bodySize alone would miss a request
// that is leaving the kernel's send buffer, and a response that is arriving behind a lost packet.
func (p *transferProgress) readCounter() int64 {
	counter := p.bodySize.Load()
	if connection := p.connection.Load(); connection != nil {
		counter += countDeliveredSegments(*connection)
	}
	return counter
}

// monitorAttempt aborts an attempt that makes no progress during an unanswered health check, or
// for timeout. A fixed timeout alone would either abort large transactions or fail over late.
func (c *Client) monitorAttempt(
	ctx context.Context, endpoint string, timeout time.Duration, progress *transferProgress,
	abort context.CancelCauseFunc,
) {
	expired, counterAtRestart := time.After(timeout), int64(0)
	for {
		counter := progress.readCounter()
		if counter != counterAtRestart {
			expired, counterAtRestart = time.After(timeout), counter
		}
		if c.isHung(ctx, endpoint) && progress.readCounter() == counter {
			abort(errEndpointHung)
			return
		}
		select {
		case <-time.After(c.probeTimeout):
		case <-expired:
			if progress.readCounter() == counterAtRestart {
				abort(errAttemptTimeout)
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// isHung reports whether a health check times out. A refused connection does not
// count: a node that is shutting down still answers its open requests.
func (c *Client) isHung(ctx context.Context, endpoint string) bool {
	ctx, cancel := context.WithTimeoutCause(ctx, c.probeTimeout, errEndpointHung)
	defer cancel()
	if probe, err := http.NewRequestWithContext(ctx, http.MethodHead, endpoint+"/healthz", nil); err == nil {
		if response, err := c.transport.RoundTrip(probe); err == nil {
			response.Body.Close()
		}
	}
	return errors.Is(context.Cause(ctx), errEndpointHung)
}
