package faults

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// upgradeRetention exceeds gossip's window, so that a short outage needs log and a long one a snapshot.
const upgradeRetention = gossipWindowDuration + 5*time.Second

func (s Scenario) fromPreviousRelease() Scenario {
	s.startsAsPreviousRelease = true
	return s
}

func (r *run) usePreviousRelease() {
	if r.PreviousExecutable == "" {
		r.skipOnError(errors.New("--previous must name the epilog program of the previous release"))
	}
	r.executable = r.PreviousExecutable
}

func (r *run) useUpgradeRetention() {
	appendFlags(r.listNodes(), "--log-retention", upgradeRetention.String())
}

// upgradeFleet follows docs/upgrade.md. Nodes of each release catch up from those of the
// other, and some go back before the switch. One site is down during the switch, and returns with the previous release.
func upgradeFleet(r *run) {
	const batchSize = 2
	slow := r.listSlowReplicas()
	firstFast, firstSlow, down := r.replicas[1], slow[0], slow[1]
	expectKeptRuleSet := r.publishRuleSetVersions()
	r.runEpilog("backup", "--output", filepath.Join(r.Directory, "before-upgrade.backup"))
	r.killNodes(down)
	r.runEpilog("site", "maintenance", down.Name, "on")
	r.expectSteadyWrites(func() {
		r.upgradeNodes(firstFast)
		r.upgradeNodes(firstSlow)
		r.killNodes(firstSlow)
		missedIndex := r.waitForCommit(r.replicas[0])
		crash.interruptMinority(r, gossipWindowDuration, firstFast)
		r.waitForCompaction(missedIndex, excludeNodes(r.listNodes(), firstSlow, down))
		r.startNodes(firstSlow)
		r.waitForSnapshots([]*node{firstSlow})
		crash.interruptMinority(r, observationDuration, r.replicas[2], r.replicas[3])
		r.expectUpgradeRefused(r.listVotersFromLeader()[1], r.replicas[0])

		for batch := range slices.Chunk(r.shuffleNodes(excludeNodes(r.replicas, firstFast, firstSlow, down)),
			batchSize) {
			r.upgradeNodes(batch...)
			r.runLoad(observationDuration) // Roles change in each mixture of the releases.
		}
		crash.interruptMinority(r, observationDuration, r.waitForLeaves(excludeNodes(slow, down)...)...)

		voters := r.listVotersFromLeader()
		r.upgradeNodes(voters[1])
		r.upgradeNodes(voters[2])
		r.expectEqualCheckpoints(excludeNodes(r.listNodes(), down))
		r.restartNodesWith(r.PreviousExecutable, voters[2], firstFast)
		r.expectEqualCheckpoints(excludeNodes(r.listNodes(), down))
		r.upgradeNodes(firstFast)
		r.upgradeNodes(voters[2])
		crash.interruptMinority(r, gossipWindowDuration, voters[1], voters[3])
		r.upgradeNodes(voters[3])
		r.upgradeNodes(voters[4])

		r.startNodes(down)
		r.waitForSnapshots([]*node{down})
		crash.interruptMinority(r, gossipWindowDuration, down)
		r.expectEqualCheckpoints(r.listNodes())
		r.killNodes(down)
		r.expectLogFormat(block.Format2)

		r.upgradeNodes(voters[0])
		r.expectLogFormat(block.FormatVersion)
		r.startNodes(down)
		r.upgradeAfterSwitch(down)
		r.expectEqualCheckpoints(r.listNodes())
	})
	r.executable = r.Executable
	r.runEpilog("site", "maintenance", down.Name, "off")
	expectKeptRuleSet()
}

