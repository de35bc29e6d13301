//go:build !linux

package host

import (
	"errors"
	"syscall"

	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// NewChildAttributes gives a child its own process group.
func NewChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func readProcessUsage(int) processUsage { return processUsage{} }

// ReadMachineTicks returns zeros: only Linux is supported.
func ReadMachineTicks() record.Ticks { return record.Ticks{} }

func readLinkBytes() record.LinkBytes { return record.LinkBytes{} }

func evictFile(string) error { return errors.ErrUnsupported }
