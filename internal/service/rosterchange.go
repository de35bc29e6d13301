package service

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// This file plans each change of the roster that can add an entry to a site, remove one, or change its labels.
//
// Tokens and selectors refer to a site by its name, which exists only while some entry has it. So a change that takes
// the last entry from a site must account for them. A retirement revokes the site's join tokens. Any other such change
// is refused while a token or an overlay depends on the site, because its followers would be cut off and its readers
// would lose their overrides, while every check of the remaining sites passes.

// maxNamedDependents bounds the message of a refusal.
const maxNamedDependents = 10

// updateRoster commits the changes that listChanges returns for a state, with what they imply for other records.
func (s *Service) updateRoster(
	ctx context.Context, caller *Caller, message string, listChanges func(kv.Reader) ([]system.EntryChange, error),
) (uint64, error) {
	if err := caller.CheckAdmin(); err != nil {
		return 0, err
	}
	plan := func(state kv.Reader) ([]kv.Op, error) {
		changes, err := listChanges(state)
		if err != nil || len(changes) == 0 {
			return nil, err
		}
		view := s.store.Acquire()
		defer view.Release()
		ops, err := s.planRosterChange(state, view, changes)
		return ops, cmp.Or(checkIntact(view), err)
	}
	return s.commitPlan(ctx, caller, system.Sites.Range(), message, plan, system.SiteNames.Range(),
		system.JoinedSites.Range(), system.TokenSites.Range(), system.Overlays.Range())
}

// planRosterChange scans the roster and the tokens only in view, which is no older than state, and whose reads are no
// conditions of the write. With a condition on a whole table, a distant node would lose every attempt while nearer
// ones change other sites or create unrelated tokens.
func (s *Service) planRosterChange(
	state kv.Reader, view *store.View, changes []system.EntryChange,
) (ops []kv.Op, _ error) {
	before, err := s.loadAffectedEntries(state, view, changes)
	if err != nil {
		return nil, err
	}
	after, err := system.ChangeRoster(before, changes)
	if err != nil {
		return nil, err
	}
	restores, err := system.Restores.List(view)
	if err != nil {
		return nil, err
	}
	hasStatedPrefixes := map[string]bool{}
	for _, c := range changes {
		hasStatedPrefixes[c.Entry.Name] = c.HasStatedPrefixes && c.Entry.IsFollower && !c.Entry.Retired
	}
	change := newRosterChange(before, after)
	// A retirement also revokes certificates, so nothing about the entries may prevent it.
	isRetirement := !slices.ContainsFunc(changes, func(c system.EntryChange) bool { return !c.Entry.Retired })
	for i := range after {
		entry := &after[i]
		isRedundant := entry.Equal(change.existing[entry.Name]) &&
			(entry.Retired || !change.isJoined[entry.GetSiteName()])
		isStated := hasStatedPrefixes[entry.Name]
		if isRedundant && (!isStated || !system.ArePrefixesOlderThan(state, entry.Name, restores)) {
			continue
		}
		if entry.IsFollower && !entry.Retired && !isStated {
			ops = append(ops, system.KeepPrefixIndex(state, entry.Name)...)
		}
		if !isRetirement {
			err = cmp.Or(err, s.validateSite(state, entry), change.checkSiteName(entry))
		}
		ops = append(ops, system.Sites.Put(entry.Name, *entry))
	}
	for _, siteName := range slices.Sorted(maps.Keys(change.isJoinedByOtherName)) {
		ops = append(ops, system.SiteNames.Put(siteName, true))
	}
	for _, siteName := range slices.Sorted(maps.Keys(change.movedTo)) {
		if err == nil && change.labelsAfter[siteName] == nil {
			err = change.refuseDependents(state, view, siteName)
		}
	}
	if err != nil {
		return nil, err
	}
	revocations, err := change.buildRevocations(state, view)
	return append(ops, revocations...), err
}

