//go:build !linux

package host

import "syscall"

// NewChildAttributes gives a child its own process group.
func NewChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func readProcessUsage(int) processUsage { return processUsage{} }

// ReadMachineTicks returns zeros: only Linux is supported.
func ReadMachineTicks() (idle, steal, total int64) { return 0, 0, 0 }
