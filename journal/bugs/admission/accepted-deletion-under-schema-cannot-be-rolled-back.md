# The leader accepted a deletion under a schema, and refused its rollback

**Found by** an independent tester (a model). It was a regression of [reserving validators](schema-checks-exceed-their-reservation.md).

**How it showed.** At a leader of 256 MiB, `del --prefix` of 30,000 keys committed, and `rollback` got `too_large`.

**Cause.** The prediction of a rollback counted the validator only if the change had reserved one. A deletion checks no value, but its rollback does.

**Fix.** It counts the validator of the rules as soon as the rollback has a value to restore.

**Cost.** Such a deletion is refused, and has to be made in parts.

**Test.** `TestDeletionCountsTheValidatorOfItsRollback`.
