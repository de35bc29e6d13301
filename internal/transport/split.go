package transport

import (
	"bytes"
	"slices"

	"github.com/hulvane/epilog/internal/transport/udp"
)

// reassemblySlotCount is how many split frames may be reordered among each other without loss.
const reassemblySlotCount = 32

// sealSplitFrameLocked adds frame to batch as two base packets with consecutive counters.
func (l *link) sealSplitFrameLocked(s *session, batch *udp.Batch, frame []byte) {
	// Sealing the first half overwrites frame, which is in batch's buffer.
	var buffer [maxFrameSize]byte
	frame = buffer[:copy(buffer[:], frame)]
	l.sealPacketLocked(s, batch, append(append(getFrameBuffer(batch), frameFirstHalf), frame[:len(frame)/2]...))
	l.sealPacketLocked(s, batch, append(append(getFrameBuffer(batch), frameSecondHalf), frame[len(frame)/2:]...))
}

// frameReassembler holds the halves that arrived before their counterparts.
type frameReassembler [reassemblySlotCount]struct {
	// firstCounter is the packet counter of the frame's first half.
	firstCounter uint64
	data         []byte
}

// reassembleFrame takes the half in packet counter, and returns the whole frame or nil. The
// session's replay window ensures that no half arrives twice.
func (s *session) reassembleFrame(half []byte, counter uint64) []byte {
	if s.halves == nil {
		s.halves = new(frameReassembler)
	}
	isFirst, data, firstCounter := half[0] == frameFirstHalf, half[1:], counter
	if !isFirst {
		firstCounter--
	}
	slot := &s.halves[firstCounter/2%reassemblySlotCount]
	other := slot.data
	if len(other) == 0 || slot.firstCounter != firstCounter {
		slot.firstCounter, slot.data = firstCounter, bytes.Clone(data)
		return nil
	}
	slot.data = nil
	if isFirst {
		return slices.Concat(data, other)
	}
	return slices.Concat(other, data)
}
