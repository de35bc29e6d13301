# A large rollback restores a key that has just expired

**Open. Found by** the record check of an independent tester (a model), in three of seven runs.

**How it shows.** A rollback of several thousand keys put back a temporary block whose deadline had passed 0.1 to 0.4 s earlier. Expiry deleted it again within 7 ms.

**Cause.** The leader omits expired keys when it evaluates the rollback, and then stages its operations over several blocks. A staged put cannot be withdrawn.

**Not yet tried.** The commit could add a delete for each staged put whose deadline has passed.

**Test.** `TestRollbackOmitsAKeyThatExpiresDuringItsStaging` is expected to fail.
