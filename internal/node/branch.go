package node

import (
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// branchDiscoveryDuration lets gossip open its sessions and fetch the newest block of its peers.
	branchDiscoveryDuration = 2 * time.Second
	// branchStallTimeout ends the wait for blocks whose holders have gone. It exceeds the
	// time in which catch-up replaces a silent source.
	branchStallTimeout = 30 * time.Second
)

// prepareBranch writes the first state of the history that follows a vouch. It first lets the
// store fetch what reachable nodes hold, since every later write is lost, revocations included.
func (n *Node) prepareBranch(
	ctx context.Context, request *consensus.BranchRequest,
) (branch consensus.Branch, err error) {
	setPreparing := func(isPreparing bool) {
		n.isPreparingBranch.Store(isPreparing)
		syncutil.Notify(n.membersChanged)
	}
	setPreparing(true)
	defer setPreparing(false)
	var head block.Position
	var blockedPollTime time.Duration
	var warningTime time.Time
	for startTime, progressTime := time.Now(), time.Now(); ; {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return branch, ctx.Err()
		}
		// A full disk says nothing about the holders, and has an alarm of its own.
		isWorking := n.catchup.Progress().IsWorking() || store.IsDiskFull(n.applier.Stats().Failure)
		if current := n.store.Head(); current != head || isWorking {
			head, progressTime = current, time.Now()
		}
		// A holder that still answers polls has not gone.
		blocked := n.catchup.Receiver.GetBlockedSource()
		if blocked.Index > head.Index && blocked.PolledAt > blockedPollTime {
			blockedPollTime, progressTime = blocked.PolledAt, time.Now()
			if !isWorking && time.Since(warningTime) >= branchStallTimeout {
				warningTime = time.Now()
				n.config.Logger.Error("the vouch waits for a site that cannot supply its newer state: upgrade it "+
					"or free CPU on its host to keep its writes, or stop it to continue without them",
					"site", blocked.Name, "site_index", blocked.Index, "index", head.Index)
			}
		}
		known := n.gossip.KnownHead()
		if known.Compare(head) <= 0 && time.Since(startTime) >= branchDiscoveryDuration {
			break
		}
		if time.Since(progressTime) >= branchStallTimeout {
			n.config.Logger.Error("no node supplies the newest known writes, so the new history loses them",
				"index", head.Index, "known_index", known.Index)
			break
		}
	}
	if branch.Members, err = n.listMembersAfter(request.LogHead); err != nil {
		return branch, err
	}
	branch.First, err = n.store.PrepareBranch(ctx, store.BranchOptions{
		Pending: request.Pending, Term: request.Term, Now: time.Now(), Signer: n.credentials,
		IsIndexRecorded: sequencer.IsIndexRecorded,
	})
	return branch, err
}

// needsSurvivingState reports whether a vouch depends on this node's catch-up, although the newest blocks may be lost.
// That includes a voter without a state of the current history, which cannot recreate a Raft log.
func (n *Node) needsSurvivingState() bool {
	lacksState := n.store.Head() == block.Origin || n.isHistorySuperseded()
	return n.isPreparingBranch.Load() || lacksState && n.voter != nil && n.voter.consensus.Status().IsVouched
}

// listMembersAfter returns the voters that the store records, if it is beyond position.
func (n *Node) listMembersAfter(position block.Position) (members []consensus.Member, err error) {
	view := n.store.Acquire()
	defer view.Release()
	if view.Position().Compare(position) <= 0 {
		return nil, nil
	}
	err = view.Guard(func() error {
		voterSet, _, err := system.VoterSets.Get(view, "")
		members = convertToMembers(voterSet.Voters)
		for i, member := range members {
			members[i].Learner = slices.Contains(voterSet.AddedLearners, member.Name)
		}
		return err
	})
	return members, err
}

// listRecordedMembers is consensus.Config.ListRecordedMembers.
func (n *Node) listRecordedMembers() ([]consensus.Member, error) {
	return n.listMembersAfter(block.Origin)
}
