package checkpoint

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShardIndexEqualsFindShard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte {
		key := bytes.Repeat([]byte{1}, random.IntN(40))
		for range random.IntN(4) {
			key = append(key, []byte{0, 1, 2, 0xff}[random.IntN(4)])
		}
		return key
	}
	for chunkCount := range 100 {
		chunks := make([]ChunkInfo, chunkCount)
		for i := range chunks {
			chunks[i] = ChunkInfo{LastKey: drawKey()}
		}
		slices.SortFunc(chunks, func(a, b ChunkInfo) int { return bytes.Compare(a.LastKey, b.LastKey) })
		shards := NewBase(&Manifest{Chunks: chunks}).Spaces[0]
		searches := make([]ShardSearch, 1000)
		for i := range searches {
			searches[i].Key = drawKey()
		}
		buildShardIndex(shards).FindShards(shards, searches)
		for _, search := range searches {
			if expected := FindShard(shards, search.Key); search.Index != expected {
				t.Fatalf("range of %q among %d = %d, expected %d", search.Key, len(shards), search.Index, expected)
			}
		}
	}
}
