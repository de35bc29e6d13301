package server

import (
	"testing"
	"unsafe"
)

var writableVariable = 1

func TestProgramRangesAreAlignedAndReadOnly(t *testing.T) {
	ranges, err := listProgramRanges()
	if err != nil || len(ranges) == 0 {
		t.Fatalf("ranges = %#x with error %v, expected at least that of the code", ranges, err)
	}
	writable := uintptr(unsafe.Pointer(&writableVariable))
	for _, next := range ranges {
		if (next.start|next.end)%hugePageSize != 0 || next.start <= writable && writable < next.end {
			t.Errorf("range %#x is not aligned, or contains the variable at %#x", next, writable)
		}
	}
}
