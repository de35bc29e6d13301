package apitypes

import (
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// ErrNothingSelected refuses a check that would pass without looking at any node.
var ErrNothingSelected = errcode.New(errcode.InvalidRequest,
	"no selected site is out of maintenance; name a site to check it during its maintenance")

// SiteSelector says which nodes must pass a check. The zero value requires every
// voter, and every site that is not in maintenance.
type SiteSelector struct {
	// Sites, Regions and Only, unless all are empty, select the nodes that any of them lists. A name in Sites is that
	// of a node, or the label "site".
	Sites, Regions []string
	// Only holds the selectors of a rollout or an override, such as "ring=canary". They match no voter.
	Only []string
	// Role, if set, narrows the selection to "voter", "replica" or "follower", a site of only followers.
	Role string
	// MinPercent is the share of the selected nodes that must pass. 0 means 100.
	MinPercent float64
}

// IsValidPercent reports whether percent is a meaningful MinPercent.
func IsValidPercent(percent float64) bool { return percent > 0 && percent <= 100 }

// Matches reports whether s selects a node. matchesOnly says whether the labels of its site match one of Only.
func (s *SiteSelector) Matches(name, region, role string, matchesOnly bool) bool {
	isListed := len(s.Sites)+len(s.Regions)+len(s.Only) == 0 || matchesOnly ||
		slices.Contains(s.Sites, name) || slices.Contains(s.Regions, region)
	return isListed && (s.Role == "" || s.Role == role)
}

// IsExempt reports whether a selected site need not pass. One that Sites names always must.
func (s *SiteSelector) IsExempt(name string, isInMaintenance bool) bool {
	return isInMaintenance && !slices.Contains(s.Sites, name)
}

// CountNeeded returns how many of siteCount nodes must pass, rounded up.
func (s *SiteSelector) CountNeeded(siteCount int) int {
	if s.MinPercent == 0 {
		return siteCount
	}
	// The margin keeps a binary rounding error from requiring one node more.
	const margin = 1e-9
	return max(1, int(math.Ceil(s.MinPercent*float64(siteCount)/100-margin)))
}

// StatusQuery is the parameters of GET /v1/fleet/status.
type StatusQuery struct {
	SiteSelector
	// MayReuse accepts reports from shortly before the request, which suits a display.
	// A check must not, or it could pass a site that has just been stopped.
	MayReuse bool
}

// WaitQuery is the parameters of GET /v1/fleet/wait.
type WaitQuery struct {
	Index uint64
	SiteSelector
	// RenderPrefix, if set, makes a node count only once its renderers of keys under
	// that prefix have installed Index.
	RenderPrefix *string
	// MaxReadbackAge, unless it is 0, also requires that their last readbacks, if they make any, began at most that
	// long before the request. Without it, a request for an index that is already confirmed checks nothing anew.
	MaxReadbackAge time.Duration
}
