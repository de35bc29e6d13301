package gossip

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

var testPeer = peer.Info{Name: "peer", Role: peer.Voter, Address: netip.MustParseAddrPort("10.0.0.1:7000")}

// newTestCore returns a Core that accepts the shards of testPeer.
func newTestCore(role peer.Role) *Core {
	core := NewCore(CoreConfig{
		Self: peer.Info{Name: "self", Role: role}, Applied: block.Origin, OpenBlock: NewBlockOpener(blocktest.Key{}),
		ProofKey: blocktest.Key{}, Random: rand.New(rand.NewPCG(1, 1)),
	}, 0)
	core.SetPeers([]peer.Info{testPeer})
	core.getNeighbor(testPeer).solicitedUntil = never
	return core
}

// encodeOnlyShard returns a datagram that completes a block of one shard.
func encodeOnlyShard(source *block.Block) []byte {
	return encodeShard(kindPushedShard, source, 0, 3)
}

func sealBlocks(count int) (blocks []*block.Block) {
	chain := blocktest.NewChain()
	for range count {
		blocks = append(blocks, chain.SealOps(blocktest.Put("key", "value")))
	}
	return blocks
}

func TestDeliveryOrder(t *testing.T) {
	tests := []struct {
		name                          string
		published, received, expected []uint64
	}{
		{name: "reordered", received: []uint64{3, 1, 2, 1}, expected: []uint64{1, 2, 3}},
		{name: "gap", received: []uint64{1, 3}, expected: []uint64{1}},
		{name: "Raft applies its own blocks", published: []uint64{1, 2}, received: []uint64{2}},
		{name: "gossip overtakes Raft", published: []uint64{1}, received: []uint64{2}, expected: []uint64{1, 2}},
	}
	blocks := sealBlocks(3)
	for _, test := range tests {
		core := newTestCore(peer.Voter)
		for _, sequence := range test.published {
			core.Publish(0, blocks[sequence-1])
		}
		for _, sequence := range test.received {
			core.HandleDatagram(0, testPeer, encodeOnlyShard(blocks[sequence-1]))
		}
		var actual []uint64
		for next := core.NextDelivery(); next != nil; next = core.NextDelivery() {
			actual = append(actual, next.Sequence)
			core.NoteDelivered(next)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: delivered %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestBlocksThatRaftCannotApplyAreDelivered(t *testing.T) {
	blocks := sealBlocks(3)
	for name, expected := range map[string]*block.Block{
		"damaged store": blocks[0], "store before the Raft log": blocks[2],
	} {
		core := newTestCore(peer.Voter)
		core.Publish(0, expected)
		for now := time.Duration(0); now < 2*stallTimeout; now += maintenanceInterval {
			core.Tick(now)
		}
		if actual := core.NextDelivery(); actual != expected {
			t.Errorf("%s: NextDelivery() = %v, expected block %d", name, actual, expected.Sequence)
		}
	}
}

func TestStalenessCountsFromProbeAndWaitsForStore(t *testing.T) {
	core, first := newTestCore(peer.Replica), sealBlocks(1)[0]
	response := reply{nonce: core.prober.nextNonce, confirmed: first.Position(), confirmedAge: time.Second}
	response.proof = &proof{} // A voter's own proof is not verified.
	core.prober.sendProbe(core.getNeighbor(testPeer))
	core.HandleDatagram(2*time.Second, testPeer, appendReply(nil, &response))
	core.HandleDatagram(3*time.Second, testPeer, encodeOnlyShard(first))
	if staleness, isKnown := core.Staleness(3 * time.Second); isKnown {
		t.Fatalf("staleness = %v before the store applied the confirmed block", staleness)
	}
	core.NoteApplied(4*time.Second, first.Position())
	response.confirmedAge = 0
	core.HandleDatagram(4*time.Second, testPeer, appendReply(nil, &response))
	if staleness, _ := core.Staleness(4 * time.Second); staleness != bootclock.AddDriftMargin(5*time.Second) {
		t.Errorf("staleness = %v, expected 5s and the drift margin", staleness)
	}
}

func TestReplySilenceOutlastsPacketsThatAnswerNothing(t *testing.T) {
	core := newTestCore(peer.Replica)
	response := reply{nonce: core.prober.nextNonce}
	core.prober.sendProbe(core.getNeighbor(testPeer))
	core.HandleDatagram(2*time.Second, testPeer, encodeOnlyShard(sealBlocks(1)[0]))
	if silence := core.Stats().ReplySilence; silence != 2*time.Second {
		t.Errorf("reply silence after a pushed shard = %v, expected 2s", silence)
	}
	core.HandleDatagram(3*time.Second, testPeer, appendReply(nil, &response))
	if silence := core.Stats().ReplySilence; silence != 0 {
		t.Errorf("reply silence after a reply = %v, expected 0", silence)
	}
}

func TestConfirmationOfAShorterLogBoundsNoStaleness(t *testing.T) {
	blocks := sealBlocks(5)
	for _, test := range []struct {
		asOf               time.Duration
		isKnown, isDenying bool
	}{{-time.Minute, true, false}, {-time.Millisecond, false, false}, {time.Second, false, true}} {
		core := NewCore(CoreConfig{
			Self: peer.Info{Name: "self", Role: peer.Replica}, Applied: blocks[4].Position(),
			Random: rand.New(rand.NewPCG(1, 1)),
		}, 0)
		core.Confirm(time.Second, blocks[1].Position(), test.asOf)
		if _, isKnown := core.Staleness(time.Second); isKnown != test.isKnown ||
			core.counters.HashMismatches > 0 != test.isDenying {
			t.Errorf("%+v: isKnown = %v with %d mismatches", test, isKnown, core.counters.HashMismatches)
		}
	}
}

func TestReplyAfterPauseDoesNotPostponeRetries(t *testing.T) {
	var n neighbor
	n.addRoundTrip(7 * time.Second)
	if timeout := new(environment).getRetryTimeout(&n); timeout > 1100*time.Millisecond {
		t.Errorf("retry timeout = %v, expected about a second at most", timeout)
	}
}

func TestPushedIndexesStayBelowRepairIndexes(t *testing.T) {
	count := (subscription{loss: maxLossRate, isCritical: true}).countShards(maxSegmentSize / maxShardSize)
	if count > firstRepairIndex {
		t.Errorf("a segment has %d pushed shards, expected at most %d", count, firstRepairIndex)
	}
}

func FuzzHandleDatagram(f *testing.F) {
	blocks := sealBlocks(3)
	claim := summary{head: blocks[2].Position(), first: 1}
	var all []byte
	for _, datagram := range [][]byte{
		appendReply(nil, &reply{
			nonce: newTestCore(peer.Replica).prober.nextNonce, summary: claim, offered: allStripes,
			confirmed: claim.head, proof: &proof{},
		}),
		appendChallenge(nil, &challenge{}),
		encodeChallengeResponse(&challengeResponse{batches: [][]challengeNonce{{{}}}, proof: &proof{}}),
		appendProbe(nil, &probe{
			nonce: 1, summary: claim, subscription: subscription{stripeRequest: stripeRequest{allStripes, 1}, loss: 20},
		}),
		encodeOnlyShard(blocks[2]),
		appendPull(nil, &pull{
			id: blockID{1, 1}, blockSize: len(blocks[0].Bytes()), ranges: []shardRange{{offset: 250, count: 9}},
		}),
		encodeOnlyShard(blocks[0]),
		appendPull(nil, &pull{id: blockID{1, 3}}),
		appendPull(nil, &pull{id: blockID{1, 1}, bytesPerSecond: 1}),
	} {
		all = wire.AppendBytes(all, datagram)
		f.Add(bytes.Clone(all))
	}
	f.Fuzz(func(t *testing.T, datagrams []byte) {
		core, now := newTestCore(peer.Replica), time.Duration(0)
		core.Tick(now)
		for reader := wire.NewReader(datagrams); reader.Len() > 0; {
			core.HandleDatagram(now, testPeer, reader.Bytes())
			now += 150 * time.Millisecond
			core.Tick(now)
			if next := core.NextDelivery(); next != nil {
				if next.Sequence > 3 || next.Hash() != blocks[next.Sequence-1].Hash() {
					t.Fatalf("delivered block %d, which no voter sealed", next.Sequence)
				}
				core.NoteApplied(now, next.Position())
			}
		}
	})
}

func TestShardsOfABatchLeaveTogetherForEachChild(t *testing.T) {
	const shardCount = 2
	core := newTestCore(peer.Replica)
	for stripe := range core.upstream.sources {
		core.upstream.sources[stripe].parent = core.getNeighbor(testPeer)
	}
	var expected []netip.AddrPort
	for _, address := range []string{"10.0.0.2:7000", "10.0.0.3:7000"} {
		child := core.getNeighbor(peer.Info{Name: address, Address: netip.MustParseAddrPort(address)})
		core.downstream.setSubscription(child, subscription{stripeRequest: stripeRequest{stripes: allStripes}})
		expected = append(expected, slices.Repeat([]netip.AddrPort{child.address}, shardCount)...)
	}
	value := make([]byte, 4*maxShardSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	source := blocktest.NewChain().SealOps(blocktest.Put("key", string(value)))
	for index := range uint8(shardCount) {
		core.AddDatagram(0, testPeer, encodeShard(kindPushedShard, source, 0, index))
	}
	core.FinishBatch(0)
	var actual []netip.AddrPort
	for _, datagram := range core.TakeDatagrams() {
		if messageKind(datagram.Payload[0]) == kindPushedShard {
			actual = append(actual, datagram.To)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("shards were sent to %v, expected %v", actual, expected)
	}
}
