package udp

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file makes the system calls itself because the batch API of x/net
// allocates an address per received packet and serializes senders.

const (
	receiveSlotCount = 16
	// receiveSlotSize holds the largest buffer that UDP_GRO can deliver.
	receiveSlotSize = 1 << 16
	// maxSegmentCount keeps an offloaded buffer below the 64 KiB limit of IP.
	maxSegmentCount = (1<<16 - 1 - 40 - 8) / MaxPacketSize
)

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// segmentControl is a UDP_SEGMENT (uint16), UDP_GRO (int32) or fragment size (int32) control message.
type segmentControl struct {
	unix.Cmsghdr
	value [8]byte
}

// messageVector is the argument and result of recvmmsg or sendmmsg.
type messageVector struct {
	headers  [MaxBatchCount]messageHeader
	buffers  [MaxBatchCount]unix.Iovec
	controls [MaxBatchCount]segmentControl
	// count is the number of messages to transfer, then the number transferred.
	count int
	errno syscall.Errno
}

func (v *messageVector) setMessage(index int, buffer []byte, address *socketAddress, hasControl bool) {
	v.buffers[index].Base = unsafe.SliceData(buffer)
	v.buffers[index].SetLen(len(buffer))
	header := &v.headers[index].Msghdr
	*header = unix.Msghdr{Name: &address[0], Namelen: uint32(len(address)), Iov: &v.buffers[index], Iovlen: 1}
	if hasControl {
		header.Control = (*byte)(unsafe.Pointer(&v.controls[index]))
		header.SetControllen(int(unsafe.Sizeof(segmentControl{})))
	}
}

// invokeSyscall bypasses the scheduler, which would wake its monitor thread.
// That is safe because the socket never blocks.
func (v *messageVector) invokeSyscall(trap, descriptor uintptr) {
	count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&v.headers)), uintptr(v.count),
		unix.MSG_DONTWAIT, 0, 0)
	v.errno = errno
	if errno == 0 {
		v.count = int(count)
	}
}

// socketAddress is struct sockaddr_in or struct sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

// encodeAddress uses AF_INET for IPv4, which dual-stack UDP sockets accept too.
func encodeAddress(address netip.AddrPort) (encoded socketAddress) {
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if address.Addr().Is4() {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		*(*[4]byte)(encoded[4:]) = address.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
		*(*[16]byte)(encoded[8:]) = address.Addr().As16()
	}
	return encoded
}

func decodeAddress(encoded *socketAddress) netip.AddrPort {
	port := binary.BigEndian.Uint16(encoded[2:])
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(encoded[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(encoded[8:])).Unmap(), port)
}

type batchSocket struct {
	*portableSocket
	raw        syscall.RawConn
	canOffload atomic.Bool

	// The remaining fields belong to the goroutine that calls Receive.
	vector   messageVector
	sources  [receiveSlotCount]socketAddress
	slots    *[receiveSlotCount][receiveSlotSize]byte
	received []Packet
	// tryReceive is stored so that Receive allocates no closure.
	tryReceive func(descriptor uintptr) bool
}

func enableBatching(portable *portableSocket) Socket {
	raw, err := portable.SyscallConn()
	if err != nil {
		return portable
	}
	s := &batchSocket{portableSocket: portable, raw: raw, slots: new([receiveSlotCount][receiveSlotSize]byte)}
	s.tryReceive = func(descriptor uintptr) bool {
		s.vector.invokeSyscall(unix.SYS_RECVMMSG, descriptor)
		return s.vector.errno != unix.EAGAIN
	}
	// Each option is an optimization. With CAP_NET_ADMIN, the first two exceed
	// net.core.rmem_max and wmem_max.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBufferSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_RECVFRAGSIZE, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IPV6, unix.IPV6_RECVFRAGSIZE, 1)
		// Without the DF flag, an IPv4 router fragments a packet that exceeds its MTU instead of dropping it.
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT)
		s.canOffload.Store(unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil)
	})
	return s
}

