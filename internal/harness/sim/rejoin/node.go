package rejoin

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
	"github.com/hulvane/epilog/internal/replication/catchup/source"
)

// node models a store, a spool and an installer around a Core and an Admission.
type node struct {
	simulation                     *simulation
	info                           peer.Info
	region                         int
	bytesPerSecond, coreCount      float64
	checkpointDelay, startAt       time.Duration
	isDead, isCorrupt, isRejoining bool

	core      *receiver.Core
	admission *source.Admission
	spare     capacity.Spare
	// idleSeconds is the idle CPU time since the last sample of spare.
	idleSeconds float64
	// requests are the Core's unanswered actions.
	requests  map[uint64]*request
	contacted map[*node]bool

	// head is the applied sequence while the node is behind, and zero once it
	// follows the live log.
	head      uint64
	currentAt time.Duration
	// replayedBlocks is the fraction of the next block that has been applied.
	replayedBlocks float64
	// rebuildSeconds is the CPU time that the received differences still need.
	rebuildSeconds float64
	// spool holds the blocks from gossip and from sources. gossipHead is the last from gossip.
	spool      block.Spans
	gossipHead uint64
	installer  installer.Model
	// receivedChunks mirrors the installer, so that a poll only copies it.
	receivedChunks protocol.Bitmap
	// installed is the checkpoint that the node switched to, and polledAt when peers
	// last asked for each checkpoint.
	installed uint64
	polledAt  map[uint64]time.Duration

	uplink, downlink, cpu                 resource
	servedBytes, servedBytesAtStart       float64
	servedBytesWhileBehind, receivedBytes float64
	// previousServedBytes and previousFlowCount, which counts incoming flows, are from the previous step.
	previousServedBytes float64
	previousFlowCount   int
	// steal is the part of coreCount that the hypervisor takes at present.
	meanSteal, steal float64
}

func (n *node) isRunning() bool { return !n.isDead && n.simulation.now >= n.startAt }

// receiveGossip spools the live log. Paused gossip delivers only the block that it jumps to.
func (n *node) receiveGossip() {
	live := n.simulation.getLiveSequence()
	delivered := block.Span{First: n.gossipHead + 1, Last: live}
	if n.gossipHead == 0 || n.core.IsGossipPaused() {
		if delivered.CountBlocks() < countBlocks(pausedJumpInterval) {
			return
		}
		delivered.First = live
	}
	n.spool, n.gossipHead = block.MergeSpans(append(n.spool, delivered)), live
}

func toPosition(sequence uint64) block.Position {
	return block.Position{History: 1, Sequence: sequence}
}

func (n *node) getHead() uint64 {
	if n.head == 0 {
		return n.simulation.getLiveSequence()
	}
	return n.head
}

func (n *node) getCheckpointSequence() uint64 {
	return max(n.installed, n.simulation.findCheckpoint(n.getHead()-countBlocks(n.checkpointDelay)))
}

// hasCheckpoint models the store's retention, which each poll extends.
func (n *node) hasCheckpoint(sequence uint64) bool {
	polledAt, wasPolled := n.polledAt[sequence]
	return n.installed <= sequence && sequence <= n.getCheckpointSequence() &&
		(n.getHead()-sequence < countBlocks(checkpointRetention) ||
			wasPolled && n.simulation.now-polledAt < checkpointRetention)
}

func (n *node) hasChunk(sequence uint64, index int) bool {
	return n.installer.HasChunk(sequence, index) || n.hasCheckpoint(sequence)
}

func (n *node) listLog() block.Spans {
	retained := block.Span{First: max(n.getHead()-countBlocks(logRetention), n.installed+1), Last: n.getHead()}
	if n.head == 0 {
		return block.Spans{retained}
	}
	return block.MergeSpans(append([]block.Span{retained}, n.spool...))
}

// replayLog applies spooled blocks for at most coreSeconds, and returns the unused time.
func (n *node) replayLog(coreSeconds float64) float64 {
	if n.head == 0 || !n.isRunning() || n.installer.Target != 0 {
		return coreSeconds
	}
	span, found := n.listLog().FindSpan(n.head + 1)
	if !found {
		return coreSeconds
	}
	const secondsPerBlock = blockSize / replayedBytesPerCoreSecond
	usedSeconds := min(coreSeconds, float64(span.Last-n.head)*secondsPerBlock)
	whole, fraction := math.Modf(n.replayedBlocks + usedSeconds/secondsPerBlock)
	n.head, n.replayedBlocks = min(n.head+uint64(whole), span.Last), fraction
	if n.head == n.gossipHead && !n.core.IsGossipPaused() {
		n.head, n.currentAt, n.servedBytesWhileBehind = 0, n.simulation.now, n.servedBytes
	}
	return coreSeconds - usedSeconds
}