// interruptUpgrade follows the same steps, but the old leader dies halfway. Later the last old voter is cut
// off while it leads, which causes the switch, and the leader that has switched dies at once.
func interruptUpgrade(r *run) {
	expectKeptRuleSet := r.publishRuleSetVersions()
	r.expectSteadyWrites(func() {
		for _, replica := range r.replicas {
			r.upgradeNodes(replica)
		}
		for range voterCount - 2 {
			old := slices.DeleteFunc(r.listVotersFromLeader(), r.isUpgraded)
			r.upgradeNodes(old[1])
			crash.interruptMinority(r, time.Second, old[0])
			r.expectLogFormat(block.Format2)
		}
		old := slices.DeleteFunc(r.listVotersFromLeader(), r.isUpgraded)
		r.upgradeNodes(old[1])

		r.isolateNodes(old[0])
		crash.interruptMinority(r, observationDuration, r.waitForLeader())
		r.expectLogFormat(block.FormatVersion)
		r.healNetwork()
		r.expectOnlyReturnToLeaderRegion(func() { r.upgradeAfterSwitch(old[0]) })
	})
	r.executable = r.Executable
	expectKeptRuleSet()
}

func (r *run) isUpgraded(n *node) bool { return slices.Contains(n.Command, r.Executable) }

func (r *run) upgradeNodes(nodes ...*node) { r.restartNodesWith(r.Executable, nodes...) }

func (r *run) restartNodesWith(executable string, nodes ...*node) {
	r.stopNodes(nodes...)
	r.startNodesWith(executable, nodes...)
	r.waitForRecovery(nodes...)
	r.waitUntil(recoveryTimeout, "epilog status --stale succeeds", func() bool {
		_, err := r.captureEpilog("status", "--stale")
		return err == nil
	})
}

func (r *run) startNodesWith(executable string, nodes ...*node) {
	for _, n := range nodes {
		n.Command[slices.IndexFunc(n.Command, func(argument string) bool {
			return argument == r.Executable || argument == r.PreviousExecutable
		})] = executable
	}
	r.logEvent("install %s on %v", executable, nodes)
	r.startNodes(nodes...)
}

// expectUpgradeRefused requires the upgraded voter to exit and name oldSite, and then runs the previous release again.
func (r *run) expectUpgradeRefused(voter, oldSite *node) {
	r.stopNodes(voter)
	r.startNodesWith(r.Executable, voter)
	voter.isRunning = false
	select {
	case <-voter.Exited():
	case <-time.After(recoveryTimeout):
		r.abortRun("%s runs the new release, although %s cannot read its log format", voter, oldSite)
	}
	log, err := os.ReadFile(voter.LogPath)
	r.requireNoError(err)
	if expected := oldSite.Name + " reads only log format 2"; !bytes.Contains(log, []byte(expected)) {
		r.reportFailure("%s ended with %q, and its log lacks %q", voter, voter.DescribeExit(), expected)
	}
	r.startNodesWith(r.PreviousExecutable, voter)
	r.waitForRecovery(voter)
}

// fleetFormats is the part of GET /v1/fleet/status that describes an upgrade.
type fleetFormats struct {
	LogFormat int `json:"log_format"`
	Sites     []siteFormat
	// Migration is absent once the leader has migrated the state.
	Migration any
}

type siteFormat struct {
	Name         string
	NeedsUpgrade bool `json:"needs_upgrade"`
}

// getFormats asks the first replica, which must be upgraded, about n.
func (r *run) getFormats(n *node) (formats fleetFormats) {
	_, _ = r.fetchJSON(r.replicas[0], "/v1/fleet/status?site="+n.Name, &formats) // Callers wait for a result.
	return formats
}

func (r *run) expectLogFormat(expected int) {
	r.waitForRecovery(r.replicas[0])
	var actual int
	r.waitUntil(recoveryTimeout, "the status has the log format", func() bool {
		actual = r.getFormats(r.replicas[0]).LogFormat
		return actual != 0
	})
	if actual != expected {
		r.abortRun("the log is in format %d, expected %d", actual, expected)
	}
}

