package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// convergenceTimeout is far above any sequence of timeouts, so only a stall exceeds it.
	convergenceTimeout = 60 * time.Second
	// maxExpiryDelay covers two heartbeats.
	maxExpiryDelay = 600 * time.Millisecond
	// maxDescribedNodeCount keeps the message about a large fleet readable.
	maxDescribedNodeCount = 16
)

// awaitConvergence requires a healed cluster to accept a write, to bring every
// node up to date under load, and then to delete the keys that have expired.
func (s *simulation) awaitConvergence() {
	s.logger.Info("every fault has ended")
	s.correctWallClocks()
	healed, healedSequence := s.history, s.history.getHead().Sequence
	isBehind := func(n *node) bool { return !n.hasConverged(healedSequence) }
	if !s.RunUntil(convergenceTimeout, func() bool {
		if healed != s.history { // A vouch may take effect only now.
			healed, healedSequence = s.history, s.history.getHead().Sequence
		}
		leader := s.findLeader()
		return leader != nil && s.clients.lastAcknowledged > healedSequence &&
			!slices.ContainsFunc(s.nodes, isBehind) &&
			!slices.ContainsFunc(leader.core.Status().Members, s.isRecovering)
	}) {
		s.failCheck(checkConvergence, "%v after the last fault at block %d, the history is at block %d and the last "+
			"acknowledged write in block %d%s",
			convergenceTimeout, healedSequence, s.history.getHead().Sequence, s.clients.lastAcknowledged,
			s.describeNodes(isBehind))
	}
	s.clients.isStopped = true
	s.checkWallTime()
	if !s.RunUntil(convergenceTimeout, func() bool { return s.findExpiredKey() == nil }) {
		s.failCheck(checkExpiry, "%s has expired, but is not deleted", s.findExpiredKey())
	}
}

// findLeader returns the leader of the newest term if it still leads, or nil.
func (s *simulation) findLeader() *voterDriver {
	leader := s.history.leaders[s.history.newestTerm]
	if leader != nil && leader.running != nil && leader.running.voter.core.Status().IsLeader {
		return leader.running.voter
	}
	return nil
}

func (s *simulation) isRecovering(member consensus.Member) bool {
	n := s.nodesByName[member.Name]
	return member.Learner || n.running == nil || n.raftDisk.Witness.ID != member.ID ||
		n.running.voter.core.Status().Recovering
}

func (n *node) hasConverged(healedSequence uint64) bool {
	if n.running == nil || !n.running.readiness.isReady || n.store.isDamaged || n.store.history != n.history ||
		n.store.head <= healedSequence {
		return false
	}
	staleness, isKnown := n.running.gossip.Staleness(n.running.readClock())
	return isKnown && staleness < maxReadyLag
}

func (s *simulation) findExpiredKey() []byte {
	state := s.history.getLastCommit().state
	for item := range state.Scan(kv.User, kv.Range{}) {
		if state.GetTime().MeasureLifetime(item.GetDeadline()) < -maxExpiryDelay {
			return item.Key
		}
	}
	return nil
}

// describeNodes has a line for each voter, and for the replicas that match.
func (s *simulation) describeNodes(matches func(*node) bool) string {
	lines := []string{""}
	for _, n := range s.nodes {
		p := n.running
		if p == nil || len(lines) > maxDescribedNodeCount ||
			len(s.nodes) > maxDescribedNodeCount && p.voter == nil && !matches(n) {
			continue
		}
		staleness, _ := p.gossip.Staleness(p.readClock())
		line := fmt.Sprintf("  %s: ready %t, staleness %v, gossip head %d, catch-up %q, certified %d, store %+v",
			n.info.Name,
			p.readiness.isReady, staleness.Round(time.Millisecond), p.gossip.KnownHead().Sequence,
			p.catchup.core.Progress().Phase, n.findCertifiedCheckpoint(), n.store)
		if p.voter != nil {
			status := p.voter.core.Status()
			line += fmt.Sprintf(", Raft snapshot %d, term %d, leader %q %s", n.raftDisk.Log.Snapshot.Position.Sequence,
				status.Term, status.Leader.Name, status.Reason)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}
