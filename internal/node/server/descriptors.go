package server

import (
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/service/budget"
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
	limiters *limiterSet
	logger   *slog.Logger
	warnedAt time.Time
	// memory, if set, paces Accept while it has pressure. The other clients wait in the kernel's queue.
	memory *budget.Limit
}

// limiterSet holds the connectionLimiters of all listeners, which share the descriptors of the process.
type limiterSet struct {
	mutex    sync.Mutex
	limiters []*connectionLimiter
}

// shareIdleConnections lets every listener evict the idle connections of limiter, which wraps socket.
func shareIdleConnections(socket net.Listener, limiter *connectionLimiter) {
	if l, hasDescriptorLimit := socket.(interface{ addLimiter(*connectionLimiter) }); hasDescriptorLimit {
		l.addLimiter(limiter)
	}
}

func (l *descriptorLimitListener) addLimiter(limiter *connectionLimiter) {
	l.limiters.mutex.Lock()
	defer l.limiters.mutex.Unlock()
	l.limiters.limiters = append(l.limiters.limiters, limiter)
}

// evictIdleConnection takes it from the listener that has the most.
func (s *limiterSet) evictIdleConnection() (isEvicted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.limiters) > 0 && slices.MaxFunc(s.limiters, func(a, b *connectionLimiter) int {
		return a.countIdleConnections() - b.countIdleConnections()
	}).evictIdleConnection()
}

// Accept gives a connection that has a reserved descriptor the descriptor of an idle one. If none is idle,
// it closes the new connection, so that its client fails over.
func (l *descriptorLimitListener) Accept() (net.Conn, error) {
	for {
		if l.memory.HasPressure() {
			time.Sleep(pressureAcceptInterval)
		}
		connection, err := l.Listener.Accept()
		if err != nil || !hasReservedDescriptor(connection.(syscall.Conn)) {
			return connection, err
		}
		duplicate := l.replaceIdleConnection(connection)
		connection.Close()
		if duplicate != nil {
			return duplicate, nil
		}
		if time.Since(l.warnedAt) >= refusalWarningInterval {
			l.warnedAt = time.Now()
			l.logger.Warn("refusing client connections: the remaining file descriptors are reserved; raise LimitNOFILE")
		}
	}
}

// replaceIdleConnection returns a duplicate of connection whose descriptor is not reserved, or nil. If connection
// kept its own, the next one would take the evicted descriptor, and the two would use up the reserve.
func (l *descriptorLimitListener) replaceIdleConnection(connection net.Conn) net.Conn {
	// File takes a descriptor too, so it must precede the eviction.
	file, err := connection.(interface{ File() (*os.File, error) }).File()
	if err != nil {
		return nil
	}
	defer file.Close()
	for l.limiters.evictIdleConnection() {
		duplicate, err := net.FileConn(file)
		if err != nil {
			return nil
		}
		if !hasReservedDescriptor(duplicate.(syscall.Conn)) {
			return duplicate
		}
		duplicate.Close()
	}
	return nil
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
