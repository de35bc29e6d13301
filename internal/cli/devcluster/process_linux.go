package devcluster

import "syscall"

// newProcessAttributes makes a node stop if the process that started it is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
}
