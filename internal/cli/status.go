package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/system"
)

type statusCommand struct {
	Stale bool `help:"List only the nodes that are behind, are unreachable or report an alarm, and exit with code 9 if there are any."`
	selectorFlags
	clientFlags
}

func (*statusCommand) Help() string {
	return `The node that answers polls every site, and says whether writes are available. REPORT is the age of a site's answer. SERVERS counts a site's current and total replicas and followers, and --site lists them. One --site without --stale shows a node in detail: parents, loss, disk, catch-up and rendered files.

Examples:

	epilog status
	epilog status --stale
	epilog status --stale --region europe --min-percent 99
	epilog status --site replica-1`
}

func (c *statusCommand) Validate() error {
	if c.MinPercent != nil && !c.Stale {
		return errors.New("--min-percent needs --stale")
	}
	return nil
}

func (c *statusCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	stopExplaining := explainDelay(ctx, streams, connection)
	fleet, err := connection.GetFleetStatus(ctx, client.WithSites(c.buildSelector()))
	stopExplaining()
	if err != nil {
		return err
	}
	if !c.Stale && len(c.Site) == 1 && len(c.Region) == 0 {
		// The name of a site also selects its further replicas.
		isNamedNode := func(site client.SiteStatus) bool { return site.Name == c.Site[0] && !isFollowerSite(&site) }
		if index := slices.IndexFunc(fleet.Sites, isNamedNode); index >= 0 && !c.JSON {
			return printNodeAndServers(streams, &fleet.Sites[index],
				slices.DeleteFunc(listServers(fleet.Sites), isNamedNode))
		} else if len(fleet.Sites) == 1 && c.JSON {
			return printJSON(streams.stdout, fleet.Sites[0])
		}
	}
	var rollouts []client.Rollout
	if fleet.Node.Ready && fleet.Node.CutOffMs == 0 {
		rollouts = listRolloutsInProgress(ctx, connection, "")
	}
	return c.printFleet(streams, fleet, rollouts)
}

// printNodeAndServers prints the details of node, and then a row for each other server of its site.
func printNodeAndServers(streams *console, node *client.SiteStatus, otherServers []client.SiteStatus) error {
	if err := printSiteDetail(streams, node); err != nil || len(otherServers) == 0 {
		return err
	}
	return errors.Join(streams.printLine(""), printSites(streams, otherServers))
}

