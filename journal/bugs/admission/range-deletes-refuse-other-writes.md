# Staged range deletes made the leader refuse other tokens' puts

**Found by** an independent tester (a model). Beside one transaction of 300,000 range deletes, a fifth of another token's ten puts a second got `overloaded`.

**Cause.** A fragment was sized by bytes and charged by keys. A range delete counts as 20 keys, so one fragment took 0.7 s of `max-keys-per-second`, which allows a burst of 0.5 s.

**Fix.** A fragment also ends at 50 ms of that limit. A round of expiry had the same fault under a low limit, and has the same bound. It costs nothing.

**Test.** `TestStagedRangeDeletesCauseNoRefusal` failed at 9de40e7.
