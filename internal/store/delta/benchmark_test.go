package delta

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// BenchmarkSortAndScan measures what a checkpoint does with a layer that far
// exceeds the CPU's caches and whose keys arrived in random order.
func BenchmarkSortAndScan(b *testing.B) {
	const keyCount, valueSize = 3_000_000, 100
	values := &mapped.Region{Data: make([]byte, keyCount*valueSize)}
	for b.Loop() {
		layer := NewLayer()
		for i, number := range rand.New(rand.NewPCG(1, 1)).Perm(keyCount) {
			op := kv.Op{Key: fmt.Appendf(nil, "rules/%010d", number), Value: values.Data[i*valueSize:][:valueSize]}
			copy(op.Value, op.Key)
			layer.Add(&op, 2, StoredValue{op.Value, values, i * valueSize})
		}
		snapshot, startTime := layer.Snapshot(), time.Now()
		snapshot.SortKeys()
		b.ReportMetric(float64(time.Since(startTime))/keyCount, "sort-ns/key")
		startTime = time.Now()
		for cursor := snapshot.NewCursor(kv.User, kv.Range{}, false); cursor.IsValid(); cursor.Advance() {
			if _, err := cursor.MergeItem(&chunk.Record{Key: cursor.Key()}); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(time.Since(startTime))/keyCount, "scan-ns/key")
	}
}