func (n *node) overridesServing(policy PeerServing) bool {
	return n.head != 0 && n.simulation.PeerServing == policy
}

// getRateLimit also samples the usage when that is due.
func (n *node) getRateLimit() float64 {
	if now := n.simulation.now; n.admission.IsSampleDue(now) {
		if now > 0 {
			n.spare.AddSample(n.idleSeconds / capacity.SampleInterval.Seconds())
		}
		n.idleSeconds = 0
		usage := source.Usage{
			Spare: n.spare, SentBytes: uint64((n.servedBytes - n.servedBytesAtStart) / linkEfficiency),
			IsCatchingUp: n.head != 0, CoreCount: n.coreCount,
		}
		if !n.overridesServing(ServeAlways) {
			usage.LagShare = n.core.Progress().LagShare
		} else {
			usage.Spare = capacity.Spare{Recent: math.Inf(1), Sustained: math.Inf(1)}
		}
		n.admission.UpdateRate(now, usage)
	}
	return n.admission.GetRateLimit()
}

func (n *node) buildOffer(poll protocol.Request) protocol.Offer {
	checkpoint := n.getCheckpointSequence()
	offer := protocol.Offer{
		Head: toPosition(n.getHead()), Log: n.listLog(),
		Checkpoint: n.simulation.summarizeCheckpoint(max(checkpoint, n.installer.Target)),
	}
	if !n.overridesServing(ServeNever) {
		offer.BytesPerSecond = n.admission.GetOfferedRate()
	}
	if first := max(poll.Span.First, offer.Log[0].First); first <= checkpoint {
		offer.SkippedLogBytes = (checkpoint + 1 - first) * blockSize
	}
	polled, _ := installer.DecodeHash(poll.Hash)
	isStored := n.hasCheckpoint(polled)
	if isStored {
		n.polledAt[polled] = n.simulation.now
	}
	if isStored {
		offer.Chunks = n.simulation.allChunks
	} else if polled == n.installer.Target {
		offer.Chunks = slices.Clone(n.receivedChunks)
	}
	return offer
}

func (n *node) describeInstallation() *receiver.Installation {
	return n.installer.DescribeInstallation(n.simulation.summarizeCheckpoint)
}

// applyAction changes the node's disk for an action that succeeded.
func (n *node) applyAction(action receiver.Action, result *receiver.Result) {
	n.installer.ApplyAction(action)
	if first := action.Request.Span.First; action.Request.Kind == protocol.FetchLog {
		n.spool = block.MergeSpans(append(n.spool, block.Span{First: first, Last: first + result.BlockCount - 1}))
	}
	if action.Request.Kind == protocol.FetchChunk {
		if sequence, index := installer.DecodeHash(action.Request.Hash); n.installer.HasChunk(sequence, index) {
			n.receivedChunks.Add(index)
		}
		n.rebuildSeconds += n.simulation.getRebuildSeconds()
	}
	if action.Kind == receiver.Install {
		if !n.installer.IsComplete() {
			n.simulation.err = fmt.Errorf("%s installed checkpoint %d with a missing chunk", n.info.Name,
				n.installer.Target)
		}
		n.head, n.installed, n.installer.Target = n.installer.Target, n.installer.Target, 0
		n.simulation.installCount++
	}
	if action.ChangesInstallation() {
		n.receivedChunks = protocol.NewBitmap(n.simulation.ChunkCount)
		result.Installation = n.describeInstallation()
	}
}

func (n *node) advanceCore() {
	n.receiveGossip()
	held := applier.State{
		Head: toPosition(n.getHead()), History: 1, Log: n.listLog(), LiveBytesPerSecond: blocksPerSecond * blockSize,
	}
	n.core.SetLocalState(receiver.LocalState{State: held, ReceivedBytes: uint64(n.receivedBytes)})
	for _, action := range n.core.Advance(n.simulation.now) {
		n.startAction(action)
	}
}
