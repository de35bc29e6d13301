package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// A disaster loses a majority of the voters, and an operator then vouches or restores.

const (
	// One seed in disasterSeedInterval has disasters, after its other faults.
	disasterSeedInterval = 4
	maxDisasterCount     = 3
	// disasterFaultDuration is how long other faults accompany each recovery.
	disasterFaultDuration = 8 * time.Second
	// No history commits indexesPerHistory transactions.
	indexesPerHistory = 1_000_000
	// These are the durations of package node.
	branchDiscoveryDuration = 2 * time.Second
	branchStallTimeout      = 30 * time.Second
)

// runDisasters starts from a cluster that has converged.
func (s *simulation) runDisasters() {
	for range 1 + s.random.IntN(maxDisasterCount) {
		members := s.waitForSettledMembers()
		s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		s.startClients()
		drawElement(s, s.loseMajorityAndVouch, s.loseMajorityAndVouch, s.restoreBackup)(members)
		s.injectFaults(disasterFaultDuration, allFaults[:recoverableFaultCount])
		s.awaitConvergence()
		s.isVouchPending = false
	}
}

// waitForSettledMembers returns the members once each one's log lists all of them as voters. Before
// that, the only survivor could be a learner in its own log, and only a restore would help.
func (s *simulation) waitForSettledMembers() (members []*node) {
	var commitIndex uint64
	if !s.RunUntil(convergenceTimeout, func() bool {
		leader := s.findLeader()
		if leader == nil || leader.core.HasPendingChange() ||
			slices.ContainsFunc(leader.core.Status().Members, s.isRecovering) {
			commitIndex = 0
			return false
		}
		commitIndex, members = cmp.Or(commitIndex, leader.core.Stats().CommitIndex), nil
		for _, member := range leader.core.Status().Members {
			members = append(members, s.nodesByName[member.Name])
		}
		return !slices.ContainsFunc(members, func(n *node) bool {
			return n.running.voter.core.Stats().CommitIndex < commitIndex
		})
	}) {
		s.failCheck(checkConvergence, "the members do not settle%s", s.describeNodes(func(*node) bool { return false }))
	}
	return members
}

// separateNodes makes nodes and some replicas miss the last blocks before a disaster, and cuts
// other replicas off during the recovery. The rest are ahead of nodes, and reachable.
func (s *simulation) separateNodes(nodes []*node) {
	lag := s.drawDuration(maxFaultDuration) >> s.random.IntN(4)
	isBehind, isCutOff, isEveryReplicaCutOff := map[int]bool{}, map[int]bool{}, s.drawChance(2)
	for _, n := range s.nodes {
		isReplica := n.info.Role == peer.Replica
		isBehind[n.host.Index] = slices.Contains(nodes, n) || isReplica && s.drawChance(3)
		isCutOff[n.host.Index] = isReplica && (isEveryReplicaCutOff || s.drawChance(3))
	}
	s.addPartition(lag, func(from, to *simnet.Host) bool { return isBehind[from.Index] != isBehind[to.Index] })
	s.RunFor(lag)
	s.addPartition(disasterFaultDuration-s.drawDuration(disasterFaultDuration/2), func(from, to *simnet.Host) bool {
		return isCutOff[from.Index] != isCutOff[to.Index]
	})
}

// loseMajorityAndVouch empties the disks of a majority. One of those voters may instead return with its disk.
func (s *simulation) loseMajorityAndVouch(members []*node) {
	lost, survivors := members[:len(members)/2+1], members[len(members)/2+1:]
	s.separateNodes(survivors)
	s.logger.Info("disaster", "kind", "vouch", "head", s.history.getHead().Sequence)
	s.isVouchPending = true
	vouchedCount := len(lost) - len(survivors)
	for i, n := range lost {
		if i >= vouchedCount && s.drawChance(3) {
			n.crashFor(s.drawDuration(disasterFaultDuration))
			continue
		}
		n.crashFor(s.drawDuration(time.Second))
		n.emptyDisk()
		n.hasLostData = true
		if s.drawChance(2) { // The whole host is lost.
			n.raftDisk.Witness = consensus.Witness{}
		}
		if i < vouchedCount || s.drawChance(3) {
			n.raftDisk.Witness.Permission, n.intactWitness = consensus.PermissionVouched, consensus.Witness{}
		}
	}
}

