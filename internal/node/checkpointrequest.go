package node

import (
	"context"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// A node with a full disk or memory, or one that has panicked on a block, can continue only from a checkpoint beyond
// its head, and a damaged one needs any. One that has dropped an authority needs one that the present authority
// signs. With few writes the leader would mark none for a whole log-retention, so the node asks for one.

const (
	checkpointRequestInterval = 2 * time.Second
	// minRequestedCheckpointInterval bounds the work that such requests cause at every other node.
	minRequestedCheckpointInterval = 30 * time.Second
)

func (n *Node) requestCheckpointIfNeeded(context.Context) error {
	switch {
	case n.applier.NeedsLaterSnapshot():
		n.requestCheckpoint(n.store.Head().Sequence)
	case n.store.NeedsSnapshot():
		n.requestCheckpoint(0)
	case n.catchup.Progress().NeedsNewCheckpoint:
		n.requestCheckpoint(math.MaxUint64)
	}
	return nil
}

// requestCheckpoint asks for a checkpoint beyond sequence. It asks every voter, because the store of a node that
// cannot continue may name an earlier leader, or none.
func (n *Node) requestCheckpoint(sequence uint64) {
	for _, voter := range n.peerRegistry.ListVoters() {
		if address := n.peerRegistry.GetConsensusAddress(voter.Address); address.IsValid() {
			n.endpoint.SendDatagrams(address, transport.ChannelCheckpoint, wire.AppendUvarints(nil, sequence))
		}
	}
}

// serveCheckpointRequests returns the part that marks a checkpoint, on the leader, unless the
// newest one is beyond the head of a node that asks.
func (n *Node) serveCheckpointRequests() part {
	heads := make(chan uint64, 1) // A request that does not fit is repeated.
	n.voter.endpoint.HandleDatagrams(transport.ChannelCheckpoint, func(_ transport.Identity, payload []byte) {
		reader := wire.NewReader(payload)
		if head := reader.Uvarint(); reader.Err() == nil {
			select {
			case heads <- head:
			default:
			}
		}
	})
	return func(ctx context.Context) error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case head := <-heads:
				if newest := n.getNewestCheckpoint().Sequence; newest <= head && n.voter.IsLeading() {
					n.voter.sequencer.RequestCheckpoint(newest)
					syncutil.Sleep(ctx, minRequestedCheckpointInterval)
				}
			}
		}
	}
}
