package cluster

import (
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
	"github.com/hulvane/epilog/internal/replication/catchup/source"
)

const (
	// maxLocalActionDelay lets blocks and faults arrive during an installation.
	maxLocalActionDelay = 100 * time.Millisecond
	manifestSize        = 1 << 10
	// maxResponseBlockCount makes some log responses end early, as the size limit does.
	maxResponseBlockCount = 100
)

// catchupDriver is the model of catchup.Runner.
type catchupDriver struct {
	core      *receiver.Core
	admission *source.Admission
	// cancels has an element for each unanswered request to a peer.
	cancels map[uint64]func()
	// advanceCount invalidates the timer of an earlier advanceCatchup.
	advanceCount int
}

func (p *process) startCatchup() {
	p.catchup = catchupDriver{
		core: receiver.NewCore(p.info, float64(p.host.LinkRate), p.NewRandom()), cancels: map[uint64]func(){},
		admission: source.NewAdmission(p.info.Role, float64(p.host.LinkRate)),
	}
	p.catchup.core.SetPeers(p.peers)
	p.catchup.core.SetInstallation(p.store.installer.DescribeInstallation(p.summarizeCheckpoint))
	p.scheduleAfter(0, p.advanceCatchup)
}

func (s *simulation) summarizeCheckpoint(id uint64) protocol.CheckpointSummary {
	h, sequence := s.decodeCheckpointID(id)
	if sequence == 0 {
		return protocol.CheckpointSummary{}
	}
	return protocol.CheckpointSummary{
		Position: h.commits[sequence].state.Position(), ManifestHash: installer.EncodeHash(id, 0),
		Size: chunkCount * chunkSize,
	}
}

// deliverBlock applies or spools a block from gossip, and reports success.
func (p *process) deliverBlock(delivered *block.Block) bool {
	delivered, isWaiting := p.completeBlock(delivered)
	if delivered == nil {
		return !isWaiting
	}
	if p.applyBlock(delivered) {
		return true
	}
	if p.isStoreFull() {
		return false
	}
	if len(p.store.spool) == 0 {
		p.scheduleAfter(0, p.advanceCatchup)
	}
	p.recordSpooledBlock(delivered.Position())
	p.store.spoolBlocks(p.findHistory(delivered.History), delivered.Sequence, 1)
	return true
}

func (p *process) applySpooledBlocks() {
	store := &p.store
	for store.spoolHistory == store.history && !store.isDamaged && !p.isStoreFull() &&
		len(store.spool) > 0 && store.spool[0].First <= store.head+1 {
		previousHead := store.head
		store.head, store.spool = max(store.head, store.spool[0].Last), store.spool[1:]
		p.notePrefetchBlocks(previousHead)
		p.notifyStoreChanged()
	}
}

func (p *process) advanceCatchup() {
	p.applySpooledBlocks()
	core := p.catchup.core
	known := p.store.spoolHistory
	held := applier.State{Head: p.getState().Position(), History: known.number, Log: p.store.listLog(known)}
	if skipped := p.prefetch.skipped; skipped.History == known.number {
		held.SkippedSequence = skipped.Sequence
	}
	core.SetLocalState(receiver.LocalState{
		State: held, IsDamaged: p.store.isDamaged,
		AcceptsOutdatedSources: p.voter != nil && p.voter.core.IsBranchNeeded(p.voter.branchTerm),
	})
	for _, action := range core.Advance(p.readClock()) {
		p.startAction(action)
	}
	interval := receiver.TickInterval
	if core.Progress().Phase == receiver.PhaseIdle {
		interval = receiver.IdleInterval
	}
	p.catchup.advanceCount++
	advanceCount := p.catchup.advanceCount
	p.scheduleAfter(interval, func() {
		if p.catchup.advanceCount == advanceCount {
			p.advanceCatchup()
		}
	})
}

func (p *process) startAction(action receiver.Action) {
	finish := func(result receiver.Result) { p.finishAction(action, result) }
	timeout := unreachableTimeout
	switch action.Kind {
	case receiver.Cancel:
		p.catchup.cancels[action.ID]()
		return
	case receiver.Install, receiver.Abort:
		p.scheduleAfter(p.drawDuration(maxLocalActionDelay), func() { finish(receiver.Result{}) })
		return
	}
	if action.Request.Kind == protocol.Poll {
		timeout = receiver.PollTimeout
	}
	p.catchup.cancels[action.ID] = sendCall(p, p.nodesByName[action.Peer.Name], timeout,
		receiver.Result{Outcome: receiver.Unreachable},
		func(asked *process, respond func(receiver.Result)) { asked.serveRequest(action.Request, respond) }, finish)
}

func (p *process) finishAction(action receiver.Action, result receiver.Result) {
	switch {
	case result.Outcome != receiver.Succeeded ||
		action.Kind == receiver.SendRequest && action.Request.Kind == protocol.Poll:
	case p.isStoreFull(), action.Kind == receiver.Install && !p.installSnapshot():
		result.Outcome = receiver.FailedLocally
	case action.Request.Kind == protocol.FetchLog:
		p.countEvent("log ranges fetched")
		p.store.spoolBlocks(p.findHistory(action.Request.History), action.Request.Span.First, result.BlockCount)
	default:
		p.store.installer.ApplyAction(action)
	}
	result.ID, result.Installation = action.ID, p.store.installer.DescribeInstallation(p.summarizeCheckpoint)
	delete(p.catchup.cancels, action.ID)
	p.catchup.core.HandleResult(p.readClock(), result)
	p.advanceCatchup()
}

func (p *process) serveRequest(request protocol.Request, respond func(receiver.Result)) {
	admission := p.catchup.admission
	if request.Kind == protocol.Poll {
		respond(receiver.Result{Offer: protocol.Offer{
			Head: p.getState().Position(), Log: p.store.listLog(p.findHistory(request.History)),
			BytesPerSecond: admission.GetOfferedRate(),
			Checkpoint:     p.summarizeCheckpoint(p.store.history.encodeCheckpointID(p.findCertifiedCheckpoint())),
			Chunks:         p.store.installer.BuildBitmap(request.Hash, p.store.hasChunk),
		}})
		return
	}
	result := p.buildTransfer(request)
	size := int64(result.Bytes)
	if size == 0 {
		result.Outcome = receiver.Unavailable
	}
	if !admission.AdmitTransfer(size) {
		respond(receiver.Result{Outcome: receiver.Busy})
		return
	}
	p.scheduleAfter(time.Duration(float64(size)/admission.GetRateLimit()*float64(time.Second)), func() {
		admission.ReleaseTransfer(size)
		respond(result)
	})
}

// buildTransfer returns no Bytes if the data is not here.
func (p *process) buildTransfer(request protocol.Request) (result receiver.Result) {
	id, index := installer.DecodeHash(request.Hash)
	h := p.findHistory(request.History)
	span, hasLog := p.store.listLog(h).FindSpan(request.Span.First)
	switch {
	case request.Kind == protocol.FetchCheckpoint && p.store.hasCheckpoint(id):
		result.Bytes = manifestSize
	case request.Kind == protocol.FetchChunk && p.store.hasChunk(id, index):
		result.Bytes = chunkSize
	case request.Kind == protocol.FetchLog && hasLog:
		result.BlockCount = min(min(span.Last, request.Span.Last)+1-request.Span.First, maxResponseBlockCount)
		for _, served := range h.commits[request.Span.First:][:result.BlockCount] {
			result.Bytes += uint64(len(served.block.Bytes()))
		}
	}
	return result
}
