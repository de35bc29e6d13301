package delta

import (
	"runtime"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestReleasedExtentsCountUntilTheyAreFreed(t *testing.T) {
	heap := Heap{
		MemoryLimit: memoryExtentSize, Directory: t.TempDir(),
		RunWrite: func(write func() error) error { return write() },
	}
	var sequence uint64
	writePeriod := func() (stored StoredValue, isInMemory bool) {
		sequence++
		stored, err := heap.Write(sequence, []byte("value"))
		testutil.RequireNoError(t, err)
		heap.Commit(stored)
		memorySize, _ := heap.GetSizes()
		heap.Release(sequence)
		return stored, memorySize > 0
	}
	var retained []StoredValue
	for period, expected := range []bool{true, true, false} {
		stored, isInMemory := writePeriod()
		retained = append(retained, stored)
		if isInMemory != expected {
			t.Errorf("period %d: isInMemory = %v, expected %v", period, isInMemory, expected)
		}
	}
	runtime.KeepAlive(retained)
	testutil.WaitUntil(t, "memory is used again", func() bool {
		runtime.GC()
		_, isInMemory := writePeriod()
		return isInMemory
	})
}
