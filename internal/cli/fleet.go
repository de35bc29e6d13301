package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

type statusCommand struct {
	Stale bool   `xor:"view" help:"List only the sites that are behind, are unreachable or report an alarm, and exit with code 9 if there are any."`
	Site  string `xor:"view" placeholder:"NAME" help:"Show one site in detail: parents, loss, disk and catch-up."`
	clientFlags
}

func (*statusCommand) Help() string {
	return `The node that answers polls every site. REPORT is the age of a site's last answer.

Examples:

	epilog status
	epilog status --stale
	epilog status --site replica-1`
}

func (c *statusCommand) Run(ctx context.Context, streams *console) error {
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	fleet, err := connection.GetFleetStatus(ctx)
	if err != nil {
		return err
	}
	if c.Site == "" {
		return c.printFleet(streams, fleet)
	}
	index := slices.IndexFunc(fleet.Sites, func(site client.SiteStatus) bool { return site.Name == c.Site })
	if index < 0 {
		return newExitError(exitNotFound, "site %q is not on the roster", c.Site)
	}
	if c.JSON {
		return printJSON(streams.stdout, fleet.Sites[index])
	}
	return printSiteDetail(streams, &fleet.Sites[index])
}

func (c *statusCommand) printFleet(streams *console, fleet client.FleetStatus) error {
	siteCount := len(fleet.Sites)
	stale := slices.DeleteFunc(slices.Clone(fleet.Sites), func(site client.SiteStatus) bool {
		return site.State == client.SiteCurrent
	})
	if c.Stale {
		// A voter that does not vote is current, yet a rolling restart must wait for it.
		fleet.Sites = slices.DeleteFunc(fleet.Sites, func(site client.SiteStatus) bool {
			return site.State == client.SiteCurrent && (site.Report == nil || len(site.Report.Alarms) == 0)
		})
	}
	var tableErr, staleErr error
	if !c.JSON && len(fleet.Sites) > 0 {
		tableErr = printSites(streams, fleet.Sites)
	}
	if c.Stale && len(stale) > 0 {
		staleErr = newExitError(exitCheckFailed, "not current: %s", joinSiteNames(stale))
	} else if c.Stale && len(fleet.Sites) > 0 {
		staleErr = newExitError(exitCheckFailed, "alarms at: %s", joinSiteNames(fleet.Sites))
	}
	return errors.Join(tableErr, staleErr, c.printResult(streams, fleet, "index %d, leader %s, %d of %d nodes current",
		fleet.Index, cmp.Or(fleet.Leader, "unknown"), siteCount-len(stale), siteCount))
}

func joinSiteNames(sites []client.SiteStatus) string {
	const maxNameCount = 20
	var names []string
	for _, site := range sites[:min(len(sites), maxNameCount)] {
		names = append(names, site.Name)
	}
	if len(sites) > maxNameCount {
		names = append(names, fmt.Sprintf("and %d more", len(sites)-maxNameCount))
	}
	return strings.Join(names, ", ")
}

func printSites(streams *console, sites []client.SiteStatus) error {
	return printTable(streams, outputFlags{}, sites, "NAME ROLE REGION STATE INDEX STALENESS REPORT DETAIL",
		func(site client.SiteStatus) []any {
			index, reportAge, details := "", "", []string{site.Reason}
			if site.Report != nil {
				index, reportAge = fmt.Sprint(site.Report.AppliedIndex), formatMilliseconds(site.ReportAgeMs)
				details = append(details, site.Report.Alarms...)
			}
			detail := strings.TrimPrefix(strings.Join(details, "; "), "; ")
			return []any{
				site.Name, describeRole(&site), site.Region, site.State, index, formatMilliseconds(site.StalenessMs),
				reportAge, detail,
			}
		})
}

func describeRole(site *client.SiteStatus) string {
	if site.State == client.SiteCurrent && site.Report != nil && site.Report.IsLeader {
		return "leader"
	}
	return site.Role
}

func formatBytes(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }

func printSiteDetail(streams *console, site *client.SiteStatus) error {
	table := terminal.NewTable(streams.stdout)
	addRow := func(label, format string, arguments ...any) {
		if text := fmt.Sprintf(format, arguments...); text != "" {
			table.AddRow(label+":", text)
		}
	}
	addRow("Name", "%s (%s at %s)", site.Name, describeRole(site), site.Address)
	addRow("Region", "%s", site.Region)
	addRow("State", "%s", site.State)
	addRow("Reason", "%s", site.Reason)
	addRow("Staleness", "%s", formatMilliseconds(site.StalenessMs))
	addRow("Membership", "%s", site.MembershipHint)
	report := site.Report
	if report == nil {
		addRow("Report age", "the site has not answered")
		return table.Flush()
	}
	addRow("Report age", "%s", formatMilliseconds(site.ReportAgeMs))
	addRow("Not ready", "%s", report.NotReadyReason)
	addRow("Index", "%d applied, %d known to be committed", report.AppliedIndex, report.KnownCommitIndex)
	if catchup := report.Catchup; catchup != nil {
		addRow("Catch-up", "%s, %s of %s", catchup.Phase, formatBytes(catchup.DoneBytes),
			formatBytes(catchup.TotalBytes))
	}
	for _, parent := range report.Parents {
		addRow("Parent", "%s, round trip %.1f ms, loss %.1f%%", parent.Name, parent.RoundTripMs, 100*parent.Loss)
	}
	addRow("Children", "%d", report.ChildCount)
	addRow("Disk", "%s used, %s free", formatBytes(report.Disk.UsedBytes), formatBytes(report.Disk.FreeBytes))
	addRow("Disk error", "%s", report.Disk.Error)
	addRow("Snapshots", "%d installed", report.SnapshotsInstalled)
	addRow("Started", "%s", formatTime(report.StartedAt))
	addRow("Version", "%s", report.Version)
	for _, alarm := range report.Alarms {
		addRow("Alarm", "%s", alarm)
	}
	return table.Flush()
}

