package wire

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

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
	// pausingEncoders is separate, so that Compress never waits for a pause.
	pausingEncoders coderPool[zstd.Encoder]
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

// CompressInSteps is Compress for background work: it calls pause with the duration
// of each step, which is a fraction of a millisecond. It overwrites buffer.
func CompressInSteps(buffer, data []byte, pause func(time.Duration)) []byte {
	if len(data) == 0 {
		return Compress(data) // An empty stream would not state its size.
	}
	const stepSize = 64 << 10 // The encoder's block size.
	compressed := bytes.NewBuffer(buffer[:0])
	pausingEncoders.useCoder(newEncoder, func(encoder *zstd.Encoder) {
		encoder.ResetContentSize(compressed, int64(len(data)))
		for step := range slices.Chunk(data, stepSize) {
			start := time.Now()
			_, _ = encoder.Write(step) // Writes to a bytes.Buffer cannot fail.
			pause(time.Since(start))
		}
		_ = encoder.Close()
	})
	return compressed.Bytes()
}

// Decompress reverses Compress. It refuses a result larger than maxSize before
// allocating it.
func Decompress(compressed []byte, maxSize int) ([]byte, error) {
	return DecompressInto(nil, compressed, maxSize)
}

// DecompressInto is Decompress, overwriting buffer if its capacity suffices.
func DecompressInto(buffer, compressed []byte, maxSize int) (data []byte, err error) {
	var header zstd.Header
	if err := header.Decode(compressed); err != nil {
		return nil, fmt.Errorf("%w: zstd header: %w", ErrMalformed, err)
	}
	if !header.HasFCS || header.FrameContentSize > uint64(maxSize) {
		return nil, fmt.Errorf("%w: decompressed size is missing or exceeds %d bytes", ErrMalformed, maxSize)
	}
	// The decoder copies in 16-byte steps where the capacity allows it.
	const copyPadding = 16
	capacity := int(header.FrameContentSize) + copyPadding
	if cap(buffer) < capacity {
		buffer = make([]byte, 0, capacity)
	}
	decoders.useCoder(newDecoder, func(decoder *zstd.Decoder) {
		data, err = decoder.DecodeAll(compressed, buffer[:0:capacity])
	})
	if err != nil {
		return nil, fmt.Errorf("%w: zstd: %w", ErrMalformed, err)
	}
	return data, nil
}
