package consensus

import (
	"errors"
	"os"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// crashAfterReplacedTail lets the leader a append a long uncommitted tail, step down,
// and replace it by fewer entries of the next leader. It crashes a, and returns its
// disk from just before the replacement, which is already in the new leader's term.
func crashAfterReplacedTail(t *testing.T) (*testCluster, DiskState) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	former := c.getVoter("a")
	c.partitionVoters("a", "bcde")
	for range 100 {
		c.proposeBlock(former)
	}
	c.isIdle = true
	c.advanceTime(2 * time.Second)
	image := former.copyDisk()
	clear(c.blockedLinks)
	c.isIdle = false
	c.advanceTime(500 * time.Millisecond)
	c.isIdle = true
	c.advanceTime(500 * time.Millisecond)
	c.crashVoters("a")
	if log := former.disk.Log; log.HardState.Term != image.Log.HardState.Term ||
		log.getLastIndex() >= image.Log.getLastIndex() {
		t.Fatalf(
			"log ends at %+v, index %d; expected the image's term and a lower index",
			log.HardState,
			log.getLastIndex(),
		)
	}
	c.isIdle = false
	return c, image
}

func TestRollbackToUncommittedTailIsDetected(t *testing.T) {
	tests := []struct {
		name                         string
		includesWitness, losesProbes bool
	}{{"by the witness", false, false}, {"by a probe", true, false}, {"by a heartbeat", true, true}}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			c, image := crashAfterReplacedTail(t)
			former := c.getVoter("a")
			former.disk.Log = image.Log
			if test.includesWitness {
				former.disk.Witness = image.Witness
			}
			c.startVoters("a")
			if test.losesProbes {
				former.core.activateVoter()
				for _, voter := range c.selectVoters("bcde") {
					voter.core.ensurePeer("a").acknowledged = Acknowledgement{}
				}
			}
			if count := former.core.Stats().Recoveries; (count == 0) != test.includesWitness {
				t.Errorf("Recoveries = %d at the start", count)
			}
			c.waitForConvergence()
			if former.disk.Log.ID == image.Log.ID {
				t.Errorf("a votes under its old ID %d", image.Log.ID)
			}
		})
	}
}

func TestPanicInRaftLeavesDiskTrusted(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	for _, voter := range c.selectVoters("bcd") {
		heartbeat := buildHeartbeat(c.getVoter("a"), voter)
		heartbeat.Type, heartbeat.LogTerm, heartbeat.Index = raftpb.MsgApp.Enum(), new(uint64(1)), new(uint64(1))
		voter.core.log.node = nil // Raft's step dereferences it.
		requireNoError(t, voter.core.Receive(c.now, "a", encodeRaftMessage(1, heartbeat)))
		effects := voter.core.TakeEffects()
		if effects.Failure == nil || len(effects.Writes) > 0 {
			t.Errorf("%s: effects = %+v, expected a Failure and no Write", voter.name, effects)
		}
	}
	c.crashVoters("bcd")
	c.startVoters("bcd")
	c.waitForConvergence()
}

func TestInvalidCommittedEntryRevokesNoID(t *testing.T) {
	c := startTestCluster(t, 1)
	leader := c.findLeader()
	requireNoError(t, leader.core.log.node.Propose([]byte("not a block")))
	c.advanceTime(time.Second)
	if !leader.core.Status().Recovering {
		t.Error("the leader continues after an invalid entry")
	}
	for _, voter := range c.voters {
		if permission := voter.disk.Witness.Permission; permission != PermissionNormal {
			t.Errorf("%s: permission = %d, expected PermissionNormal", voter.name, permission)
		}
	}
}

// The WAL alone has lost the write that replaced entries 3 and 4, while the snapshot
// file has moved on to the replacement.
func TestOutdatedTailAfterSnapshotIsNotTrusted(t *testing.T) {
	d := createTestDisk(t)
	d.appendEntries(3, 10)
	d.stageWrite(Write{HardState: HardState{Term: 3}})
	requireNoError(t, d.flushWrites())
	path, outdated := d.readLastSegment()
	d.stageEntry(3, 3, 10)
	requireNoError(t, d.flushWrites())
	snapshot := d.log.Snapshot
	snapshot.Index, snapshot.Term = 3, 3
	d.stageWrite(Write{Snapshot: &snapshot})
	requireNoError(t, errors.Join(d.flushWrites(), d.Close(), os.WriteFile(path, outdated, 0o600)))
	if state, isTrusted := d.loadState(); isTrusted {
		t.Errorf("entries %v after a snapshot of term 3 are trusted", state.Log.Entries)
	}
}

func TestLeaderStopsAtACommittedBlockThatItLacks(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := newTestCluster(t, 1, "a")
		c.startVoters("a")
		c.waitForConvergence()
		voter := c.getVoter("a")
		voter.store.KnownHead = voter.store.Head
		c.assertNoElection(time.Second)
		if isRestarted {
			c.crashVoters("a")
			c.startVoters("a")
		}
		voter.store.KnownHead.Sequence += 1000
		c.assertNoElection(5 * time.Second)
		if c.findLeader() != nil || voter.disk.Witness.Permission != PermissionRevoked {
			t.Errorf("isRestarted = %v: status %+v, expected a revoked ID", isRestarted, voter.core.Status())
		}
	}
}
