package server

import (
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// minThreadCount keeps a page fault in the memory-mapped store, which blocks its
	// thread without telling the Go scheduler, from stalling Raft and gossip on a
	// host with one or two cores.
	minThreadCount = 4

	// replicaTimerSlack is how late the kernel may end a sleep. The Go runtime's monitor thread
	// and idle threads sleep for 3 to 20 µs at a time, thousands of times a second, which costs
	// more than replication does; see journal/replica-wake-ups.md. The slack also delays the start
	// of idle threads, so it applies only up to maxSmallCoreCount cores.
	replicaTimerSlack = 2 * time.Millisecond
	maxSmallCoreCount = 2
)

type schedulerSettings struct {
	threadCount int
	// timerSlack is zero for the system's default.
	timerSlack time.Duration
}

func (c *Config) selectSchedulerSettings(coreCount int) schedulerSettings {
	settings := schedulerSettings{threadCount: coreCount}
	if c.RESP != "" || c.RESPSocket != "" {
		settings.threadCount += eventloop.SpareProcessorCount
	}
	settings.threadCount = max(settings.threadCount, minThreadCount)
	if c.Node.Role != peer.Voter && coreCount <= maxSmallCoreCount {
		settings.timerSlack = replicaTimerSlack
	}
	return settings
}

// ConfigureScheduler adapts the Go scheduler and the program's pages to the node and its host. It affects
// the whole process, and may execute it again, so call it once, before Run. An operator's GOMAXPROCS is kept.
// inputPaths are the files that the process has read. If one is a pipe, the program is not executed again.
func (c *Config) ConfigureScheduler(logger *slog.Logger, inputPaths ...string) {
	coreCount := runtime.GOMAXPROCS(0)
	settings := c.selectSchedulerSettings(coreCount)
	if settings.threadCount != coreCount && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(settings.threadCount)
	}
	if settings.timerSlack > 0 {
		if err := setTimerSlack(settings.timerSlack, !slices.ContainsFunc(inputPaths, isPipe)); err != nil {
			logger.Debug("cannot set the timer slack, which would save CPU time", "error", err)
		}
	}
	go func() {
		if err := collapseProgramPages(); err != nil {
			logger.Debug("cannot map the program with huge pages, which would save CPU time", "error", err)
		}
	}()
}

func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular()
}
