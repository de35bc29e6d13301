package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/logqueue"
)

// logFlushTimeout bounds how long a blocked standard error delays the exit.
const logFlushTimeout = time.Second

// daemon is a command that runs until it is stopped, and logs to standard error meanwhile.
type daemon interface{ hasJSONLog() bool }

func (f *nodeFlags) hasJSONLog() bool      { return f.LogFormat == "json" }
func (c *renderCommand) hasJSONLog() bool  { return c.JSON }
func (c *archiveCommand) hasJSONLog() bool { return c.JSON }

// queueDaemonLog keeps a blocked or closed standard error from stopping command, if that is a daemon.
func queueDaemonLog(command any, streams *console) (flushLog func()) {
	running, isDaemon := command.(daemon)
	if !isDaemon {
		return func() {}
	}
	// Go ends a program at a write to a closed standard error, unless the program handles the signal. Ignoring
	// it instead would pass to the commands that render starts.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	direct := newLogger(streams.stderr, slog.LevelWarn, running.hasJSONLog())
	queue := logqueue.NewWriter(streams.stderr, func(lineCount int) {
		direct.Warn("dropped log lines, because standard error was blocked", "line_count", lineCount)
	})
	streams.stderr = queue
	return func() { queue.Flush(logFlushTimeout) }
}
