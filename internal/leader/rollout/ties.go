package rollout

import (
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// canTie reports whether neither of two overrides would win at a site that sees both. Those of a site never
// tie, because those with equal selectors never share a key.
func canTie(a, b *system.Overlay) bool {
	return a.Priority == system.LabelPriority && b.Priority == system.LabelPriority &&
		!slices.Equal(a.Selectors, b.Selectors) && a.GetKeys().Overlaps(b.GetKeys())
}

// findCommonSite returns a site that sees both overlays, or "".
func (r *Roster) findCommonSite(a, b *system.Overlay) string {
	for _, name := range r.names {
		if r.isSelected(name, a.Selectors) && r.isSelected(name, b.Selectors) {
			return name
		}
	}
	return ""
}

func newTie(a, b *system.Overlay, key []byte, site string) error {
	return newConflict("site %s would have two overrides of key %.200q, for %s and for %s, and neither wins; "+
		"delete one with `epilog override del`", site, key, formatSelectors(a.Selectors), formatSelectors(b.Selectors))
}

// CheckRosterChange refuses writes if it gives a site, by a label or by enrolling it, two overrides that tie.
func (in *Input) CheckRosterChange(writes *writeset.Set) error {
	if !in.Overlays.HasOverride() || !writes.Overlaps(kv.System, rosterKeys) {
		return nil
	}
	state := &writeset.Stack{Base: in.State}
	state.Push(writeset.Layer{Set: writes})
	next, err := LoadRoster(state)
	if err != nil {
		return err
	}
	isChecked := map[[2]system.OverlayID]bool{}
	for _, site := range next.names {
		if maps.Equal(next.labels[site], in.Roster.labels[site]) {
			continue
		}
		seen := in.Overlays.selectIf(func(overlay *system.Overlay) bool {
			return overlay.Priority == system.LabelPriority && next.isSelected(site, overlay.Selectors)
		})
		for i, a := range seen {
			for _, b := range seen[:i] {
				if pair := [...]system.OverlayID{a.ID, b.ID}; !isChecked[pair] && canTie(a, b) {
					isChecked[pair] = true
					for key := range ScanCommonKeys(in.State, a, b) {
						return newTie(a, b, key, site)
					}
				}
			}
		}
	}
	return nil
}
