package kv

import "iter"

// ListBuilder collects a list of unknown length that may have millions of elements. The zero value is empty.
//
// A slice that grows by half is copied to three times its final size in fresh memory, and the page faults of that
// were a fifth of the evaluation of a large publication. A ListBuilder adds segments instead, and moves no element.
type ListBuilder[T any] struct {
	segments [][]T
	length   int
}

// Append adds element, and returns its address, which stays valid.
func (b *ListBuilder[T]) Append(element T) *T {
	const minSegmentLength = 4
	last := len(b.segments) - 1
	if last < 0 || len(b.segments[last]) == cap(b.segments[last]) {
		b.segments = append(b.segments, make([]T, 0, min(max(b.length, minSegmentLength), copyStepOpCount)))
		last++
	}
	b.segments[last], b.length = append(b.segments[last], element), b.length+1
	return &b.segments[last][len(b.segments[last])-1]
}

// Len returns the number of elements.
func (b *ListBuilder[T]) Len() int { return b.length }

// All yields the address of each element, in order.
func (b *ListBuilder[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, segment := range b.segments {
			for i := range segment {
				if !yield(&segment[i]) {
					return
				}
			}
		}
	}
}

// GetSegments returns the elements in consecutive parts, which suit one goroutine each.
func (b *ListBuilder[T]) GetSegments() [][]T { return b.segments }

// ByteArena makes many small copies in few allocations. One copy keeps its whole allocation reachable,
// so it is for bytes that end together. The zero value is ready to use.
type ByteArena struct {
	free []byte
	// allocatedSize makes the allocations double, so a few small copies take little memory.
	allocatedSize int
}

// Allocate returns size zero bytes without spare capacity.
func (a *ByteArena) Allocate(size int) []byte {
	const maxSharedSize, maxAllocationSize = 2 << 10, 64 << 10
	if size > maxSharedSize || size == 0 {
		return make([]byte, size)
	}
	if size > len(a.free) {
		a.free = make([]byte, max(size, min(a.allocatedSize, maxAllocationSize)))
		a.allocatedSize += len(a.free)
	}
	data := a.free[:size:size]
	a.free = a.free[size:]
	return data
}

// Clone is bytes.Clone.
func (a *ByteArena) Clone(data []byte) []byte {
	if data == nil {
		return nil
	}
	clone := a.Allocate(len(data))
	copy(clone, data)
	return clone
}
