// Package mapped provides memory mappings that the garbage collector unmaps.
//
// A slice of a mapping does not keep it alive. Code that uses one must keep the
// *Region reachable until its last access.
package mapped

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrCorrupt reports stored bytes that are unreadable or fail their checksum.
var ErrCorrupt = errors.New("stored data is corrupt")

// PrefetchStart calls PrefetchLines on as much of data as a typical item takes.
// Beyond that, the hardware prefetcher has caught up.
func PrefetchStart(data []byte) {
	const maxSize = 1024
	PrefetchLines(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), maxSize))
}

// Region is one mapping. It is unmapped or reused after it becomes unreachable.
type Region struct{ Data []byte }

// MapFile maps size bytes of file read-only. The size may exceed that of a file
// that will grow. The mapping outlives the file's descriptor and name.
func MapFile(file *os.File, size int) (*Region, error) {
	countFileMapping()
	data, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of %s: %w", size, file.Name(), err)
	}
	region := &Region{Data: data}
	runtime.AddCleanup(region, func(data []byte) { _ = unix.Munmap(data) }, data)
	return region, nil
}

// DisableReadahead hints that a page fault should read one page only.
func (r *Region) DisableReadahead() { r.advise(r.Data, unix.MADV_RANDOM) }

// StartReadahead hints that the whole region is about to be read.
func (r *Region) StartReadahead() {
	StartReading(r.Data)
	runtime.KeepAlive(r)
}

// StartReading starts the disk reads of those pages of data that are not in the page cache, and does not wait.
func StartReading(data []byte) {
	// Linux truncates each request to the device's readahead window, by default this size.
	const windowSize = 128 << 10
	for window := range slices.Chunk(data, windowSize) {
		advisePages(window, unix.MADV_WILLNEED)
	}
}

func (r *Region) advise(pages []byte, advice int) {
	advisePages(pages, advice)
	runtime.KeepAlive(r)
}

// advisePages applies advice to every page that data overlaps. A rejected hint affects speed only.
func advisePages(data []byte, advice int) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	start := address &^ uintptr(os.Getpagesize()-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, address-start+uintptr(len(data)), uintptr(advice))
}

// Guard calls read and returns a memory fault as ErrCorrupt. Reading a mapping
// faults after an I/O error or a truncation of its file.
func Guard(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recovered := recover(); recovered != nil {
			err = ConvertFault(recovered)
		}
	}()
	return read()
}

// ConvertFault returns the error for a recovered memory fault, or for a panic with ErrCorrupt. It
// panics again with any other value.
func ConvertFault(recovered any) error {
	if err, isError := recovered.(error); isError && errors.Is(err, ErrCorrupt) {
		return err
	}
	fault, ok := recovered.(interface{ Addr() uintptr })
	if !ok {
		panic(recovered)
	}
	return fmt.Errorf("memory fault at mapped address %#x: %w", fault.Addr(), ErrCorrupt)
}
