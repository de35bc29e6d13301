package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

// startTestStream returns a stream that has pulled the blocks 1 to 3, of four shards each, from a voter at time 0.
func startTestStream() *pullStream {
	core := newTestCore(peer.Replica)
	stream := core.stream
	core.inbound.arrivalRate, core.inbound.loss, core.gaps.recentBlockSize = 1e6, 0, 4*maxShardSize
	stream.start()
	stream.setHolder(core.getNeighbor(testPeer))
	for sequence := range uint64(3) {
		id := blockID{1, sequence + 1}
		stream.pullGap(id, core.gaps.openGap(id, 0))
	}
	return stream
}

func receiveTestShard(s *pullStream, now time.Duration, sequence uint64, index uint8) {
	s.now = now
	s.noteShard(s.holder, &shard{
		kind: kindPulledShard, id: blockID{1, sequence}, blockSize: 4 * maxShardSize, index: index,
		data: make([]byte, maxShardSize),
	})
}

func requireRepeatedPulls(t *testing.T, s *pullStream, step string, expected ...uint64) {
	t.Helper()
	var actual []uint64
	for id, g := range s.gaps.byID {
		if g.retryAt != never {
			actual = append(actual, id.sequence)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("%s: the pulls for %v are repeated, expected %v", step, actual, expected)
	}
}

func TestResponseEndsWhenALaterOneHasOvertakenIt(t *testing.T) {
	s := startTestStream()
	receiveTestShard(s, time.Second, 1, 0)
	receiveTestShard(s, time.Second, 2, 0)
	receiveTestShard(s, time.Second+reorderAllowance/2, 1, 1)
	receiveTestShard(s, time.Second+reorderAllowance, 2, 1)
	requireRepeatedPulls(t, s, "reordered shards")
	receiveTestShard(s, 2*time.Second, 3, firstRepairIndex)
	requireRepeatedPulls(t, s, "a shard of an earlier pull")
	receiveTestShard(s, 2*time.Second, 2, 2)
	requireRepeatedPulls(t, s, "a later response", 1)
}

func TestLastResponseEndsWithTheReplyToALaterProbe(t *testing.T) {
	s := startTestStream()
	s.now = 2 * time.Second
	s.noteReply(s.holder, 0)
	requireRepeatedPulls(t, s, "a late reply to an early probe")
	receiveTestShard(s, 3*time.Second, 1, 0)
	s.noteReply(s.holder, time.Second)
	requireRepeatedPulls(t, s, "a reply between shards")
	s.now += 2 * maxPacedShardInterval
	s.noteReply(s.holder, time.Second)
	requireRepeatedPulls(t, s, "a reply after the last shard", 1, 2, 3)
}
