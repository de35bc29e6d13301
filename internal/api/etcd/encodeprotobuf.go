package etcd

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

// maxEnvelopeSize bounds the encoded size of a RangeResponse without items, and of a
// KeyValue apart from its key and value.
const maxEnvelopeSize = 64

// protobufEncoding is the encoding of gRPC. The field numbers are those of etcd's
// rpc.proto and kv.proto.
type protobufEncoding struct{}

func (protobufEncoding) encodeResponse(message proto.Message) ([][]byte, error) {
	encoded, err := proto.Marshal(message)
	return [][]byte{encoded}, err
}

func (protobufEncoding) encodeRange(result *rangeResult, header *pb.ResponseHeader) ([]byte, error) {
	buffer := appendLength(make([]byte, 0, result.estimateSize(maxEnvelopeSize)), 1, proto.Size(header))
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, header)
	for i := range result.items {
		buffer = appendItem(buffer, 2, &result.items[i])
	}
	return appendNumber(appendNumber(buffer, 3, protowire.EncodeBool(result.hasMore)), 4, uint64(result.count)), err
}

func (protobufEncoding) appendEvent(buffer []byte, change *watch.Change, includesPrevious bool) []byte {
	eventType, hasPrevious := mvccpb.Event_PUT, includesPrevious && change.Previous != nil
	if change.Deleted {
		eventType = mvccpb.Event_DELETE
	}
	size := measureNumber(uint64(eventType)) + measureBytes(measureItem(&change.Item))
	if hasPrevious {
		size += measureBytes(measureItem(change.Previous))
	}
	buffer = appendItem(appendNumber(appendLength(buffer, 11, size), 1, uint64(eventType)), 2, &change.Item)
	if hasPrevious {
		buffer = appendItem(buffer, 3, change.Previous)
	}
	return buffer
}

func (protobufEncoding) encodeWatchResponse(response *pb.WatchResponse, events [][]byte) ([][]byte, error) {
	encoded, err := proto.Marshal(response)
	return append([][]byte{encoded}, events...), err
}

func appendItem(buffer []byte, field protowire.Number, item *kv.Item) []byte {
	buffer = appendBytes(appendLength(buffer, field, measureItem(item)), 1, item.Key)
	buffer = appendNumber(appendNumber(appendNumber(buffer, 2, item.CreateIndex), 3, item.ModIndex), 4, item.Version)
	return appendNumber(appendBytes(buffer, 5, item.Value), 6, uint64(item.LeaseID))
}

func appendLength(buffer []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(length))
}

func appendBytes(buffer []byte, field protowire.Number, data []byte) []byte {
	if len(data) == 0 {
		return buffer
	}
	return append(appendLength(buffer, field, len(data)), data...)
}

func appendNumber(buffer []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}

// measureItem returns the size of a KeyValue without its own tag and length.
func measureItem(item *kv.Item) int {
	return measureBytes(len(item.Key)) + measureBytes(len(item.Value)) + measureNumber(uint64(item.LeaseID)) +
		measureNumber(item.CreateIndex) + measureNumber(item.ModIndex) + measureNumber(item.Version)
}

// tagSize holds for field numbers below 16.
const tagSize = 1

func measureBytes(length int) int {
	if length == 0 {
		return 0
	}
	return tagSize + protowire.SizeBytes(length)
}

func measureNumber(value uint64) int {
	if value == 0 {
		return 0
	}
	return tagSize + protowire.SizeVarint(value)
}
