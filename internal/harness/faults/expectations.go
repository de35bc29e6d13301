package faults

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// probeKey names the key of the writes and reads that scenarios make themselves.
const probeKey = "probe"

func (r *run) writeProbe(n *node) checker.Attempt {
	return r.workload.WriteOnce(n.getEndpoint(), probeKey, 0)
}

func (r *run) readProbe(n *node, query checker.Query) *checker.Read {
	query.Keys = []string{r.workload.GetPrefix() + probeKey}
	return r.workload.Read(n.getEndpoint(), query)
}

// waitForCommit retries until a write through n is acknowledged, and returns its index.
func (r *run) waitForCommit(n *node) (index uint64) {
	r.waitUntil(recoveryTimeout, "a write commits through "+n.Name, func() bool {
		index = r.writeProbe(n).Index
		return index != 0
	})
	return index
}

// waitForLeader returns the leader among the healthy voters.
func (r *run) waitForLeader() *node {
	var offset int
	r.waitUntil(recoveryTimeout, "a healthy voter leads", func() bool {
		offset = slices.IndexFunc(r.voters, func(n *node) bool { return n.isHealthy && r.getStatus(n).IsLeader })
		return offset >= 0
	})
	return r.voters[offset]
}

// listVotersFromLeader returns the leader, then the other voters in a random order.
func (r *run) listVotersFromLeader() []*node {
	leader := r.waitForLeader()
	return append([]*node{leader}, r.shuffleNodes(excludeNodes(r.voters, leader))...)
}

func (r *run) shuffleNodes(nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// waitForRecovery waits until each node serves a new write, and holds it to the freshness promise from then on.
func (r *run) waitForRecovery(nodes ...*node) {
	index := r.waitForCommit(nodes[0])
	for _, n := range nodes {
		r.waitUntil(recoveryTimeout, fmt.Sprintf("%s serves index %d", n, index), func() bool {
			return r.readProbe(n, checker.Query{MinIndex: index, MaxStaleness: checker.FreshnessBound}).ErrorCode == ""
		})
		n.isHealthy, n.lacksUpstream = true, false
		r.updatePeriods()
	}
	r.waitForReconnectedFollowers()
}

// waitForFullMembership waits until exactly r.voters are members, and none is a learner.
func (r *run) waitForFullMembership() {
	r.waitUntil(recoveryTimeout, fmt.Sprintf("the voting members are %v", r.voters), func() bool {
		return r.listsAllVoters(r.voters[0]) &&
			!slices.ContainsFunc(r.voters, func(n *node) bool { return !r.getStatus(n).Ready })
	})
}

// listsAllVoters reports whether source lists exactly r.voters as members, and none as a learner.
func (r *run) listsAllVoters(source *node) bool {
	type member struct {
		Name    string
		Learner bool
	}
	var members struct{ Items []member }
	_, err := r.fetchJSON(source, "/v1/members", &members)
	isMissing := func(n *node) bool { return !slices.Contains(members.Items, member{Name: n.Name}) }
	return err == nil && len(members.Items) == len(r.voters) && !slices.ContainsFunc(r.voters, isMissing)
}

// expectWritesRefused requires that no new write commits for duration, and that
// each of nodes then says so with no_quorum or not_ready.
func (r *run) expectWritesRefused(duration time.Duration, nodes ...*node) {
	start := r.workload.GetTime()
	r.runLoad(duration)
	for _, n := range nodes {
		r.waitUntil(recoveryTimeout, n.Name+" gives a write a definite outcome", func() bool {
			attempt := r.writeProbe(n)
			return attempt.Outcome == checker.Committed || attempt.ErrorCode == "no_quorum" ||
				attempt.ErrorCode == "not_ready"
		})
	}
	r.workload.InspectHistory(func(history *checker.History) {
		for _, request := range history.Requests {
			if attempt := request.FindAttempt(checker.Committed); attempt != nil && request.Attempts[0].Start > start {
				r.reportFailure("%s acknowledged request %s at %s without a quorum of intact voters", attempt.Node,
					request.ID, attempt.End)
				return
			}
		}
	})
}

// expectStaleReads requires nodes, which have had no contact with a quorum since
// start, to serve reads that admit it, and to refuse those that forbid it.
func (r *run) expectStaleReads(start time.Duration, nodes ...*node) {
	for _, n := range nodes {
		read := r.readProbe(n, checker.Query{})
		if minimum := (read.Start - start) * 999 / 1000; read.Staleness == nil || *read.Staleness < minimum {
			r.reportFailure("%s gave %s, expected a staleness of at least %s", n, describeStaleness(read), minimum)
		}
		if read := r.readProbe(n, checker.Query{MaxStaleness: time.Second}); read.ErrorCode != "too_stale" {
			r.reportFailure("%s gave %s for max_staleness=1s, expected too_stale", n, describeStaleness(read))
		}
	}
}

// expectFreshReads requires nodes to report a staleness within the freshness bound throughout duration.
func (r *run) expectFreshReads(duration time.Duration, nodes ...*node) {
	var highest time.Duration
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); r.runLoad(pollInterval) {
		for _, n := range nodes {
			read := r.readProbe(n, checker.Query{})
			if read.Staleness == nil || *read.Staleness > checker.FreshnessBound {
				r.reportFailure("%s gave %s, expected a staleness of at most %s", n, describeStaleness(read),
					checker.FreshnessBound)
				return
			}
			highest = max(highest, *read.Staleness)
		}
	}
	r.logEvent("the staleness of %v stayed within %s", nodes, highest)
}

func describeStaleness(read *checker.Read) string {
	switch {
	case read.ErrorCode != "":
		return fmt.Sprintf("%s (%s)", read.ErrorCode, read.ErrorMessage)
	case read.Staleness == nil:
		return "an unknown staleness"
	default:
		return "a staleness of " + read.Staleness.String()
	}
}

// expectNoElection requires every voter to stay in its term during action.
func (r *run) expectNoElection(action func()) {
	expected := r.getStatus(r.waitForLeader()).Term
	action()
	r.expectTerm(expected)
}

// expectOnlyReturnToLeaderRegion is expectNoElection, except for one transfer to the voters' leader-region.
func (r *run) expectOnlyReturnToLeaderRegion(action func()) {
	leader := r.waitForLeader()
	expected := r.getStatus(leader).Term
	action()
	log, err := os.ReadFile(leader.LogPath)
	r.requireNoError(err)
	if bytes.Contains(log, fmt.Appendf(nil, `term=%d reason="a voter in the preferred region can lead"`, expected)) {
		expected++
		r.waitForCommit(r.waitForLeader())
	}
	r.expectTerm(expected)
}

func (r *run) expectTerm(expected uint64) {
	for _, voter := range r.voters {
		if term := r.getStatus(voter).Term; term != expected {
			r.abortRun("%s is in term %d, expected no election after term %d", voter, term, expected)
		}
	}
}

// findHealthyNode prefers a replica, whose writes are forwarded.
func (r *run) findHealthyNode() *node {
	nodes := slices.Concat(r.replicas, r.voters)
	return nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.isHealthy })]
}
