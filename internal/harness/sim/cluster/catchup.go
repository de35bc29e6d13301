package cluster

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/catchup"
)

const (
	// catchupIdleInterval is that of catchup.Runner.
	catchupIdleInterval = 500 * time.Millisecond
	// maxLocalActionDelay lets blocks and faults arrive during an installation.
	maxLocalActionDelay = 100 * time.Millisecond
	manifestSize        = 1 << 10
	// maxResponseBlockCount makes some log responses end early, as the size limit does.
	maxResponseBlockCount = 100
)

// catchupDriver is the model of catchup.Runner.
type catchupDriver struct {
	core *catchup.Core
	// cancels has an element for each unanswered request to a peer.
	cancels map[uint64]func()
	// advanceCount invalidates the timer of an earlier advanceCatchup.
	advanceCount int
}

func (p *process) startCatchup() {
	p.catchup = catchupDriver{
		core: catchup.NewCore(p.info, float64(p.host.LinkRate), p.NewRandom()), cancels: map[uint64]func(){},
	}
	p.catchup.core.SetPeers(p.peers)
	p.catchup.core.SetInstallation(p.store.installer.DescribeInstallation(p.summarizeCheckpoint))
	p.scheduleAfter(0, p.advanceCatchup)
}

func (s *simulation) summarizeCheckpoint(sequence uint64) catchup.CheckpointSummary {
	if sequence == 0 {
		return catchup.CheckpointSummary{}
	}
	return catchup.CheckpointSummary{
		Position: s.history.commits[sequence].state.Position(), ManifestHash: installer.EncodeHash(sequence, 0),
		Size: chunkCount * chunkSize,
	}
}

// deliverBlock applies or spools a block from gossip, and reports success.
func (p *process) deliverBlock(delivered *block.Block) bool {
	if p.applyBlock(delivered) {
		return true
	}
	if p.isStoreFull() {
		return false
	}
	if len(p.store.spool) == 0 {
		p.scheduleAfter(0, p.advanceCatchup)
	}
	p.recordSpooledBlock(delivered.Sequence)
	p.store.spoolBlocks(delivered.Sequence, 1)
	return true
}

func (p *process) applySpooledBlocks() {
	store := &p.store
	for !store.isDamaged && !p.isStoreFull() && len(store.spool) > 0 && store.spool[0].First <= store.head+1 {
		store.head, store.spool = max(store.head, store.spool[0].Last), store.spool[1:]
		p.notifyStoreChanged()
	}
}

func (p *process) advanceCatchup() {
	p.applySpooledBlocks()
	core := p.catchup.core
	core.SetLocalState(catchup.LocalState{
		Head: p.getState().Position(), Damaged: p.store.isDamaged, History: block.Origin.History,
		Log: p.store.listLog(),
	})
	for _, action := range core.Advance(p.readClock()) {
		p.startAction(action)
	}
	interval := catchup.TickInterval
	if core.Progress().Phase == catchup.PhaseIdle {
		interval = catchupIdleInterval
	}
	p.catchup.advanceCount++
	advanceCount := p.catchup.advanceCount
	p.scheduleAfter(interval, func() {
		if p.catchup.advanceCount == advanceCount {
			p.advanceCatchup()
		}
	})
}

func (p *process) startAction(action catchup.Action) {
	finish := func(result catchup.Result) { p.finishAction(action, result) }
	timeout := unreachableTimeout
	switch action.Kind {
	case catchup.Cancel:
		p.catchup.cancels[action.ID]()
		return
	case catchup.Install, catchup.DropCheckpoints:
		p.scheduleAfter(p.drawDuration(maxLocalActionDelay), func() { finish(catchup.Result{}) })
		return
	case catchup.Poll:
		timeout = catchup.PollTimeout
	}
	p.catchup.cancels[action.ID] = sendCall(p, p.nodesByName[action.Peer.Name], timeout,
		catchup.Result{Outcome: catchup.Unreachable},
		func(source *process, respond func(catchup.Result)) {
			source.serveRequest(p.info.Name, action.Request, respond)
		}, finish)
}

func (p *process) finishAction(action catchup.Action, result catchup.Result) {
	switch {
	case result.Outcome != catchup.Succeeded || action.Kind == catchup.Poll:
	case p.isStoreFull(), action.Kind == catchup.Install && !p.installSnapshot():
		result.Outcome = catchup.FailedLocally
	case action.Kind == catchup.FetchLog:
		p.countEvent("log ranges fetched")
		p.store.spoolBlocks(action.Span.First, result.BlockCount)
	default:
		p.store.installer.ApplyRequest(action.Request)
	}
	result.ID, result.Installation = action.ID, p.store.installer.DescribeInstallation(p.summarizeCheckpoint)
	delete(p.catchup.cancels, action.ID)
	p.catchup.core.HandleResult(p.readClock(), result)
	p.advanceCatchup()
}

func (p *process) serveRequest(receiverName string, request catchup.Request, respond func(catchup.Result)) {
	if request.Kind == catchup.Poll {
		respond(catchup.Result{Offer: catchup.Offer{
			Head: p.getState().Position(), Log: p.store.listLog(),
			Checkpoint: p.summarizeCheckpoint(p.findCertifiedCheckpoint()),
			Chunks:     p.store.installer.BuildBitmap(request.Hash, p.store.hasChunk),
		}})
		return
	}
	core := p.catchup.core
	if redirects, isAdmitted := core.AdmitTransfer(p.readClock(), receiverName); !isAdmitted {
		respond(catchup.Result{Outcome: catchup.Busy, Redirects: redirects})
		return
	}
	result := p.buildTransfer(request)
	if result.Bytes == 0 {
		result.Outcome = catchup.Unavailable
	}
	transferTime := time.Duration(result.Bytes) * time.Second / time.Duration(p.host.LinkRate)
	p.scheduleAfter(core.PaceTransfer(p.readClock(), int(result.Bytes))+transferTime, func() {
		core.ReleaseTransfer()
		respond(result)
	})
}

// buildTransfer returns no Bytes if the data is not here.
func (p *process) buildTransfer(request catchup.Request) (result catchup.Result) {
	sequence, index := installer.DecodeHash(request.Hash)
	span, hasLog := p.store.listLog().FindSpan(request.Span.First)
	switch {
	case request.Kind == catchup.FetchCheckpoint && slices.Contains(p.store.checkpoints, sequence):
		result.Bytes = manifestSize
	case request.Kind == catchup.FetchChunk && p.store.hasChunk(sequence, index):
		result.Bytes = chunkSize
	case request.Kind == catchup.FetchLog && hasLog:
		result.BlockCount = min(min(span.Last, request.Span.Last)+1-request.Span.First, maxResponseBlockCount)
		for _, served := range p.history.commits[request.Span.First:][:result.BlockCount] {
			result.Bytes += uint64(len(served.block.Bytes()))
		}
	}
	return result
}
