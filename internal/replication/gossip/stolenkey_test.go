package gossip

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

var mockReplica = peer.Info{Name: "mock", Role: peer.Replica, Address: netip.MustParseAddrPort("10.0.0.2:7000")}

// proofFixture has a site whose only peer is mockReplica. The test plays that peer, and can reach voter.
type proofFixture struct {
	t           *testing.T
	site, voter *Core
	head        block.Position
	// challenge is the latest one of site.
	challenge challenge
}

func newProofFixture(t *testing.T) *proofFixture {
	f := &proofFixture{t: t, head: sealBlocks(1)[0].Position()}
	f.site, f.voter = f.startCore(peer.Replica, 1), f.startCore(peer.Voter, 2)
	return f
}

func (f *proofFixture) startCore(role peer.Role, seed uint64) *Core {
	return NewCore(CoreConfig{
		Self: peer.Info{Name: "self", Role: role}, Applied: f.head, ProofKey: blocktest.Key{},
		Random: rand.New(rand.NewPCG(seed, 1)),
	}, 0)
}

func (f *proofFixture) signProof(now time.Duration) *proof {
	f.voter.Confirm(now, f.head, now)
	return f.voter.prover.getNewestProof()
}

// claimZeroAge answers a probe that receiver sends at now. forwarded may be nil.
func (f *proofFixture) claimZeroAge(receiver *Core, now time.Duration, forwarded *proof) {
	receiver.now = now
	response := reply{nonce: receiver.prober.nextNonce, confirmed: f.head, proof: forwarded}
	receiver.prober.sendProbe(receiver.getNeighbor(mockReplica))
	receiver.HandleDatagram(now, mockReplica, appendReply(nil, &response))
	for _, datagram := range receiver.TakeDatagrams() {
		if messageKind(datagram.Payload[0]) == kindChallenge {
			f.challenge = readChallenge(wire.NewReader(datagram.Payload[1:]))
		}
	}
}

func (f *proofFixture) fetchResponse(now time.Duration) challengeResponse {
	f.voter.Confirm(now, f.head, now)
	f.voter.HandleDatagram(now, mockReplica, appendChallenge(nil, &f.challenge))
	return readChallengeResponse(wire.NewReader(f.voter.TakeDatagrams()[0].Payload[1:]))
}

// connectSite completes a challenge at now, and returns the response.
func (f *proofFixture) connectSite(now time.Duration) challengeResponse {
	f.claimZeroAge(f.site, now, f.signProof(now))
	response := f.fetchResponse(now)
	f.site.HandleDatagram(now, mockReplica, encodeChallengeResponse(&response))
	f.expectStaleness("after a challenge", now, 0, 0)
	return response
}

func (f *proofFixture) expectStaleness(description string, now, minimum, maximum time.Duration) {
	f.t.Helper()
	if staleness, isKnown := f.site.Staleness(now); !isKnown || staleness < minimum || staleness > maximum {
		f.t.Errorf("%s: staleness = %v (known: %t), expected %v to %v", description, staleness, isKnown, minimum,
			maximum)
	}
}

func TestReplicaCannotInventAConfirmation(t *testing.T) {
	for name, edit := range map[string]func(proof) *proof{
		"no proof":     func(proof) *proof { return nil },
		"old proof":    func(p proof) *proof { return &p },
		"changed time": func(p proof) *proof { p.signedAt += time.Hour; return &p },
		"other clock":  func(p proof) *proof { p.clock++; return &p },
	} {
		f := newProofFixture(t)
		old := f.connectSite(time.Second).proof
		f.claimZeroAge(f.site, time.Hour+time.Second, edit(*old))
		f.expectStaleness(name, time.Hour+time.Second, time.Hour, never)
	}
}

func TestReplayedProofsGiveAStartedNodeNoBound(t *testing.T) {
	for name, edit := range map[string]func(*challengeResponse, challengeNonce){
		"old response":  func(*challengeResponse, challengeNonce) {},
		"changed nonce": func(r *challengeResponse, nonce challengeNonce) { r.nonce = nonce },
		"changed proof": func(r *challengeResponse, nonce challengeNonce) { r.nonce, r.proof.nonce = nonce, nonce },
		"added batch": func(r *challengeResponse, nonce challengeNonce) {
			r.nonce, r.batches = nonce, [][]challengeNonce{{nonce, r.proof.nonce}}
		},
	} {
		f := newProofFixture(t)
		response := f.connectSite(time.Second)
		f.site = f.startCore(peer.Replica, 3)
		for now := 2 * time.Second; now < 10*time.Second; now += time.Second {
			f.claimZeroAge(f.site, time.Hour+now, f.signProof(now))
			edit(&response, f.challenge.nonce)
			f.site.HandleDatagram(time.Hour+now, mockReplica, encodeChallengeResponse(&response))
		}
		if staleness, isKnown := f.site.Staleness(2 * time.Hour); isKnown {
			t.Errorf("%s: staleness = %v, expected it to be unknown", name, staleness)
		}
	}
}

