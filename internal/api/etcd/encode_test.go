package etcd

import (
	"bytes"
	"math"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

// FuzzEncodings requires that the direct encoders produce the bytes of the generic ones.
func FuzzEncodings(f *testing.F) {
	f.Add([]byte("key"), []byte{}, uint64(0), uint8(0))
	f.Add([]byte("key"), []byte{}, uint64(7), uint8(6))
	f.Add([]byte("key"), make([]byte, 20_000), uint64(math.MaxInt64), uint8(3))
	f.Fuzz(func(t *testing.T, key, value []byte, index uint64, itemCount uint8) {
		index, isOdd := index%(math.MaxInt64+1), itemCount%2 == 1
		item := kv.Item{
			Key: append(key, 'k'), Value: value, ModIndex: index, CreateIndex: index / 2, Version: index / 3,
		}
		header := (&Server{memberID: ^index}).newHeader(index)
		for _, e := range []encoding{protobufEncoding{}, jsonEncoding{}} {
			requireEncoding := func(actual []byte, message proto.Message) {
				t.Helper()
				parts, err := e.encodeResponse(message)
				if expected := slices.Concat(parts...); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("%T encoded %.300q, expected %.300q, %v", e, actual, expected, err)
				}
			}
			result := rangeResult{
				items: slices.Repeat([]kv.Item{item}, int(itemCount)), count: int64(index / 5), hasMore: isOdd,
			}
			encoded, err := e.encodeRange(&result, header)
			requireError(t, err, nil)
			requireEncoding(encoded, result.buildResponse(header))

			events := [][]byte{
				e.appendEvent(nil, &watch.Change{Item: item, Previous: &item}, false),
				e.appendEvent(e.appendEvent(nil, &watch.Change{Item: item}, true),
					&watch.Change{Item: item, Previous: &item, Deleted: true}, true),
			}
			response := &pb.WatchResponse{Header: header, WatchId: int64(itemCount), Fragment: isOdd}
			parts, err := e.encodeWatchResponse(response, events)
			requireError(t, err, nil)
			copied := copyItem(item)
			response.Events = []*mvccpb.Event{
				{Kv: copied}, {Kv: copied}, {Type: mvccpb.Event_DELETE, Kv: copied, PrevKv: copied},
			}
			requireEncoding(slices.Concat(parts...), response)
		}
	})
}

func TestLargeJSONResponseIsEncodedInSmallParts(t *testing.T) {
	t.Parallel()
	header := &pb.ResponseHeader{Revision: 7}
	small := &mvccpb.KeyValue{Key: []byte("a"), Value: make([]byte, 10_000), ModRevision: 7}
	large := &mvccpb.KeyValue{Key: []byte("b"), Value: make([]byte, chunkSize), Version: 2}
	items := append(slices.Repeat([]*mvccpb.KeyValue{small}, 300), large)
	nested := &pb.TxnResponse{Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{PrevKv: large}}},
		{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: &pb.DeleteRangeResponse{PrevKvs: items}}},
		{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: &pb.TxnResponse{}}},
	}}
	response := &pb.TxnResponse{Header: header, Succeeded: true, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Kvs: items, More: true, Count: 9}}},
		{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: nested}},
	}}
	expected, err := jsonEncoding{}.encodeMessage(response)
	requireError(t, err, nil)
	parts, err := jsonEncoding{}.encodeResponse(response)
	requireError(t, err, nil)
	if actual := slices.Concat(parts...); !bytes.Equal(actual, expected) {
		t.Errorf("text has %d bytes, and differs from the %d of encodeMessage", len(actual), len(expected))
	}
	for i, part := range parts {
		if cap(part) > 2*chunkSize {
			t.Errorf("part %d holds %d bytes, expected at most %d", i, cap(part), 2*chunkSize)
		}
	}
}
