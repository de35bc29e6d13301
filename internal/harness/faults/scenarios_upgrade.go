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

// upgradeFleet follows "Rolling upgrade" in docs/operations.md. Two sites keep the previous release
// until the end, as those that were down would.
func upgradeFleet(r *run) {
	const batchSize = 2
	fast, slow := r.listFastReplicas(), r.listSlowReplicas()
	first, last := []*node{fast[1], slow[0]}, []*node{fast[2], slow[1]}
	r.runEpilog("backup", "--output", filepath.Join(r.Directory, "before-upgrade.backup"))
	r.expectSteadyWrites(func() {
		r.upgradeNodes(first[0])
		r.upgradeNodes(first[1])
		r.expectCatchUp(first[0], first[1]) // Every source has the previous release.
		for batch := range slices.Chunk(r.shuffleNodes(excludeNodes(r.replicas, slices.Concat(first, last)...)),
			batchSize) {
			r.upgradeNodes(batch...)
		}
		feeders := r.waitForLeaves(excludeNodes(slow, last...)...)
		crash.interruptMinority(r, observationDuration, feeders...)

		voters := r.listVotersFromLeader()
		r.upgradeNodes(voters[1])
		r.upgradeNodes(voters[2])
		r.expectEqualCheckpoints()
		r.expectCatchUp(voters[1], voters[3])
		for _, voter := range []*node{voters[3], voters[4], voters[0]} {
			r.upgradeNodes(voter)
		}
		r.expectCatchUp(last[0], last[1]) // Every source has this release.
		r.expectEqualCheckpoints()
		r.upgradeNodes(last...)
	})
	r.executable = r.Executable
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

// expectCatchUp stops two nodes, until the first lacks more than gossip keeps and the second needs a snapshot.
func (r *run) expectCatchUp(logReceiver, snapshotReceiver *node) {
	r.killNodes(logReceiver, snapshotReceiver)
	missedIndex := r.waitForCommit(r.replicas[0])
	r.runLoad(gossipWindowDuration)
	r.startNodes(logReceiver)
	r.waitForRecovery(logReceiver)
	r.waitForCompaction(missedIndex, excludeNodes(r.listNodes(), snapshotReceiver))
	r.startNodes(snapshotReceiver)
	r.waitForSnapshots([]*node{snapshotReceiver})
}

// expectEqualCheckpoints requires every node to write the next manifest of the first voter, without a snapshot.
func (r *run) expectEqualCheckpoints() {
	countSnapshots := func() (count int) {
		for _, n := range r.listNodes() {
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
	for _, n := range r.listNodes() {
		r.waitUntil(upgradeRetention, n.Name+" has manifest "+expected, func() bool {
			return slices.Contains(listManifests(n), expected)
		})
	}
	if addedCount := countSnapshots() - snapshotCount; addedCount != 0 {
		r.reportFailure("the nodes installed %d snapshots to agree on manifest %s, expected 0", addedCount, expected)
	}
}
