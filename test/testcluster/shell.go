package testcluster

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Shell runs epilog commands in a temporary directory. They see neither the
// user's EPILOG_* variables nor the user's `epilog dev` clusters.
type Shell struct {
	t                testing.TB
	WorkingDirectory string
	Environment      []string
}

// NewShell returns a Shell that is connected to no cluster.
func NewShell(t testing.TB) *Shell {
	directory := t.TempDir()
	return &Shell{
		t: t, WorkingDirectory: directory, Environment: []string{"PATH=" + os.Getenv("PATH"), "HOME=" + directory},
	}
}

// WriteFile creates a file in the working directory and returns its path.
func (s *Shell) WriteFile(name, content string) string {
	s.t.Helper()
	path := filepath.Join(s.WorkingDirectory, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		s.t.Fatal(err)
	}
	return path
}

// ReadFile returns a file in the working directory, or "" if it cannot be read.
func (s *Shell) ReadFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(s.WorkingDirectory, name))
	return string(content)
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// Process is a running command.
type Process struct {
	command        *exec.Cmd
	stdout, stderr strings.Builder
	waitOnce       sync.Once
}

// StartCommand starts a command with input as its standard input. It is killed
// when the test ends.
func (s *Shell) StartCommand(input string, arguments ...string) *Process {
	s.t.Helper()
	p := &Process{command: exec.CommandContext(s.t.Context(), executable, arguments...)}
	p.command.Dir, p.command.Env = s.WorkingDirectory, s.Environment
	p.command.Stdin, p.command.Stdout, p.command.Stderr = strings.NewReader(input), &p.stdout, &p.stderr
	if err := p.command.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() {
		if isAwaited := p.command.ProcessState != nil; !isAwaited {
			if result := p.Wait(); s.t.Failed() {
				s.t.Logf("standard error of epilog %q:\n%s", arguments, result.Stderr)
			}
		}
	})
	return p
}

// Wait returns once the process has exited. It kills the process at Timeout.
func (p *Process) Wait() Result {
	p.waitOnce.Do(func() {
		defer time.AfterFunc(Timeout, func() { _ = p.command.Process.Kill() }).Stop()
		_ = p.command.Wait() // ProcessState has the exit code.
	})
	return Result{Stdout: p.stdout.String(), Stderr: p.stderr.String(), ExitCode: p.command.ProcessState.ExitCode()}
}

// Terminate sends SIGTERM and waits for the exit.
func (p *Process) Terminate() Result {
	_ = p.command.Process.Signal(syscall.SIGTERM) // It fails only after the exit.
	return p.Wait()
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() Result {
	_ = p.command.Process.Kill() // It fails only after the exit.
	return p.Wait()
}

// Interrupt sends SIGINT, as Ctrl-C does, and waits for the exit.
func (p *Process) Interrupt() Result {
	_ = p.command.Process.Signal(syscall.SIGINT) // It fails only after the exit.
	return p.Wait()
}

// RunCommand runs a command with empty standard input.
func (s *Shell) RunCommand(arguments ...string) Result {
	s.t.Helper()
	return s.StartCommand("", arguments...).Wait()
}

// RequireExit runs a command, and fails the test unless it exits with exitCode
// and prints expectedText on either stream.
func (s *Shell) RequireExit(exitCode int, expectedText string, arguments ...string) Result {
	s.t.Helper()
	result := s.RunCommand(arguments...)
	if result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		s.t.Fatalf("epilog %q exited with %d, expected %d and the text %q:\n%s%s", arguments, result.ExitCode, exitCode,
			expectedText, result.Stdout, result.Stderr)
	}
	return result
}

// RequireSuccess runs a command that must succeed, and returns its standard output.
func (s *Shell) RequireSuccess(arguments ...string) string {
	s.t.Helper()
	return s.RequireExit(0, "", arguments...).Stdout
}

// RequireCommit runs a command that must commit, and returns the index in decimal.
func (s *Shell) RequireCommit(arguments ...string) string {
	s.t.Helper()
	var result struct{ Index json.Number }
	output := s.RequireSuccess(slices.Concat(arguments, []string{"--json"})...)
	if err := json.Unmarshal([]byte(output), &result); err != nil || result.Index == "" {
		s.t.Fatalf("epilog %q printed %q, expected JSON with an index", arguments, output)
	}
	return result.Index.String()
}

// ReplaceFlags returns a copy of command with other values for some of its flags,
// because a command refuses a repeated flag. pairs alternates flags and values.
func ReplaceFlags(command []string, pairs ...string) []string {
	command = slices.Clone(command)
	for pair := range slices.Chunk(pairs, 2) {
		if index := slices.Index(command, pair[0]); index >= 0 {
			command = slices.Delete(command, index, index+2)
		}
		command = append(command, pair...)
	}
	return command
}
