package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/stages"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// optionalReadTimeout bounds a read that only adds to a command's output.
	optionalReadTimeout = 3 * time.Second
	// withdrawalTimeout is how long an abort waits before it names the sites that may still serve the rollout.
	withdrawalTimeout = 5 * time.Second
	// stragglerTimeout is how long a stage waits for the nodes beyond its minimum percentage. It is the
	// freshness promise.
	stragglerTimeout = 3 * time.Second
)

// rolloutHandle acts on one rollout, and never on a later one of the same prefix. It implements stages.Cluster.
type rolloutHandle struct {
	connection *client.Client
	// change has the members that all requests share.
	change     client.RolloutChange
	minPercent float64
	// versionTimeout is how long a finish waits for the applied version.
	versionTimeout time.Duration
}

func (h *rolloutHandle) PromoteRollout(ctx context.Context, selectors ...string) (uint64, error) {
	change := h.change
	change.Only = selectors
	result, err := h.connection.PromoteRollout(ctx, change)
	return result.Index, err
}

// FinishRollout also waits for the applied version, because the next apply is refused until that exists. The leader
// takes longer for a large rollout than one request waits, and a repeated finish only waits again.
func (h *rolloutHandle) FinishRollout(ctx context.Context) (client.RolloutResult, error) {
	const minInterval = 100 * time.Millisecond
	result, err := h.connection.FinishRollout(ctx, h.change)
	ctx, cancel := context.WithTimeout(ctx, h.versionTimeout)
	defer cancel()
	for err == nil && result.VersionIndex == 0 && syncutil.Sleep(ctx, minInterval) {
		// The finish has committed, so only an abort by someone else is a failure.
		repeated, repeatErr := h.connection.FinishRollout(ctx, h.change)
		if result.VersionIndex = repeated.VersionIndex; client.CodeOf(repeatErr) == client.ConditionFailed {
			err = repeatErr
		}
	}
	return result, err
}

func (h *rolloutHandle) describeFinish(result client.RolloutResult) string {
	text := fmt.Sprintf("rollout %d is finished", h.change.ID)
	if result.VersionIndex == 0 {
		text += "; the leader is still making it an applied version"
	}
	return text
}

func (h *rolloutHandle) AbortRollout(ctx context.Context, reason string) (uint64, error) {
	change := h.change
	change.Message, change.Override = strings.ToValidUTF8(reason, "\uFFFD"), false // Nothing refuses an abort.
	result, err := h.connection.AbortRollout(ctx, change)
	return result.Index, err
}

func (h *rolloutHandle) FetchRollout(ctx context.Context) (client.Rollout, error) {
	rollout, _, err := h.FetchEvidence(ctx, 0)
	return rollout, err
}

func (h *rolloutHandle) FetchEvidence(ctx context.Context, sinceIndex uint64) (client.Rollout, uint64, error) {
	options := []client.Option{client.WithLinearizable()}
	if sinceIndex != 0 {
		options = append(options, client.WithServedSince(sinceIndex))
	}
	list, err := h.connection.ListRollouts(ctx, h.change.Prefix, options...)
	for _, rollout := range slices.Concat(list.Items, list.Ended) {
		if rollout.ID == h.change.ID {
			return rollout, list.Index, nil
		}
	}
	return client.Rollout{}, 0, cmp.Or(err,
		newExitError(exitNotFound, "prefix %q has no rollout %d", h.change.Prefix, h.change.ID))
}

// findStatus is FetchRollout after a commit, whose outcome no failure of a read may hide. It then returns nil.
func (h *rolloutHandle) findStatus(ctx context.Context) *client.Rollout {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	if rollout, err := h.FetchRollout(ctx); err == nil {
		return &rollout
	}
	return nil
}

// loadStep is findStatus after a start, a promotion or a finish. It also tells the wait of record what hides the
// rollout. If the status cannot be read at once, that wait reads it again, and does not pass without it.
func (h *rolloutHandle) loadStep(ctx context.Context, record *waitRecord) *client.Rollout {
	adoptStatus := func(rollout *client.Rollout) {
		record.Overridden, record.unservedReason = rollout.Overridden, explainUnservedRollout(rollout)
		if rollout.Evidence != nil {
			record.servingSites = rollout.Evidence.Sites
		}
	}
	rollout := h.findStatus(ctx)
	if rollout != nil {
		adoptStatus(rollout)
	} else {
		record.fetchHiding = func(ctx context.Context) error {
			status, err := h.FetchRollout(ctx)
			if err == nil {
				adoptStatus(&status)
			}
			return err
		}
	}
	return rollout
}

