package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// The backoff between rounds over all endpoints. The maximum is small next to an
// election, so that writes resume soon after one.
const (
	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// callKind selects the retry rules of a call.
type callKind uint8

const (
	// kindQuery changes nothing and reads no keys.
	kindQuery callKind = iota
	// kindRead presents the client's highest index, and avoids stale endpoints.
	kindRead
	// kindFleet asks a node about other nodes. It avoids stale endpoints, which are
	// usually cut off from them.
	kindFleet
	// kindWrite can have an unknown outcome.
	kindWrite
)

// call is one logical request, over all its attempts.
type call struct {
	kind          callKind
	method, path  string
	query         url.Values
	body          []byte
	requestID     string
	minIndex      uint64
	serverTimeout time.Duration
	// clusterID is that of the cluster whose indexes the call presents, or "" if any may answer.
	clusterID string
	// logID, if set, is the value of apitypes.HeaderLogID.
	logID string
	// namesIndex is set for a write whose body has one of those indexes.
	namesIndex bool
	// siteName, if set, is the site whose state every attempt asks for. siteHeader is that header of the
	// current attempt, and hasAddedSite is set if chooseSite has put it in query too.
	siteName, siteHeader string
	hasAddedSite         bool
	// token, if set, replaces that of the client. newSecret is the secret that the call creates.
	token, newSecret string
	// clientToken is that of the client at the last attempt that had no unknownCause.
	clientToken string
	// fileID, if set, identifies a rendered file.
	fileID string
	// firstChunk, if set, is the value of apitypes.HeaderFirstChunk.
	firstChunk string
	// isProbed and ephemeral are those of a RendererReport.
	isProbed  bool
	ephemeral time.Duration
	// readbackAge, if set, is the value of apitypes.HeaderReadbackAge.
	readbackAge time.Duration
	// acceptsStoredGuards is set by WithStoredGuards.
	acceptsStoredGuards bool
	// accept, if set, is the media type to ask for, and contentType that of body.
	accept, contentType string
	// isStream exempts the response body from the attempt timeout.
	isStream bool
	// isAdministrative marks a change whose ConditionFailed is not recorded under requestID.
	isAdministrative bool
	// deadline is that of the current attempt of a write, or "".
	deadline string
	// isProbe marks the status request that finds out whether an endpoint is stale.
	isProbe bool
	// receive consumes a successful response. If it fails, the attempt has failed.
	receive func(*http.Response) error
	// header is that of the last response, and position that of its endpoint.
	header   http.Header
	position int
	// hasConflictIndex is set if the last response was a conflict that raised the highest index.
	hasConflictIndex bool
	delivery         deliveryTracker
	// unknownCause is the first failure after which a write may still commit.
	unknownCause error
}

func newCall(kind callKind, method, path string, body []byte, options ...Option) *call {
	request := &call{kind: kind, method: method, path: path, body: body, query: url.Values{}}
	for _, option := range options {
		option(request)
	}
	return request
}

// fetchJSON executes request and decodes its response.
func fetchJSON[T any](ctx context.Context, c *Client, request *call) (T, error) {
	var result T
	receiveJSON(request, &result)
	err := c.execute(ctx, request)
	return result, err
}

// receiveJSON makes request decode its response into result, if it arrives whole.
func receiveJSON[T any](request *call, result *T) {
	request.receive = func(response *http.Response) error {
		var decoded T
		if err := json.UnmarshalRead(response.Body, &decoded, jsontext.AllowDuplicateNames(true)); err != nil {
			return err
		}
		*result = decoded
		_, _ = io.Copy(io.Discard, response.Body) // Reaching EOF makes the connection reusable.
		return nil
	}
}

// execute sends request until it succeeds, fails definitively or runs out of time.
func (c *Client) execute(ctx context.Context, request *call) error {
	var deadline time.Time
	var reported error
	var hasTransientRefusal bool
	startTime := time.Now()
	request.clusterID = cmp.Or(request.clusterID, c.ClusterID())
	isTried, backoff := make([]bool, len(c.endpoints)), minBackoff
	needsLeader, preferred := request.kind == kindWrite || request.query.Has("consistency"), &c.preferred
	if needsLeader && c.preferredForLeader.Load() >= 0 {
		preferred = &c.preferredForLeader
	}
	sendAttempt := c.sendAttempt
	if request.kind == kindWrite {
		sendAttempt = c.sendWriteAttempt
	}
	for attemptCount := 1; ; attemptCount++ {
		// Each round tries every endpoint once, from the one that is preferred by then.
		first := int(preferred.Load())
		position := first
		for isTried[position] {
			position = (position + 1) % len(c.endpoints)
		}
		isTried[position] = true
		err := sendAttempt(ctx, position, request)
		code := errcode.Of(err)
		if code == HistoryMismatch && request.unknownCause == nil { // Otherwise the caller gets OutcomeUnknown.
			c.forgetLostIndexes(ctx, position, request)
		}
		if !canFailOver(code) && request.kind == kindRead && !request.isStream && c.hasUnreportedLoss.Load() &&
			c.hasUnreportedLoss.Swap(false) {
			return errcode.New(HistoryMismatch, "a restore or a vouch has lost an index that this client has seen")
		}
		if !canFailOver(code) {
			if position != first {
				preferred.Store(int64(position))
			}
			return c.finishCall(request, err)
		}
		// The end of its context is how a stream that has started normally ends.
		if ctx.Err() != nil && len(c.endpoints) > 1 && (!request.isStream || request.header == nil) {
			c.startEndpointCheck(position, preferred, needsLeader, getExceededTimeout(ctx, startTime))
		}
		if c.isTooLateToResend(request) {
			return c.finishCall(request, err)
		}
		// A node's refusal explains more than another node's closed port.
		explainsMore := reported == nil || code != Unreachable ||
			errcode.Of(reported) == Unreachable && ctx.Err() == nil
		// Only Compacted tells the caller of a watch to scan again. An endpoint that is behind or not ready must not
		// hide it, or the caller would repeat the watch for as long as that one stays so.
		if explainsMore && (!request.isStream || errcode.Of(reported) != Compacted) {
			reported = err
		}
		needsScan := request.isStream && errcode.Of(reported) == Compacted
		hasTransientRefusal = hasTransientRefusal || isTransient(code) && code != Unreachable
		if deadline.IsZero() {
			deadline = time.Now().Add(c.retryTimeout)
		}
		if attemptCount%len(c.endpoints) == 0 && ctx.Err() == nil {
			if needsScan || !hasTransientRefusal && !isTransient(errcode.Of(reported)) || !time.Now().Before(deadline) {
				return c.finishCall(request, reported)
			}
			sleepWithJitter(ctx, backoff)
			clear(isTried)
			backoff, hasTransientRefusal = min(2*backoff, maxBackoff), false
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w (%w)", c.finishCall(request, reported), ctx.Err())
		}
	}
}

// getExceededTimeout returns the time from startTime to the deadline of ctx if that ended ctx, and otherwise 0.
func getExceededTimeout(ctx context.Context, startTime time.Time) time.Duration {
	if deadline, _ := ctx.Deadline(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return max(deadline.Sub(startTime), 0)
	}
	return 0
}

// isTransient reports whether the same node may soon give another answer.
func isTransient(code Code) bool {
	return code == Unreachable || code == NoQuorum || code == OutcomeUnknown || code == NotReady || code == Overloaded
}

// canFailOver reports whether another node may give another answer.
func canFailOver(code Code) bool {
	lacksState := code == TooStale || code == IndexNotReached || code == Compacted || code == NotStored
	return isTransient(code) || lacksState || code == Internal
}

// finishCall returns the error of a call whose last relevant attempt returned err.
func (c *Client) finishCall(request *call, err error) error {
	code := errcode.Of(err)
	// Only a committed result settles an unknown outcome: a refusal says nothing
	// about an earlier attempt that is still on its way.
	if request.unknownCause == nil || err == nil || code == ConditionFailed && !request.isAdministrative {
		return err
	}
	message := "the write may still commit: " + errcode.From(request.unknownCause).Message
	if !errors.Is(err, request.unknownCause) {
		message += "; a later attempt: " + err.Error()
	}
	if c.isTooLateToResend(request) {
		message += "; " + errResendTooLate.Error() + ", so read the keys before you repeat the write"
	} else if request.requestID != "" && !request.isAdministrative {
		message += fmt.Sprintf("; retry with request ID %q", request.requestID)
	}
	return &Error{Code: OutcomeUnknown, Message: message}
}

func sleepWithJitter(ctx context.Context, duration time.Duration) {
	syncutil.Sleep(ctx, duration/2+rand.N(duration/2))
}
