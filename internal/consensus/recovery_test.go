package consensus

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

func (v *testVoter) copyDisk() DiskState {
	return DiskState{Witness: v.disk.Witness, Log: v.disk.Log.Clone()}
}

// commitOnBareMajority commits blocks on a, b and c only and crashes those three.
// It returns their disks from before those blocks.
func commitOnBareMajority(t *testing.T) (*testCluster, map[string]DiskState) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	images := map[string]DiskState{}
	for _, voter := range c.voters {
		images[voter.name] = voter.copyDisk()
	}
	c.partitionVoters("abc", "de")
	c.advanceTime(time.Second)
	c.crashVoters("abc")
	clear(c.blockedLinks)
	return c, images
}

// assertNoCampaign also catches an election whose winner could not start leading.
func (c *testCluster) assertNoCampaign(name string, duration time.Duration) {
	c.t.Helper()
	expected := c.getVoter(name).core.Status().Term
	c.advanceTime(duration)
	if actual := c.getVoter(name).core.Status().Term; actual != expected {
		c.t.Fatalf("term of %s = %d, expected %d", name, actual, expected)
	}
}

func TestUntrustedDiskDoesNotVote(t *testing.T) {
	tests := []struct {
		name       string
		changeDisk func(disk *DiskState, older DiskState)
	}{
		{"empty directory", func(disk *DiskState, _ DiskState) { disk.Log = Log{} }},
		{"older directory", func(disk *DiskState, older DiskState) { disk.Log = older.Log }},
		{"damaged log", func(disk *DiskState, _ DiskState) { disk.Damage = errors.New("checksum mismatch") }},
		{"missing witness", func(disk *DiskState, _ DiskState) { disk.Witness = Witness{} }},
		{
			"unused witness",
			func(disk *DiskState, _ DiskState) { disk.Witness = Witness{Permission: PermissionBootstrap} },
		},
		{"unused bundle", func(disk *DiskState, _ DiskState) {
			*disk = DiskState{Witness: Witness{Permission: PermissionBootstrap}}
		}},
	}
	for _, test := range tests {
		for _, names := range []string{"c", "bc"} {
			t.Run(test.name+"/"+names, func(t *testing.T) {
				c, images := commitOnBareMajority(t)
				for _, voter := range c.selectVoters(names) {
					test.changeDisk(&voter.disk, images[voter.name])
				}
				c.startVoters(names)
				c.assertNoCampaign("d", 10*time.Second)
				if status := c.getVoter(
					"c",
				).core.Status(); !status.Recovering ||
					!strings.Contains(status.Reason, "epilog member vouch") {
					t.Errorf("status = %+v, expected a Reason that names the vouch command", status)
				}
				c.startVoters("a")
				c.waitForConvergence()
				if id := c.getVoter("c").disk.Log.ID; id == images["c"].Log.ID {
					t.Errorf("c votes under its old ID %d", id)
				}
			})
		}
	}
}

func TestOlderMachineImageIsRevokedDurably(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	voter := c.getVoter("c")
	image := voter.copyDisk()
	c.partitionVoters("abc", "de")
	c.advanceTime(time.Second)
	c.crashVoters("bc")
	voter.disk = image
	c.startVoters("c")
	c.advanceTime(2 * time.Second)

	c.crashVoters("ac")
	clear(c.blockedLinks)
	c.startVoters("c")
	c.assertNoCampaign("d", 10*time.Second)
	c.startVoters("b")
	c.waitForConvergence()
}

func TestBareMajorityRestartsAfterPowerLoss(t *testing.T) {
	c := startTestCluster(t, 1)
	for _, names := range []string{"abc", "cde", "abcde", "ade", "bce", "abcde"} {
		c.crashVoters("abcde")
		c.startVoters(names)
		c.waitForConvergence()
		for _, voter := range c.selectVoters(names) {
			if count := voter.core.Stats().Recoveries; count != 0 {
				t.Fatalf("%s: Recoveries = %d after a power loss, expected 0", voter.name, count)
			}
		}
	}
}

