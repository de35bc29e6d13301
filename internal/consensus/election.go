package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// electionTimeout is eight heartbeats. It leaves 600 ms of a one-second write
	// gap for four round trips: pre-vote, vote, empty entry and first block.
	electionTimeout = 400 * time.Millisecond
	// leaderLeaseDuration is how long after a leader's message a voter ignores
	// pre-votes. It is below electionTimeout by more than voters differ in when
	// they last heard a failed leader. Safety does not depend on it.
	leaderLeaseDuration = 250 * time.Millisecond
	// campaignStagger separates the campaigns of consecutive ranks by more than a
	// one-way delay, so that votes are rarely split.
	campaignStagger = 100 * time.Millisecond
	// impairedCampaignDelay lets every other voter campaign first. A voter
	// with a failing store or degraded links still campaigns, because it may have
	// the longest log.
	impairedCampaignDelay = 3 * time.Second
	// maxElectionBackoff bounds the multiples of electionTimeout that terms
	// without a leader add, for disks and links slower than that timeout.
	maxElectionBackoff = 8
	// roundTripResolution keeps jitter from reordering the ranks.
	roundTripResolution = 20 * time.Millisecond
)

type electionState struct {
	// term and leaderID mirror Raft's. leaderTerm is the last term with a leader.
	term, leaderID, leaderTerm uint64
	leaderContactAt            time.Duration
	// lastLeader is the name of the leader of leaderTerm.
	lastLeader string
	// The election timer started at timerStartedAt and is extended by jitter.
	timerStartedAt, jitter time.Duration
	// deferredTerm is the term of the last vote or pre-vote that restarted the timer.
	deferredTerm uint64
	// requestedTerm is the last term in which an operator chose this voter to lead.
	requestedTerm uint64
	// degradedUntil ends the period in which other voters should lead instead.
	degradedUntil time.Duration
	// outdatedUntil ends the period in which this voter must not campaign: see checkPeerConfiguration.
	outdatedUntil time.Duration
	// isMoveUnconfirmed is the last result of Config.IsMoveUnconfirmed.
	isMoveUnconfirmed bool
}

func (c *Core) resetElectionTimer(maxJitter time.Duration) {
	c.election.timerStartedAt, c.election.jitter = c.now, 0
	if maxJitter > 0 {
		c.election.jitter = time.Duration(c.config.Rand.Int64N(int64(maxJitter)))
	}
}

// deferToCandidate restarts the election timer when response grants a vote.
func (c *Core) deferToCandidate(response *raftpb.Message) {
	if kind := response.GetType(); (kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp) &&
		!response.GetReject() {
		// Only the first pre-vote for a term counts, or a candidate that cannot receive
		// would postpone every other campaign forever.
		if kind == raftpb.MsgVoteResp || c.election.jitter == 0 || response.GetTerm() > c.election.deferredTerm {
			c.election.deferredTerm = response.GetTerm()
			c.resetElectionTimer(campaignStagger)
		}
	}
}

func (c *Core) tickElection() {
	election := &c.election
	elapsed, timeout := c.now-election.timerStartedAt, electionTimeout+c.scheduling.margin
	isOnlyVoter := c.log.isVoter() && c.log.active.computeQuorumSize() == 1
	if isOnlyVoter && len(c.pendingWrites) == 0 && c.isStoreUsable() {
		timeout = 0
	}
	if elapsed < timeout {
		return
	}
	if election.leaderID != raft.None {
		mustSucceed(c.log.node.ForgetLeader())
		c.observeRole()
	}
	// Votes split unless campaigns are further apart than a sync and a round trip, so the jitter grows too.
	backoff := min(max(election.term-election.leaderTerm, 1)-1, maxElectionBackoff)
	timeout += time.Duration(backoff)*electionTimeout + time.Duration(1+backoff*backoff)*election.jitter
	if election.jitter > 0 { // The timer was last reset by a campaign, not by a leader.
		timeout += c.flushes.getVotingDuration()
	}
	timeout += time.Duration(c.computeRank()) * campaignStagger
	if !c.isStoreUsable() || c.store.IsImpaired || c.isDegraded() {
		timeout += impairedCampaignDelay
	}
	if elapsed >= timeout && c.canCampaign() && c.now >= election.outdatedUntil && !c.mayBeCopyOfOnlyVoter() {
		c.startCampaign()
	}
}

// mayBeCopyOfOnlyVoter reports whether this process could elect itself while its original leads at the logged
// address. In a larger cluster the other voters decide whether a moved one takes part.
func (c *Core) mayBeCopyOfOnlyVoter() bool {
	return c.election.isMoveUnconfirmed &&
		(c.log.applied.Configuration.countVoters() == 1 || c.log.findPendingConfiguration().countVoters() == 1)
}

