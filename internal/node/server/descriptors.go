package server

import (
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxReservedDescriptorCount covers a voter's files and its connections to a thousand sites.
	maxReservedDescriptorCount = 4096
	refusalWarningInterval     = time.Minute
)

// descriptorLimitListener reserves the highest file descriptors, a quarter of RLIMIT_NOFILE and at most
// maxReservedDescriptorCount, for the node's files and peers. The kernel assigns the lowest free descriptor,
// so a connection gets a reserved one only if all others are in use. Accept is not safe for concurrent use.
type descriptorLimitListener struct {
	net.Listener
	logger   *slog.Logger
	warnedAt time.Time
}

// Accept closes each connection that has a reserved descriptor, so that its client fails over.
func (l *descriptorLimitListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !hasReservedDescriptor(connection.(syscall.Conn)) {
			return connection, err
		}
		connection.Close()
		if time.Since(l.warnedAt) >= refusalWarningInterval {
			l.warnedAt = time.Now()
			l.logger.Warn("refusing client connections: the remaining file descriptors are reserved; raise LimitNOFILE")
		}
	}
}

func hasReservedDescriptor(connection syscall.Conn) (isReserved bool) {
	var limit unix.Rlimit
	socket, err := connection.SyscallConn()
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return false
	}
	_ = socket.Control(func(descriptor uintptr) { // It fails only if the connection is closed.
		isReserved = uint64(descriptor) >= limit.Cur-min(limit.Cur/4, maxReservedDescriptorCount)
	})
	return isReserved
}
