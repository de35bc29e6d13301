package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/netem"
)

const (
	// failureDetectionTimeout only bounds the length of the partition. A node whose
	// probes fail slows them to one in 40 s, so 22 members take 15 minutes, and the
	// last suspicion lasts up to 3 more.
	failureDetectionTimeout = 25 * time.Minute
	rejoinTimeout           = 5 * time.Minute
)

func breakLeaderLinks(r *run) {
	voters := r.listVotersFromLeader()
	expectedTerm := r.getStatus(voters[0]).Term
	for _, follower := range voters[1:] {
		r.breakLinks(voters[0], follower)
		r.runLoad(observationDuration)
		if attempt := r.writeProbe(follower); attempt.Outcome != checker.Committed {
			r.reportFailure("a write through %s gave %s, expected a commit through a relay", follower,
				attempt.ErrorCode)
		}
		r.healNetwork()
		r.waitForRecovery(follower)
		for _, voter := range voters {
			if term := r.getStatus(voter).Term; term != expectedTerm {
				r.abortRun("%s is in term %d after the link to %s broke, expected term %d", voter, term, follower,
					expectedTerm)
			}
		}
	}
}

// degradeLeaderLinks requires every write to commit promptly once the voters have had time to react.
func degradeLeaderLinks(r *run) {
	const jitter = 500 * time.Millisecond
	for _, path := range []netem.Path{
		{Jitter: jitter, Loss: 0.4}, {Jitter: jitter}, {Delay: 30 * time.Millisecond, Loss: 0.5},
	} {
		voters := r.listVotersFromLeader()
		r.beginFault(fmt.Sprintf("set %+v on the links of", path), voters[0])
		r.setPaths(voters[:1], path)
		r.runLoad(observationDuration)
		for deadline := time.Now().Add(observationDuration); time.Now().Before(deadline); r.runLoad(pollInterval) {
			if attempt := r.writeProbe(voters[1]); attempt.Outcome != checker.Committed {
				r.reportFailure("a write through %s gave %s after %s, expected a commit", voters[1], attempt.ErrorCode,
					attempt.End-attempt.Start)
				break
			}
		}
		r.logEvent("%s leads: %t", voters[0], r.getStatus(voters[0]).IsLeader)
		r.restoreLinks(voters[0])
		r.waitForRecovery(voters[0])
	}
}

// separateLeaderFromVoters gives the leader blocks that can reach replicas but can never commit.
func separateLeaderFromVoters(r *run) {
	separation := outage{end: partition.end, begin: func(r *run, leader ...*node) {
		r.markDisturbed(leader...)
		r.breakLinks(leader[0], excludeNodes(r.voters, leader...)...)
	}}
	separation.interruptLeader(r)
}

func (r *run) findNodes(names []struct{ Name string }) []*node {
	return slices.DeleteFunc(r.listNodes(), func(n *node) bool {
		return !slices.Contains(names, struct{ Name string }{n.Name})
	})
}

// seedWithVotersOnly removes the other replicas from each replica's bundle, as if they were enrolled later.
func (r *run) seedWithVotersOnly() {
	for _, n := range r.replicas {
		path := filepath.Join(r.getDeploymentDirectory(), "nodes", n.Name, "genesis.json")
		content, err := os.ReadFile(path)
		var genesis map[string]any
		r.requireNoError(errors.Join(err, json.Unmarshal(content, &genesis)))
		delete(genesis, "sites")
		content, err = json.Marshal(genesis)
		r.requireNoError(errors.Join(err, os.WriteFile(path, content, 0o600)))
	}
}

