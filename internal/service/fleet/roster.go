package fleet

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// roster is the voters and the sites that are not retired. It is immutable.
type roster struct {
	// fingerprint covers the records other than those in siteList.
	fingerprint uint64
	siteList    *store.SiteList
	voterSet    system.VoterSet
	// sites holds the voters, then the replicas and the sites of followers, each ordered by name.
	sites       []*site
	sitesByName map[string]*site
	// voters is the start of sites.
	voters []*site
	// maintenanceNotes has the name of each site in maintenance.
	maintenanceNotes map[string]system.Note
	// isJoinable has the name of each site that has ever had a join token, or has only followers.
	isJoinable map[string]bool
	// hasSite has the site of each entry, retired or not.
	hasSite map[string]bool
	// hasLostWrites is set after a restore or a vouch, which may have lost a record of system.JoinedSites.
	hasLostWrites bool
	// hasDirectory is false before format 3, when a voter may run a release that knows no followers.
	hasDirectory bool
}

// mayHaveJoined reports whether a follower with a join token of the site may be registered at any node. Only then
// does a check of the site ask the voters, so that a fleet without followers can be checked without their majority.
func (r *roster) mayHaveJoined(siteName string) bool {
	return r.isJoinable[siteName] || r.hasLostWrites && r.hasDirectory
}

// selection is the sites that an apitypes.SiteSelector matches, in roster order.
type selection struct {
	matched []*site
	// required is matched without the sites that maintenance exempts, which are in exemptNames.
	required    []*site
	exemptNames []string
	// wholeSites has the sites that are selected with their followers. Naming only a second replica selects none.
	wholeSites map[string]bool
}

// selectSites fails if selector names a site or a region that r lacks, or if its Only matches no site.
func (r *roster) selectSites(selector apitypes.SiteSelector) (selected selection, err error) {
	isSiteKnown, isRegionKnown := map[string]bool{}, map[string]bool{}
	selected.wholeSites = map[string]bool{}
	only, err := system.ParseSelectors(selector.Only)
	if err != nil {
		return selection{}, err
	}
	var labelsBySite map[string]map[string]string
	if len(only) > 0 {
		labelsBySite = system.BuildSiteLabels(r.siteList.Sites)
	}
	for _, s := range r.sites {
		matchesOnly := s.role != peer.Voter && slices.ContainsFunc(only, func(selector system.Selector) bool {
			return selector.Matches(labelsBySite[s.siteName])
		})
		if selector.Matches(s.siteName, s.region, string(s.role), matchesOnly) {
			selected.wholeSites[s.siteName], isSiteKnown[s.siteName] = true, true
		} else if !selector.Matches(s.name, s.region, string(s.role), false) {
			continue
		}
		selected.matched, isSiteKnown[s.name], isRegionKnown[s.region] = append(selected.matched, s), true, true
		if _, isInMaintenance := r.maintenanceNotes[s.name]; selector.IsExempt(s.name, isInMaintenance) {
			selected.exemptNames = append(selected.exemptNames, s.name)
		} else {
			selected.required = append(selected.required, s)
		}
	}
	for _, name := range selector.Sites {
		if !isSiteKnown[name] {
			return selection{}, errcode.New(errcode.NotFound, "site %.160q is not on the roster", name)
		}
	}
	for _, region := range selector.Regions {
		if !isRegionKnown[region] {
			return selection{}, errcode.New(errcode.NotFound, "no site on the roster is in region %.160q", region)
		}
	}
	if len(only) > 0 && len(selected.matched) == 0 {
		return selection{}, errcode.New(errcode.InvalidRequest, "selector %.200s matches no site",
			strings.Join(selector.Only, ","))
	}
	return selected, nil
}

// loadSelection returns the roster and the sites of a check, of which there is at least one.
func (f *Fleet) loadSelection(selector apitypes.SiteSelector) (*roster, selection, error) {
	current, err := f.loadRoster()
	if err != nil {
		return nil, selection{}, err
	}
	selected, err := current.selectSites(selector)
	if err == nil && len(selected.required) == 0 {
		err = apitypes.ErrNothingSelected
	}
	return current, selected, err
}

