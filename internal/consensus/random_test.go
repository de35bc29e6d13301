package consensus

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds for each TestRandomFaults test")

// runRandomFaults injects faults, heals them and requires convergence. Only two
// voters ever lose data, so no operator is needed.
func runRandomFaults(t *testing.T, seed uint64) *testCluster {
	c := startTestCluster(t, seed)
	c.isReordering, c.loss = seed%2 == 0, []float64{0, 0.05, 0.3}[seed%3]
	unreliable := []*testVoter{c.voters[seed%5], c.voters[seed/5%5]}
	olderLogs := make([]Log, len(c.voters))
	healFaults := func() {
		clear(c.blockedLinks)
		for _, voter := range c.voters {
			voter.isDiskStalled, voter.store.Failing = false, false
		}
		c.startVoters("abcde")
	}
	for range 60 {
		voter := c.voters[c.random.IntN(5)]
		if leader := c.findLeader(); leader != nil && c.random.IntN(3) == 0 {
			voter = leader
		}
		switch action := c.random.IntN(12); {
		case action < 3:
			healFaults()
		case action < 6 && slices.Contains(unreliable, voter):
			c.crashVoters(voter.name)
			corruptDisk(&voter.disk, olderLogs[voter.index].Clone(), c.random.IntN(4))
			c.startVoters(voter.name)
		default:
			olderLogs[voter.index] = voter.disk.Log.Clone()
			c.injectTransientFault(voter)
		}
		c.advanceTime(c.drawDuration(1500*time.Millisecond) >> c.random.IntN(3))
	}
	healFaults()
	c.loss = 0
	c.waitForConvergence()
	return c
}

func corruptDisk(disk *DiskState, older Log, kind int) {
	switch kind {
	case 0:
		disk.Log = Log{}
	case 1:
		disk.Log = older
	case 2:
		disk.Witness = Witness{}
	default:
		disk.Damage = errors.New("checksum mismatch")
	}
}

func (c *testCluster) injectTransientFault(voter *testVoter) {
	other := c.voters[c.random.IntN(5)]
	switch c.random.IntN(9) {
	case 0:
		c.crashVoters(voter.name)
	case 1:
		c.crashVoters(voter.name + other.name)
		c.startVoters(voter.name + other.name)
	case 2:
		c.crashVoters("abcde")
		c.startVoters("abcde")
	case 3:
		c.partitionVoters(voter.name, "abcde")
	case 4:
		c.blockLinks(voter.name, other.name)
	case 5:
		voter.pausedUntil = c.now + c.drawDuration(2*time.Second)
	case 6:
		voter.isDiskStalled = true
	case 7:
		voter.store.Failing = true
	default:
		// A refusal is as valid an outcome as a transfer.
		c.scheduleInput(voter, 0, func() { _ = voter.core.TransferLeadership(c.now, other.name) })
	}
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := runRandomFaults(t, seed)
			for i, initial := range assignInitialIDs(c.config.InitialMembers) {
				if isReliable := uint64(i) != seed%5 &&
					uint64(i) != seed/5%5; isReliable &&
					c.voters[i].disk.Log.ID != initial.ID {
					t.Errorf("%s changed its ID although its disk was intact", initial.Name)
				}
			}
		})
	}
}

// drawNames returns count of the letters in names.
func (c *testCluster) drawNames(names string, count int) string {
	letters := strings.Split(names, "")
	c.random.Shuffle(len(letters), func(i, j int) { letters[i], letters[j] = letters[j], letters[i] })
	return strings.Join(letters[:count], "")
}

func removeNames(names, removed string) string {
	return strings.Map(func(name rune) rune {
		if strings.ContainsRune(removed, name) {
			return -1
		}
		return name
	}, names)
}

