package roster

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
)

// heldAddressFileName is the file in a voter's data directory that holds its host:port, once its host has had that
// address. A copy of the disk on another host has the file and lacks the address, while a voter that has always run
// behind NAT has no file. Copies of several voters that keep their addresses send to the originals, and so elect
// no leader. The only voter sends to nobody, so this file is all that tells its copy from a restart.
const heldAddressFileName = "held-address"

// checkOwnAddress reports whether the local node receives at its own address without NAT. listen is the setting of
// that name, or empty. isKnown is false while the address does not resolve.
func (r *Registry) checkOwnAddress(listen string) (isHeld, isKnown bool) {
	own, bound := r.getResolution(r.config.Self.Address), parseLiteralAddress(listen).Addr()
	addresses := append([]netip.AddrPort{own.address}, own.alternatives...)
	isHeld = slices.ContainsFunc(addresses, func(a netip.AddrPort) bool {
		isBound := !bound.IsValid() || bound.IsUnspecified() || bound == a.Addr()
		return a.IsValid() && isBound && peer.IsLocalAddress(a.Addr())
	})
	return isHeld, own.address.IsValid()
}

func (r *Registry) hasHeldAddress(dataDirectory string) bool {
	content, _ := os.ReadFile(filepath.Join(dataDirectory, heldAddressFileName)) // An error shows no earlier host.
	return string(content) == r.config.Self.Address
}

// LoadHeldAddress makes the move of the only voter unconfirmed if its host lacks an address that it has had. A voter
// calls it before it starts Raft. isOnlyVoter must be false after a vouch, a restore or `member found`.
func (r *Registry) LoadHeldAddress(dataDirectory, listen string, isOnlyVoter func() bool) {
	if isHeld, isKnown := r.checkOwnAddress(listen); isHeld || !isKnown || !r.hasHeldAddress(dataDirectory) {
		return
	}
	if isOnlyVoter() {
		r.hasLeftHost.Store(true)
	} else {
		_ = os.Remove(filepath.Join(dataDirectory, heldAddressFileName)) // The next start tries again.
	}
}

// UpdateHeldAddress records that the host has the voter's address. That, or ConfirmMove, ends the wait that
// LoadHeldAddress began. The file is not synced, because each call writes it again if it is lost.
func (r *Registry) UpdateHeldAddress(dataDirectory, listen string) error {
	isHeld, _ := r.checkOwnAddress(listen)
	isRecorded := r.hasHeldAddress(dataDirectory)
	if isHeld || !isRecorded {
		r.hasLeftHost.Store(false)
	}
	if isHeld && !isRecorded {
		return os.WriteFile(filepath.Join(dataDirectory, heldAddressFileName), []byte(r.config.Self.Address), 0o600)
	}
	return nil
}

// HasLeftHost reports whether the only voter waits, because its host lacks the address that it has had.
func (r *Registry) HasLeftHost() bool { return r.hasLeftHost.Load() }

// WouldLeaveHost is HasLeftHost for another process of the only voter, with these settings.
func WouldLeaveHost(ctx context.Context, dataDirectory, address, listen string) bool {
	r := newResolvedRegistry(ctx, address)
	r.LoadHeldAddress(dataDirectory, listen, func() bool { return true })
	return r.HasLeftHost()
}

// newResolvedRegistry returns a Registry without a store for the node at address, which has looked up that and others.
func newResolvedRegistry(ctx context.Context, address string, others ...string) *Registry {
	r := &Registry{config: Config{
		Self: system.Site{Address: address}, Resolve: peer.ResolveAll, Logger: slog.New(slog.DiscardHandler),
	}}
	for _, name := range append(others, address) {
		_, _ = r.ResolveAddress(ctx, name, 0) // A name without a result differs from every other one.
	}
	return r
}