type waitCommand struct {
	Index   uint64        `arg:"" help:"Index that a write returned."`
	Timeout time.Duration `default:"1m" help:"How long to wait."`
	clientFlags
}

func (*waitCommand) Help() string {
	return `Every voter and every site on the roster counts, reachable or not. At the timeout, the command names the rest and exits with code 9.

Example:

	epilog wait 42 --timeout 10s`
}

func (c *waitCommand) Run(ctx context.Context, streams *console) error {
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	result, err := waitForFleet(ctx, streams, connection, c.Index, c.Timeout, c.outputFlags)
	if result != nil && c.JSON {
		return errors.Join(err, printJSON(streams.stdout, result))
	}
	return err
}

// waitForFleet prints the outcome, unless flags select JSON. If sites are still
// behind at timeout, it returns both the result and an error.
func waitForFleet(
	ctx context.Context, streams *console, connection *client.Client, index uint64, timeout time.Duration,
	flags outputFlags,
) (*client.WaitResult, error) {
	result, err := pollFleet(ctx, streams, connection, index, time.Now().Add(timeout))
	switch {
	case err != nil:
		return nil, err
	case flags.JSON:
	case result.Complete:
		err = streams.printLine("index %d is applied at all %d nodes", index, result.SiteCount)
	default:
		err = printSites(streams, result.Behind)
	}
	if !result.Complete {
		err = newExitError(exitCheckFailed, "after %s, %d of %d nodes have not confirmed index %d: %s",
			timeout, len(result.Behind), result.SiteCount, index, joinSiteNames(result.Behind))
	}
	return &result, err
}

func pollFleet(
	ctx context.Context, streams *console, connection *client.Client, index uint64, deadline time.Time,
) (client.WaitResult, error) {
	// A call returns as soon as every site is done, so this only paces the bar.
	const progressInterval = 250 * time.Millisecond
	result, err := connection.WaitFleet(ctx, index, progressInterval, client.WithNamesOnly())
	if err != nil || result.Complete {
		return result, err
	}
	progress := terminal.StartCountProgress(streams.stderr, fmt.Sprintf("nodes at index %d", index), result.SiteCount)
	defer progress.Stop()
	for shownCount := 0; err == nil && !result.Complete && time.Now().Before(deadline); {
		progress.Add(result.ReachedCount - shownCount)
		shownCount = result.ReachedCount
		result, err = connection.WaitFleet(ctx, index, progressInterval, client.WithNamesOnly())
	}
	if err == nil && !result.Complete {
		return connection.WaitFleet(ctx, index, time.Millisecond) // Fetches the reasons.
	}
	return result, err
}

type verifyCommand struct {
	Timeout time.Duration `default:"1m" help:"How long to wait for the sites' digests."`
	clientFlags
}

func (*verifyCommand) Help() string {
	return `Every node computes a digest of its state at one index. The exit code is 9 if one differs or could not be compared.

Example:

	epilog verify --timeout 2m`
}

func (c *verifyCommand) Run(ctx context.Context, streams *console) error {
	connection, err := c.connect(streams)
	if err != nil {
		return err
	}
	progress := terminal.StartSpinner(streams.stderr, "comparing digests")
	result, err := connection.VerifyFleet(ctx, c.Timeout)
	progress.Stop()
	if err != nil {
		return err
	}
	if result.Verdict == client.VerdictEqual {
		return c.printResult(streams, result, "all %d nodes are equal at index %d: %d keys, digest %s",
			len(result.Sites), result.Index, result.KeyCount, result.Digest)
	}
	unequal := slices.DeleteFunc(slices.Clone(result.Sites), func(site client.SiteDigest) bool {
		return site.Verdict == client.VerdictEqual
	})
	if c.JSON {
		err = printJSON(streams.stdout, result)
	} else {
		err = printTable(streams, c.outputFlags, unequal, "NAME VERDICT DIGEST REASON",
			func(site client.SiteDigest) []any {
				return []any{site.Name, site.Verdict, site.Digest, site.Reason}
			})
	}
	return errors.Join(err,
		newExitError(exitCheckFailed, "verdict is %s: %d of %d nodes differ or could not be compared at index %d",
			result.Verdict, len(unequal), len(result.Sites), result.Index))
}
