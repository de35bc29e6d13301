# A large rollback restored a key that had just expired

**Found by** the record check of an independent tester (a model), in three of seven runs.

**How it shows.** A rollback of several thousand keys put back a temporary block whose deadline had passed 0.1 to 0.4 s earlier. Expiry deleted it again within 7 ms.

**Cause.** The leader omits expired keys when it evaluates the rollback, and then stages its operations over several blocks. A staged put cannot be withdrawn.
A small rollback that waited for another transaction's lock had the same fault.

**Fix.** The commit deletes each restored key whose deadline has passed at its block's time, so no index holds it. Beyond 1,000 keys the deletes are staged first, and beyond 4,000 the job releases its lock for that, [at most once](rollback-livelocks-when-restored-keys-expire.md).

**Rejected.** Evaluating again with a later time: that restarts the staging, and never ends while deadlines keep passing.

**Cost.** A watch of operations receives the put and the delete in one commit, and the printed counts include the key. The leader holds 32 bytes for each restored key that expires.

**Unchanged.** An entry that an `apply` or `import` names is still compared with the time at which the leader received the request.

**Tests.** `TestRollbackOmitsAKeyThatExpiresDuringItsStaging` and `TestRollbackOmitsAKeyThatExpiresBeforeItIsSequenced`.
