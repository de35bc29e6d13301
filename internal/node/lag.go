package node

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/lag"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// openLagReports starts to receive the fleet's lag. On a voter, admission then follows it.
func (n *Node) openLagReports() error {
	config := lag.Config{
		Self: n.self, Endpoint: n.endpoint, GetProgress: n.getProgress, GetRoute: n.getLagRoute,
		Logger: n.config.Logger,
	}
	if n.voter != nil {
		config.ConsensusEndpoint, config.ListVoterAddresses = n.voter.endpoint, n.listVoterAddresses
	}
	n.lagReports = lag.NewRunner(config)
	if n.voter != nil {
		n.voter.sequencer.FollowFleet(n.lagReports.ListReports)
	}
	return nil
}

// openReportingApplier precedes openLagReports, but no block is applied until the node runs.
func (n *Node) openReportingApplier() error {
	return n.openApplier(applier.Config{
		OnApply: func(applied *block.Block) {
			n.prefetch.AddBlock(applied)
			n.lagReports.AddBlock(applied)
		},
		AwaitAttachments: func(detached *block.Block, isNext bool) (*block.Block, bool) {
			return n.prefetch.AwaitAttachments(detached, isNext)
		},
	})
}

func (n *Node) getLagRoute() lag.Route {
	return lag.Route{IsLeader: n.voter != nil && n.voter.sequencer.IsLeading(), NextHop: n.gossip.GetNextHopToLeader()}
}

func (n *Node) getProgress() (lag.Progress, time.Time) {
	// In this order, a block that is applied meanwhile makes the sample too good, never too bad.
	appliedAt := n.applier.GetLastApplyTime()
	view := n.store.Acquire()
	defer view.Release()
	progress := lag.Progress{
		BlockTime: view.Elapsed(), KnownHead: n.gossip.KnownHead(), IsCatchingUp: n.describeCatchup() != nil,
		IsBacklogged: n.store.NeedsSlowerLog(), SpareCores: n.capacity.GetSpare().Sustained,
		CheckpointCPUTime: n.store.GetCheckpointCPUTime(),
		ShardCount:        n.gossip.GetCounters().ShardsAdded, AppliedBytes: n.applier.Stats().AppliedBytes,
		GuaranteedBytesPerSecond: store.ReadGuaranteedRate(n.store).GetLogBytesPerSecond(),
	}
	progress.Staleness, progress.IsStalenessKnown = n.Staleness()
	return progress, appliedAt
}

// publishLagPeers passes on the voters and the replicas of the node's region, among which it finds its recipients.
// It leaves out the replicas that are not known to be alive, since they relay no reports.
func (n *Node) publishLagPeers(peers []peer.Info) {
	var live []peer.Info
	for _, info := range peers {
		if info.Role == peer.Replica && info.Region != n.self.Region {
			continue
		}
		if member, _ := n.membership.FindMember(info.Name); member.Alive || info.Role != peer.Replica {
			live = append(live, info)
		}
	}
	n.lagReports.SetPeers(live, n.peerRegistry.ListSitesInMaintenance())
}

// describeAdmission returns nil unless v leads a cluster with sites.
func (v *voter) describeAdmission() *apitypes.Admission {
	state, isActive := v.sequencer.GetAdmission()
	if !isActive {
		return nil
	}
	return &apitypes.Admission{
		WriteLimit: state.WriteLimit, StagingLimit: state.StagingLimit, SlowestSite: state.SlowestReplica,
		QueueDelayMs: state.QueueDelay.Milliseconds(), IsLimiting: state.IsLimiting(),
		StagedBytes: int64(state.StagedSize), StagingBytes: int64(state.StagingSize),
	}
}
