package render

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// signalExitCodeBase is what a shell adds to the number of the signal that has ended a process.
const signalExitCodeBase = 128

// RunAsInit runs this program's command line again in a child process, and returns that child's exit code. Until then
// it forwards signals to the child and reaps every other process that exits.
//
// Process 1 of a container inherits each daemon that a reload command starts. Unless it reaps them, their zombies
// fill the container's process limit. The renderer cannot do that itself, because a wait for any child would also
// take the exit status of a check or reload command from os/exec.
func RunAsInit() (exitCode int, err error) {
	executable, err := os.Executable()
	if err != nil {
		return 0, fmt.Errorf("find the executable to start below process 1: %w", err)
	}
	forwarded := []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT}
	signals := make(chan os.Signal, len(forwarded))
	signal.Notify(signals, forwarded...)
	child, err := os.StartProcess(executable, os.Args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
	if err != nil {
		return 0, err
	}
	go func() {
		for received := range signals {
			_ = child.Signal(received) // It fails only if the child has exited.
		}
	}()
	for {
		var status syscall.WaitStatus
		processID, err := syscall.Wait4(-1, &status, 0, nil)
		switch {
		case err != nil && !errors.Is(err, syscall.EINTR):
			return 0, fmt.Errorf("wait for process %d: %w", child.Pid, err)
		case processID == child.Pid && status.Signaled():
			return signalExitCodeBase + int(status.Signal()), nil
		case processID == child.Pid:
			return status.ExitStatus(), nil
		}
	}
}
