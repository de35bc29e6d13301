# A reload ended Redis scans

**Found by** an independent tester (a model).

**How it showed.** After a reload, the next page of `SCAN`, `SSCAN` or `HSCAN` got `compacted`.

**Cause.** The cursors belong to the listener, and a handover passed only the state of each connection.

**Fix.** A listener has a state of its own in the handover, which holds the cursors. 40c47cac neither writes nor reads it.

**Test.** `TestStatefulOperationsHaveTheSameResultsAcrossAReload` failed without the fix.
