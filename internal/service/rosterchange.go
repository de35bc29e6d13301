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
		return s.planRosterChange(state, changes)
	}
	return s.commitPlan(ctx, caller, system.Sites.Range(), message, plan, system.Tokens.Range(),
		system.Overlays.Range())
}

func (s *Service) planRosterChange(state kv.Reader, changes []system.EntryChange) (ops []kv.Op, _ error) {
	before, err := s.loadAffectedEntries(state, changes)
	if err != nil {
		return nil, err
	}
	after, err := system.ChangeRoster(before, changes)
	if err != nil {
		return nil, err
	}
	change := newRosterChange(before, after)
	// A retirement also revokes certificates, so nothing about the entries may prevent it.
	isRetirement := !slices.ContainsFunc(changes, func(c system.EntryChange) bool { return !c.Entry.Retired })
	for i := range after {
		entry := &after[i]
		if entry.Equal(change.existing[entry.Name]) && (entry.Retired || !change.isJoined[entry.GetSiteName()]) {
			continue
		}
		if !isRetirement {
			err = cmp.Or(err, s.validateSite(state, entry), change.checkSiteName(entry))
		}
		ops = append(ops, system.Sites.Put(entry.Name, *entry))
	}
	for _, siteName := range slices.Sorted(maps.Keys(change.movedTo)) {
		if err == nil && change.labelsAfter[siteName] == nil {
			err = change.refuseDependents(state, siteName)
		}
	}
	if err != nil {
		return nil, err
	}
	revocations, err := change.buildRevocations(state)
	return append(ops, revocations...), err
}

// loadAffectedEntries returns the argument of system.ChangeRoster for changes.
//
// It finds their names in a view whose reads are no conditions of the write, so that changes of different sites do
// not conflict. An entry that joins a site meanwhile is noticed all the same, because that commit rewrites the
// site's other entries. Only the founding of a site under another name than its entry's depends on the whole roster.
func (s *Service) loadAffectedEntries(state kv.Reader, changes []system.EntryChange) (entries []system.Site, _ error) {
	view := s.store.Acquire() // It is no older than state.
	defer view.Release()
	list, err := s.store.LoadSites(view)
	if err != nil {
		return nil, err
	}
	isAffectedSite, isAffectedEntry := map[string]bool{}, map[string]bool{}
	for _, change := range changes {
		entry, _, err := system.Sites.Get(state, change.Entry.Name)
		entry.Name = change.Entry.Name
		previousName := entry.GetSiteName()
		entry.UpdateLabels(change.Labels)
		if name := entry.GetSiteName(); err == nil && name != previousName && !isAffectedSite[name] {
			_, err = system.FindSiteEntry(state, name) // It reads the whole roster unless an entry has that name.
		}
		if err != nil && errcode.Of(err) != errcode.NotFound {
			return nil, err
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
	// movedTo has, for each site that an entry leaves for another, the name of that other.
	movedTo map[string]string
}

func newRosterChange(before, after []system.Site) *rosterChange {
	c := &rosterChange{
		existing: map[string]system.Site{}, isJoined: map[string]bool{}, hasRetiredEntry: map[string]bool{},
		labelsBefore: system.BuildSiteLabels(before), labelsAfter: system.BuildSiteLabels(after),
		movedTo: map[string]string{},
	}
	for _, entry := range before {
		c.existing[entry.Name] = entry
	}
	for _, entry := range after {
		existing, wasEnrolled := c.existing[entry.Name]
		switch siteName := entry.GetSiteName(); {
		case entry.Retired:
			c.hasRetiredEntry[siteName] = true
		case !wasEnrolled:
			c.isJoined[siteName] = true
		case existing.GetSiteName() != siteName:
			c.isJoined[siteName], c.movedTo[existing.GetSiteName()] = true, siteName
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
func (c *rosterChange) refuseDependents(state kv.Reader, siteName string) error {
	tokens, tokenErr := system.Tokens.List(state)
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
func (c *rosterChange) buildRevocations(state kv.Reader) (ops []kv.Op, err error) {
	isRevoked := map[string]bool{}
	for siteName := range c.hasRetiredEntry {
		if existedBefore := c.labelsBefore[siteName] != nil; existedBefore != (c.labelsAfter[siteName] != nil) {
			isRevoked[siteName] = true
		}
	}
	if len(isRevoked) == 0 {
		return nil, nil
	}
	tokens, err := system.Tokens.List(state)
	for _, token := range tokens {
		if isRevoked[token.Join] {
			ops = append(ops, system.Tokens.Delete(token.SecretHash))
		}
	}
	return ops, err
}
