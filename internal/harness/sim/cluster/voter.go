package cluster

import (
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// These two intervals are those of consensus.Runner.
	storePollInterval = 100 * time.Millisecond
	storeSyncInterval = time.Second
	// maxSchedulingDelay is how long a goroutine that was signalled waits to run.
	maxSchedulingDelay = 2 * time.Millisecond
)

// voterDriver is the model of consensus.Runner and sequencer.Runner.
type voterDriver struct {
	*process
	core *consensus.Core
	// unsyncedWrites are not durable yet, and unappliedBlocks are not in the store yet.
	unsyncedWrites              []consensus.Write
	unappliedBlocks             []*block.Block
	isSyncing, isApplyScheduled bool
	reportedStore               consensus.StoreState
	reads                       []pendingRead
	leadership                  leadershipState
	// branchTerm is that of the last BranchRequest.
	branchTerm uint64
}

func (p *process) startVoter() {
	config, disk := p.consensusConfig, p.raftDisk
	config.Name, config.Rand, config.Logger, disk.Log = p.info.Name, p.NewRandom(), p.logger, disk.Log.Clone()
	config.Attachments = p
	head := p.getState().Position()
	core, err := consensus.NewCore(config, disk, head, 0)
	if err != nil {
		p.failCheck(checkConvergence, "%s cannot start: %v", p.info.Name, err)
	}
	v := &voterDriver{process: p, core: core, reportedStore: consensus.StoreState{Head: head, Durable: head}}
	p.voter = v
	v.applyBlocks()
	p.scheduleEvery(consensus.TickInterval, func() {
		core.Tick(p.readClock())
		v.dispatchEffects()
	})
	p.scheduleEvery(storePollInterval, v.scheduleApply)
	p.scheduleEvery(storeSyncInterval, v.syncStore)
	p.scheduleEvery(leaderInterval, v.runLeaderMaintenance)
	p.scheduleEvery(clockPollInterval, v.pollClocks)
	p.scheduleEvery(logAgeInterval, v.recordLogAge)
}

func (v *voterDriver) receivePayload(from string, payload []byte) {
	// Rejections are routine: IDs change while messages are in flight.
	_ = v.core.Receive(v.readClock(), from, payload)
	v.dispatchEffects()
}

// dispatchEffects follows each input to the consensus Core.
func (v *voterDriver) dispatchEffects() {
	effects := v.core.TakeEffects()
	if effects.Failure != nil {
		v.failCheck(checkConvergence, "%s failed: %v", v.info.Name, effects.Failure)
	}
	v.unsyncedWrites = append(v.unsyncedWrites, effects.Writes...)
	v.syncWAL()
	for _, event := range effects.Events {
		v.handleEvent(event)
	}
	for _, message := range effects.Messages {
		v.sendRaftMessage(message)
	}
	if effects.SyncStore {
		v.syncStore()
	}
}

func (v *voterDriver) handleEvent(event consensus.Event) {
	switch {
	case event.Committed != nil:
		v.recordCommit(event.Committed)
		v.gossip.Publish(v.readClock(), event.Committed)
		v.unappliedBlocks = append(v.unappliedBlocks, event.Committed)
		v.scheduleApply()
	case event.IsLogIncomplete:
		v.failCheck(checkOneHistory, "%s leads without a committed block", v.info.Name)
	case event.Branch != nil:
		v.prepareBranch(event.Branch)
	case event.Confirmation != nil:
		v.completeReads(event.Confirmation)
		v.readiness.isInformed = true
		v.gossip.Confirm(v.readClock(), event.Confirmation.Position, event.Confirmation.AsOf)
	default:
		v.reads = nil
		if event.Leadership.Leading {
			v.recordLeadership(event.Leadership.Term)
		}
		v.gossip.SetLeader(event.Leadership.Leading)
		v.setLeadership(*event.Leadership)
	}
	v.dispatchGossip()
}

func (v *voterDriver) sendRaftMessage(message consensus.Message) {
	to := v.nodesByName[message.To]
	if message.Datagram || v.isRaftUnordered {
		v.sendDatagram(to.info.Address, channelRaft, message.Payload)
		return
	}
	_, _ = v.digest.Write(message.Payload) // It never fails.
	v.sendOrderedMessage(to, func(recipient *process) { recipient.voter.receivePayload(v.info.Name, message.Payload) })
}

