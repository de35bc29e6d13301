package reliable

import (
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport/erasure"
)

const (
	// An acknowledgement is due after ackPacketCount packets or maxAckDelay.
	// Parity, not a prompt acknowledgement, is what keeps latency low.
	ackPacketCount = 16
	maxAckDelay    = 10 * time.Millisecond
	// bulkAckPacketCount gives bulk data one acknowledgement per burst.
	bulkAckPacketCount = maxBurstSize / fullPacketSize

	// Several sources share bulkAcksPerSecond, so each may wait up to maxBulkAckDelay. Their bursts are small, and an
	// acknowledgement costs both hosts a wake-up. The delay stays within every release's retransmission timeout.
	bulkAcksPerSecond = 200
	maxBulkAckDelay   = minReorderWindow + maxAckDelay/2

	laneCount = 3
	// decoderOverhead approximates the memory of an empty decoder.
	decoderOverhead = 256
	// maxConnDecodingSize is the most that a correct sender can keep open.
	maxConnDecodingSize = laneCount * (maxOpenSize + maxOpenCount*decoderOverhead)
)

// receiver is the receiving half of a Conn.
type receiver struct {
	acks [classCount]ackState
	// downlinkSample is the last sample of the Downlink that counts this peer.
	downlinkSample uint64

	// A group is complete if it is in seenGroups but not in decoders.
	seenGroups   numberSet
	decoders     map[uint64]*erasure.Decoder
	decodingSize int

	// A transfer has ended if it is in seenTransfers but not in transfers.
	seenTransfers                    numberSet
	transfers                        map[uint64]*incomingTransfer
	progressedAt, transfersCheckedAt time.Duration
}

type ackState struct {
	acknowledgement
	pendingCount, maxPendingCount int
	pendingSince, maxDelay        time.Duration
}

func (s *ackState) getDeadline() time.Duration {
	switch {
	case s.pendingCount == 0:
		return Never
	case s.pendingCount >= s.maxPendingCount:
		return 0
	}
	return s.pendingSince + max(s.maxDelay, maxAckDelay)
}

// numberSet is a set of numbers that are assigned consecutively: all those below
// next, except the missing ones.
type numberSet struct {
	next    uint64
	missing map[uint64]struct{}
}

func (s *numberSet) contains(number uint64) bool {
	_, isMissing := s.missing[number]
	return number < s.next && !isMissing
}

func (s *numberSet) add(number uint64) error {
	const maxMissingCount = laneCount * maxOpenCount
	if number < s.next {
		deleteKey(&s.missing, number)
		return nil
	}
	if number-s.next > uint64(maxMissingCount-len(s.missing)) {
		return fmt.Errorf("number %d leaves more than %d earlier numbers missing", number, maxMissingCount)
	}
	for ; s.next < number; s.next++ {
		setKey(&s.missing, s.next, struct{}{})
	}
	s.next++
	return nil
}

// setKey and deleteKey keep an empty map nil, which keeps idle Conns small.
func setKey[V any](entries *map[uint64]V, key uint64, value V) {
	if *entries == nil {
		*entries = map[uint64]V{}
	}
	(*entries)[key] = value
}

func deleteKey[V any](entries *map[uint64]V, key uint64) {
	delete(*entries, key)
	if len(*entries) == 0 {
		*entries = nil
	}
}

func (c *Conn) receiveShard(acks *ackState, header shardHeader, shard []byte, now time.Duration) error {
	acks.pendingCount++
	if acks.pendingCount == 1 {
		acks.pendingSince = now
	}
	if !c.seenGroups.contains(header.groupNumber) {
		if header.groupSize > baseShardSize && c.budget.decodingSize.Load() >= maxDecodingSize {
			// Left unacknowledged, the shard counts as lost and slows the sender.
			return nil
		}
		if err := c.startGroup(header); err != nil {
			return err
		}
	}
	if acks.received.Add(header.packetNumber) && acks.received.Largest == header.packetNumber {
		acks.receivedAt = now
	}
	decoder := c.decoders[header.groupNumber]
	if decoder == nil {
		return nil
	}
	if err := decoder.AddShard(header.index, shard); err != nil || decoder.MissingCount() > 0 {
		return err
	}
	c.removeDecoder(header.groupNumber)
	return c.receiveGroup(decoder.Data(), now)
}

func (c *Conn) removeDecoder(groupNumber uint64) {
	if decoder := c.decoders[groupNumber]; decoder != nil {
		deleteKey(&c.decoders, groupNumber)
		c.addDecodingSize(-decoder.Size() - decoderOverhead)
	}
}

func (c *Conn) startGroup(header shardHeader) error {
	if c.decodingSize > maxConnDecodingSize {
		return fmt.Errorf("incomplete groups hold %d bytes, expected at most %d", c.decodingSize, maxConnDecodingSize)
	}
	decoder, err := erasure.NewDecoderWithBuffer(header.groupSize, header.dataCount,
		allocateGroup(header.groupSize, header.dataCount))
	if err != nil {
		return err
	}
	setKey(&c.decoders, header.groupNumber, decoder)
	c.addDecodingSize(header.groupSize + decoderOverhead)
	return c.seenGroups.add(header.groupNumber)
}

func (c *Conn) addDecodingSize(delta int) {
	c.decodingSize += delta
	c.budget.decodingSize.Add(int64(delta))
}

func (c *Conn) receiveGroup(data []byte, now time.Duration) error {
	for reader := wire.NewReader(data); reader.Len() > 0; {
		isFirst := reader.Len() == len(data)
		r := readRecord(reader)
		if err := reader.Err(); err != nil {
			return fmt.Errorf("decode record: %w", err)
		}
		if r.Kind == kindFragment && isFirst && reader.Len() == 0 {
			r.group = data
		}
		if err := c.receiveRecord(&r, now); err != nil {
			return err
		}
	}
	return nil
}

func (c *Conn) receiveRecord(r *record, now time.Duration) error {
	switch r.Kind {
	case kindFragment:
		return c.receiveFragment(r, now)
	case kindAbort:
		return c.receiveAbort(r.ID)
	case kindPause, kindResume, kindDone:
		c.receiveTransferControl(r.Header)
		return nil
	case kindDropGroup:
		c.removeDecoder(r.ID)
		return c.seenGroups.add(r.ID) // Its shards may still arrive.
	case kindKeepalive:
		return nil
	case KindCancel:
		if response := c.findTransfer(func(m *Outgoing) bool {
			return m.Kind == KindResponse && m.ID == r.ID
		}); response != nil {
			if c.abortTransfer(response); len(r.payload) > 0 && r.payload[0] == allowsDrop {
				c.dropGroups(response)
			}
		}
	}
	return c.handler.Deliver(Incoming{Header: r.Header, Size: len(r.payload), payload: r.payload})
}
