package http1

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// This file answers small reads without net/http, whose contexts, background read and sorted headers cost
// three times as much as the read itself; see journal/http-read-path.md. It is an optimization only: whatever is
// unusual, waits or fails is left unconsumed, and net/http then serves it from the start.

const (
	// flushSize is the size of the pending responses at which a pipeline pauses to send them.
	flushSize = 16 << 10
	// quickWriteTimeout ends a client that sends requests and reads no responses.
	quickWriteTimeout = 30 * time.Second
	// renewalInterval is how often a busy connection renews its deadlines, which costs a timer each.
	renewalInterval = time.Second
)

// QuickHandler is an http.Handler that can answer some requests at once. Its ServeHTTP gets the rest.
type QuickHandler interface {
	// TryServeHTTP gets a GET without a body, whose context has ended. It must not wait, and must keep neither
	// argument. If it returns false, it must have had no effect: its response is dropped, and ServeHTTP follows.
	// The response must be small, and needs a Content-Length unless its status is 304.
	TryServeHTTP(http.ResponseWriter, *http.Request) (isServed bool)
	// MayWaitForDisk reports whether TryServeHTTP often does. No event loop calls it then, because
	// the loop's other connections would wait too.
	MayWaitForDisk() bool
}

// quickExchange is the http.ResponseWriter of a QuickHandler. A connection holds one only while it has requests.
type quickExchange struct {
	request quickRequest
	header  http.Header
	// output holds complete responses, and then the head and the body of the current one from bodyStart.
	output []byte
	// bodyStart is 0 until the head is written. bodySize is what that head promises, or -1 for an unfit response.
	bodyStart, bodySize int
	// dateField is the Date line of the Unix time dateSecond.
	dateField  []byte
	dateSecond int64
}

var quickExchanges = sync.Pool{New: func() any {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	request := &http.Request{
		Method: http.MethodGet, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{}, Body: http.NoBody,
	}
	return &quickExchange{request: quickRequest{Request: request.WithContext(ctx)}, header: http.Header{}}
}}

var errNotQuick = errors.New("the response has no Content-Length, or exceeds it")

func (x *quickExchange) Header() http.Header { return x.header }

func (x *quickExchange) WriteHeader(status int) {
	if x.bodyStart > 0 {
		return
	}
	start, lineCount := len(x.output), 3
	head := strconv.AppendInt(append(x.output, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), "\r\n"...)
	if x.bodySize = -1; status == http.StatusNotModified {
		x.bodySize = 0
	}
	for name, values := range x.header {
		for _, value := range values {
			head = append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
			lineCount++
			if name == "Content-Length" {
				x.bodySize, _ = strconv.Atoi(value) // The handler has formatted it.
			}
		}
	}
	x.output = append(append(head, x.dateField...), "\r\n"...)
	x.bodyStart = len(x.output)
	// A line end within a value would start another field. net/http replaces it.
	head = x.output[start:]
	hasOnlyOwnLineEnds := bytes.Count(head, []byte{'\n'}) == lineCount && bytes.Count(head, []byte{'\r'}) == lineCount
	if !hasOnlyOwnLineEnds {
		x.bodySize = -1
	}
}

func (x *quickExchange) Write(data []byte) (int, error) {
	if x.WriteHeader(http.StatusOK); len(x.output)-x.bodyStart+len(data) > x.bodySize {
		x.bodySize = -1
		return 0, errNotQuick
	}
	x.output = append(x.output, data...)
	return len(data), nil
}

// serveRequest adds the response to the first request of input to x.output. It returns the size of
// that request, or 0 if net/http must serve it.
func (x *quickExchange) serveRequest(handler QuickHandler, input []byte) (size int) {
	if size = x.request.parseHead(input); size == 0 {
		return 0
	}
	clear(x.header)
	start := len(x.output)
	defer func() {
		if recover() != nil { // It would end the process in an event loop. net/http logs it if it happens again.
			x.output, size = x.output[:start], 0
		}
	}()
	x.bodyStart = 0
	isServed := handler.TryServeHTTP(x, x.request.Request)
	if x.WriteHeader(http.StatusOK); !isServed || len(x.output)-x.bodyStart != x.bodySize {
		x.output = x.output[:start]
		return 0
	}
	return size
}

// serveQuickRequests answers and removes the quick requests at the start of c.input, none of which net/http has seen.
func (c *connection) serveQuickRequests(send func([]byte) error) (isServed bool, err error) {
	x, now := quickExchanges.Get().(*quickExchange), time.Now()
	defer quickExchanges.Put(x)
	if now.Unix() != x.dateSecond {
		x.dateSecond = now.Unix()
		x.dateField = append(now.UTC().AppendFormat(append(x.dateField[:0], "Date: "...), http.TimeFormat), "\r\n"...)
	}
	for size := 1; size > 0 && err == nil; {
		x.output = x.output[:0]
		for size > 0 && len(x.output) < flushSize {
			size = x.serveRequest(c.server.quickHandler, c.input[c.deliveredSize:])
			c.deliveredSize += size
		}
		if len(x.output) > 0 {
			c.renewDeadlines(now)
			err = send(x.output)
		}
	}
	if isServed = c.deliveredSize > 0; isServed {
		c.quickCount++
	}
	c.discardDelivered()
	return isServed, err
}

// renewDeadlines does for quick requests what net/http does after each of its own. A deadline can fail
// only on a closed socket, which ends the next read or write too, or in an event loop, which needs none.
func (c *connection) renewDeadlines(now time.Time) {
	if c.renewedAt.IsZero() || now.Sub(c.renewedAt) >= renewalInterval {
		c.renewedAt, c.isIdleBeforeRequest = now, false
		_ = c.SetReadDeadline(now.Add(c.server.http.IdleTimeout))
		_ = c.SetWriteDeadline(now.Add(quickWriteTimeout))
		c.server.observeState(c.Conn, http.StateIdle) // A limit on connections closes the one that is idle longest.
	}
}
