package grpcserver

import (
	"encoding/binary"
	"fmt"
	"net"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/syncutil"
)

const contentType = "application/grpc"

// maxStatusMessageSize keeps the trailers, once escaped, within one frame.
const maxStatusMessageSize = 2 << 10

// deadlineWriter closes the socket when a write fails or stalls. That ends the read
// loop and every stream, so the code that writes frames may ignore errors.
type deadlineWriter struct{ socket net.Conn }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = w.socket.SetWriteDeadline(time.Now().Add(stallTimeout)) // A closed socket fails the write too.
	size, err := w.socket.Write(data)
	if err != nil {
		w.socket.Close()
	}
	return size, err
}

// flushingReader sends the answers to the previous input before it waits for more.
type flushingReader struct{ *connection }

func (r flushingReader) Read(buffer []byte) (int, error) {
	r.flushOutput()
	return r.socket.Read(buffer)
}

func (c *connection) flushOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.output.Flush()
}

// requestFlush leaves the write to runFlusher, so that concurrent handlers share it.
func (c *connection) requestFlush() {
	syncutil.Notify(c.flushRequests)
}

func (c *connection) runFlusher() {
	for {
		select {
		case <-c.flushRequests:
			c.writeQueuedResponses()
			c.flushOutput()
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *connection) encodeField(name, value string) {
	_ = c.headerEncoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // A bytes.Buffer never fails.
}

func (s *stream) encodeHeader(metadata ...hpack.HeaderField) {
	c := s.connection
	c.encodeField(":status", "200")
	c.encodeField("content-type", contentType)
	for _, field := range metadata {
		field.Sensitive = true // Keeps changing values out of the compression table.
		_ = c.headerEncoder.WriteField(field)
	}
	s.isHeaderSent = true
}

func (s *stream) writeHeaderBlock(endsStream bool) {
	c := s.connection
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true, EndStream: endsStream})
	c.headerBlock.Reset()
}

func (s *stream) getSendWindow() int { return min(s.sendWindow, s.connection.sendWindow) }

// writeMessage releases the mutex while it waits for a window. It writes the frames
// itself, because the framer would copy message twice more.
func (s *stream) writeMessage(message []byte) error {
	c := s.connection
	prefix := binary.BigEndian.AppendUint32(make([]byte, 1, prefixSize), uint32(len(message)))
	for len(prefix)+len(message) > 0 {
		if s.getSendWindow() <= 0 {
			s.waitForWindow()
		}
		if s.isClosed {
			return errStreamClosed
		}
		size := min(len(prefix)+len(message), s.getSendWindow(), maxFrameSize)
		fromPrefix := min(size, len(prefix))
		header := binary.BigEndian.AppendUint32(c.output.AvailableBuffer(), uint32(size)<<8|uint32(http2.FrameData))
		header = binary.BigEndian.AppendUint32(append(header, 0), s.id)
		_, _ = c.output.Write(append(header, prefix[:fromPrefix]...))
		_, _ = c.output.Write(message[:size-fromPrefix])
		prefix, message = prefix[fromPrefix:], message[size-fromPrefix:]
		s.sendWindow, c.sendWindow = s.sendWindow-size, c.sendWindow-size
	}
	return nil
}

func (s *stream) waitForWindow() {
	c := s.connection
	c.requestFlush()
	defer time.AfterFunc(stallTimeout, s.resetStalled).Stop()
	for s.getSendWindow() <= 0 && !s.isClosed {
		c.windowChanged.Wait()
	}
}

func (s *stream) resetStalled() {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeInternal)
	c.closeStream(s)
	c.requestFlush()
}

// sendStatus ends the call with err, which may be nil, and closes the stream.
func (s *stream) sendStatus(err error) {
	c := s.connection
	defer c.closeStream(s)
	if s.isClosed {
		return
	}
	if !s.isHeaderSent {
		s.encodeHeader(s.responseHeader...)
	}
	result := status.Convert(err)
	c.encodeField("grpc-status", strconv.Itoa(int(result.Code())))
	if message := result.Message(); message != "" {
		c.encodeField("grpc-message", escapeMessage(message[:min(len(message), maxStatusMessageSize)]))
	}
	s.writeHeaderBlock(true)
	if !s.isInputEnded {
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeNo)
	}
}

func escapeMessage(message string) string {
	var escaped []byte
	for _, character := range []byte(message) {
		if character < ' ' || character > '~' || character == '%' {
			escaped = fmt.Appendf(escaped, "%%%02X", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return string(escaped)
}
