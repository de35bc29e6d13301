package wire

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// The constructors fail only on invalid options. Each concurrent coder holds its
// own tables, so their number is fixed instead of following the core count.
// Callers check a SHA-256, which makes the frame checksum redundant.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(8), zstd.WithDecodeAllCapLimit(true))
)

// Compress returns data as one zstd frame that states its decompressed size.
func Compress(data []byte) []byte { return encoder.EncodeAll(data, make([]byte, 0, len(data)/2+32)) }

// Decompress reverses Compress. It refuses a result larger than maxSize before
// allocating it.
func Decompress(compressed []byte, maxSize int) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(compressed); err != nil {
		return nil, fmt.Errorf("%w: zstd header: %w", ErrMalformed, err)
	}
	if !header.HasFCS || header.FrameContentSize > uint64(maxSize) {
		return nil, fmt.Errorf("%w: decompressed size is missing or exceeds %d bytes", ErrMalformed, maxSize)
	}
	// The decoder copies in 16-byte steps where the capacity allows it.
	const copyPadding = 16
	data, err := decoder.DecodeAll(compressed, make([]byte, 0, header.FrameContentSize+copyPadding))
	if err != nil {
		return nil, fmt.Errorf("%w: zstd: %w", ErrMalformed, err)
	}
	return data, nil
}
