package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// workload generates 40-byte keys and JSON-like values of log-normal size.
type workload struct {
	keyCount, meanValueSize int
	random                  *rand.Rand
	chain                   *blocktest.Chain
	text                    []byte // Values are slices of it.
}

func newWorkload(keyCount, meanValueSize int) *workload {
	w := &workload{
		keyCount: keyCount, meanValueSize: meanValueSize, random: rand.New(rand.NewPCG(1, 2)),
		chain: blocktest.NewChain(),
	}
	for len(w.text) < 4096*meanValueSize {
		w.text = fmt.Appendf(w.text,
			`{"backend":"10.%d.%d.%d:8080","weight":%d,"health_check":{"path":"/healthz","id":"%08x"}},`,
			w.random.IntN(256), w.random.IntN(256), w.random.IntN(256), w.random.IntN(100), w.random.Uint32())
	}
	return w
}

// appendWorkloadKey appends a key that sorts by number. 100 keys share a prefix.
func appendWorkloadKey(buffer []byte, number int) []byte {
	buffer = append(buffer, "routes/tenant-0000000/service/rule-00.v1"...)
	key := buffer[len(buffer)-40:]
	for _, offset := range [...]int{36, 35, 20, 19, 18, 17, 16, 15, 14} {
		key[offset], number = byte('0'+number%10), number/10
	}
	return buffer
}

func (w *workload) drawValue() []byte {
	size := min(len(w.text)/2, int(float64(w.meanValueSize)*math.Exp(0.8*w.random.NormFloat64()-0.32)))
	return w.text[w.random.IntN(len(w.text)/2):][:size]
}

func (w *workload) drawUniform() int { return w.random.IntN(w.keyCount) }

// drawZipf approximates a Zipf distribution of exponent 1, scattered over the keys.
func (w *workload) drawZipf() int {
	const scatteringPrime = 2654435761
	return int(math.Pow(float64(w.keyCount), w.random.Float64())) * scatteringPrime % w.keyCount
}

func (w *workload) drawPuts(count int, drawNumber func() int) []kv.Op {
	ops := make([]kv.Op, count)
	for i := range ops {
		ops[i] = kv.Op{Key: appendWorkloadKey(nil, drawNumber()), Value: w.drawValue()}
	}
	return ops
}

// sealPuts seals the next block, 10 ms after the last.
func (w *workload) sealPuts(count int, drawNumber func() int, isCheckpoint bool) *block.Block {
	w.chain.Time += int64(9 * time.Millisecond)
	return w.chain.SealBody(&block.Body{Checkpoint: isCheckpoint, Transactions: []block.Transaction{
		{Modifies: true, RequestID: fmt.Sprintf("%026d", w.chain.Head.Sequence), Ops: w.drawPuts(count, drawNumber)},
	}})
}

func (w *workload) yieldItems(yield func(kv.Space, kv.Item) bool) {
	for number := range w.keyCount {
		if !yield(kv.User, kv.Item{
			Key: appendWorkloadKey(nil, number), Value: w.drawValue(), ModIndex: 1, CreateIndex: 1, Version: 1,
		}) {
			return
		}
	}
}
