package roster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// resolveTimeout covers one retry of the system's resolver.
	resolveTimeout = 10 * time.Second
	// A result is reused for this long. Writes depend on the voters' addresses. A site
	// that moves announces itself through membership, so its name is rarely looked up.
	ownLifetime, voterLifetime, siteLifetime = 5 * time.Second, 30 * time.Second, time.Hour
	// The delay before a site's name is looked up again doubles with each failure, within these bounds.
	minRetryDelay, maxRetryDelay = 2 * time.Second, time.Minute
	// raftLifetime is how soon the voters follow a changed record of one of them.
	raftLifetime = 2 * time.Second
	// resolveInterval separates the rounds of lookups.
	resolveInterval = time.Second
	// maxSiteLookupCount limits the lookups of one round, which every node of a fleet makes.
	maxSiteLookupCount = 32
)

// ResolveFunc looks up a host:port. Without an error it returns at least one address, the best first.
type ResolveFunc func(ctx context.Context, address string) ([]netip.AddrPort, error)

type resolution struct {
	// address is the last successful result, or invalid.
	address netip.AddrPort
	// alternatives are the other addresses of that result.
	alternatives []netip.AddrPort
	// err is the failure of the last attempt, if any.
	err         error
	attemptedAt time.Time
	// retryDelay replaces siteLifetime. It is 0 unless err is set.
	retryDelay time.Duration
}

// parseLiteralAddress returns an invalid address unless the host of address is an IP address.
func parseLiteralAddress(address string) netip.AddrPort {
	literal, _ := netip.ParseAddrPort(address)
	return netip.AddrPortFrom(literal.Addr().Unmap(), literal.Port())
}

func (r *Registry) getResolution(address string) resolution {
	if literal := parseLiteralAddress(address); literal.IsValid() {
		return resolution{address: literal, attemptedAt: time.Now()}
	}
	return r.getNameResolution(address)
}

func (r *Registry) getNameResolution(address string) resolution {
	cached, _ := r.resolutions.Load(address)
	found, _ := cached.(resolution)
	return found
}

// ResolveAddress returns the cached result for a host:port if it is at most maxAge
// old, and otherwise looks it up. After a failed lookup it returns the last address, and leaves the
// retries to Run. Without such an address it caches no failure, which may be due to ctx.
func (r *Registry) ResolveAddress(ctx context.Context, address string, maxAge time.Duration) (netip.AddrPort, error) {
	cached := r.getResolution(address)
	if cached.address.IsValid() && (cached.err != nil || time.Since(cached.attemptedAt) < maxAge) {
		return cached.address, nil
	}
	resolved, err := r.config.Resolve(ctx, address)
	if err != nil && !cached.address.IsValid() {
		return netip.AddrPort{}, err
	}
	r.recordResolution(address, resolved, err)
	return r.getResolution(address).address, nil
}

// GetConsensusAddress returns where the voter with the peer host:port address
// in the log receives Raft messages and writes. That follows an agreed move; see Locator. It is invalid until the
// name has been resolved.
func (r *Registry) GetConsensusAddress(address string) netip.AddrPort {
	return peer.ConsensusAddress(r.GetVoterAddress(address))
}

// GetVoterAddress is GetConsensusAddress for the voter's first port.
func (r *Registry) GetVoterAddress(address string) netip.AddrPort {
	return r.getResolution(r.locateVoter(address)).address
}

// TrackRaftMembers is GetConsensusAddress for the members of the local voter's Raft
// configuration, which the log may not name yet. Their names are then looked up too.
func (r *Registry) TrackRaftMembers(configured []string) []netip.AddrPort {
	if !slices.Equal(*r.raftMembers.Swap(&configured), configured) {
		syncutil.Notify(r.namesChanged)
	}
	addresses := make([]netip.AddrPort, len(configured))
	for i, address := range configured {
		addresses[i] = r.GetConsensusAddress(address)
	}
	return addresses
}

// CheckVoterNames returns the failed lookups of the voters that have no address.
func (r *Registry) CheckVoterNames() (err error) {
	for _, voter := range r.ListVoters() {
		if cached := r.getResolution(voter.Address); !cached.address.IsValid() {
			err = errors.Join(err, cached.err)
		}
	}
	return err
}

// ResolveNames looks up the names that are due. Run does so by itself.
func (r *Registry) ResolveNames(ctx context.Context) {
	r.resolveAll(ctx, append(r.listDueVoters(), r.listDueSites()...))
}

func (r *Registry) refreshVoterNames(ctx context.Context) {
	r.resolveAll(ctx, r.listDueVoters())
	r.saveAddressCache()
}

func (r *Registry) listDueSites() (addresses []string) {
	current, now := r.snapshot.Load(), time.Now()
	for i, literal := range current.siteAddresses {
		if literal.IsValid() {
			continue
		}
		address := current.sites[i].Address
		cached := r.getNameResolution(address)
		if now.Sub(cached.attemptedAt) > cmp.Or(cached.retryDelay, siteLifetime) {
			addresses = append(addresses, address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), maxSiteLookupCount)]
}

// listDueVoters includes the node's own name, and every name without an address.
func (r *Registry) listDueVoters() (addresses []string) {
	addIfDue := func(address string, lifetime time.Duration) {
		if cached := r.getResolution(address); !cached.address.IsValid() || time.Since(cached.attemptedAt) > lifetime {
			addresses = append(addresses, address)
		}
	}
	for _, voter := range r.ListVoters() {
		addIfDue(voter.Address, voterLifetime)
	}
	for _, address := range *r.raftMembers.Load() {
		addIfDue(address, raftLifetime)
	}
	addIfDue(r.config.Self.Address, ownLifetime)
	return addresses
}

func (r *Registry) resolveAll(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	var lookups sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		lookups.Go(func() { r.updateResolution(ctx, address) })
	}
	lookups.Wait()
}

func (r *Registry) updateResolution(ctx context.Context, address string) {
	resolved, err := r.config.Resolve(ctx, address)
	r.recordResolution(address, resolved, err)
}

func (r *Registry) recordResolution(address string, resolved []netip.AddrPort, err error) {
	previous := r.getResolution(address)
	updated := previous
	if err == nil {
		updated.address, updated.alternatives, updated.retryDelay = resolved[0], resolved[1:], 0
	} else {
		updated.retryDelay = min(max(2*previous.retryDelay, minRetryDelay), maxRetryDelay)
	}
	if err != nil && previous.err == nil && slices.Contains(*r.raftMembers.Load(), address) {
		r.config.Logger.Warn("cannot resolve a voter's address", "address", address, "error", err)
	}
	updated.err, updated.attemptedAt = err, time.Now()
	r.resolutions.Store(address, updated)
	if updated.address != previous.address {
		syncutil.Notify(r.changed)
	}
}
