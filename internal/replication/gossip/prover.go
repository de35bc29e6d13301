package gossip

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// maxClockCount bounds the table of voters' clocks.
	maxClockCount = 32
	// A node challenges a voter once its proofs give a bound that is maxOffsetError above a peer's claim.
	maxOffsetError = 100 * time.Millisecond
	// It does so at most once in offsetRefreshInterval, or in challengeRetryInterval while it has no offset.
	offsetRefreshInterval  = time.Second
	challengeRetryInterval = 150 * time.Millisecond
	// minChallengeInterval limits the challenges, own and forwarded, that a node sends for one clock.
	minChallengeInterval = maintenanceInterval / 2
	// challengeTimeout is how long a response is accepted, and how long a clock is challenged after its newest proof.
	challengeTimeout = 10 * time.Second
	// relativeDriftDivisor allows for two oscillators that each err by 0.1%.
	relativeDriftDivisor = 500
)

// voterClock relates the hardware clock of one voter process to the local clock.
type voterClock struct {
	id clockID
	// The voter's clock read remoteTime no earlier than localTime, which is minTime until the voter answers.
	remoteTime, localTime time.Duration
	// nextHop sent the proof with the highest time, newestSignedAt, at newestReceivedAt. It had that proof first,
	// so the hops have a cycle only after a restart, until the next proof.
	nextHop                          *neighbor
	newestSignedAt, newestReceivedAt time.Duration

	challengedAt time.Duration
	// queued has at most one challenge of each peer, for the next batch.
	queued []queuedChallenge
	// sent ascends in sentAt.
	sent []sentChallenge
}

type queuedChallenge struct {
	from  *neighbor
	nonce challengeNonce
}

type sentChallenge struct {
	sentAt time.Duration
	// nonce is the hash of batch, which has a nonce of this node and those of forwarded.
	nonce     challengeNonce
	batch     []challengeNonce
	forwarded []queuedChallenge
}

// convertTime returns the earliest local time at which the voter's clock can have read remoteTime, or minTime.
func (v *voterClock) convertTime(remoteTime time.Duration) time.Duration {
	elapsed := remoteTime - v.remoteTime
	if v.localTime == minTime || elapsed < 0 {
		return minTime
	}
	return v.localTime + elapsed - elapsed/relativeDriftDivisor
}

// addReading records that the voter's clock read remoteTime no earlier than localTime, if that is a tighter bound.
func (v *voterClock) addReading(remoteTime, localTime time.Duration) {
	if remoteTime >= v.remoteTime && localTime > v.convertTime(remoteTime) {
		v.remoteTime, v.localTime = remoteTime, localTime
	}
}

// getLastActiveTime returns the latest local time at which the voter is proven to have run, or minTime.
func (v *voterClock) getLastActiveTime() time.Duration {
	return max(v.localTime, v.convertTime(v.newestSignedAt))
}

// isActive reports whether new proofs of the voter still arrive.
func (v *voterClock) isActive(now time.Duration) bool {
	return now-v.newestReceivedAt < challengeTimeout
}

// computeAsOf returns the local time of the confirmation that p proves, or minTime. v may be nil.
func (v *voterClock) computeAsOf(p *proof) time.Duration {
	if v == nil {
		return minTime
	}
	return max(v.convertTime(p.signedAt)-p.age-bootclock.MaxUnnoticedSlew, minTime)
}

// prover lets a node use the confirmations that replicas forward, without trusting those replicas. A voter signs
// each confirmation with a reading of its clock. A signed answer to a challenge bounds that clock's offset.
type prover struct {
	*environment
	staleness *stalenessTracker

	ownClock clockID
	// ownProof is the cached proof of the confirmation at ownProofAsOf.
	ownProof     *proof
	ownProofAsOf time.Duration

	// Each nonce is a hash of seed and nonceCount.
	seed       []byte
	nonceCount uint64
	clocks     []*voterClock
}

// newProver takes a processID that differs at each start, so that a simulation needs no CoreConfig.Secret.
func newProver(e *environment, staleness *stalenessTracker, processID uint64) *prover {
	p := &prover{environment: e, staleness: staleness, ownProofAsOf: minTime}
	p.seed = binary.LittleEndian.AppendUint64([]byte(e.config.Secret), processID)
	nonce := p.generateNonce()
	p.ownClock = clockID(binary.LittleEndian.Uint64(nonce[:]))
	return p
}

