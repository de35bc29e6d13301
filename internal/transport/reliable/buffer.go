package reliable

import (
	"sync"

	"github.com/hulvane/epilog/internal/transport/erasure"
)

// groupBuffer holds a group of a transfer, including the padding of its last shard. Reusing these
// buffers saves clearing and collecting as many bytes as are transferred.
type groupBuffer [maxGroupSize + erasure.MaxDataCount]byte

var groupBuffers = sync.Pool{New: func() any { return new(groupBuffer) }}

// allocateGroup returns memory with arbitrary content for size bytes, and a margin for padding or a header.
func allocateGroup(size, margin int) []byte {
	if size < fragmentSize {
		return make([]byte, size+margin)
	}
	return groupBuffers.Get().(*groupBuffer)[:]
}

// releaseGroup takes a prefix of what allocateGroup returned, once nothing refers to its memory.
func releaseGroup(data []byte) {
	if cap(data) == len(groupBuffer{}) {
		groupBuffers.Put((*groupBuffer)(data[:cap(data)]))
	}
}
