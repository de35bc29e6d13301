package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup"
	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/replication/prefetch"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// maxReportedParents keeps a status short: a replica has up to 48 parents.
const maxReportedParents = 5

// cutOffSilence is how long a node hears from no peer before its status says so. A
// connected node hears several heartbeats and probes in that time.
const cutOffSilence = 1200 * time.Millisecond

// cutOffReplySilence is the same for a node that hears peers, but gets no reply. It is below
// the timeout of a status poll, so that the node does not blame those that it polls.
const cutOffReplySilence = 1800 * time.Millisecond

const unansweredCause = "packets arrive, but no peer replies; check that UDP from this node passes"

// Stats holds the counters and gauges of every part.
type Stats struct {
	Store      store.Stats
	Transport  transport.Stats
	Gossip     gossip.Stats
	Applier    applier.Stats
	Catchup    catchup.Stats
	Prefetch   prefetch.Stats
	Membership membership.Stats
	// CertificateExpiry is when peers start to refuse the loaded credentials.
	CertificateExpiry time.Time
	// The remaining fields are zero on a replica.
	ConsensusStatus    consensus.Status
	Consensus          consensus.Stats
	ConsensusTransport transport.Stats
}

// Stats returns the current counters and gauges.
func (n *Node) Stats() Stats {
	disk := n.getDiskReport()
	stats := Stats{
		Store: disk.stored, Transport: n.endpoint.Stats(), Gossip: n.gossip.Stats(),
		Applier: disk.applied, Catchup: n.catchup.Stats(), Membership: n.membership.Stats(),
		Prefetch: n.prefetch.Stats(), CertificateExpiry: n.credentials.ExpiresAt(),
	}
	if n.voter != nil {
		stats.Consensus, stats.ConsensusTransport = n.voter.consensus.Stats(), n.voter.endpoint.Stats()
		stats.ConsensusStatus = n.voter.consensus.Status()
	}
	return stats
}

// Status returns the node's report on itself. The service adds its readiness.
func (n *Node) Status() apitypes.Status {
	status, stats := n.describeLocalState(), n.Stats()
	staleness := status.StalenessMs
	status.Name, status.Region, status.Leader = n.self.Name, n.self.Region, n.peerRegistry.GetLeader().Name
	status.KnownCommitIndex = max(status.AppliedIndex, n.gossip.GetAvailableHead().Index)
	status.SnapshotsInstalled, status.ChildCount = stats.Catchup.Receiver.SnapshotsInstalled, stats.Gossip.ChildCount
	status.Catchup, status.Counters = n.describeCatchup(), n.sumCounters(&stats)
	status.CredentialsFingerprint = n.credentials.Fingerprint()
	status.Alarms = slices.Concat(n.clones.ListAlarms(), n.listBranchAlarms(), status.Alarms)
	if n.lagReports.IsBelowGuaranteedRate() {
		status.Alarms = append(status.Alarms, apitypes.AlarmBelowGuaranteedRate)
	}
	for _, parent := range stats.Gossip.Parents[:min(len(stats.Gossip.Parents), maxReportedParents)] {
		status.Parents = append(status.Parents, apitypes.Parent{
			Name: parent.Name, Region: parent.Region, Loss: stats.Gossip.Loss,
			RoundTripMs: float64(parent.RoundTrip) / float64(time.Millisecond),
		})
	}
	if n.voter == nil {
		status.Link = n.link.observeLink(time.Now(), &stats.Gossip, status.Catchup, n.gossip.IsCurrent())
	}
	// Silence alone is not enough: a sole voter whose sites are down receives nothing, but is current.
	silence, cause := n.connectivity.MeasureSilence(n.buildObservation())
	if silence < cutOffSilence && stats.Gossip.ReplySilence >= cutOffReplySilence {
		silence, cause = stats.Gossip.ReplySilence, unansweredCause
	}
	if silence >= cutOffSilence && (staleness == nil || *staleness >= cutOffSilence.Milliseconds()) {
		status.CutOffMs, status.CutOffCause = silence.Milliseconds(), cause
	}
	if n.voter != nil {
		raft := n.voter.consensus.Status()
		for _, member := range raft.Members {
			if !member.Learner || member.RetiredID != 0 {
				status.VoterCount++
			}
		}
		fault := describeVotingFault(&raft, staleness)
		if err := n.checkMoveConfirmation(); err != nil && !raft.IsLeader {
			fault = err.Error()
		}
		status.IsVoting, status.Admission = fault == "", n.voter.describeAdmission()
		if n.voter.sequencer.IsStalled() {
			status.Alarms = append(status.Alarms, apitypes.AlarmSequencerStalled)
		}
		if raft.IsLeader && n.voter.sequencer.LacksSpace() {
			status.Alarms = append(status.Alarms, apitypes.AlarmVoterDisksFull)
		}
		status.IsLeader, status.Leader, status.Term = raft.IsLeader, raft.Leader.Name, raft.Term
		if fault != "" {
			status.Alarms = append(status.Alarms, "not voting: "+fault)
		}
		if raft.DiskStall > votingFaultDelay {
			status.Disk.Error = cmp.Or(status.Disk.Error, stalledRaftLog)
		}
	}
	return status
}

// votingFaultDelay exceeds an election and a slow sync.
const votingFaultDelay = 3 * time.Second

const stalledRaftLog = "writes to the Raft log or the witness file fail or hang"

// describeVotingFault returns why a voter acknowledges no writes, or "". Such a voter can be
// current, because gossip brings it the log.
func describeVotingFault(raft *consensus.Status, stalenessMs *int64) string {
	switch {
	case raft.Recovering:
		return raft.Reason
	case raft.DiskStall > votingFaultDelay:
		return stalledRaftLog
	case stalenessMs != nil && raft.LeaderSilence > time.Duration(*stalenessMs)*time.Millisecond+votingFaultDelay:
		return "the cluster has a leader, but its messages do not reach this voter's consensus port"
	default:
		return ""
	}
}

func (n *Node) describeCatchup() *apitypes.Catchup {
	progress := n.catchup.Progress()
	if progress.Phase == catchup.PhaseIdle {
		return nil
	}
	return &apitypes.Catchup{
		Phase: string(progress.Phase), DoneBytes: int64(progress.ReceivedBytes), TotalBytes: int64(progress.TotalBytes),
		BytesPerSecond: int64(progress.BytesPerSecond), SecondsLeft: progress.TimeLeft.Seconds(),
	}
}

func (n *Node) sumCounters(stats *Stats) apitypes.Counters {
	peers, voters := stats.Transport, stats.ConsensusTransport
	return apitypes.Counters{
		BytesSent: peers.BytesSent + voters.BytesSent, BytesReceived: peers.BytesReceived + voters.BytesReceived,
		PacketsSent: peers.PacketsSent +
			voters.PacketsSent, PacketsReceived: peers.PacketsReceived + voters.PacketsReceived,
		LogBytesApplied: stats.Applier.AppliedBytes, CatchupBytesServed: stats.Catchup.Source.ServedBytes,
		SnapshotsServed:    stats.Catchup.Source.SnapshotsServed,
		CheckpointsWritten: stats.Store.CheckpointsWritten, Suspicions: stats.Membership.Suspicions,
		MembersDeclaredDead: stats.Membership.Deaths, MembersDead: uint64(stats.Membership.DeadMembers),
	}
}
