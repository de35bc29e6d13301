package powerloss

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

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
