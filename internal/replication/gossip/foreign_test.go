package gossip

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

// sealForeignBlocks returns a chain that differs from that of sealBlocks from its first block on.
func sealForeignBlocks(count int) (blocks []*block.Block) {
	chain := blocktest.NewChain()
	for range count {
		blocks = append(blocks, chain.SealOps(blocktest.Put("key", "foreign")))
	}
	return blocks
}

// addReplica adds a neighbor that claims head, and whose shards core accepts.
func addReplica(core *Core, name string, head block.Position) peer.Info {
	info := peer.Info{Name: name, Role: peer.Replica, Address: netip.MustParseAddrPort("10.0.0.2:7000")}
	added := core.getNeighbor(info)
	added.solicitedUntil, added.summary.head, added.heardAt, added.summaryAt = never, head, core.now, core.now
	return info
}

func TestForeignBlockIsNotPassedOnAndIsDropped(t *testing.T) {
	own, foreign := sealBlocks(3), sealForeignBlocks(3)
	core := newTestCore(peer.Replica)
	diverged, puller := addReplica(core, "diverged", foreign[2].Position()), addReplica(core, "puller", block.Origin)
	core.HandleDatagram(0, testPeer, encodeOnlyShard(own[0]))
	core.NoteApplied(0, own[0].Position())
	request := appendPull(nil, &pull{id: getBlockID(foreign[1].Position())})
	core.HandleDatagram(0, puller, request)
	core.HandleDatagram(0, diverged, encodeOnlyShard(foreign[2]))
	core.HandleDatagram(0, diverged, encodeOnlyShard(foreign[1]))
	core.HandleDatagram(0, puller, request)
	core.Tick(time.Second)
	for _, datagram := range core.TakeDatagrams() {
		if kind := messageKind(datagram.Payload[0]); kind == kindPulledShard || kind == kindPushedShard {
			t.Fatal("a shard of the foreign block was sent")
		}
	}

	core.DropForeignBlocks(time.Second, core.KnownHead(), own[2].Position())
	core.HandleDatagram(time.Second, diverged, encodeOnlyShard(foreign[1]))
	core.HandleDatagram(time.Second, testPeer, encodeOnlyShard(own[1]))
	next := core.NextDelivery()
	if next == nil || next.Hash() != own[1].Hash() || core.KnownHead() != own[1].Position() {
		t.Errorf("NextDelivery = %v with KnownHead %+v, expected the cluster's block 2", next, core.KnownHead())
	}
}

func TestJumpToAForeignChainIsUndone(t *testing.T) {
	own, foreign := sealBlocks(2), sealForeignBlocks(9)
	core := newTestCore(peer.Replica)
	core.HandleDatagram(0, addReplica(core, "diverged", foreign[8].Position()), encodeOnlyShard(foreign[8]))
	core.jumpTo(foreign[8])
	core.NoteDelivered(core.NextDelivery())
	core.DropForeignBlocks(0, core.KnownHead(), own[1].Position())
	core.HandleDatagram(0, testPeer, encodeOnlyShard(own[0]))
	if next := core.NextDelivery(); next == nil || next.Hash() != own[0].Hash() {
		t.Errorf("NextDelivery = %v, expected the cluster's block 1", next)
	}
}

func TestVoterDiscountsAForeignBlockOnlyIfMostReplicasFollowIt(t *testing.T) {
	own, foreign := sealBlocks(2), sealForeignBlocks(2)
	for _, followers := range [][]string{nil, {"a"}, {"a", "b"}} {
		core := newTestCore(peer.Voter)
		core.Publish(0, own[0])
		core.NoteApplied(0, own[0].Position())
		for _, name := range followers {
			addReplica(core, name, own[0].Position())
		}
		core.HandleDatagram(0, addReplica(core, "diverged", foreign[1].Position()), encodeOnlyShard(foreign[1]))
		before := core.GetCredibleHead()
		core.Publish(0, own[1])
		core.DropForeignBlocks(0, core.KnownHead(), own[1].Position())
		expected := [2]block.Position{foreign[1].Position(), foreign[1].Position()}
		if len(followers) > 1 {
			expected = [2]block.Position{own[0].Position(), own[1].Position()}
		}
		if actual := [2]block.Position{before, core.GetCredibleHead()}; actual != expected {
			t.Errorf("%d followers: GetCredibleHead = %+v, expected %+v", len(followers), actual, expected)
		}
	}
}

func TestLeaderCountsTheReplicasThatAreAheadAfterItHasDroppedTheirBlock(t *testing.T) {
	own, foreign := sealBlocks(3), sealForeignBlocks(maxRepairSpan+9)
	later := foreign[len(foreign)-1]
	core := newTestCore(peer.Voter)
	core.SetLeader(true)
	var replicas []peer.Info
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		replicas = append(replicas, addReplica(core, name, block.Position{History: 1}))
	}
	core.SetPeers(replicas)
	// claimHead reports whether the leader pulls the later block. The replicas are in contact one at a time.
	claimHead := func(from peer.Info, committed *block.Block) (isPulled bool) {
		now := core.now + 2*summaryLifetime
		core.Publish(now, committed)
		core.NoteApplied(now, committed.Position())
		for _, follower := range replicas[:2] {
			core.HandleDatagram(now, follower, appendProbe(nil, &probe{summary: summary{head: committed.Position()}}))
		}
		core.HandleDatagram(now, from,
			appendProbe(nil, &probe{summary: summary{head: later.Position(), first: later.Sequence}}))
		core.Tick(now)
		return core.gaps.byID[getBlockID(later.Position())] != nil
	}
	for i, replica := range replicas[2:] {
		if isPulled, isMajority := claimHead(replica, own[i]), i == 2; isPulled != isMajority {
			t.Fatalf("%d of 5 replicas are ahead: isPulled = %t, expected %t", i+1, isPulled, isMajority)
		}
	}
	if actual := core.GetCredibleHead(); actual != own[2].Position() {
		t.Fatalf("GetCredibleHead = %+v after unsigned claims, expected the leader's own head", actual)
	}
	core.HandleDatagram(core.now, replicas[4], encodeOnlyShard(later))
	core.DropForeignBlocks(core.now, core.KnownHead(), own[2].Position())
	if actual := core.GetCredibleHead(); actual != later.Position() {
		t.Errorf("GetCredibleHead = %+v, expected %+v", actual, later.Position())
	}
}

