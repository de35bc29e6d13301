package fleet

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
)

// roster is the voters and the sites that are not retired. It is immutable.
type roster struct {
	fingerprint uint64
	leader      string
	// sites holds the voters, then the replicas, each ordered by name.
	sites []*site
}

// enrolment is the part of a site that the log defines.
type enrolment struct {
	name, region, address string
	role                  peer.Role
}

// loadRoster returns the roster of the current state, which is never empty.
func (f *Fleet) loadRoster() (*roster, error) {
	view := f.config.Store.Acquire()
	defer view.Release()
	fingerprint := fingerprintRoster(view)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.roster.fingerprint != fingerprint {
		loaded, err := decodeRoster(view, f.roster)
		if err = cmp.Or(view.Err(), err); err != nil {
			return nil, errcode.New(errcode.NotReady, "read the roster: %v", err)
		}
		loaded.fingerprint, f.roster = fingerprint, loaded
	}
	if len(f.roster.sites) == 0 || f.roster.sites[0].role != peer.Voter {
		return nil, errcode.New(errcode.NotReady, "this node has not received the roster yet")
	}
	return f.roster, nil
}

// fingerprintRoster detects a change at a small fraction of the cost of decoding.
func fingerprintRoster(state kv.Reader) uint64 {
	digest := xxhash.New()
	for _, keys := range []kv.Range{system.VoterSets.Range(), system.Sites.Range()} {
		for item := range state.Scan(kv.System, keys) {
			_, _ = digest.Write(item.Value) // Writing to a hash never fails.
		}
	}
	return digest.Sum64()
}

// decodeRoster keeps the reports of the sites that are unchanged since previous.
func decodeRoster(state kv.Reader, previous *roster) (*roster, error) {
	voterSet, _, voterErr := system.VoterSets.Get(state, "")
	records, err := system.Sites.List(state)
	known := make(map[enrolment]*site, len(previous.sites))
	for _, existing := range previous.sites {
		known[existing.enrolment] = existing
	}
	decoded, isListed := &roster{leader: voterSet.Leader}, map[string]bool{}
	addSites := func(records []system.Site, role peer.Role) {
		for _, record := range records {
			if record.Retired || isListed[record.Name] {
				continue
			}
			key := enrolment{record.Name, record.Region, record.Address, role}
			isListed[record.Name] = true
			if known[key] == nil {
				known[key] = &site{enrolment: key, changed: make(chan struct{})}
			}
			decoded.sites = append(decoded.sites, known[key])
		}
	}
	slices.SortFunc(voterSet.Voters, func(a, b system.Site) int { return cmp.Compare(a.Name, b.Name) })
	addSites(voterSet.Voters, peer.Voter)
	addSites(records, peer.Replica)
	return decoded, cmp.Or(voterErr, err)
}
