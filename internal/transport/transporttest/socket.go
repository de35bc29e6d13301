package transporttest

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// headerSize is what IPv4 and UDP add to a packet.
const headerSize = 28

// Link describes a socket's access link, the same in both directions.
type Link struct {
	// BitsPerSecond is the capacity; zero is unlimited.
	BitsPerSecond float64
	// Buffer is the longest queueing delay. Packets beyond it are dropped.
	Buffer time.Duration
	// Delay adds to Conditions.Delay.
	Delay time.Duration
	// MaxStall models a host that shares its CPU: for half of the time, in periods of
	// random length up to MaxStall, the socket is not read.
	MaxStall time.Duration
}

// enqueuePacket returns when a packet that reaches the link at arrival leaves
// it, or false if it is dropped. busyUntil is the state of one direction.
func (l Link) enqueuePacket(busyUntil *time.Time, arrival time.Time, size int) (time.Time, bool) {
	if l.BitsPerSecond == 0 {
		return arrival, true
	}
	wait := max(busyUntil.Sub(arrival), 0)
	if wait > l.Buffer {
		return time.Time{}, false
	}
	*busyUntil = arrival.Add(wait + time.Duration(float64(8*(size+headerSize))/l.BitsPerSecond*float64(time.Second)))
	return *busyUntil, true
}

// Socket is a udp.Socket on a Network.
type Socket struct {
	network *Network
	address netip.AddrPort
	// changed wakes Receive.
	changed chan struct{}

	link                               Link
	uplinkBusyUntil, downlinkBusyUntil time.Time
	// The current or next stall.
	stallStart, stallEnd time.Time
	// inTransit has not reached the downlink; queued has. Both are sorted by dueAt.
	inTransit, queued []scheduledPacket
}

type scheduledPacket struct {
	udp.Packet
	dueAt time.Time
}

// NewSocket binds address. It disconnects a previous socket there, which to its
// peers looks like a crash.
func (n *Network) NewSocket(address netip.AddrPort) *Socket {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[address] = &Socket{network: n, address: address, changed: make(chan struct{}, 1)}
	return n.sockets[address]
}

// SetLink changes the access link of the socket at address.
func (n *Network) SetLink(address netip.AddrPort, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[address].link = link
}

// LocalAddress implements udp.Socket.
func (s *Socket) LocalAddress() netip.AddrPort { return s.address }

// Send implements udp.Socket.
func (s *Socket) Send(batch *udp.Batch) error {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.sockets[s.address] != s {
		return net.ErrClosed
	}
	now := time.Now()
	for index := range batch.Len() {
		packet := batch.Packet(index)
		if departure, ok := s.link.enqueuePacket(&s.uplinkBusyUntil, now, len(packet)); ok {
			n.routePacket(s.address, batch.Destination(index), packet, departure.Add(s.link.Delay))
		}
	}
	return nil
}

// InjectPacket sends a raw packet with any source address.
func (n *Network) InjectPacket(from, to netip.AddrPort, packet []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.routePacket(from, to, packet, time.Now())
}

func (n *Network) routePacket(from, to netip.AddrPort, packet []byte, departure time.Time) {
	c, target := &n.conditions, n.sockets[to]
	if c.Drop != nil && c.Drop(from, to, packet) || target == nil || n.random.Float64() < c.Loss {
		return
	}
	copyCount := 1
	if n.random.Float64() < c.Duplication {
		copyCount++
	}
	for range copyCount {
		dueAt := departure.Add(c.Delay + target.link.Delay + time.Duration(n.random.Float64()*float64(c.Jitter)))
		index := sort.Search(len(target.inTransit), func(i int) bool { return target.inTransit[i].dueAt.After(dueAt) })
		target.inTransit = slices.Insert(target.inTransit, index, scheduledPacket{
			udp.Packet{From: from, Data: bytes.Clone(packet)}, dueAt,
		})
		if index == 0 {
			target.signalChange()
		}
	}
}

func (s *Socket) signalChange() {
	syncutil.Notify(s.changed)
}

// Receive implements udp.Socket.
func (s *Socket) Receive() ([]udp.Packet, error) {
	for {
		packets, wait, err := s.takeDuePackets()
		if len(packets) > 0 || err != nil {
			return packets, err
		}
		var due <-chan time.Time
		if wait > 0 {
			due = time.After(wait)
		}
		select {
		case <-s.changed:
		case <-due:
		}
	}
}

// takeDuePackets also returns the time until the next packet is due, or zero.
func (s *Socket) takeDuePackets() (packets []udp.Packet, wait time.Duration, err error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.network.sockets[s.address] != s {
		return nil, 0, net.ErrClosed
	}
	now := time.Now()
	if stall := s.advanceStall(now); stall > 0 {
		return nil, stall, nil
	}
	for ; len(s.inTransit) > 0 && !s.inTransit[0].dueAt.After(now); s.inTransit = s.inTransit[1:] {
		packet := s.inTransit[0]
		if dueAt, ok := s.link.enqueuePacket(&s.downlinkBusyUntil, packet.dueAt, len(packet.Data)); ok {
			s.queued = append(s.queued, scheduledPacket{packet.Packet, dueAt})
		}
	}
	for ; len(s.queued) > 0 && !s.queued[0].dueAt.After(now) &&
		len(packets) < udp.MaxBatchCount; s.queued = s.queued[1:] {
		packets = append(packets, s.queued[0].Packet)
	}
	for _, queue := range [][]scheduledPacket{s.inTransit, s.queued} {
		if len(queue) > 0 && (wait == 0 || queue[0].dueAt.Sub(now) < wait) {
			// Like interrupt coalescing, the minimum delivers packets in batches.
			wait = max(queue[0].dueAt.Sub(now), 250*time.Microsecond)
		}
	}
	return packets, wait, nil
}

// advanceStall returns the remaining time of the current stall, or zero.
func (s *Socket) advanceStall(now time.Time) time.Duration {
	if limit := int64(s.link.MaxStall); limit > 0 && !now.Before(s.stallEnd) {
		s.stallStart = now.Add(time.Duration(s.network.random.Int64N(limit)))
		s.stallEnd = s.stallStart.Add(time.Duration(s.network.random.Int64N(limit)))
	}
	if now.Before(s.stallStart) {
		return 0
	}
	return max(s.stallEnd.Sub(now), 0)
}

// Close implements udp.Socket.
func (s *Socket) Close() error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.network.sockets[s.address] == s {
		delete(s.network.sockets, s.address)
	}
	s.signalChange()
	return nil
}