func isolateBeyondTimeouts(r *run) {
	island, contacts := r.replicas[:2], r.replicas[2:]
	others := slices.Concat(r.voters, contacts)
	r.isolateNodes(island...)
	start := r.workload.GetTime()
	r.runLoad(observationDuration)
	r.expectStaleReads(start, island...)
	r.waitForDeadMembers(island, len(others))
	r.waitForDeadMembers(contacts, len(island))
	r.runLoad(deadMemberGossipDuration)
	r.expectStaleReads(start, island...)

	r.logEvent("connect %v to %v only", island, contacts)
	hosts := listHostIndexes(slices.Concat(island, contacts))
	r.network.UpdatePaths(func(from, to int, path *netem.Path) {
		path.Blocked = path.Blocked && (!slices.Contains(hosts, from) || !slices.Contains(hosts, to))
	})
	index := r.waitForCommit(contacts[0])
	for _, n := range island {
		r.waitUntil(rejoinTimeout, n.Name+" has rejoined", func() bool {
			read := r.readProbe(n, checker.Query{MinIndex: index, MaxStaleness: checker.FreshnessBound})
			return read.ErrorCode == "" && r.getStatus(n).Counters.MembersDead < len(others)
		})
	}
	r.healNetwork()
}

// deadMemberGossipDuration exceeds the 30 s for which memberlist still gossips to a dead member.
const deadMemberGossipDuration = 35 * time.Second

func (r *run) waitForDeadMembers(nodes []*node, deadCount int) {
	for _, n := range nodes {
		r.waitUntil(failureDetectionTimeout, fmt.Sprintf("%s counts %d dead members", n, deadCount), func() bool {
			return r.getStatus(n).Counters.MembersDead >= deadCount
		})
	}
}

// restartIsland uses an island that is a majority of all nodes.
func restartIsland(r *run) {
	r.isolateNodes(r.replicas...)
	r.waitForCommit(r.voters[0])
	r.killNodes(r.replicas...)
	r.emptyData(r.replicas[0])
	r.startNodes(r.replicas...)
	for deadline := time.Now().Add(4 * observationDuration); time.Now().Before(deadline); r.runLoad(pollInterval) {
		for _, n := range r.replicas {
			if r.getStatus(n).Ready || r.readProbe(n, checker.Query{}).ErrorCode == "" {
				r.abortRun("%s became ready without contact with a voter", n)
			}
		}
	}
	for _, n := range r.replicas {
		if read := r.readProbe(n, checker.Query{}); read.ErrorCode != "not_ready" {
			r.reportFailure("%s gave %s, expected not_ready", n, describeStaleness(read))
		}
	}
	r.healNetwork()
}

func moveIslandClocks(r *run) {
	r.isolateNodes(r.replicas...)
	start := r.workload.GetTime()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		r.setClockOffset(offset, r.replicas...)
		r.runLoad(observationDuration)
		r.expectStaleReads(start, r.replicas...)
	}
	r.setClockOffset(-time.Hour, r.replicas[0])
	r.healNetwork()
	r.waitForRecovery(r.replicas...)
	r.expectFreshReads(observationDuration, r.replicas...)
}

// commitRepeatableRequest commits a request, and returns a function that sends it
// again. Its ID must be remembered for 10 minutes, whatever a clock says.
func (r *run) commitRepeatableRequest() (repeatRequest func()) {
	sendAttempt := r.workload.PrepareWrite()
	repeatRequest = func() {
		r.waitUntil(recoveryTimeout, "the repeatable request is acknowledged", func() bool {
			return sendAttempt(r.replicas[0].getEndpoint()).Index != 0
		})
	}
	repeatRequest()
	return repeatRequest
}

func moveLeaderClock(r *run) {
	repeatRequest := r.commitRepeatableRequest()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		leader := r.waitForLeader()
		r.setClockOffset(offset, leader)
		r.expectFreshReads(observationDuration, r.listNodes()...)
		repeatRequest()
		crash.interruptMinority(r, time.Second, leader)
		repeatRequest()
	}
}

// restartWithMovedClocks models hardware clocks that are set to local time.
func restartWithMovedClocks(r *run) {
	defer r.startFleetChecks()()
	repeatRequest := r.commitRepeatableRequest()
	r.runEpilog("put", "expiry/long", "value", "--ttl", "30m")
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		r.setClockOffset(offset, r.voters...)
		r.killNodes(r.voters...)
		r.startNodes(r.voters...)
		r.waitForRecovery(r.listNodes()...)
		r.expectFreshReads(observationDuration, r.listNodes()...)
		r.runEpilog("get", "expiry/long", "--linearizable")
		repeatRequest()
	}
}

