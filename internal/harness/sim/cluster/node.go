package cluster

import (
	"log/slog"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

const (
	// maxClockDrift is the fastest that NTP slews a monotonic clock.
	maxClockDrift = 500e-6
	// deliverRetryInterval is that of gossip.Runner.
	deliverRetryInterval = 250 * time.Millisecond
)

// node is a machine: what survives a crash.
type node struct {
	*simulation
	info peer.Info
	host *simnet.Host
	// running is nil while the node is down.
	running *process

	store    storeModel
	raftDisk consensus.DiskState
	// preparedBranch is in the data directory, and may be nil.
	preparedBranch *history
	// intactWitness is what the witness file would hold without faults.
	intactWitness consensus.Witness
	// backup is an older copy of the data directory.
	backup struct {
		store   storeModel
		raftLog consensus.Log
	}
	clocks hostClocks
	// The store fails until storeFullUntil, and no WAL sync ends before walStalledUntil.
	storeFullUntil, walStalledUntil time.Duration
	// hasLostData is set from a disk fault until the node has recovered lostSequence
	// and, if it is a member, votes again.
	hasLostData  bool
	lostSequence uint64
}

// process is one run of the server on a node: what a crash loses.
type process struct {
	*node
	logger    *slog.Logger
	startedAt time.Duration
	clockRate float64
	// lastOrdered is the last ordered message to each node.
	lastOrdered map[*node]*message

	gossip *gossip.Core
	// gossipTickAt is the local time of the earliest scheduled tick, if hasGossipTick.
	gossipTickAt  time.Duration
	hasGossipTick bool
	catchup       catchupDriver
	prefetch      prefetchDriver
	// voter is nil on a replica.
	voter     *voterDriver
	readiness readinessState
}

func (n *node) describeMember() consensus.Member {
	return consensus.Member{Name: n.info.Name, Address: n.info.Address.String(), Region: n.info.Region}
}

func (n *node) startProcess() {
	if n.running != nil {
		return
	}
	p := &process{
		node: n, logger: n.newLogger(n.info.Name), startedAt: n.Now(), lastOrdered: map[*node]*message{},
		clockRate: 1 + maxClockDrift*(2*n.random.Float64()-1),
	}
	p.logger.Info("process starts", "head", n.store.head, "first", n.store.first, "checkpoints", n.store.checkpoints)
	n.running, n.host.Receive = p, p.receiveDatagram
	p.gossip = gossip.NewCore(gossip.CoreConfig{
		Self: n.info, Applied: n.getState().Position(), OpenBlock: p.openBlock, ProofKey: blocktest.Key{},
		Random: n.NewRandom(), Logger: p.logger,
	}, 0)
	p.gossip.SetPeers(n.peers)
	p.startCatchup()
	p.startPrefetch()
	if n.info.Role == peer.Voter {
		p.startVoter()
	}
	p.loadHeadBlock()
	p.scheduleEvery(deliverRetryInterval, p.loadHeadBlock)
	p.scheduleEvery(storeMaintenanceInterval, p.maintainStore)
}

// crashProcess is a power loss. Of the unsynced writes, each log keeps the prefix
// before a torn record, and the witness file keeps none.
func (n *node) crashProcess() {
	if n.running == nil {
		return
	}
	n.running.logger.Info("process crashes")
	if voter := n.running.voter; voter != nil {
		voter.tearWrites()
	}
	n.running, n.host.Receive = nil, nil
	n.store.truncateLog(n.drawSequence(n.store.durable, n.store.head))
	for i := range n.store.spool {
		n.store.spool[i].Last = n.drawSequence(n.store.spool[i].First, n.store.spool[i].Last)
	}
}

// readClock returns the process's monotonic time.
func (p *process) readClock() time.Duration {
	return time.Duration(float64(p.Now()-p.startedAt) * p.clockRate)
}

// scheduleAfter runs step after delay, or after a pause, unless the process has
// crashed by then.
func (p *process) scheduleAfter(delay time.Duration, step func()) {
	p.host.ScheduleAt(p.Now()+delay, func() {
		if p.running == p {
			step()
			p.checkReads()
		}
	})
}

func (p *process) scheduleEvery(interval time.Duration, step func()) {
	var repeatStep func()
	repeatStep = func() {
		step()
		p.scheduleAfter(interval, repeatStep)
	}
	p.scheduleAfter(p.drawDuration(interval), repeatStep)
}

// scheduleAtLocalTime runs step once readClock has reached deadline.
func (p *process) scheduleAtLocalTime(deadline time.Duration, step func()) {
	p.scheduleAfter(time.Duration(float64(max(deadline-p.readClock(), 0))/p.clockRate)+time.Microsecond, step)
}

// openBlock lets all nodes share one copy of each block.
func (p *process) openBlock(encoded []byte) (*block.Block, error) {
	opened, err := gossip.NewBlockOpener(blocktest.Key{})(encoded)
	if err != nil {
		p.failCheck(checkCommittedPrefix, "%s assembled an invalid block from intact shards: %v", p.info.Name, err)
	}
	if shared := p.requireCommitted(opened); !opened.IsDetached() {
		return shared, nil
	}
	return opened, nil
}

func (p *process) sendGossip() {
	channel := channelGossip
	if p.readiness.isInformed {
		channel = channelInformedGossip
	}
	for _, datagram := range p.gossip.TakeDatagrams() {
		p.sendDatagram(datagram.To, channel, datagram.Payload)
	}
}

func (p *process) loadHeadBlock() {
	if head, isNeeded := p.gossip.NeedsHeadBlock(); isNeeded {
		if blocks, err := p.ReadBlocks(head.Sequence, 1); err == nil {
			p.gossip.SetHeadBlock(blocks[0])
		}
	}
	p.dispatchGossip()
}

// dispatchGossip follows each input to the gossip Core.
func (p *process) dispatchGossip() {
	p.sendGossip()
	for next := p.gossip.NextDelivery(); next != nil && p.deliverBlock(next); next = p.gossip.NextDelivery() {
		p.gossip.NoteDelivered(next)
	}
	if deadline := p.gossip.NextDeadline(); !p.hasGossipTick || deadline < p.gossipTickAt {
		p.gossipTickAt, p.hasGossipTick = deadline, true
		p.scheduleAtLocalTime(deadline, func() {
			if p.hasGossipTick && p.gossipTickAt == deadline {
				p.tickGossip()
			}
		})
	}
}

// tickGossip reports the store's head only now, as gossip.Runner does.
func (p *process) tickGossip() {
	p.hasGossipTick = false
	p.gossip.NoteApplied(p.readClock(), p.getState().Position())
	p.gossip.Tick(p.readClock())
	p.dispatchGossip()
}
