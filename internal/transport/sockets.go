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
	// bound is never nil. secondary serves the IP version that bound lacks. Unless
	// Rebind names its address, it is opened for the first packet that needs it.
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

// Rebind moves the endpoint to another local address and, if secondary is valid, to
// one of the other IP version too. Its peers start new sessions by themselves. After
// a failure the caller must try again.
func (e *Endpoint) Rebind(address, secondary netip.AddrPort) error {
	s := &e.sockets
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	_ = s.closeSocketsLocked() // They hold the port, unless a failed Rebind has closed them.
	err := e.bindSocketLocked(&s.bound, address.String())
	if err == nil && secondary.IsValid() {
		err = e.bindSocketLocked(&s.secondary, secondary.String())
	}
	return err
}

func (e *Endpoint) bindSocketLocked(target *atomic.Pointer[boundSocket], address string) error {
	socket, err := udp.Listen(address)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	target.Store(e.startSocket(socket))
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
		if err := e.bindSocketLocked(&s.secondary, ":0"); err != nil {
			return nil, err
		}
	}
	return s.secondary.Load(), nil
}

func (s *socketSet) closeAll() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return s.closeSocketsLocked()
}

func (s *socketSet) closeSocketsLocked() error {
	err := s.bound.Load().Close()
	if secondary := s.secondary.Swap(nil); secondary != nil {
		err = errors.Join(err, secondary.Close())
	}
	return err
}