func TestDelayedResponseOnlyRaisesTheBound(t *testing.T) {
	f := newProofFixture(t)
	f.claimZeroAge(f.site, time.Second, f.signProof(time.Second))
	response := f.fetchResponse(2 * time.Second)
	f.site.HandleDatagram(5*time.Second, mockReplica, encodeChallengeResponse(&response))
	f.claimZeroAge(f.site, 6*time.Second, f.signProof(3*time.Second))
	f.expectStaleness("after a delayed response", 6*time.Second, 4*time.Second, 4100*time.Millisecond)

	response = f.fetchResponse(6 * time.Second)
	f.site.HandleDatagram(6*time.Second, mockReplica, encodeChallengeResponse(&response))
	f.claimZeroAge(f.site, 7*time.Second, f.signProof(7*time.Second))
	f.expectStaleness("after the next challenge", 7*time.Second, 0, 20*time.Millisecond)
}

func TestReplyOfAVoterReplacesAChallenge(t *testing.T) {
	f := newProofFixture(t)
	f.voter.Confirm(time.Second, f.head, time.Second)
	f.site.now = time.Second
	f.site.prober.sendProbe(f.site.getNeighbor(testPeer))
	f.voter.HandleDatagram(time.Second, mockReplica, f.site.TakeDatagrams()[0].Payload)
	f.site.HandleDatagram(time.Second, testPeer, f.voter.TakeDatagrams()[0].Payload)
	f.claimZeroAge(f.site, 5*time.Second, f.signProof(3*time.Second))
	f.expectStaleness("2 s after a proof", 5*time.Second, 2*time.Second, 2100*time.Millisecond)
}

func TestOffsetAllowsForOppositeDriftOfBothClocks(t *testing.T) {
	f := newProofFixture(t)
	f.connectSite(0)
	const signedAt, receivedAt = 1000 * time.Second, 1010 * time.Second
	now := receivedAt - receivedAt/1000
	f.claimZeroAge(f.site, now, f.signProof(signedAt+signedAt/1000))
	f.expectStaleness("10 s after the proof", now, receivedAt-signedAt, receivedAt-signedAt+100*time.Millisecond)
}

// No state, however old, makes a node accept a claim without a proof.
func TestNodeWithAStateOfAnEarlierReleaseRefusesAnInventedConfirmation(t *testing.T) {
	f := newProofFixture(t)
	f.claimZeroAge(f.site, time.Hour, nil)
	if staleness, isKnown := f.site.Staleness(time.Hour); isKnown {
		t.Errorf("staleness = %v without a proof, expected it to be unknown", staleness)
	}
	// The same claim counts with a proof, and that proof does not make a later claim count.
	f.connectSite(time.Hour + time.Second)
	f.claimZeroAge(f.site, time.Hour+2*time.Second, f.signProof(time.Hour+2*time.Second))
	f.expectStaleness("with a proof", time.Hour+2*time.Second, 0, 20*time.Millisecond)
	f.claimZeroAge(f.site, time.Hour+time.Minute, nil)
	f.expectStaleness("without a newer proof", time.Hour+time.Minute, 58*time.Second, 59*time.Second)
}

func TestVoterSignsNoClaimThatHadNoProof(t *testing.T) {
	f := newProofFixture(t)
	f.claimZeroAge(f.voter, time.Second, nil)
	if signed := f.voter.prover.getNewestProof(); signed != nil {
		t.Errorf("proof = %+v, expected none", signed)
	}
}

func TestReplayedClocksEvictNoOffset(t *testing.T) {
	f := newProofFixture(t)
	f.connectSite(time.Second)
	running := f.voter
	for seed := range uint64(2 * maxClockCount) {
		f.voter = f.startCore(peer.Voter, 10+seed)
		f.claimZeroAge(f.site, 2*time.Second, f.signProof(2*time.Second))
	}
	f.voter = running
	f.claimZeroAge(f.site, 3*time.Second, f.signProof(3*time.Second))
	f.expectStaleness("after the replays", 3*time.Second, 0, 20*time.Millisecond)
	if count := len(f.site.prover.clocks); count > maxClockCount {
		t.Errorf("clock count = %d, expected at most %d", count, maxClockCount)
	}
}

func TestLargestChallengeResponseFitsInADatagram(t *testing.T) {
	response := challengeResponse{proof: newProofFixture(t).signProof(maxHardwareTime)}
	const fullBatchCount = 8
	for range fullBatchCount {
		response.batches = append(response.batches, make([]challengeNonce, maxBatchSize))
	}
	if size := len(encodeChallengeResponse(&response)); size > transport.MaxDatagramPayload {
		t.Errorf("size = %d, expected at most %d", size, transport.MaxDatagramPayload)
	}
}

func TestUnsolicitedReplyCountsOnlyWithTheTimeOfItsProof(t *testing.T) {
	f := newProofFixture(t)
	f.connectSite(time.Second)
	sendReply := func(now time.Duration, forwarded *proof) {
		f.site.HandleDatagram(now, mockReplica,
			appendReply(nil, &reply{nonce: unsolicitedNonce, confirmed: f.head, proof: forwarded}))
	}
	signed := f.signProof(5 * time.Second)
	sendReply(6*time.Second, signed)
	f.expectStaleness("after a delayed proof", 6*time.Second, time.Second, 1100*time.Millisecond)

	forged := *signed
	forged.signedAt += 4 * time.Second
	for _, forwarded := range []*proof{nil, signed, &forged} {
		sendReply(9*time.Second, forwarded)
	}
	f.expectStaleness("after a claim, a replay and a forgery", 9*time.Second, 4*time.Second, 4100*time.Millisecond)
}
