package eventloop

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
)

// Conn is a TCP connection that keeps its identity although Lend replaces its socket. So net/http and a limit
// on connections can hold it meanwhile, and close it.
type Conn struct {
	// socket is closed during Lend.
	socket atomic.Pointer[net.TCPConn]
	// mutex orders Close with the replacement of socket.
	mutex    sync.Mutex
	isClosed bool
	// recall ends Lend. It may be nil.
	recall context.CancelFunc
}

// Listener returns each TCP connection as a *Conn. Of a *handover.Conn it replaces the Socket.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	switch socket := accepted.(type) {
	case *handover.Conn:
		socket.Socket = wrapSocket(socket.Socket)
	case handover.Socket:
		accepted = wrapSocket(socket)
	}
	return accepted, err
}

func wrapSocket(socket handover.Socket) handover.Socket {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	wrapped := &Conn{}
	wrapped.socket.Store(tcp)
	return wrapped
}

// Lend is the function Lend, which Close ends too. It clears the deadlines, unless it returns false
// because no loop is available. After a failure the connection is closed.
func (c *Conn) Lend(ctx context.Context, member Member) (wasLent bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mutex.Lock()
	c.recall = cancel
	c.mutex.Unlock()
	socket := c.socket.Load()
	file := Lend(ctx, socket, func() { socket.Close() }, member)
	if file == nil {
		return false
	}
	defer file.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		if returned, err := net.FileConn(file); err == nil {
			c.socket.Store(returned.(*net.TCPConn))
		}
	}
	return true
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed = true; c.recall != nil {
		c.recall()
	}
	return c.socket.Load().Close()
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) { return c.socket.Load().Read(buffer) }

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) { return c.socket.Load().Write(data) }

// CloseWrite is that of net.TCPConn.
func (c *Conn) CloseWrite() error { return c.socket.Load().CloseWrite() }

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.socket.Load().LocalAddr() }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.Load().RemoteAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.socket.Load().SetDeadline(deadline) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.socket.Load().SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	return c.socket.Load().SetWriteDeadline(deadline)
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.socket.Load().SyscallConn() }
