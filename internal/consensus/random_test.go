package consensus

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds for TestRandomFaults")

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

func TestSeedDeterminesEveryMessage(t *testing.T) {
	if first, second := runRandomFaults(t, 4).trafficChecksum, runRandomFaults(t, 4).trafficChecksum; first != second {
		t.Errorf("checksums of all messages = %08x and %08x, expected equal", first, second)
	}
}