// explainUnservedRollout says why no site serves the whole of an active rollout, or returns "". It leaves to
// Overridden the case that overrides are the only cause.
func explainUnservedRollout(rollout *client.Rollout) string {
	evidence := rollout.Evidence
	if evidence == nil || len(evidence.Sites) > 0 || len(rollout.Sites) == 0 {
		return ""
	}
	if len(evidence.TemporaryKeys) == 0 && len(evidence.OutOfScopeSites) < len(rollout.Sites) {
		return ""
	}
	return "no site serves the whole change: " + stages.ExplainUnserved(rollout, rollout.Sites)
}

func (h *rolloutHandle) WaitForSites(
	ctx context.Context, selectors []string, index uint64, timeout time.Duration,
) (client.WaitResult, error) {
	waitFleet := func(minPercent float64, timeout time.Duration) (client.WaitResult, error) {
		return h.connection.WaitFleet(ctx, index, timeout, client.WithRenderers(h.change.Prefix),
			client.WithSites(client.SiteSelector{Only: selectors, MinPercent: minPercent}))
	}
	result, err := waitFleet(h.minPercent, timeout)
	if err == nil && result.Complete && len(result.Behind) > 0 {
		// The fastest nodes have ended the wait. A site that is only further away must not pass for one that is down.
		if all, err := waitFleet(0, min(timeout, stragglerTimeout)); err == nil {
			result.ConfirmedSites = mergeSites(result.ConfirmedSites, all.ConfirmedSites)
			result.IncompleteSites = mergeSites(result.IncompleteSites, all.IncompleteSites)
			result.UnaffectedSites = mergeSites(result.UnaffectedSites, all.UnaffectedSites)
			if result.StartTimes != nil {
				maps.Copy(result.StartTimes, all.StartTimes)
			}
		}
	}
	if err != nil || result.Complete {
		return result, err
	}
	limit := " within " + timeout.String()
	if result.IsRejected() { // The failure of a renderer has ended the wait early.
		limit = ""
	}
	return result, fmt.Errorf("%d of %s did not confirm index %d%s: %s", len(result.Behind),
		plural.FormatCount(result.SiteCount, "node"), index, limit, explainUnconfirmed(result.Behind))
}

func mergeSites(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// explainUnconfirmed names each of nodes with its state, the reason for it, and its alarms.
func explainUnconfirmed(nodes []client.SiteStatus) string {
	texts := make([]string, len(nodes))
	for i, node := range nodes {
		reasons := []string{node.Reason}
		if node.HasAnswered() {
			reasons = append(reasons, node.Report.Alarms...)
		}
		texts[i] = fmt.Sprintf("%s (%s: %s)", node.Name, node.State, strings.Join(reasons, "; "))
	}
	return plural.JoinNames(texts)
}

// describeWithdrawal waits briefly for the sites that had an aborted rollout, and names those that may still serve it.
// No minimum percentage excuses any.
func (h *rolloutHandle) describeWithdrawal(ctx context.Context, selectors []string, abortIndex uint64) string {
	everySite := rolloutHandle{connection: h.connection, change: h.change}
	result, err := everySite.WaitForSites(ctx, selectors, abortIndex, withdrawalTimeout)
	switch {
	case err != nil:
		return "It may still be served, because " + err.Error()
	case len(result.Maintenance) > 0:
		return "Its sites have withdrawn it; not checked, because in maintenance: " +
			plural.JoinNames(result.Maintenance)
	}
	return "Its sites have withdrawn it."
}

func listSelectors(rollout *client.Rollout) (selectors []string) {
	for _, stage := range rollout.Stages {
		selectors = append(selectors, stage.Only...)
	}
	return selectors
}

// listExposedSelectors returns selectors for every site that may have had an aborted rollout. If its status is nil,
// or has too many other sites for the URL of a wait, they select all sites.
func listExposedSelectors(aborted *client.Rollout) []string {
	const maxNamedSiteCount = 100
	if aborted == nil || len(aborted.OtherSites) > maxNamedSiteCount {
		return []string{system.PercentKey + "=100"}
	}
	selectors := listSelectors(aborted)
	for _, site := range aborted.OtherSites {
		selectors = append(selectors, system.SiteLabel+"="+site)
	}
	return selectors
}

// listRolloutsInProgress returns nothing if the node cannot tell, as one of an older release cannot.
func listRolloutsInProgress(ctx context.Context, connection *client.Client, prefix string) []client.Rollout {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	list, _ := connection.ListRollouts(ctx, prefix)
	return list.Items
}
