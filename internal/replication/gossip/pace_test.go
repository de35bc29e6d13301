package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
)

// listResponseTimes returns when a voter sends each shard for pulls of two blocks of 50 KB, each received twice.
func listResponseTimes(bytesPerSecond int) (times []time.Duration) {
	core, chain, value := newTestCore(peer.Voter), blocktest.NewChain(), make([]byte, 50_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for range 2 {
		sealed := chain.SealOps(blocktest.Put("key", string(value)))
		core.Publish(0, sealed)
		request := appendPull(nil, &pull{id: getBlockID(sealed.Position()), bytesPerSecond: bytesPerSecond})
		core.HandleDatagram(0, testPeer, request)
		core.HandleDatagram(0, testPeer, request)
	}
	for now := time.Duration(0); now < 3*time.Second; now = core.NextDeadline() {
		core.Tick(now)
		for _, datagram := range core.TakeDatagrams() {
			if messageKind(datagram.Payload[0]) == kindPulledShard {
				times = append(times, now)
			}
		}
	}
	return times
}

func TestResponsesFollowTheRateOfTheirPulls(t *testing.T) {
	const shardCount = 76
	for bytesPerSecond, expected := range map[int]time.Duration{
		1_000_000: 100 * time.Millisecond, 200_000: 500 * time.Millisecond, 1: 2 * maxResponseDuration,
	} {
		times := listResponseTimes(bytesPerSecond)
		if len(times) != shardCount {
			t.Fatalf("%d shards at %d bytes/s, expected %d", len(times), bytesPerSecond, shardCount)
		}
		for i, actual := range times {
			if dueAt := expected * time.Duration(i) / shardCount; (actual - dueAt).Abs() > expected/30 {
				t.Errorf("shard %d at %d bytes/s was sent at %v, expected %v", i, bytesPerSecond, actual, dueAt)
			}
		}
	}
}
