package gossip

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// protocolVersion is the high four bits of a datagram's first byte. Within one
// version, control messages may gain trailing fields, which readers ignore.
const protocolVersion = 1

type messageKind byte

const (
	kindPushedShard messageKind = protocolVersion<<4 + iota
	kindPulledShard
	kindProbe
	kindReply
	kindPull
	kindPrune
)

// maxSequence keeps arithmetic on a peer's sequence numbers from overflowing.
const maxSequence = math.MaxInt64

// blockID names a block before its hash is known.
type blockID struct{ history, sequence uint64 }

func getBlockID(position block.Position) blockID { return blockID{position.History, position.Sequence} }

func readBlockID(reader *wire.Reader) blockID {
	return blockID{reader.Uvarint(), readBounded(reader, "sequence", maxSequence)}
}

func readBounded(reader *wire.Reader, field string, maximum uint64) uint64 {
	value := reader.Uvarint()
	if value > maximum {
		reader.Failf("%s %d exceeds maximum %d", field, value, maximum)
		return 0
	}
	return value
}

// appendDuration rounds up to microseconds, so that a bound stays a bound.
func appendDuration(buffer []byte, duration time.Duration) []byte {
	return binary.AppendUvarint(buffer, uint64((duration+time.Microsecond-1)/time.Microsecond))
}

func readDuration(reader *wire.Reader, maximum time.Duration) time.Duration {
	return time.Duration(readBounded(reader, "duration", uint64(maximum/time.Microsecond))) * time.Microsecond
}

// shard is one erasure-coded piece of one group of a block.
type shard struct {
	kind             messageKind
	id               blockID
	blockSize, group int
	index            uint8
	// counter numbers the pushed shards of one link, to measure loss.
	counter uint16
	data    []byte
}

func appendShardHeader(buffer []byte, s *shard) []byte {
	buffer = wire.AppendUvarints(append(buffer, byte(s.kind)), s.id.history, s.id.sequence, uint64(s.blockSize),
		uint64(s.group))
	return binary.LittleEndian.AppendUint16(append(buffer, s.index), s.counter)
}

func readShard(reader *wire.Reader, kind messageKind) shard {
	s := shard{kind: kind, id: readBlockID(reader), blockSize: int(readBounded(reader, "block size", block.MaxSize))}
	s.group = int(readBounded(reader, "group", uint64(countGroups(s.blockSize)-1)))
	s.index, s.counter = reader.Byte(), reader.Uint16()
	s.data = reader.Fixed(locateGroup(s.blockSize, s.group).getShardSize())
	return s
}

// summary describes the blocks that a node can serve and its overlay position.
type summary struct {
	labels labels
	// The node holds the sequences [first, head.Sequence], and head.Sequence+1+i
	// for each bit i of heldBeyond.
	head              block.Position
	first, heldBeyond uint64
	// delay estimates the time from commit to arrival, or is unknownDelay.
	delay time.Duration
	// starvation is how late the node's process runs for lack of CPU.
	starvation time.Duration
	// detourCount is the most links outside the rank order on a path from a voter.
	detourCount uint8
	isLeader    bool
	// isLeaf is set by a node that accepts no children.
	isLeaf bool
}

func appendSummary(buffer []byte, s *summary) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, s.labels.region)
	buffer = binary.LittleEndian.AppendUint32(buffer, s.labels.failureDomain)
	buffer = wire.AppendUvarints(block.AppendPosition(buffer, s.head), s.first, s.heldBeyond)
	buffer = append(appendDuration(appendDuration(buffer, s.delay), s.starvation), s.detourCount)
	return wire.AppendBool(wire.AppendBool(buffer, s.isLeader), s.isLeaf)
}

func readSummary(reader *wire.Reader) summary {
	return summary{
		labels: labels{region: reader.Uint32(), failureDomain: reader.Uint32()},
		head:   block.ReadPosition(reader), first: reader.Uvarint(), heldBeyond: reader.Uvarint(),
		delay: readDuration(reader, unknownDelay), starvation: readDuration(reader, unknownDelay),
		detourCount: reader.Enum(maxDetourCount), isLeader: reader.Bool(), isLeaf: reader.Bool(),
	}
}

