package rejoin

import (
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/installer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup"
)

// node models a store, a spool and an installer around a Core. Chunk i covers
// the same key range in every checkpoint, and always differs between two.
type node struct {
	simulation                     *simulation
	info                           peer.Info
	region                         int
	bytesPerSecond                 float64
	checkpointDelay                time.Duration
	isDead, isCorrupt, isRejoining bool

	core *catchup.Core
	// requests are the Core's unanswered actions.
	requests  map[uint64]*request
	contacted map[*node]bool

	// head is the applied sequence while the node is behind, and zero once it
	// follows the live log.
	head      uint64
	currentAt time.Duration
	fetched   catchup.Spans
	installer installer.Model

	uplink, downlink         link
	servedBytes, queuedBytes float64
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
	return n.simulation.findCheckpoint(n.getHead() - countBlocks(n.checkpointDelay))
}

func (n *node) listLog() catchup.Spans {
	retained := catchup.Span{
		First: min(n.getHead()-countBlocks(retention), n.getCheckpointSequence()+1), Last: n.getHead(),
	}
	live := catchup.Span{First: startSequence, Last: n.simulation.getLiveSequence()}
	if n.head == 0 {
		return catchup.Spans{retained}
	}
	return catchup.MergeSpans(append([]catchup.Span{retained, live}, n.fetched...))
}

func (n *node) hasChunk(sequence uint64, index int) bool {
	return n.installer.ChunkSequences[index] == sequence || n.getCheckpointSequence() == sequence
}

func (n *node) buildOffer(poll catchup.Request) catchup.Offer {
	checkpoint := n.getCheckpointSequence()
	offer := catchup.Offer{
		Head: toPosition(n.getHead()), Log: n.listLog(), Checkpoint: n.simulation.summarizeCheckpoint(checkpoint),
	}
	if first := max(poll.Span.First, offer.Log[0].First); first <= checkpoint {
		offer.SkippedLogBytes = (checkpoint + 1 - first) * blockSize
	}
	if n.installer.Target > checkpoint {
		offer.Checkpoint = n.simulation.summarizeCheckpoint(n.installer.Target)
	}
	offer.Chunks = n.installer.BuildBitmap(poll.Hash, func(sequence uint64, index int) bool {
		return sequence == checkpoint || sequence == n.installer.ChunkSequences[index]
	})
	return offer
}

func (n *node) describeInstallation() *catchup.Installation {
	return n.installer.DescribeInstallation(n.simulation.summarizeCheckpoint)
}

// applyAction changes the node's disk for an action that succeeded.
func (n *node) applyAction(action catchup.Action, result *catchup.Result) {
	n.installer.ApplyRequest(action.Request)
	switch action.Kind {
	case catchup.FetchLog:
		n.fetched = catchup.MergeSpans(append(n.fetched, catchup.Span{
			First: action.Span.First, Last: action.Span.First + result.BlockCount - 1,
		}))
	case catchup.FetchCheckpoint, catchup.DropCheckpoints:
		result.Installation = n.describeInstallation()
	case catchup.Install:
		span, _ := n.listLog().FindSpan(n.describeInstallation().OldestSequence + 1)
		if !n.installer.IsComplete() || span.Last < n.installer.Target {
			n.simulation.err = fmt.Errorf("%s installed checkpoint %d with a missing chunk or block", n.info.Name,
				n.installer.Target)
		}
		n.head, n.installer.Target = span.Last, 0
		n.simulation.installCount++
	}
}

// advanceCore applies the spooled log, then performs the Core's actions.
func (n *node) advanceCore() {
	log := n.listLog()
	if span, found := log.FindSpan(n.head); found {
		n.head = span.Last
		if n.head == n.simulation.getLiveSequence() {
			n.head, n.currentAt = 0, n.simulation.now
		}
	}
	n.core.SetLocalState(catchup.LocalState{Head: toPosition(n.getHead()), History: 1, Log: log})
	for _, action := range n.core.Advance(n.simulation.now) {
		n.startAction(action)
	}
}
