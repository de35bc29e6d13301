# After a restore, a session that kept one lock did not notice the loss of another

**Found by** an independent tester (a model).

**How it showed.** One lease held two locks, and the backup had only the first. Its renewals succeeded after the restore.

**Cause.** Only a lease without any key was refused, since [refusing all](../etcd/surviving-lock-gets-second-holder.md) passes surviving locks on.

**Fix.** The plan lists the keys that its later states show to have been put with each lease since the backup. If the backup lacks one, the restore marks the lease, and its renewals fail.

**Cost.** A plan grows by about 25 bytes for each such key. A session that took and released another key after the backup ends too.

**What stays open, and why.** After a vouch, or without a later state, no surviving file names the lost key. Take two runs that differ only in whether the session took a second lock among the lost writes.
The recovered cluster has the same state in both, and etcd's renewal carries only the lease's ID, so it gives the same answer in both. Success hides the lost lock in one. Failure ends the surviving lock in the other, while `etcdctl lock` still runs its command.

**Test.** `TestRestoreEndsOnlyTheLeasesThatHaveLostAKey`. The reproducer now plans with `--trust-backup`, and shows the part that stays open.
