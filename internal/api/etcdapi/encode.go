package etcdapi

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hulvane/epilog/internal/kv"
)

// maxEnvelopeSize bounds the encoded size of a RangeResponse without items, and of a
// KeyValue apart from its key and value.
const maxEnvelopeSize = 64

// appendResponse appends the encoding of buildResponse. It copies each value once,
// straight from the store. The field numbers are those of etcd's rpc.proto and kv.proto.
func (r *rangeResult) appendResponse(buffer []byte, memberID, index uint64) []byte {
	size := maxEnvelopeSize
	for i := range r.items {
		size += maxEnvelopeSize + len(r.items[i].Key) + len(r.items[i].Value)
	}
	header := appendNumber(appendNumber(appendNumber(make([]byte, 0, maxEnvelopeSize), 1, clusterID), 2, memberID), 3, index)
	buffer = append(appendLength(slices.Grow(buffer, size), 1, len(header)), header...)
	for i := range r.items {
		buffer = appendItem(buffer, &r.items[i])
	}
	return appendNumber(appendNumber(buffer, 3, protowire.EncodeBool(r.hasMore)), 4, uint64(r.count))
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
