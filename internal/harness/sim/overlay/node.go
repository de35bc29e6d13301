package overlay

import (
	"bytes"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

// Node is a production gossip.Core with a model of the store and of catch-up.
type Node struct {
	Info peer.Info
	Host *simnet.Host
	// Core is nil while the node is stopped.
	Core *gossip.Core
	// Applied survives a restart.
	Applied block.Position
	// IsExcluded keeps the node out of the latency figures. Start sets it until
	// the node is current.
	IsExcluded bool
	// IsRaftStalled keeps a voter from learning commits.
	IsRaftStalled bool
	// RewriteDatagram, if set, replaces each datagram that the node sends. It may
	// modify payload, and returns nil to drop it.
	RewriteDatagram func(payload []byte) []byte

	fleet *Fleet
	// applyingCore is the process whose store is applying a block, or nil.
	applyingCore *gossip.Core
	isRecovering bool
	startedAt    time.Duration
	// tickAt is the time of the earliest scheduled tick, if hasTick.
	tickAt  time.Duration
	hasTick bool
}

// Start starts a new process on the node's store.
func (n *Node) Start() {
	fleet := n.fleet
	n.Core = gossip.NewCore(gossip.CoreConfig{
		Self: n.Info, Applied: n.Applied, OpenBlock: fleet.openBlock, ProofKey: blocktest.Key{},
		Random: fleet.NewRandom(), DisablePush: fleet.config.DisablePush,
	}, fleet.Now())
	n.Core.SetPeers(fleet.peers)
	if head := fleet.findCommit(n.Applied); head != nil {
		n.Core.SetHeadBlock(head.block)
	}
	n.Core.SetLeader(n == fleet.leader)
	n.IsExcluded, n.isRecovering, n.startedAt = true, true, fleet.Now()
	n.Host.Receive = func(from *simnet.Host, payload []byte) {
		n.Core.HandleDatagram(fleet.Now(), fleet.peers[from.Index], payload)
		n.applyEffects()
	}
	n.applyEffects()
}

// Stop kills the node's process.
func (n *Node) Stop() { n.Core, n.Host.Receive = nil, nil }

func (n *Node) sendDatagrams() {
	for _, datagram := range n.Core.TakeDatagrams() {
		payload := datagram.Payload
		if n.RewriteDatagram != nil {
			payload = n.RewriteDatagram(bytes.Clone(payload))
		}
		if payload != nil {
			n.Host.Send(datagram.To, payload)
		}
	}
}

// scheduleInput calls input at the given time if the node is running then.
func (n *Node) scheduleInput(at time.Duration, input func(now time.Duration)) {
	n.Host.ScheduleAt(at, func() {
		if n.Core != nil {
			input(n.fleet.Now())
			n.applyEffects()
		}
	})
}

func (n *Node) applyEffects() {
	now := n.fleet.Now()
	n.sendDatagrams()
	n.deliverBlocks()
	if n.isRecovering && n.Core.IsCurrent(now) {
		n.IsExcluded, n.isRecovering = false, false
		n.fleet.slowestRecovery = max(n.fleet.slowestRecovery, now-n.startedAt)
		n.startedAt = now
	}
	if deadline := n.Core.NextDeadline(); !n.hasTick || deadline < n.tickAt {
		n.tickAt, n.hasTick = deadline, true
		n.Host.ScheduleAt(deadline, func() { n.runTick(deadline) })
	}
}

func (n *Node) deliverBlocks() {
	for core := n.Core; n.applyingCore != core && core.NextDelivery() != nil; {
		next := core.NextDelivery()
		if next.Position().Compare(n.Applied) <= 0 || (!next.Follows(n.Applied) && core.Stats().Jumps == 0) {
			n.fleet.recordViolation("%s delivered block %d after block %d", n.Info.Name, next.Sequence,
				n.Applied.Sequence)
		}
		if !n.fleet.config.HasCPUCost || n.Info.Role == peer.Voter {
			core.NoteDelivered(next)
			n.applyBlock(next)
			continue
		}
		n.applyingCore = core
		n.Host.Compute(n.getApplyCost(next), func() {
			if n.Core == core {
				n.applyingCore = nil
				core.NoteDelivered(next)
				n.applyBlock(next)
				n.applyEffects()
			}
		})
	}
}

func (n *Node) runTick(deadline time.Duration) {
	if !n.hasTick || n.tickAt != deadline {
		return
	}
	n.hasTick = false
	if n.Core != nil {
		n.Core.Tick(n.fleet.Now())
		n.applyEffects()
		n.checkStaleness()
	}
}

// applyBlock also applies the blocks that a jump skipped: catch-up costs at most CPU time.
func (n *Node) applyBlock(applied *block.Block) {
	now := n.fleet.Now()
	if !n.IsExcluded && n.Info.Role == peer.Replica {
		for position := applied.Position(); position.Sequence > n.Applied.Sequence; position.Sequence-- {
			if commit := n.fleet.findCommit(position); commit != nil && commit.time >= n.startedAt {
				commit.lastAppliedAt = now
			}
		}
	}
	n.Applied = applied.Position()
	n.Core.NoteApplied(now, n.Applied)
}

func (n *Node) checkStaleness() {
	now := n.fleet.Now()
	reported, isKnown := n.Core.Staleness(now)
	if !isKnown {
		return
	}
	if !n.IsExcluded {
		n.fleet.maxStaleness = max(n.fleet.maxStaleness, reported)
	}
	next := n.fleet.findCommit(block.Position{History: n.Applied.History, Sequence: n.Applied.Sequence + 1})
	if next != nil && now-next.time > reported {
		n.fleet.recordViolation("%s reports staleness %v, actual %v", n.Info.Name, reported, now-next.time)
	}
}
