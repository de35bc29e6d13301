package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// HostStalls holds the longest delays of the machine that ran a scenario. They
// are evidence for diagnosing a timing failure, and never change a verdict.
type HostStalls struct {
	Scheduling, DiskSync time.Duration
	// LatePacketPercent is the share of packets that the network emulator has delivered over 5 ms late.
	LatePacketPercent uint64
}

func (s HostStalls) String() string {
	return fmt.Sprintf("scheduling %d ms, fsync %d ms, late packets %d%%", s.Scheduling.Milliseconds(),
		s.DiskSync.Milliseconds(), s.LatePacketPercent)
}

// startStallProbes measures how late a timer fires, and how long a sync in directory takes.
func startStallProbes(directory string) (stop func() HostStalls) {
	const timerInterval, syncInterval = 10 * time.Millisecond, 100 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	var stalls HostStalls
	var group sync.WaitGroup
	group.Go(func() {
		for start := time.Now(); syncutil.Sleep(ctx, timerInterval); start = time.Now() {
			stalls.Scheduling = max(stalls.Scheduling, time.Since(start)-timerInterval)
		}
	})
	group.Go(func() {
		// If directory is unusable, the scenario itself reports that.
		file, err := os.OpenFile(filepath.Join(directory, "sync-probe"), os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
		if err != nil {
			return
		}
		defer file.Close()
		for err == nil && syncutil.Sleep(ctx, syncInterval) {
			start := time.Now()
			_, err = file.Write([]byte{0})
			stalls.DiskSync = max(stalls.DiskSync, time.Since(start))
		}
	})
	return func() HostStalls {
		cancel()
		group.Wait()
		return stalls
	}
}
