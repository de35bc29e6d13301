package follower

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// FrameKind says what the payload of a Frame holds.
type FrameKind byte

// The kinds of frame. A reader skips one that it does not know, so a newer upstream may add some.
const (
	// FrameError holds an errcode.Error in JSON, and ends the response.
	FrameError FrameKind = iota
	// FrameResult holds the result of a call.
	FrameResult
	// FrameHello holds a Hello in JSON. It is the first frame of MethodStream.
	FrameHello
	// FrameStatus holds a Status in JSON.
	FrameStatus
	// FrameBlocks holds consecutive blocks as they are stored, each after its length.
	FrameBlocks
	// FrameCheckpoint holds a manifest and the block that certifies it, and ends the response.
	FrameCheckpoint
	// FrameChunk, FrameDifference and FrameUnavailable each answer the next element of a ChunkRequest.
	FrameChunk
	FrameDifference
	FrameUnavailable
	// FrameSegments is empty. The rest of the response is a stream of package subflow, which holds the further frames.
	// It is sent only for a request with SubflowsHeader.
	FrameSegments
)

const (
	// frameHeaderSize covers the kind and the little-endian length of the payload.
	frameHeaderSize = 5
	// maxPayloadSize exceeds a chunk that ends with the largest value, and the manifest of a terabyte.
	maxPayloadSize = 128 << 20
	// maxPreallocatedSize holds a usual chunk. Memory for a larger payload is taken only as its bytes arrive.
	maxPreallocatedSize = 4 << 20
)

// Frame is the unit of every response.
type Frame struct {
	Kind    FrameKind
	Payload []byte
}

func appendFrameHeader(buffer []byte, kind FrameKind, payloadSize int) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, byte(kind)), uint32(payloadSize))
}

// WriteFrame sends a frame in one call of output.
func WriteFrame(output io.Writer, kind FrameKind, payload []byte) error {
	header := appendFrameHeader(make([]byte, 0, frameHeaderSize+len(payload)), kind, len(payload))
	_, err := output.Write(append(header, payload...))
	return err
}

// WriteJSONFrame is WriteFrame for the JSON encoding of message.
func WriteJSONFrame(output io.Writer, kind FrameKind, message any) error {
	payload, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return WriteFrame(output, kind, payload)
}

// WriteError ends a response with cause.
func WriteError(output io.Writer, cause error) error {
	return WriteJSONFrame(output, FrameError, errcode.From(cause))
}

// ReadFrame returns the next frame, or io.EOF at the end of input. It returns a FrameError as an *errcode.Error.
func ReadFrame(input io.Reader) (Frame, error) { return readFrameAndNotify(input, func(int64) {}) }

func readFrameAndNotify(input io.Reader, onHeader func(payloadSize int64)) (Frame, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return Frame{}, err
	}
	kind, size := FrameKind(header[0]), int64(binary.LittleEndian.Uint32(header[1:]))
	if size > maxPayloadSize {
		return Frame{}, fmt.Errorf("a frame of kind %d has %d bytes, over the limit of %d", kind, size, maxPayloadSize)
	}
	onHeader(size)
	payload, err := readPayload(input, size)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return Frame{}, fmt.Errorf("read a frame of kind %d with %d bytes: %w", kind, size, err)
	}
	if kind != FrameError {
		return Frame{Kind: kind, Payload: payload}, nil
	}
	var sent errcode.Error
	if json.Unmarshal(payload, &sent) != nil || sent.Code == "" {
		return Frame{}, fmt.Errorf("an error frame holds %.100q, expected a code and a message", payload)
	}
	return Frame{}, &sent
}

func readPayload(input io.Reader, size int64) ([]byte, error) {
	if size <= maxPreallocatedSize {
		payload := make([]byte, size)
		_, err := io.ReadFull(input, payload)
		return payload, err
	}
	var payload bytes.Buffer
	_, err := io.CopyN(&payload, input, size)
	return payload.Bytes(), err
}
