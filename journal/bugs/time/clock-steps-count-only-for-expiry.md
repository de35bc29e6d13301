# A rollback, `EXPIRE GT` and a vouch ignored clock steps

**Found by** an independent tester (a model), in the fix of [early expiry](wall-clocks-expire-keys-early.md).

**How it showed.** All voters restarted with clocks 2 h ahead, and keys with a `ttl` of an hour rightly stayed. Then a rollback deleted them, `TTL` said 0, and `EXPIRE k 2 GT` cut one to 2 s. After a vouch with such clocks, the keys expired at once.

**Cause.** The record of steps was private to the sequencer, so everything else compared the bare deadline with block time. A vouch was taken for a restore, whose gap is no step.

**Fix.** The record is in package `system`, with one function for a key's deadline. A rollback adds the steps to each deadline that it restores, because the put gets a new `mod_index`. The record of lifted blocks is kept for as long. The gap before a vouch is a step.

**Tests.** `TestRollbackAddsLaterClockStepsToADeadline`, `TestLiftIsRecordedWhileAClockStepDelaysARemovedBlock`, `TestLifetimesIncludeLaterClockSteps`, `TestOnlyARestoreFromABackupExpiresKeysByTheWallClock`.

**Cost.** `TTL` and `EXPIRE` of an expiring key decode that record. The outage before a vouch did not count toward a `ttl` until [a later fix](../restores/vouch-delays-expiry.md). An import still takes an `expires_at` as written.
