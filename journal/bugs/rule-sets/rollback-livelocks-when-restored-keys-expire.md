# A rollback never committed if many restored keys expired beside another writer

**Found by** an independent tester (a model), who tested [the fix that caused it](rollback-restores-expired-key.md).

**How it showed.** The deadline of 30,000 restored keys passed during the rollback, and another client kept putting temporary blocks, one of them on a restored key. The rollback was still running after 70 s.

**Cause.** The job released its lock to stage the deletes of those keys. A waiting write then outdated the staging. The next one put all the expired keys again, and released the lock again.

**Fix.** A job releases its lock for expiry at most once. A staging that restarts omits the keys that have expired by then, unless the commit can carry their deletes.

**Cost.** One more evaluation at such a restart, usually under the lock. If thousands more keys expire during the new staging, writes under the prefix also wait for their deletes.

**Test.** `TestRollbackOfExpiringKeysCommitsBesideAWriter`.
