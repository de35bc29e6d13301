package stages

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// maxSiteDelay is how long a site may be silent or behind once it has the rollout. A site that is further behind
	// could not hear of an abort in time either. It is several times the freshness promise, so no election causes it.
	maxSiteDelay = 10 * time.Second
	// An outage starts at most reviewInterval before a review, which then waits for the rest of maxSiteDelay.
	reviewInterval = time.Second
	reviewTimeout  = maxSiteDelay - reviewInterval
	// evidenceInterval is longer, because the evidence covers every commit since the previous one.
	evidenceInterval = 5 * time.Second
)

// stageMonitor decides whether one stage tests the change.
//
// A check that succeeds proves nothing if no site has served the change. So a stage needs a witness: a site of the
// stage that the evidence has listed, and that has kept confirming new indexes, from before the first check until after
// the last. Both facts must hold for the same site, and a site is a witness only while both are reported. So whatever
// keeps a site from serving the change fails the stage without being known here.
//
// The check has a wider scope than the witnesses: it gets every site that is up and stores a part of the change,
// because that part can break it.
//
// While the command's own node or the voters are down, nothing is reported. That alone fails no stage, but it is no
// evidence either: the time does not count, and a site that has restarted meanwhile is no longer a witness.
type stageMonitor struct {
	driver *Driver
	// selectors holds those of all stages so far. The last is that of this stage.
	selectors []string
	// rollout is the last status, with the evidence up to evidenceIndex. It was fetched at evidenceTime.
	rollout       client.Rollout
	evidenceIndex uint64
	evidenceTime  time.Time
	// witnesses only shrinks, once startStage has set it. silenceStarts has those that the last wait did not confirm.
	witnesses     []string
	silenceStarts map[string]time.Time
	// confirmations holds, by site, the last wait that confirmed it.
	confirmations map[string]confirmation
	// reviewTime is when the last review ended. unobservedDuration sums the intervals of over maxSiteDelay without one.
	reviewTime         time.Time
	unobservedDuration time.Duration
	// hasEvidenceGap is set if the evidence misses some commits, so that the whole stage must be repeated.
	hasEvidenceGap bool
	// subject is read by the check.
	subject atomic.Pointer[Subject]
}

// confirmation has the local time of a wait's result, and one of its client.WaitResult.StartTimes.
type confirmation struct{ time, startTime time.Time }

func newStageMonitor(driver *Driver, stageIndex int) *stageMonitor {
	m := &stageMonitor{driver: driver, silenceStarts: map[string]time.Time{}, confirmations: map[string]confirmation{}}
	for _, stage := range driver.Stages[:stageIndex+1] {
		m.selectors = append(m.selectors, string(stage.Selector))
	}
	return m
}

func (m *stageMonitor) getSelector() string { return m.selectors[len(m.selectors)-1] }

// startStage selects the sites of the stage, and waits until they have loaded the rollout.
func (m *stageMonitor) startStage(ctx context.Context) error {
	index, err := m.driver.promoteRollout(ctx, m.getSelector())
	if err == nil {
		m.witnesses, err = m.confirmSites(ctx, index, m.driver.Timeout, true)
	}
	m.reviewTime = time.Now()
	return err
}

// reviewUntil reviews the sites regularly, and once more after hasEnded is closed.
func (m *stageMonitor) reviewUntil(ctx context.Context, hasEnded <-chan struct{}) error {
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-hasEnded:
			isLast = true
		case <-time.After(reviewInterval):
		}
		// No earlier report of a site can have this index, so a site that was cut off a moment ago does not pass.
		index, err := m.driver.promoteRollout(ctx)
		if err == nil {
			needsEvidence := isLast || time.Since(m.evidenceTime) >= evidenceInterval
			_, err = m.confirmSites(ctx, index, min(m.driver.Timeout, reviewTimeout), needsEvidence)
		}
		if err != nil {
			return err
		}
		if interval := time.Since(m.reviewTime); interval > maxSiteDelay {
			m.unobservedDuration += interval
		}
		m.reviewTime = time.Now()
	}
	return nil
}