// explainDelay prints the asked node's own state, if that is not ready and stop has not
// been called within a second. An empty node knows no fleet, so the client keeps retrying.
func explainDelay(ctx context.Context, streams *console, connection *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		if !syncutil.Sleep(ctx, time.Second) {
			return
		}
		if node, err := connection.GetStatus(ctx); err == nil && !node.Ready {
			streams.printNotice("%s is not ready, and is at index %d: %s", node.Name, node.AppliedIndex,
				cmp.Or(node.CutOffCause, node.NotReadyReason))
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

func isCurrent(site *client.SiteStatus) bool { return site.State == client.SiteCurrent }

// isHealthy needs more than isCurrent: a voter that does not vote is current, yet a
// rolling restart must wait for it.
func isHealthy(site *client.SiteStatus) bool {
	return site.IsHealthy() && areFollowersHealthy(site)
}

func (c *statusCommand) printFleet(streams *console, fleet client.FleetStatus, rollouts []client.Rollout) error {
	summary := summarizeFleet(&fleet)
	for i := range rollouts {
		summary += terminal.Sprintf("\nIn progress: %s", summarizeRollout(&rollouts[i]))
	}
	var tableErr, staleErr error
	if c.Stale {
		check, description := c.checkSites(fleet.Sites, isHealthy), "alarms at:"
		if slices.ContainsFunc(check.failed, func(site client.SiteStatus) bool {
			return !isCurrent(&site) || site.FollowerProblem != ""
		}) {
			description = "not current:"
		}
		fleet.Sites, staleErr = check.listUnpassed(), check.buildError(description)
		if staleErr != nil && fleet.Node.CutOffMs > 0 {
			staleErr = newExitError(exitCheckFailed, "not current: %s, which is cut off", fleet.Node.Name)
		}
	}
	if !c.JSON {
		// A node that is cut off would repeat that for each of the others.
		fleet.Sites = slices.DeleteFunc(fleet.Sites, func(site client.SiteStatus) bool {
			return site.State == client.SiteUnknown
		})
	}
	switch {
	case c.JSON || len(fleet.Sites) == 0:
	case c.Stale || len(c.Site) > 0:
		tableErr = printSites(streams, listServers(fleet.Sites))
	default:
		tableErr = printSiteSummaries(streams, fleet.Sites)
	}
	record := struct {
		client.FleetStatus
		Rollouts []client.Rollout `json:"rollouts,omitempty"`
	}{fleet, rollouts}
	return errors.Join(tableErr, staleErr, c.printResult(streams, record, "%s", terminal.Lines(summary)))
}

// summarizeFleet returns the lines below the table.
func summarizeFleet(fleet *client.FleetStatus) string {
	if node := &fleet.Node; node.CutOffMs > 0 {
		return fmt.Sprintf("%s is cut off, so it cannot tell the state of the other nodes. Its data is at index %d, "+
			"staleness %s.\n%s", node.Name, node.AppliedIndex, formatMilliseconds(node.StalenessMs),
			fleet.Writes.Message)
	}
	var currentCount, currentFollowerCount, followerCount int
	var inMaintenance []string
	var notes string
	for _, site := range fleet.Sites {
		if site.HasAnswered() && site.Report.Admission != nil && site.Report.Admission.IsLimiting {
			notes = "\nAdmission: " + describeAdmission(site.Report)
		}
		if isCurrent(&site) {
			currentCount++
		}
		currentFollowerCount += site.CurrentFollowerCount
		followerCount += site.FollowerCount
		if site.Maintenance {
			inMaintenance = append(inMaintenance, site.Name)
		}
	}
	if fleet.LogFormat != 0 && fleet.LogFormat < fleet.Node.LogFormat {
		notes += fmt.Sprintf("\nThe log is in format %d, and switches to format %d once no old voter responds. "+
			"Not upgraded: %s.", fleet.LogFormat, fleet.Node.LogFormat, describeOldSites(fleet))
	}
	if rate := fleet.GuaranteedRate; rate.BytesPerSecond > 0 && rate != system.DefaultGuaranteedRate {
		notes += "\nGuaranteed rate: " + describeRate(rate)
	}
	if fleet.Migration != "" {
		notes += fmt.Sprintf("\nMigration: the leader is converting the %s to format 3.",
			strings.ReplaceAll(fleet.Migration, "_", " "))
	}
	leader := "no leader"
	if fleet.Leader != "" {
		leader = "leader " + fleet.Leader
	}
	return fmt.Sprintf("index %d, %s, %d of %d nodes%s current%s\n%s%s", fleet.Index, leader, currentCount,
		len(fleet.Sites), describeFollowerCoverage(currentFollowerCount, followerCount),
		describeExceptions(nil, inMaintenance), fleet.Writes.Message, notes)
}

// describeOldSites names the first few nodes that read an older log format than the asked one.
func describeOldSites(fleet *client.FleetStatus) string {
	const maxNameCount = 10
	var names []string
	for i := range fleet.Sites {
		if site := &fleet.Sites[i]; site.IsOlderThan(fleet.Node.LogFormat) {
			names = append(names, site.Name)
		}
	}
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return cmp.Or(strings.Join(names, ", "), "none of the nodes that answer")
}

// describeAdmission returns "" unless report is that of a leader with sites.
func describeAdmission(report *client.Status) string {
	admission := report.Admission
	if admission == nil {
		return ""
	}
	limit := fmt.Sprintf("up to %.1f times the rated load", admission.WriteLimit)
	switch {
	case admission.SlowestSite == "":
		return limit + ", because no site reports its lag"
	case admission.IsLimiting:
		return fmt.Sprintf("%s, limited by %s, which is %s further behind than usual", limit, admission.SlowestSite,
			formatMilliseconds(&admission.QueueDelayMs))
	default:
		return limit + "; the sites keep up"
	}
}

func printSites(streams *console, sites []client.SiteStatus) error {
	return printTable(streams, outputFlags{}, sites, "NAME ROLE REGION STATE INDEX STALENESS REPORT DETAIL",
		func(site client.SiteStatus) []any { return buildSiteRow(&site) })
}

func buildSiteRow(site *client.SiteStatus) []any {
	index, staleness, reportAge := "", "", ""
	if site.HasAnswered() {
		index, reportAge = fmt.Sprint(site.Report.AppliedIndex), formatMilliseconds(site.ReportAgeMs)
		staleness = formatMilliseconds(site.StalenessMs)
	}
	return []any{
		site.Name, describeRole(site), site.Region, site.State, index, staleness, reportAge, describeDetails(site),
	}
}

func describeDetails(site *client.SiteStatus) string {
	details := []string{describeReason(site), describeTimeLeft(site)}
	if site.HasAnswered() {
		details = append(details, site.Report.Alarms...)
	}
	if site.Maintenance {
		details = append(details, "in maintenance"+describeNote(site.MaintenanceNote))
	}
	return strings.Join(slices.DeleteFunc(details, func(detail string) bool { return detail == "" }), "; ")
}

// describeReason adds the duration of an outage. That of a site that answers is its staleness.
func describeReason(site *client.SiteStatus) string {
	if site.HasAnswered() || site.FailingForMs == 0 {
		return site.Reason
	}
	duration := (time.Duration(site.FailingForMs) * time.Millisecond).Truncate(time.Second)
	if site.IsOutageDated {
		return fmt.Sprintf("%s for about %s", site.Reason, duration)
	}
	return fmt.Sprintf("%s for at least %s", site.Reason, duration)
}

// describeNote returns a suffix for the state that note explains, or "" if nothing is known.
func describeNote(note client.Note) string {
	if note.Author == "" {
		return ""
	}
	return strings.TrimSuffix(fmt.Sprintf(" since %s by %s: %s", formatTime(note.Time), note.Author, note.Reason), ": ")
}

func describeRole(site *client.SiteStatus) string {
	if isCurrent(site) && site.Report.IsLeader {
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
	addRow("Reason", "%s", describeReason(site))
	if site.Maintenance {
		addRow("Maintenance", "on%s", describeNote(site.MaintenanceNote))
	}
	addRow("Followers", "%s", site.FollowerProblem)
	addRow("Membership", "%s", site.MembershipHint)
	report := site.Report
	if !site.HasAnswered() {
		if report != nil {
			// The report's age only says when somebody last asked, and would pass for that of the outage.
			addRow("Last report", "index %d, version %s", report.AppliedIndex, report.Version)
		}
		return table.Flush()
	}
	addRow("Staleness", "%s", formatMilliseconds(site.StalenessMs))
	addRow("Report age", "%s", formatMilliseconds(site.ReportAgeMs))
	addRow("Not ready", "%s", report.NotReadyReason)
	addRow("Index", "%d applied, %d known to be committed", report.AppliedIndex, report.KnownCommitIndex)
	if catchup := report.Catchup; catchup != nil {
		addRow("Catch-up", "%s, %s of %s", catchup.Phase, formatBytes(catchup.DoneBytes),
			formatBytes(catchup.TotalBytes))
	}
	if link := report.Link; link != nil {
		addRow("Link", "receives %s/s, the log needs %s/s, loss %.1f%%", formatBytes(link.ReceiveBytesPerSecond),
			formatBytes(link.LogBytesPerSecond), 100*link.Loss)
	}
	for _, parent := range report.Parents {
		addRow("Parent", "%s, round trip %.1f ms, loss %.1f%%", parent.Name, parent.RoundTripMs, 100*parent.Loss)
	}
	addRow("Children", "%d", report.ChildCount)
	addRow("Disk", "%s used, %s free", formatBytes(report.Disk.UsedBytes), formatBytes(report.Disk.FreeBytes))
	addRow("Disk error", "%s", report.Disk.Error)
	addRow("Admission", "%s", describeAdmission(report))
	addRow("Snapshots", "%d installed", report.SnapshotsInstalled)
	addRow("Started", "%s", formatTime(report.StartedAt))
	addRow("Version", "%s", report.Version)
	addRow("Log format", "reads up to %d", report.LogFormat)
	for _, renderer := range report.Renderers {
		if renderer.Failure == "" {
			addRow("Rendered", "%s at index %d", renderer.Output, renderer.Index)
		}
	}
	for _, alarm := range report.Alarms {
		addRow("Alarm", "%s", alarm)
	}
	return table.Flush()
}
