package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/terminal"
)

type waitCommand struct {
	Index   uint64        `arg:"" help:"Index that a write returned."`
	Timeout time.Duration `default:"1m" help:"How long to wait."`
	Prefix  *string       `placeholder:"PREFIX" help:"Also wait until each site's 'epilog render' of this prefix has installed the index."`
	selectorFlags
	clientFlags
}

func (*waitCommand) Help() string {
	return `Every voter and every site that is not in maintenance counts, reachable or not, and only together with its registered followers. At the timeout, the command names the rest and exits with code 9.

Examples:

	epilog wait 42 --timeout 10s
	epilog wait 42 --region europe --min-percent 99`
}

func (c *waitCommand) Run(ctx context.Context, streams *console, connection *client.Client) error {
	wait := fleetWait{connection, c.Index, c.Timeout, c.buildSelector(), c.Prefix, false, time.Time{}}
	result, err := wait.reportOutcome(ctx, streams, c.outputFlags)
	if result != nil && c.JSON {
		return errors.Join(err, printJSON(streams.stdout, result))
	}
	return err
}

// fleetWait follows one index to the selected sites.
type fleetWait struct {
	connection *client.Client
	index      uint64
	timeout    time.Duration
	selector   client.SiteSelector
	// renderPrefix, unless nil, extends the wait to the sites' renderers of that prefix.
	renderPrefix *string
	// isPartial says that the commit is for only some sites.
	isPartial bool
	// readbackSince, if set, is the argument of client.WithReadbackSince.
	readbackSince time.Time
}

// reportOutcome waits and prints the outcome, unless flags select JSON. If too few
// sites confirm the index, it returns both the result and an error.
func (w *fleetWait) reportOutcome(
	ctx context.Context, streams *console, flags outputFlags,
) (*client.WaitResult, error) {
	result, err := w.pollFleet(ctx, streams)
	followers := describeFollowerCoverage(result.ReachedFollowerCount, result.FollowerCount)
	switch {
	case err != nil:
		return nil, err
	case flags.JSON:
	case result.Complete && len(w.selector.Only) > 0:
		err = streams.printLine("index %d is applied at %d of %s of %s%s", w.index, result.ReachedCount,
			plural.FormatCount(result.SiteCount, "node")+followers, plural.JoinNames(w.selector.Only),
			describeExceptions(result.BehindNames, result.Maintenance))
	case result.Complete && len(w.selector.Sites)+len(w.selector.Regions) > 0:
		err = streams.printLine("index %d%s is applied at %d of %s%s", w.index, w.describeScope(),
			result.ReachedCount, plural.FormatCount(result.SiteCount, "checked node")+followers,
			describeExceptions(result.BehindNames, result.Maintenance))
	case result.Complete:
		err = streams.printLine("index %d is applied at %s%s", w.index,
			describeCoverage(result.ReachedCount, result.SiteCount)+followers,
			describeExceptions(result.BehindNames, result.Maintenance))
	default:
		err = printSites(streams, listServers(result.Behind))
	}
	if result.Complete && result.UnprobedCount > 0 && !flags.JSON {
		err = errors.Join(err, streams.printLine("at %s, no proxy has confirmed that it serves the rendered file, "+
			"because `epilog render` has no --probe, or cannot see HAProxy's processes",
			plural.FormatCount(result.UnprobedCount, "node")))
	}
	if result.Complete {
		return &result, err
	}
	cause := fmt.Sprintf("after %s", w.timeout)
	if result.IsRejected() {
		cause = "because `epilog render` has failed"
	}
	return &result, newExitError(exitCheckFailed, "%s, %d of %d nodes have not confirmed index %d: %s",
		cause, len(result.Behind), result.SiteCount, w.index, joinSiteNames(result.Behind))
}

// describeScope says that the selection of the checked nodes has not limited the commit.
func (w *fleetWait) describeScope() string {
	if w.isPartial {
		return ""
	}
	return " goes to every site, and"
}

func (w *fleetWait) fetchResult(
	ctx context.Context, timeout time.Duration, options ...client.Option,
) (client.WaitResult, error) {
	options = append(options, client.WithSites(w.selector))
	if w.renderPrefix != nil {
		options = append(options, client.WithRenderers(*w.renderPrefix))
	}
	if !w.readbackSince.IsZero() {
		options = append(options, client.WithReadbackSince(w.readbackSince))
	}
	return w.connection.WaitFleet(ctx, w.index, timeout, options...)
}

func (w *fleetWait) pollFleet(ctx context.Context, streams *console) (client.WaitResult, error) {
	// A call returns as soon as enough sites are done, so these only pace the bar. A later call costs another round
	// of polls, because it must confirm what sites have reported to an earlier one. So the first covers most waits.
	const progressDelay, progressInterval = 2 * time.Second, 250 * time.Millisecond
	// The node renews its reports only when a call starts, so they can expire during a long one. A call for the reasons
	// directly after that would name current sites as unreachable, so a short wait is one call that includes them.
	if w.timeout <= progressDelay+progressInterval {
		result, err := w.fetchResult(ctx, max(w.timeout, progressInterval))
		if result.Complete {
			result.KeepOnlyNames()
		}
		return result, err
	}
	deadline := time.Now().Add(w.timeout)
	result, err := w.fetchResult(ctx, progressDelay, client.WithNamesOnly())
	if err != nil || result.Complete {
		return result, err
	}
	progress := terminal.StartCountProgress(streams.stderr, fmt.Sprintf("nodes at index %d", w.index), result.SiteCount)
	defer progress.Stop()
	for shownCount := 0; err == nil && !result.Complete && !result.IsRejected() && time.Now().Before(deadline); {
		progress.Add(result.ReachedCount - shownCount)
		shownCount = result.ReachedCount
		result, err = w.fetchResult(ctx, progressInterval, client.WithNamesOnly())
	}
	if err == nil && !result.Complete {
		return w.fetchResult(ctx, time.Millisecond) // It fetches the reasons.
	}
	return result, err
}
