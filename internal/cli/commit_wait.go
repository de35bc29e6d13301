package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
)

// waitFlags is embedded by each command that can follow its commit to the sites.
type waitFlags struct {
	Wait    bool          `help:"Wait until every site has the result and has rendered it, and name those that do not."`
	Timeout time.Duration `default:"1m" help:"Time limit of --wait."`
	selectorFlags
	clientFlags
	// connectedAt precedes the commit.
	connectedAt time.Time
}

// connect refuses a selection that is invalid before anything is committed.
func (f *waitFlags) connect(ctx context.Context, streams *console) (*client.Client, error) {
	if f.hasSelection() && !f.Wait {
		return nil, newExitError(exitUsage, "--site, --region and --min-percent select what --wait checks; a change "+
			"always goes to every site, unless --only or --stages limits it")
	}
	f.connectedAt = time.Now()
	connection, err := f.clientFlags.connect(ctx, streams)
	if err != nil || !f.namesSites() {
		return connection, err
	}
	if err = checkSelection(ctx, connection, f.buildSelector()); err == nil {
		streams.printNotice("--site and --region select only what --wait checks, not where the change goes.")
	}
	return connection, err
}

// checkSelection returns the error with which a wait would refuse selector.
func checkSelection(ctx context.Context, connection *client.Client, selector client.SiteSelector) error {
	_, err := connection.WaitFleet(ctx, 1, time.Millisecond, client.WithSites(selector), client.WithNamesOnly())
	return err
}

// waitRecord is embedded by the result of each command with waitFlags.
type waitRecord struct {
	Wait *client.WaitResult `json:"wait,omitempty"`
	// Overridden is set if some sites do not see the commit.
	Overridden *client.Overridden `json:"overridden,omitempty"`
	// unservedReason is set if no site that the commit is for serves all of it.
	unservedReason string
	// servingSites holds the sites that serve all of a rollout, if their followers store it.
	servingSites []string
	// fetchHiding is set if those three are not known yet, and sets them.
	fetchHiding func(context.Context) error
	// only holds the selectors of the sites that the commit is for. It is empty if that is every site.
	only []string
	// overrideKeys yields the keys that a change of overrides puts. It is nil for any other commit.
	overrideKeys iter.Seq[string]
	// isPublication is set if the command states every key of its prefix, also those that it does not write.
	isPublication bool
}

func (r *waitRecord) getWaitRecord() *waitRecord { return r }

// commitRecord is a pointer to a struct that embeds waitRecord.
type commitRecord interface{ getWaitRecord() *waitRecord }

// chooseRenderPrefix returns the prefix whose renderers --wait checks, for keys that share commonPrefix.
// The keys of routes/ and rates/ share the prefix r, which their token may not read. "" needs no right.
func (f *waitFlags) chooseRenderPrefix(ctx context.Context, connection *client.Client, commonPrefix string) string {
	if f.Wait {
		_, err := connection.WaitFleet(ctx, 1, time.Millisecond, client.WithRenderers(commonPrefix),
			client.WithNamesOnly())
		if client.CodeOf(err) == client.Forbidden {
			return ""
		}
	}
	return commonPrefix
}

// reportCommit prints summary, or record with --json, and with --wait waits for index, which changed prefix.
func (f *waitFlags) reportCommit(
	ctx context.Context, streams *console, connection *client.Client, index uint64, prefix, summary string,
	record commitRecord,
) error {
	var printErr, waitErr error
	if summary != "" {
		summary = ": " + summary
	}
	if !f.JSON {
		printErr = streams.printLine("index %d%s", index, summary)
	}
	reportOverridden(streams, record.getWaitRecord().Overridden)
	if reason := record.getWaitRecord().unservedReason; reason != "" && !f.Wait {
		streams.printNotice("It is committed, but %s.", reason)
	}
	if f.Wait {
		if err := f.awaitCommit(ctx, streams, connection, index, prefix, record.getWaitRecord()); err != nil {
			// The commit has succeeded, so no failure of the wait may look retryable.
			waitErr = newExitError(exitCheckFailed, "index %d is committed, but: %w", index, err)
		}
	}
	if f.JSON {
		printErr = printJSON(streams.stdout, record)
	}
	return errors.Join(printErr, waitErr)
}

// awaitCommit waits for index at the sites that the commit of record was for, unless the flags select others.
func (f *waitFlags) awaitCommit(
	ctx context.Context, streams *console, connection *client.Client, index uint64, prefix string, record *waitRecord,
) (err error) {
	wait := fleetWait{connection, index, f.Timeout, f.buildSelector(), &prefix, len(record.only) > 0, time.Time{}}
	if record.isPublication { // A renderer without a write has no other reason to check its proxy again.
		wait.readbackSince = f.connectedAt
	}
	if !f.namesSites() {
		wait.selector.Only = record.only
	}
	record.Wait, err = wait.reportOutcome(ctx, streams, f.outputFlags)
	if err == nil && record.fetchHiding != nil {
		err = record.fetchHiding(ctx)
		record.Wait.Complete = err == nil
	}
	storesChange := func(site string) bool { return !slices.Contains(record.Wait.IncompleteSites, site) }
	if err == nil && len(record.servingSites) > 0 && !slices.ContainsFunc(record.servingSites, storesChange) {
		record.unservedReason = "no site serves the whole change: a changed key is outside the tokens of the " +
			"followers of " + plural.JoinNames(record.servingSites)
	}
	if err == nil && record.overrideKeys != nil {
		record.unservedReason = describeUnstoredKey(record.Wait, record.only, record.overrideKeys)
	}
	if err == nil && record.unservedReason != "" {
		err, record.Wait.Complete = errors.New(record.unservedReason), false
	}
	if err != nil || record.Overridden == nil {
		return err
	}
	// An overridden site has the index, but not what the user is waiting for.
	fleet, err := connection.GetFleetStatus(ctx, client.WithSites(wait.selector))
	if err != nil {
		return err
	}
	check := f.checkSites(fleet.Sites, func(node *client.SiteStatus) bool {
		isOverridden := slices.Contains(record.Overridden.Sites, cmp.Or(node.Site, node.Name))
		return !isOverridden && !slices.Contains(record.Wait.BehindNames, node.Name)
	})
	description := "an override hides it at"
	if len(record.Wait.BehindNames) > 0 {
		description = "an override hides it, or it is not confirmed, at"
	}
	err = check.buildError(description)
	record.Wait.Complete = err == nil
	return err
}

// reportOverridden tells which sites do not see a write, if overridden is not nil.
func reportOverridden(streams *console, overridden *client.Overridden) {
	if overridden != nil {
		streams.printNotice("An override wins over this write at %s (keys: %s). `epilog override list` shows it.",
			plural.JoinNames(overridden.Sites), joinQuoted(overridden.Keys))
	}
}

func joinQuoted(texts []string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = fmt.Sprintf("%.200q", text)
	}
	return plural.JoinNames(quoted)
}
