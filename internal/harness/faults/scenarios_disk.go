package faults

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

func (r *run) getOldCopyPath(n *node) string { return filepath.Join(r.Directory, "old-copies", n.Name) }

// commitOnBareMajority leaves every node stopped, with acknowledged writes that only
// the three holders have. getOldCopyPath has the last two holders' earlier files.
func (r *run) commitOnBareMajority() (holders, others []*node) {
	voters := r.listVotersFromLeader()
	holders, others = voters[:quorumSize], slices.Concat(voters[quorumSize:], r.replicas)
	r.killNodes(holders[1:]...)
	for _, n := range holders[1:] {
		r.requireNoError(copyDirectory(n.directory, r.getOldCopyPath(n)))
	}
	r.startNodes(holders[1:]...)
	r.waitForRecovery(holders...)
	r.killNodes(others...)
	r.waitForCommit(holders[0])
	r.runLoad(time.Second)
	r.killNodes(holders...)
	return holders, others
}

func (r *run) rollBackData(n *node) {
	r.logEvent("roll back the data directory of %s", n)
	r.requireNoError(copyDirectory(filepath.Join(r.getOldCopyPath(n), filepath.Base(n.DataDirectory)), n.DataDirectory))
}

func (r *run) emptyData(n *node) {
	r.logEvent("empty the data directory of %s", n)
	r.requireNoError(os.RemoveAll(n.DataDirectory))
}

// expectWaitForIntactHolder requires writes to be refused until the first intact
// holder returns, and to resume then. The checker verifies that no write is lost.
func (r *run) expectWaitForIntactHolder(intact, damaged, others []*node) {
	r.startNodes(slices.Concat(damaged, others)...)
	r.expectWritesRefused(observationDuration, damaged[0], others[0])
	r.startNodes(intact[0])
	r.waitForRecovery(slices.Concat(others, damaged)...)
	r.startNodes(intact[1:]...)
}

func emptyWriteHolder(r *run) {
	holders, others := r.commitOnBareMajority()
	r.emptyData(holders[2])
	r.expectWaitForIntactHolder(r.shuffleNodes(holders[:2]), holders[2:], others)
}

func replaceWriteHolder(r *run) {
	holders, others := r.commitOnBareMajority()
	r.emptyData(holders[2])
	r.rollBackData(holders[2])
	r.expectWaitForIntactHolder(r.shuffleNodes(holders[:2]), holders[2:], others)
}

func rollBackTwoWriteHolders(r *run) {
	holders, others := r.commitOnBareMajority()
	r.rollBackData(holders[1])
	r.rollBackData(holders[2])
	r.expectWaitForIntactHolder(holders[:1], holders[1:], others)
}

func emptyTwoWriteHolders(r *run) {
	holders, others := r.commitOnBareMajority()
	r.emptyData(holders[1])
	r.emptyData(holders[2])
	r.expectWaitForIntactHolder(holders[:1], holders[1:], others)
}

// rebuildHost gives the stopped n its original bundle and no data, and returns where its files went.
func (r *run) rebuildHost(n *node) (savedPath string) {
	r.logEvent("rebuild %s from its bundle", n)
	savedPath = n.directory + "-saved"
	r.requireNoError(os.Rename(n.directory, savedPath))
	r.copyBundle(n)
	return savedPath
}

func rebuildTwoWriteHolders(r *run) {
	holders, others := r.commitOnBareMajority()
	r.rebuildHost(holders[1])
	r.rebuildHost(holders[2])
	r.expectWaitForIntactHolder(holders[:1], holders[1:], others)
}

// rebuildMajority requires that rebuilt voters form no cluster, alone or with the intact
// ones, and that the cluster resumes once they have their old disks again.
func rebuildMajority(r *run) {
	holders, others := r.commitOnBareMajority()
	var savedPaths []string
	for _, n := range holders {
		savedPaths = append(savedPaths, r.rebuildHost(n))
	}
	r.startNodes(slices.Concat(holders, r.replicas)...)
	r.expectWritesRefused(observationDuration, holders[0], r.replicas[0])
	r.startNodes(excludeNodes(others, r.replicas...)...)
	r.expectWritesRefused(observationDuration, holders[0], others[0])
	r.killNodes(holders...)
	for i, n := range holders {
		r.requireNoError(errors.Join(os.RemoveAll(n.directory), os.Rename(savedPaths[i], n.directory)))
	}
	r.startNodes(holders...)
}

