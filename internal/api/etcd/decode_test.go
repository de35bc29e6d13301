package etcd

import (
	"runtime"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// It measures the allocations of the process, so it does not run in parallel.
func TestWatchesDecodeNoValueThatTheyDoNotSend(t *testing.T) {
	const watchCount, valueSize = 50, 2 << 20
	f, large := startLoopbackServer(t), strings.Repeat("origin=blue;", valueSize/12)
	f.CommitCompressed(blocktest.Put("small", large[:240]))
	f.CommitCompressed(blocktest.Put("a/1", large), blocktest.Put("a/2", large))
	streams := make([]pb.Watch_WatchClient, watchCount)
	for i := range streams {
		streams[i] = f.openStream("", &pb.WatchCreateRequest{Key: []byte("a/"), RangeEnd: []byte("a0")})
		f.receiveResponse(streams[i])
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.CommitOps(blocktest.Put("a/1", "small"), kv.DeletePrefix(kv.User, []byte("a/2")))
	for _, stream := range streams {
		if response := f.receiveResponse(stream); len(response.Events) != 2 {
			t.Fatalf("response = %v, expected 2 events", response)
		}
	}
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > watchCount*valueSize/4 {
		t.Errorf("%d watches allocated %d bytes for two small events", watchCount, size)
	}
}
