package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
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

// prepareBranch writes the first state of the history that follows a vouch, on a majority of the voters. It first
// lets the store fetch what reachable nodes hold, since every later write is lost, revocations included.
func (n *Node) prepareBranch(
	ctx context.Context, request *consensus.BranchRequest,
) (branch consensus.Branch, err error) {
	setPreparing := func(isPreparing bool) {
		n.isPreparingBranch.Store(isPreparing)
		syncutil.Notify(n.membersChanged)
	}
	n.catchup.Receiver.RestartSearch() // A peer may have started since an earlier poll.
	setPreparing(true)
	defer setPreparing(false)
	defer n.ownFollowerIndex.Store(0)
	defer n.applier.SetForkedHead(nil)
	searchState := func() branchProgress {
		n.ownFollowerIndex.Store(n.noteSearch())
		progress := n.getBranchProgress()
		// No leader can decide a contradiction now. The log with the later writes wins, as it would by snapshot.
		if found := n.findContradiction(); found != nil && progress.newerPeer != "" {
			n.applier.SetForkedHead(&found.head)
		} else {
			n.applier.SetForkedHead(nil)
		}
		return progress
	}
	if err := waitForSurvivingWrites(ctx, searchState, n.config.Logger); err != nil {
		return branch, err
	}
	head := n.store.Head()
	if branch.Members, err = n.listMembersAfter(request.LogHead); err != nil {
		return branch, err
	}
	branch.First, err = n.store.PrepareBranch(ctx, store.BranchOptions{
		Pending: request.Pending, Term: request.Term, Now: time.Now(), Signer: n.credentials,
		IsIndexRecorded: sequencer.IsIndexRecorded,
		ReviseOverlay: func(record kv.Item, restore system.Restore, index uint64, now kv.Instant) (kv.Item, error) {
			return rollout.AbortAtRestore(record, audit.ClusterAuthor, restore, index, now)
		},
		ProveAge: func(sequence uint64, elapsed int64) time.Duration {
			return n.voter.proveBlockAge(sequence, elapsed, request.Pending)
		},
	})
	if err == nil {
		err = n.voter.replicateBranch(ctx, request)
	}
	// A node with later writes may have started meanwhile. A term has only one branch, so the next one takes them.
	progress := n.getBranchProgress()
	if err == nil && max(progress.head.Index, progress.newerHead.Index) > head.Index {
		err = fmt.Errorf("writes after index %d became reachable while it was prepared", head.Index)
	}
	return branch, err
}

// branchProgress describes the catch-up that precedes a branch.
type branchProgress struct {
	head, knownHead block.Position
	// isWorking is set during a transfer or an installation, and while the disk is full.
	isWorking bool
	// hasUnpolledPeers is set until catch-up has asked every peer for its state, and while a follower sends blocks.
	hasUnpolledPeers bool
	// newerPeer names a reachable node whose state, at newerHead, is beyond head. It is empty if there is none.
	newerPeer string
	newerHead block.Position
	// A follower of followerUpstream holds followerIndex, which is beyond head. That index is 0 if none does.
	followerUpstream string
	followerIndex    uint64
}

func (n *Node) getBranchProgress() branchProgress {
	progress := branchProgress{
		head: n.store.Head(), knownHead: n.gossip.KnownHead(),
		// A full disk says nothing about the holders, and has an alarm of its own.
		isWorking: n.catchup.Progress().IsWorking() || store.IsDiskFull(n.applier.Stats().Failure),
	}
	progress.hasUnpolledPeers = n.catchup.Receiver.HasUnpolledPeers()
	progress.newerPeer, progress.newerHead = n.catchup.Receiver.FindNewerPeer()
	progress.followerUpstream, progress.followerIndex = n.catchup.Receiver.FindNewerFollower()
	if index := n.ownFollowerIndex.Load(); index > progress.followerIndex {
		progress.hasUnpolledPeers, progress.followerUpstream, progress.followerIndex = true, "this voter", index
	}
	return progress
}

func (p branchProgress) describeFollowerWait() string {
	return fmt.Sprintf("the vouch waits for a follower of %s that holds index %d. If that node's index does not rise, "+
		"the follower's log no longer reaches back to it. Restore a backup of that follower, or stop it to continue "+
		"without its writes", p.followerUpstream, p.followerIndex)
}

func (p branchProgress) describeWait() string {
	return fmt.Sprintf("the vouch waits for the state of %s at index %d. If it does not arrive, check this voter's "+
		"disk space. Otherwise free that node's CPU, repair its disk or restore its backup, or stop it "+
		"to continue without its writes", p.newerPeer, p.newerHead.Index)
}

// waitForSurvivingWrites returns once every peer has been polled, and the store has the newest position that a peer or
// gossip has reported, or no peer has been ahead of it for branchStallTimeout. So only stopping a node that is ahead
// gives up its writes.
func waitForSurvivingWrites(ctx context.Context, getProgress func() branchProgress, logger *slog.Logger) error {
	var head, knownHead block.Position
	startTime := time.Now()
	progressTime, warningTime := startTime, startTime
	for syncutil.Sleep(ctx, readinessInterval) {
		progress := getProgress()
		if progress.head != head || progress.isWorking || progress.newerPeer != "" {
			head, progressTime = progress.head, time.Now()
		}
		knownHead = slices.MaxFunc([]block.Position{knownHead, progress.knownHead, progress.newerHead},
			block.Position.Compare)
		switch {
		case progress.newerPeer != "" && time.Since(warningTime) >= branchStallTimeout:
			warningTime = time.Now()
			logger.Warn(progress.describeWait(), "index", head.Index)
		case progress.followerIndex != 0 && time.Since(warningTime) >= branchStallTimeout:
			warningTime = time.Now()
			logger.Warn(progress.describeFollowerWait(), "index", head.Index)
		case progress.hasUnpolledPeers && time.Since(warningTime) >= branchStallTimeout:
			warningTime = time.Now()
			logger.Warn("the vouch waits for polls of peers", "index", head.Index)
		case progress.hasUnpolledPeers:
		case knownHead.Compare(head) <= 0 && time.Since(startTime) >= branchDiscoveryDuration:
			return nil
		case time.Since(progressTime) >= branchStallTimeout:
			logger.Error("no node supplies the newest known writes, so the new history loses them",
				"index", head.Index, "known_index", knownHead.Index)
			return nil
		}
	}
	return ctx.Err()
}

// listBranchAlarms names the nodes for which a vouch waits.
func (n *Node) listBranchAlarms() []string {
	if !n.needsSurvivingState() {
		return nil
	}
	if progress := n.getBranchProgress(); progress.newerPeer != "" {
		return []string{progress.describeWait()}
	} else if progress.followerIndex != 0 {
		return []string{progress.describeFollowerWait()}
	}
	return n.voter.branchReplication.Load().listAlarms()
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