// subscription is what a child asks one parent to push.
type subscription struct {
	stripes stripeSet
	loss    lossRate
	// isCritical asks for more parity; see Core.isCritical.
	isCritical bool
}

// probe asks for a reply, and replaces the sender's subscription: it is a graft,
// a lease renewal or, without stripes, a prune.
type probe struct {
	nonce        uint64
	summary      summary
	subscription subscription
}

func appendProbe(buffer []byte, p *probe) []byte {
	buffer = appendSummary(binary.LittleEndian.AppendUint64(append(buffer, byte(kindProbe)), p.nonce), &p.summary)
	return wire.AppendBool(append(buffer, byte(p.subscription.stripes), byte(p.subscription.loss)),
		p.subscription.isCritical)
}

func readProbe(reader *wire.Reader) probe {
	return probe{nonce: reader.Uint64(), summary: readSummary(reader), subscription: subscription{
		stripes: stripeSet(reader.Enum(allStripes)), loss: lossRate(reader.Enum(maxLossRate)),
		isCritical: reader.Bool(),
	}}
}

// offer tells one peer how it can obtain stripes.
type offer struct {
	spareCount uint8
	// evictableRank is the rank of the child that a graft would evict, or zero.
	evictableRank uint64
}

// reply answers the probe with the same nonce.
type reply struct {
	nonce   uint64
	summary summary
	granted stripeSet
	offer   offer
	// confirmed was the newest committed position at most confirmedAge before the
	// reply. It is the zero Position if the sender knows no such bound.
	confirmed    block.Position
	confirmedAge time.Duration
}

func appendReply(buffer []byte, r *reply) []byte {
	buffer = appendSummary(binary.LittleEndian.AppendUint64(append(buffer, byte(kindReply)), r.nonce), &r.summary)
	buffer = binary.AppendUvarint(append(buffer, byte(r.granted), r.offer.spareCount), r.offer.evictableRank)
	return appendDuration(block.AppendPosition(buffer, r.confirmed), r.confirmedAge)
}

func readReply(reader *wire.Reader) reply {
	return reply{
		nonce: reader.Uint64(), summary: readSummary(reader), granted: stripeSet(reader.Enum(allStripes)),
		offer:     offer{spareCount: reader.Byte(), evictableRank: reader.Uvarint()},
		confirmed: block.ReadPosition(reader), confirmedAge: readDuration(reader, never/2),
	}
}

// shardRange names count consecutive repair shards of one group.
type shardRange struct {
	group         int
	offset, count uint8
}

// pull requests shards of one block. Without ranges, or if blockSize is wrong,
// it requests the whole block with parity for loss.
type pull struct {
	id        blockID
	loss      lossRate
	blockSize int
	ranges    []shardRange
}

// maxPullRanges keeps a pull, at four bytes for each range, in one datagram.
const maxPullRanges = 256

func appendPull(buffer []byte, p *pull) []byte {
	buffer = wire.AppendUvarints(append(buffer, byte(kindPull)), p.id.history, p.id.sequence, uint64(p.blockSize))
	return wire.AppendList(append(buffer, byte(p.loss)), p.ranges, func(buffer []byte, r *shardRange) []byte {
		return append(binary.AppendUvarint(buffer, uint64(r.group)), r.offset, r.count)
	})
}

func readPull(reader *wire.Reader) pull {
	p := pull{id: readBlockID(reader), blockSize: int(readBounded(reader, "block size", block.MaxSize))}
	p.loss = lossRate(reader.Enum(maxLossRate))
	for range readBounded(reader, "range count", maxPullRanges) {
		group := readBounded(reader, "group", uint64(countGroups(p.blockSize)-1))
		p.ranges = append(p.ranges, shardRange{
			group: int(group), offset: reader.Byte(), count: reader.Enum(firstRepairIndex),
		})
	}
	return p
}
