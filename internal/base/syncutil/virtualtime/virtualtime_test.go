package virtualtime

import (
	"sync"
	"testing"
	"time"
)

// Under -race and plain synctest.Test, this test crashes the process.
func TestConcurrentExpiredTimers(t *testing.T) {
	RunTest(t, func(t *testing.T) {
		startedAt := time.Now()
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 10_000 {
					fired := make(chan struct{})
					time.AfterFunc(0, func() { close(fired) })
					<-fired
				}
			})
		}
		group.Wait()
		if elapsed := time.Since(startedAt); elapsed != 0 {
			t.Errorf("virtual time advanced by %v, expected 0", elapsed)
		}
	})
}
