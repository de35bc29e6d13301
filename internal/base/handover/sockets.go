package handover

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// Listener is a listening socket that the process has inherited or passes on, and the connections that came from it.
type Listener struct {
	// Name is that of the protocol. For an activated socket it is at first the name that systemd has given.
	Name       string     `json:"name"`
	Descriptor Descriptor `json:"descriptor"`
	// IsActivated says that systemd has created the socket.
	IsActivated bool         `json:"is_activated,omitempty"`
	Connections []Connection `json:"connections,omitempty"`
	// State is what the protocol keeps across connections, in a format of its choice.
	State []byte `json:"state,omitempty"`
}

// Connection is a plaintext connection between two requests.
type Connection struct {
	Descriptor Descriptor `json:"descriptor"`
	// State has a format of the protocol's choice. It includes the bytes that were read but not answered.
	State []byte `json:"state,omitempty"`
}

// Socket is a connection that has a descriptor.
type Socket interface {
	net.Conn
	syscall.Conn
}

// Conn is an inherited Connection, as a protocol's server receives it from Accept.
type Conn struct {
	Socket
	State []byte
}

// KeepFunc adds a duplicate of socket to a handover. The caller then closes socket, and must not read or write it
// before that. It is safe for concurrent use.
type KeepFunc func(socket syscall.Conn, state []byte)

// Collector gathers the connections of one listener.
type Collector struct {
	mutex       sync.Mutex
	connections []Connection
	isFinished  bool
}

// KeepConnection is a KeepFunc. After an error, or after Finish, the connection just closes.
func (c *Collector) KeepConnection(socket syscall.Conn, state []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFinished {
		return
	}
	if descriptor, err := Duplicate(socket); err == nil {
		c.connections = append(c.connections, Connection{Descriptor: descriptor, State: append([]byte(nil), state...)})
	}
}

// Finish returns the connections.
func (c *Collector) Finish() []Connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFinished = true
	return c.connections
}

// Open returns a listener on a duplicate of the descriptor.
func (l *Listener) Open() (net.Listener, error) {
	file, err := l.Descriptor.OpenFile()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	opened, err := net.FileListener(file)
	if err != nil {
		return nil, fmt.Errorf("inherited socket %q is not a listening stream socket: %w", l.Name, err)
	}
	return opened, nil
}

// TakeConnections returns the connections of l, and closes their descriptors. It omits one that it cannot open.
func (l *Listener) TakeConnections() (connections []*Conn) {
	for _, inherited := range l.Connections {
		file := os.NewFile(uintptr(inherited.Descriptor), "inherited connection")
		if socket, err := net.FileConn(file); err == nil {
			connections = append(connections, &Conn{Socket: socket.(Socket), State: inherited.State})
		}
		file.Close()
	}
	l.Connections = nil
	return connections
}

// TakeActivatedListeners returns the sockets that systemd has passed, as sd_listen_fds(3) describes. It removes
// their environment variables, which would be wrong for the next program of this process.
func TakeActivatedListeners() (listeners []Listener) {
	const firstDescriptor = 3
	count, _ := strconv.Atoi(os.Getenv("LISTEN_FDS")) // Without a number there are no sockets.
	names := strings.Split(os.Getenv("LISTEN_FDNAMES"), ":")
	if os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) {
		return nil
	}
	for _, variable := range []string{"LISTEN_PID", "LISTEN_FDS", "LISTEN_FDNAMES"} {
		os.Unsetenv(variable)
	}
	for i := range count {
		listeners = append(listeners, Listener{Descriptor: Descriptor(firstDescriptor + i), IsActivated: true})
		if i < len(names) {
			listeners[i].Name = names[i]
		}
	}
	return listeners
}
