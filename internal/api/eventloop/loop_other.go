//go:build !linux

package eventloop

import (
	"context"
	"os"
	"syscall"
)

// IsSupported says whether Lend can work on this system.
const IsSupported = false

// Lend returns nil.
func Lend(context.Context, syscall.Conn, func(), Member) *os.File { return nil }

// Receive is unreachable.
func (Socket) Receive([]byte) int { return 0 }

// Send is unreachable.
func (Socket) Send([]byte) int { return 0 }
