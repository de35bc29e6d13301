package recovery_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

const (
	smallDiskSize, randomValueSize = 128 << 20, 90_000
	// refusalTimeout is for how long the client retries a put.
	refusalTimeout = 3 * time.Second
)

// startVotersOnSmallDisks returns three voters with disks of smallDiskSize, and a function that puts a random value.
func startVotersOnSmallDisks(t *testing.T) (cluster *testcluster.Cluster, putValue func(key string) error) {
	cluster = testcluster.Start(t, 3, 0)
	for _, voter := range cluster.Nodes {
		voter.Stop()
		if err := unix.Mount("tmpfs", voter.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", smallDiskSize)); err != nil {
			t.Skipf("mount a tmpfs: %v", err)
		}
		t.Cleanup(func() {
			voter.Kill()
			testutil.RequireNoError(t, unix.Unmount(voter.DataDirectory, unix.MNT_DETACH))
		})
		testcluster.StartNodes(t, voter)
		testcluster.WaitUntil(t, voter.Name+" votes again", func() bool {
			return cluster.RunCommand("member", "transfer", voter.Name).ExitCode == 0
		})
	}
	writer := cluster.NewClient()
	return cluster, func(key string) error {
		ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
		defer cancel()
		value := make([]byte, randomValueSize)
		_, _ = rand.Read(value)
		_, err := writer.Put(ctx, key, value)
		return err
	}
}

func TestVotersKeepWritingWhenTheirLogExceedsTheirDisks(t *testing.T) {
	t.Parallel()
	_, putValue := startVotersOnSmallDisks(t)
	for index := range smallDiskSize * 5 / 4 / randomValueSize {
		testcluster.WaitUntil(t, fmt.Sprint("put ", index, " commits"), func() bool {
			return putValue(fmt.Sprint("data/", index%40)) == nil
		})
	}
}

func TestVotersWhoseDataFillsTheirDisksAcceptDeletions(t *testing.T) {
	t.Parallel()
	cluster, putValue := startVotersOnSmallDisks(t)
	keyCount := 0
	testcluster.WaitUntil(t, "a put is refused as overloaded", func() bool {
		for ; ; keyCount++ {
			if err := putValue(fmt.Sprint("data/", keyCount)); err != nil {
				return client.CodeOf(err) == client.Overloaded
			}
		}
	})
	testcluster.WaitUntil(t, "status names the refusal", func() bool {
		for putValue(fmt.Sprint("data/", keyCount)) == nil { // A checkpoint has freed some space.
			keyCount++
		}
		result := cluster.RunCommand("status", "--stale")
		return result.ExitCode != 0 && strings.Contains(result.Stdout, "Writes are unavailable") &&
			strings.Contains(result.Stdout, "more free disk space")
	})
	cluster.RequireCommit("del", "--prefix", "data/", "--yes")
	for index := range keyCount / 2 {
		testcluster.WaitUntil(t, "a put commits", func() bool { return putValue(fmt.Sprint("next/", index)) == nil })
	}
}
