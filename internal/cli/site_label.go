package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/model/system"
)

type siteLabelCommand struct {
	Name    string   `arg:"" help:"Name of the site."`
	Changes []string `arg:"" name:"label" sep:"none" help:"KEY=VALUE sets a label, and KEY- removes one."`
	messageFlags
	clientFlags
}

func (*siteLabelCommand) Help() string {
	return `Every roster entry has the labels region and site. The default of site is the entry's name; replicas with the same value are one site, and share all other labels.

Examples:

	epilog site label fra-1 ring=canary tier=large
	epilog site label fra-1 ring-
	epilog site label fra-2 site=fra-1`
}

func (c *siteLabelCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	labels := map[string]string{}
	for _, change := range c.Changes {
		key, value, isAssignment := strings.Cut(change, "=")
		isRemoval := !isAssignment && strings.HasSuffix(key, "-")
		if isRemoval {
			key = strings.TrimSuffix(key, "-")
		}
		if _, isRepeated := labels[key]; isRepeated {
			return newExitError(exitUsage, "label %q is given twice", key)
		} else if key == "" || value == "" && !isRemoval {
			return newExitError(exitUsage, "label is %q, expected KEY=VALUE, or KEY- to remove one", change)
		}
		labels[key] = value
	}
	index, err := connection.LabelSite(ctx, c.Name, labels, c.withMessage())
	return c.reportWrite(streams, index, err)
}

// formatLabels includes the label region only if it is not the entry's own region.
func formatLabels(site *client.Site) string {
	labels := map[string]string{}
	if maps.Copy(labels, site.Labels); site.SiteRegion != nil {
		labels[system.RegionLabel] = *site.SiteRegion
	}
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ",")
}

// describeAddress says what a site of followers stores, since it has no address.
func describeAddress(site *client.Site) string {
	switch {
	case !site.IsFollower:
		return site.Address
	case len(site.Prefixes) == 0:
		return "followers"
	}
	return fmt.Sprintf("followers of %q", site.Prefixes)
}

func (c *siteAddCommand) addFollowerSite(ctx context.Context, streams *console, connection *client.Client) error {
	if c.Name == "" || c.Address+c.FailureDomain+c.From != "" || c.TLS {
		return newExitError(exitUsage, "--follower needs a name, and takes no --address, --failure-domain, --from or "+
			"--tls; `epilog cert tls NAME --host HOST` issues a certificate for followers")
	}
	// An unset variable in a script must not silently give a partner every key.
	if slices.Contains(c.Prefix, "") {
		question := fmt.Sprintf("let site %q store every key, because a prefix is empty", c.Name)
		if err := c.confirm(ctx, streams, question); err != nil {
			return err
		}
	}
	roster, err := connection.ListSites(ctx, client.WithLinearizable())
	if err != nil {
		return err
	}
	site := client.Site{Name: c.Name, Region: c.Region, IsFollower: true, Prefixes: c.Prefix}
	rosterIndex := slices.IndexFunc(roster, func(other client.Site) bool { return other.Name == c.Name })
	if rosterIndex >= 0 {
		site.Region = cmp.Or(site.Region, roster[rosterIndex].Region)
	}
	index, err := connection.AddSites(ctx, []client.Site{site}, c.withMessage())
	if err == nil && !c.JSON && rosterIndex < 0 {
		defer streams.printNotice("Its servers need a join token: epilog token create %s-servers --join %[1]s", c.Name)
	}
	return c.reportWrite(streams, index, err)
}
