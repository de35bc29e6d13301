package grpcserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errStreamClosed = status.Error(codes.Canceled, "the stream is closed")

// stream is one call. It implements the methods of grpc.ServerStream and
// grpc.ServerTransportStream that are defined here. Exported methods lock the
// connection's mutex, and the others require it unless they say otherwise.
type stream struct {
	grpc.ServerStream // Always nil.

	connection                    *connection
	id                            uint32
	path                          string
	method                        *Method
	requestHeader, responseHeader []hpack.HeaderField

	// ctx and cancel are set when the handler starts.
	ctx    context.Context
	cancel context.CancelFunc

	// input holds the bytes that RecvMsg has not consumed.
	input        []byte
	inputChanged sync.Cond
	sendWindow   int

	// reservation covers the stream, input and, with decodedSize, the last request.
	reservation Reservation
	decodedSize int
	// wasInputIncomplete is set by checkInputStall, until a message is consumed.
	wasInputIncomplete bool

	isInputEnded, isHandlerRunning, isHeaderSent, isClosed bool
}

// splitMessage returns the first message of input, or nil if it is incomplete.
func splitMessage(input []byte) (message, rest []byte, err error) {
	if len(input) < prefixSize {
		return nil, input, nil
	}
	switch size := int(binary.BigEndian.Uint32(input[1:])); {
	case input[0] != 0:
		return nil, input, status.Error(codes.Unimplemented, "compressed messages are not supported")
	case size > MaxRequestSize:
		return nil, input, status.Errorf(codes.ResourceExhausted, "request size in bytes is %d, over the limit of %d", size, MaxRequestSize)
	case len(input) < prefixSize+size:
		return nil, input, nil
	default:
		return input[prefixSize:][:size], input[prefixSize+size:], nil
	}
}

// receiveData answers the call inline or starts its handler, once that is possible.
func (s *stream) receiveData(data []byte, isLast bool) {
	if s.isInputEnded = isLast; isLast && len(s.input) == 0 && !s.isHandlerRunning && s.answerInline(data) {
		return
	}
	if len(data) > 0 && s.reservation.Grow(len(data)) != nil {
		s.sendStatus(errRequestOverBudget)
		return
	}
	s.input, s.connection.unreadSize = append(s.input, data...), s.connection.unreadSize+len(data)
	if s.isHandlerRunning {
		s.inputChanged.Broadcast()
	} else if _, _, err := splitMessage(s.input); err != nil || isLast || s.method.Stream != nil {
		s.startHandler()
	}
}

// checkInputStall ends the call if it already awaited the same message at the previous check.
func (s *stream) checkInputStall() {
	message, _, _ := splitMessage(s.input)
	isIncomplete := message == nil && (len(s.input) > 0 || !s.isHandlerRunning)
	if isIncomplete && s.wasInputIncomplete {
		s.sendStatus(status.Errorf(codes.InvalidArgument, "the request is incomplete after %v", stallTimeout))
	}
	s.wasInputIncomplete = isIncomplete
}

func (s *stream) answerInline(input []byte) (isAnswered bool) {
	request, _, _ := splitMessage(input) // The handler reports any error.
	if request == nil || s.method.Inline == nil {
		return false
	}
	response, header := s.method.Inline(s.requestHeader, request, s.connection.inlineBuffer[:0])
	// This goroutine receives the window updates, so it must not wait for one.
	if response == nil || !s.tryWriteResponse(response, header) {
		return false
	}
	s.connection.inlineBuffer = response
	s.sendStatus(nil)
	return true
}

func (s *stream) startHandler() {
	c := s.connection
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	if s.isHandlerRunning = true; s.method.Stream != nil {
		c.goroutines.Go(func() {
			s.addContextValues()
			s.finishHandler(s.method.Stream(nil, s))
		})
		return
	}
	request, err := s.consumeMessage() // The input has ended or is invalid, so this does not wait.
	c.goroutines.Go(func() { s.runUnary(request, err) })
}

