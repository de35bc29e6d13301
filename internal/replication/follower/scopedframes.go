package follower

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// The frames of a scoped stream. The payloads of its FrameCompressed frames form one zstd stream, whose content is
// again a sequence of frames, of the other kinds below. A filtered block often has one operation or none, so only
// the blocks before it give the compression a context. That context holds nothing outside the scope.
const (
	FrameCompressed FrameKind = 32 + iota
	// FrameFilteredBlock holds a result of block.EncodeFiltered.
	FrameFilteredBlock
	// FrameStateStart holds the position and the stamp of a snapshot. Its items follow, then the fragments of
	// its open stagings, one in each frame, and then an empty FrameStateEnd.
	FrameStateStart
	FrameStateItem
	FrameStateFragment
	FrameStateEnd
)

// compressionWindowSize bounds the memory of each end of a stream, to about a megabyte.
const compressionWindowSize = 256 << 10

// compressedWriter sends inner frames.
type compressedWriter struct {
	output  io.Writer
	encoder *zstd.Encoder
	// compressed holds what the encoder has produced since the last FrameCompressed.
	compressed bytes.Buffer
}

func newCompressedWriter(output io.Writer) *compressedWriter {
	w := &compressedWriter{output: output}
	// The options are valid. TLS protects the content, so it needs no checksum.
	w.encoder, _ = zstd.NewWriter(&w.compressed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowSize), zstd.WithLowerEncoderMem(true))
	return w
}

// writeFrame may hold the frame back until flush.
func (w *compressedWriter) writeFrame(kind FrameKind, payload []byte) error {
	if err := w.writeHeader(kind, len(payload)); err != nil {
		return err
	}
	return w.writePayload(payload)
}

// writeHeader starts a frame. The next calls of writePayload must supply payloadSize bytes in all.
func (w *compressedWriter) writeHeader(kind FrameKind, payloadSize int) error {
	var header [frameHeaderSize]byte
	_, err := w.encoder.Write(appendFrameHeader(header[:0], kind, payloadSize))
	return err
}

func (w *compressedWriter) writePayload(payload []byte) (err error) {
	for ; err == nil && len(payload) > 0; payload = payload[min(len(payload), blocksFrameSize):] {
		if _, err = w.encoder.Write(payload[:min(len(payload), blocksFrameSize)]); err == nil {
			err = w.sendCompressed()
		}
	}
	return err
}

func (w *compressedWriter) flush() error {
	if err := w.encoder.Flush(); err != nil {
		return err
	}
	return w.sendCompressed()
}

func (w *compressedWriter) sendCompressed() error {
	if w.compressed.Len() == 0 {
		return nil
	}
	defer w.compressed.Reset()
	return WriteFrame(w.output, FrameCompressed, w.compressed.Bytes())
}

// compressedReader reads the inner frames of the outer ones that readOuter returns.
type compressedReader struct {
	readOuter func() (Frame, error)
	decoder   *zstd.Decoder
	// unread is the rest of the last FrameCompressed. outerError is the error of readOuter, with its code.
	unread     []byte
	outerError error
}

// newCompressedReader returns a reader that the caller closes.
func newCompressedReader(readOuter func() (Frame, error)) *compressedReader {
	r := &compressedReader{readOuter: readOuter}
	// The options are valid. Without concurrency, the decoder reads no further than the frame that is asked for.
	r.decoder, _ = zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowSize))
	return r
}

// Read is for the decoder.
func (r *compressedReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		var frame Frame
		if frame, r.outerError = r.readOuter(); r.outerError != nil {
			return 0, r.outerError
		} else if frame.Kind == FrameCompressed {
			r.unread = frame.Payload
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *compressedReader) readFrame() (Frame, error) { return r.readFrameAndNotify(func(int64) {}) }

// readFrameAndNotify calls onHeader with the size of the payload before it reads that.
func (r *compressedReader) readFrameAndNotify(onHeader func(payloadSize int64)) (Frame, error) {
	frame, err := readFrameAndNotify(r.decoder, onHeader)
	if err != nil && r.outerError != nil {
		err = r.outerError
	}
	return frame, err
}

func (r *compressedReader) close() { r.decoder.Close() }

func appendStateStart(buffer []byte, position block.Position, stamp block.Stamp) []byte {
	return stamp.AppendTimes(append(block.AppendPosition(buffer, position), stamp.Format))
}

func decodeStateStart(payload []byte) (block.Position, block.Stamp, error) {
	reader := wire.NewReader(payload)
	position, stamp := block.ReadPosition(reader), block.ReadStamp(reader, reader.Enum(block.FormatVersion))
	return position, stamp, reader.Finish()
}

// appendStateItem encodes item as its put, and the numbers that a put leaves to the store.
func appendStateItem(buffer []byte, space kv.Space, item *kv.Item) []byte {
	put := []kv.Op{{Kind: kv.Put, Space: space, Key: item.Key, Value: item.Value}}
	put[0].SetAttributes(item.GetAttributes())
	return wire.AppendUvarints(kv.AppendOps(buffer, put), item.ModIndex, item.CreateIndex, item.Version)
}

// writeStateItem sends a FrameStateItem. It copies only a small value into buffer, which it returns for reuse.
func (w *compressedWriter) writeStateItem(buffer []byte, space kv.Space, item kv.Item) ([]byte, error) {
	value := item.Value
	if len(value) <= blocksFrameSize {
		buffer = appendStateItem(buffer[:0], space, &item)
		return buffer, w.writeFrame(FrameStateItem, buffer)
	}
	const opCountSize = 1
	item.Value = nil
	head, tail := kv.SplitAtValue(appendStateItem(nil, space, &item), opCountSize, &kv.Op{Key: item.Key}, len(value))
	err := w.writeHeader(FrameStateItem, len(head)+len(value)+len(tail))
	for _, piece := range [][]byte{head, value, tail} {
		if err == nil {
			err = w.writePayload(piece)
		}
	}
	return buffer, err
}

var errMalformedItem = errors.New("an item of the snapshot is not one put")

// decodeStateItem returns an item that aliases payload.
func decodeStateItem(payload []byte) (space kv.Space, item kv.Item, err error) {
	reader := wire.NewReader(payload)
	ops := kv.ReadOps(reader)
	if len(ops) != 1 || ops[0].Kind != kv.Put {
		return 0, item, errors.Join(errMalformedItem, reader.Err())
	}
	item = kv.Item{
		Key: ops[0].Key, Value: ops[0].Value,
		ModIndex: reader.Uvarint(), CreateIndex: reader.Uvarint(), Version: reader.Uvarint(),
	}
	item.SetAttributes(ops[0].GetAttributes())
	return ops[0].Space, item, reader.Finish()
}
