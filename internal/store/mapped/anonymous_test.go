package mapped

import (
	"runtime"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func getSpareSize() int {
	spares.mutex.Lock()
	defer spares.mutex.Unlock()
	return spares.size
}

func TestMemoryIsReusedOnlyOnceUnreachable(t *testing.T) {
	const size = 3 * minMappedSize
	first := Allocate(size)
	first.Data[0] = 1
	runtime.GC()
	second := Allocate(size)
	if second.Data[0] == 1 {
		t.Fatal("Allocate returned the memory of a reachable Region")
	}
	runtime.KeepAlive(first)
	testutil.WaitUntil(t, "the first mapping to be spare", func() bool {
		runtime.GC()
		return getSpareSize() >= size
	})
	if Allocate(size).Data[0] != 1 {
		t.Error("Allocate did not reuse the spare mapping")
	}
	runtime.KeepAlive(second)
}

func TestSpareMemoryIsBoundedAndExpires(t *testing.T) {
	var pool sparePool
	for range 4 {
		pool.addMapping(mapAnonymous(maxSpareSize / 3))
	}
	if pool.releaseMappings(time.Now().Add(-time.Minute)); pool.size != maxSpareSize {
		t.Errorf("spare bytes = %d, expected %d", pool.size, maxSpareSize)
	}
	if pool.releaseMappings(time.Now().Add(time.Second)); pool.size != 0 {
		t.Errorf("spare bytes after the timeout = %d, expected 0", pool.size)
	}
}