// syncWAL makes all queued Writes durable with one sync.
func (v *voterDriver) syncWAL() {
	count := len(v.unsyncedWrites)
	if v.isSyncing || count == 0 {
		return
	}
	v.isSyncing = true
	v.scheduleAfter(max(v.walStalledUntil-v.Now(), 0)+v.drawDuration(v.maxSyncDelay), func() {
		for _, write := range v.unsyncedWrites[:count] {
			v.saveWrite(write)
			v.raftDisk.Witness.Apply(write, &v.raftDisk.Log)
			v.intactWitness.Apply(write, &v.raftDisk.Log)
		}
		v.unsyncedWrites, v.isSyncing = v.unsyncedWrites[count:], false
		v.core.CompleteWrites(v.readClock(), count)
		v.dispatchEffects()
	})
}

func (n *node) getDurablePosition() block.Position {
	return block.Position{History: n.store.history.number, Sequence: n.store.durable}
}

func (s *simulation) isBranchStart(position block.Position) bool {
	h := s.findHistory(position.History)
	return h != nil && h.genesisSequence > 1 && position.Sequence == h.genesisSequence+1
}

func (v *voterDriver) saveWrite(write consensus.Write) {
	log := &v.raftDisk.Log
	if snapshot := write.Snapshot; snapshot != nil && !write.IsVouched && !v.isBranchStart(snapshot.Position) &&
		snapshot.Position.Compare(log.Snapshot.Position) > 0 && snapshot.Position.Compare(v.getDurablePosition()) > 0 {
		v.failCheck(checkDurability, "%s compacts its Raft log to block %d, but its store is synced to block %d",
			v.info.Name, snapshot.Position.Sequence, v.store.durable)
	}
	v.raftDisk.Witness.Retract(write, log)
	v.intactWitness.Retract(write, log)
	log.Apply(write)
	if write.ID == 0 {
		return
	}
	v.raftDisk.Damage = nil
	acknowledged, lastIndex := v.intactWitness.Acknowledged, log.Snapshot.Index+uint64(len(log.Entries))
	isComplete := log.HardState.Term >= acknowledged.Term && lastIndex >= acknowledged.Index
	if isComplete && acknowledged.Index > log.Snapshot.Index {
		isComplete = log.Entries[acknowledged.Index-log.Snapshot.Index-1].GetTerm() == acknowledged.LogTerm
	}
	if log.ID == v.intactWitness.ID && !isComplete && !v.isBranchStart(log.Snapshot.Position) {
		v.failCheck(checkDurability, "%s keeps its ID at term %d and index %d, but acknowledged %+v",
			v.info.Name, log.HardState.Term, lastIndex, acknowledged)
	}
}

// tearWrites saves a prefix of the unsynced Writes, and a prefix of the next one's
// entries without its HardState, which the WAL writes last.
func (v *voterDriver) tearWrites() {
	savedCount := v.random.IntN(len(v.unsyncedWrites) + 1)
	for _, write := range v.unsyncedWrites[:savedCount] {
		v.saveWrite(write)
	}
	if lost := v.unsyncedWrites[savedCount:]; len(lost) > 0 && lost[0].ID == 0 {
		v.countEvent("torn WAL writes")
		v.saveWrite(consensus.Write{
			Entries: lost[0].Entries[:v.random.IntN(len(lost[0].Entries)+1)], IsVouched: lost[0].IsVouched,
		})
	}
}

func (v *voterDriver) scheduleApply() {
	if !v.isApplyScheduled {
		v.isApplyScheduled = true
		v.scheduleAfter(v.drawDuration(maxSchedulingDelay), v.applyBlocks)
	}
}

func (v *voterDriver) applyBlocks() {
	v.installBranch()
	for len(v.unappliedBlocks) > 0 && v.applyBlock(v.unappliedBlocks[0]) {
		v.unappliedBlocks = v.unappliedBlocks[1:]
	}
	v.isApplyScheduled, v.reportedStore.KnownHead = false, v.gossip.KnownHead()
	if history := v.store.spoolHistory.number; history > v.reportedStore.KnownHead.History {
		v.reportedStore.KnownHead = block.Position{History: history}
	}
	v.reportedStore.Head, v.reportedStore.Failing = v.getState().Position(),
		v.store.isDamaged || len(v.unappliedBlocks) > 0
	v.reportStore()
	v.tickSequencer()
}

func (v *voterDriver) syncStore() {
	synced := v.getState().Position()
	v.scheduleAfter(v.drawDuration(v.maxSyncDelay), func() {
		if synced.Compare(v.reportedStore.Durable) > 0 && synced.History == v.store.history.number {
			v.store.durable, v.reportedStore.Durable = max(v.store.durable, synced.Sequence), synced
			v.reportStore()
		}
	})
}

func (v *voterDriver) reportStore() {
	v.core.ReportStore(v.readClock(), v.reportedStore)
	v.dispatchEffects()
}
