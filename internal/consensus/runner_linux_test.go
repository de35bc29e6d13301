package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

// moveToSmallDisk returns a function that creates a file with all free space of the voter's disk.
func moveToSmallDisk(t *testing.T, voter *runnerVoter) (fillDisk func() (fillerPath string)) {
	mountPoint := t.TempDir()
	if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=80m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	voter.directory, voter.witnessPath = filepath.Join(mountPoint, "raft"), filepath.Join(mountPoint, "witness")
	requireNoError(t, voter.prepareBootstrap())
	return func() string {
		fillerPath := filepath.Join(mountPoint, "filler")
		if err := os.WriteFile(fillerPath, make([]byte, 80<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("WriteFile = %v, expected ENOSPC", err)
		}
		return fillerPath
	}
}

func TestRaftLogFreesItsOwnEntriesOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := newRunnerCluster(t, 1)
	voter := c.voters[0]
	fillDisk := moveToSmallDisk(t, voter)
	c.startVoters(voter)
	c.waitForVoters(voter)
	c.commitBlocks(7*retainedBytesTarget/4/(256<<10), 256<<10)
	fillDisk()
	voter.stopRunner()
	c.startVoters(voter) // It rewrites its log, for which the disk has room only without the applied entries.
	c.waitForVoters(voter)
	c.commitBlocks(1, 100)
	if stats := voter.Stats(); stats.DiskErrors == 0 || stats.Recoveries > 0 {
		t.Errorf("stats = %+v, expected a failed write and no rejoin", stats)
	}
}

func TestRunnerRecoversFromFullDisk(t *testing.T) {
	t.Parallel()
	c := newRunnerCluster(t, 3)
	voter := c.voters[0]
	fillDisk := moveToSmallDisk(t, voter)
	c.startVoters(c.voters...)
	c.waitForVoters(c.voters...)
	c.callLeader(func(leader *runnerVoter, _ *blocktest.Chain) error {
		return leader.TransferLeadership(t.Context(), voter.member.Name)
	})

	fillerPath := fillDisk()
	for voter.Stats().DiskErrors == 0 {
		c.commitBlocks(4, 256<<10)
	}
	c.waitUntil(
		"a failed retry and the end of the leadership",
		func() bool { return voter.Stats().DiskErrors > 1 && !voter.Status().IsLeader },
	)
	if c.commitBlocks(1, 100) == voter {
		t.Error("the voter with the full disk still leads")
	}

	requireNoError(t, os.Remove(fillerPath))
	c.voters[1].stopRunner()
	c.waitForVoters(voter)
	voter.stopRunner()
	c.startVoters(voter)
	c.waitForVoters(voter)
}
