package service

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"time"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
)

// maxClockSkew is how far ahead of this node's clock a revocation may be dated.
// A later date would also revoke the certificate that replaces the revoked one.
const maxClockSkew = 5 * time.Minute

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)

func validateName(name string) error {
	if !namePattern.MatchString(name) {
		return errcode.New(errcode.InvalidRequest, "name is %.160q, expected a match of %s", name, namePattern)
	}
	return nil
}

func validateNode(name, address string) error {
	if err := validateName(name); err != nil {
		return err
	}
	if host, port, err := peer.SplitAddress(address); err != nil || port == 0 || host == "" {
		return errcode.New(errcode.InvalidRequest, "address of %s is %.300q, expected host:port", name, address)
	}
	return nil
}

// ListSites returns the roster, retired sites included. Each entry has the labels that are in effect for its site,
// even where an earlier release has stored others.
func (r *Read) ListSites() ([]system.Site, error) {
	entries, err := listRecords(r, system.Sites)
	if err != nil {
		return nil, err
	}
	return system.ChangeRoster(entries, nil)
}

// ListRevocations returns those of voters, former voters and system.AllNodes.
func (r *Read) ListRevocations() ([]system.Revocation, error) {
	return listRecords(r, system.Revocations)
}

// ListSitesInMaintenance returns their names, whether or not the node is ready.
func (s *Service) ListSitesInMaintenance() (names []string) {
	view := s.store.Acquire()
	defer view.Release()
	list, err := s.store.LoadSites(view)
	if err != nil {
		return nil // A damaged state has an alarm of its own.
	}
	for _, site := range list.Sites {
		if site.Maintenance && !site.Retired {
			names = append(names, site.Name)
		}
	}
	return names
}

// ListVoters returns the voters that this state records. It does not ask the leader.
// A scoped follower records none.
func (r *Read) ListVoters() ([]system.Site, error) {
	voterSet, _, err := system.VoterSets.Get(r.view, "")
	return voterSet.Voters, cmp.Or(r.Err(), err)
}

// AddSites enrols sites, or updates them. An existing site keeps the labels that are not given, and its
// prefixes if none is. It never makes a revoked certificate valid again.
func (s *Service) AddSites(ctx context.Context, caller *Caller, sites []system.Site) (uint64, error) {
	return s.updateRoster(ctx, caller, "add "+plural.FormatCount(len(sites), "site"),
		func(state kv.Reader) (changes []system.EntryChange, _ error) {
			addedCount := 0
			isListed := make(map[string]bool, len(sites))
			for _, site := range sites {
				if isListed[site.Name] {
					return nil, errcode.New(errcode.InvalidRequest, "site %s is listed twice", site.Name)
				}
				isListed[site.Name] = true
				labels, hasStatedPrefixes := site.Labels, len(site.Prefixes) > 0
				existing, _, err := system.Sites.Get(state, site.Name)
				if err == nil {
					err = cmp.Or(mergeSite(&site, existing), s.validateSite(state, &site))
				}
				if err != nil {
					return nil, err
				}
				changes = append(changes, system.EntryChange{
					Entry: site, Labels: omitRegion(labels), HasStatedPrefixes: hasStatedPrefixes,
				})
				if existing.Name == "" && !site.IsFollower {
					addedCount++
				}
			}
			return changes, s.checkReplicaCount(addedCount)
		})
}

// omitRegion drops the removal of system.RegionLabel from labels. validateSite refuses any other value of it.
func omitRegion(labels map[string]string) map[string]string {
	labels = maps.Clone(labels)
	delete(labels, system.RegionLabel)
	return labels
}

