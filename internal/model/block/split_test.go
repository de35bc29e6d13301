package block_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestSplitFilteredGivesTheBytesOfEncodeFiltered(t *testing.T) {
	source := blocktest.NewChain().SealBody(&block.Body{})
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawBytes := func() []byte { return bytes.Repeat([]byte{byte(random.Uint32())}, 1<<random.IntN(16)-1) }
		whole, partial := block.Body{Checkpoint: seed%2 == 0}, block.Body{Checkpoint: seed%2 == 0}
		var omitted [][]byte
		var omittedSizes []int
		for range random.IntN(4) {
			id, start := random.Uint64()>>random.IntN(64), drawBytes()
			put := kv.Op{Key: drawBytes(), Value: drawBytes(), ExpiresAt: random.Int64N(2)}
			partial.Fragments = append(partial.Fragments, block.Fragment{StagingID: id, Ops: []kv.Op{put, put}})
			completed := put
			completed.Value = append(bytes.Clone(start), put.Value...)
			whole.Fragments = append(whole.Fragments, block.Fragment{StagingID: id, Ops: []kv.Op{completed, put}})
			if omittedSizes = append(omittedSizes, len(start)); len(start) > 0 {
				omitted = append(omitted, start)
			}
		}
		expected, err := block.EncodeFiltered(source, &whole)
		testutil.RequireNoError(t, err)
		pieces, err := block.SplitFiltered(source, &partial, omittedSizes)
		testutil.RequireNoError(t, err)
		actual := bytes.Clone(pieces[0])
		for i, start := range omitted {
			actual = append(append(actual, start...), pieces[i+1]...)
		}
		if !bytes.Equal(actual, expected) {
			t.Errorf("seed %d: the pieces give %d other bytes, expected %d", seed, len(actual), len(expected))
		}
	}
}