// beginRandomChange keeps three to six voters. It may be refused.
func (c *testCluster) beginRandomChange(mayLoseDisk bool) {
	leader := c.findLeader()
	if leader == nil {
		return
	}
	members := leader.core.Status().Members
	spares := "abcdefg"
	for _, member := range members {
		spares = removeNames(spares, member.Name)
	}
	voters := listVoterNames(members)
	removed, added := c.drawNames(removeNames(voters, leader.name), 1), c.drawNames(spares, 1)
	switch kind := c.random.IntN(4); {
	case kind == 0 && len(members) < 6:
		removed = ""
	case kind == 1 && len(voters) > 3:
		added = ""
	case kind == 2 && mayLoseDisk:
		added = removed
	}
	_ = c.beginChange(removed, added)
}

// restoreMembers heals the network, starts the members, stops the other voters and requires convergence.
func (c *testCluster) restoreMembers() {
	clear(c.blockedLinks)
	c.startVoters("abcdefg")
	c.waitUntil(30*time.Second, "a leader with only voters", func() bool {
		leader := c.findLeader()
		return leader != nil && !leader.core.HasPendingChange() &&
			!slices.ContainsFunc(leader.core.Status().Members, func(member Member) bool { return member.Learner })
	})
	c.crashVoters(removeNames("abcdefg", listVoterNames(c.findLeader().core.Status().Members)))
	c.waitForConvergence()
}

// loseMinorityAtCommit destroys the disks of as many of the new voters as may be lost, as
// soon as the leader reports a change. The others must commit by themselves.
func (c *testCluster) loseMinorityAtCommit() {
	leader := c.findLeader()
	previous := leader.core.newest
	c.beginRandomChange(true)
	if !c.stepUntil(10*time.Second, func() bool {
		current := leader.core.newest
		return !current.hasSameVoters(previous) && len(listVoterNames(current.Members)) == len(current.Members)
	}) {
		return
	}
	voters := listVoterNames(leader.core.newest.Members)
	lost := c.drawNames(voters, (len(voters)-1)/2)
	if !strings.Contains(lost, leader.name) && c.random.IntN(4) > 0 {
		lost = leader.name + lost[1:]
	}
	c.destroyDisks(lost)
	survivors := removeNames(voters, lost)
	c.crashVoters(removeNames("abcdefg", survivors) + c.drawNames(survivors, c.random.IntN(len(survivors)+1)))
	c.startVoters(survivors)
	c.loss = 0
	c.waitForConvergence()
}

// partitionAtProposals splits and restarts the voters just after member changes are proposed.
func (c *testCluster) partitionAtProposals() {
	for range 6 {
		c.beginRandomChange(false)
		c.stepUntil(2*time.Second, func() bool {
			return c.findLeader() != nil && c.findLeader().core.HasPendingChange()
		})
		c.advanceTime(c.drawDuration(300 * time.Millisecond))
		side := c.drawNames("abcdefg", 1+c.random.IntN(3))
		c.partitionVoters(side, removeNames("abcdefg", side))
		c.advanceTime(c.drawDuration(100 * time.Millisecond))
		c.crashVoters(c.drawNames("abcdefg", c.random.IntN(8)))
		c.startVoters("abcdefg")
		c.advanceTime(c.drawDuration(3 * time.Second))
		clear(c.blockedLinks)
		c.advanceTime(c.drawDuration(time.Second))
	}
}

func TestRandomFaultsDuringMemberChanges(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithSpares(t, seed, "abcde"[:3+seed%3])
			c.isReordering, c.isBatching = seed%2 == 0, seed/2%2 == 0
			for _, injectFaults := range slices.Repeat([]func(){c.loseMinorityAtCommit, c.partitionAtProposals}, 3) {
				c.loss = []float64{0, 0.05, 0.2}[c.random.IntN(3)]
				injectFaults()
				c.loss = 0
				c.restoreMembers()
			}
		})
	}
}

func TestSeedDeterminesEveryMessage(t *testing.T) {
	if first, second := runRandomFaults(t, 4).trafficChecksum, runRandomFaults(t, 4).trafficChecksum; first != second {
		t.Errorf("checksums of all messages = %08x and %08x, expected equal", first, second)
	}
}
