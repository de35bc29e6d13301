package etcd

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/base/timeslice/timeslicetest"
)

func TestRevocationEndsALargeRange(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	f.putKeys(chunkSize, listKeys("k", 3)...)
	stream, err := f.dialWithStaticWindow().NewStream(f.withNewToken("reader").ctx,
		&grpc.StreamDesc{ServerStreams: true}, pb.KV_Range_FullMethodName)
	requireError(t, err, nil)
	requireError(t, stream.SendMsg(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}), nil)
	f.waitUntilReserved(chunkSize)
	f.revokeAndWaitForRelease("reader")
	if err := stream.RecvMsg(&pb.RangeResponse{}); err == nil {
		t.Error("the response arrived, expected an error")
	}
}

func TestRangeOfOneLargeValueTakesATimeSlice(t *testing.T) {
	f := startLoopbackServer(t)
	f.putKeys(timeslice.LargeValueSize, "k")
	client := pb.NewKVClient(f.dialWithStaticWindow())
	timeslicetest.RequireWaitForSlot(t, "selectItems", func() {
		if _, err := client.Range(f.ctx, &pb.RangeRequest{Key: []byte("k")}); err != nil {
			t.Error(err)
		}
	})
}