// loadAffectedEntries returns the argument of system.ChangeRoster for changes.
//
// It finds their names in view. An entry that joins a site meanwhile is noticed all the same, because that commit
// rewrites the site's other entries. One that founds it puts its record in system.Sites or in system.SiteNames.
func (s *Service) loadAffectedEntries(
	state kv.Reader, view *store.View, changes []system.EntryChange,
) (entries []system.Site, _ error) {
	list, err := s.store.LoadSites(view)
	if err != nil {
		return nil, err
	}
	isAffectedSite, isAffectedEntry := map[string]bool{}, map[string]bool{}
	for _, change := range changes {
		entry, isEnrolled, err := system.Sites.Get(state, change.Entry.Name)
		if err != nil {
			return nil, err
		}
		entry.Name = change.Entry.Name
		previousName := entry.GetSiteName()
		entry.UpdateLabels(change.Labels)
		if name := entry.GetSiteName(); !isEnrolled || name != previousName {
			dependOnRecords(state, system.Sites.Key(name), system.SiteNames.Key(name))
		}
		isAffectedEntry[entry.Name] = true
		isAffectedSite[previousName], isAffectedSite[entry.GetSiteName()] = true, true
	}
	for i := range list.Sites {
		if entry := &list.Sites[i]; isAffectedSite[entry.GetSiteName()] {
			isAffectedEntry[entry.Name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(isAffectedEntry)) {
		if entry, found, err := system.Sites.Get(state, name); err != nil {
			return nil, err
		} else if found {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// rosterChange compares the argument of system.ChangeRoster with its result.
type rosterChange struct {
	existing map[string]system.Site
	// labelsBefore and labelsAfter have the sites with an entry that is not retired.
	labelsBefore, labelsAfter map[string]map[string]string
	// isJoined has each site that gains an entry, and hasRetiredEntry each that has one afterwards.
	isJoined, hasRetiredEntry map[string]bool
	// isJoinedByOtherName has each site that gains an entry whose name is not the site's.
	isJoinedByOtherName map[string]bool
	// movedTo has, for each site that an entry leaves for another, the name of that other.
	movedTo map[string]string
}

func newRosterChange(before, after []system.Site) *rosterChange {
	c := &rosterChange{
		existing: map[string]system.Site{}, isJoined: map[string]bool{}, hasRetiredEntry: map[string]bool{},
		labelsBefore: system.BuildSiteLabels(before), labelsAfter: system.BuildSiteLabels(after),
		movedTo: map[string]string{}, isJoinedByOtherName: map[string]bool{},
	}
	for _, entry := range before {
		c.existing[entry.Name] = entry
	}
	for _, entry := range after {
		existing, wasEnrolled := c.existing[entry.Name]
		switch siteName := entry.GetSiteName(); {
		case entry.Retired:
			c.hasRetiredEntry[siteName] = true
		case !wasEnrolled || existing.GetSiteName() != siteName:
			if c.isJoined[siteName] = true; wasEnrolled {
				c.movedTo[existing.GetSiteName()] = siteName
			}
			if entry.Name != siteName {
				c.isJoinedByOtherName[siteName] = true
			}
		}
	}
	return c
}

// checkSiteName refuses an entry whose site system.FindSiteEntry would never find.
func (c *rosterChange) checkSiteName(entry *system.Site) error {
	if named := c.existing[entry.GetSiteName()]; named.IsFollower && named.Retired && !entry.Retired {
		return errcode.New(errcode.InvalidRequest, "%s cannot be part of site %s, which is a retired site of "+
			"followers; choose another value for its label %s", entry.Name, named.Name, system.SiteLabel)
	}
	return nil
}

// refuseDependents fails if a token names the site called siteName, whose last entry moves to another site, or if an
// overlay selects it but not that other.
func (c *rosterChange) refuseDependents(state kv.Reader, view *store.View, siteName string) error {
	dependOnRecords(state, system.JoinedSites.Key(siteName), system.TokenSites.Key(siteName))
	tokens, tokenErr := system.Tokens.List(view)
	overlays, overlayErr := system.ListOverlays(state)
	var dependents []string
	for _, token := range tokens {
		if token.Join == siteName || token.Site == siteName {
			dependents = append(dependents, "token "+token.Name)
		}
	}
	for i := range overlays {
		overlay, before := &overlays[i], c.labelsBefore[siteName]
		if overlay.IsSeenBy(before) && !overlay.IsSeenBy(c.labelsAfter[c.movedTo[siteName]]) {
			index := slices.IndexFunc(overlay.Selectors, func(s system.Selector) bool { return s.Matches(before) })
			dependents = append(dependents,
				fmt.Sprintf("the %s of %.100q for %s", overlay.Kind, overlay.Prefix, overlay.Selectors[index]))
		}
	}
	if err := cmp.Or(tokenErr, overlayErr); err != nil || len(dependents) == 0 {
		return err
	}
	slices.Sort(dependents)
	if dependents = slices.Compact(dependents); len(dependents) > maxNamedDependents {
		dependents = append(dependents[:maxNamedDependents], fmt.Sprint(len(dependents)-maxNamedDependents, " more"))
	}
	return errcode.New(errcode.InvalidRequest, "the label %s=%s would end site %s, on which these depend: %s; replace "+
		"the tokens, and end the overrides and rollouts or let them select site %[2]s too",
		system.SiteLabel, c.movedTo[siteName], siteName, strings.Join(dependents, ", "))
}

// buildRevocations deletes the join tokens of each site that the change retires. It does so again when the name of
// a retired site is reused, because an earlier release or a restore may have retired it and left its tokens.
func (c *rosterChange) buildRevocations(state kv.Reader, view *store.View) (ops []kv.Op, err error) {
	isRevoked := map[string]bool{}
	for siteName := range c.hasRetiredEntry {
		if existedBefore := c.labelsBefore[siteName] != nil; existedBefore != (c.labelsAfter[siteName] != nil) {
			isRevoked[siteName] = true
			dependOnRecords(state, system.JoinedSites.Key(siteName))
		}
	}
	if len(isRevoked) == 0 {
		return nil, nil
	}
	tokens, err := system.Tokens.List(view)
	for _, token := range tokens {
		if isRevoked[token.Join] {
			ops = append(ops, system.Tokens.Delete(token.SecretHash))
		}
	}
	return ops, err
}

// pinSiteEntry is system.FindSiteEntry for a plan, whose write then depends on that entry alone.
func (s *Service) pinSiteEntry(state kv.Reader, siteName string) (system.Site, error) {
	view := s.store.Acquire() // It is no older than state.
	defer view.Release()
	entry, err := system.FindSiteEntry(view, siteName)
	dependOnRecords(state, system.Sites.Key(entry.Name))
	return entry, cmp.Or(checkIntact(view), err)
}