func TestClusterFormsWithMajority(t *testing.T) {
	c := newTestCluster(t, 1, "abcde")
	c.startVoters("ae")
	c.assertNoElection(5 * time.Second)
	c.startVoters("c")
	c.waitForConvergence()
	c.startVoters("bd")
	c.waitForConvergence()
	c.crashVoters("ac")
	c.waitForConvergence()
}

func TestRestoreOnMajorityStartsNewHistory(t *testing.T) {
	c := startTestCluster(t, 1)
	c.crashVoters("abcde")
	for _, voter := range c.voters {
		voter.store.Head = c.committed[len(c.committed)-1].Position()
	}
	c.restoreVoters("abc")
	c.startVoters("abcde")
	c.waitForConvergence()
	if history := c.getVoter("e").disk.Log.Snapshot.Position.History; history != 2 {
		t.Errorf("history of e = %d, expected 2", history)
	}
}

func TestVoterWithALaterPlanDoesNotBlockARestoredMajority(t *testing.T) {
	for seed := range uint64(10) {
		c := startTestCluster(t, seed)
		c.crashVoters("abcde")
		c.restoreVoters("abcd")
		later := block.Position{History: c.genesis.History + 1, Sequence: 1, Index: 2 * c.genesis.Index}
		c.getVoter("d").store, c.isolatedStores = StoreState{Head: later, Durable: later}, "d"
		c.startVoters("dabc")
		c.waitUntil(10*time.Second, "a commit", func() bool { return len(c.committed) > 0 })
		c.advanceTime(5 * time.Second)
		if reason := c.getVoter("d").core.describeRecovery(); !strings.Contains(reason, "a, b, c run with other data") {
			t.Errorf("seed %d: d reports %q, expected the names of the majority", seed, reason)
		}
		if c.findLeader() == nil {
			t.Errorf("seed %d: the majority has no leader", seed)
		}
	}
}

func TestRunningSurvivorsDoNotDisturbRestoredVoters(t *testing.T) {
	for seed := range uint64(20) {
		c := startTestCluster(t, seed)
		c.moveLeadership("e") // It then holds acknowledgements from the founders' IDs.
		c.crashVoters("abc")
		c.advanceTime(2 * time.Second)
		c.restoreVoters("abc")
		for _, name := range []string{"a", "b", "c"} {
			c.startVoters(name)
			c.advanceTime(c.drawDuration(time.Second))
		}
		c.waitForConvergence()
	}
}

func (c *testCluster) restoreVoters(names string) {
	c.replaced = append(c.replaced, c.committed...)
	c.genesis, c.committed, c.committedAt = block.Position{History: 2, Sequence: 7, Index: 1000}, nil, nil
	clear(c.leaders)
	for _, voter := range c.selectVoters(names) {
		voter.store = StoreState{Head: c.genesis, Durable: c.genesis}
		voter.disk.Witness = Witness{Permission: PermissionBootstrap}
	}
}

func TestSnapshotWaitsForStore(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	voter := c.getVoter("e")
	c.crashVoters("e")
	c.advanceTime(10 * time.Second)
	if count, limit := len(c.getVoter("a").disk.Log.Entries), 3*c.config.RetainedEntryCount; count > limit {
		t.Errorf("the leader's log has %d entries, expected at most %d", count, limit)
	}
	voter.store.Failing = true
	c.startVoters("e")
	c.assertNoElection(5 * time.Second)
	if count := voter.core.Stats().SnapshotsInstalled; count != 0 {
		t.Errorf("SnapshotsInstalled = %d with a failing store, expected 0", count)
	}
	voter.store.Failing = false
	c.waitForConvergence()
	if stats := voter.core.Stats(); stats.SnapshotsInstalled == 0 || stats.Recoveries != 0 {
		t.Errorf("stats = %+v, expected a snapshot and no recovery", stats)
	}
}
