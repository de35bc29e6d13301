package consensus

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/transport"
)

// Endpoint is the part of *transport.Endpoint that a Runner uses.
type Endpoint interface {
	SendDatagrams(to netip.AddrPort, channel transport.Channel, payloads ...[]byte)
	HandleDatagrams(channel transport.Channel, handler func(from transport.Identity, payload []byte))
	SendMessage(to netip.AddrPort, channel transport.Channel, payload []byte) error
	HandleMessages(channel transport.Channel, handler func(from transport.Identity, payload []byte))
	GetPeerVersion(name string) (version byte, found bool)
}

// network sends Messages to voters by name.
type network struct {
	endpoint Endpoint
	logger   *slog.Logger
	// findMovedVoter is Config.FindMovedVoter. It overrides resolved and sources.
	findMovedVoter func(name string) (netip.AddrPort, bool)

	mutex sync.Mutex
	// resolved holds the members' configured addresses. sources holds where each
	// voter last sent from, which serves for those that are not resolved. Only
	// names with a voter certificate enter either.
	resolved, sources map[string]netip.AddrPort
}

func newNetwork(endpoint Endpoint, findMovedVoter func(string) (netip.AddrPort, bool), logger *slog.Logger) *network {
	if findMovedVoter == nil {
		findMovedVoter = func(string) (netip.AddrPort, bool) { return netip.AddrPort{}, false }
	}
	return &network{
		findMovedVoter: findMovedVoter,
		endpoint:       endpoint,
		logger:         logger,
		resolved:       map[string]netip.AddrPort{},
		sources:        map[string]netip.AddrPort{},
	}
}

func (n *network) recordSource(from transport.Identity) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sources[from.Name] = from.Address
}

func (n *network) findAddress(name string) (netip.AddrPort, bool) {
	if address, hasMoved := n.findMovedVoter(name); hasMoved {
		return address, address.IsValid()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	address, found := n.resolved[name]
	if !found {
		address, found = n.sources[name]
	}
	return address, found
}

func (n *network) sendMessage(message Message) {
	address, found := n.findAddress(message.To)
	if !found {
		return
	}
	if message.Datagram && len(message.Payload) <= transport.BaseDatagramPayload {
		// Two copies turn 20% loss into 4%.
		n.endpoint.SendDatagrams(address, transport.ChannelRaft, message.Payload, message.Payload)
	} else if err := n.endpoint.SendMessage(address, transport.ChannelRaft, message.Payload); err != nil {
		// Raft detects the gap with its next heartbeat and sends the entries again.
		n.logger.Debug("consensus message dropped", "to", message.To, "error", err)
	}
}

// setAddresses keeps the previous address of a member whose new one is invalid.
func (n *network) setAddresses(members []Member, addresses []netip.AddrPort) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for i, member := range members {
		if addresses[i].IsValid() {
			n.resolved[member.Name] = addresses[i]
		}
	}
}

// followAddresses passes changes of the members, and of their addresses, to the network.
func (r *Runner) followAddresses(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(ctx, probeInterval) {
		members := r.Status().Members
		configured := make([]string, len(members))
		for i, member := range members {
			configured[i] = member.Address
		}
		r.network.setAddresses(members, r.config.FindAddresses(configured))
		r.reportOwnAddress(members)
	}
}

func (r *Runner) reportOwnAddress(members []Member) {
	if self, found := (Configuration{Members: members}).findMember(r.config.Name); found &&
		r.config.IsMoveUnconfirmed != nil {
		isUnconfirmed := r.config.IsMoveUnconfirmed(self.Address)
		r.updateCore(func(time.Duration) { r.core.election.isMoveUnconfirmed = isUnconfirmed })
	}
}
