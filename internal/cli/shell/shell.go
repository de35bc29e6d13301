// Package shell runs the scripts that users give to a command, such as a check or a reload.
package shell

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	// MaxOutputSize bounds the output that an error message quotes.
	MaxOutputSize = 2000
	// outputCloseTimeout is how long the output may stay open after a command's
	// exit before its holder is taken for a daemon.
	outputCloseTimeout = 100 * time.Millisecond
)

// RunScript runs script, if there is one, in a shell whose environment also has variables, each NAME=VALUE.
// A daemon that the script starts outlives both the script and this process.
func RunScript(ctx context.Context, script string, timeout time.Duration, variables ...string) error {
	if script == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	command.Env = append(os.Environ(), variables...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := captureOutput(command)
	switch {
	case err == nil:
		return nil
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return fmt.Errorf("%q exceeded the timeout of %s", script, timeout)
	}
	return fmt.Errorf("%q: %w: %s", script, err, bytes.TrimSpace(output))
}

// captureOutput runs command and returns the start of its output.
func captureOutput(command *exec.Cmd) ([]byte, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var output bytes.Buffer
	readResult := make(chan error)
	go func() {
		_, _ = io.CopyN(&output, reader, MaxOutputSize) // The next read repeats any error.
		_, err := io.Copy(io.Discard, reader)
		readResult <- err
	}()
	command.Stdout, command.Stderr = writer, writer
	err = errors.Join(command.Run(), writer.Close(), reader.SetReadDeadline(time.Now().Add(outputCloseTimeout)))
	if errors.Is(<-readResult, os.ErrDeadlineExceeded) {
		err = errors.Join(err, startDiscarding(reader))
	}
	return output.Bytes(), err
}

// startDiscarding starts a process that reads pipe until its last writer exits. A
// daemon that has inherited the pipe would otherwise die of SIGPIPE at its next
// log line once this process has closed it.
func startDiscarding(pipe *os.File) error {
	command := exec.Command("/bin/sh", "-c", "command -p cat")
	command.Stdin, command.Dir, command.SysProcAttr = pipe, "/", &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start a reader for the output of a background process: %w", err)
	}
	go func() { _ = command.Wait() }() // Its exit status has no use.
	return nil
}
