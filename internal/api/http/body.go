package http

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// A client that holds part of the memory budget must send at least
	// minBodyProgress bytes in each bodyProgressTimeout.
	bodyProgressTimeout = 10 * time.Second
	minBodyProgress     = 1 << 20
	// discardTimeout bounds the reading of a refused body; see discardBody.
	discardTimeout = 5 * time.Second
)

// bodyReader enforces a size limit and a minimum rate. Its errors have codes.
type bodyReader struct {
	exchange          *exchange
	subject           string
	limit             int64
	size, renewalSize int64
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	x := r.exchange
	if x.isBodyConsumed {
		return 0, io.EOF // A deadline set now would cancel the request's context.
	}
	if r.size >= r.renewalSize {
		if r.size > 0 {
			if err := x.checkCaller(); err != nil {
				return 0, err
			}
		}
		r.renewalSize = r.size + minBodyProgress
		x.setBodyDeadline(time.Now().Add(bodyProgressTimeout))
	}
	count, err := x.request.Body.Read(buffer)
	r.size += int64(count)
	switch {
	case r.size > r.limit:
		return 0, newLimitError(r.subject, r.size, r.limit)
	case err == nil || errors.Is(err, io.EOF):
		x.isBodyConsumed = err != nil || r.size == x.request.ContentLength
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, errcode.New(errcode.InvalidRequest,
			"the request body is incomplete after %d bytes and arrives too slowly", r.size)
	default:
		return 0, errcode.New(errcode.InvalidRequest, "read the request body: %v", err)
	}
}

// openBody reserves memory for the request body, which may have limit bytes and take up to memoryPerByte
// for each. subject names its size in an error.
func (x *exchange) openBody(subject string, limit, memoryPerByte int64) (body io.Reader, err error) {
	size := x.request.ContentLength
	if size > limit {
		return nil, newLimitError(subject, size, limit)
	}
	body = &bodyReader{exchange: x, subject: subject, limit: limit}
	if size < 0 {
		// A body of unknown length must reserve the limit, unless it ends early.
		head, err := io.ReadAll(io.LimitReader(body, budget.SmallSize))
		if err != nil {
			return nil, err
		}
		body, size = io.MultiReader(bytes.NewReader(head), body), limit
		if x.isBodyConsumed {
			size = int64(len(head))
		}
	}
	share := x.service.Budget.Writes
	// The polls of followers must not wait behind large writes.
	if x.access == AccessReader || x.access == AccessFollower && limit <= maxJSONBodySize {
		share = x.service.Budget.Reads
	}
	x.useShare(share)
	x.maxBodyMemory = int(min(size*memoryPerByte, budget.MaxSize))
	return body, x.reserveBodyMemory(int(max(size, 1)))
}

func (x *exchange) setBodyDeadline(deadline time.Time) {
	x.bodyDeadline = deadline
	_ = http.NewResponseController(x.writer).SetReadDeadline(deadline) // Only test recorders lack deadlines.
}

// reserveBodyMemory suspends the deadline of the body, because a wait for memory is not the client's delay.
func (x *exchange) reserveBodyMemory(size int) error {
	if size > x.reservation.Size() && !x.bodyDeadline.IsZero() && !x.isBodyConsumed {
		remaining := time.Until(x.bodyDeadline)
		x.setBodyDeadline(time.Time{})
		defer func() { x.setBodyDeadline(time.Now().Add(remaining)) }()
	}
	return x.reservation.Grow(x.request.Context(), size, x.maxBodyMemory)
}

func (x *exchange) readBody(subject string, limit int64) ([]byte, error) {
	body, err := x.openBody(subject, limit, 1)
	if err != nil {
		return nil, err
	}
	if x.request.ContentLength < 0 {
		return io.ReadAll(body)
	}
	data := make([]byte, x.request.ContentLength)
	_, err = io.ReadFull(body, data)
	return data, err
}

// maxJSONBodySize bounds every JSON body but a transaction's. It holds 10,000
// sites or the keys of the largest read.
const maxJSONBodySize = 4 << 20

const bodySizeSubject = "request body size in bytes"

// readJSON decodes the request body strictly. elementSubject names the count of its array elements in an error.
func readJSON[T any](x *exchange, elementSubject string) (decoded T, err error) {
	data, err := x.readBody(bodySizeSubject, maxJSONBodySize)
	if err != nil {
		return decoded, err
	}
	elementCount, err := countElements(data, elementSubject)
	if err == nil {
		err = x.reservation.Resize(x.request.Context(), max(len(data)+elementCount*elementMemory, 1))
	}
	if err == nil {
		err = decodeStrictly(data, &decoded)
	}
	return decoded, err
}

// skipBody reads the body of a request that needs none. The server would otherwise wait for it without a deadline.
func (x *exchange) skipBody() error {
	if x.request.ContentLength == 0 {
		return nil
	}
	_, err := io.Copy(io.Discard, &bodyReader{exchange: x, subject: bodySizeSubject, limit: budget.SmallSize})
	return err
}

func decodeStrictly(data []byte, target any) error {
	return convertJSONError(json.Unmarshal(data, target, json.RejectUnknownMembers(true)))
}

// convertJSONError describes a decoding error by its JSON pointer, not by Go types.
func convertJSONError(err error) error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*errcode.Error](err); ok {
		return coded
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return errcode.New(errcode.InvalidRequest, "invalid JSON at byte %d: %.200v", syntax.ByteOffset, syntax.Err)
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		cause := cmp.Or(semantic.Err, fmt.Errorf("unexpected JSON %v", semantic.JSONKind))
		return errcode.New(errcode.InvalidRequest, "at %.200q: %.400v", semantic.JSONPointer, cause)
	}
	return errcode.New(errcode.InvalidRequest, "%.400v", err)
}

// discardBody reads the rest of a refused request. Many clients send the whole
// body before they read, and would otherwise see a reset instead of the refusal.
func (x *exchange) discardBody() {
	controller := http.NewResponseController(x.writer)
	if controller.Flush() == nil && controller.SetReadDeadline(time.Now().Add(discardTimeout)) == nil {
		_, _ = io.Copy(io.Discard, x.request.Body) // The connection closes either way.
	}
}
