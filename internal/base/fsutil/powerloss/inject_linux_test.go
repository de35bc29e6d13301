package powerloss

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestInjectErrorsContinuesAfterSignals(t *testing.T) {
	const callCount = 5000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var isFinished atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isFinished.Store(true)
	threadID, failureCount := unix.Gettid(), 0
	group.Go(func() {
		for !isFinished.Load() && unix.Tgkill(os.Getpid(), threadID, unix.SIGURG) == nil {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // An interruption only shortens the pause.
		}
	})
	InjectErrors(t, func() {
		for range callCount {
			if unix.Statfs(".", new(unix.Statfs_t)) != nil {
				failureCount++
			}
		}
	}, func(Call, func() []string) syscall.Errno { return syscall.EIO })
	if failureCount != callCount {
		t.Errorf("%d calls failed, expected %d", failureCount, callCount)
	}
}

func TestSignalDoesNotRepeatAnInterceptedCall(t *testing.T) {
	path, threadIDs := filepath.Join(t.TempDir(), "directory"), make(chan int, 1)
	var err error
	callCount := 0
	InjectErrors(t, func() {
		threadIDs <- syscall.Gettid()
		err = os.Mkdir(path, 0o700)
	}, func(call Call, _ func() []string) syscall.Errno {
		if call.Path != path {
			return 0
		}
		if callCount++; callCount > 1 {
			return 0
		}
		// The runtime sends this signal to preempt a goroutine.
		if err := syscall.Tgkill(os.Getpid(), <-threadIDs, syscall.SIGURG); err != nil {
			t.Error(err)
		}
		time.Sleep(50 * time.Millisecond)
		return syscall.EIO
	})
	if callCount != 1 || !errors.Is(err, syscall.EIO) {
		t.Errorf("intercepted %d calls with the error %v, expected one with EIO", callCount, err)
	}
}
