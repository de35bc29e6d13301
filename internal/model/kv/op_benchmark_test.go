package kv

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/model/wire"
)

// BenchmarkReadOps decodes a fragment of an address list into a reused buffer, and a forwarded list without one.
func BenchmarkReadOps(b *testing.B) {
	for _, opCount := range []int{4000, MaxTransactionOps} {
		ops := make([]Op, opCount)
		for i := range ops {
			ops[i] = Op{Key: fmt.Appendf(nil, "block/10.%d.%d.%d", i>>16, i>>8&255, i&255), Value: []byte("1")}
		}
		encoded, buffer := AppendOps(nil, ops), make([]Op, 4000)
		b.Run(fmt.Sprint(opCount), func(b *testing.B) {
			for b.Loop() {
				if decoded := ReadOpsInto(buffer, wire.NewReader(encoded)); len(decoded) != opCount {
					b.Fatalf("decoded %d operations, expected %d", len(decoded), opCount)
				}
			}
		})
	}
}
