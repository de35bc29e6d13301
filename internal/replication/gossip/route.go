package gossip

import (
	"net/netip"
	"time"
)

// leaderRoute is the peer that sent the newest confirmation. That peer holds a still newer one, so
// these routes have no cycle, and lead from every fresh node to a voter that started the chain.
type leaderRoute struct {
	// nextHop is the zero value if this node made the newest confirmation, or has received none.
	nextHop netip.AddrPort
	asOf    time.Duration
}

func (r *leaderRoute) addConfirmation(sender netip.AddrPort, asOf time.Duration) {
	if asOf > r.asOf {
		r.nextHop, r.asOf = sender, asOf
	}
}

// GetNextHopToLeader returns a peer that is closer to the leader, over a link that has last worked in
// both directions. It returns the zero value if this node knows none, or is a voter that confirms itself.
func (c *Core) GetNextHopToLeader() netip.AddrPort { return c.route.nextHop }

// GetNextHopToLeader is Core.GetNextHopToLeader.
func (r *Runner) GetNextHopToLeader() netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.GetNextHopToLeader()
}

// ListStripeParents returns the parent of each stripe, or the zero value where it has none.
func (c *Core) ListStripeParents() []netip.AddrPort {
	parents := make([]netip.AddrPort, stripeCount)
	for stripe := range c.upstream.sources {
		if parent := c.upstream.sources[stripe].parent; parent != nil {
			parents[stripe] = parent.address
		}
	}
	return parents
}

// ListStripeParents is Core.ListStripeParents.
func (r *Runner) ListStripeParents() []netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.ListStripeParents()
}
