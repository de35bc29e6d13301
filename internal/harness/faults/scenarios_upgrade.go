package faults

import (
	"crypto/sha256"
	"errors"
	"path/filepath"
	"slices"
	"time"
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

// upgradeFleet follows "Rolling upgrade" in docs/operations.md. One site is down meanwhile,
// and returns with the previous release. Nodes of each release catch up from those of the other.
func upgradeFleet(r *run) {
	const batchSize = 2
	slow := r.listSlowReplicas()
	firstFast, firstSlow, down := r.replicas[1], slow[0], slow[1]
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
		crash.interruptMinority(r, gossipWindowDuration, voters[1], voters[3])
		for _, voter := range []*node{voters[3], voters[4], voters[0]} {
			r.upgradeNodes(voter)
		}

		r.startNodes(down)
		r.waitForSnapshots([]*node{down})
		crash.interruptMinority(r, gossipWindowDuration, down)
		r.expectEqualCheckpoints(r.listNodes())
		r.upgradeNodes(down)
	})
	r.executable = r.Executable
	r.runEpilog("site", "maintenance", down.Name, "off")
}

func (r *run) upgradeNodes(nodes ...*node) {
	r.stopNodes(nodes...)
	for _, n := range nodes {
		n.Command[slices.Index(n.Command, r.PreviousExecutable)] = r.Executable
	}
	r.logEvent("upgrade %v", nodes)
	r.startNodes(nodes...)
	r.waitForRecovery(nodes...)
	r.waitUntil(recoveryTimeout, "epilog status --stale succeeds", func() bool {
		_, err := r.captureEpilog("status", "--stale")
		return err == nil
	})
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
