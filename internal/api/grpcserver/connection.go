package grpcserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/syncutil"
)

var (
	errProtocol    error = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl error = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// connection is one HTTP/2 connection.
type connection struct {
	server *Server
	socket net.Conn
	// ctx ends when the connection is closed.
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	flushRequests chan struct{}
	queued        responseQueue

	// mutex guards the fields below, the framer's writing half, and every stream. It is
	// held while writing to the socket, so a client that does not read is not read from.
	mutex         sync.Mutex
	framer        *http2.Framer
	output        *bufio.Writer
	headerEncoder *hpack.Encoder
	headerBlock   bytes.Buffer
	inlineBuffer  []byte

	// streams holds the open streams, and the closed ones whose handler still runs.
	streams      map[uint32]*stream
	lastStreamID uint32
	isDraining   bool

	sendWindow, initialSendWindow int
	// windowChanged is signaled when a send window grows or a stream closes.
	windowChanged sync.Cond
	// unacknowledgedSize counts the bytes received since the last window update.
	unacknowledgedSize uint32
	// unreadSize is the total length of the streams' input.
	unreadSize int
}

func (c *connection) readFrames() error {
	for {
		frame, err := c.framer.ReadFrame()
		c.mutex.Lock()
		if err == nil {
			err = c.handleFrame(frame)
		} else if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			if failure.StreamID%2 == 1 { // A malformed header uses up its stream ID.
				c.lastStreamID = max(c.lastStreamID, failure.StreamID)
			}
			c.closeStream(c.streams[failure.StreamID])
			err = c.framer.WriteRSTStream(failure.StreamID, failure.Code)
		} else if errors.Is(err, http2.ErrFrameTooLarge) {
			err = http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		c.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

func (c *connection) handleFrame(frame http2.Frame) error {
	if header := frame.Header(); header.StreamID > c.lastStreamID &&
		(header.Type == http2.FrameData || header.Type == http2.FrameRSTStream || header.Type == http2.FrameWindowUpdate) {
		return errProtocol // The stream was never opened.
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		if s := c.streams[frame.StreamID]; s != nil {
			return c.growWindow(&s.sendWindow, int(frame.Increment))
		} else if frame.StreamID == 0 {
			return c.growWindow(&c.sendWindow, int(frame.Increment))
		}
	case *http2.RSTStreamFrame:
		c.closeStream(c.streams[frame.StreamID])
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return cmp.Or(frame.ForeachSetting(c.applySetting), c.framer.WriteSettingsAck())
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *connection) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.headerEncoder.SetMaxDynamicTableSize(setting.Val)
	case http2.SettingInitialWindowSize:
		for _, s := range c.streams {
			if err := c.growWindow(&s.sendWindow, int(setting.Val)-c.initialSendWindow); err != nil {
				return err
			}
		}
		c.initialSendWindow = int(setting.Val)
	}
	return nil
}

func (c *connection) growWindow(window *int, increment int) error {
	if *window += increment; *window > math.MaxInt32 {
		return errFlowControl
	}
	c.windowChanged.Broadcast()
	return nil
}

func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	if frame.StreamID%2 == 0 || frame.StreamID <= c.lastStreamID {
		return errProtocol // A gRPC client sends no trailers.
	}
	c.lastStreamID = frame.StreamID
	// The margin is for the streams that the client has reset, whose handlers still run.
	if c.isDraining || len(c.streams) >= 2*maxStreams {
		return c.framer.WriteRSTStream(frame.StreamID, http2.ErrCodeRefusedStream)
	}
	s := &stream{connection: c, id: frame.StreamID, path: frame.PseudoValue("path"), requestHeader: frame.Fields, sendWindow: c.initialSendWindow}
	s.method, s.inputChanged.L = cmp.Or(c.server.Methods[s.path], &c.server.Unknown), &c.mutex
	s.reservation = c.server.Budget.NewReservation()
	c.streams[s.id] = s
	size, isGRPC := callOverhead, false
	for _, field := range frame.Fields {
		size += int(field.Size())
		isGRPC = isGRPC || field.Name == "content-type" && strings.HasPrefix(field.Value, contentType)
	}
	switch {
	case frame.Truncated:
		s.sendStatus(status.Errorf(codes.InvalidArgument, "metadata size in bytes is over the limit of %d", MaxHeaderSize))
	case !isGRPC:
		// Any other client, such as a health check, would take gRPC's status 200 for success.
		c.encodeField(":status", "415")
		s.isHeaderSent = true
		s.sendStatus(status.Error(codes.InvalidArgument, "content-type is not "+contentType))
	case s.reservation.Grow(size) != nil:
		s.sendStatus(errRequestOverBudget)
	default:
		s.receiveData(nil, frame.StreamEnded())
	}
	return nil
}

func (c *connection) handleData(frame *http2.DataFrame) (err error) {
	// Withholding the connection's window could deadlock partly received messages, so
	// maxUnreadSize bounds the memory instead.
	if c.unacknowledgedSize += frame.Length; c.unacknowledgedSize >= streamWindowSize/4 {
		err, c.unacknowledgedSize = c.framer.WriteWindowUpdate(0, c.unacknowledgedSize), 0
	}
	switch s, data := c.streams[frame.StreamID], frame.Data(); {
	case s == nil || s.isClosed: // The frame crossed the end of its stream.
	case s.isInputEnded:
		return errProtocol
	case len(s.input)+len(data) > streamWindowSize:
		return errFlowControl
	case c.unreadSize+len(data) > maxUnreadSize:
		s.sendStatus(status.Errorf(codes.ResourceExhausted, "the unread requests of this connection are over the limit of %d bytes", maxUnreadSize))
	default:
		if paddingSize := frame.Length - uint32(len(data)); paddingSize > 0 {
			err = c.framer.WriteWindowUpdate(s.id, paddingSize)
		}
		s.receiveData(data, frame.StreamEnded())
	}
	return err
}

// closeStream ends the traffic of s, which may be nil or closed, and cancels its handler.
func (c *connection) closeStream(s *stream) {
	if s == nil {
		return
	}
	c.unreadSize -= len(s.input)
	if s.isClosed, s.input = true, nil; s.cancel != nil {
		s.cancel()
		s.inputChanged.Broadcast()
	}
	if s.isHandlerRunning {
		c.windowChanged.Broadcast()
		return
	}
	s.reservation.Release()
	delete(c.streams, s.id)
	c.finishDrain()
}

// enforceTimeouts samples the connection, which spares each call a timer.
func (c *connection) enforceTimeouts() {
	var previousStreamID uint32
	for activeAt := time.Now(); time.Since(activeAt) < idleTimeout; {
		if !syncutil.Sleep(c.ctx, stallTimeout) {
			return
		}
		c.mutex.Lock()
		if len(c.streams) > 0 || c.lastStreamID != previousStreamID {
			activeAt, previousStreamID = time.Now(), c.lastStreamID
		}
		for _, s := range c.streams {
			s.checkInputStall()
		}
		c.mutex.Unlock()
		c.requestFlush()
	}
	c.startDrain()
}

func (c *connection) startDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDraining {
		return // A second GOAWAY must not name a higher stream ID.
	}
	c.isDraining = true
	_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil) // See deadlineWriter.
	c.requestFlush()
	c.finishDrain()
}

func (c *connection) finishDrain() {
	if c.isDraining && len(c.streams) == 0 {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // It fails only on a closed socket.
	}
}

func (c *connection) close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if code, isViolation := errors.AsType[http2.ConnectionError](cause); isViolation {
		_ = cmp.Or(c.framer.WriteGoAway(c.lastStreamID, http2.ErrCode(code), nil), c.output.Flush()) // See deadlineWriter.
	}
	c.socket.Close()
	c.cancel()
	for _, s := range c.streams {
		c.closeStream(s)
	}
}
