package delta

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/hulvane/epilog/internal/store/mapped"
)

// An extent has one of these sizes, unless its first data is larger.
const memoryExtentSize, fileExtentSize = 8 << 20, 64 << 20

// StoredValue is a value whose Data has a copy at Offset in Region.
type StoredValue struct {
	Data   []byte
	Region *mapped.Region
	Offset int
}

// Slice returns where part, a subslice of s.Data, is stored.
func (s StoredValue) Slice(part []byte) StoredValue {
	if len(part) > 0 {
		s.Offset += int(uintptr(unsafe.Pointer(&part[0])) - uintptr(unsafe.Pointer(&s.Data[0])))
	}
	s.Data = part
	return s
}

// Heap is append-only memory for values. It is anonymous up to MemoryLimit. The rest is in temporary
// files, whose pages the kernel can evict. An extent is freed when no layer refers to it any more.
type Heap struct {
	MemoryLimit int64
	// Directory holds the files.
	Directory string
	// RunWrite is called with each write to the disk.
	RunWrite func(write func() error) error

	// extents is oldest first. Only the last one can be open.
	extents []extent
	// mappedSize also counts the released extents that a view still uses or the collector has not
	// freed yet. It stays within twice MemoryLimit.
	mappedSize *atomic.Int64
	// region is the open extent, or nil. file is set if it is a file.
	region *mapped.Region
	file   *os.File
}

type extent struct {
	// firstSequence is the block that opened the extent.
	firstSequence uint64
	size          int
	// path is empty unless the extent is a file.
	path string
}

// Write stores the values of the block at sequence. Until Commit, the next call overwrites them.
func (h *Heap) Write(sequence uint64, data []byte) (stored StoredValue, err error) {
	if len(data) == 0 {
		return StoredValue{Region: h.region}, nil
	}
	if !h.hasRoom(len(data)) {
		if err := h.openExtent(sequence, len(data)); err != nil {
			return StoredValue{}, err
		}
	}
	stored = StoredValue{Data: data, Region: h.region, Offset: h.getLast().size}
	if h.file == nil {
		copy(h.region.Data[stored.Offset:], data) // This does nothing for data that is in a result of GetBuffer.
		return stored, nil
	}
	// A store to a mapping would be fatal on a full disk.
	return stored, h.RunWrite(func() error {
		_, err := h.file.WriteAt(data, int64(stored.Offset))
		return err
	})
}

func (h *Heap) hasRoom(size int) bool {
	return h.region != nil && h.getLast().size+size <= len(h.region.Data)
}

// GetBuffer returns the empty slice at which the next Write stores size bytes, or nil if that is not in the open extent
// in memory. A caller that appends its data there saves a copy.
func (h *Heap) GetBuffer(size int) []byte {
	if h.file != nil || !h.hasRoom(size) {
		return nil
	}
	offset := h.getLast().size
	return h.region.Data[offset : offset : offset+size]
}

// Commit keeps the result of the last Write.
func (h *Heap) Commit(stored StoredValue) {
	if len(stored.Data) > 0 {
		h.getLast().size += len(stored.Data)
	}
}

func (h *Heap) getLast() *extent { return &h.extents[len(h.extents)-1] }

func (h *Heap) openExtent(sequence uint64, minSize int) error {
	h.Seal()
	memorySize, _ := h.GetSizes()
	added := extent{firstSequence: sequence}
	if h.mappedSize == nil {
		h.mappedSize = new(atomic.Int64)
	}
	size := int64(max(memoryExtentSize, minSize))
	if memorySize+size <= h.MemoryLimit && h.mappedSize.Load()+size <= 2*h.MemoryLimit {
		counter := h.mappedSize
		counter.Add(size)
		h.region = mapped.Allocate(int(size))
		runtime.AddCleanup(h.region, func(size int64) { counter.Add(-size) }, size)
	} else {
		if err := h.RunWrite(func() error { return h.openFile(max(fileExtentSize, minSize)) }); err != nil {
			return err
		}
		added.path = h.file.Name()
	}
	h.extents = append(h.extents, added)
	return nil
}

func (h *Heap) openFile(size int) error {
	file, err := os.CreateTemp(h.Directory, "*.values")
	if err != nil {
		return err
	}
	region, err := mapped.MapFile(file, size)
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	h.region, h.file = region, file
	return nil
}

// IsFilling reports whether PrepareExtent is worth its memory.
func (h *Heap) IsFilling() bool {
	memorySize, _ := h.GetSizes()
	return memorySize >= memoryExtentSize/2 && memorySize+memoryExtentSize <= h.MemoryLimit
}

// PrepareExtent takes the page faults of the next extent that any Heap opens in memory.
func PrepareExtent() { mapped.PrepareAllocation(memoryExtentSize) }

// Seal makes the next Write start an extent. Call it at a checkpoint, so that no extent has values
// from both sides of one.
func (h *Heap) Seal() {
	if h.file != nil {
		_ = h.file.Close() // Checksums catch a write that failed late.
	}
	h.region, h.file = nil, nil
}

// Release forgets the extents up to the checkpoint at sequence.
func (h *Heap) Release(sequence uint64) {
	for len(h.extents) > 0 && h.extents[0].firstSequence <= sequence {
		if path := h.extents[0].path; path != "" {
			_ = os.Remove(path) // The mapping outlives the name. The next start removes what is left.
		}
		h.extents = h.extents[1:]
	}
	if len(h.extents) == 0 {
		h.Seal()
	}
}

// GetSizes returns the bytes of values in anonymous memory and in files.
func (h *Heap) GetSizes() (memorySize, fileSize int64) {
	for _, next := range h.extents {
		if next.path != "" {
			fileSize += int64(next.size)
		} else {
			memorySize += int64(next.size)
		}
	}
	return memorySize, fileSize
}
