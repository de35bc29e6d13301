// Package timeslicetest shows whether a read takes turns with others.
package timeslicetest

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/timeslice"
)

// RequireWaitForSlot keeps the slots busy, and repeats read until the goroutine that serves it is seen to wait for one
// within the function whose name contains functionName.
func RequireWaitForSlot(t *testing.T, functionName string, read func()) {
	t.Helper()
	const timeout, tasksPerCore = 10 * time.Second, 16
	var isStopped atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isStopped.Store(true)
	for range tasksPerCore * runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for !isStopped.Load() {
				var task timeslice.Task
				task.StartSlice()
				time.Sleep(time.Millisecond)
				task.Finish()
			}
		})
	}
	group.Go(func() {
		for !isStopped.Load() {
			read()
		}
	})
	buffer := make([]byte, 4<<20)
	for start := time.Now(); time.Since(start) < timeout; time.Sleep(time.Millisecond) {
		for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
			if strings.Contains(stack, "StartSlice") && strings.Contains(stack, functionName) {
				return
			}
		}
	}
	t.Errorf("%s did not wait for a slot within %v", functionName, timeout)
}
