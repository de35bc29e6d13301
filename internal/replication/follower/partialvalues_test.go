package follower

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// stallingWriter accepts remainingSize bytes. It then calls onStall, and blocks until ctx ends.
type stallingWriter struct {
	ctx           context.Context
	remainingSize int
	onStall       func()
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	if w.remainingSize -= len(data); w.remainingSize >= 0 {
		return len(data), nil
	}
	w.onStall()
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only moves the content of each sync.Pool.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It measures the heap, so it is not parallel.
func TestStreamsOfManyScopesHoldNoCopyOfALargeValue(t *testing.T) {
	const streamCount, partSize = 12, 128 << 10
	chain, upstream, value := blocktest.NewChain(), newScopedNode(t), make([]byte, kv.MaxValueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	start, staged := upstream.Store.Head(), &block.StagedReference{ID: 1}
	for part := range slices.Chunk(value, partSize) {
		fragment, body := block.Fragment{StagingID: staged.ID, PartialValue: part}, &block.Body{}
		if staged.FragmentCount++; staged.FragmentCount == kv.MaxValueSize/partSize {
			fragment = block.Fragment{StagingID: staged.ID, Ops: []kv.Op{{Key: []byte("a/large"), Value: part}}}
			body.Transactions = []block.Transaction{{Modifies: true, Staged: staged}}
		}
		staged.Hash, body.Fragments = fragment.ExtendHash(staged.Hash), []block.Fragment{fragment}
		testutil.RequireNoError(t, upstream.Store.Apply(chain.SealBody(body)))
	}

	for _, needsSnapshot := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		var streams, stalls sync.WaitGroup
		initialSize := measureLiveHeap()
		for i := range streamCount {
			scope := system.NewScope(fmt.Sprint("site-", i), []string{"a/"})
			stalls.Add(1)
			output := &stallingWriter{ctx: ctx, remainingSize: 1 << 20, onStall: sync.OnceFunc(stalls.Done)}
			request := &StreamRequest{Position: start, Scope: scope, IsDamaged: needsSnapshot}
			streams.Go(func() {
				if err := upstream.source.serveScopedStream(ctx, request, scope, output, output); ctx.Err() == nil {
					t.Errorf("the stream has failed: %v", err)
					output.onStall()
				}
			})
		}
		stalls.Wait()
		if size := (measureLiveHeap() - initialSize) / streamCount; size > len(value)/4 {
			t.Errorf("needsSnapshot=%t: each stream holds %d bytes, expected at most %d", needsSnapshot, size,
				len(value)/4)
		}
		cancel()
		streams.Wait()
	}

	receiver, scope := newScopedNode(t), system.NewScope("shop", []string{"a/"})
	defer receiver.connect(upstream, scope)()
	receiver.waitForHead(chain.Head, scope)
	if item, _ := receiver.Store.Acquire().GetItem(kv.User, []byte("a/large")); !bytes.Equal(item.Value, value) {
		t.Errorf("the snapshot has given a value of %d bytes that differs from the upstream's", len(item.Value))
	}
}
