package gossip

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// protocolVersion is the high four bits of a datagram's first byte. Within one
// version, control messages may gain trailing fields, which readers ignore.
const protocolVersion = 2

type messageKind byte

const (
	kindPushedShard messageKind = protocolVersion<<4 + iota
	kindPulledShard
	kindProbe
	kindReply
	kindPull
	kindChallenge
	kindChallengeResponse
)

// maxControlSize is the capacity that holds a probe or a reply.
const maxControlSize = 512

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

// shard is one erasure-coded piece of one segment of a block.
type shard struct {
	kind               messageKind
	id                 blockID
	blockSize, segment int
	index              uint8
	data               []byte
}

func (s *shard) getStripe() int { return getStripe(s.id, s.segment, int(s.index)) }

func appendShardHeader(buffer []byte, s *shard) []byte {
	buffer = wire.AppendUvarints(append(buffer, byte(s.kind)), s.id.history, s.id.sequence, uint64(s.blockSize),
		uint64(s.segment))
	return append(buffer, s.index)
}

func readShard(reader *wire.Reader, kind messageKind) shard {
	s := shard{kind: kind, id: readBlockID(reader), blockSize: int(readBounded(reader, "block size", block.MaxSize))}
	s.segment = int(readBounded(reader, "segment", uint64(countSegments(s.blockSize)-1)))
	s.index = reader.Byte()
	s.data = reader.Fixed(locateSegment(s.blockSize, s.segment).getShardSize())
	return s
}

const (
	// maxDepth bounds the hops from a voter to a parent. In a cycle of parents the depth
	// rises until it reaches that.
	maxDepth = 6
	noDepth  = maxDepth
)

// stripeDepths has the hops from a voter to a node for each stripe, or noDepth if the node
// does not offer it.
type stripeDepths [stripeCount]uint8

func fillDepths(depth uint8) (depths stripeDepths) {
	for stripe := range depths {
		depths[stripe] = depth
	}
	return depths
}

// hasPush reports whether enough stripes arrive to complete most blocks.
func (d *stripeDepths) hasPush() bool {
	return stripeCount-bytes.Count(d[:], []byte{noDepth}) >= stripeCount*3/4
}

// summary describes the blocks that a node can serve and its overlay position.
type summary struct {
	labels labels
	// The node holds the sequences [first, head.Sequence], and head.Sequence+1+i
	// for each bit i of heldBeyond.
	head              block.Position
	first, heldBeyond uint64
	depths            stripeDepths
	// sparePercent is the share of one core that the host leaves unused, at most 100.
	sparePercent     uint8
	isLeaf, isLeader bool
	// hasDiverged says that a leader's log lacks head. Such a node is read as a leaf.
	hasDiverged bool
	// logRate is the bytes per second that the node has just added to its log, or zero if it does not report that.
	logRate int
}

func (s *summary) getSpare() float64 { return float64(s.sparePercent) / 100 }

// These are the load levels of a diverged node and of a leaf on the wire. Any level above 0 is read as a leaf.
const divergedLevel, leafLevel = 1, 3

func appendSummary(buffer []byte, s *summary) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, s.labels.region)
	buffer = binary.LittleEndian.AppendUint32(buffer, s.labels.failureDomain)
	buffer = wire.AppendUvarints(block.AppendPosition(buffer, s.head), s.first, s.heldBeyond)
	var level byte
	if s.hasDiverged {
		level = divergedLevel
	} else if s.isLeaf {
		level = leafLevel
	}
	buffer = binary.AppendUvarint(append(buffer, s.depths[:]...), uint64(s.logRate))
	return wire.AppendBool(append(buffer, s.sparePercent, level), s.isLeader)
}

func readSummary(reader *wire.Reader) summary {
	s := summary{
		labels: labels{region: reader.Uint32(), failureDomain: reader.Uint32()},
		head:   block.ReadPosition(reader), first: reader.Uvarint(), heldBeyond: reader.Uvarint(),
	}
	for stripe := range s.depths {
		s.depths[stripe] = reader.Enum(noDepth)
	}
	s.logRate = int(min(reader.Uvarint(), maxPullRate))
	s.sparePercent = reader.Enum(100)
	level := reader.Enum(leafLevel)
	s.isLeaf, s.hasDiverged, s.isLeader = level > 0, level == divergedLevel, reader.Bool()
	return s
}

// stripeRequest names the stripes of a subscription. backups is the subset that the child
// also gets elsewhere, and that the parent may skip.
type stripeRequest struct{ stripes, backups stripeSet }

func appendStripeSets(buffer []byte, first, second stripeSet) []byte {
	return wire.AppendUvarints(buffer, uint64(first), uint64(second))
}

func readStripeSet(reader *wire.Reader) stripeSet {
	return stripeSet(readBounded(reader, "stripe set", allStripes))
}

// subscription is what a child asks one parent to push.
type subscription struct {
	stripeRequest
	loss lossRate
	// isCritical asks for more parity, because a repair would be slow.
	isCritical bool
	// distance is the round trip, in distanceUnit, to the last receiver of these shards.
	distance uint8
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
	s := &p.subscription
	buffer = append(appendStripeSets(buffer, s.stripes, s.backups), byte(s.loss), s.distance)
	return wire.AppendBool(buffer, s.isCritical)
}

