package server

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/handover"
)

// setTimerSlack applies to every thread, and new threads inherit it. A build with cgo cannot
// reach its other threads, so if mayExecute is set, it executes the program again from a thread that has the slack.
func setTimerSlack(slack time.Duration, mayExecute bool) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if getTimerSlack() == slack {
		return nil
	}
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
	if errno == 0 {
		return nil
	} else if errno != syscall.ENOTSUP || !mayExecute {
		return os.NewSyscallError("prctl", errno)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	// The kernel ignores the call for a real-time thread, which would then execute itself forever.
	if actual := getTimerSlack(); actual != slack {
		return fmt.Errorf("timer slack is %v, expected %v", actual, slack)
	}
	return handover.ReplaceProgram(executable, os.Args, os.Environ())
}

// getTimerSlack returns that of the calling thread.
func getTimerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // It cannot fail.
	return time.Duration(slack)
}