// checkReplicaCount fails if addedCount more replicas would exceed peer.MaxReplicaCount. The count is no condition
// of the write, or all concurrent enrolments would conflict. The member table has room for what they overshoot.
func (s *Service) checkReplicaCount(addedCount int) error {
	if addedCount == 0 {
		return nil
	}
	view := s.store.Acquire()
	defer view.Release()
	list, err := s.store.LoadSites(view)
	if err != nil {
		return err
	}
	replicaCount := addedCount
	for i := range list.Sites {
		if !list.Sites[i].Retired && !list.Sites[i].IsFollower {
			replicaCount++
		}
	}
	if replicaCount > peer.MaxReplicaCount {
		return errcode.New(errcode.TooLarge, "the roster would have %d replicas, over the limit of %d; "+
			"run further servers as followers", replicaCount, peer.MaxReplicaCount)
	}
	return nil
}

func (s *Service) validateSite(state kv.Reader, site *system.Site) error {
	err := validateName(site.Name)
	if site.IsFollower {
		err = cmp.Or(err, refuseVoter(state, site.Name, "choose another name"))
	} else {
		err = validateNode(site.Name, site.Address)
	}
	if err == nil && site.UsesFormat3() {
		err = cmp.Or(site.ValidateLabelsAndScope(), s.requireFormat3("a label or a site of followers"))
	}
	return err
}

// LabelSite sets labels of the site of the roster entry called name, and removes those with an empty value.
// system.SiteLabel moves only that entry.
func (s *Service) LabelSite(
	ctx context.Context, caller *Caller, name string, labels map[string]string,
) (uint64, error) {
	return s.updateRoster(ctx, caller, "label site "+name, func(state kv.Reader) ([]system.EntryChange, error) {
		entry, err := findSite(state, name)
		if err = cmp.Or(refuseVoter(state, name, "only sites have labels"), err); err != nil {
			return nil, err
		}
		// A site with replicas in several regions may take the region of any of them.
		region, changesRegion := labels[system.RegionLabel]
		selectsOwnRegion := region == entry.Region && (entry.SiteRegion != nil || entry.GetSiteName() != name)
		switch {
		case entry.Retired:
			return nil, errcode.New(errcode.InvalidRequest, "site %s is retired", name)
		case len(labels) == 0 || changesRegion && !selectsOwnRegion:
			return nil, errcode.New(errcode.InvalidRequest,
				"expected at least one label, and not %q, which `epilog site add --region` sets", system.RegionLabel)
		}
		return []system.EntryChange{{Entry: entry, Labels: labels}}, nil
	})
}

// mergeSite carries over what site omits of existing, which is zero for a new site.
func mergeSite(site *system.Site, existing system.Site) error {
	labels := site.Labels
	site.Labels, site.SiteRegion = existing.Labels, existing.SiteRegion
	site.UpdateLabels(labels)
	if len(site.Prefixes) == 0 {
		site.Prefixes = existing.Prefixes // An omission must not widen the scope. The empty prefix does.
	} else if scope := system.NewPrefixSet(site.Prefixes); scope.IsFull() {
		site.Prefixes = nil
	} else {
		site.Prefixes = scope.Prefixes
	}
	site.Maintenance, site.MaintenanceNote = site.Maintenance || existing.Maintenance, existing.MaintenanceNote
	switch {
	case existing.Name != "" && site.IsFollower != existing.IsFollower:
		return errcode.New(errcode.InvalidRequest,
			"%s cannot change between a replica and a site of followers; choose another name", site.Name)
	case site.Retired && !existing.Retired:
		return errcode.New(errcode.InvalidRequest, "site %s cannot be retired by adding it", site.Name)
	case existing.Retired && !site.Retired:
		return errcode.New(errcode.InvalidRequest, "site %s is retired; enrol it under a new name", site.Name)
	case site.RevokedBefore.After(existing.RevokedBefore):
		return validateRevocationTime(site.RevokedBefore)
	}
	site.RevokedBefore = existing.RevokedBefore
	return nil
}

func validateRevocationTime(issuedBefore time.Time) error {
	if issuedBefore.IsZero() || time.Until(issuedBefore) > maxClockSkew {
		return errcode.New(errcode.InvalidRequest, "the revocation time %s is missing or in the future",
			issuedBefore.Format(time.RFC3339))
	}
	return nil
}

