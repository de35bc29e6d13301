package server

import (
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// minThreadCount keeps a page fault in the memory-mapped store, which blocks its
	// thread without telling the Go scheduler, from stalling Raft and gossip on a
	// host with one or two cores.
	minThreadCount = 4

	// The timer slack is how late the kernel may end a sleep. The Go runtime's monitor thread
	// and idle threads sleep for 3 to 20 µs at a time, thousands of times a second, which costs
	// more than replication does; see journal/replica-wake-ups.md. The slack also delays the start
	// of idle threads, so a host with over maxSmallCoreCount cores gets less; see journal/large-host-timer-slack.md.
	smallHostTimerSlack, largeHostTimerSlack = 2 * time.Millisecond, 500 * time.Microsecond
	maxSmallCoreCount                        = 2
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
	switch {
	case c.Node.Role == peer.Voter:
	case coreCount <= maxSmallCoreCount:
		settings.timerSlack = smallHostTimerSlack
	default:
		settings.timerSlack = largeHostTimerSlack
	}
	return settings
}

// ConfigureScheduler adapts the Go scheduler and the program's pages to the node and its host. It affects
// the whole process, and may execute it again, so call it once, before Run. An operator's GOMAXPROCS is kept.
func (c *Config) ConfigureScheduler(logger *slog.Logger) {
	coreCount := runtime.GOMAXPROCS(0)
	settings := c.selectSchedulerSettings(coreCount)
	if settings.threadCount != coreCount && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(settings.threadCount)
	}
	if settings.timerSlack > 0 {
		// A second execution cannot read a configuration or token from a pipe again. Only a small host needs it.
		if err := setTimerSlack(settings.timerSlack, coreCount <= maxSmallCoreCount); err != nil {
			logger.Debug("cannot set the timer slack, which would save CPU time", "error", err)
		}
	}
	go func() {
		if err := collapseProgramPages(); err != nil {
			logger.Debug("cannot map the program with huge pages, which would save CPU time", "error", err)
		}
	}()
}
