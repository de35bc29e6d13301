package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// selectorFlags is embedded by each command that checks the fleet.
type selectorFlags struct {
	Site       siteLabels  `group:"Sites:" placeholder:"NAME" help:"Check these sites or nodes, in maintenance or not (default: every node that is not in maintenance)."`
	Region     siteLabels  `group:"Sites:" placeholder:"REGION" help:"Check the nodes of these regions."`
	MinPercent *percentage `group:"Sites:" placeholder:"PERCENT" help:"Share of the checked nodes that must pass (default: 100)."`
}

// siteLabels keeps an unset shell variable from changing which sites are checked.
type siteLabels []string

func (l siteLabels) AfterApply() error {
	if len(l) == 0 || slices.Contains(l, "") {
		return errors.New("--site or --region is empty")
	}
	return nil
}

type percentage float64

func (p *percentage) Validate() error {
	if p != nil && !apitypes.IsValidPercent(float64(*p)) {
		return fmt.Errorf("%v is not above 0 and up to 100", *p)
	}
	return nil
}

func (f *selectorFlags) namesSites() bool { return len(f.Site)+len(f.Region) > 0 }

func (f *selectorFlags) hasSelection() bool { return f.namesSites() || f.MinPercent != nil }

func (f *selectorFlags) buildSelector() client.SiteSelector {
	selector := client.SiteSelector{Sites: f.Site, Regions: f.Region}
	if f.MinPercent != nil {
		selector.MinPercent = float64(*f.MinPercent)
	}
	return selector
}

// siteCheck is the outcome of one test of each selected node's status.
type siteCheck struct {
	// failed omits the sites that maintenance exempts, which are in exempt if they did not pass.
	failed, exempt         []client.SiteStatus
	siteCount, neededCount int
}

// checkSites applies hasPassed, which may set the site's Reason, to each of sites.
func (f *selectorFlags) checkSites(sites []client.SiteStatus, hasPassed func(*client.SiteStatus) bool) siteCheck {
	selector, check := f.buildSelector(), siteCheck{}
	for _, site := range sites {
		isExempt := selector.IsExempt(site.Name, site.Maintenance)
		if !isExempt {
			check.siteCount++
		}
		switch {
		case hasPassed(&site):
		case isExempt:
			check.exempt = append(check.exempt, site)
		default:
			check.failed = append(check.failed, site)
		}
	}
	check.neededCount = selector.CountNeeded(check.siteCount)
	return check
}

func (c *siteCheck) listUnpassed() []client.SiteStatus { return slices.Concat(c.failed, c.exempt) }

// buildError returns nil if enough nodes have passed, and otherwise names the others after description.
func (c *siteCheck) buildError(description string) error {
	switch {
	case c.siteCount == 0:
		return apitypes.ErrNothingSelected
	case c.siteCount-len(c.failed) >= c.neededCount:
		return nil
	}
	return newExitError(exitCheckFailed, "%s %s", description, joinSiteNames(c.failed))
}

func joinSiteNames(sites []client.SiteStatus) string {
	names := make([]string, len(sites))
	for i := range sites {
		names[i] = sites[i].Name
	}
	return plural.JoinNames(names)
}

// describeCoverage returns "all 12 nodes", or "11 of 12 nodes".
func describeCoverage(passedCount, siteCount int) string {
	if passedCount == siteCount {
		return fmt.Sprintf("all %d nodes", siteCount)
	}
	return fmt.Sprintf("%d of %d nodes", passedCount, siteCount)
}

// describeExceptions returns the end of a successful check's line: the sites that it does not vouch for.
func describeExceptions(unconfirmed, inMaintenance []string) (suffix string) {
	if len(unconfirmed) > 0 {
		suffix += "; not confirmed by " + plural.JoinNames(unconfirmed)
	}
	if len(inMaintenance) > 0 {
		suffix += "; in maintenance: " + plural.JoinNames(inMaintenance)
	}
	return suffix
}
