# `keep_permanent` judged a put by later operations

**Found by** an independent tester (a model), as a lead that a test confirmed.

**How it showed.** An expiring put of a permanent key, followed by its delete, reached watchers, and `skipped_permanent` was wrong. The final state was right.

**Cause.** The leader applied all other operations first, and the test compared only the final state.

**Fix.** The leader follows the operations in order.

**Test.** `TestKeepPermanentJudgesEachPutAfterThePrecedingOps`, which now compares the operations.
