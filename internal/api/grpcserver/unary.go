package grpcserver

import (
	"sync"

	"golang.org/x/net/http2/hpack"
)

// responseQueue holds the small responses of unary handlers. runFlusher encodes them
// together, so handlers that finish at once neither contend for the connection's
// mutex nor cause a write each.
type responseQueue struct {
	mutex     sync.Mutex
	responses []queuedResponse
}

type queuedResponse struct {
	*stream
	message Encoded
}

// runUnary runs without the connection's mutex. No input follows a valid request,
// so nothing else uses s.reservation.
func (s *stream) runUnary(request []byte, requestErr error) {
	s.addContextValues()
	response, err := s.method.Unary(nil, s.ctx, func(target any) error {
		if requestErr != nil {
			return requestErr
		}
		return decodeMessage(request, target, s.reservation.Grow)
	}, nil)
	var message Encoded
	if err == nil {
		message, err = encodeMessage(response)
	}
	switch queue := &s.connection.queued; {
	case err != nil:
		s.finishHandler(err)
	case len(message) > callOverhead:
		s.finishHandler(s.SendMsg(message))
	default:
		queue.mutex.Lock()
		queue.responses = append(queue.responses, queuedResponse{s, message})
		queue.mutex.Unlock()
		s.connection.requestFlush()
	}
}

func (c *connection) writeQueuedResponses() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued.mutex.Lock()
	responses := c.queued.responses
	c.queued.responses = nil
	c.queued.mutex.Unlock()
	for _, response := range responses {
		if !response.isClosed && !response.tryWriteResponse(response.message, response.responseHeader...) {
			c.goroutines.Go(func() { response.finishHandler(response.SendMsg(response.message)) })
			continue
		}
		response.isHandlerRunning = false
		response.sendStatus(nil)
	}
}

// tryWriteResponse writes the header and message of an open stream, unless that would wait for a window.
func (s *stream) tryWriteResponse(message []byte, header ...hpack.HeaderField) bool {
	if prefixSize+len(message) > s.getSendWindow() {
		return false
	}
	s.encodeHeader(header...)
	s.writeHeaderBlock(false)
	_ = s.writeMessage(message) // It fails only for a closed stream.
	return true
}