func (c *Core) startCampaign() {
	c.skipLostTerms()
	c.resetElectionTimer(campaignStagger)
	c.activatePendingConfiguration()
	c.log.activateConfiguration(c.promoteVouchedLearners(c.log.active))
	mustSucceed(c.log.node.Campaign())
	c.observeRole()
}

func (c *Core) canCampaign() bool {
	if c.log == nil || c.isStopping || c.isDiskStalled() || c.isVouchNeedless() {
		return false
	}
	return c.log.applied.Index > 0 && c.promoteVouchedLearners(c.log.applied.Configuration).isVoter(c.log.id) ||
		c.promoteVouchedLearners(c.log.findPendingConfiguration()).isVoter(c.log.id)
}

func (c *Core) isStoreUsable() bool {
	head, applied := c.store.Head, c.log.applied.Position
	hasDiverged := head.Compare(applied) == 0 && head != applied && !c.isVouched()
	isRecent := head.Compare(c.log.compacted) >= 0 || c.canReplaceBranch() || c.canBranchBeforeLog()
	// A branch from before the Raft log applies none of that log's blocks.
	isGapHarmless := c.store.HasGap && head.Compare(c.log.compacted) < 0 && c.canBranchBeforeLog()
	isFailing := c.store.Failing && !isGapHarmless
	return !isFailing && !hasDiverged && isRecent && c.log.retainedBytes <= maxRetainedBytes
}

// computeRank returns how many voters should campaign before this one.
func (c *Core) computeRank() int {
	self, _ := c.newest.findMember(c.config.Name)
	return c.newest.countMembers(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return response != nil && response.canLead && !response.isLeader &&
			(c.compareCandidates(member, self) < 0 || c.isStoreLagAbove(maxCandidateStoreLag))
	})
}

// compareCandidates orders the better leader first: by stability, by PreferredRegion, then by
// commit latency.
func (c *Core) compareCandidates(a, b Member) int {
	if c.isUnstable(a) != c.isUnstable(b) {
		if c.isUnstable(b) {
			return -1
		}
		return 1
	}
	if c.isPreferred(a) != c.isPreferred(b) {
		if c.isPreferred(a) {
			return -1
		}
		return 1
	}
	getLatency := func(member Member) time.Duration {
		if response := c.getRecentResponse(member.Name); response != nil {
			return response.quorumRoundTrip
		}
		return c.probes.quorumRoundTrip
	}
	return cmp.Or(cmp.Compare(getLatency(a), getLatency(b)), cmp.Compare(a.Name, b.Name))
}

func (c *Core) isPreferred(member Member) bool {
	return c.config.PreferredRegion != "" && member.Region == c.config.PreferredRegion
}

func (c *Core) isElectionMessageRefused(message *raftpb.Message) bool {
	candidateLog := entryID{term: message.GetLogTerm(), index: message.GetIndex()}
	switch message.GetType() {
	case raftpb.MsgPreVote:
		lease := leaderLeaseDuration + c.scheduling.margin
		hasLeader := c.leader != nil || c.election.leaderID != raft.None && c.now-c.election.leaderContactAt < lease
		return hasLeader || c.withholdVote(candidateLog)
	case raftpb.MsgVote:
		return c.withholdVote(candidateLog)
	case raftpb.MsgPreVoteResp:
		// Winning the pre-vote would make this voter vote for itself.
		return !message.GetReject() && c.withholdVote(c.log.getLastEntry())
	case raftpb.MsgTimeoutNow:
		return !c.canCampaign()
	default:
		return false
	}
}

// observeRole reacts to a change of Raft's term, role or leader.
func (c *Core) observeRole() {
	status, election := c.log.node.BasicStatus(), &c.election
	isLeader, isNewTerm := status.RaftState == raft.StateLeader, status.GetTerm() != election.term
	if c.leader != nil && !isLeader {
		c.stopLeading("a higher term started")
		c.leader = nil
	}
	if applied := c.log.applied.Configuration; status.RaftState == raft.StateFollower &&
		(c.log.active.Index != applied.Index || !slices.Equal(c.log.active.Members, applied.Members)) {
		c.log.activateConfiguration(applied) // A follower's uncommitted entries can be replaced.
	}
	election.term, election.leaderID = status.GetTerm(), status.Lead
	if isNewTerm {
		c.resetElectionTimer(campaignStagger)
	}
	if status.Lead != raft.None && election.leaderTerm != election.term {
		election.leaderTerm = election.term
		c.stats.LeaderChanges++
		leader, _ := c.findID(status.Lead)
		c.recordLeader(leader.Name)
		c.logger.Info("leader elected", "leader", leader.Name, "term", election.term)
	}
	if c.leader == nil && isLeader {
		c.leader = newLeaderState(c.now)
		c.leader.knownAtElection = c.store.KnownHead
		if c.store.IsBeforeSwitch {
			c.probes.nextAt = c.now // See transferToOldVoter.
		}
	}
}
