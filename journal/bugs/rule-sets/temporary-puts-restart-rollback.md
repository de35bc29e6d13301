# Small puts restarted the rollback of an expiring feed until it locked the prefix

**Found by** an independent tester (a model).

**How it showed.** During a rollback of 80,000 expiring entries, automation put one of them each second with a `ttl` and its own value. The rollback took 57 s, and 115 of 1,113 puts of unrelated keys timed out.

**Cause.** A rollback keeps another writer's expiring key whatever its value, but `isMadeObsoleteBy` deferred a put only if the values were equal. So every round restarted, and the last kept the lock.

**Fix.** After its first restart, a rollback without `--prune` defers every put with an expiry on a key that it restores with one.

**Cost.** The rollback is still staged twice. Those puts wait for the second staging, and [can time out](puts-of-restored-keys-time-out.md).

**Test.** `TestTemporaryPutsRestartARollbackOnceWithoutItsLock`.
