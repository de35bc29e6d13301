package gossip

import (
	"math/rand/v2"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestBuffersOfASmallNodeFollowItsMemoryLimit(t *testing.T) {
	const memoryLimit, maxSize, blockSize = 192 << 20, 192 << 20 / 16, 1 << 20
	core := NewCore(CoreConfig{
		Self: peer.Info{Name: "self", Role: peer.Voter}, Applied: block.Origin, ProofKey: blocktest.Key{},
		Random: rand.New(rand.NewPCG(1, 1)), MemoryLimit: memoryLimit,
	}, 0)
	chain, value := blocktest.NewChain(), make([]byte, blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	for range 2 * maxSize / blockSize {
		core.Publish(0, chain.SealOps(kv.Op{Key: []byte("key"), Value: value}))
	}
	if size := core.window.byteCount; size > maxSize || size < maxSize/2 {
		t.Errorf("the window holds %d bytes, expected nearly %d", size, maxSize)
	}
	for i := range uint64(2 * maxSize / blockSize) {
		id := blockID{history: chain.Head.History, sequence: chain.Head.Sequence + 2 + i}
		core.gaps.findAssembly(&neighbor{}, &shard{id: id, blockSize: blockSize})
	}
	if size := core.gaps.assemblyBytes; size > maxSize || size < maxSize/2 {
		t.Errorf("the assemblies hold %d bytes, expected nearly %d", size, maxSize)
	}
}
