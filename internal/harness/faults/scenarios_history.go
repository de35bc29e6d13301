package faults

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/model/system"
)

// vouchForEmptyVoter loses a majority of the disks while the other voters are behind. Of the
// replicas, one is behind those voters, one is ahead and reachable, and one is ahead and cut off.
func vouchForEmptyVoter(r *run) {
	defer r.startFleetChecks()()
	behind, isolated := r.replicas[1], r.replicas[2]
	r.killNodes(behind)
	r.runLoad(warmUpDuration)
	voters := r.listVotersFromLeader()
	lost, survivors := voters[:quorumSize], voters[quorumSize:]
	resumeWrites := r.settleWrites()
	r.killNodes(survivors...)
	resumeWrites()
	r.runLoad(observationDuration)
	resumeWrites = r.settleWrites()
	defer resumeWrites()
	r.isolateNodes(isolated)
	lastIndex := r.getStatus(lost[0]).AppliedIndex

	restore := r.beginRestore()
	r.killNodes(lost...)
	for _, n := range lost[1:] {
		r.emptyData(n)
	}
	r.runEpilog(append([]string{"member", "vouch", "--yes"}, lost[1].listStateFlags()...)...)
	restore.End = r.workload.GetTime()
	r.startNodes(slices.Concat(lost[1:], survivors, []*node{behind})...)
	restore.BackupIndex, restore.FirstIndex = r.waitForLostIndexes(survivors[0], lastIndex)
	r.workload.InspectHistory(func(history *checker.History) { history.Restores = append(history.Restores, restore) })

	resumeWrites()
	r.waitForRecovery(excludeNodes(r.listNodes(), isolated, lost[0])...)
	r.startNodes(lost[0]) // The former leader returns with its whole log.
	r.runLoad(observationDuration)
	r.expectStaleReads(restore.Start, isolated)
	r.healNetwork()
	r.waitForHistoryMismatch(restore.BackupIndex+1, r.listNodes()...)
	r.expectOneHistory()
}

// beginRestore exempts the followers from the freshness promise until they have recovered. Each needs a
// snapshot of the new history, and can start it only when its upstream has installed its own.
func (r *run) beginRestore() checker.Restore {
	r.markDisturbed(r.followers...)
	return checker.Restore{Start: r.workload.GetTime()}
}

// settleWrites pauses the workload's writes until those with an unknown outcome have committed or expired.
func (r *run) settleWrites() (resumeWrites func()) {
	resumeWrites = r.workload.PauseWrites()
	r.runLoad(observationDuration)
	return resumeWrites
}

// waitForLostIndexes returns the bounds of the indexes that the first vouch has lost, whose history was idle at
// lastIndex.
func (r *run) waitForLostIndexes(n *node, lastIndex uint64) (lastKeptIndex, firstIndex uint64) {
	// The lost history cannot have reached this index. The clock, which starts the next, passed it long ago.
	lostIndex := lastIndex + 1000*system.IndexesPerHistory
	r.waitUntil(recoveryTimeout, n.Name+" serves a new history", func() bool {
		_, err := r.fetchJSON(n, fmt.Sprint("/v1/scan?timeout=100ms&min_index=", lostIndex), new(struct{}))
		bounds := lostIndexesPattern.FindStringSubmatch(fmt.Sprint(err))
		if bounds != nil {
			lastKeptIndex, _ = strconv.ParseUint(bounds[1], 10, 64) // The pattern admits only digits.
			firstIndex, _ = strconv.ParseUint(bounds[2], 10, 64)
		}
		return bounds != nil
	})
	return lastKeptIndex, firstIndex
}

var lostIndexesPattern = regexp.MustCompile(`at index (\d+); the new history starts at index (\d+)`)

// expectOneHistory requires every node to recover, and `wait` and `verify` to pass.
func (r *run) expectOneHistory() {
	r.waitForRecovery(r.listNodes()...)
	r.waitForFullMembership()
	r.runEpilog("wait", strconv.FormatUint(r.waitForCommit(r.voters[0]), 10))
	r.runEpilog("verify")
}

// restoreRepeatedly restores one backup twice, the second time onto empty disks. One replica
// misses the first restore, and returns in the third history.
func restoreRepeatedly(r *run) {
	defer r.startFleetChecks()()
	backupPath, absent := filepath.Join(r.Directory, "state.backup"), r.replicas[1]
	r.runEpilog("backup", "--output", backupPath)
	r.runLoad(warmUpDuration)
	r.killNodes(absent)
	var lostIndexes []uint64
	for round := range 2 {
		lostIndexes = append(lostIndexes, r.waitForCommit(r.replicas[0]))
		resumeWrites := r.settleWrites()
		defer resumeWrites() // An aborted run must not leave the writers blocked.
		restore := r.beginRestore()
		r.killNodes(r.voters...)
		planPath := filepath.Join(r.Directory, fmt.Sprintf("plan-%d.json", round))
		r.runEpilog("restore", "plan", backupPath, "--output", planPath)
		restore.BackupIndex, restore.FirstIndex = r.readRestorePlan(planPath)
		for _, n := range r.voters {
			if round > 0 {
				r.emptyData(n)
			}
			// On another host, the command would take the bundle for a copy, and ask.
			arguments := append([]string{"restore", backupPath, "--plan", planPath, "--overwrite"},
				n.listStateFlags()...)
			if output, err := r.captureEpilogOnHost(n, arguments...); err != nil {
				r.abortRun("restore %s: %v: %s", n, err, output)
			}
		}
		restore.End = r.workload.GetTime()
		r.workload.InspectHistory(func(h *checker.History) { h.Restores = append(h.Restores, restore) })
		r.startNodes(r.voters...)
		r.waitForHistoryMismatch(lostIndexes[round], excludeNodes(r.listNodes(), absent)...)
		resumeWrites()
		r.waitForRecovery(excludeNodes(r.listNodes(), absent)...)
		r.runLoad(observationDuration)
	}
	r.startNodes(absent)
	for _, lostIndex := range lostIndexes {
		r.waitForHistoryMismatch(lostIndex, r.listNodes()...)
	}
	r.expectOneHistory()
}
