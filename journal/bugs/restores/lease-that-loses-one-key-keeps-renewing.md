# After a restore, a session that kept one lock did not notice the loss of another

**Found by** an independent tester (a model).

**How it showed.** One lease held two locks, and the backup had only the first. Its renewals succeeded after the restore.

**Cause.** Only a lease without any key was refused, since [refusing all](../etcd/surviving-lock-gets-second-holder.md) passes surviving locks on.

**Fix.** The plan lists the keys that its later states show to have been put with each lease since the backup. If the backup lacks one, the restore marks the lease, and its renewals fail.

**Cost.** A plan grows by about 25 bytes for each such key. A session that took and released another key after the backup ends too.

A vouch, or a plan without a later state, [stays open](../open/lease-that-loses-one-key-keeps-renewing.md).

**Test.** `TestRestoreEndsOnlyTheLeasesThatHaveLostAKey`. The reproducer now plans with `--trust-backup`, and shows the part that stays open.
