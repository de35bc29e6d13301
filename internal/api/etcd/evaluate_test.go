package etcd

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
)

// countingReader counts the items that its scans visit.
type countingReader struct {
	kv.Reader
	visitCount int
}

func (r *countingReader) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		r.Reader.Scan(space, keys)(func(item kv.Item) bool {
			r.visitCount++
			return yield(item)
		})
	}
}

func TestOverlappingRangeDeletesVisitEachKeyOnce(t *testing.T) {
	t.Parallel()
	f, keys, random := startLoopbackServer(t), listKeys("k", 100), rand.New(rand.NewPCG(1, 2))
	slices.Sort(keys)
	f.putKeys(1, keys...)
	read, err := f.Service.OpenRead(f.ctx, f.Admin, &service.ReadOptions{})
	requireError(t, err, nil)
	defer read.Release()
	ends := append(slices.Clone(keys), "\x00")
	for range 200 {
		e := (&call{ctx: f.ctx, server: f.server}).newEvaluation(&read)
		base := &countingReader{Reader: e.stack.Base}
		e.stack.Base = base
		remaining := maps.Collect(slices.All(keys))
		for range 20 {
			start := random.IntN(len(keys))
			end := min(max(start+random.IntN(25)-2, 0), len(keys))
			request := &pb.DeleteRangeRequest{Key: []byte(keys[start]), RangeEnd: []byte(ends[end])}
			deleted, previousCount := convertRange(request.Key, request.RangeEnd), len(remaining)
			maps.DeleteFunc(remaining, func(_ int, key string) bool { return deleted.Contains([]byte(key)) })
			response, err := e.evaluateDeletion(request)
			requireError(t, err, nil)
			if expected := previousCount - len(remaining); int(response.Deleted) != expected {
				t.Fatalf("deleting %q counted %d keys, expected %d", deleted, response.Deleted, expected)
			}
		}
		if expected := len(keys) - len(remaining); base.visitCount > expected { // The first delete bypasses base.
			t.Fatalf("the deletes visited %d keys, expected at most %d", base.visitCount, expected)
		}
	}
}
