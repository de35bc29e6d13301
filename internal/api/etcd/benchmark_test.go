package etcd

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// BenchmarkRange includes the client. Its profile separates the two sides.
func BenchmarkRange(b *testing.B) {
	f := startLoopbackServer(b)
	f.putKeys(700, "a")
	client := pb.NewKVClient(f.newClient("").ActiveConnection())
	request := &pb.RangeRequest{Key: []byte("a"), Serializable: true}
	b.ReportAllocs()
	b.SetParallelism(32)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if response, err := client.Range(f.ctx, request); response.GetCount() != 1 {
				b.Errorf("Range = %v, %v, expected one key", response, err)
				return
			}
		}
	})
}
