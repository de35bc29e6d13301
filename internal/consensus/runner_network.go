package consensus

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// resolveInterval is how soon a changed DNS record of a voter takes effect.
	resolveInterval = 2 * time.Second
	// resolveTimeout allows one retransmission by the system resolver.
	resolveTimeout = 6 * time.Second
)

// Endpoint is the part of *transport.Endpoint that a Runner uses.
type Endpoint interface {
	SendDatagrams(to netip.AddrPort, channel transport.Channel, payloads ...[]byte)
	HandleDatagrams(channel transport.Channel, handler func(from transport.Identity, payload []byte))
	SendMessage(to netip.AddrPort, channel transport.Channel, payload []byte) error
	HandleMessages(channel transport.Channel, handler func(from transport.Identity, payload []byte))
}

// network sends Messages to voters by name.
type network struct {
	endpoint Endpoint
	logger   *slog.Logger

	mutex sync.Mutex
	// resolved holds the members' configured addresses. sources holds where each
	// voter last sent from, which serves for those that are not resolved. Only
	// names with a voter certificate enter either.
	resolved, sources map[string]netip.AddrPort
}

func newNetwork(endpoint Endpoint, logger *slog.Logger) *network {
	return &network{
		endpoint: endpoint,
		logger:   logger,
		resolved: map[string]netip.AddrPort{},
		sources:  map[string]netip.AddrPort{},
	}
}

func (n *network) recordSource(from transport.Identity) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sources[from.Name] = from.Address
}

func (n *network) findAddress(name string) (netip.AddrPort, bool) {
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
	if message.Datagram && len(message.Payload) <= transport.MaxDatagramPayload {
		// Two copies turn 20% loss into 4%.
		n.endpoint.SendDatagrams(address, transport.ChannelRaft, message.Payload, message.Payload)
	} else if err := n.endpoint.SendMessage(address, transport.ChannelRaft, message.Payload); err != nil {
		// Raft detects the gap with its next heartbeat and sends the entries again.
		n.logger.Debug("consensus message dropped", "to", message.To, "error", err)
	}
}

// resolveMember keeps the previous address if the lookup fails.
func (n *network) resolveMember(ctx context.Context, member Member) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	address, err := peer.Resolve(ctx, member.Address)
	if err != nil {
		n.logger.Warn("cannot resolve a voter's address", "voter", member.Name, "error", err)
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.resolved[member.Name] = peer.ConsensusAddress(address)
}

// runResolver resolves the members' addresses when they change, and periodically.
func (r *Runner) runResolver(ctx context.Context) {
	var lookups sync.WaitGroup
	defer lookups.Wait()
	var resolved []Member
	var resolvedAt time.Time
	for {
		if members := r.Status().Members; !slices.Equal(members, resolved) ||
			time.Since(resolvedAt) >= resolveInterval {
			resolved, resolvedAt = members, time.Now()
			for _, member := range members {
				lookups.Go(func() { r.network.resolveMember(ctx, member) })
			}
		}
		if !syncutil.Sleep(ctx, probeInterval) {
			return
		}
	}
}
