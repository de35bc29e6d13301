package follower

import (
	"bytes"
	"errors"
	"io"
	"math"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

func buildResponse(t testing.TB) []byte {
	var response bytes.Buffer
	sealed := blocktest.NewChain().SealOps(blocktest.Put("key", "value"))
	testutil.RequireNoError(t, errors.Join(
		WriteJSONFrame(&response, FrameHello, Hello{Authorities: []byte("PEM")}),
		WriteJSONFrame(&response, FrameStatus,
			Status{ClusterID: "own", Head: sealed.Position(), Staleness: new(pollInterval)}),
		WriteFrame(&response, FrameBlocks, wire.AppendBytes(nil, sealed.Bytes())),
		WriteFrame(&response, FrameCheckpoint, wire.AppendBytes(nil, sealed.Bytes())),
		WriteError(&response, errcode.New(errcode.NotReady, "the end"))))
	return response.Bytes()
}

func TestTruncatedResponseGivesOnlyWholeFrames(t *testing.T) {
	response := buildResponse(t)
	for size := range len(response) + 1 {
		input, copied := bytes.NewReader(response[:size]), &bytes.Buffer{}
		frame, err := ReadFrame(input)
		for ; err == nil; frame, err = ReadFrame(input) {
			testutil.RequireNoError(t, WriteFrame(copied, frame.Kind, frame.Payload))
		}
		isExpected := errors.Is(err, io.ErrUnexpectedEOF)
		if size == len(response) {
			isExpected = errcode.Of(err) == errcode.NotReady
		} else if copied.Len() == size {
			isExpected = errors.Is(err, io.EOF)
		}
		if !isExpected || !bytes.HasPrefix(response, copied.Bytes()) {
			t.Fatalf("%d bytes give frames of %d bytes and the error %v", size, copied.Len(), err)
		}
	}
}

func FuzzReadResponse(f *testing.F) {
	f.Add(buildResponse(f))
	f.Add(appendFrameHeader(nil, FrameChunk, maxPayloadSize))
	f.Add(appendFrameHeader(nil, FrameChunk, math.MaxInt32))
	runner := NewRunner(Config{
		Receiver: &StoreReceiver{}, GetClusterID: func() string { return "own" },
		AcceptHello: func(Hello) error { return nil },
	})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		response, size := &Response{session: &Session{runner: runner}, input: bytes.NewReader(encoded)}, 0
		for frame, err := response.ReadFrame(); err == nil; frame, err = response.ReadFrame() {
			if size += frameHeaderSize + len(frame.Payload); !bytes.HasSuffix(encoded[:size], frame.Payload) {
				t.Fatalf("the payload of the frame that ends at byte %d differs from the input", size)
			}
			if status, err := runner.decodeStatus(frame.Payload); err == nil && status.getStaleness() < 0 {
				t.Fatalf("accepted a staleness of %v", status.getStaleness())
			}
			_, _ = protocol.ParseCheckpoint(frame.Payload, blocktest.Key{}) // It must not panic.
			expected := protocol.Request{History: 1, Span: block.Span{First: 1, Last: math.MaxUint64}}
			if blocks, err := protocol.DecodeBlocks(frame.Payload, expected, blocktest.Key{}); err == nil &&
				blocks[0].Sequence != 1 {
				t.Fatalf("accepted block %d in place of block 1", blocks[0].Sequence)
			}
		}
	})
}
