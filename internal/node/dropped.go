package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// droppedVoterInterval lets a notice reach a voter within the second that it waits after a start.
	droppedVoterInterval = 200 * time.Millisecond
	// A lost voter may have lost its name too, so failed lookups are brief and cached like the others.
	droppedLookupTimeout, droppedLookupInterval = time.Second, 30 * time.Second
)

// notifyDroppedVoters tells the voters that were removed, or that any restore has left out, of the current
// members. Every node refuses their certificates, so they cannot find out by themselves. They may be a
// majority of an earlier list, if they return from a partition or from old machine images.
func (n *Node) notifyDroppedVoters(host netip.Addr) part {
	return func(ctx context.Context) error {
		// endpoint accepts revoked certificates, and has no handler.
		var endpoint *transport.Endpoint
		var cache addressCache
		var handovers sync.WaitGroup
		err := n.repeatTask("notify dropped voters", droppedVoterInterval, func(ctx context.Context) error {
			addresses, err := n.listDroppedAddresses(ctx, &cache)
			if err == nil && len(addresses) > 0 && endpoint == nil {
				endpoint, err = transport.Listen(transport.Config{
					Address: netip.AddrPortFrom(host, 0).String(), Credentials: n.credentials, Logger: n.config.Logger,
				})
				if err == nil {
					handovers.Go(func() { n.runHandovers(ctx, endpoint) })
				}
			}
			if err != nil || n.endpoint.GetConnectivity().IsIsolated {
				return err
			}
			for _, address := range addresses {
				if notice := n.voter.consensus.EncodeHistoryNotice(); len(notice) <= transport.MaxDatagramPayload {
					endpoint.SendDatagrams(address, transport.ChannelRaft, notice)
				} else {
					_ = endpoint.SendMessage(address, transport.ChannelRaft, notice) // The next turn repeats it.
				}
			}
			return nil
		})(ctx)
		if handovers.Wait(); endpoint != nil {
			err = errors.Join(err, endpoint.Close())
		}
		return err
	}
}

// listDroppedAddresses returns the consensus addresses of unlisted voters, and of dropped ones that no member has now.
// Only the leader lists the removed voters, which every long-lived cluster has.
func (n *Node) listDroppedAddresses(ctx context.Context, cache *addressCache) (addresses []netip.AddrPort, err error) {
	view, status := n.store.Acquire(), n.voter.consensus.Status()
	defer view.Release()
	addAddress := func(address string) {
		isMember := func(member consensus.Member) bool { return member.Address == address }
		if address == "" || slices.ContainsFunc(status.Members, isMember) {
			return
		}
		if resolved := cache.resolveAddress(ctx, address); resolved.IsValid() {
			addresses = append(addresses, peer.ConsensusAddress(resolved))
		}
	}
	for _, unlisted := range n.listUnlistedVoters() {
		addresses = append(addresses, unlisted.Address)
	}
	restores, restoreErr := system.Restores.List(view)
	for _, restore := range restores {
		for _, voter := range restore.DroppedVoters {
			addAddress(voter.Address)
		}
	}
	if status.IsLeader {
		var revocations []system.Revocation
		revocations, err = system.Revocations.List(view)
		for _, revocation := range revocations {
			for _, address := range revocation.ListAddresses() {
				addAddress(address)
			}
		}
	}
	return addresses, errors.Join(restoreErr, err)
}

// addressCache holds the lookups since clearedAt, with an invalid address for a failed one.
type addressCache struct {
	resolved  map[string]netip.AddrPort
	clearedAt time.Time
}

func (c *addressCache) resolveAddress(ctx context.Context, address string) netip.AddrPort {
	if time.Since(c.clearedAt) > droppedLookupInterval {
		c.resolved, c.clearedAt = map[string]netip.AddrPort{}, time.Now()
	}
	if _, found := c.resolved[address]; !found {
		ctx, cancel := context.WithTimeout(ctx, droppedLookupTimeout)
		defer cancel()
		c.resolved[address], _ = peer.Resolve(ctx, address)
	}
	return c.resolved[address]
}
