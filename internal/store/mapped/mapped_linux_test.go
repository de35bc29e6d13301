package mapped

import (
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/fsutil"
)

func TestReadaheadReachesLastPage(t *testing.T) {
	const size = 32 << 20 // Above common readahead windows.
	path := filepath.Join(t.TempDir(), "chunk")
	if err := fsutil.WriteFileAtomic(path, make([]byte, size), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	region, err := MapFile(file, size)
	if err != nil {
		t.Fatal(err)
	}
	region.DisableReadahead()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		region.StartReadahead()
		var residency byte
		lastPage := &region.Data[size-os.Getpagesize()]
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(lastPage)), 1,
			uintptr(unsafe.Pointer(&residency)))
		if errno != 0 {
			t.Fatal(errno)
		}
		if residency&1 != 0 {
			return
		}
	}
	t.Fatal("the last page is not in the page cache")
}