// addContextValues runs on the handler's goroutine, without the mutex.
func (s *stream) addContextValues() {
	incoming := make(metadata.MD, len(s.requestHeader))
	for _, field := range s.requestHeader {
		incoming[field.Name] = append(incoming[field.Name], field.Value)
	}
	s.ctx = grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(s.ctx, incoming), transportStream{s})
}

// finishHandler locks the mutex and ends the call with err.
func (s *stream) finishHandler(err error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.isHandlerRunning = false
	s.sendStatus(err)
	s.connection.requestFlush()
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) Method() string { return s.path }

// SetHeader adds to the header, which is sent with the first message.
func (s *stream) SetHeader(header metadata.MD) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for name, values := range header {
		for _, value := range values {
			s.responseHeader = append(s.responseHeader, hpack.HeaderField{Name: name, Value: value})
		}
	}
	return nil
}

// transportStream exists because the two interfaces of a stream disagree on SetTrailer.
type transportStream struct{ *stream }

func (transportStream) SetTrailer(metadata.MD) error { return errors.ErrUnsupported }

func (s *stream) RecvMsg(target any) error {
	s.connection.mutex.Lock()
	message, err := s.consumeMessage()
	s.connection.mutex.Unlock()
	if err != nil {
		return err
	}
	return decodeMessage(message, target, func(overhead int) error { return s.reserveDecoded(len(message), overhead) })
}

// decodeMessage first passes the memory that decoding adds to reserve.
func decodeMessage(message []byte, target any, reserve func(overhead int) error) error {
	decoded := target.(proto.Message)
	if err := reserve(MessageOverhead * countMessages(message, decoded.ProtoReflect().Descriptor(), 0)); err != nil {
		return err
	}
	if err := (proto.UnmarshalOptions{RecursionLimit: maxMessageDepth}).Unmarshal(message, decoded); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode the request: %v", err)
	}
	return nil
}

// reserveDecoded replaces the reservation of the previous request. That of the
// consumed input now covers the decoded bytes.
func (s *stream) reserveDecoded(size, overhead int) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.isClosed {
		return errStreamClosed
	}
	s.reservation.shrink(s.decodedSize)
	s.decodedSize, s.wasInputIncomplete = prefixSize+size, false
	err := s.reservation.Grow(overhead)
	if err == nil {
		s.decodedSize += overhead
	}
	return err
}

func (s *stream) consumeMessage() ([]byte, error) {
	c := s.connection
	for ; !s.isClosed; s.inputChanged.Wait() {
		switch message, rest, err := splitMessage(s.input); {
		case err != nil:
			return nil, err
		case message != nil:
			if s.input, c.unreadSize = rest, c.unreadSize-prefixSize-len(message); len(rest) == 0 {
				s.input = nil
			}
			if !s.isInputEnded {
				err = c.framer.WriteWindowUpdate(s.id, uint32(prefixSize+len(message)))
				c.requestFlush()
			}
			return message, err
		case !s.isInputEnded:
		case len(s.input) == 0 && s.method.Stream != nil:
			return nil, io.EOF
		default:
			return nil, status.Error(codes.InvalidArgument, "the request is truncated")
		}
	}
	return nil, errStreamClosed
}

func encodeMessage(message any) (Encoded, error) {
	if encoded, isEncoded := message.(Encoded); isEncoded {
		return encoded, nil
	}
	encoded, err := proto.Marshal(message.(proto.Message))
	if err != nil {
		return nil, status.Errorf(codes.Internal, "encode the response: %v", err)
	}
	return encoded, nil
}

// SendMsg sends a proto.Message or an Encoded. It must not be called concurrently.
func (s *stream) SendMsg(message any) error {
	encoded, err := encodeMessage(message)
	if err != nil {
		return err
	}
	reservation, err := s.connection.server.Budget.ReserveResponse(len(encoded))
	if err != nil {
		return err
	}
	defer reservation.Release()
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.isClosed {
		return errStreamClosed
	}
	if !s.isHeaderSent {
		s.encodeHeader(s.responseHeader...)
		s.writeHeaderBlock(false)
	}
	if s.method.Stream != nil { // A unary response is flushed with its status.
		defer s.connection.requestFlush()
	}
	return s.writeMessage(encoded)
}
