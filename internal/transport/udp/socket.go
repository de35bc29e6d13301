// Package udp sends and receives UDP packets in batches. On Linux it uses
// recvmmsg, sendmmsg and segmentation offload; elsewhere, one call per packet.
package udp

import (
	"context"
	"fmt"
	"net"
	"net/netip"
)

const (
	// BasePacketSize is the UDP payload of a 1,280-byte IPv6 packet, which every path carries.
	BasePacketSize = 1280 - 40 - 8
	// MaxPacketSize is the UDP payload of a 1,500-byte IPv6 packet.
	MaxPacketSize = 1500 - 40 - 8
	// MaxBatchCount is the most packets in a Batch.
	MaxBatchCount = 64

	// socketBufferSize holds over 100 ms of small packets at 200 Mbit/s,
	// including the kernel's overhead, so a scheduling delay loses none.
	socketBufferSize = 4 << 20
)

// Packet is one received UDP payload.
type Packet struct {
	From netip.AddrPort
	Data []byte
	// IsFragmented is set if the kernel reports that it reassembled IP fragments.
	IsFragmented bool
}

// SendError is the failure to send to one destination.
type SendError struct {
	To  netip.AddrPort
	Err error
}

func (e *SendError) Error() string { return fmt.Sprintf("send to %v: %v", e.To, e.Err) }

func (e *SendError) Unwrap() error { return e.Err }

// Socket is a bound UDP socket.
type Socket interface {
	// Receive blocks until packets arrive. They are valid until the next call,
	// and only one goroutine may call it. After Close it returns net.ErrClosed.
	Receive() ([]Packet, error)
	// Send transmits batch and returns the last failure, usually as a *SendError. A failure
	// for one destination does not affect the others. It is safe for concurrent use.
	Send(batch *Batch) error
	LocalAddress() netip.AddrPort
	Close() error
}

// Route says how a packet is sent.
type Route struct {
	To netip.AddrPort
	// AllowOffload lets consecutive packets of equal size and Route cross the kernel as one
	// buffer. A queue or filter on this host then drops all of them or none.
	AllowOffload bool
}

// Batch is a sequence of packets, each with its destination.
type Batch struct {
	count  int
	routes [MaxBatchCount]Route
	// Packet i is buffer[offsets[i]:offsets[i+1]].
	offsets [MaxBatchCount + 1]int
	buffer  [MaxBatchCount * MaxPacketSize]byte
}

// NextBuffer returns an empty slice with capacity for the next packet. The
// batch must not be full.
func (b *Batch) NextBuffer() []byte {
	offset := b.Size()
	return b.buffer[offset : offset : offset+MaxPacketSize]
}

// Commit adds packet, which the caller built in NextBuffer.
func (b *Batch) Commit(route Route, packet []byte) {
	b.routes[b.count] = route
	b.offsets[b.count+1] = b.Size() + len(packet)
	b.count++
}

// Len returns the number of packets.
func (b *Batch) Len() int { return b.count }

// IsFull reports whether the batch has MaxBatchCount packets.
func (b *Batch) IsFull() bool { return b.count == MaxBatchCount }

// Size returns the total length of the packets.
func (b *Batch) Size() int { return b.offsets[b.count] }

// Packet returns the packet at index.
func (b *Batch) Packet(index int) []byte { return b.buffer[b.offsets[index]:b.offsets[index+1]] }

// Destination returns the destination of the packet at index.
func (b *Batch) Destination(index int) netip.AddrPort { return b.routes[index].To }

// Reset empties the batch.
func (b *Batch) Reset() { b.count = 0 }

// Listen binds a socket to a "host:port" address.
func Listen(address string) (Socket, error) {
	socket, err := listenPortable(address)
	if err != nil {
		return nil, err
	}
	return enableBatching(socket), nil
}

type portableSocket struct {
	*net.UDPConn
	buffer  [MaxPacketSize]byte
	packets [1]Packet
}

func listenPortable(address string) (*portableSocket, error) {
	conn, err := new(net.ListenConfig).ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	socket := &portableSocket{UDPConn: conn.(*net.UDPConn)}
	// Smaller buffers still work, with more loss under bursts.
	_ = socket.SetReadBuffer(socketBufferSize)
	_ = socket.SetWriteBuffer(socketBufferSize)
	return socket, nil
}

func (s *portableSocket) Receive() ([]Packet, error) {
	length, from, err := s.ReadFromUDPAddrPort(s.buffer[:])
	if err != nil {
		return nil, err
	}
	s.packets[0] = Packet{From: Unmap(from), Data: s.buffer[:length]}
	return s.packets[:], nil
}

func (s *portableSocket) Send(batch *Batch) (lastErr error) {
	for index := range batch.Len() {
		if _, err := s.WriteToUDPAddrPort(batch.Packet(index), batch.Destination(index)); err != nil {
			lastErr = &SendError{batch.Destination(index), err}
		}
	}
	return lastErr
}

func (s *portableSocket) LocalAddress() netip.AddrPort {
	return Unmap(s.LocalAddr().(*net.UDPAddr).AddrPort())
}

// Unmap converts an IPv4-mapped IPv6 address to IPv4, the form in Packet.From.
func Unmap(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