func (p *prover) generateNonce() challengeNonce {
	p.nonceCount++
	hash := sha256.Sum256(binary.LittleEndian.AppendUint64(slices.Clip(p.seed), p.nonceCount))
	return challengeNonce(hash[:])
}

// getNewestProof returns the proof of the newest confirmation, or nil if it has none.
func (p *prover) getNewestProof() *proof {
	newest := &p.staleness.newest
	if p.config.Self.Role != peer.Voter {
		return newest.proof
	}
	if p.ownProofAsOf != newest.asOf {
		p.ownProof, p.ownProofAsOf = p.signNewest(challengeNonce{}), newest.asOf
	}
	return p.ownProof
}

// getHardwareTime returns zero on a replica.
func (p *prover) getHardwareTime() time.Duration {
	switch {
	case p.config.Self.Role != peer.Voter:
		return 0
	case p.config.GetHardwareTime == nil:
		return p.now
	}
	return p.config.GetHardwareTime()
}

// signNewest returns nil if there is no confirmation.
func (p *prover) signNewest(nonce challengeNonce) *proof {
	newest := &p.staleness.newest
	if newest.asOf == minTime {
		return nil
	}
	signed := &proof{
		clock: p.ownClock, signedAt: p.getHardwareTime(), age: bootclock.AddDriftMargin(p.now - newest.asOf),
		position: newest.position, nonce: nonce,
	}
	signed.signature = p.config.ProofKey.SignProof(signed.encodeMessage())
	return signed
}

// handleClaim processes the confirmation in the reply to a probe that was sent at sentAt.
func (p *prover) handleClaim(from *neighbor, claim confirmation, sentAt, hardwareTime time.Duration) {
	switch {
	case claim.proof == nil:
		// The holder of a stolen replica key can claim any time, so only a voter's signature counts.
	case from.isVoter:
		// The session authenticates the reply, so it also replaces a challenge.
		p.recordProof(from, claim.proof).addReading(hardwareTime, sentAt)
		p.staleness.addConfirmation(claim)
	default:
		p.handleForwardedProof(from, claim)
	}
}

func (p *prover) handleForwardedProof(from *neighbor, claim confirmation) {
	if claim.proof.clock == p.ownClock {
		return
	}
	clock := p.findClock(claim.proof.clock)
	provenAsOf, newestAsOf := clock.computeAsOf(claim.proof), p.staleness.newest.asOf
	// With the earlier of the two times, a voter's clock that runs too fast deceives no node.
	proven := claim
	proven.asOf = min(claim.asOf, provenAsOf)
	if clock == nil || claim.proof.signedAt > clock.newestSignedAt || proven.asOf > newestAsOf {
		if !p.verifyProof(from, claim.proof) {
			return
		}
		clock = p.recordProof(from, claim.proof)
		p.staleness.addConfirmation(proven)
	}
	interval := offsetRefreshInterval
	if clock.localTime == minTime {
		interval = challengeRetryInterval
	} else if claim.asOf <= max(provenAsOf+maxOffsetError, newestAsOf) {
		return
	}
	if clock.isActive(p.now) && p.now-clock.challengedAt >= interval {
		// The senders of replies vary, so one that drops challenges only delays the response.
		p.sendChallenge(clock, from, nil)
	}
}

func (p *prover) verifyProof(from *neighbor, received *proof) bool {
	err := p.config.ProofKey.VerifyProof(received.encodeMessage(), received.signature)
	if err != nil {
		// Honest peers forward the proofs of a voter whose revocation they have not applied.
		p.config.Logger.Debug("dropped a proof of staleness", "peer", from.name, "error", err)
	}
	return err == nil
}

func (p *prover) findClock(id clockID) *voterClock {
	if index := slices.IndexFunc(p.clocks, func(clock *voterClock) bool { return clock.id == id }); index >= 0 {
		return p.clocks[index]
	}
	return nil
}

// recordProof returns the clock of an authentic proof, and updates the route to its voter.
func (p *prover) recordProof(from *neighbor, authentic *proof) *voterClock {
	clock := p.findClock(authentic.clock)
	if clock == nil {
		if len(p.clocks) == maxClockCount {
			p.evictClock()
		}
		clock = &voterClock{id: authentic.clock, localTime: minTime, newestSignedAt: minTime, challengedAt: minTime}
		p.clocks = append(p.clocks, clock)
	}
	if authentic.signedAt > clock.newestSignedAt {
		clock.nextHop, clock.newestSignedAt, clock.newestReceivedAt = from, authentic.signedAt, p.now
	}
	return clock
}

