package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

// failSyncs redirects this process's descriptors of the files under directory whose
// names end in suffix to /dev/null. Writes to them then succeed and are lost, as in a
// power loss, and only a sync system call reports an error: EINVAL.
func failSyncs(t *testing.T, directory, suffix string) {
	t.Helper()
	directory, err := filepath.EvalSymlinks(directory)
	requireNoError(t, err)
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer null.Close()
	links, err := filepath.Glob("/proc/self/fd/*")
	requireNoError(t, err)
	redirectedCount := 0
	for _, link := range links {
		if path, err := os.Readlink(
			link,
		); err == nil && strings.HasPrefix(path, directory+"/") &&
			strings.HasSuffix(path, suffix) {
			descriptor, err := strconv.Atoi(filepath.Base(link))
			requireNoError(t, errors.Join(err, unix.Dup3(int(null.Fd()), descriptor, unix.O_CLOEXEC)))
			redirectedCount++
		}
	}
	if redirectedCount == 0 {
		t.Fatalf("no open file under %s ends in %s", directory, suffix)
	}
}

func TestFlushSyncsEachFile(t *testing.T) {
	writes := map[string]func(*testDisk){
		"entry":      func(d *testDisk) { d.stageEntry(2, 5, 10) },
		"truncation": func(d *testDisk) { d.stageEntry(3, 3, 10) },
		"term":       func(d *testDisk) { d.stageWrite(Write{HardState: HardState{Term: 3}}) },
		"vote":       func(d *testDisk) { d.stageWrite(Write{HardState: HardState{Term: 2, Vote: 7}}) },
	}
	for _, suffix := range []string{".wal", "witness"} {
		for name, stageWrite := range writes {
			t.Run(suffix+"/"+name, func(t *testing.T) {
				d := createTestDisk(t)
				d.appendEntries(3, 10)
				failSyncs(t, filepath.Dir(d.witnessPath), suffix)
				stageWrite(d)
				if err := d.flushWrites(); !errors.Is(err, unix.EINVAL) {
					t.Errorf("flushWrites = %v, expected the error of the sync", err)
				}
				_ = d.Close() // It may sync again.
				// This fails if a later step has run before the failed one was durable.
				if state, isTrusted := d.loadState(); !isTrusted {
					t.Errorf("the log is not trusted with witness %+v", state.Witness)
				}
			})
		}
	}
}

// The leader replicates in parallel with its own write, but a commit that needs its
// copy must wait until both of its files hold it.
func TestLeaderCommitsOnlyAfterItsFilesAreSynced(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".wal", "witness"} {
		c := newRunnerCluster(t, 2)
		c.startVoters(c.voters...)
		c.waitForVoters(c.voters...)
		leader := c.commitBlocks(1, 100)
		c.waitUntil("an idle disk", func() bool {
			leader.mutex.Lock()
			defer leader.mutex.Unlock()
			return len(leader.core.pendingWrites) == 0
		})
		failSyncs(t, filepath.Dir(leader.witnessPath), suffix)
		chain, startTime := leader.chain.Load(), time.Now()
		requireNoError(t, leader.Propose(chain.Term, chain.SealOps(blocktest.Put("key", "value"))))
		c.waitUntil("the commit", func() bool { return c.committed.Head() == chain.Head })
		// The write succeeds at its first retry, which opens new files.
		if elapsed := time.Since(startTime); elapsed < diskRetryInterval {
			t.Errorf("%s: committed after %s, before the leader's sync succeeded", suffix, elapsed)
		}
	}
}
