# `--to previous` restored a bad file that had been applied twice

**Found by** an independent tester (a model).

**How it showed.** A file with a `ttl` entry was applied twice, as a cron job does. `rollback --to previous` restored the first of those applies.

**Cause.** A renewal changes deadlines, so it counted as a version of its own.

**Fix.** A version stores a digest of its request's keys, values and times to live, for the puts that have one. It is a repeat, which `previous` skips, if it changes only those keys, the preceding applied version has the same digest, and no edit of the rule set lies between them.

**Rejected.** Comparing with the stored keys: they lack their `ttl`, and may have expired. Not counting renewals among the 20 kept versions: every unchanged feed would hold up to 200 copies, or 1 GiB, on every node. So after 20 renewals `previous` exits with code 3.

**Cost.** The leader hashes each entry with a `ttl`. A version that the third release wrote has no digest, so the first renewal after the upgrade counts as a version.

**Tests.** `TestPreviousVersionSkipsRenewals`. The model of `TestConcurrentCommandsMatchASerialOrder` has the new rule.

**After a rollback.** A second tester (a model) let the job renew the file that a rollback had restored, and `previous` restored the same keys again. A rollback now takes the digest of the version in effect at its target.
The reference model had copied that gap, and now follows the manual.

**A bug in that fix.** A third tester (a model) rolled back to the index of a manual fix of an expiring key. The rollback took the digest although the fix had replaced one of its entries, so the feed's next `apply`
counted as a renewal, and `previous` skipped the fix. The digest is now dropped if an edit up to the target replaced one of the version's expiring keys, and an `apply` that changes a permanent key is never a renewal
(`TestApplyThatUndoesARestoredEditIsNoRenewal`). The reference model had the same error.
