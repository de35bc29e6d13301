package fleet

import (
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
)

// A wait counts nodes, and a rollout selects sites. This file restates the result of a wait by site.

// listExemptSites returns, in order, the selected sites that have no required node.
func (s *selection) listExemptSites() []string {
	isExempt := maps.Clone(s.wholeSites)
	for _, node := range s.required {
		delete(isExempt, node.siteName)
	}
	return slices.Sorted(maps.Keys(isExempt))
}

// listConfirmedSites returns, in order, the sites of the nodes that counted has confirmed.
func (w *indexWait) listConfirmedSites(counted *tally) []string {
	isBehind, isConfirmed := map[*site]bool{}, map[string]bool{}
	for _, node := range counted.behind {
		isBehind[node] = true
	}
	for _, node := range w.selected.required {
		if !isBehind[node] && (node.role != peer.Follower || w.coversSiteScope(node, counted)) {
			isConfirmed[node.siteName] = true
		}
	}
	return slices.Sorted(maps.Keys(isConfirmed))
}

// coversSiteScope reports whether the followers of a site without a replica together store all that the site may store
// under the prefix of the wait. Their tokens may allow less, and their index then says nothing about the other keys.
func (w *indexWait) coversSiteScope(node *site, counted *tally) bool {
	if w.query.RenderPrefix == nil {
		return true
	}
	var stored []string
	for _, follower := range counted.census.listRegistered(node) {
		stored = append(stored, system.NewPrefixSet(follower.Report.Prefixes).Prefixes...)
	}
	entries := w.roster.siteList.Sites
	i, found := slices.BinarySearchFunc(entries, node.name, func(entry system.Site, name string) int {
		return strings.Compare(entry.Name, name)
	})
	if !found || len(stored) == 0 {
		return false
	}
	needed := system.NewPrefixSet(entries[i].Prefixes).Intersect(system.NewPrefixSet([]string{*w.query.RenderPrefix}))
	return slices.Equal(needed.Intersect(system.NewPrefixSet(stored)).Prefixes, needed.Prefixes)
}
