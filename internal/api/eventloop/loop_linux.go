package eventloop

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/priority"
)

const (
	// IsSupported says whether Lend can work on this system.
	IsSupported      = true
	maxEventsPerWait = 128
)

// loopsMutex guards loops and their members. Invariant: a loop runs while it is listed.
var (
	loopsMutex sync.Mutex
	loops      []*loop
)

type loop struct {
	// wakeDescriptor is an eventfd. It is readable while recalled is not empty.
	epollDescriptor, wakeDescriptor int
	members                         map[Socket]*membership
	// recalled holds the members whose context has ended.
	recalled []*membership
}

type membership struct {
	Member
	socket Socket
	// returned is closed when the loop no longer uses the connection.
	returned chan struct{}
}

// Lend passes socket to a loop until member leaves it or ctx ends, and returns the file that replaces socket.
// It calls closeSocket first, because Go's poller would wake a thread for each request on a socket that it knows.
// If no loop is available, it returns nil and leaves socket open.
func Lend(ctx context.Context, socket syscall.Conn, closeSocket func(), member Member) *os.File {
	descriptor, err := handover.Duplicate(socket)
	if err != nil {
		return nil
	}
	joining := &membership{Member: member, socket: Socket(descriptor), returned: make(chan struct{})}
	joined, err := addMember(joining)
	if err != nil {
		descriptor.Close()
		return nil
	}
	closeSocket()
	defer context.AfterFunc(ctx, func() { joined.recallMember(joining) })()
	<-joining.returned
	return os.NewFile(uintptr(descriptor), "client connection")
}

func addMember(joining *membership) (*loop, error) {
	loopsMutex.Lock()
	defer loopsMutex.Unlock()
	// A busy loop keeps its processor, so some are left for replication.
	if len(loops) < min(runtime.NumCPU(), runtime.GOMAXPROCS(0)-SpareProcessorCount) {
		created, err := newLoop()
		if err != nil {
			return nil, err
		}
		loops = append(loops, created)
		go created.run()
	}
	if len(loops) == 0 {
		return nil, errors.ErrUnsupported
	}
	l := slices.MinFunc(loops, func(a, b *loop) int { return len(a.members) - len(b.members) })
	if err := l.watchDescriptor(int(joining.socket)); err != nil {
		return nil, err
	}
	l.members[joining.socket] = joining
	return l, nil
}

func newLoop() (l *loop, err error) {
	l = &loop{members: map[Socket]*membership{}}
	if l.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if l.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		if err = l.watchDescriptor(l.wakeDescriptor); err == nil {
			return l, nil
		}
		unix.Close(l.wakeDescriptor)
	}
	unix.Close(l.epollDescriptor)
	return nil, err
}

func (l *loop) watchDescriptor(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// recallMember leaves the removal to the loop, which may be serving recalled.
func (l *loop) recallMember(recalled *membership) {
	loopsMutex.Lock()
	defer loopsMutex.Unlock()
	if l.members[recalled.socket] == recalled { // So the loop runs, and its descriptors are open.
		l.recalled = append(l.recalled, recalled)
		_, _ = unix.Write(l.wakeDescriptor, binary.NativeEndian.AppendUint64(nil, 1)) // The count cannot overflow.
	}
}

// run returns once the loop has no members.
func (l *loop) run() {
	defer unix.Close(l.epollDescriptor)
	defer unix.Close(l.wakeDescriptor)
	shortenTimeSlice()
	var events [maxEventsPerWait]unix.EpollEvent
	var ready []*membership
	for checkedAt, isRunning := time.Now(), true; isRunning; {
		if time.Since(checkedAt) >= checkInterval {
			l.checkMembers()
			checkedAt = time.Now()
		}
		count, err := unix.EpollWait(l.epollDescriptor, events[:], int(checkInterval.Milliseconds()))
		ready, isRunning = l.findMembers(events[:max(count, 0)], ready[:0], err != nil && !errors.Is(err, unix.EINTR))
		priority.YieldToOverdueWork()
		for _, member := range ready {
			if !member.ServeInput(member.socket) {
				loopsMutex.Lock()
				l.removeMember(member)
				loopsMutex.Unlock()
			}
		}
		clear(ready)
	}
}

func (l *loop) checkMembers() {
	loopsMutex.Lock()
	defer loopsMutex.Unlock()
	for _, member := range l.members {
		if !member.MayStay() {
			l.removeMember(member)
		}
	}
}

// shortenTimeSlice dedicates a thread to the calling goroutine. From Linux 6.12 on,
// that thread preempts background work when it wakes, without a larger share of the CPU.
func shortenTimeSlice() {
	const timeSlice = 500 * time.Microsecond
	runtime.LockOSThread() // The thread ends with the goroutine.
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Runtime = uint64(timeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0) // A rejected hint affects latency only.
	}
}

// findMembers removes the recalled members, and appends the others that have events to ready.
func (l *loop) findMembers(
	events []unix.EpollEvent, ready []*membership, hasFailed bool,
) (_ []*membership, isRunning bool) {
	loopsMutex.Lock()
	defer loopsMutex.Unlock()
	if len(l.recalled) > 0 {
		_, _ = unix.Read(l.wakeDescriptor, make([]byte, 8)) // It resets the count, which recallMember has raised.
		for _, member := range l.recalled {
			l.removeMember(member)
		}
		l.recalled = nil
	}
	if hasFailed || len(l.members) == 0 {
		for _, member := range l.members {
			l.removeMember(member)
		}
		loops = slices.DeleteFunc(loops, func(other *loop) bool { return other == l })
		return ready, false
	}
	for i := range events {
		if member := l.members[Socket(events[i].Fd)]; member != nil {
			ready = append(ready, member)
		}
	}
	return ready, true
}

// removeMember does nothing if member has left already.
func (l *loop) removeMember(member *membership) {
	if l.members[member.socket] == member {
		_ = unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_DEL, int(member.socket), nil) // A member is watched.
		delete(l.members, member.socket)
		close(member.returned)
	}
}

// Receive reads into buffer, and returns the number of bytes.
func (s Socket) Receive(buffer []byte) int { return s.transferBytes(unix.SYS_RECVFROM, buffer) }

// Send writes as much of data as fits, and returns the number of bytes.
func (s Socket) Send(data []byte) int { return s.transferBytes(unix.SYS_SENDTO, data) }

// transferBytes never blocks, so it bypasses the scheduler.
func (s Socket) transferBytes(systemCall uintptr, data []byte) int {
	size, _, errno := unix.RawSyscall6(systemCall, uintptr(s), uintptr(unsafe.Pointer(unsafe.SliceData(data))),
		uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(size)
}
