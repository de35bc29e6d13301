package cluster

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// These two durations are those of package node.
	leaderInterval    = 250 * time.Millisecond
	digestCallTimeout = time.Second
	// maxEvaluationDelay lets other writes conflict with a background evaluation.
	maxEvaluationDelay = 30 * time.Millisecond
	// maxCompressionDelay exceeds the interval between blocks, so drafts finish out of order.
	maxCompressionDelay = 10 * time.Millisecond
)

type leadershipState struct {
	// leadingTerm is 0 while consensus does not lead. coreTerm follows it after a delay.
	leadingTerm, coreTerm uint64
	// core stays after its term, to answer the remaining submissions.
	core           *sequencer.Core
	hasSteppedDown bool
	clock          logtime.Clock
	// time is the last reading of clock.
	time kv.Instant
	// poll is nil until a majority has answered one. It is the lastPollNumber of pollCount that have started.
	poll                      *clockPoll
	pollCount, lastPollNumber int
	// tickAt is the deadline for which a timer is scheduled.
	tickAt     time.Duration
	responders map[*sequencer.Submission]func(sequencer.Reply)
	// certified is the last checkpoint that has a certificate, or one proposed in coreTerm.
	certified uint64
}

func (l *leadershipState) isSequencing() bool { return l.core != nil && !l.hasSteppedDown }

func (l *leadershipState) stepDown(refused *block.Block) {
	l.core.StepDown(refused)
	l.hasSteppedDown = true
}

func (v *voterDriver) setLeadership(leadership consensus.Leadership) {
	v.leadership.leadingTerm = 0
	if leadership.Leading {
		v.leadership.leadingTerm = leadership.Term
	}
	v.scheduleAfter(v.drawDuration(maxSchedulingDelay), v.updateLeadership)
}

func (v *voterDriver) updateLeadership() {
	l := &v.leadership
	if l.leadingTerm == l.coreTerm {
		return
	}
	if l.core != nil {
		l.stepDown(nil)
		v.tickSequencer()
	}
	if l.coreTerm = l.leadingTerm; l.coreTerm == 0 {
		return
	}
	if !v.startClock() {
		l.coreTerm = 0
		v.scheduleAfter(clockPollInterval/4, v.updateLeadership)
		return
	}
	l.time = l.clock.ReadTime(v.readHostTime())
	core, err := sequencer.NewCore(v.settings, v.node, l.coreTerm, *v.getState(), v.readClock(), l.time)
	if err != nil {
		v.failCheck(checkConvergence, "%s cannot sequence term %d: %v", v.info.Name, l.coreTerm, err)
	}
	// Submissions that the previous Core has not answered time out at their clients.
	l.core, l.hasSteppedDown, l.responders = core, false, map[*sequencer.Submission]func(sequencer.Reply){}
	l.certified = v.findCertifiedCheckpoint()
	v.runLeaderMaintenance()
}

func (v *voterDriver) updateTime() {
	l := &v.leadership
	if l.isSequencing() {
		l.clock = l.clock.Adjust(l.poll.bounds)
		l.time = l.clock.ReadTime(v.readHostTime())
	}
	if l.core != nil {
		l.core.SetTime(v.readClock(), l.time)
	}
}

func (v *voterDriver) submitWrite(request *txn.Request, respond func(sequencer.Reply)) {
	l := &v.leadership
	if !l.isSequencing() {
		respond(sequencer.Reply{Err: sequencer.ErrNotLeader})
		return
	}
	v.updateTime()
	submission, err := sequencer.Prepare(request, l.time)
	if err != nil {
		respond(sequencer.Reply{Err: err})
		return
	}
	v.recordTimesToLive(slices.Concat(request.Ops, request.ElseOps), l.time)
	l.responders[submission] = respond
	l.core.Submit(submission)
	v.tickSequencer()
}