// rollBackMachine leaves one other holder reachable, without which the rollback is undetectable.
func rollBackMachine(r *run) {
	holders, others := r.commitOnBareMajority()
	r.logEvent("roll back the data directory and witness of %s", holders[2])
	r.requireNoError(copyDirectory(r.getOldCopyPath(holders[2]), holders[2].directory))
	r.startNodes(holders[1])
	r.waitUntil(recoveryTimeout, holders[1].Name+
		" is reachable", func() bool { return r.getStatus(holders[1]).AppliedIndex > 0 })
	r.startNodes(append(others, holders[2])...)
	r.waitForRecovery(excludeNodes(r.listNodes(), holders[0])...)
	r.startNodes(holders[0])
}

// rollBackAcrossMemberChanges gives a voter the image of a time at which it was the only one.
func rollBackAcrossMemberChanges(r *run) {
	defer r.startFleetChecks()()
	voters := r.listVotersFromLeader()
	first, others := voters[0], voters[1:]
	r.markDisturbed(r.listNodes()...)
	for _, n := range others {
		r.runEpilog("member", "remove", n.Name)
		r.killNodes(n)
		r.requireNoError(os.RemoveAll(n.directory))
	}
	r.killNodes(first)
	r.requireNoError(copyDirectory(first.directory, r.getOldCopyPath(first)))
	r.startNodes(first)
	r.waitForCommit(first)
	for _, n := range others {
		r.runEpilog("member", "add", n.Name, "--address", n.Peer, "--dir", r.getDeploymentDirectory())
		r.copyBundle(n)
		r.startNodes(n)
	}
	r.waitForFullMembership()
	r.waitForRecovery(r.listNodes()...)
	r.runLoad(observationDuration)

	r.killNodes(first)
	r.waitForCommit(others[0])
	r.logEvent("roll back the data directory and witness of %s", first)
	r.requireNoError(copyDirectory(r.getOldCopyPath(first), first.directory))
	r.startNodes(first)
	r.runLoad(observationDuration)
}

// expectProgressWithout requires the other nodes to commit and stay fresh while the disk of n is faulty.
func (r *run) expectProgressWithout(n *node) {
	r.waitForLeader()
	r.waitForCommit(excludeNodes(r.replicas, n)[0])
	r.runLoad(observationDuration)
}

func stallDisks(r *run) {
	for _, n := range append(r.listVotersFromLeader()[:2], r.replicas[0]) {
		func() {
			defer r.stallDisk(n)()
			r.expectProgressWithout(n)
		}()
		r.waitForRecovery(n)
	}
}

func failDisks(r *run) {
	for _, n := range append(r.listVotersFromLeader()[:2], r.replicas[0]) {
		r.beginFault("I/O errors on the disk of", n)
		r.requireNoError(n.volume.sendRequest(shutdownRequest, noLogFlush))
		r.expectProgressWithout(n)
		powerLoss.interruptMinority(r, 0, n)
	}
}

func fillDisks(r *run) {
	for _, restarts := range []bool{false, true} {
		for _, n := range []*node{r.waitForLeader(), r.replicas[0]} {
			r.runWithFullDisk(n, restarts)
			r.waitForRecovery(n)
			r.waitForFullMembership()
		}
	}
}

// keepDisksFull requires nodes to recover by freeing their own space, most of which is log of overwritten values.
func keepDisksFull(r *run) {
	r.setImpaired(true)
	r.overflowRaftLog(r.replicas[0])
	r.setImpaired(false)
	for _, n := range []*node{r.replicas[1], r.waitForLeader()} {
		r.requireNoError(r.createFiller(n).Close())
		// The node uses up its preallocated space. A leader that frees space at once may keep leading.
		r.expectSteadyWrites(func() { r.runLoad(gossipWindowDuration) })
		r.waitForRecovery(n)
		r.waitForFullMembership()
		r.runLoad(observationDuration)
		crash.interruptMinority(r, time.Second, n)
	}
}

