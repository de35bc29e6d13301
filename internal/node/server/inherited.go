package server

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/hulvane/epilog/internal/base/handover"
)

// inheritedSocket is a listening socket from systemd or from the previous program.
type inheritedSocket struct {
	net.Listener
	origin *handover.Listener
}

// inheritedSockets holds those that no protocol has taken yet.
type inheritedSockets []inheritedSocket

// openInheritedSockets returns what it has opened, even with an error.
func (c *HandoverConfig) openInheritedSockets() (sockets inheritedSockets, err error) {
	origins := c.Activated
	if c.Inherited != nil {
		origins = c.Inherited.Listeners
	}
	for i := range origins {
		opened, err := origins[i].Open()
		if err != nil {
			return sockets, err
		}
		sockets = append(sockets, inheritedSocket{opened, &origins[i]})
	}
	return sockets, nil
}

// findActivatedAddress returns the address of the socket that systemd has for a protocol, or "".
func (s inheritedSockets) findActivatedAddress(protocolName string) string {
	for _, socket := range s {
		if socket.origin.IsActivated && socket.origin.Name == protocolName {
			return socket.Addr().String()
		}
	}
	return ""
}

// takeSocket removes and returns the socket that has address.
func (s *inheritedSockets) takeSocket(address net.Addr) (socket inheritedSocket, found bool) {
	index := slices.IndexFunc(*s, func(socket inheritedSocket) bool { return isSameAddress(socket.Addr(), address) })
	if index < 0 {
		return inheritedSocket{}, false
	}
	socket = (*s)[index]
	*s = slices.Delete(*s, index, index+1)
	return socket, true
}

// isSameAddress takes all wildcard addresses for one, because Go binds "0.0.0.0" as "::" where it can.
func isSameAddress(first, second net.Addr) bool {
	a, isFirstTCP := first.(*net.TCPAddr)
	b, isSecondTCP := second.(*net.TCPAddr)
	if !isFirstTCP || !isSecondTCP {
		return isFirstTCP == isSecondTCP && first.String() == second.String()
	}
	isWildcard := func(ip net.IP) bool { return ip == nil || ip.IsUnspecified() }
	return a.Port == b.Port && (a.IP.Equal(b.IP) || isWildcard(a.IP) && isWildcard(b.IP))
}

// checkUnused refuses a socket from systemd that no protocol has taken, since its clients would wait forever.
func (s inheritedSockets) checkUnused() error {
	for _, socket := range s {
		if socket.origin.IsActivated {
			return fmt.Errorf("systemd has passed a socket on %s, but no listener has that address; configure one, "+
				"or set FileDescriptorName to http, etcd, resp, resp-socket or metrics", socket.Addr())
		}
	}
	return nil
}

func (s inheritedSockets) closeAll() {
	for _, socket := range s {
		socket.Close()
	}
}

func (l *listener) isActivated() bool { return l.inherited != nil && l.inherited.IsActivated }

// addToHandover appends a duplicate of the listening socket to state.
func (l *listener) addToHandover(state *handover.State) error {
	descriptor, err := handover.Duplicate(l.socket.(syscall.Conn))
	if err == nil {
		state.Listeners = append(state.Listeners, handover.Listener{
			Name: l.name, Descriptor: descriptor, IsActivated: l.isActivated(),
		})
	}
	return err
}

// setOwnsPath says whether Close removes the path of a Unix socket. It must stay for another program, and for systemd.
func (l *listener) setOwnsPath(ownsPath bool) {
	if socket, isUnix := l.socket.(*net.UnixListener); isUnix {
		socket.SetUnlinkOnClose(ownsPath && !l.isActivated())
	}
}

// removePath is for a socket that was closed without owning its path, and that no program will inherit.
func (l *listener) removePath() {
	if socket, isUnix := l.socket.(*net.UnixListener); isUnix && !l.isActivated() {
		_ = os.Remove(socket.Addr().String()) // The next start replaces a path that remains.
	}
}

// addConnections must precede the first Accept.
func (l *listener) addConnections(connections []*handover.Conn) {
	l.Listener = &resumingListener{
		descriptorLimitListener: l.Listener.(*descriptorLimitListener), connections: connections,
	}
}

// resumingListener returns the inherited connections before any new one, so that they pass the same limits.
type resumingListener struct {
	*descriptorLimitListener
	mutex       sync.Mutex
	connections []*handover.Conn
}

// Accept returns them even after Close, so that a second handover right after the first loses none.
func (l *resumingListener) Accept() (net.Conn, error) {
	l.mutex.Lock()
	if len(l.connections) == 0 {
		l.connections = nil
		l.mutex.Unlock()
		return l.descriptorLimitListener.Accept()
	}
	defer l.mutex.Unlock()
	next := l.connections[0]
	l.connections = l.connections[1:]
	return next, nil
}
