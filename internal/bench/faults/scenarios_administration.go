package faults

import "time"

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
	n := r.describeNode("voter", number)
	r.runEpilog(append(append([]string{"member"}, action...), n.Name, "--address", n.Peer, "--dir", r.getDeploymentDirectory())...)
	r.voters = append(r.voters, n)
	r.workload.AddEndpoints(r.installNodes(n))
	r.startNodes(n)
	r.waitForRecovery(n)
	r.waitForFullMembership()
}
