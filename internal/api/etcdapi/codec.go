package etcdapi

import (
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hulvane/epilog/internal/kv"
)

const (
	// smallBufferSize holds a typical single-key response. gRPC recycles only buffers
	// above 1 KiB.
	smallBufferSize = 2 << 10
	// maxEnvelopeSize bounds the encoded size of a RangeResponse without items, and of
	// a KeyValue apart from its key and value.
	maxEnvelopeSize = 64
)

// encodedRange is a RangeResponse in wire format. Encoding straight from the store
// copies each value once, and allocates no message for it.
type encodedRange struct{ mem.Buffer }

// codec is the protobuf codec, extended to pass an encodedRange through.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, isEncoded := message.(encodedRange); isEncoded {
		return mem.BufferSlice{encoded.Buffer}, nil
	}
	return c.CodecV2.Marshal(message)
}

// responsePool is a mem.BufferPool that, unlike gRPC's, does not clear its buffers.
type responsePool struct{ small, medium sync.Pool }

var responseBuffers responsePool

func (p *responsePool) selectTier(size int) *sync.Pool {
	if size <= smallBufferSize {
		return &p.small
	}
	return &p.medium
}

func (p *responsePool) Get(size int) *[]byte {
	buffer, _ := p.selectTier(size).Get().(*[]byte)
	if buffer == nil || cap(*buffer) < size {
		buffer = new(make([]byte, max(size, smallBufferSize)))
	}
	*buffer = (*buffer)[:size]
	return buffer
}

func (p *responsePool) Put(buffer *[]byte) {
	if cap(*buffer) <= chunkSize {
		p.selectTier(cap(*buffer)).Put(buffer)
	}
}

// encodeResponse is the encoding of buildResponse. The field numbers are those of
// etcd's rpc.proto and kv.proto.
func (r *rangeResult) encodeResponse(memberID, index uint64) encodedRange {
	size := maxEnvelopeSize
	for i := range r.items {
		size += maxEnvelopeSize + len(r.items[i].Key) + len(r.items[i].Value)
	}
	pooled := responseBuffers.Get(size)
	header := appendNumber(appendNumber(appendNumber(make([]byte, 0, maxEnvelopeSize), 1, clusterID), 2, memberID), 3, index)
	buffer := append(appendLength((*pooled)[:0], 1, len(header)), header...)
	for i := range r.items {
		buffer = appendItem(buffer, &r.items[i])
	}
	*pooled = appendNumber(appendNumber(buffer, 3, protowire.EncodeBool(r.hasMore)), 4, uint64(r.count))
	return encodedRange{mem.NewBuffer(pooled, &responseBuffers)}
}

func appendItem(buffer []byte, item *kv.Item) []byte {
	beforeKey := appendLength(make([]byte, 0, maxEnvelopeSize), 1, len(item.Key))
	beforeValue := appendNumber(appendNumber(appendNumber(make([]byte, 0, maxEnvelopeSize), 2, item.CreateIndex), 3, item.ModIndex), 4, item.Version)
	if len(item.Value) > 0 {
		beforeValue = appendLength(beforeValue, 5, len(item.Value))
	}
	buffer = appendLength(buffer, 2, len(beforeKey)+len(item.Key)+len(beforeValue)+len(item.Value))
	return append(append(append(append(buffer, beforeKey...), item.Key...), beforeValue...), item.Value...)
}

func appendLength(buffer []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(length))
}

func appendNumber(buffer []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}
