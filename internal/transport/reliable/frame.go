package reliable

import (
	"encoding/binary"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport/replay"
)

// The low bit of a frame's first byte is its class.
const (
	frameShard = 0x20
	frameAck   = 0x22
)

// A class has its own packet numbers and congestion controller.
const (
	classForeground = iota
	classBackground
	classCount
)

const (
	// These sizes leave 19 bytes of a base or large frame for the shard header, enough for
	// 2^49 packets and 2^42 groups.
	baseShardSize  = 1184
	largeShardSize = 1406
	// maxGroupSize bounds the cost of a parity shard, which is linear in it.
	maxGroupSize        = 64 * baseShardSize
	maxRecordHeaderSize = 40
	// fragmentSize is the largest small message, and the size of each but the
	// last fragment of a transfer.
	fragmentSize = maxGroupSize - maxRecordHeaderSize
)

// IsBulkShard reports whether the non-empty frame carries bulk data.
func IsBulkShard(frame []byte) bool { return frame[0] == frameShard|classBackground }

// shardHeader precedes one shard of a group.
type shardHeader struct {
	packetNumber, groupNumber   uint64
	groupSize, dataCount, index int
}

func appendShardHeader(buffer []byte, class byte, h shardHeader) []byte {
	buffer = wire.AppendUvarints(append(buffer, frameShard|class), h.packetNumber, h.groupNumber, uint64(h.groupSize))
	return append(buffer, byte(h.dataCount), byte(h.index))
}

func readShardHeader(reader *wire.Reader) shardHeader {
	return shardHeader{
		packetNumber: reader.Uvarint(), groupNumber: reader.Uvarint(),
		groupSize: readBounded(reader, maxGroupSize), dataCount: int(reader.Byte()), index: int(reader.Byte()),
	}
}

// acknowledgement lists the received packets of one class.
type acknowledgement struct {
	received replay.Window
	// receivedAt is when received.Largest arrived, on the receiver's clock, and
	// delay is how long before this frame that was.
	receivedAt, delay time.Duration
	// share is that of the receiver's Downlink in bytes per second, or zero.
	share uint64
}

func appendAck(buffer []byte, class byte, ack *acknowledgement) []byte {
	buffer = wire.AppendUvarints(append(buffer, frameAck|class), ack.received.Largest, uint64(ack.receivedAt),
		uint64(ack.delay), ack.share)
	for _, word := range ack.received.Bits {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}

func readAck(reader *wire.Reader) (ack acknowledgement) {
	// maxTime keeps sums and differences of times from overflowing.
	const maxTime = 1 << 60
	ack.received.Largest = reader.Uvarint()
	ack.receivedAt, ack.delay = time.Duration(readBounded(reader, maxTime)), time.Duration(readBounded(reader, maxTime))
	ack.share = reader.Uvarint()
	for i := range ack.received.Bits {
		ack.received.Bits[i] = reader.Uint64()
	}
	return ack
}

// record is an element of a group: a small message, a control record, or a
// fragment, whose Header.ID is its transfer's.
type record struct {
	Header
	payload []byte

	// The remaining fields are set for kindFragment only.
	message     Header
	size, index int
	// isResumed distinguishes the pass after kindResume from the first one.
	isResumed bool
	// group is the received group, if nothing but payload refers to it.
	group []byte
}

func appendHeader(buffer []byte, header Header) []byte {
	return binary.AppendUvarint(append(buffer, byte(header.Kind), header.Channel), header.ID)
}

func readHeader(reader *wire.Reader, maxKind Kind) Header {
	return Header{Kind: Kind(reader.Enum(byte(maxKind))), Channel: reader.Enum(ChannelCount - 1), ID: reader.Uvarint()}
}

func appendRecord(buffer []byte, r *record) []byte {
	buffer = appendHeader(buffer, r.Header)
	if r.Kind == kindFragment {
		buffer = wire.AppendUvarints(appendHeader(buffer, r.message), uint64(r.size), uint64(r.index))
		buffer = wire.AppendBool(buffer, r.isResumed)
	}
	return wire.AppendBytes(buffer, r.payload)
}

func readRecord(reader *wire.Reader) record {
	r := record{Header: readHeader(reader, kindDropGroup)}
	if r.Kind == kindFragment {
		r.message, r.size = readHeader(reader, KindResponse), readBounded(reader, maxLargeQueueSize)
		r.index, r.isResumed = readBounded(reader, r.size/fragmentSize), reader.Bool()
	}
	r.payload = reader.Bytes()
	if r.Kind == kindFragment &&
		(len(r.payload) == 0 || len(r.payload) != min(fragmentSize, r.size-r.index*fragmentSize)) {
		reader.Failf("fragment %d of a %d-byte message has %d bytes", r.index, r.size, len(r.payload))
	}
	return r
}

func readBounded(reader *wire.Reader, maximum int) int {
	value := reader.Uvarint()
	if value > uint64(maximum) {
		reader.Failf("value %d exceeds maximum %d", value, maximum)
		return 0
	}
	return int(value)
}
