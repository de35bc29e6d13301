package mapped

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minMappedSize is the least that Allocate takes from outside the Go heap.
	minMappedSize = 256 << 10
	// The delta of one checkpoint at the reference load fits in maxSpareSize, and
	// the next one has used it within spareTimeout.
	maxSpareSize = 192 << 20
	spareTimeout = 2 * time.Minute
)

// spares holds the anonymous mappings that no Region uses. The first write to a new page
// costs up to 40 µs in a virtual machine, which is more than applying the changes in it.
var spares sparePool

type sparePool struct {
	mutex sync.Mutex
	// mappings is oldest first, and has size bytes.
	mappings []spareMapping
	size     int
}

type spareMapping struct {
	data    []byte
	addedAt time.Time
}

// Allocate returns size bytes of arbitrary content. It prefers memory outside the Go heap, which
// does not raise the heap target, and among that a mapping whose pages have been written before.
func Allocate(size int) *Region {
	data := spares.takeMapping(size)
	if data == nil && size >= minMappedSize {
		data = mapAnonymous(size)
	}
	if data == nil {
		return &Region{Data: make([]byte, size)}
	}
	region := &Region{Data: data}
	runtime.AddCleanup(region, spares.addMapping, data)
	return region
}

// Clone returns a copy of data that the kernel does not evict. Unless that would waste much of a page,
// it lies outside the Go heap, where it would raise the heap target by its own size.
func Clone(data []byte) *Region {
	var region Region
	if len(data) >= 4*os.Getpagesize() {
		region.Data = mapAnonymous(len(data))
	}
	if region.Data == nil {
		return &Region{Data: slices.Clone(data)}
	}
	runtime.AddCleanup(&region, func(data []byte) { _ = unix.Munmap(data) }, region.Data)
	copy(region.Data, data)
	return &region
}

// PrepareAllocation takes the page faults of the next Allocate of size, so that its caller does not.
func PrepareAllocation(size int) {
	data := spares.takeMapping(size)
	if data == nil {
		data = mapAnonymous(size)
		populateHugePages(data)
		for offset := 0; offset < len(data); offset += os.Getpagesize() {
			data[offset] = 0
		}
	}
	if data != nil {
		spares.addMapping(data)
	}
}

// ReleaseSpares returns to the system the memory that Allocate has not reused for two minutes at now.
func ReleaseSpares(now time.Time) { spares.releaseMappings(now.Add(-spareTimeout)) }

// mapAnonymous returns nil if the system refuses.
func mapAnonymous(size int) []byte {
	data, _ := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return data
}

// takeMapping returns the newest mapping of size, or nil.
func (p *sparePool) takeMapping(size int) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, spare := range slices.Backward(p.mappings) {
		if len(spare.data) == size {
			p.mappings, p.size = slices.Delete(p.mappings, i, i+1), p.size-size
			return spare.data
		}
	}
	return nil
}

func (p *sparePool) addMapping(data []byte) {
	p.mutex.Lock()
	p.mappings, p.size = append(p.mappings, spareMapping{data, time.Now()}), p.size+len(data)
	p.mutex.Unlock()
	p.releaseMappings(time.Time{})
}

// releaseMappings unmaps those from before cutoff, and the oldest ones beyond maxSpareSize.
func (p *sparePool) releaseMappings(cutoff time.Time) {
	var released [][]byte
	p.mutex.Lock()
	for len(p.mappings) > 0 && (p.size > maxSpareSize || p.mappings[0].addedAt.Before(cutoff)) {
		oldest := p.mappings[0].data
		released, p.mappings, p.size = append(released, oldest), p.mappings[1:], p.size-len(oldest)
	}
	p.mutex.Unlock()
	for _, data := range released {
		_ = unix.Munmap(data) // It fails only for a slice that Mmap did not return.
	}
}
