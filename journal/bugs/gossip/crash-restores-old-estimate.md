# A crash after a catch-up brought back the old estimate of staleness

**Found by** an independent tester (a model), as a remaining regression of [the proofs of staleness](../consensus/unsigned-confirmations.md).

**How it showed.** A site with `serve-stale-on-start` caught up from a cut-off site, and was killed 3 s later. It then refused reads with a staleness of 58 s, for a state that was 16 s old.

**Cause.** At a start, the saved time was paired with the store's position instead of the saved one. So the later blocks did not count as newer.
And the record was saved only every 10 s, however much a catch-up had gained.

**Failed attempt (ccaa8d8b, undone).** With the saved position, the last block's time replaced the saved one. Another tester (a model) started the voters with clocks 25 s ahead, and corrected them.
A site that crashed and restarted cut off then saw its estimate fall from 25 s to 1 s, and served past its `max-staleness`. That is worse than a refusal, and follows nearly every crash while the cluster's time is ahead.

By reading, a catch-up from cut-off sites lowers the estimate in the same way while the cluster's time is ahead. Such a site has no other evidence of its new state's age. The guarantees name that effect of wrong clocks on a majority.

**Fix.** A start still trusts only the record. The running node compares it with its confirmation time every 250 ms, and saves it as soon as it is 10 s behind.
So a restart never gets a lower estimate than the running node had. A crash within that 250 ms and the save still keeps the old estimate, which errs toward a refusal.

**Tests.** `TestFutureBlockTimeDoesNotLowerASavedEstimate` failed with the attempt. `TestEstimateSurvivesACrashAfterACatchUp` used to start from an old record and a newer block, and expect the block's age.
Voters with fast clocks leave the same files, so no safe start could pass it. It now runs the catch-up, and starts from the record as it is a second later.