// prepareBranch is the model of node.prepareBranch.
func (v *voterDriver) prepareBranch(request *consensus.BranchRequest) {
	startedAt, progressAt, lastHead := v.Now(), v.Now(), v.getState().Position()
	v.branchTerm = request.Term
	v.catchup.core.RestartSearch()
	var knownHead block.Position
	var pollStore func()
	pollStore = func() {
		newerPeer, newerHead := v.catchup.core.FindNewerPeer()
		knownHead = slices.MaxFunc([]block.Position{knownHead, v.gossip.KnownHead(), newerHead}, block.Position.Compare)
		head := v.getState().Position()
		if head != lastHead || v.catchup.core.Progress().IsWorking() || newerPeer != "" {
			lastHead, progressAt = head, v.Now()
		}
		isCaughtUp := knownHead.Compare(lastHead) <= 0 && v.Now()-startedAt >= branchDiscoveryDuration
		switch {
		case !v.core.IsBranchNeeded(request.Term):
		case !isCaughtUp && v.Now()-progressAt < branchStallTimeout, v.catchup.core.HasUnpolledPeers(), v.isStoreFull():
			v.scheduleAfter(storePollInterval, pollStore)
		default:
			branch := v.buildHistory(v.store.history, v.store.head, request)
			v.preparedBranch = branch
			v.scheduleAfter(v.drawDuration(time.Second), func() {
				first := branch.getLastCommit().block
				v.core.ProposeBranch(v.readClock(), request.Term, consensus.Branch{First: first}, nil)
				v.dispatchEffects()
			})
		}
	}
	pollStore()
}

// buildHistory returns a history that starts from the state of parent at sequence: the branch
// of request with its first block or, without a request, a restore.
func (s *simulation) buildHistory(parent *history, sequence uint64, request *consensus.BranchRequest) *history {
	h := newHistory()
	h.number = uint64(s.Now() / time.Microsecond)
	state := parent.commits[sequence].state
	restore := system.Restore{
		BackupIndex: state.Position().Index, FirstIndex: h.number * indexesPerHistory, IsVouch: request != nil,
	}
	applyBlock := func(next *block.Block) (transactions []blocktest.AppliedTransaction) {
		var err error
		if state, transactions, err = state.ApplyBlock(next); err != nil {
			s.failCheck(checkOneHistory, "block %d cannot start a history: %v", next.Sequence, err)
		}
		return transactions
	}
	if request != nil {
		for w, logged := range parent.loggedWrites {
			if logged.sequence <= sequence {
				h.loggedWrites[w] = logged
			}
		}
		blocks, err := store.BranchOptions{
			Pending: request.Pending, IsIndexRecorded: sequencer.IsIndexRecorded, Signer: blocktest.Key{},
		}.ReindexPending(state.Position(), restore.FirstIndex)
		if err != nil {
			s.failCheck(checkOneHistory, "the pending blocks cannot start a history: %v", err)
		}
		for _, pending := range blocks {
			state = state.StartHistory(pending.Previous()) // Its index may jump.
			for _, transaction := range applyBlock(pending) {
				if transaction.Modifies && transaction.Index < restore.FirstIndex {
					s.keptLostIndexes[transaction.Index] = true
				}
				if w := s.clients.writes[transaction.Message]; w != nil {
					h.loggedWrites[w] = loggedWrite{pending.Sequence, transaction.RequestRecord()}
				}
			}
		}
	}
	stamp := block.NewStamp(state.Time(), state.Elapsed())
	// Its term of 0 ends the open stagings.
	applyBlock(block.SealWithStamp(state.Position(), 0, stamp, &block.Body{Transactions: []block.Transaction{
		{Ops: []kv.Op{system.VoterSets.Put("", system.VoterSet{}), system.PutRestore(h.number, restore)}},
	}}, blocktest.Key{}))
	genesis := state.Position()
	genesis.History, genesis.Index = h.number, max(genesis.Index, restore.FirstIndex)
	if request == nil {
		genesis.Sequence = 1
	}
	state = state.StartHistory(genesis)
	h.commits = append(make([]*commit, genesis.Sequence), &commit{state: state, checkpointMark: genesis.Sequence})
	h.lastKeptIndex = restore.BackupIndex
	h.genesisSequence, h.modelsByIndex[genesis.Index] = genesis.Sequence, state.Model
	if request != nil {
		first := block.SealWithStamp(genesis, request.Term, stamp, &block.Body{}, blocktest.Key{})
		applyBlock(first)
		h.commits = append(h.commits, &commit{block: first, state: state, checkpointMark: genesis.Sequence})
		h.certifiedAt[genesis.Sequence] = first.Sequence
	}
	s.preparedHistories[h.number] = h
	return h
}

