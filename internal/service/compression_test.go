package service_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestLeaderCompressesGrownData(t *testing.T) {
	t.Parallel()
	const keyCount = 12_000
	node := servicetest.Start(t, servicetest.Options{Retention: time.Second})
	var ops []kv.Op
	for i := range keyCount {
		op := kv.Op{Key: fmt.Appendf(nil, "route/%05d", i)}
		for rule := range 12 {
			op.Value = fmt.Appendf(op.Value, `{"origin":"host-%d.origin.example:443","weight":%d,"retry":true},`,
				i*rule%97, (i+rule)%10)
		}
		ops = append(ops, op)
	}
	node.CommitOps(ops...)
	node.WaitUntil("a checkpoint holds the data in a quarter of its size", func() bool {
		stats := node.Store.Stats()
		return stats.BaseKeys == keyCount && stats.BaseBytes < int64(kv.SumSizes(ops)/4)
	})

	view := node.Store.Acquire()
	defer view.Release()
	for _, op := range ops {
		if value, _, _ := view.Get(op.Key); !value.IsCompressed() || !bytes.Equal(value.Decode(), op.Value) {
			t.Fatalf("Get(%s) = %q from %d bytes, expected %q from fewer", op.Key, value.Decode(), len(value.Data),
				op.Value)
		}
	}
	if view.TrainTable() != nil {
		t.Error("TrainTable proposes to replace a table that suits the data")
	}
}
