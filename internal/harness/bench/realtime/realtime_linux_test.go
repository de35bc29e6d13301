package realtime

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func requireSuccess(t *testing.T, err error) {
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
}

func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // The clock ID is valid.
	return time.Duration(now.Nano())
}

func TestStealTakesItsShareAndRestoresThePolicy(t *testing.T) {
	requireSuccess(t, pinThread())
	initial := readThreadTime()
	requireSuccess(t, stealCore(t.Context(), findFirstCore(), 0.4, time.Second))
	// A pause of the test's own host can only lower the time.
	if used := readThreadTime() - initial; used < 100*time.Millisecond || used > 500*time.Millisecond {
		t.Errorf("the thread used %v, expected about 400 ms", used)
	}
	if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Policy != unix.SCHED_NORMAL {
		t.Errorf("scheduling attributes = %+v with error %v, expected SCHED_NORMAL", attributes, err)
	}
}

func findFirstCore() (core int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // The calling thread exists.
	for !allowed.IsSet(core) {
		core++
	}
	return core
}

// pinThread lasts until the goroutine ends, and its thread with it.
func pinThread() error {
	_, err := pinToCore(findFirstCore())
	return err
}

// blockCore keeps the meter off the core, as a hypervisor does.
//
//go:nosplit
//go:norace
func blockCore(duration time.Duration) error {
	enterSyscall()
	errno := setScheduler(unix.SCHED_FIFO, meterPriority+1)
	for end := readClock() + duration; readClock() < end; {
		continue
	}
	_ = setScheduler(unix.SCHED_NORMAL, 0)
	exitSyscall()
	return describeError(errno)
}

func TestMeterRecordsAPauseAndStopsWithItsContext(t *testing.T) {
	const blockedTime = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	origin := time.Now().Add(-time.Minute)
	var pauses []Pause
	var meterErr, blockErr error
	var threads sync.WaitGroup
	threads.Go(func() {
		if meterErr = pinThread(); meterErr == nil {
			pauses, meterErr = MeasurePauses(ctx, origin, time.Hour)
		}
	})
	threads.Go(func() {
		defer cancel()
		blockErr = pinThread()
		// Several attempts allow for a meter that starts late.
		for i := 0; i < 3 && blockErr == nil; i++ {
			time.Sleep(300 * time.Millisecond)
			runtime.GC() // It must not wait for the meter.
			blockErr = blockCore(blockedTime)
		}
	})
	threads.Wait()
	requireSuccess(t, errors.Join(meterErr, blockErr))
	for _, pause := range pauses {
		if pause.Duration >= blockedTime-meterInterval && pause.Start > time.Minute &&
			pause.End() < time.Since(origin) {
			return
		}
	}
	t.Errorf("pauses = %v, expected one of %v after the first minute", pauses, blockedTime)
}

// The kernel kills a server of the benchmark when the thread that started it ends.
func TestStealLeavesEveryThreadAsItWas(t *testing.T) {
	var allowed unix.CPUSet
	requireSuccess(t, unix.SchedGetaffinity(0, &allowed))
	usedThreadIDs := map[int]bool{}
	for range 20 {
		ended := make(chan error)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			usedThreadIDs[unix.Gettid()] = true
			ended <- stealCore(t.Context(), findFirstCore(), 0.1, time.Millisecond)
		}()
		requireSuccess(t, <-ended)
	}
	for threadID := range usedThreadIDs {
		var actual unix.CPUSet
		if err := unix.SchedGetaffinity(threadID, &actual); err != nil || actual != allowed {
			t.Fatalf("thread %d may use %d cores, with error %v; expected %d", threadID, actual.Count(), err,
				allowed.Count())
		}
	}
}
