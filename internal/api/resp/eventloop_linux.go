package resp

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hasEventLoops    = true
	maxEventsPerWait = 128
	// drainPollMilliseconds is how soon an idle loop notices a shutdown.
	drainPollMilliseconds = 100
)

// eventLoopGroup serves busy connections with two system calls per request and no
// goroutine switch; see journal/resp-server.md. A loop handles only what cannot
// wait. For anything else it returns the connection to its goroutine.
type eventLoopGroup struct {
	// mutex guards loops and their members. Invariant: a loop runs while it is listed.
	mutex sync.Mutex
	loops []*eventLoop
}

type eventLoop struct {
	epollDescriptor int
	members         map[int32]*loopMember
	// replyBuffer is lent to each member in turn, so that it stays in the CPU cache.
	replyBuffer buffer
}

type loopMember struct {
	*connection
	descriptor int
	// returned is closed when the loop no longer uses the connection.
	returned chan struct{}
}

// serveConnection lends c to a loop until it needs its goroutine again. It replaces
// c.socket, because Go's poller would wake a thread for each request on a socket it knows.
func (g *eventLoopGroup) serveConnection(c *connection) error {
	member := &loopMember{connection: c, returned: make(chan struct{})}
	raw, err := c.socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		member.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := cmp.Or(controlErr, err); err != nil {
		return err
	}
	c.socket.Close()
	if err = g.addMember(member); err == nil {
		<-member.returned
	}
	c.socket = os.NewFile(uintptr(member.descriptor), "RESP connection")
	return err
}

func (g *eventLoopGroup) addMember(member *loopMember) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A busy loop keeps its processor, so some are left for replication.
	if len(g.loops) < min(runtime.NumCPU(), runtime.GOMAXPROCS(0)-SpareProcessorCount) {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return err
		}
		loop := &eventLoop{
			epollDescriptor: descriptor, members: map[int32]*loopMember{}, replyBuffer: member.server.newBuffer(),
		}
		g.loops = append(g.loops, loop)
		member.server.goroutines.Go(func() { g.runLoop(loop, member.server) })
	}
	if len(g.loops) == 0 {
		return errors.ErrUnsupported
	}
	loop := slices.MinFunc(g.loops, func(a, b *eventLoop) int { return len(a.members) - len(b.members) })
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(member.descriptor)}
	if err := unix.EpollCtl(loop.epollDescriptor, unix.EPOLL_CTL_ADD, member.descriptor, &event); err != nil {
		return err
	}
	loop.members[event.Fd] = member
	return nil
}

// runLoop returns once the loop has no members.
func (g *eventLoopGroup) runLoop(loop *eventLoop, server *Server) {
	defer unix.Close(loop.epollDescriptor)
	shortenTimeSlice()
	var events [maxEventsPerWait]unix.EpollEvent
	var ready [maxEventsPerWait]*loopMember
	for lastTokenCheck := time.Now(); ; {
		if time.Since(lastTokenCheck) >= tokenCheckInterval {
			g.removeUnauthenticatedMembers(loop)
			lastTokenCheck = time.Now()
		}
		count, err := unix.EpollWait(loop.epollDescriptor, events[:], drainPollMilliseconds)
		count = max(count, 0)
		mustStop := server.draining.Err() != nil || err != nil && !errors.Is(err, unix.EINTR)
		if !g.findMembers(loop, events[:count], ready[:], mustStop) {
			return
		}
		for _, member := range ready[:count] {
			if !loop.serveMember(member) {
				g.mutex.Lock()
				loop.removeMember(member)
				g.mutex.Unlock()
			}
		}
	}
}

func (g *eventLoopGroup) removeUnauthenticatedMembers(loop *eventLoop) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, member := range loop.members {
		if member.checkToken() != nil {
			loop.removeMember(member)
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

// findMembers sets ready[i] to the member of events[i]. It returns false if the loop has ended.
func (g *eventLoopGroup) findMembers(
	loop *eventLoop, events []unix.EpollEvent, ready []*loopMember, mustStop bool,
) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if mustStop || len(loop.members) == 0 {
		for _, member := range loop.members {
			loop.removeMember(member)
		}
		g.loops = slices.DeleteFunc(g.loops, func(other *eventLoop) bool { return other == loop })
		return false
	}
	for i := range events {
		ready[i] = loop.members[events[i].Fd]
	}
	return true
}

func (l *eventLoop) removeMember(member *loopMember) {
	_ = unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_DEL, member.descriptor, nil) // It cannot fail for a member.
	delete(l.members, int32(member.descriptor))
	close(member.returned)
}

// serveMember answers one read. If it returns false, the member's goroutine sends
// the pending replies, executes the pending input, and meets any socket error again.
func (l *eventLoop) serveMember(m *loopMember) bool {
	input := m.input.data
	size := transferBytes(unix.SYS_RECVFROM, m.descriptor, input[len(input):cap(input)])
	if size == 0 {
		return false
	}
	m.input.data = input[:len(input)+size]
	m.reply.buffer, l.replyBuffer = l.replyBuffer, m.reply.buffer
	if !m.answerInput(m.trySendReplies) {
		return false
	}
	m.reply.buffer, l.replyBuffer = l.replyBuffer, m.reply.buffer
	return true
}

func (m *loopMember) trySendReplies() bool {
	if len(m.reply.data) > 0 {
		m.reply.discardPrefix(transferBytes(unix.SYS_SENDTO, m.descriptor, m.reply.data))
	}
	return len(m.reply.data) == 0 && !m.isClosing && m.quickCommandCount > 0
}

// transferBytes returns 0 on any failure. The call never blocks, so it bypasses the scheduler.
func transferBytes(systemCall uintptr, descriptor int, data []byte) int {
	size, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))),
		uintptr(len(data)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(size)
}