func readProbe(reader *wire.Reader) probe {
	return probe{nonce: reader.Uint64(), summary: readSummary(reader), subscription: subscription{
		stripeRequest: stripeRequest{readStripeSet(reader), readStripeSet(reader)},
		loss:          lossRate(reader.Enum(maxLossRate)), distance: reader.Byte(), isCritical: reader.Bool(),
	}}
}

// reply answers the probe with the same nonce.
type reply struct {
	nonce   uint64
	summary summary
	// offered is the stripes that a further probe could get. It includes granted.
	granted, offered stripeSet
	// confirmed was the newest committed position at most confirmedAge before the
	// reply. It is the zero Position if the sender knows no such bound.
	confirmed    block.Position
	confirmedAge time.Duration
	// canFeed says that the sender has room to be a feeder of the requester.
	canFeed bool
	// pacesResponses says that the sender follows the rate of a pull, and meanwhile ignores a copy
	// of that pull.
	pacesResponses bool
	// proof is a voter's signature for confirmed. It is optional.
	proof *proof
	// hardwareTime follows proof. It is the time of the reply on the clock of proof if a voter sends it, or else zero.
	hardwareTime time.Duration
}

func appendReply(buffer []byte, r *reply) []byte {
	buffer = appendSummary(binary.LittleEndian.AppendUint64(append(buffer, byte(kindReply)), r.nonce), &r.summary)
	buffer = appendStripeSets(buffer, r.granted, r.offered)
	buffer = appendDuration(block.AppendPosition(buffer, r.confirmed), r.confirmedAge)
	buffer = wire.AppendBool(wire.AppendBool(buffer, r.canFeed), r.pacesResponses)
	if r.proof != nil {
		buffer = binary.AppendUvarint(appendProof(buffer, r.proof), uint64(r.hardwareTime))
	}
	return buffer
}

func readReply(reader *wire.Reader) reply {
	r := reply{
		nonce: reader.Uint64(), summary: readSummary(reader), granted: readStripeSet(reader),
		offered:   readStripeSet(reader),
		confirmed: block.ReadPosition(reader), confirmedAge: readDuration(reader, never/2),
		canFeed: reader.Bool(), pacesResponses: reader.Bool(),
	}
	if reader.Len() > 0 {
		r.proof, r.hardwareTime = readProof(reader, r.confirmed), readHardwareTimeField(reader)
	}
	return r
}

// shardRange names count consecutive repair shards of one segment.
type shardRange struct {
	segment       int
	offset, count uint8
}

// pull requests shards of one block. Without ranges, or if blockSize is wrong,
// it requests the whole block with parity for loss.
type pull struct {
	id        blockID
	loss      lossRate
	blockSize int
	ranges    []shardRange
	// bytesPerSecond, unless zero, is the rate at which to send the response. It is optional.
	bytesPerSecond int
}

const maxPullRate = 1 << 30

// countRanges returns the number of ranges in the response for a block of blockSize.
func (p *pull) countRanges(blockSize int) int { return cmp.Or(len(p.ranges), countSegments(blockSize)) }

// getRange returns one range of the response for a block of blockSize.
func (p *pull) getRange(blockSize, index int) shardRange {
	if len(p.ranges) > 0 {
		return p.ranges[index]
	}
	dataCount := locateSegment(blockSize, index).getDataCount()
	return shardRange{segment: index, count: uint8(dataCount + p.loss.countParity(dataCount, pullFailureProbability))}
}

// measureResponse returns the bytes of the shards in the response for a block of blockSize.
func (p *pull) measureResponse(blockSize int) (size int) {
	for index := range p.countRanges(blockSize) {
		r := p.getRange(blockSize, index)
		size += int(r.count) * locateSegment(blockSize, r.segment).getShardSize()
	}
	return size
}

// maxPullRanges keeps a pull, at four bytes for each range, in one datagram.
const maxPullRanges = 256

func appendPull(buffer []byte, p *pull) []byte {
	buffer = wire.AppendUvarints(append(buffer, byte(kindPull)), p.id.history, p.id.sequence, uint64(p.blockSize))
	buffer = wire.AppendList(append(buffer, byte(p.loss)), p.ranges, func(buffer []byte, r *shardRange) []byte {
		return append(binary.AppendUvarint(buffer, uint64(r.segment)), r.offset, r.count)
	})
	if p.bytesPerSecond > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(p.bytesPerSecond))
	}
	return buffer
}

func readPull(reader *wire.Reader) pull {
	p := pull{id: readBlockID(reader), blockSize: int(readBounded(reader, "block size", block.MaxSize))}
	p.loss = lossRate(reader.Enum(maxLossRate))
	for range readBounded(reader, "range count", maxPullRanges) {
		segment := readBounded(reader, "segment", uint64(countSegments(p.blockSize)-1))
		p.ranges = append(p.ranges, shardRange{
			segment: int(segment), offset: reader.Byte(), count: reader.Enum(firstRepairIndex),
		})
	}
	if reader.Len() > 0 {
		p.bytesPerSecond = int(readBounded(reader, "rate", maxPullRate))
	}
	return p
}