// upgradeAfterSwitch requires that n, which runs the previous release, is reported as needing
// the upgrade, keeps its state meanwhile, and catches up afterwards.
func (r *run) upgradeAfterSwitch(n *node) {
	r.waitUntil(recoveryTimeout, n.Name+" needs the upgrade", func() bool {
		return slices.Contains(r.getFormats(n).Sites, siteFormat{Name: n.Name, NeedsUpgrade: true})
	})
	index := r.getStatus(n).AppliedIndex
	r.runLoad(upgradeRetention)
	if actual := r.getStatus(n).AppliedIndex; index <= block.Origin.Index || actual < index {
		r.reportFailure("%s was at index %d and then at %d, expected it to keep its state", n, index, actual)
	}
	r.upgradeNodes(n)
	if count := r.getMetric(n, "epilog_consensus_recoveries_total"); count != 0 {
		r.reportFailure("%s has rejoined under a new ID, expected it to keep its Raft log", n)
	}
}

// publishRuleSetVersions applies two versions of a rule set with expiring entries, and puts another writer's
// expiring key under it. The result requires that each item is unchanged, and that a rollback tells them apart.
func (r *run) publishRuleSetVersions() (expectKept func()) {
	const prefix = "upgraded/"
	for _, keys := range []string{"first\nshared\n", "second\nshared\n"} {
		path := filepath.Join(r.Directory, "rule-set.txt")
		r.requireNoError(os.WriteFile(path, []byte(keys), 0o600))
		r.runEpilog("apply", "--prefix", prefix, "--ttl", "1h", "--yes", path)
	}
	r.runEpilog("put", prefix+"temporary", "1", "--ttl", "1h")
	type item struct {
		Key, Value string
		ModIndex   uint64 `json:"mod_index"`
		ExpiresAt  string `json:"expires_at"`
	}
	listItems := func() []item {
		r.waitForRecovery(r.replicas[0])
		var page struct{ Items []item }
		_, err := r.fetchJSON(r.replicas[0], "/v1/scan?prefix="+prefix, &page)
		r.requireNoError(err)
		return page.Items
	}
	expected := listItems()
	return func() {
		r.waitUntil(recoveryTimeout, "the migration has finished", func() bool {
			formats := r.getFormats(r.replicas[0])
			return formats.LogFormat == block.FormatVersion && formats.Migration == nil
		})
		if actual := listItems(); len(actual) != 3 || !slices.Equal(actual, expected) {
			r.reportFailure("%s holds %v after the upgrade, expected %v", prefix, actual, expected)
		}
		r.runEpilog("rollback", "--prefix", prefix, "--to", "previous", "--yes")
		var keys []string
		for _, restored := range listItems() {
			keys = append(keys, strings.TrimPrefix(restored.Key, prefix))
		}
		if expectedKeys := []string{"first", "shared", "temporary"}; !slices.Equal(keys, expectedKeys) {
			r.reportFailure("%s holds %q after a rollback, expected %q", prefix, keys, expectedKeys)
		}
	}
}

// expectEqualCheckpoints requires each of nodes to write the next manifest of the first voter, without a snapshot.
func (r *run) expectEqualCheckpoints(nodes []*node) {
	countSnapshots := func() (count int) {
		for _, n := range nodes {
			count += r.getStatus(n).SnapshotsInstalled
		}
		return count
	}
	earlier, snapshotCount := listManifests(r.voters[0]), countSnapshots()
	var expected string
	r.waitUntil(recoveryTimeout, r.voters[0].Name+" has a new manifest", func() bool {
		return slices.ContainsFunc(listManifests(r.voters[0]), func(hash string) bool {
			expected = hash
			return len(hash) == 2*sha256.Size && !slices.Contains(earlier, hash)
		})
	})
	for _, n := range nodes {
		r.waitUntil(upgradeRetention, n.Name+" has manifest "+expected, func() bool {
			return slices.Contains(listManifests(n), expected)
		})
	}
	if addedCount := countSnapshots() - snapshotCount; addedCount != 0 {
		r.reportFailure("the nodes installed %d snapshots to agree on manifest %s, expected 0", addedCount, expected)
	}
}