// startHistory makes next the one history that may grow.
func (s *simulation) startHistory(next *history) {
	s.logger.Info("a new history starts", "history", next.number, "sequence", next.genesisSequence)
	for _, initial := range next.commits[next.genesisSequence:] {
		initial.time = s.Now()
	}
	s.history.isReplaced, s.history.replacedAt = true, s.Now()
	next.ordinal = len(s.histories)
	s.history, s.histories = next, append(s.histories, next)
	s.clients.lastAcknowledged = 0
}

// recordBranch checks the first block of a history that a voter reports as committed.
func (n *node) recordBranch(first *block.Block) {
	branch := n.preparedHistories[first.History]
	if !n.isVouchPending || branch == nil || branch.getHead() != first.Position() {
		n.failCheck(checkOneHistory, "%s committed block %d of history %d, which no vouch has prepared", n.info.Name,
			first.Sequence, first.History)
	}
	n.checkDurableCopies(first)
	n.countEvent("histories started by a vouch")
	for _, other := range n.nodes {
		if other.store.history == n.history && other.getState().Position().Index > branch.lastKeptIndex {
			n.countEvent("nodes ahead of a vouch")
		}
	}
	n.startHistory(branch)
}

// installBranch is the model of store.InstallBranch.
func (v *voterDriver) installBranch() {
	if branch := v.preparedBranch; branch != nil && branch.number == v.core.GetHistory() && !v.isStoreFull() {
		if v.preparedBranch = nil; v.store.history.number < branch.number {
			download := v.store.installer // A branch leaves it to catch-up, which may be installing it.
			v.store.switchTo(branch, branch.genesisSequence, branch.genesisSequence+1)
			v.store.installer = download
		}
	}
}

// restoreBackup restores a state of any history so far on a majority of members, or on more.
func (s *simulation) restoreBackup(members []*node) {
	s.separateNodes(nil)
	source := drawElement(s, s.histories...)
	sequence := s.drawSequence(source.findFirstBackupSequence(), source.getHead().Sequence)
	s.logger.Info("disaster", "kind", "restore", "history", source.number, "sequence", sequence)
	s.countEvent("histories started by a restore")
	restored := s.buildHistory(source, sequence, nil)
	s.startHistory(restored)
	s.lastRestoredOrdinal = restored.ordinal
	s.consensusConfig.InitialMembers = nil
	restoredCount := len(members) - s.random.IntN((len(members)+1)/2)
	for i, n := range members {
		s.consensusConfig.InitialMembers = append(s.consensusConfig.InitialMembers, n.describeMember())
		n.crashFor(s.drawDuration(2 * time.Second))
		if i < restoredCount {
			n.emptyDisk()
			n.store.switchTo(restored, restored.genesisSequence, restored.genesisSequence)
			n.raftDisk.Witness = consensus.Witness{
				Permission: consensus.PermissionBootstrap, Genesis: restored.getHead(),
			}
			n.intactWitness = consensus.Witness{}
		}
	}
}

// findFirstBackupSequence returns the first sequence whose state names a leader, and so has the cluster's records.
func (h *history) findFirstBackupSequence() uint64 {
	return uint64(slices.IndexFunc(h.commits, func(c *commit) bool { return c != nil && c.leaderName != "" }))
}

// checkBranchCopies requires a second voter to store a history before a leader accepts its first write.
func (n *node) checkBranchCopies() {
	hasCopy := func(voter *node) bool { return voter != n && voter.store.history == n.history }
	if n.history.ordinal > 0 && !slices.ContainsFunc(n.voters, hasCopy) {
		n.failCheck(checkDurability, "%s leads history %d, which no other voter stores", n.info.Name, n.history.number)
	}
}
