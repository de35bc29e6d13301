package host

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// process is one life of a node.
type process struct {
	*os.Process
	startedAt time.Time
	// isKilled distinguishes an exit that the benchmark caused from a crash.
	isKilled atomic.Bool
	exited   chan struct{}
}

// processUsage is zero where the operating system does not report it.
type processUsage struct {
	// cpu is user and system time, with that of reaped children.
	cpu            time.Duration
	systemCPU      time.Duration
	anonymousBytes int64
	// writtenBytes went to a block device, or will unless their file is deleted first.
	writtenBytes int64
}

// readOwnCPUTime omits the reaped children, which are the servers that a fault killed.
func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startProcess appends the command's output to a log in nodeDirectory. It calls
// reportCrash if the process exits by itself.
func startProcess(command *exec.Cmd, nodeDirectory string, reportCrash func(error)) (*process, error) {
	logPath := filepath.Join(nodeDirectory, "server.log")
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, NewChildAttributes()
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{Process: command.Process, startedAt: time.Now(), exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		_ = command.Wait() // ProcessState has the cause.
		if !p.isKilled.Load() {
			reportCrash(fmt.Errorf("server ended with %v: %s", command.ProcessState, readExitReason(logPath)))
		}
	}()
	return p, nil
}

// readExitReason returns the first line of a log's last panic, or else its last line.
func readExitReason(logPath string) []byte {
	text, _ := os.ReadFile(logPath) // The reason is optional.
	text = bytes.TrimSpace(text)
	start := max(bytes.LastIndex(text, []byte("panic: ")), bytes.LastIndex(text, []byte("fatal error: ")))
	if start < 0 {
		start = bytes.LastIndexByte(text, '\n') + 1
	}
	line, _, _ := bytes.Cut(text[start:], []byte{'\n'})
	return line
}

// kill ends the process and its children as a crash would, and waits for its exit.
func (p *process) kill() {
	p.isKilled.Store(true)
	select {
	case <-p.exited:
	default:
		_ = syscall.Kill(-p.Pid, syscall.SIGKILL) // It fails only if the process has just exited.
		<-p.exited
	}
}

// starve lets the process run for runShare of every 100 ms until ctx ends, like a
// container that has exhausted a CPU quota.
func (p *process) starve(ctx context.Context, runShare float64) {
	const period = 100 * time.Millisecond
	runningTime := time.Duration(runShare * float64(period))
	for ctx.Err() == nil && p.Signal(syscall.SIGSTOP) == nil {
		syncutil.Sleep(ctx, period-runningTime)
		_ = p.Signal(syscall.SIGCONT) // If the process has exited, the loop ends.
		syncutil.Sleep(ctx, runningTime)
	}
}

// measureDiskUsage returns the bytes allocated to the files under directory.
func measureDiskUsage(directory string) (total int64) {
	const blockSize = 512
	isCounted := map[uint64]bool{} // By inode, because an installation makes hard links.
	// The server deletes files concurrently, so errors are expected.
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			if status := info.Sys().(*syscall.Stat_t); !isCounted[status.Ino] {
				total, isCounted[status.Ino] = total+status.Blocks*blockSize, true
			}
		}
		return nil
	})
	return total
}