// takeExtension returns how much longer a stage of duration must last, because of what the reviews have missed.
func (m *stageMonitor) takeExtension(duration time.Duration) (extension time.Duration, isExtended bool) {
	extension, isExtended = min(duration, m.unobservedDuration), m.unobservedDuration > 0
	if m.hasEvidenceGap {
		extension, isExtended = duration, true
	}
	m.unobservedDuration, m.hasEvidenceGap = 0, false
	return extension, isExtended
}

// confirmSites waits until enough sites have index, and returns the witnesses among them, of which there is at least
// one. With a minimum percentage, other sites can complete a wait first, so it may take several.
func (m *stageMonitor) confirmSites(
	ctx context.Context, index uint64, timeout time.Duration, needsEvidence bool,
) (confirmedWitnesses []string, err error) {
	for deadline := time.Now().Add(timeout); ; needsEvidence = true {
		waitStart := time.Now()
		result, err := m.waitForSites(ctx, index, timeout)
		if err == nil && needsEvidence {
			err = m.fetchEvidence(ctx)
		}
		if err != nil {
			return nil, err
		}
		stageSites := m.listStageSites(result.ExemptSites)
		candidates := keepSites(stageSites, m.rollout.Evidence.Sites)
		if len(candidates) == 0 {
			return nil, fmt.Errorf("none of its sites (%s) has served the whole change, so the stage would not "+
				"test it: %s", plural.JoinNames(stageSites), ExplainUnserved(&m.rollout, stageSites))
		}
		storingSites := removeSites(result.ConfirmedSites, result.IncompleteSites)
		restartedSites := m.recordWait(&result)
		if previous := m.witnesses; previous != nil {
			m.witnesses = removeSites(keepSites(previous, candidates), restartedSites)
			m.witnesses = m.removeSilentSites(m.witnesses, storingSites, waitStart)
			if candidates = m.witnesses; len(candidates) == 0 {
				return nil, fmt.Errorf("no site has had the change for the whole stage; a label, an override, "+
					"an outage or maintenance has removed %s", plural.JoinNames(previous))
			}
		}
		if confirmedWitnesses = keepSites(candidates, storingSites); len(confirmedWitnesses) > 0 {
			checkable := removeSites(result.ConfirmedSites, result.UnaffectedSites)
			m.subject.Store(&Subject{
				Selector: m.getSelector(), Sites: keepSites(stageSites, checkable),
				ReachedSites: keepSites(m.rollout.Sites, checkable),
			})
			return confirmedWitnesses, nil
		}
		if timeout = (time.Until(deadline) - retryInterval).Round(time.Millisecond); timeout <= 0 {
			return nil, fmt.Errorf("no site that would serve the whole change has confirmed index %d for all its "+
				"keys, so the stage would not test it: %s", index, plural.JoinNames(candidates))
		} else if !syncutil.Sleep(ctx, retryInterval) {
			return nil, ctx.Err()
		}
	}
}

// recordWait returns the sites of result that have restarted, and whose previous confirmation is older than
// maxSiteDelay. Each may have been down for all of that time.
func (m *stageMonitor) recordWait(result *client.WaitResult) (restartedSites []string) {
	for _, site := range result.ConfirmedSites {
		previous, found := m.confirmations[site]
		if found && time.Since(previous.time) > maxSiteDelay && !previous.startTime.Equal(result.StartTimes[site]) {
			restartedSites = append(restartedSites, site)
		}
		m.confirmations[site] = confirmation{time.Now(), result.StartTimes[site]}
	}
	return restartedSites
}

