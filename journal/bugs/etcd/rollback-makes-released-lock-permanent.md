# A rollback brought back a released lock as a permanent key

**Found by** an independent tester (a model).

**How it showed.** A session held a lock at the target and released it. The rollback restored the key without its lease, so every later locker waited.

**Cause.** A value of a living lease returned whoever had deleted it.

**Fix.** An absent key returns only if the undo records of a kept applied version show that this version removed it. A notice names the others.

**Cost.** Leased keys that an operator deletes with a plain write no longer return, because no record tells that from a release. One scan of the undo records, if the target has such a key. A lock that an `apply` removed still returns, and is named.

**Test.** `TestRollbackRestoresALeasedKeyOnlyIfAVersionRemovedIt`. `TestRollbackLeavesLeasedKeysToTheirHolders` expected the deleted key back, and now expects it absent and named.

**Wrong guesses and rejected options.** Restoring the lease too would block other lockers until a session ends that does not know that it holds the lock.
