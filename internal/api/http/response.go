package http

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// A client must accept each writeSize bytes within writeTimeout. That bounds
	// how long a stalled one holds a view, and Service.TrackStream how many views slow ones hold.
	writeSize    = 64 << 10
	writeTimeout = 30 * time.Second
	// One commit can make every watch wait for its client. Those beyond maxLargeWatchBufferCount
	// use smallWriteSize, which takes less memory and more system calls.
	smallWriteSize, maxLargeWatchBufferCount = 16 << 10, 256
	// minimalWriteSize is for a watch for which the memory budget has no spare, so it never waits or fails for that.
	// Its buffer is no larger than the one that net/http has for every connection.
	minimalWriteSize = 2 << 10
)

// Header values that all responses share, to save their allocation.
var (
	noSniff        = []string{"nosniff"}
	noStore        = []string{"no-store"}
	sandbox        = []string{"sandbox"}
	typeJSON       = []string{"application/json"}
	typeLines      = []string{"application/x-ndjson"}
	typeBinaryPage = []string{apitypes.BinaryPageType}
	typeOwnerPage  = []string{apitypes.OwnerPageType}
	typeBinary     = []string{"application/octet-stream"}
)

var statusByCode = map[errcode.Code]int{
	errcode.NoQuorum:        http.StatusServiceUnavailable,
	errcode.OutcomeUnknown:  http.StatusGatewayTimeout,
	errcode.IndexNotReached: http.StatusGatewayTimeout,
	errcode.TooStale:        http.StatusServiceUnavailable,
	errcode.NotReady:        http.StatusServiceUnavailable,
	errcode.ConditionFailed: http.StatusConflict,
	errcode.HistoryMismatch: http.StatusConflict,
	errcode.Compacted:       http.StatusGone,
	errcode.InvalidRequest:  http.StatusBadRequest,
	errcode.Unauthenticated: http.StatusUnauthorized,
	errcode.Forbidden:       http.StatusForbidden,
	errcode.NotFound:        http.StatusNotFound,
	errcode.NotStored:       http.StatusMisdirectedRequest,
	errcode.TooLarge:        http.StatusRequestEntityTooLarge,
	errcode.GuardFailed:     http.StatusUnprocessableEntity,
	errcode.Overloaded:      http.StatusTooManyRequests,
	errcode.Internal:        http.StatusInternalServerError,
}

// setHeader is Header.Set for a canonical name, without an allocation for each field.
func (x *exchange) setHeader(name, value string) {
	const usualCount = 8
	if len(x.headerValues) == cap(x.headerValues) {
		x.headerValues = make([]string, 0, usualCount)
	}
	x.headerValues = append(x.headerValues, value)
	x.writer.Header()[name] = slices.Clip(x.headerValues[len(x.headerValues)-1:])
}

func (x *exchange) setFreshness(freshness service.Freshness) {
	staleness := "unknown"
	if milliseconds := apitypes.ToMilliseconds(freshness.Staleness, freshness.IsStalenessKnown); milliseconds != nil {
		staleness = strconv.FormatInt(*milliseconds, 10)
	}
	if estimate := apitypes.ToMilliseconds(x.service.EstimateStaleness()); estimate != nil &&
		freshness.Index == x.service.GetFreshness().Index {
		x.setHeader(apitypes.HeaderStalenessEstimate, strconv.FormatInt(*estimate, 10))
	}
	x.setHeader(apitypes.HeaderIndex, strconv.FormatUint(freshness.Index, 10))
	x.setHeader(apitypes.HeaderStaleness, staleness)
	x.setHeader(apitypes.HeaderCluster, x.service.GetClusterID())
}

func (x *exchange) setContentType(contentType []string) {
	header := x.writer.Header()
	header["Content-Type"], header["Cache-Control"] = contentType, noStore
}

