package host

import (
	"os/exec"
	"time"
)

// Server is a server process of a benchmark that has no fault schedule.
type Server struct{ running *process }

// StartServer runs command with its log in nodeDirectory. It calls reportCrash if
// the process exits by itself.
func StartServer(command *exec.Cmd, nodeDirectory string, reportCrash func(error)) (Server, error) {
	running, err := startProcess(command, nodeDirectory, reportCrash)
	return Server{running}, err
}

// Kill ends the process as a crash would, and waits for its exit.
func (s Server) Kill() { s.running.kill() }

// PID returns the process ID.
func (s Server) PID() int { return s.running.Pid }

// ReadCPUTime returns the user and system time of a process.
func ReadCPUTime(pid int) time.Duration { return readProcessUsage(pid).cpu }
