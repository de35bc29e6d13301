package realtime

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Each loop runs between enterSyscall and exitSyscall, where the Go runtime regards its thread as
// blocked. Otherwise every wake-up would wait for the Go scheduler and the garbage collector, whose
// threads have ordinary priority, and would wake the runtime's monitor thread. Code in between must
// not allocate, grow the stack or store a pointer, and is therefore marked nosplit and norace.
// The runtime keeps these three symbols stable; see go.dev/issue/67401.

//go:linkname enterSyscall runtime.entersyscallblock
func enterSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// readClock returns CLOCK_MONOTONIC.
//
//go:linkname readClock runtime.nanotime
func readClock() time.Duration

// MeasurePauses returns the pauses until end or the end of ctx. Both end and the pauses count from origin.
func MeasurePauses(ctx context.Context, origin time.Time, end time.Duration) ([]Pause, error) {
	clockOrigin := readClock() - time.Since(origin)
	pauses := make([]Pause, max(0, end-time.Since(origin))/(meterInterval+MinPause)+1)
	isStopped, release := watchContext(ctx)
	defer release()
	count, errno := runMeterLoop(isStopped, clockOrigin, end, pauses)
	return slices.Clone(pauses[:count]), describeError(errno)
}

//go:nosplit
//go:norace
func runMeterLoop(isStopped *atomic.Uint32, origin, end time.Duration, pauses []Pause) (int, syscall.Errno) {
	enterSyscall()
	errno := setScheduler(unix.SCHED_FIFO, meterPriority)
	count, due := 0, readClock()+meterInterval
	for errno == 0 && due < origin+end && count < len(pauses) && sleepUntil(isStopped, due) {
		now := readClock()
		if now-due >= MinPause {
			pauses[count] = Pause{due - origin, now - due}
			count++
		}
		due = now + meterInterval
	}
	_ = setScheduler(unix.SCHED_NORMAL, 0)
	exitSyscall()
	return count, errno
}

// slice is a period of spinning, on the clock of readClock.
type slice struct{ start, end time.Duration }

// StealCPU takes share of each core that the process may use, for duration or until ctx ends, in slices of 1 to 8 ms,
// as a busy hypervisor does. Only interrupts and real-time threads run during a slice. share must be in (0, 1).
func StealCPU(ctx context.Context, share float64, duration time.Duration) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("list the cores: %w", err)
	}
	var threads errgroup.Group
	for core, remainingCount := 0, allowed.Count(); remainingCount > 0; core++ {
		if allowed.IsSet(core) {
			remainingCount--
			threads.Go(func() error { return stealCore(ctx, core, share, duration) })
		}
	}
	return threads.Wait()
}

// pinToCore binds the goroutine to a thread on core, until it calls unpin. Otherwise that thread would end with the
// goroutine, and the kernel would send the parent-death signal to the servers that the thread has started.
func pinToCore(core int) (unpin func(), err error) {
	runtime.LockOSThread()
	var previous, pinned unix.CPUSet
	pinned.Set(core)
	if err = unix.SchedGetaffinity(0, &previous); err == nil {
		err = unix.SchedSetaffinity(0, &pinned)
	}
	if err != nil {
		runtime.UnlockOSThread()
		return nil, err
	}
	return func() {
		_ = unix.SchedSetaffinity(0, &previous) // The thread had these cores before.
		runtime.UnlockOSThread()
	}, nil
}

func stealCore(ctx context.Context, core int, share float64, duration time.Duration) error {
	unpin, err := pinToCore(core)
	if err != nil {
		return fmt.Errorf("bind a thread to core %d: %w", core, err)
	}
	defer unpin()
	random := rand.New(rand.NewPCG(1, 1+uint64(core)))
	var schedule []slice
	for start, origin := time.Duration(0), readClock(); start < duration; {
		length := minStealSlice + time.Duration(random.Int64N(int64(maxStealSlice-minStealSlice)))
		schedule = append(schedule, slice{origin + start, origin + start + length})
		start += time.Duration(float64(length) / share)
	}
	isStopped, release := watchContext(ctx)
	defer release()
	return describeError(runStealLoop(isStopped, schedule))
}

//go:nosplit
//go:norace
func runStealLoop(isStopped *atomic.Uint32, schedule []slice) syscall.Errno {
	enterSyscall()
	errno := setScheduler(unix.SCHED_FIFO, stealPriority)
	for i := 0; errno == 0 && i < len(schedule) && sleepUntil(isStopped, schedule[i].start); i++ {
		for readClock() < schedule[i].end {
			continue
		}
	}
	_ = setScheduler(unix.SCHED_NORMAL, 0)
	exitSyscall()
	return errno
}

// watchContext returns a word that becomes 1 when ctx ends.
func watchContext(ctx context.Context) (isStopped *atomic.Uint32, release func() bool) {
	isStopped = new(atomic.Uint32)
	return isStopped, context.AfterFunc(ctx, func() { isStopped.Store(1) })
}

// sleepUntil returns false, without sleeping, if isStopped is set.
//
//go:nosplit
//go:norace
//go:nocheckptr
func sleepUntil(isStopped *atomic.Uint32, deadline time.Duration) bool {
	// FUTEX_WAIT_BITSET with FUTEX_PRIVATE_FLAG takes an absolute time on CLOCK_MONOTONIC; see futex(2).
	const waitOperation, anyBitset = 9 | 128, 1<<32 - 1
	// Both fields of the kernel's timespec have the size of a word.
	timeout := [2]uintptr{uintptr(deadline / time.Second), uintptr(deadline % time.Second)}
	for {
		_, _, errno := syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(isStopped)), waitOperation, 0,
			uintptr(unsafe.Pointer(&timeout)), 0, anyBitset)
		if errno != 0 && errno != unix.EINTR {
			return errno == unix.ETIMEDOUT
		}
	}
}

// setScheduler applies to the calling thread. Returning to SCHED_NORMAL cannot fail.
//
//go:nosplit
//go:norace
//go:nocheckptr
func setScheduler(policy uintptr, priority int32) syscall.Errno {
	_, _, errno := syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, policy, uintptr(unsafe.Pointer(&priority)))
	return errno
}

func describeError(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return fmt.Errorf("select SCHED_FIFO, which needs root or CAP_SYS_NICE: %w", errno)
}