func findSite(state kv.Reader, name string) (system.Site, error) {
	site, found, err := system.Sites.Get(state, name)
	if err == nil && !found {
		err = errcode.New(errcode.NotFound, "site %.160q is not on the roster", name)
	}
	return site, err
}

// refuseVoter fails with advice if name is a voter.
func refuseVoter(state kv.Reader, name, advice string) error {
	voterSet, _, err := system.VoterSets.Get(state, "")
	if voterSet.Contains(name) {
		return errcode.New(errcode.InvalidRequest, "%s is a voter; %s", name, advice)
	}
	return err
}

// SetMaintenance records whether a site is expected to be down. The message of ctx is the reason.
func (s *Service) SetMaintenance(ctx context.Context, caller *Caller, name string, isEnabled bool) (uint64, error) {
	message := "end maintenance of site " + name
	var note system.Note
	if isEnabled {
		message = "start maintenance of site " + name
		now := time.Now().UTC().Truncate(time.Second)
		note = system.Note{Author: caller.Name(), Time: now, Reason: getMessage(ctx, "")}
	}
	return updateTable(ctx, s, caller, system.Sites, message, func(state kv.Reader) ([]kv.Op, error) {
		site, err := findSite(state, name)
		err = cmp.Or(refuseVoter(state, name, "writes depend on it, so no check may ignore it by default"), err)
		hasNewReason := note.Reason != "" && note.Reason != site.MaintenanceNote.Reason
		switch {
		case err != nil || site.Maintenance == isEnabled && !hasNewReason:
			return nil, err
		case site.Retired:
			return nil, errcode.New(errcode.InvalidRequest, "site %s is retired", name)
		}
		site.Maintenance, site.MaintenanceNote = isEnabled, note
		return append(system.KeepPrefixIndex(state, name), system.Sites.Put(name, site)), nil
	})
}

// RetireSite takes an entry off the roster and revokes its certificates. With the last entry of a site it also
// revokes that site's join tokens.
func (s *Service) RetireSite(ctx context.Context, caller *Caller, name string) (uint64, error) {
	return s.updateRoster(ctx, caller, "retire site "+name, func(state kv.Reader) ([]system.EntryChange, error) {
		if err := refuseVoter(state, name, "removing the member revokes its certificates"); err != nil {
			return nil, err
		}
		site, err := findSite(state, name)
		if err != nil || site.Retired {
			return nil, err
		}
		site.Retired = true
		return []system.EntryChange{{Entry: site}}, nil
	})
}

// RevokeCertificates revokes the certificates of a node issued before issuedBefore.
// The node need not be on the roster or a voter any more.
func (s *Service) RevokeCertificates(
	ctx context.Context, caller *Caller, name string, issuedBefore time.Time,
) (uint64, error) {
	if err := cmp.Or(validateName(name), validateRevocationTime(issuedBefore)); err != nil {
		return 0, err
	}
	message := "revoke certificates of " + name
	index, err := updateTable(ctx, s, caller, system.Sites, message, func(state kv.Reader) ([]kv.Op, error) {
		site, err := findSite(state, name)
		if err != nil || !issuedBefore.After(site.RevokedBefore) {
			return nil, err
		}
		site.RevokedBefore = issuedBefore.UTC()
		return append(system.KeepPrefixIndex(state, name), system.Sites.Put(name, site)), nil
	})
	if errcode.Of(err) != errcode.NotFound {
		return index, err
	}
	return updateTable(ctx, s, caller, system.Revocations, message, func(state kv.Reader) ([]kv.Op, error) {
		existing, _, err := system.Revocations.Get(state, name)
		if err != nil || !issuedBefore.After(existing.IssuedBefore) {
			return nil, err
		}
		return []kv.Op{existing.Extend(system.Site{Name: name, Address: existing.FormerAddress}, issuedBefore)}, nil
	})
}