func (s *batchSocket) Receive() ([]Packet, error) {
	s.vector.count = receiveSlotCount
	for index := range receiveSlotCount {
		s.vector.setMessage(index, s.slots[index][:], &s.sources[index], true)
	}
	if err := s.raw.Read(s.tryReceive); err != nil {
		return nil, err
	}
	if s.vector.errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", s.vector.errno)
	}
	s.received = s.received[:0]
	for index := range s.vector.count {
		header, control := &s.vector.headers[index], &s.vector.controls[index]
		from, data := decodeAddress(&s.sources[index]), s.slots[index][:header.length]
		segmentSize := len(data)
		// The only control messages are UDP_GRO and the fragment size, which exclude each other.
		isFragmented := header.Controllen > 0 && control.Level != unix.SOL_UDP
		if header.Controllen > 0 && !isFragmented {
			segmentSize = max(1, int(binary.NativeEndian.Uint32(control.value[:])))
		}
		for len(data) > 0 {
			length := min(segmentSize, len(data))
			s.received = append(s.received, Packet{From: from, Data: data[:length:length], IsFragmented: isFragmented})
			data = data[length:]
		}
	}
	return s.received, nil
}

var errFiltered = fmt.Errorf("a packet filter on this host dropped the packet: %w", unix.EPERM)

// sendState is the scratch memory of one Send call.
type sendState struct {
	messageVector
	destinations [MaxBatchCount]socketAddress
	// endIndexes[i] is the index of the first packet after message i.
	endIndexes [MaxBatchCount]int
	trySend    func(descriptor uintptr)
}

var sendStates = sync.Pool{New: func() any {
	state := &sendState{}
	state.trySend = func(descriptor uintptr) { state.invokeSyscall(unix.SYS_SENDMMSG, descriptor) }
	return state
}}

// buildMessages describes the packets of batch from index start on.
func (s *sendState) buildMessages(batch *Batch, start int, offload bool) {
	for s.count = 0; start < batch.Len(); s.count++ {
		segmentSize, end := len(batch.Packet(start)), start+1
		// Only the last segment of a message may be shorter than the others.
		route := batch.routes[start]
		for offload && route.AllowOffload && end < min(batch.Len(), start+maxSegmentCount) &&
			batch.routes[end] == route &&
			len(batch.Packet(end-1)) == segmentSize && len(batch.Packet(end)) <= segmentSize {
			end++
		}
		control := &s.controls[s.count]
		control.Level, control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		control.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(control.value[:], uint16(segmentSize))
		s.destinations[s.count] = encodeAddress(route.To)
		s.setMessage(s.count, batch.buffer[batch.offsets[start]:batch.offsets[end]], &s.destinations[s.count],
			end-start > 1)
		s.endIndexes[s.count], start = end, end
	}
}

func (s *batchSocket) Send(batch *Batch) (lastErr error) {
	state := sendStates.Get().(*sendState)
	defer sendStates.Put(state)
	offload := s.canOffload.Load()
	for start := 0; start < batch.Len(); {
		state.buildMessages(batch, start, offload)
		// Unlike Write, Control takes no lock, so senders run in parallel.
		if err := s.raw.Control(state.trySend); err != nil {
			return err
		}
		// An error concerns the first message.
		errno, isOffloaded := state.errno, state.endIndexes[0] > start+1
		switch {
		case errno == 0:
			start = state.endIndexes[state.count-1]
		case isOffloaded && errno == unix.EIO:
			// The device lacks checksum offload.
			offload = false
			s.canOffload.Store(false)
		case isOffloaded && (errno == unix.EINVAL || errno == unix.EMSGSIZE):
			// The segments exceed the route's MTU.
			offload = false
		case errno == unix.EAGAIN:
			return &SendError{batch.Destination(start), os.NewSyscallError("sendmmsg", errno)}
		case errno == unix.EPERM:
			lastErr, start = &SendError{batch.Destination(start), errFiltered}, state.endIndexes[0]
		default:
			lastErr = &SendError{batch.Destination(start), os.NewSyscallError("sendmmsg", errno)}
			start = state.endIndexes[0]
		}
	}
	return lastErr
}
