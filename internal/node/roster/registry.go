package roster

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// minReloadInterval paces the checks of the roster, since every block changes the
// store. It bounds the delay of a revocation.
const minReloadInterval = time.Second

// Config configures a Registry.
type Config struct {
	// Self is the local node, with the host:port of its configuration.
	Self  system.Site
	Store *store.Store
	// Genesis supplies the peers until the store has a roster.
	Genesis system.Genesis
	// Resolve defaults to peer.ResolveAll.
	Resolve ResolveFunc
	// AddressCachePath, if set, is the path of the node's AddressCacheFileName.
	AddressCachePath string
	Logger           *slog.Logger
}

// Registry caches what the log says about other nodes. It is safe for concurrent use.
type Registry struct {
	config   Config
	snapshot atomic.Pointer[snapshot]
	leader   atomic.Pointer[leaderRecord]
	// raftMembers is the last argument of TrackRaftMembers.
	raftMembers atomic.Pointer[[]string]
	// resolutions maps a host:port to its resolution.
	resolutions sync.Map
	// moves holds the voters that have left their logged address. movesPath is the argument of LoadMoves, or empty.
	moves     atomic.Pointer[moveSet]
	movesPath string
	// isMoveConfirmed says that the ConfirmationFileName holds the address of Self.
	isMoveConfirmed atomic.Bool
	// isProcessConfirmed is set by ConfirmProcess.
	isProcessConfirmed atomic.Bool
	// hasLeftHost is set by LoadHeldAddress.
	hasLeftHost atomic.Bool
	// savedAddresses is what saveAddressCache last wrote.
	savedAddresses []byte
	// changed wakes the owner, and namesChanged the resolver.
	changed, namesChanged chan struct{}
}

// snapshot is an immutable copy of the site, voter and revocation records.
type snapshot struct {
	// index is that of the newest state in which the records had this fingerprint.
	index uint64
	// fingerprint covers the voters and the revocations. siteList is replaced whenever a site changes.
	fingerprint   uint64
	siteList      *store.SiteList
	voters, sites []system.Site
	// siteAddresses parallels sites, which is ordered by name. It is invalid for a site with a host name.
	siteAddresses []netip.AddrPort
	isRetired     map[string]bool
	// isFormerVoter holds the names that have a revocation and are not in voters.
	isFormerVoter map[string]bool
	revokedBefore system.RevocationTimes
	// formerAddresses holds, by name, the previous address of each voter whose logged address has changed.
	formerAddresses map[string]string
	// voterSet is zero until the store has a roster.
	voterSet system.VoterSet
}

type leaderRecord struct {
	encodedVoterSet []byte
	leader          system.Site
}

// NewRegistry returns a Registry with the roster of the store's current state.
func NewRegistry(config Config) *Registry {
	if config.Resolve == nil {
		config.Resolve = peer.ResolveAll
	}
	r := &Registry{config: config, changed: make(chan struct{}, 1), namesChanged: make(chan struct{}, 1)}
	initial := &snapshot{voters: config.Genesis.Voters}
	for _, site := range slices.SortedFunc(slices.Values(config.Genesis.Sites), compareNames) {
		initial.addSite(site)
	}
	r.snapshot.Store(initial)
	r.leader.Store(&leaderRecord{})
	r.raftMembers.Store(new([]string))
	r.moves.Store(&moveSet{})
	r.loadAddressCache()
	_ = r.reloadSnapshot() // Run reports a failure.
	syncutil.Notify(r.changed)
	return r
}

// Changed signals, to one receiver, that the roster or an address has changed.
func (r *Registry) Changed() <-chan struct{} { return r.changed }

// Run follows the store and the name service until ctx ends.
func (r *Registry) Run(ctx context.Context) error {
	var resolver sync.WaitGroup
	defer resolver.Wait()
	// Sites have their own loop, so that one with a slow name does not delay the voters.
	resolver.Go(func() {
		syncutil.Repeat(ctx, resolveInterval, r.namesChanged, func() { r.refreshVoterNames(ctx) })
	})
	resolver.Go(func() { syncutil.Repeat(ctx, resolveInterval, nil, func() { r.resolveAll(ctx, r.listDueSites()) }) })
	for isFailing := false; ; {
		storeChanged := r.config.Store.Changed()
		err := r.reloadSnapshot()
		if err != nil && !isFailing {
			r.config.Logger.Warn("cannot read the roster; keeping the previous one", "error", err)
		}
		isFailing = err != nil
		if !syncutil.Sleep(ctx, minReloadInterval) || !syncutil.Wait(ctx, storeChanged) {
			return nil
		}
	}
}

