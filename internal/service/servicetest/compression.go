package servicetest

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/codec"
)

// CommitCompressed is CommitOps that returns once the first put of ops is stored compressed, which
// otherwise takes megabytes of data. Its value must have at least 8 bytes.
func (n *Node) CommitCompressed(ops ...kv.Op) uint64 {
	n.t.Helper()
	index := n.CommitOps(ops...)
	var samples [][]byte
	for _, op := range ops {
		samples = append(samples, op.Key, op.Value)
	}
	const repetitionCount = 8 // Training ignores what is rare.
	request := &txn.Request{Ops: []kv.Op{store.BuildTableOp(codec.Train(slices.Repeat(samples, repetitionCount)))}}
	if _, err := n.Service.Write(n.t.Context(), n.Admin, request); err != nil {
		n.t.Fatal(err)
	}
	n.WaitUntil("a checkpoint has compressed the items", func() bool {
		value, _, _ := n.Store.Acquire().Get(ops[0].Key)
		return value.IsCompressed()
	})
	return index
}
