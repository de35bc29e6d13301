package faults

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/netem"
)

// restoreBackup restores a bare majority of voters. The other voters, the running
// replicas and one that is cut off meanwhile must leave the old history by themselves.
func restoreBackup(r *run) { restoreBackupWithHook(r, func() {}) }

// restoreBackupWithHook calls afterBackup between the backup and the writes that the restore loses.
func restoreBackupWithHook(r *run, afterBackup func()) {
	defer r.startFleetChecks()()
	backupPath, planPath := filepath.Join(r.Directory, "state.backup"), filepath.Join(r.Directory, "plan.json")
	r.runEpilog("backup", "--output", backupPath)
	afterBackup()
	r.runLoad(warmUpDuration)
	isolated, lostIndex := r.replicas[1], r.waitForCommit(r.replicas[0])
	r.isolateNodes(isolated)
	resumeWrites := r.workload.PauseWrites()
	defer resumeWrites()
	r.runLoad(observationDuration) // Writes with an unknown outcome commit or expire.

	restore := r.beginRestore()
	r.killNodes(r.voters...)
	r.runEpilog("restore", "plan", backupPath, "--output", planPath)
	restore.BackupIndex, restore.FirstIndex = r.readRestorePlan(planPath)
	for _, n := range r.shuffleNodes(r.voters)[:quorumSize] {
		r.runEpilog(append([]string{"restore", backupPath, "--plan", planPath, "--overwrite"},
			n.listStateFlags()...)...)
	}
	restore.End = r.workload.GetTime()
	r.workload.InspectHistory(func(history *checker.History) { history.Restores = append(history.Restores, restore) })
	r.startNodes(r.voters...)
	r.waitForHistoryMismatch(lostIndex, excludeNodes(r.listNodes(), isolated)...)

	resumeWrites()
	r.waitForRecovery(excludeNodes(r.listNodes(), isolated)...)
	r.runLoad(observationDuration)
	r.expectStaleReads(restore.Start, isolated)
	r.healNetwork()
	r.waitForHistoryMismatch(lostIndex, isolated)
	r.waitForFullMembership()
	crash.interruptAll(r)
}

func (r *run) readRestorePlan(path string) (backupIndex, firstIndex uint64) {
	var plan struct {
		Backup     struct{ Index uint64 }
		FirstIndex uint64 `json:"first_index"`
	}
	content, err := os.ReadFile(path)
	r.requireNoError(errors.Join(err, json.Unmarshal(content, &plan)))
	return plan.Backup.Index, plan.FirstIndex
}

func (r *run) waitForHistoryMismatch(lostIndex uint64, nodes ...*node) {
	for _, n := range nodes {
		r.waitUntil(recoveryTimeout, n.Name+" refuses a lost index with history_mismatch", func() bool {
			return r.readProbe(n, checker.Query{MinIndex: lostIndex}).ErrorCode == "history_mismatch"
		})
	}
}

func changeMembers(r *run) {
	target := r.listVotersFromLeader()[1]
	r.runEpilog("member", "transfer", target.Name)
	r.waitUntil(recoveryTimeout, target.Name+" leads", func() bool { return r.getStatus(target).IsLeader })

	r.addVoter(voterCount+1, "add")

	leader := r.waitForLeader()
	r.forgetVoter(leader)
	r.runEpilog("member", "remove", leader.Name)
	r.waitForFullMembership()
	r.runLoad(observationDuration) // It still runs, and its readers must get no wrong answer.
	r.killNodes(leader)

	failed := r.voters[0]
	r.killNodes(failed)
	r.forgetVoter(failed)
	r.addVoter(voterCount+2, "replace", failed.Name)

	// Without two of the three original voters, a quorum needs both new ones.
	crash.interruptMinority(r, time.Second, r.voters[:2]...)
	crash.interruptAll(r)
}

// forgetVoter ends all expectations of a voter that is about to leave the cluster.
func (r *run) forgetVoter(n *node) {
	r.markDisturbed(n)
	r.workload.RemoveNode(n.Name)
	r.voters = excludeNodes(r.voters, n)
}

func (r *run) addVoter(number int, action ...string) {
	n := r.addLearner(number, action...)
	r.startNodes(n)
	r.waitForRecovery(n)
	r.waitForFullMembership()
}

// addLearner does not start the new member.
func (r *run) addLearner(number int, action ...string) *node {
	n := r.describeNode("voter", number)
	r.runEpilog(append(append([]string{"member"}, action...), n.Name, "--address", n.Peer, "--dir",
		r.getDeploymentDirectory())...)
	r.voters = append(r.voters, n)
	r.workload.AddEndpoints(r.installNodes(n))
	return n
}

func loseDisksAtMemberChanges(r *run) {
	failed := r.listVotersFromLeader()[1]
	r.killNodes(failed)
	r.forgetVoter(failed)
	learner := r.addLearner(voterCount+1, "replace", failed.Name)
	r.loseDisksAtCommit(learner, func() { r.startNodes(learner) })

	r.addVoter(voterCount+2, "add")
	removed := r.listVotersFromLeader()[1]
	r.killNodes(removed)
	r.forgetVoter(removed)
	var group sync.WaitGroup
	defer group.Wait()
	r.loseDisksAtCommit(nil, func() {
		group.Go(func() { _, _ = r.captureEpilog("member", "remove", removed.Name) }) // Its response is lost.
	})
}

// loseDisksAtCommit kills every voter once the leader lists the result of change, before that news can reach
// another. It empties the leader and a follower other than spared. The other three must elect a leader.
func (r *run) loseDisksAtCommit(spared *node, change func()) {
	r.beginFault("delay the links of", r.listNodes()...)
	r.setPaths(r.voters, netem.Path{Delay: 150 * time.Millisecond})
	change()
	var leader *node
	r.waitUntil(recoveryTimeout, "a voter lists the change", func() bool {
		if offset := slices.IndexFunc(r.voters, r.listsAllVoters); offset >= 0 {
			leader = r.voters[offset]
		}
		return leader != nil
	})
	r.killNodes(r.voters...)
	r.restoreLinks(r.voters...)
	emptied := []*node{leader, r.shuffleNodes(excludeNodes(r.voters, leader, spared))[0]}
	r.startNodes(excludeNodes(r.voters, emptied...)...)
	r.waitForRecovery(excludeNodes(r.listNodes(), emptied...)...)
	for _, n := range emptied {
		r.emptyData(n)
	}
	r.startNodes(emptied...)
	r.waitForRecovery(emptied...)
	r.waitForFullMembership()
}
