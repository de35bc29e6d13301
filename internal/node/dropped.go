package node

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport"
)

// droppedVoterInterval bounds how long voters that a restore has left out acknowledge
// writes after they have become reachable.
const droppedVoterInterval = time.Second

// droppedVoterNotifier tells the voters that a restore has left out of its history that
// theirs has ended. Every node refuses their certificates, so they cannot find out by themselves.
type droppedVoterNotifier struct {
	voters []system.Site
	// endpoint accepts revoked certificates, and has no handler.
	endpoint  *transport.Endpoint
	consensus *consensus.Runner
}

// openDroppedVoterNotifier returns nil unless the restore that began the store's history has left out voters.
func openDroppedVoterNotifier(n *Node, runner *consensus.Runner) (*droppedVoterNotifier, error) {
	view := n.store.Acquire()
	defer view.Release()
	restore, _, _ := system.FindRestore(view, view.Position().History) // The other voters notify them too.
	if len(restore.DroppedVoters) == 0 {
		return nil, nil
	}
	endpoint, err := n.openEndpoint(netip.AddrPortFrom(n.binding.Listen.Addr(), 0), nil)
	return &droppedVoterNotifier{voters: restore.DroppedVoters, endpoint: endpoint, consensus: runner}, err
}

func (d *droppedVoterNotifier) notifyVoters(ctx context.Context) error {
	members, payload := d.consensus.Status().Members, d.consensus.EncodeHistoryNotice()
	for _, voter := range d.voters {
		if slices.ContainsFunc(members, func(member consensus.Member) bool { return member.Address == voter.Address }) {
			continue
		}
		// A lost voter may have lost its name too.
		if address, err := peer.Resolve(ctx, voter.Address); err == nil {
			d.endpoint.SendDatagrams(peer.ConsensusAddress(address), transport.ChannelRaft, payload)
		}
	}
	return nil
}
