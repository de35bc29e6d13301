package system

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// Every roster entry has these labels.
const (
	// SiteLabel names the site to which the entry belongs. Its default is the entry's name.
	SiteLabel = "site"
	// RegionLabel is Site.SiteRegion, or else Site.Region.
	RegionLabel = "region"
)

// Every node holds the roster in memory, so an entry is bounded.
const (
	maxLabelCount      = 32
	maxSitePrefixCount = 256
)

// A label holds no "=", "," or space, so a selector can name it without quotes. A final "-" asks for its removal.
var (
	labelKeyPattern   = regexp.MustCompile(`^[a-z]([a-z0-9._-]{0,61}[a-z0-9])?$`)
	labelValuePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)
)

// GetSiteName returns the value of SiteLabel.
func (s *Site) GetSiteName() string { return cmp.Or(s.Labels[SiteLabel], s.Name) }

// ListLabels returns Labels together with SiteLabel and, unless it is empty, RegionLabel.
func (s *Site) ListLabels() map[string]string {
	labels := map[string]string{SiteLabel: s.Name}
	maps.Copy(labels, s.Labels)
	if region := *cmp.Or(s.SiteRegion, &s.Region); region != "" {
		labels[RegionLabel] = region
	}
	return labels
}

// UpdateLabels sets the labels of changes, and removes those with an empty value. It leaves the previous map intact.
func (s *Site) UpdateLabels(changes map[string]string) {
	labels := mergeLabels(s.Labels, changes)
	maps.DeleteFunc(labels, func(key, value string) bool { return value == "" || key == SiteLabel && value == s.Name })
	if s.Labels = labels; len(labels) == 0 {
		s.Labels = nil
	}
}

// UsesFormat3 reports whether s has a member that a node of format 2 would ignore.
func (s *Site) UsesFormat3() bool { return s.IsFollower || len(s.Labels)+len(s.Prefixes) > 0 }

// ValidateLabelsAndScope checks the members of UsesFormat3.
func (s *Site) ValidateLabelsAndScope() error {
	refuse := func(format string, arguments ...any) error {
		return errcode.New(errcode.InvalidRequest, "site %s: "+format, append([]any{s.Name}, arguments...)...)
	}
	for _, key := range slices.Sorted(maps.Keys(s.Labels)) {
		switch value := s.Labels[key]; {
		case key == RegionLabel:
			return refuse("its bundle holds the region too, so set that with `epilog site add --region`")
		case key == PercentKey:
			return refuse("label key is %q, which selectors reserve for a share of the sites", key)
		case !labelKeyPattern.MatchString(key):
			return refuse("label key is %.80q, expected a match of %s", key, labelKeyPattern)
		case !labelValuePattern.MatchString(value):
			return refuse("label %s is %.160q, expected a match of %s", key, value, labelValuePattern)
		}
	}
	switch {
	case len(s.Labels) > maxLabelCount:
		return refuse("it has %d labels, over the limit of %d", len(s.Labels), maxLabelCount)
	case len(s.Prefixes) > maxSitePrefixCount:
		return refuse("it has %d prefixes, over the limit of %d", len(s.Prefixes), maxSitePrefixCount)
	case slices.ContainsFunc(s.Prefixes, func(prefix string) bool { return len(prefix) > kv.MaxKeySize }):
		return refuse("a prefix exceeds the limit of %d bytes", kv.MaxKeySize)
	case !s.IsFollower && len(s.Prefixes) > 0:
		return refuse("a replica holds every key, so only a site of followers can have prefixes")
	case s.IsFollower && s.Address+s.FailureDomain != "":
		return refuse("a site of followers has no address and no failure domain")
	case s.IsFollower && s.GetSiteName() != s.Name:
		return refuse("a site of followers cannot be part of another; create a join token for %s instead",
			s.GetSiteName())
	}
	return nil
}

// PrefixSet is the user keys under some prefixes. The zero value holds none.
type PrefixSet struct {
	// Prefixes are in order, and none starts with another.
	Prefixes []string
}

// NewPrefixSet returns the keys under prefixes, or every key if there is no prefix.
func NewPrefixSet(prefixes []string) PrefixSet {
	if len(prefixes) == 0 {
		return PrefixSet{Prefixes: []string{""}}
	}
	var scope PrefixSet
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if count := len(scope.Prefixes); count == 0 || !strings.HasPrefix(prefix, scope.Prefixes[count-1]) {
			scope.Prefixes = append(scope.Prefixes, prefix)
		}
	}
	return scope
}

// IsFull reports whether s holds every key.
func (s PrefixSet) IsFull() bool { return len(s.Prefixes) == 1 && s.Prefixes[0] == "" }

// Intersect returns the keys that are in both sets, which may be none.
func (s PrefixSet) Intersect(other PrefixSet) (common PrefixSet) {
	for _, prefix := range s.Prefixes {
		for _, otherPrefix := range other.Prefixes {
			if strings.HasPrefix(prefix, otherPrefix) || strings.HasPrefix(otherPrefix, prefix) {
				common.Prefixes = append(common.Prefixes, max(prefix, otherPrefix))
			}
		}
	}
	return common
}

// FindSiteEntry returns a roster entry of the site called siteName, or a NotFound error. It is the entry of that
// name if possible. A retired site of followers is never found, even if a replica has its label: that replica has
// no prefixes, so retiring the site would widen the scope of its tokens.
func FindSiteEntry(state kv.Reader, siteName string) (Site, error) {
	isMember := func(entry Site) bool { return !entry.Retired && entry.GetSiteName() == siteName }
	named, found, err := Sites.Get(state, siteName)
	if err != nil || found && isMember(named) {
		return named, err
	}
	entries, err := Sites.List(state)
	switch index := slices.IndexFunc(entries, isMember); {
	case err != nil:
		return Site{}, err
	case index >= 0 && !named.IsFollower:
		return entries[index], nil
	case found && !named.Retired:
		return Site{}, errcode.New(errcode.NotFound, "%s is a replica of site %s", siteName, named.GetSiteName())
	case found:
		return Site{}, errcode.New(errcode.NotFound, "site %s is retired", siteName)
	}
	return Site{}, errcode.New(errcode.NotFound, "site %.160q is not on the roster", siteName)
}
