package kv

import (
	"iter"
	"runtime/debug"
)

const (
	// A batch of ScanAhead ends at either limit. It takes about 100 µs to read, and fits in the processor's cache.
	maxBatchItemCount, maxBatchSize = 512, 128 << 10
	// readAheadBatchCount batches exist at a time.
	readAheadBatchCount = 8
	// Nothing is read beyond a batch of largeBatchSize until the caller has finished it. Eight decoded values of the
	// largest size would take 128 MiB, which no reservation covers.
	largeBatchSize = 1 << 20
)

// ScanAhead yields what scan(keys) does. If that is more than one batch, another goroutine reads the rest
// ahead of the caller, so the bytes of each item must stay valid. That goroutine ends before the sequence does.
// Its panics, which include faults on mapped memory, are raised in the caller.
func ScanAhead(keys Range, scan func(Range) iter.Seq[Item]) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		var batch itemBatch
		rest := keys
		for item := range scan(keys) {
			if !yield(item) {
				return
			}
			if batch.countItem(&item) {
				rest.Start = KeyRange(item.Key).End
				break
			}
		}
		if batch.isFull() {
			yieldAhead(scan(rest), yield)
		}
	}
}

type itemBatch struct {
	items           []Item
	itemCount, size int
}

// countItem reports whether b is full with item.
func (b *itemBatch) countItem(item *Item) bool {
	b.itemCount, b.size = b.itemCount+1, b.size+len(item.Key)+len(item.Value)
	return b.isFull()
}

func (b *itemBatch) isFull() bool { return b.itemCount >= maxBatchItemCount || b.size >= maxBatchSize }

func yieldAhead(items iter.Seq[Item], yield func(Item) bool) {
	// Neither channel ever blocks a sender.
	filled, emptied := make(chan []Item, readAheadBatchCount), make(chan []Item, readAheadBatchCount)
	for range readAheadBatchCount - 1 {
		emptied <- nil
	}
	var recovered any
	go func() {
		defer close(filled)
		defer func() { recovered = recover() }()
		debug.SetPanicOnFault(true)
		var batch itemBatch
		var buffers [][]Item
		for item := range items {
			if batch.items = append(batch.items, item); !batch.countItem(&item) {
				continue
			}
			filled <- batch.items
			for len(buffers) == 0 || batch.size >= largeBatchSize && len(buffers) < readAheadBatchCount {
				buffer, isOpen := <-emptied
				if !isOpen {
					return
				}
				buffers = append(buffers, buffer)
			}
			last := len(buffers) - 1
			batch, buffers = itemBatch{items: buffers[last][:0]}, buffers[:last]
		}
		filled <- batch.items
	}()
	defer func() {
		close(emptied)
		for range filled { //nolint:revive // The goroutine must not read a state that the caller has released.
		}
		if recovered != nil {
			panic(recovered)
		}
	}()
	for batch := range filled {
		for i := range batch {
			if !yield(batch[i]) {
				return
			}
		}
		clear(batch[max(len(batch)-1, 0):]) // Only the last item of a batch can be large.
		emptied <- batch
	}
}
