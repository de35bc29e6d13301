package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// As in package realtime, each loop runs between enterSyscall and exitSyscall, and must not allocate, grow
// the stack or store a pointer. Its thread keeps the ordinary priority. A wake-up is then the kernel's
// alone: the Go scheduler adds no delay to it, and its threads take no CPU from the servers.

//go:linkname enterSyscall runtime.entersyscallblock
func enterSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// readClock returns CLOCK_MONOTONIC.
//
//go:linkname readClock runtime.nanotime
func readClock() time.Duration

// datagram is sent as it lies in memory. A host with another byte order ignores it, by its runID.
type datagram struct {
	runID, pathIndex uint64
	sentAt           time.Duration
}

const datagramSize = unsafe.Sizeof(datagram{})

// measurement is the state that the loops share.
type measurement struct {
	runID uint64
	// origin is Config.Start on the clock of readClock.
	origin, end time.Duration
	// The loops read isStopped directly, because an atomic load calls the race detector, which needs a goroutine.
	// They make a system call in between, so the compiler cannot omit a read.
	isStopped uint32
}

// Measure sends and receives until config.End or the end of ctx.
func Measure(ctx context.Context, config Config) (Result, error) {
	run := &measurement{runID: config.RunID, origin: readClock() - time.Since(config.Start), end: config.End}
	listener, err := net.ListenPacket("udp", config.ListenAddress)
	if err != nil {
		return Result{}, fmt.Errorf("open the probe's socket: %w", err)
	}
	socket, err := detachSocket(listener.(*net.UDPConn))
	if err != nil {
		return Result{}, err
	}
	defer unix.Close(socket)
	defer context.AfterFunc(ctx, func() { atomic.StoreUint32(&run.isStopped, 1) })()

	var senders sync.WaitGroup
	sendErrors := make([]error, len(config.Targets))
	for i, target := range config.Targets {
		senders.Go(func() { sendErrors[i] = run.sendDatagrams(target) })
	}
	paths := run.receiveDatagrams(socket)
	senders.Wait()
	return ComputeDelays(paths, min(run.end, readClock()-run.origin)), errors.Join(sendErrors...)
}

// detachSocket closes connection, and returns a blocking descriptor of its socket that Go's poller does not watch.
func detachSocket(connection *net.UDPConn) (socket int, err error) {
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicateErr error
	err = raw.Control(func(fd uintptr) { socket, duplicateErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, duplicateErr); err != nil {
		return 0, fmt.Errorf("duplicate the probe's socket: %w", err)
	}
	timeout := unix.NsecToTimeval(int64(5 * Interval)) // The loops then see their end.
	if err := errors.Join(unix.SetNonblock(socket, false),
		unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout),
		unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout)); err != nil {
		return 0, errors.Join(fmt.Errorf("configure the probe's socket: %w", err), unix.Close(socket))
	}
	return socket, nil
}

func (m *measurement) sendDatagrams(target Target) error {
	connection, err := net.Dial("udp", target.Address)
	if err != nil {
		return fmt.Errorf("open a socket to the probe's target: %w", err)
	}
	socket, err := detachSocket(connection.(*net.UDPConn))
	if err != nil {
		return err
	}
	m.runSendLoop(uintptr(socket), uint64(target.PathIndex), target.Phase)
	return unix.Close(socket)
}

//go:nosplit
//go:norace
//go:nocheckptr
func (m *measurement) runSendLoop(socket uintptr, pathIndex uint64, phase time.Duration) {
	enterSyscall()
	for now := readClock() - m.origin; now < m.end && m.isStopped == 0; now = readClock() - m.origin {
		// A late sender skips the datagrams that it has missed. Both fields of a timespec have the size of a word.
		timeout := [2]uintptr{0, uintptr(Interval - (now+Interval-phase)%Interval)}
		if _, _, errno := syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0); errno == 0 {
			sent := datagram{m.runID, pathIndex, readClock() - m.origin}
			// A failure is one more lost datagram.
			_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, socket, uintptr(unsafe.Pointer(&sent)), datagramSize)
		}
	}
	exitSyscall()
}

func (m *measurement) receiveDatagrams(socket int) (paths [PathCount][]Arrival) {
	for i := range paths {
		paths[i] = make([]Arrival, 2*(max(0, m.end)/Interval+1)) // Half is for duplicates.
	}
	for i, count := range m.runReceiveLoop(uintptr(socket), &paths) {
		paths[i] = paths[i][:count]
	}
	return paths
}

//go:nosplit
//go:norace
//go:nocheckptr
func (m *measurement) runReceiveLoop(socket uintptr, paths *[PathCount][]Arrival) (counts [PathCount]int) {
	enterSyscall()
	var buffer [2]datagram // A longer datagram then has another size.
	for now := time.Duration(0); now < m.end && m.isStopped == 0; {
		size, _, _ := syscall.RawSyscall(unix.SYS_READ, socket, uintptr(unsafe.Pointer(&buffer)), 2*datagramSize)
		now = readClock() - m.origin
		i, isOwn := buffer[0].pathIndex, size == datagramSize && buffer[0].runID == m.runID
		if isOwn && i < PathCount && counts[i] < len(paths[i]) {
			paths[i][counts[i]] = Arrival{buffer[0].sentAt, now}
			counts[i]++
		}
	}
	exitSyscall()
	return counts
}
