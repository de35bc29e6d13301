package faults

import (
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/faults/load"
)

// withOverlays adds the workload of rollouts, overrides and label changes.
func (s Scenario) withOverlays() Scenario {
	s.hasOverlays = true
	return s
}

// listScopedOverlayPrefixes returns the first count of the prefixes that a scope has in a scenario with overlays.
func (r *run) listScopedOverlayPrefixes(count int) []string {
	if !r.hasOverlays {
		return nil
	}
	return r.workload.ListScopedOverlayPrefixes()[:count]
}

// getCanary returns the replica that every rollout selects. restoreBackup cuts off the same one.
func (r *run) getCanary() *node { return r.replicas[1] }

// startOverlays returns once every kind of step has run, so that the coverage check does not depend on speed.
func (r *run) startOverlays() {
	label, value, _ := strings.Cut(load.CanarySelector, "=")
	config := load.OverlayConfig{
		NodeSites: map[string]string{}, Regions: map[string]string{},
		FixedLabels: map[string]map[string]string{
			r.replicas[0].Name: {"tier": "large"}, r.replicas[2].Name: {"tier": "small"},
			r.getCanary().Name: {label: value},
		},
	}
	for _, n := range r.voters {
		config.NodeSites[n.Name] = checker.BaseSite
	}
	for _, n := range r.replicas {
		config.NodeSites[n.Name], config.Regions[n.Name] = n.Name, n.region
	}
	for _, n := range r.followers {
		config.NodeSites[n.Name], config.Regions[scopedSite] = r.getFollowerSite(n), regions[0]
	}
	r.workload.StartOverlays(config)
	r.waitUntil(recoveryTimeout, "every kind of rollout has ended", r.workload.HasRunEveryRolloutPlan)
}

// holdRollout returns once a rollout that stays active until release has reached the canary.
func (r *run) holdRollout() (release func()) {
	getIndex, release := r.workload.HoldRollout()
	r.waitUntil(recoveryTimeout, "a rollout is held at the canary", func() bool {
		return getIndex() != 0 && r.readProbe(r.getCanary(), checker.Query{MinIndex: getIndex()}).ErrorCode == ""
	})
	return release
}

// restartDuringRollouts makes a new leader continue a rollout, and then restarts the canary and any follower below it.
func restartDuringRollouts(r *run) {
	release := r.holdRollout()
	crash.interruptMinority(r, 0, r.waitForLeader())
	release()
	nodes := []*node{r.getCanary()}
	if len(r.followers) > 0 {
		nodes = append(nodes, r.listScopedFollowers()[0])
	}
	crash.interruptMinority(r, time.Second, nodes...)
}

// electDuringRollouts replaces the leader at arbitrary steps, and then restarts every node during a rollout.
func electDuringRollouts(r *run) {
	for _, next := range []outage{crash, pause, partition, crash, gracefulStop} {
		next.interruptMinority(r, time.Second, r.waitForLeader())
		r.runLoad(r.drawDuration(2 * time.Second))
	}
	defer r.holdRollout()()
	crash.interruptAll(r)
}

// snapshotDuringRollouts makes a voter and a replica install a snapshot that has a rollout in progress.
func snapshotDuringRollouts(r *run) {
	defer r.holdRollout()()
	exceedRetention(r)
}

// cutOffCanary ends a rollout while its canary cannot hear of that. The canary must keep serving that rollout at its
// old index, and its watchers must then get every step that they have missed.
func cutOffCanary(r *run) {
	canary := r.getCanary()
	for _, nodes := range [][]*node{{canary}, append([]*node{canary}, r.listScopedFollowers()...)} {
		release := r.holdRollout()
		r.isolateNodes(nodes...)
		r.runLoad(signalDelay)
		start := r.workload.GetTime()
		release()
		r.runLoad(observationDuration)
		r.expectStaleReads(start, nodes...)
		r.healNetwork()
		r.waitForRecovery(r.listNodes()...)
	}
}

// restoreDuringRollouts restores a backup with a rollout that is active there and has ended since,
// while the canary is cut off.
func restoreDuringRollouts(r *run) { restoreBackupWithHook(r, r.holdRollout()) }