// tickSequencer follows each input to the sequencer Core, and each change of the store.
func (v *voterDriver) tickSequencer() {
	v.updateTime()
	l, core := &v.leadership, v.leadership.core
	if core == nil {
		return
	}
	core.Advance(*v.getState())
	if v.settings.ForcedAttachmentSize > 0 && l.isSequencing() {
		core.UpdateAdmission(v.listLagReports())
	}
	effects := core.Tick()
	for _, announced := range effects.Announced {
		v.prefetch.core.AddOwnAttachment(v.readClock(), announced)
	}
	if task := effects.CompressionTask; task != nil {
		v.scheduleAfter(v.drawDuration(maxCompressionDelay), func() {
			task.Run()
			core.FinishCompression(task)
			v.tickSequencer()
		})
	}
	for _, reply := range effects.Replies {
		l.responders[reply.Submission](reply)
		delete(l.responders, reply.Submission)
	}
	for _, evaluation := range effects.Evaluations {
		v.scheduleAfter(v.drawDuration(maxEvaluationDelay), func() {
			evaluation.OnAccepted = func() { core.StageAcceptedOps(evaluation) }
			evaluation.Run(*v.getState())
			v.scheduleAfter(v.drawDuration(maxEvaluationDelay), func() {
				core.FinishEvaluation(evaluation)
				v.tickSequencer()
			})
		})
	}
	if effects.NeedsExpiryScan {
		expiries := sequencer.CollectExpiries(v.getState(), v.getState().Scan(kv.User, kv.Range{}), l.time)
		v.scheduleAfter(v.drawDuration(maxEvaluationDelay), func() {
			core.FinishExpiryScan(expiries)
			v.tickSequencer()
		})
	}
	for _, draft := range effects.Drafts {
		v.scheduleAfter(v.drawDuration(maxCompressionDelay), func() {
			core.SealDrafts(draft)
			v.tickSequencer()
		})
	}
	if !v.proposeBlocks(effects.Blocks) {
		v.tickSequencer()
	} else if core.IsFinished() {
		l.hasSteppedDown = true
	} else if deadline := core.NextDeadline(); deadline != l.tickAt {
		l.tickAt = deadline
		v.scheduleAtLocalTime(deadline, func() {
			if l.tickAt == deadline {
				l.tickAt = 0
				v.tickSequencer()
			}
		})
	}
}

// proposeBlocks reports whether consensus accepted every proposal.
func (v *voterDriver) proposeBlocks(proposals []*block.Block) bool {
	for _, proposal := range proposals {
		err := v.core.Propose(v.readClock(), proposal.Term, proposal)
		if err == nil && proposal.History == v.history.number {
			v.history.lastProposed[proposal.Term] = proposal.Sequence
		}
		v.dispatchEffects()
		if err != nil {
			v.leadership.stepDown(proposal)
			return false
		}
	}
	return true
}

func (v *voterDriver) runLeaderMaintenance() {
	l, status := &v.leadership, v.core.Status()
	if !status.IsLeader || status.Term != l.coreTerm {
		return
	}
	if !l.isSequencing() {
		_ = v.core.TransferLeadership(v.readClock(), "") // The next call retries.
		v.dispatchEffects()
		return
	}
	voterSet := system.VoterSet{Leader: v.info.Name}
	for _, member := range status.Members {
		voterSet.Voters = append(voterSet.Voters, system.Site{Name: member.Name})
	}
	v.updateTime()
	l.core.SetVoterSet(voterSet, l.time.GetWallTime())
	l.core.ConsiderCheckpoint(v.store.getNewestCheckpoint(), false)
	if v.store.getNewestCheckpoint() > l.certified {
		v.certifyCheckpoint(status.Members)
	}
	v.tickSequencer()
}

// certifyCheckpoint logs the checkpoint that is the newest on a majority of voters.
func (v *voterDriver) certifyCheckpoint(members []consensus.Member) {
	l, voterCount, counts := &v.leadership, 0, map[uint64]int{}
	for _, member := range members {
		if member.Learner {
			continue
		}
		voterCount++
		getCheckpoint := func(callee *process, respond func(uint64)) { respond(callee.store.getNewestCheckpoint()) }
		sendCall(v.process, v.nodesByName[member.Name], digestCallTimeout, 0, getCheckpoint, func(sequence uint64) {
			counts[sequence]++
			if counts[sequence] > voterCount/2 && sequence > l.certified {
				l.certified = sequence
				l.core.AddCertificate(block.CheckpointAttestation{
					Sequence: sequence, ManifestHash: installer.EncodeHash(sequence, 0),
				})
				v.tickSequencer()
			}
		})
	}
}
