package rollout

import (
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// Roster is the sites of one state, with the labels by which selectors pick them. It is immutable.
type Roster struct {
	// names is in order.
	names  []string
	labels map[string]map[string]string
}

// LoadRoster reads the roster of state.
func LoadRoster(state kv.Reader) (*Roster, error) {
	labels, err := system.ListSiteLabels(state)
	return &Roster{names: slices.Sorted(maps.Keys(labels)), labels: labels}, err
}

// ListAllSites returns every site, in order. The caller must not modify the list.
func (r *Roster) ListAllSites() []string { return r.names }

// ListSites returns, in order, the sites that one of selectors picks.
func (r *Roster) ListSites(selectors ...system.Selector) (names []string) {
	for _, name := range r.names {
		if r.isSelected(name, selectors) {
			names = append(names, name)
		}
	}
	return names
}

// isSelected is false for a site that is not on the roster.
func (r *Roster) isSelected(name string, selectors []system.Selector) bool {
	labels := r.labels[name]
	return labels != nil && slices.ContainsFunc(selectors, func(s system.Selector) bool { return s.Matches(labels) })
}

// checkSelectors refuses a selector that picks no site. It is probably misspelled, and a stage
// without sites would pass any check of their health.
func (r *Roster) checkSelectors(selectors []system.Selector) error {
	for _, selector := range selectors {
		if !slices.ContainsFunc(r.names, func(name string) bool { return selector.Matches(r.labels[name]) }) {
			return errcode.New(errcode.InvalidRequest, "selector %s matches none of the %d sites; "+
				"`epilog site list` shows their labels", selector, len(r.names))
		}
	}
	return nil
}