// runWithFullDisk lets a node that starts on a full disk exit with an error, but not one that was running.
func (r *run) runWithFullDisk(n *node, restarts bool) {
	release := sync.OnceFunc(r.fillDisk(n))
	defer release()
	r.expectProgressWithout(n)
	if !restarts {
		return
	}
	r.killNodes(n)
	r.startNodes(n)
	select {
	case <-n.Exited():
		if n.DescribeExit() != "exit status 1" {
			r.reportFailure("%s ended with %q on a full disk, expected an error message:\n%s", n, n.DescribeExit(),
				n.ReadLogTail())
		}
		release()
		r.startNodes(n)
	case <-time.After(observationDuration):
	}
}

// newCorruption returns a scenario that damages the files that match pattern on
// the leader and on a replica: one bit while stopped, then many while running.
func newCorruption(pattern string) func(*run) {
	const manyBits = 64
	return func(r *run) {
		for _, n := range []*node{r.waitForLeader(), r.replicas[0]} {
			r.waitUntil(recoveryTimeout, n.Name+
				" has a checkpoint", func() bool { return r.getStatus(n).Counters.CheckpointsWritten > 0 })
			r.killNodes(n)
			stoppedCount := r.corruptFiles(n, pattern, 1)
			r.startNodes(n)
			r.expectRepair(n)
			if runningCount := r.corruptFiles(n, pattern, manyBits); stoppedCount == 0 || runningCount == 0 {
				r.abortRun("no file of %s matches %s", n, pattern)
			}
			r.expectRepair(n)
			// A restart reads the files that the running node had no reason to read.
			crash.interruptMinority(r, 0, n)
			r.expectRepair(n)
		}
	}
}

// damageCatalogs requires the stores to continue from their manifests when no intact catalog remains. Then the
// manifests of the leader and a replica are missing for one short run, and again until peers have replaced them.
func damageCatalogs(r *run) {
	r.setImpaired(true)
	r.overflowRaftLog(r.replicas[0]) // Otherwise it could rebuild the stores.
	r.killNodes(r.listNodes()...)
	r.setImpaired(false)
	for _, n := range r.listNodes() {
		if r.corruptFiles(n, "catalog", 1) == 0 {
			r.abortRun("%s has no catalog", n)
		}
	}
	r.startNodes(r.listNodes()...)
	r.waitForRecovery(r.listNodes()...)
	crash.interruptAll(r)

	for _, runDuration := range []time.Duration{time.Second / 2, observationDuration} {
		nodes := []*node{r.waitForLeader(), r.replicas[0]}
		r.killNodes(nodes...)
		var paths []string
		for _, n := range nodes {
			matches, _ := filepath.Glob(filepath.Join(n.DataDirectory, "store", "generation-*", "manifests", "*"))
			paths = append(paths, matches...)
		}
		r.logEvent("move away %d manifests of %v", len(paths), nodes)
		savedDirectory := filepath.Join(r.Directory, "manifests")
		r.requireNoError(os.MkdirAll(savedDirectory, 0o700))
		for _, path := range paths {
			r.requireNoError(os.Rename(path, filepath.Join(savedDirectory, filepath.Base(path))))
		}
		r.startNodes(nodes...)
		r.runLoad(runDuration)
		r.killNodes(nodes...)
		for _, path := range paths {
			// The directory is gone if a snapshot has replaced its generation.
			if err := copyFile(filepath.Join(savedDirectory, filepath.Base(path)), path); !os.IsNotExist(err) {
				r.requireNoError(err)
			}
		}
		r.startNodes(nodes...)
		for _, n := range nodes {
			r.expectRepair(n)
		}
	}
}

// waitUntilEveryKeyIsServed reads every key at n, so that the checker sees any damage that it serves.
func (r *run) waitUntilEveryKeyIsServed(n *node) {
	r.waitUntil(recoveryTimeout, n.Name+" serves every key", func() bool {
		return !slices.ContainsFunc(r.workload.ListStoredPrefixes(n.Name), func(prefix string) bool {
			return r.workload.Read(n.getEndpoint(), checker.Query{Prefix: prefix}).ErrorCode != ""
		})
	})
}

func (r *run) expectRepair(n *node) {
	r.waitUntilEveryKeyIsServed(n)
	r.runLoad(2 * shortRetention) // The next checkpoint reads the old one.
	r.waitForRecovery(n)
	r.waitForFullMembership()
}
