package server

import (
	"os"
	"syscall"
	"time"
)

// setTimerSlack applies to every thread, and new threads inherit it. It fails in a build with cgo.
func setTimerSlack(slack time.Duration) error {
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
	if errno != 0 {
		return os.NewSyscallError("prctl", errno)
	}
	return nil
}
