# A large rollback repeated the check of a newer schema for ever

**Found by** a developer (a model), who looked for the [rollout's mistake](large-rollout-cannot-finish-after-guard-change.md) elsewhere.

**How it showed.** In the sequencer's test, a rollback of 20,000 keys had no reply while one permanent key was put twice a second.

**Cause.** A job remembered the values that had matched by their addresses, and each evaluation of a rollback has new copies. So the evaluation under the lock always exceeded its budget, and released the lock for another check.

**Fix.** It remembers them by 128 bits of a hash with random seeds.

**Cost.** Two hashes of each value that a schema judges, in each evaluation. Equal values are now checked once.

**Test.** `TestLargeRollbackMeetsANewerSchemaBesideAWriter`.