// removeSilentSites returns sites without those that have not been confirmed for maxSiteDelay.
func (m *stageMonitor) removeSilentSites(sites, confirmed []string, waitStart time.Time) []string {
	return slices.DeleteFunc(sites, func(site string) bool {
		silenceStart, wasSilent := m.silenceStarts[site]
		if slices.Contains(confirmed, site) {
			delete(m.silenceStarts, site)
		} else if !wasSilent {
			m.silenceStarts[site] = waitStart
		}
		return wasSilent && time.Since(silenceStart) > reviewTimeout
	})
}

// waitForSites returns the result for all sites so far. The stage's own sites also count apart, or a minimum percentage
// could be met by those of earlier stages alone.
func (m *stageMonitor) waitForSites(
	ctx context.Context, index uint64, timeout time.Duration,
) (result client.WaitResult, err error) {
	group, ctx := errgroup.WithContext(ctx)
	startWait := func(selectors []string, result *client.WaitResult) {
		group.Go(func() (err error) {
			*result, err = retryCall(ctx, m.driver.RevertAfter, func(ctx context.Context) (client.WaitResult, error) {
				return m.driver.Cluster.WaitForSites(ctx, selectors, index, timeout)
			})
			return err
		})
	}
	if startWait(m.selectors, &result); len(m.selectors) > 1 {
		startWait([]string{m.getSelector()}, new(client.WaitResult))
	}
	err = group.Wait()
	return result, err
}

func (m *stageMonitor) fetchEvidence(ctx context.Context) error {
	m.evidenceTime = time.Now()
	index, err := retryCall(ctx, m.driver.RevertAfter, func(ctx context.Context) (index uint64, err error) {
		m.rollout, index, err = m.driver.Cluster.FetchEvidence(ctx, m.evidenceIndex)
		if client.CodeOf(err) == client.Compacted {
			// The node, as one that has just loaded a snapshot, cannot tell whether a commit has hidden the change.
			m.hasEvidenceGap = true
			m.rollout, index, err = m.driver.Cluster.FetchEvidence(ctx, 0)
		}
		return index, err
	})
	switch m.evidenceIndex = index; {
	case err != nil:
		return fmt.Errorf("read which sites serve the change: %w", err)
	case m.rollout.State != client.RolloutActive:
		return errcode.New(client.ConditionFailed, "the rollout is %s", m.rollout.State)
	case m.rollout.Evidence == nil:
		return errors.New("the node does not report which sites serve the change; upgrade it")
	}
	return nil
}

// listStageSites leaves out exemptSites, which are expected to be down. A stage that adds no other site tests all.
func (m *stageMonitor) listStageSites(exemptSites []string) []string {
	for _, stage := range m.rollout.Stages {
		added := removeSites(stage.Sites, exemptSites)
		if slices.Contains(stage.Only, m.getSelector()) && len(added) > 0 {
			return added
		}
	}
	return removeSites(m.rollout.Sites, exemptSites)
}

// ExplainUnserved says why sites are not in the Evidence of rollout.
func ExplainUnserved(rollout *client.Rollout, sites []string) string {
	var reasons []string
	if keys := rollout.Evidence.TemporaryKeys; len(keys) > 0 {
		reasons = append(reasons, fmt.Sprintf("a temporary value hides the staged one (keys: %.200q)", keys))
	}
	if outOfScope := keepSites(sites, rollout.Evidence.OutOfScopeSites); len(outOfScope) > 0 {
		reasons = append(reasons, "a changed key is outside the prefixes of "+plural.JoinNames(outOfScope))
	}
	if rollout.Overridden != nil {
		if overridden := keepSites(sites, rollout.Overridden.Sites); len(overridden) > 0 {
			reasons = append(reasons, "an override hides a part of the change at "+plural.JoinNames(overridden))
		}
	}
	if len(reasons) == 0 {
		return "a label, an override or a temporary value has hidden a part of the change"
	}
	return strings.Join(reasons, "; ")
}

func keepSites(sites, kept []string) []string {
	return slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !slices.Contains(kept, site) })
}

func removeSites(sites, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return slices.Contains(removed, site) })
}
