package consensus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// probeInterval also keeps the transport sessions between followers open, so
	// that an election waits for no handshake.
	probeInterval = 200 * time.Millisecond
	// probeTimeout is five probes. A peer that answers none is unreachable.
	probeTimeout = time.Second
)

type probeState struct {
	nonce           uint64
	nextAt          time.Duration
	quorumRoundTrip time.Duration
	quorumQualities probeWindow
	// peers holds members other than this voter, by name.
	peers map[string]*peerState
}

type peerState struct {
	// response is the last answer to a probe of this process, or nil.
	response       *probe
	receivedAt     time.Duration
	roundTrip      time.Duration
	responseCounts probeWindow
	// acknowledged and respondedAt describe the Raft responses from id.
	id           uint64
	acknowledged Acknowledgement
	respondedAt  time.Duration
	// joinID was first requested at joinRequestedAt.
	joinID          uint64
	joinRequestedAt time.Duration
	lostLeaderships backoff
}

func (c *Core) ensurePeer(name string) *peerState {
	if c.probes.peers[name] == nil {
		c.probes.peers[name] = &peerState{}
	}
	return c.probes.peers[name]
}

// ensurePeerID also forgets what the peer acknowledged under another ID.
func (c *Core) ensurePeerID(name string, id uint64) *peerState {
	peer := c.ensurePeer(name)
	if peer.id != id {
		peer.id, peer.acknowledged, peer.respondedAt = id, Acknowledgement{}, 0
	}
	return peer
}

// getRecentResponse returns nil if the peer called name is unreachable.
func (c *Core) getRecentResponse(name string) *probe {
	if peer := c.probes.peers[name]; peer != nil && c.now-peer.receivedAt < probeTimeout+c.scheduling.margin {
		return peer.response
	}
	return nil
}

func (c *Core) isReachable(member Member) bool {
	return member.Name == c.config.Name || c.getRecentResponse(member.Name) != nil
}

// countResponses counts the reachable peers whose response matches.
func (c *Core) countResponses(matches func(*probe) bool) int {
	return c.newest.countMembers(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return response != nil && matches(response)
	})
}

func (c *Core) recordContact(name string, message *raftpb.Message) {
	if !raft.IsResponseMsg(message.GetType()) {
		return
	}
	peer := c.ensurePeerID(name, message.GetFrom())
	peer.respondedAt = c.now
	peer.acknowledged.addResponse(message)
}

func (c *Core) sendProbes() {
	if c.now < c.probes.nextAt {
		return
	}
	c.probes.nextAt, c.probes.quorumRoundTrip = c.now+probeInterval, c.computeQuorumRoundTrip()
	maps.DeleteFunc(c.probes.peers, func(name string, _ *peerState) bool {
		_, isMember := c.newest.findMember(name)
		return !isMember
	})
	for _, member := range c.newest.Members {
		if member.Name != c.config.Name {
			c.ensurePeer(member.Name).responseCounts.recordProbe()
			c.sendProbe(member.Name, probe{nonce: c.probes.nonce, sentAt: c.now})
		}
	}
	c.probes.quorumQualities.recordProbe()
	c.probes.quorumQualities[0] = c.computeQuorumQuality()
	if c.isDegraded() && c.hasDegradedLinks() {
		c.markDegraded()
	}
}

// computeQuorumRoundTrip returns the time to hear from a majority that excludes
// the current leader.
func (c *Core) computeQuorumRoundTrip() time.Duration {
	roundTrips := []time.Duration{0}
	for _, member := range c.newest.Members {
		if response := c.getRecentResponse(member.Name); response != nil && !response.isLeader && !member.Learner {
			roundTrips = append(roundTrips, c.probes.peers[member.Name].roundTrip)
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[min(c.newest.computeQuorumSize(), len(roundTrips))-1].Round(roundTripResolution)
}

// sendProbe completes message with this voter's state and sends it.
func (c *Core) sendProbe(to string, message probe) {
	message.configuration, message.quorumRoundTrip = c.newest, c.probes.quorumRoundTrip
	message.isFormed, message.isLeader, message.joinID = c.isFormed(), c.leader != nil, c.recovery.joinID
	message.isUnstable = c.isUnstable(Member{Name: c.config.Name})
	switch {
	case c.recovery.phase == phaseFounding:
		message.isFounding, message.genesis = c.isStoreAtGenesis(), c.store.Durable
	case c.log != nil && !message.isFormed:
		message.isFounding, message.genesis = true, c.log.applied.Position
	case c.isVouched():
		message.genesis = c.store.Head
	}
	if c.canCampaign() {
		message.lastEntry = c.log.getLastEntry()
		message.canLead = c.recovery.phase == phaseActive && c.isStoreUsable() && !c.isDegraded() &&
			!c.store.IsImpaired && !c.isStoreLagAbove(maxCandidateStoreLag) &&
			(c.newest.hasQuorum(c.isReachable) || c.log.findPendingConfiguration().hasQuorum(c.isReachable))
		message.quorumQuality = c.probes.quorumQualities[0]
	}
	if peer := c.probes.peers[to]; peer != nil {
		message.acknowledgedID, message.acknowledged = peer.id, peer.acknowledged
	}
	c.effects.Messages = append(c.effects.Messages, Message{To: to, Payload: encodeProbe(&message), Datagram: true})
}

// receiveProbe also answers voters that are not members: that is how a removed
// voter learns of its removal, and a new one of the current members.
func (c *Core) receiveProbe(from string, reader *wire.Reader) error {
	message, err := decodeProbe(reader)
	if err != nil {
		return fmt.Errorf("decode probe: %w", err)
	}
	previousHistory := c.newest.History
	c.adoptConfiguration(message.configuration)
	if c.newest.History > previousHistory {
		c.forgetHistory()
	}
	if message.configuration.History >= c.newest.History {
		c.recovery.isFormed = c.recovery.isFormed || message.isFormed
		c.checkPeerAcknowledgement(from, message)
		c.checkPeerConfiguration(from, message)
	} else {
		// A log of another history is not comparable with this one.
		message.lastEntry, message.isLeader, message.canLead = entryID{}, false, false
	}
	if _, isMember := c.newest.findMember(from); isMember && message.isResponse && message.nonce == c.probes.nonce {
		peer := c.ensurePeer(from)
		peer.recordResponse(c.now, message)
		peer.responseCounts.recordResponse(c.now, message.sentAt, c.probes.nextAt-probeInterval)
	}
	c.advanceRecovery()
	if message.joinID != 0 && !c.isOldVoter(from) {
		c.admitLearner(from, message)
	}
	if !message.isResponse {
		c.sendProbe(from, probe{isResponse: true, nonce: message.nonce, sentAt: message.sentAt})
	}
	return nil
}

func (p *peerState) recordResponse(now time.Duration, response *probe) {
	// The estimate follows a decrease at once, because noise only adds delay.
	const smoothingDivisor = 8
	sample := now - response.sentAt
	if p.response != nil {
		if response.sentAt <= p.response.sentAt {
			return
		}
		sample = min(sample, p.roundTrip+(sample-p.roundTrip)/smoothingDivisor)
	}
	p.response, p.receivedAt, p.roundTrip = response, now, sample
}
