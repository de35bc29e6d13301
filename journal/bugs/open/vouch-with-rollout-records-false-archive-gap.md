# A vouch during a rollout records a false gap

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac.

- Effect: false alarm, and an index that `restore plan` refuses.
- Steps: three idle voters, an archiver and an active rollout. Two voters lose their disks, and the leader survives with an uncommitted heartbeat in its Raft log. Vouch. No write is lost.
- Expected: a `start` object, and the abort at the history's first index F, as `TestVouchAbortsRolloutsAndKeepsOverrides` asserts (that test has no pending block). Got: `the archive has a gap, because no node has the blocks`, and the alert for 24 hours. `rollout status` shows the abort at F and `audit` at F+1. `restore plan --archive --at F` is refused, and advises the old history's last index, in which the rollout is active.
- 40c47cac: exit 0. The control (no rollout) passes. Repeated 2 of 2.
- Cause: `ReindexPending` moves the head to F even if the pending blocks modify nothing. store/branch.go `reviseOverlays` then applies a modifying transaction, which gets F+1, while `AbortAtRestore` writes F into the record. archive/coverage.go `isGap` takes a first state beyond F for lost changes.
- Untried fix: if no pending transaction has taken an index of the new history, seal the abort after F-1. Otherwise pass its real index to `AbortAtRestore` and `DescribeRestoreAborts`.

**Test.** The reproducer `vouch-with-rollout-records-false-archive-gap`, which is expected to fail.
