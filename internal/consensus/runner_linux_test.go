package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

func TestRunnerRecoversFromFullDisk(t *testing.T) {
	t.Parallel()
	mountPoint := t.TempDir()
	if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=80m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	c := newRunnerCluster(t, 3)
	voter := c.voters[0]
	voter.directory, voter.witnessPath = filepath.Join(mountPoint, "raft"), filepath.Join(mountPoint, "witness")
	requireNoError(t, voter.prepareBootstrap())
	c.startVoters(c.voters...)
	c.waitForVoters(c.voters...)
	c.callLeader(func(leader *runnerVoter, _ *blocktest.Chain) error {
		return leader.TransferLeadership(t.Context(), voter.member.Name)
	})

	fillerPath := filepath.Join(mountPoint, "filler")
	if err := os.WriteFile(fillerPath, make([]byte, 80<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("WriteFile = %v, expected ENOSPC", err)
	}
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
