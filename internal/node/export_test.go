package node

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/service/fleet"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// The tests are in package node_test, because they need package bundle, which imports this one.

// GetLeaderInterface returns what other nodes call, without the checks of their service.
func (n *Node) GetLeaderInterface() forward.Leader { return n.voter }

// GetRouter returns the leader as the node's service reaches it.
func (n *Node) GetRouter() forward.Leader { return n.leader }

func (n *Node) GetFleet() *fleet.Fleet { return n.fleet }

// GetSigner returns the key with which the voter signs blocks.
func (n *Node) GetSigner() block.Signer { return n.credentials }

// GetVerifier returns what gossip and catch-up check blocks with.
func (n *Node) GetVerifier() block.Verifier { return n.verifier }

func (n *Node) GetGossip() *gossip.Runner { return n.gossip }

func (n *Node) RecordDivergence() { n.divergence.recordDivergence(n.store.Head()) }

func (n *Node) IsSequencing() bool { return n.voter != nil && n.voter.sequencer.IsLeading() }

func (n *Node) GetTerm() uint64 { return n.voter.consensus.Status().Term }

// ProposeForeignBlock bypasses the sequencer, which gives up its term when the block commits.
func (n *Node) ProposeForeignBlock() error {
	view := n.store.Acquire()
	defer view.Release()
	chain := blocktest.Chain{Head: view.Position(), Term: n.GetTerm(), Time: view.Time(), Signer: n.credentials}
	return n.voter.consensus.Propose(chain.Term, chain.SealBody(&block.Body{}))
}

// ReportWallTime makes the voter tell its peers that its clock shows wallTime.
func (n *Node) ReportWallTime(wallTime time.Time) {
	n.voter.endpoint.HandleCalls(transport.ChannelClock,
		func(context.Context, transport.Identity, []byte) ([]byte, error) {
			return binary.LittleEndian.AppendUint64(nil, uint64(wallTime.UnixNano())), nil
		})
}

// RemoveRaftMember is the part of a member change that has committed when its request is cancelled.
func (n *Node) RemoveRaftMember(ctx context.Context, name string) error {
	return n.voter.consensus.RemoveMember(ctx, name)
}

// SetSequencerLoopLogger replaces the logger with which the sequencer's loop reports a clock that is ahead.
func (n *Node) SetSequencerLoopLogger(logger *slog.Logger) { n.voter.logger = logger }

// RequestCheckpoint sends what a node with a full disk sends.
func (n *Node) RequestCheckpoint() { n.requestCheckpoint(n.store.Head().Sequence) }

func (n *Node) CheckRedundancy(ctx context.Context, minPosition block.Position) error {
	return n.checkRedundancy(ctx, minPosition)
}

func (n *Node) SaveRetainedState(replaced, next *store.View) error {
	return n.saveRetainedState(replaced, next)
}

func SavesWritesAfter(role peer.Role, index uint64, restores ...system.Restore) bool {
	n := &Node{localState: localState{config: Config{Role: role}}}
	return n.savesWritesAfter(index, system.Lineage{Restores: restores})
}

func (n *Node) ListRecordedMembers() ([]consensus.Member, error) { return n.listRecordedMembers() }

func (n *Node) IsRevoked(identity transport.Identity) bool { return n.peerRegistry.IsRevoked(identity) }

// IsolateEndpoints drops all peer traffic from now on.
func (n *Node) IsolateEndpoints() {
	for _, endpoint := range n.endpoints {
		endpoint.SetIsolated(true)
	}
}

// FailBranchRequests makes the voter answer each request on transport.ChannelBranch with err, or as usual if it is nil.
func (n *Node) FailBranchRequests(err error) {
	if err == nil {
		n.voter.serveBranchCopies(n.catchup.Receiver.Suspend)
		return
	}
	n.voter.endpoint.HandleCalls(transport.ChannelBranch,
		func(context.Context, transport.Identity, []byte) ([]byte, error) { return nil, err })
}

// DeliverBlock passes a block to the applier, as gossip does.
func (n *Node) DeliverBlock(delivered *block.Block) error { return n.applier.Deliver(delivered) }

func (n *Node) GetSlowestSite() string {
	state, _ := n.voter.sequencer.GetAdmission()
	return state.SlowestReplica
}

func (n *Node) NoteContradiction() { n.noteContradiction(n.store.Head()) }

// CountSamplesUntilExit calls the check of the sequencer up to limit times, until it would end the process.
func (n *Node) CountSamplesUntilExit(isStalled bool, limit int) (count int) {
	hasExited := false
	check := n.buildStallCheck(func() bool { return isStalled }, func(error) { hasExited = true })
	for ; !hasExited && count < limit; count++ {
		_ = check(context.Background())
	}
	return count
}

// StallDiskReport leaves a report of the disk hanging until resumed is closed.
func (n *Node) StallDiskReport(resumed <-chan struct{}) {
	n.lastDiskReport.Get(0, func() diskReport {
		<-resumed
		return n.readDiskReport()
	})
}

// ServeCatchUp answers request as if a peer with role had sent it.
func (n *Node) ServeCatchUp(ctx context.Context, role peer.Role, request []byte) ([]byte, error) {
	return n.catchup.Source.ServeCall(ctx, transport.Identity{Role: role}, request)
}
