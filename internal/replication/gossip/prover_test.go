package gossip

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

func TestFullClockTableKeepsClocksThatAwaitAResponse(t *testing.T) {
	f := newProofFixture(t)
	now := time.Second
	for seed := range uint64(2 * maxClockCount) {
		now += time.Second
		f.voter = f.startCore(peer.Voter, 10+seed)
		f.connectSite(now)
	}
	now += time.Second
	var voters []*Core
	var responses []challengeResponse
	for seed := range uint64(9) {
		f.voter = f.startCore(peer.Voter, 100+seed)
		f.claimZeroAge(f.site, now, f.signProof(now))
		voters, responses = append(voters, f.voter), append(responses, f.fetchResponse(now))
	}
	for i, voter := range voters {
		f.site.HandleDatagram(now, mockReplica, encodeChallengeResponse(&responses[i]))
		now += time.Second
		f.voter = voter
		f.claimZeroAge(f.site, now, f.signProof(now))
		f.expectStaleness(fmt.Sprintf("with a proof of voter %d", i), now, 0, 50*time.Millisecond)
	}
}

func TestFullClockTableKeepsTheClockOfAVoterThatReplies(t *testing.T) {
	f := newProofFixture(t)
	running := f.voter
	for seed := range uint64(2 * maxClockCount) {
		now := time.Duration(seed+1) * time.Second
		// The reading in the reply is later than the cached proof.
		f.voter = running
		f.site.prover.handleClaim(&neighbor{isVoter: true}, confirmation{asOf: minTime, proof: f.signProof(now)},
			now+time.Millisecond, now+time.Millisecond)
		f.voter = f.startCore(peer.Voter, 10+seed)
		f.connectSite(now + 2*time.Millisecond)
		if f.site.prover.findClock(running.prover.ownClock) == nil {
			t.Fatalf("the clock of the running voter was evicted after %d other clocks", seed+1)
		}
	}
}

// proofChain has nodes that exchange only probes, challenges and their answers, without delay.
type proofChain struct {
	*proofFixture
	// cores starts with the voter.
	cores []*Core
	now   time.Duration
}

func newProofChain(t *testing.T, siteCount int) *proofChain {
	c := &proofChain{proofFixture: newProofFixture(t)}
	c.cores = []*Core{c.voter}
	for i := range siteCount {
		c.cores = append(c.cores, c.startCore(peer.Replica, uint64(10+i)))
	}
	return c
}

func (c *proofChain) getPeer(index int) peer.Info {
	return peer.Info{
		Name: fmt.Sprint(index), Role: c.cores[index].config.Self.Role,
		Address: netip.AddrPortFrom(mockReplica.Address.Addr(), uint16(index+1)),
	}
}

func (c *proofChain) sendProbe(from, to int) {
	core := c.cores[from]
	core.now = c.now
	core.prober.sendProbe(core.getNeighbor(c.getPeer(to)))
	c.deliverDatagrams(from)
}

// deliverDatagrams drops those to a nil core, and returns how many challenges the core at index has sent.
func (c *proofChain) deliverDatagrams(index int) (challengeCount int) {
	for _, datagram := range append([]Datagram(nil), c.cores[index].TakeDatagrams()...) {
		if messageKind(datagram.Payload[0]) == kindChallenge {
			challengeCount++
		}
		if to := int(datagram.To.Port()) - 1; c.cores[to] != nil {
			c.cores[to].HandleDatagram(c.now, c.getPeer(index), datagram.Payload)
			c.deliverDatagrams(to)
		}
	}
	return challengeCount
}

// advanceTime runs one maintenance interval, and returns how many challenges that forwarded.
func (c *proofChain) advanceTime() (challengeCount int) {
	c.now += maintenanceInterval
	for index := len(c.cores) - 1; index > 0; index-- {
		c.cores[index].now = c.now
		c.cores[index].prover.maintainChallenges()
		challengeCount += c.deliverDatagrams(index)
	}
	return challengeCount
}

func (c *proofChain) runWithVoter(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.advanceTime()
		c.voter.Confirm(c.now, c.head, c.now)
		for index := 1; index < len(c.cores); index++ {
			c.sendProbe(index, index-1)
		}
	}
}

func TestLastSiteOfALongChainGetsABound(t *testing.T) {
	c := newProofChain(t, 32)
	c.runWithVoter(5 * time.Second)
	c.site = c.cores[len(c.cores)-1]
	c.expectStaleness("32 hops from the voter", c.now, 0, time.Second)
}

func TestChallengeForAStoppedVoterDoesNotCirculate(t *testing.T) {
	c := newProofChain(t, 2)
	c.runWithVoter(time.Second)
	// After its restart, site 1 has the proof from site 2, which had it from site 1.
	c.cores[0], c.cores[1] = nil, c.startCore(peer.Replica, 99)
	c.sendProbe(1, 2)
	for end := c.now + challengeTimeout; c.now <= end; {
		c.advanceTime()
	}
	if count := c.advanceTime() + c.advanceTime(); count != 0 {
		t.Errorf("challenge count = %d after challengeTimeout, expected 0", count)
	}
}

func TestSiteBehindALaggingPeerGetsABound(t *testing.T) {
	f := newProofFixture(t)
	const now = time.Second + 2*challengeTimeout
	f.site.now = now
	claim := confirmation{position: f.head, asOf: time.Second, proof: f.signProof(time.Second)}
	f.site.prover.handleClaim(f.site.getNeighbor(mockReplica), claim, now, 0)
	if count := len(f.site.TakeDatagrams()); count != 1 {
		t.Errorf("datagram count = %d, expected one challenge", count)
	}
}