// restartWithLeaderClockAhead models a power outage after which two hardware clocks are wrong.
func restartWithLeaderClockAhead(r *run) {
	hasKey := func(key string) bool {
		var page struct{ Items []struct{} }
		_, err := r.fetchJSON(r.replicas[0], "/v1/scan?prefix="+key, &page)
		r.requireNoError(err)
		return len(page.Items) > 0
	}
	r.runEpilog("put", "expiry/long", "value", "--ttl", "30m")
	r.runEpilog("put", "expiry/short", "value", "--ttl", observationDuration.String())
	ahead := r.listVotersFromLeader()[:2]
	r.setClockOffset(time.Hour, ahead...)
	r.restartVotersWithFirstLeader(ahead[0])
	r.runLoad(observationDuration + checker.FreshnessBound)
	if hasLong, hasShort := hasKey("expiry/long"), hasKey("expiry/short"); !hasLong || hasShort {
		r.reportFailure("the unexpired key exists: %t, and the expired one: %t; expected true and false", hasLong,
			hasShort)
	}
}

// restartVotersWithFirstLeader restarts all voters together, and makes leader win the first election. Repeated
// restarts would not: the preferred region campaigns first, and the last leader tends to have the longest log.
//
// A restarted voter votes only once it has heard a majority, so the ends of a star around leader never would. The
// other four therefore start in a line. Its inner two hear a majority, but collect only two votes, because its ends do
// not vote. In the star that follows, only leader can collect three votes, and it reaches every clock.
func (r *run) restartVotersWithFirstLeader(leader *node) {
	line := excludeNodes(r.voters, leader)
	countRaftStarts := func(voter *node) int {
		log, err := os.ReadFile(voter.LogPath)
		r.requireNoError(err)
		return bytes.Count(log, []byte(`msg="Raft starts"`))
	}
	r.killNodes(r.voters...)
	firstCount, secondCount := countRaftStarts(line[1]), countRaftStarts(line[2])
	r.breakLinks(leader, line...)
	r.breakLinks(line[0], line[2], line[3])
	r.breakLinks(line[1], line[3])
	r.startNodes(r.voters...)
	r.waitUntil(recoveryTimeout, "the inner voters of the line vote", func() bool {
		return countRaftStarts(line[1]) > firstCount && countRaftStarts(line[2]) > secondCount
	})
	for i, voter := range line[1:] {
		r.breakLinks(voter, line[i])
	}
	r.logEvent("restore the links of %s", leader)
	r.network.UpdatePaths(func(from, to int, path *netem.Path) {
		path.Blocked = path.Blocked && from != leader.hostIndex && to != leader.hostIndex
	})
	r.waitForCommit(leader)
	if !r.getStatus(leader).IsLeader {
		r.abortRun("%s does not lead, although only it can win an election", leader)
	}
	r.healNetwork()
	r.waitForRecovery(r.listNodes()...)
}

func loseManyPackets(r *run) {
	path := emulatedPath
	path.Loss = 0.2
	r.expectNoElection(func() {
		r.setImpaired(true)
		r.setPaths(r.listNodes(), path)
		r.expectFreshReads(time.Minute, r.listNodes()...)
	})
	r.restoreLinks(r.listNodes()...)
}

func removeParents(r *run) {
	for _, replica := range r.shuffleNodes(r.replicas)[:4] {
		peers := excludeNodes(r.listNodes(), replica)
		blockedCount := (len(peers) - 1) / 2
		var blocked []*node
		r.waitUntil(recoveryTimeout, replica.Name+" has parents", func() bool {
			parents := r.findNodes(r.getStatus(replica).Parents)
			blocked = slices.Concat(r.voters, r.shuffleNodes(excludeNodes(parents, r.voters...)))
			return len(parents) > 0
		})
		blocked = append(blocked, r.shuffleNodes(excludeNodes(peers, blocked...))...)
		r.breakLinks(replica, blocked[:blockedCount]...)
		r.expectFreshReads(2*observationDuration, replica)
		r.healNetwork()
	}
}
