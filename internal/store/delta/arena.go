package delta

import (
	"math/bits"
	"unsafe"

	"github.com/hulvane/epilog/internal/store/mapped"
)

const firstExtentLength = 256

// arena is an append-only array of a pointer-free type. Its extents double in
// length and never move, so readers may use published elements while one writer
// allocates. Index 0 is never allocated and means "none".
type arena[T any] struct {
	extents [25][]T
	regions []*mapped.Region // Keeps the extents mapped.
	last    uint32           // The highest allocated index.
}

func locateElement(index uint32) (extent int, offset uint32) {
	extent = bits.Len32(index/firstExtentLength+1) - 1
	return extent, index - (1<<extent-1)*firstExtentLength
}

func (a *arena[T]) get(index uint32) *T {
	extent, offset := locateElement(index)
	return &a.extents[extent][offset]
}

// getFrom returns the elements from index to the end of its extent.
func (a *arena[T]) getFrom(index uint32) []T {
	extent, offset := locateElement(index)
	return a.extents[extent][offset:]
}

// allocate returns the index of the first of count contiguous elements, whose content is arbitrary.
func (a *arena[T]) allocate(count int) uint32 {
	for {
		index := a.last + 1
		extent, offset := locateElement(index)
		length := firstExtentLength << extent
		if available := length - int(offset); available < count {
			a.last += uint32(available)
			continue
		}
		if a.extents[extent] == nil {
			a.extents[extent] = allocateSlice[T](&a.regions, length)
		}
		a.last += uint32(count)
		return index
	}
}

// allocateSlice returns length pointer-free elements of arbitrary content, and appends their region to regions.
func allocateSlice[T any](regions *[]*mapped.Region, length int) []T {
	region := mapped.Allocate(length * int(unsafe.Sizeof(*new(T))))
	*regions = append(*regions, region)
	return unsafe.Slice((*T)(unsafe.Pointer(&region.Data[0])), length)
}

func (a *arena[T]) sizeInBytes() int64 { return int64(a.last) * int64(unsafe.Sizeof(*new(T))) }