func (r *Registry) reloadSnapshot() error {
	view := r.config.Store.Acquire()
	defer view.Release()
	voterItem, hasVoters := view.GetItem(kv.System, system.VoterSets.Key(""))
	fingerprint := xxhash.Sum64(voterItem.Value)
	for item := range view.Scan(kv.System, system.Revocations.Range()) {
		fingerprint += xxhash.Sum64(item.Value)
	}
	siteList, siteErr := r.config.Store.LoadSites(view)
	if !hasVoters || view.Err() != nil {
		return view.Err()
	}
	if current := *r.snapshot.Load(); fingerprint == current.fingerprint && siteList == current.siteList {
		current.index = view.Position().Index
		r.snapshot.Store(&current)
		return nil
	}
	voterSet, voterErr := system.VoterSets.Decode(voterItem)
	revocations, revocationErr := system.Revocations.List(view)
	if err := errors.Join(voterErr, siteErr, revocationErr, view.Err()); err != nil {
		return err
	}
	loaded := &snapshot{
		index: view.Position().Index, fingerprint: fingerprint, voters: voterSet.Voters, voterSet: voterSet,
		isRetired: map[string]bool{}, isFormerVoter: map[string]bool{}, revokedBefore: system.RevocationTimes{},
		siteList: siteList, sites: make([]system.Site, 0, len(siteList.Sites)),
		siteAddresses: make([]netip.AddrPort, 0, len(siteList.Sites)),
	}
	loaded.formerAddresses = r.snapshot.Load().listFormerAddresses(loaded.voters)
	for _, site := range siteList.Sites {
		loaded.revokedBefore.AddRevocation(site.Name, site.RevokedBefore)
		if site.Retired {
			loaded.isRetired[site.Name] = true
		} else if !site.IsFollower { // Such a site has no peer, so it is not in SWIM, gossip or admission.
			loaded.addSite(site)
		}
	}
	for _, revocation := range revocations {
		loaded.revokedBefore.AddRevocation(revocation.Name, revocation.IssuedBefore)
		loaded.isFormerVoter[revocation.Name] = !voterSet.Contains(revocation.Name)
	}
	r.snapshot.Store(loaded)
	syncutil.Notify(r.changed)
	syncutil.Notify(r.namesChanged)
	return nil
}

func (s *snapshot) addSite(site system.Site) {
	s.sites, s.siteAddresses = append(s.sites, site), append(s.siteAddresses, parseLiteralAddress(site.Address))
}

// listFormerAddresses returns formerAddresses for the snapshot that follows s and has voters.
func (s *snapshot) listFormerAddresses(voters []system.Site) map[string]string {
	addresses := map[string]string{}
	for _, previous := range s.voters {
		index := slices.IndexFunc(voters, func(voter system.Site) bool { return voter.Name == previous.Name })
		if index >= 0 && voters[index].Address != previous.Address {
			addresses[previous.Name] = previous.Address
		} else if former, found := s.formerAddresses[previous.Name]; found {
			addresses[previous.Name] = former
		}
	}
	return addresses
}

// IsRevoked reports whether identity is a retired site or a removed voter, whenever its
// certificate was issued, is an unlisted voter, or has a revoked certificate. A removal no longer applies if
// identity shows a return that the store has not applied yet. A store beyond ReadmissionIndex
// has applied that return, or is in a history that has lost it.
func (r *Registry) IsRevoked(identity transport.Identity) bool {
	current := r.snapshot.Load()
	isReadmissionPending := current.index <= identity.ReadmissionIndex &&
		!identity.ReadmittedAfter.Before(current.revokedBefore[identity.Name])
	isRemoved := identity.Role == peer.Voter && current.isFormerVoter[identity.Name] && !isReadmissionPending
	return isRemoved || r.IsUnlistedVoter(identity) || r.IsCertificateRevoked(identity)
}

// IsUnlistedVoter reports whether identity is a voter that system.VoterCutoff refuses, and that no revocation names.
func (r *Registry) IsUnlistedVoter(identity transport.Identity) bool {
	current := r.snapshot.Load()
	return identity.Role == peer.Voter && !current.isFormerVoter[identity.Name] &&
		current.voterSet.ExcludesCertificate(identity.Name, identity.IssuedAt, identity.AdmittedAt)
}

// IsCertificateRevoked is IsRevoked, except for an unlisted voter, and for a removed one whose certificate was
// issued after the removal. The local log may predate its return.
func (r *Registry) IsCertificateRevoked(identity transport.Identity) bool {
	current := r.snapshot.Load()
	return current.isRetired[identity.Name] || current.revokedBefore.IsRevoked(identity.Name, identity.IssuedAt)
}

// ListVoters returns the voters, learners included. The caller must not modify them.
func (r *Registry) ListVoters() []system.Site { return r.snapshot.Load().voters }

// ListReplicas returns the roster's entries that have a peer. The result is shared.
func (r *Registry) ListReplicas() []system.Site { return r.snapshot.Load().sites }

// ListFounders returns the voters with which the local voter forms or finds its
// cluster: those of a restore that it took part in, or else those of Genesis.
func (r *Registry) ListFounders() []system.Site {
	view := r.config.Store.Acquire()
	defer view.Release()
	restore, _, _ := system.FindRestore(view, view.Position().History) // An unreadable record selects Genesis.
	if slices.ContainsFunc(restore.Voters, func(voter system.Site) bool { return voter.Name == r.config.Self.Name }) {
		return restore.Voters
	}
	return r.config.Genesis.Voters
}

// GetLeader returns the leader that the applied log names, or the zero Site.
func (r *Registry) GetLeader() system.Site {
	view := r.config.Store.Acquire()
	defer view.Release()
	item, _ := view.GetItem(kv.System, system.VoterSets.Key(""))
	if cached := r.leader.Load(); bytes.Equal(cached.encodedVoterSet, item.Value) {
		return cached.leader
	}
	record := &leaderRecord{encodedVoterSet: bytes.Clone(item.Value)}
	voterSet, _ := system.VoterSets.Decode(item) // Run reports an invalid record.
	for _, voter := range voterSet.Voters {
		if voter.Name == voterSet.Leader {
			record.leader = voter
		}
	}
	r.leader.Store(record)
	return record.leader
}
