package priority

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// niceIncrement gives the thread a tenth of the weight of an ordinary one. A lower weight, or
// SCHED_IDLE, stalls the process for up to seconds: the garbage collector has to wait for every
// thread that runs Go code. journal/background-priority.md has the measurements.
const niceIncrement = 10

// RunInBackground calls work on a thread of low priority, and waits for it. The goroutines
// that work starts have the usual priority.
func RunInBackground(work func()) {
	// Only a privileged thread can raise its priority again, so the thread must end.
	RunOnTemporaryThread(func() {
		const niceOffset = 20 // The system call returns this minus the nice value.
		if current, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceOffset-current+niceIncrement) // It affects speed only.
		}
		work()
	})
}

// RunOnTemporaryThread calls work on a thread that runs nothing else afterwards, and waits for it.
func RunOnTemporaryThread(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // The main thread cannot end, and stands for the process.
			defer runtime.UnlockOSThread()
			RunOnTemporaryThread(work)
			return
		}
		work()
	}()
	<-done
}

// yieldProcessor returns at once if the core has no other runnable thread.
func yieldProcessor() {
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}
