package node

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/forward"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/peer"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/system"
	"github.com/hulvane/epilog/internal/transport"
)

// resolveTimeout covers one retry of the system's resolver.
const resolveTimeout = 10 * time.Second

// directory caches what the log says about other nodes: the roster, the voters,
// the leader, and their resolved addresses.
type directory struct {
	store   *store.Store
	genesis system.Genesis
	roster  atomic.Pointer[roster]
	leader  atomic.Pointer[leaderRecord]
	// resolutions maps a host:port to its resolution.
	resolutions sync.Map
	// needsRefresh is set while the peers that gossip has may be out of date.
	needsRefresh atomic.Bool
}

// roster is an immutable copy of the site and voter records.
type roster struct {
	fingerprint   uint64
	voters, sites []system.Site
	// revoked holds, by name, the nodes with any revoked certificate.
	revoked map[string]system.Site
}

type leaderRecord struct {
	encodedVoterSet []byte
	leader          system.Site
}

type resolution struct {
	// address is the last successful result, or invalid.
	address     netip.AddrPort
	attemptTime time.Time
}

func loadDirectory(genesisPath string, localStore *store.Store) (*directory, error) {
	genesis, err := system.ReadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	d := &directory{store: localStore, genesis: genesis}
	d.roster.Store(&roster{voters: d.genesis.Voters, sites: d.genesis.Sites})
	d.leader.Store(&leaderRecord{})
	d.needsRefresh.Store(true)
	_ = d.reloadRoster() // A damaged store must still find the peers that repair it.
	return d, nil
}

// listFounders returns the voters with which the voter called name forms or finds
// its cluster: those of a restore that it took part in, or else its bundle's.
func (d *directory) listFounders(name string) []system.Site {
	view := d.store.Acquire()
	defer view.Release()
	restore, _, _ := system.FindRestore(view, view.Position().History) // A damaged store founds nothing.
	if slices.ContainsFunc(restore.Voters, func(voter system.Site) bool { return voter.Name == name }) {
		return restore.Voters
	}
	return d.genesis.Voters
}

func (d *directory) noteMembersChanged() { d.needsRefresh.Store(true) }

func (d *directory) reloadRoster() error {
	view := d.store.Acquire()
	defer view.Release()
	voterItem, hasVoters := view.GetItem(kv.System, system.VoterSets.Key(""))
	fingerprint := xxhash.Sum64(voterItem.Value)
	for _, keys := range []kv.Range{system.Sites.Range(), system.Revocations.Range()} {
		for item := range view.Scan(kv.System, keys) {
			fingerprint += xxhash.Sum64(item.Value)
		}
	}
	if !hasVoters || fingerprint == d.roster.Load().fingerprint || view.Err() != nil {
		return view.Err()
	}
	voterSet, err := system.VoterSets.Decode(voterItem)
	if err != nil {
		return err
	}
	loaded := &roster{fingerprint: fingerprint, voters: voterSet.Voters, revoked: map[string]system.Site{}}
	if loaded.sites, err = system.Sites.List(view); err != nil {
		return err
	}
	for _, site := range loaded.sites {
		if site.Retired || !site.RevokedBefore.IsZero() {
			loaded.revoked[site.Name] = site
		}
	}
	revocations, err := system.Revocations.List(view)
	if err != nil {
		return err
	}
	for _, revocation := range revocations {
		if site := loaded.revoked[revocation.Name]; revocation.IssuedBefore.After(site.RevokedBefore) {
			site.RevokedBefore = revocation.IssuedBefore
			loaded.revoked[revocation.Name] = site
		}
	}
	d.roster.Store(loaded)
	d.needsRefresh.Store(true)
	return nil
}

func (d *directory) isRevoked(identity transport.Identity) bool {
	revoked := d.roster.Load().revoked
	site, issuedAt := revoked[identity.Name], identity.IssuedAt
	return site.Retired || issuedAt.Before(site.RevokedBefore) || issuedAt.Before(revoked[system.AllNodes].RevokedBefore)
}

// getLeader returns the leader that the applied log names, or the zero Site.
func (d *directory) getLeader() system.Site {
	view := d.store.Acquire()
	defer view.Release()
	item, _ := view.GetItem(kv.System, system.VoterSets.Key(""))
	if cached := d.leader.Load(); bytes.Equal(cached.encodedVoterSet, item.Value) {
		return cached.leader
	}
	record := &leaderRecord{encodedVoterSet: bytes.Clone(item.Value)}
	voterSet, _ := system.VoterSets.Decode(item) // reloadRoster reports an invalid record.
	if index := slices.IndexFunc(voterSet.Voters, func(voter system.Site) bool { return voter.Name == voterSet.Leader }); index >= 0 {
		record.leader = voterSet.Voters[index]
	}
	d.leader.Store(record)
	return record.leader
}

// getRoute returns the route to the voter with the given peer host:port.
func (d *directory) getRoute(address string) forward.Route {
	resolved := d.getResolution(address).address
	if !resolved.IsValid() {
		return forward.Route{}
	}
	return forward.Route{Address: peer.ConsensusAddress(resolved)}
}

func (d *directory) getResolution(address string) resolution {
	if literal, err := netip.ParseAddrPort(address); err == nil {
		return resolution{address: literal, attemptTime: time.Now()}
	}
	cached, _ := d.resolutions.Load(address)
	found, _ := cached.(resolution)
	return found
}

// updateResolution keeps the previous result while the name service fails.
func (d *directory) updateResolution(ctx context.Context, address string) {
	updated := resolution{address: d.getResolution(address).address, attemptTime: time.Now()}
	resolved, err := resolveAddress(ctx, address)
	if err == nil && resolved != updated.address {
		updated.address = resolved
		defer d.needsRefresh.Store(true)
	}
	d.resolutions.Store(address, updated)
}

func resolveAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	return peer.Resolve(ctx, address)
}
