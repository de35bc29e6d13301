package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
)

type limitsCommand struct {
	Show limitsShowCommand `cmd:"" default:"withargs" help:"Show the guaranteed rate, the link that it needs, and the sites that cannot carry it (the default)."`
	Set  limitsSetCommand  `cmd:"" help:"Change the guaranteed rate."`
}

type limitsSetCommand struct {
	ChangesPerSecond *int      `placeholder:"COUNT" help:"Puts and deletes a second (at first: 3300)."`
	BytesPerSecond   *byteSize `placeholder:"SIZE" help:"Keys and values a second, before compression, such as 25MB (at first: 2.5MB)."`
	messageFlags
	clientFlags
}

// byteSize is a number with an optional unit, such as 25MB or 512KiB.
type byteSize int

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt32 {
		return fmt.Errorf("size is %q, expected a number of bytes below 2GB, such as 25MB", text)
	}
	*s = byteSize(size)
	return nil
}

func (*limitsSetCommand) Help() string {
	return `The leader accepts a load within both numbers whatever the sites report, and sends large transactions faster in proportion. State only what every replica's link and CPU can carry: one that cannot falls behind, and raises an alarm. An omitted flag keeps its value.

Example:

	epilog limits set --changes-per-second 30000 --bytes-per-second 25MB`
}

func (c *limitsSetCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	var change client.GuaranteedRate
	if c.ChangesPerSecond != nil {
		change.ChangesPerSecond = *c.ChangesPerSecond
	}
	if c.BytesPerSecond != nil {
		change.BytesPerSecond = int(*c.BytesPerSecond)
	}
	// To the API, 0 means that the member stays as it is.
	hasZero := c.ChangesPerSecond != nil && *c.ChangesPerSecond == 0 ||
		c.BytesPerSecond != nil && *c.BytesPerSecond == 0
	if hasZero || change == (client.GuaranteedRate{}) {
		return newExitError(exitUsage, "expected a positive --changes-per-second, --bytes-per-second, or both")
	}
	index, err := connection.SetLimits(ctx, change, c.withMessage())
	if err == nil && !c.JSON {
		if limits, err := connection.GetLimits(ctx); err == nil { // The change is committed either way.
			defer streams.printNotice("Each replica now needs %s.", describeLink(limits))
		}
	}
	return c.reportWrite(streams, index, err)
}

type limitsShowCommand struct{ clientFlags }

func (*limitsShowCommand) Help() string { return "Example:\n\n\tepilog limits show" }

func (c *limitsShowCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	fleet, err := connection.GetFleetStatus(ctx)
	if err != nil {
		return err
	}
	result := struct {
		client.Limits
		SitesBelowRate []string `json:"sites_below_rate"`
		// SilentSites may or may not carry the rate.
		SilentSites []string `json:"silent_sites"`
	}{SitesBelowRate: []string{}, SilentSites: []string{}}
	if result.Limits, err = connection.GetLimits(ctx); err != nil {
		return err
	}
	for _, site := range fleet.Sites {
		if isBelowGuaranteedRate(&site) {
			result.SitesBelowRate = append(result.SitesBelowRate, site.Name)
		} else if site.Role == "replica" && !site.HasAnswered() {
			result.SilentSites = append(result.SilentSites, site.Name)
		}
	}
	if c.JSON {
		return printJSON(streams.stdout, result)
	}
	sites := "none"
	if len(result.SitesBelowRate) > 0 {
		sites = plural.JoinNames(result.SitesBelowRate) +
			"; widen the link, or replace the replica with a scoped follower"
	}
	if len(result.SilentSites) > 0 {
		sites += "; no answer from " + plural.JoinNames(result.SilentSites)
	}
	return errors.Join(streams.printLine("Guaranteed rate: %s", describeRate(result.GuaranteedRate)),
		streams.printLine("Each replica needs: %s", describeLink(result.Limits)),
		streams.printLine("Sites that cannot carry it: %s", sites))
}

// isBelowGuaranteedRate also goes by the last report of a site that no longer answers, as on a full link.
func isBelowGuaranteedRate(site *client.SiteStatus) bool {
	return site.Report != nil && slices.Contains(site.Report.Alarms, client.AlarmBelowGuaranteedRate)
}

func describeRate(rate client.GuaranteedRate) string {
	return fmt.Sprintf("%s changes and %s a second", humanize.Comma(int64(rate.ChangesPerSecond)),
		humanize.SIWithDigits(float64(rate.BytesPerSecond), 2, "B"))
}

func describeLink(limits client.Limits) string {
	return fmt.Sprintf("%s for values that compress as JSON does, or %s for values that do not",
		humanize.SIWithDigits(float64(limits.LinkBitsPerSecond), 1, "bit/s"),
		humanize.SIWithDigits(float64(limits.IncompressibleLinkBitsPerSecond), 1, "bit/s"))
}
