package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/transport/udp"
)

// socketSet is the sockets of an Endpoint. Each has a goroutine that receives.
type socketSet struct {
	// mutex serializes opening and closing.
	mutex    sync.Mutex
	isClosed bool
	// bound is never nil. secondary is nil until the first packet to an address
	// of the IP version that bound lacks.
	bound, secondary atomic.Pointer[boundSocket]
}

type boundSocket struct {
	udp.Socket
	address netip.AddrPort
}

func (e *Endpoint) startSocket(socket udp.Socket) *boundSocket {
	e.goroutines.Go(func() { e.receivePackets(socket) })
	return &boundSocket{socket, socket.LocalAddress()}
}

// LocalAddress returns the bound address.
func (e *Endpoint) LocalAddress() netip.AddrPort { return e.sockets.bound.Load().address }

// Rebind moves the endpoint to another local address. Its peers start new sessions
// by themselves. After a failure nothing is bound, and the caller must try again.
func (e *Endpoint) Rebind(address netip.AddrPort) error {
	s := &e.sockets
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	_ = s.bound.Load().Close() // It holds the port, unless an earlier Rebind has closed it.
	socket, err := udp.Listen(address.String())
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	s.bound.Store(e.startSocket(socket))
	return nil
}

// selectSocket returns the socket that can send to destination.
func (e *Endpoint) selectSocket(destination netip.Addr) (udp.Socket, error) {
	s := &e.sockets
	bound := s.bound.Load()
	local := bound.address.Addr()
	if local.Is4() == destination.Is4() || local.IsUnspecified() || !e.config.UseBothIPVersions {
		return bound, nil
	}
	if secondary := s.secondary.Load(); secondary != nil {
		return secondary, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	if s.secondary.Load() == nil {
		socket, err := udp.Listen(":0")
		if err != nil {
			return nil, err
		}
		s.secondary.Store(e.startSocket(socket))
	}
	return s.secondary.Load(), nil
}

func (s *socketSet) closeAll() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	err := s.bound.Load().Close()
	if secondary := s.secondary.Load(); secondary != nil {
		err = errors.Join(err, secondary.Close())
	}
	return err
}
