package wire

import (
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// coderPool lends its first idle coder, whose tables are the likeliest to be in
// the CPU's cache; the library's own pool uses all of its coders in turn. Its size
// is fixed, because each coder that was ever used keeps about a megabyte.
type coderPool[T any] [8]struct {
	sync.Mutex
	coder *T
}

func (p *coderPool[T]) useCoder(newCoder func() *T, use func(*T)) {
	index := 0
	for index < len(p) && !p[index].TryLock() {
		index++
	}
	if index == len(p) {
		index = rand.N(len(p))
		p[index].Lock()
	}
	defer p[index].Unlock()
	if p[index].coder == nil {
		p[index].coder = newCoder()
	}
	use(p[index].coder)
}

var (
	encoders coderPool[zstd.Encoder]
	decoders coderPool[zstd.Decoder]
)

// The constructors fail only on invalid options. Callers check a SHA-256, which
// makes the frame checksum redundant.
func newEncoder() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(1<<20))
	return encoder
}

func newDecoder() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	return decoder
}

// Compress returns data as one zstd frame that states its decompressed size.
func Compress(data []byte) (compressed []byte) {
	encoders.useCoder(newEncoder, func(encoder *zstd.Encoder) {
		compressed = encoder.EncodeAll(data, make([]byte, 0, len(data)/2+32))
	})
	return compressed
}

// Decompress reverses Compress. It refuses a result larger than maxSize before
// allocating it. It overwrites buffer, which may be nil, if the result fits in it.
func Decompress(buffer, compressed []byte, maxSize int) (data []byte, err error) {
	var header zstd.Header
	if err := header.Decode(compressed); err != nil {
		return nil, fmt.Errorf("%w: zstd header: %w", ErrMalformed, err)
	}
	if !header.HasFCS || header.FrameContentSize > uint64(maxSize) {
		return nil, fmt.Errorf("%w: decompressed size is missing or exceeds %d bytes", ErrMalformed, maxSize)
	}
	// The decoder uses its fast copies, which write past the end of a match, only with 32 bytes of spare capacity.
	// The library does not export that number, so this one has a margin.
	const copyPadding = 64
	capacity := int(header.FrameContentSize) + copyPadding
	if capacity > len(buffer) {
		buffer = make([]byte, capacity)
	}
	decoders.useCoder(newDecoder, func(decoder *zstd.Decoder) {
		data, err = decoder.DecodeAll(compressed, buffer[:0:capacity])
	})
	if err != nil {
		return nil, fmt.Errorf("%w: zstd: %w", ErrMalformed, err)
	}
	return data, nil
}