// enrolment is the part of a site that the log defines.
type enrolment struct {
	name, siteName, region, address string
	role                            peer.Role
}

// getRoster returns the last result of loadRoster, or an empty roster.
func (f *Fleet) getRoster() *roster {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.roster
}

// loadRoster returns the roster of the current state, which is never empty.
func (f *Fleet) loadRoster() (*roster, error) {
	view := f.config.Store.Acquire()
	defer view.Release()
	fingerprint, hasDirectory := fingerprintRoster(view), view.Stamp().IsAfterSwitch()
	siteList, err := f.config.Store.LoadSites(view)
	if err != nil {
		return nil, errcode.New(errcode.NotReady, "read the roster: %v", err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.roster.fingerprint != fingerprint || f.roster.siteList != siteList || f.roster.hasDirectory != hasDirectory {
		loaded, err := decodeRoster(view, siteList, f.roster)
		if err = cmp.Or(view.Err(), err); err != nil {
			return nil, errcode.New(errcode.NotReady, "read the roster: %v", err)
		}
		loaded.fingerprint, loaded.hasDirectory, f.roster = fingerprint, hasDirectory, loaded
	}
	if len(f.roster.voters) == 0 {
		return nil, errcode.New(errcode.NotReady, "this node has not received the roster yet")
	}
	return f.roster, nil
}

// fingerprintRoster detects a change at a small fraction of the cost of decoding.
func fingerprintRoster(state kv.Reader) uint64 {
	digest := xxhash.New()
	for _, keys := range []kv.Range{system.VoterSets.Range(), system.JoinedSites.Range(), system.Restores.Range()} {
		for item := range state.Scan(kv.System, keys) {
			_, _ = digest.Write(item.Value) // Writing to a hash never fails.
		}
	}
	return digest.Sum64()
}

// decodeRoster keeps the reports of the sites that are unchanged since previous.
func decodeRoster(state kv.Reader, siteList *store.SiteList, previous *roster) (*roster, error) {
	voterSet, _, voterErr := system.VoterSets.Get(state, "")
	known := make(map[enrolment]*site, len(previous.sites))
	for _, existing := range previous.sites {
		known[existing.enrolment] = existing
	}
	decoded := &roster{
		voterSet: voterSet, maintenanceNotes: map[string]system.Note{}, sitesByName: map[string]*site{},
		isJoinable: map[string]bool{}, hasSite: map[string]bool{}, siteList: siteList,
	}
	joinedNames, joinedErr := system.JoinedSites.List(state)
	for _, name := range joinedNames {
		decoded.isJoinable[name] = true
	}
	restores, restoreErr := system.Restores.List(state)
	decoded.hasLostWrites = len(restores) > 0
	addSites := func(records []system.Site, role peer.Role) {
		for _, record := range records {
			decoded.hasSite[record.GetSiteName()] = true
			if record.Retired || decoded.sitesByName[record.Name] != nil {
				continue
			}
			key := enrolment{record.Name, record.GetSiteName(), record.Region, record.Address, role}
			if record.IsFollower {
				key.role, decoded.isJoinable[record.Name] = peer.Follower, true
			}
			if record.Maintenance {
				decoded.maintenanceNotes[record.Name] = record.MaintenanceNote
			}
			if known[key] == nil {
				known[key] = &site{enrolment: key, changed: make(chan struct{})}
			}
			decoded.sites, decoded.sitesByName[record.Name] = append(decoded.sites, known[key]), known[key]
		}
	}
	slices.SortFunc(voterSet.Voters, func(a, b system.Site) int { return cmp.Compare(a.Name, b.Name) })
	addSites(voterSet.Voters, peer.Voter)
	decoded.voters = slices.Clone(decoded.sites)
	addSites(siteList.Sites, peer.Replica)
	return decoded, cmp.Or(voterErr, joinedErr, restoreErr)
}
