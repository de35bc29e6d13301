// Command pauses prints each time that a CPU could not run a real-time thread for
// 30 ms: the CPU, the start in Unix milliseconds and the length in milliseconds.
// Ordinary processes cannot cause that, so it measures the hypervisor and the kernel.
package main

import (
	"errors"
	"fmt"
	"log"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const interval, minPause = 20 * time.Millisecond, 30 * time.Millisecond

func main() {
	runtime.GOMAXPROCS(2 * runtime.NumCPU())
	for cpu := range runtime.NumCPU() {
		go watchCPU(cpu)
	}
	select {}
}

func watchCPU(cpu int) {
	runtime.LockOSThread()
	var cpus unix.CPUSet
	cpus.Set(cpu)
	attributes := &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 50}
	if err := errors.Join(unix.SchedSetaffinity(0, &cpus), unix.SchedSetAttr(0, attributes, 0)); err != nil {
		log.Fatal(err)
	}
	for {
		dueAt := time.Now().Add(interval)
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(interval))), nil) // A signal only shortens the sleep.
		if pause := time.Since(dueAt); pause >= minPause {
			fmt.Println(cpu, dueAt.UnixMilli(), pause.Milliseconds())
		}
	}
}
