package cluster

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/lag"
	"github.com/hulvane/epilog/internal/replication/prefetch"
)

const (
	// simulatedAttachmentSize cuts the clients' large values into several attachments.
	simulatedAttachmentSize = 32 << 10
	// A node's position counts for reportLifetime. That is shorter than in production, so
	// the leader often includes an attachment that a node lacks.
	reportLifetime = 300 * time.Millisecond
)

// prefetchDriver is the model of prefetch.Runner, and of the lag reports that carry its position.
type prefetchDriver struct {
	core *prefetch.Core
	// cancels has an element for each unanswered request.
	cancels            map[uint64]func()
	isAdvanceScheduled bool
	// The delivery of awaited has waited since waitStart. skipped is the last block that was left to catch-up.
	awaited   *block.Block
	waitStart time.Duration
	skipRun   applier.SkipRun
	skipped   block.Position
	// reports holds, on a voter, the last position of each other node.
	reports map[*node]positionReport
}

type positionReport struct {
	position   block.PrefetchPosition
	receivedAt time.Duration
}

func (p *process) startPrefetch() {
	p.prefetch = prefetchDriver{
		core: prefetch.NewCore(p.host.LinkRate), cancels: map[uint64]func(){}, reports: map[*node]positionReport{},
	}
	if p.settings.ForcedAttachmentSize > 0 {
		p.scheduleEvery(reportLifetime/2, p.reportPosition)
	}
}

// notePrefetchBlocks passes the blocks that the store has applied after previousHead.
func (p *process) notePrefetchBlocks(previousHead uint64) {
	for _, applied := range p.store.history.commits[previousHead+1 : p.store.head+1] {
		if p.prefetch.core.AddBlock(p.readClock(), applied.block) {
			p.schedulePrefetch(0)
		}
	}
}

func (p *process) schedulePrefetch(delay time.Duration) {
	if p.prefetch.isAdvanceScheduled {
		return
	}
	p.prefetch.isAdvanceScheduled = true
	p.scheduleAfter(delay, func() {
		p.prefetch.isAdvanceScheduled = false
		p.advancePrefetch()
	})
}

func (p *process) advancePrefetch() {
	environment := prefetch.Environment{Parents: p.gossip.ListStripeParents(), Fallback: p.gossip.GetNextHopToLeader()}
	environment.Staleness, environment.IsStalenessKnown = p.gossip.Staleness(p.readClock())
	if leader := p.nodesByName[p.getHeadCommit().leaderName]; p.voter != nil && leader != nil {
		environment.Parents = []netip.AddrPort{leader.info.Address}
	}
	started, cancelledIDs := p.prefetch.core.Advance(p.readClock(), environment)
	for _, id := range cancelledIDs {
		if cancel := p.prefetch.cancels[id]; cancel != nil {
			cancel()
		}
	}
	for _, request := range started {
		p.requestAttachment(request)
	}
	if _, isOpen := p.prefetch.core.GetPosition(); isOpen {
		p.reportPosition()
		p.schedulePrefetch(prefetch.TickInterval)
	}
	p.dispatchGossip() // The next block may wait for an attachment.
}

func (p *process) requestAttachment(request prefetch.Request) {
	source := p.nodes[slices.IndexFunc(p.peers, func(info peer.Info) bool { return info.Address == request.Source })]
	serve := func(asked *process, respond func([]byte)) {
		asked.serveAttachment(request.Info.Hash, asked.Now()+unreachableTimeout, respond)
	}
	p.prefetch.cancels[request.ID] = sendCall(p, source, unreachableTimeout, nil, serve, func(data []byte) {
		delete(p.prefetch.cancels, request.ID)
		p.prefetch.core.HandleResponse(p.readClock(), request.ID, data)
	})
}

func (p *process) serveAttachment(hash block.Hash, deadline time.Duration, respond func([]byte)) {
	if data, mayArrive := p.prefetch.core.FindAttachment(hash); data != nil || !mayArrive || p.Now() > deadline {
		respond(data)
	} else {
		p.scheduleAfter(prefetch.TickInterval, func() { p.serveAttachment(hash, deadline, respond) })
	}
}

func (p *process) reportPosition() {
	if leader := p.nodesByName[p.getHeadCommit().leaderName]; leader != nil && leader != p.node {
		position, _ := p.prefetch.core.GetPosition()
		p.sendMessage(leader, func(recipient *process) {
			recipient.prefetch.reports[p.node] = positionReport{position, recipient.Now()}
		})
	}
}

// listLagReports states no lag, which leaves the prefetch as the only thing that the leader waits for.
func (v *voterDriver) listLagReports() (reports []lag.Report) {
	for _, sender := range v.nodes {
		received, found := v.prefetch.reports[sender]
		if found && sender.info.Role == peer.Replica && v.Now()-received.receivedAt < reportLifetime {
			reports = append(reports, lag.Report{
				Sender: sender.info.Name, Replica: sender.info.Name, LogTime: v.leadership.time.Elapsed, SpareCores: 4,
				Prefetch: received.position,
			})
		}
	}
	return reports
}

// IsHeldBy implements consensus.Attachments.
func (p *process) IsHeldBy(name string, step *block.PrefetchStep) bool {
	return p.prefetch.reports[p.nodesByName[name]].position.Covers(step)
}

// Attach implements consensus.Attachments.
func (p *process) Attach(detached *block.Block) (*block.Block, bool) {
	attachments, isHeld := p.prefetch.core.FindIncluded(detached.GetPrefetchStep())
	if !isHeld {
		p.countEvent("blocks that lacked an attachment")
		return nil, false
	}
	p.countEvent("blocks completed from attachments")
	return detached.Attach(attachments), true
}

// completeBlock is that of applier.Applier, except that it returns isWaiting instead of blocking.
func (p *process) completeBlock(delivered *block.Block) (complete *block.Block, isWaiting bool) {
	driver, head, now := &p.prefetch, p.getState().Position(), p.readClock()
	if driver.awaited != delivered {
		driver.awaited, driver.waitStart = delivered, now
	}
	switch {
	case !delivered.IsDetached() && !driver.skipRun.ShouldSkip(delivered, head):
		return delivered, false
	case !delivered.IsDetached():
		p.skipBlock(delivered)
		return nil, false
	case delivered.Position().Compare(head) <= 0:
		return nil, false
	case driver.skipRun.ShouldAwaitGap(delivered, head, p.getState().Elapsed()) &&
		now-driver.waitStart < applier.MaxGapWait:
		return nil, true
	}
	if complete, isHeld := p.Attach(delivered); isHeld {
		if !bytes.Equal(complete.Bytes(), p.requireCommitted(complete).Bytes()) {
			p.failCheck(checkCommittedPrefix, "%s completed block %d wrongly", p.info.Name, complete.Sequence)
		}
		return complete, false
	}
	if delivered.Follows(head) && driver.core.AwaitIncluded(now, driver.waitStart, delivered.GetPrefetchStep()) {
		return nil, true
	}
	driver.skipRun.RecordSkip(delivered, head)
	p.skipBlock(delivered)
	return nil, false
}

func (p *process) skipBlock(skipped *block.Block) {
	p.prefetch.skipped = skipped.Position()
	p.store.raiseSpoolHistory(p.findHistory(skipped.History))
	p.countEvent("blocks left to catch-up")
	p.recordSpooledBlock(skipped.Position())
	p.scheduleAfter(0, p.advanceCatchup)
}