func (x *exchange) renewWriteDeadline() {
	// Only test recorders lack deadlines.
	_ = http.NewResponseController(x.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	if x.isAborted.Load() {
		x.abortResponse()
	}
}

// abortResponse makes the current write and all later ones fail. Any goroutine may call it until the handler returns.
func (x *exchange) abortResponse() {
	x.isAborted.Store(true)
	_ = http.NewResponseController(x.writer).SetWriteDeadline(time.Now())
}

// releaseView ends the tracking of x.view.
func (x *exchange) releaseView() {
	if x.releaseStream != nil {
		x.releaseStream()
	}
	x.view, x.releaseStream = nil, nil
}

func (x *exchange) writeBytes(data []byte) error {
	if x.isQuick { // The writer only fills a buffer.
		_, err := x.writer.Write(data)
		return err
	}
	if len(data) >= writeSize && x.view != nil && x.releaseStream == nil {
		x.releaseStream = x.service.TrackStream(x.view, trackedStream{x})
	}
	x.writeTimer.startWait()
	defer x.writeTimer.stopWait()
	if x.responseMemory > 0 {
		return x.writeReserved(data)
	}
	for piece := range slices.Chunk(data, 2*writeSize) {
		if _, err := (deadlineWriter{x}).Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (x *exchange) sendBytes(status int, contentType []string, body []byte) {
	x.setContentType(contentType)
	x.setHeader("Content-Length", strconv.Itoa(len(body)))
	x.writer.WriteHeader(status)
	_ = x.writeBytes(body) // It fails only if the client has disconnected.
}

// sendResult sends result as JSON unless err is set, and returns err.
func (x *exchange) sendResult(result any, err error) error {
	if err != nil {
		return err
	}
	body := append(apitypes.Marshal(result), '\n')
	if x.request.Method == http.MethodGet { // Any other request has had its effect, so it must not be refused.
		if err := x.reserveResponse(len(body)); err != nil {
			return err
		}
	}
	x.sendBytes(http.StatusOK, typeJSON, body)
	return nil
}

// sendIndex is sendResult for an apitypes.WriteResult.
func (x *exchange) sendIndex(index uint64, err error) error {
	if err == nil {
		x.sendBytes(http.StatusOK, typeJSON, append(appendIndexMember(make([]byte, 0, 32), index), "}\n"...))
	}
	return err
}

func appendIndexMember(buffer []byte, index uint64) []byte {
	return strconv.AppendUint(append(buffer, `{"index":`...), index, 10)
}

func encodeError(err error) []byte {
	return append(apitypes.Marshal(apitypes.ErrorResponse{Error: errcode.From(err)}), '\n')
}

func (x *exchange) sendError(err error) {
	code, header := errcode.Of(err), x.writer.Header()
	status := cmp.Or(statusByCode[code], http.StatusInternalServerError)
	switch {
	case x.isSubrequest && status < http.StatusInternalServerError: // A proxy takes a 4xx as a decision.
		status = http.StatusServiceUnavailable
	case code == errcode.Unauthenticated:
		header.Set("WWW-Authenticate", "Bearer")
	case code == errcode.Overloaded:
		header.Set("Retry-After", "1")
	case code == errcode.ConditionFailed && x.preconditions != (preconditions{}):
		status = http.StatusPreconditionFailed
	case header["Allow"] != nil:
		status = http.StatusMethodNotAllowed
	}
	x.sendBeforeBody(status, typeJSON, encodeError(err))
}

// sendBeforeBody is sendBytes for a request whose body may be unread. It does not wait for that body.
func (x *exchange) sendBeforeBody(status int, contentType []string, body []byte) {
	if x.request.ContentLength != 0 && !x.isBodyConsumed && x.request.ProtoMajor == 1 {
		x.writer.Header().Set("Connection", "close")
		defer x.discardBody()
	}
	x.sendBytes(status, contentType, body)
}

// stream sends a response of any size through a buffer of constant size.
type stream struct {
	exchange *exchange
	buffer   []byte
	// spillSize is the length at which spill sends the buffer.
	spillSize int
	// checkIntact, if set, must succeed before any bytes leave.
	checkIntact func() error
	// reportProgress, if set, follows each write that the client has accepted.
	reportProgress func()
	isStarted      bool
	// err is the first failure. Output after it is dropped.
	err error
}

var (
	streamBuffers  = sync.Pool{New: func() any { return new(make([]byte, 0, 2*writeSize)) }}
	smallBuffers   = sync.Pool{New: func() any { return new(make([]byte, 0, 2*smallWriteSize)) }}
	minimalBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, 2*minimalWriteSize)) }}
)

// borrowBuffer gives s a buffer of pool until the returned function is called.
func (s *stream) borrowBuffer(pool *sync.Pool) (release func()) {
	borrowed := pool.Get().(*[]byte)
	s.buffer, s.spillSize = *borrowed, cap(*borrowed)/2
	return func() {
		s.buffer = nil
		pool.Put(borrowed)
	}
}

// spill is an apitypes.SpillFunc.
func (s *stream) spill(buffer []byte) []byte {
	if len(buffer) < s.spillSize {
		return buffer
	}
	s.write(buffer)
	s.err = cmp.Or(s.err, s.exchange.checkCaller())
	return buffer[:0]
}

func (s *stream) write(data []byte) {
	if s.err == nil && s.checkIntact != nil {
		s.err = s.checkIntact()
	}
	if s.err == nil {
		s.isStarted = true
		s.err = s.exchange.writeBytes(data)
	}
	if s.err == nil && s.reportProgress != nil {
		s.reportProgress()
	}
}

// writeLast ends the response with data. It returns a failure only if the status can still report it. A handler
// that returned normally after a dropped write would make a truncated body look complete.
func (s *stream) writeLast(data []byte) error {
	if s.write(data); s.err != nil && s.isStarted {
		panic(http.ErrAbortHandler)
	}
	return s.err
}
