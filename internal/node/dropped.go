package node

import (
	"context"
	"errors"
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

// notifyDroppedVoters tells the voters that any restore has left out that their history has
// ended. Every node refuses their certificates, so they cannot find out by themselves.
func (n *Node) notifyDroppedVoters(host netip.Addr) part {
	return func(ctx context.Context) error {
		// endpoint accepts revoked certificates, and has no handler.
		var endpoint *transport.Endpoint
		err := n.repeatTask("notify dropped voters", droppedVoterInterval, func(ctx context.Context) error {
			addresses, err := n.listDroppedAddresses(ctx)
			if err == nil && len(addresses) > 0 && endpoint == nil {
				endpoint, err = transport.Listen(transport.Config{
					Address: netip.AddrPortFrom(host, 0).String(), Credentials: n.credentials, Logger: n.config.Logger,
				})
			}
			if err != nil || n.endpoint.GetConnectivity().IsIsolated {
				return err
			}
			for _, address := range addresses {
				endpoint.SendDatagrams(address, transport.ChannelRaft, n.voter.consensus.EncodeHistoryNotice())
			}
			return nil
		})(ctx)
		if endpoint != nil {
			err = errors.Join(err, endpoint.Close())
		}
		return err
	}
}

// listDroppedAddresses returns the consensus addresses of dropped voters that no member has now.
func (n *Node) listDroppedAddresses(ctx context.Context) (addresses []netip.AddrPort, err error) {
	view := n.store.Acquire()
	defer view.Release()
	var restores []system.Restore
	err = view.Guard(func() (err error) { restores, err = system.Restores.List(view); return err })
	for _, restore := range restores {
		for _, voter := range restore.DroppedVoters {
			if slices.ContainsFunc(n.voter.consensus.Status().Members, func(member consensus.Member) bool {
				return member.Address == voter.Address
			}) {
				continue
			}
			// A lost voter may have lost its name too.
			if address, err := n.peerRegistry.ResolveAddress(ctx, voter.Address, time.Minute); err == nil {
				addresses = append(addresses, peer.ConsensusAddress(address))
			}
		}
	}
	return addresses, err
}