func TestDivergedNodeAnswersOnlyThePullsOfTheLeader(t *testing.T) {
	lost := sealForeignBlocks(1)[0]
	for _, isLeader := range []bool{false, true} {
		core := newTestCore(peer.Replica)
		core.config.HasDiverged = func(head block.Position) bool { return head == lost.Position() }
		core.HandleDatagram(0, testPeer, encodeOnlyShard(lost))
		voter := peer.Info{Name: "puller", Role: peer.Voter, Address: netip.MustParseAddrPort("10.0.0.2:7000")}
		claim := summary{head: block.Origin, isLeader: isLeader}
		core.HandleDatagram(0, voter, appendProbe(nil, &probe{summary: claim}))
		core.HandleDatagram(0, voter, appendPull(nil, &pull{id: getBlockID(lost.Position())}))
		core.Tick(time.Second)
		isAnswered := slices.ContainsFunc(core.TakeDatagrams(), func(datagram Datagram) bool {
			return messageKind(datagram.Payload[0]) == kindPulledShard
		})
		if isAnswered != isLeader {
			t.Errorf("isLeader = %t: isAnswered = %t, expected the same", isLeader, isAnswered)
		}
	}
}

func TestLeaderPullsFromADivergedReplicaOnlyIfItIsNotOverruled(t *testing.T) {
	own, later := sealBlocks(1)[0], sealForeignBlocks(9)[8]
	for _, row := range []struct {
		name                         string
		replicaCount, followingCount int
		isSeenDiverging, isExpected  bool
	}{
		{"diverged before the leader's start", 4, 0, false, false},
		{"diverged with most of the fleet", 1, 0, false, true},
		{"diverged at this leader", 4, 0, true, true},
		{"overruled by replicas that are silent now", 4, 3, true, false},
	} {
		core := newTestCore(peer.Voter)
		core.SetLeader(true)
		core.Publish(0, own)
		core.NoteApplied(0, own.Position())
		var replicas []peer.Info
		for _, name := range []string{"a", "b", "c", "d"}[:row.replicaCount] {
			address := netip.MustParseAddrPort("10.0.0.2:7000")
			replicas = append(replicas, peer.Info{Name: name, Role: peer.Replica, Address: address})
		}
		core.SetPeers(replicas)
		sendSummary := func(from peer.Info, sent summary) {
			core.HandleDatagram(core.now, from, appendProbe(nil, &probe{summary: sent}))
		}
		for _, following := range replicas[1:][:row.followingCount] {
			sendSummary(following, summary{head: own.Position()})
		}
		claim := summary{head: later.Position(), first: later.Sequence, hasDiverged: !row.isSeenDiverging}
		sendSummary(replicas[0], claim)
		claim.hasDiverged = true
		isPulled := false
		for range 2 * summaryLifetime / maintenanceInterval {
			sendSummary(replicas[0], claim)
			core.Tick(core.now + maintenanceInterval)
			isPulled = slices.ContainsFunc(core.TakeDatagrams(), func(datagram Datagram) bool {
				return messageKind(datagram.Payload[0]) == kindPull
			}) || isPulled
		}
		if isPulled != row.isExpected {
			t.Errorf("%s: isPulled = %t, expected %t", row.name, isPulled, row.isExpected)
		}
	}
}

func TestSummaryOfADivergedNodeSaysSo(t *testing.T) {
	core := newTestCore(peer.Replica)
	core.config.HasDiverged = func(block.Position) bool { return true }
	if decoded := readSummary(wire.NewReader(appendSummary(nil, new(core.buildSummary())))); !decoded.hasDiverged ||
		!decoded.isLeaf {
		t.Errorf("summary = %+v, expected a diverged leaf", decoded)
	}
}

func TestVoterJumpsOnlyOnceMostReplicasHaveLeftItsChain(t *testing.T) {
	own, later := sealBlocks(1)[0], sealForeignBlocks(9)[8]
	core := newTestCore(peer.Voter)
	core.Publish(0, own)
	core.NoteApplied(0, own.Position())
	core.HandleDatagram(0, addReplica(core, "ahead", later.Position()), encodeOnlyShard(later))
	for _, head := range []block.Position{own.Position(), later.Position()} {
		for range 10 * stallTimeout / maintenanceInterval {
			addReplica(core, "a", head)
			addReplica(core, "b", head)
			core.Tick(core.now + maintenanceInterval)
		}
		if actual := core.GetCredibleHead(); actual != head || core.window.head != head {
			t.Fatalf("GetCredibleHead = %+v with head %+v, expected %+v", actual, core.window.head, head)
		}
	}
}