// evictClock reserves half of the table for clocks with an offset, and half for those without. So replayed
// proofs evict no offset of a running voter, and the offsets of stopped voters evict no pending challenge.
func (p *prover) evictClock() {
	hasOffset := func(clock *voterClock) bool { return clock.localTime != minTime }
	var evicted *voterClock
	if pending := slices.DeleteFunc(slices.Clone(p.clocks), hasOffset); len(pending) >= maxClockCount/2 {
		evicted = slices.MinFunc(pending, func(a, b *voterClock) int {
			return cmp.Compare(a.newestReceivedAt, b.newestReceivedAt)
		})
	} else {
		lacksOffset := func(clock *voterClock) bool { return !hasOffset(clock) }
		converted := slices.DeleteFunc(slices.Clone(p.clocks), lacksOffset)
		evicted = slices.MinFunc(converted, func(a, b *voterClock) int {
			return cmp.Compare(a.getLastActiveTime(), b.getLastActiveTime())
		})
	}
	p.clocks = slices.DeleteFunc(p.clocks, func(clock *voterClock) bool { return clock == evicted })
}

func (p *prover) sendChallenge(clock *voterClock, to *neighbor, forwarded []queuedChallenge) {
	sent := sentChallenge{sentAt: p.now, batch: []challengeNonce{p.generateNonce()}, forwarded: forwarded}
	for _, queued := range forwarded {
		sent.batch = append(sent.batch, queued.nonce)
	}
	sent.nonce = hashBatch(sent.batch)
	clock.sent, clock.challengedAt = append(clock.sent, sent), p.now
	p.sendControl(to, appendChallenge(nil, &challenge{clock: clock.id, nonce: sent.nonce}))
}

func (p *prover) handleChallenge(from *neighbor, message challenge) {
	if message.clock == p.ownClock && p.config.Self.Role == peer.Voter {
		if signed := p.signNewest(message.nonce); signed != nil {
			p.sendControl(from, encodeChallengeResponse(&challengeResponse{nonce: message.nonce, proof: signed}))
		}
		return
	}
	clock := p.findClock(message.clock)
	if clock == nil || !clock.isActive(p.now) || len(clock.queued) == maxBatchSize-1 ||
		slices.ContainsFunc(clock.queued, func(queued queuedChallenge) bool { return queued.from == from }) {
		return
	}
	clock.queued = append(clock.queued, queuedChallenge{from, message.nonce})
	p.forwardChallenges(clock)
}

func (p *prover) forwardChallenges(clock *voterClock) {
	if len(clock.queued) > 0 && p.now-clock.challengedAt >= minChallengeInterval {
		p.sendChallenge(clock, clock.nextHop, clock.queued)
		clock.queued = nil
	}
}

// maintainChallenges runs once in each maintenance interval.
func (p *prover) maintainChallenges() {
	for _, clock := range p.clocks {
		for len(clock.sent) > 0 && p.now-clock.sent[0].sentAt > challengeTimeout {
			clock.sent = clock.sent[1:]
		}
		p.forwardChallenges(clock)
	}
}

func (p *prover) handleResponse(from *neighbor, message *challengeResponse) {
	clock := p.findClock(message.proof.clock)
	if clock == nil {
		return
	}
	index := slices.IndexFunc(clock.sent, func(sent sentChallenge) bool { return sent.nonce == message.nonce })
	if index < 0 {
		return
	}
	sent := clock.sent[index]
	clock.sent = slices.Delete(clock.sent, index, index+1)
	if !message.coversNonce() || !p.verifyProof(from, message.proof) {
		return
	}
	// The voter has signed a hash of the nonce, so it read its clock after sentAt.
	clock.addReading(message.proof.signedAt, sent.sentAt)
	p.recordProof(from, message.proof)
	p.staleness.addConfirmation(confirmation{
		position: message.proof.position, asOf: sent.sentAt - message.proof.age, proof: message.proof,
	})
	response := challengeResponse{batches: slices.Insert(message.batches, 0, sent.batch), proof: message.proof}
	for _, queued := range sent.forwarded {
		response.nonce = queued.nonce
		if encoded := encodeChallengeResponse(&response); len(encoded) <= transport.MaxDatagramPayload {
			p.sendControl(queued.from, encoded)
		}
	}
}
