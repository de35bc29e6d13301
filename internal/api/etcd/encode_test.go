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
				if expected, err := e.encodeMessage(message); err != nil || !bytes.Equal(actual, expected) {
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
