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
func (r *Region) StartReadahead() { r.StartTailReadahead(len(r.Data)) }

// StartTailReadahead hints that the last size bytes are about to be read.
func (r *Region) StartTailReadahead(size int) {
	start := max(0, len(r.Data)-size) &^ (os.Getpagesize() - 1)
	// Linux truncates each request to the device's readahead window, by default this size.
	const windowSize = 128 << 10
	for window := range slices.Chunk(r.Data[start:], windowSize) {
		r.advise(window, unix.MADV_WILLNEED)
	}
}

func (r *Region) advise(pages []byte, advice int) {
	_ = unix.Madvise(pages, advice) // A rejected hint affects speed only.
	runtime.KeepAlive(r)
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
