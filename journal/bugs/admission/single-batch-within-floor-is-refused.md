# A single batch within the floor was refused while one site lagged

**Found by** an independent tester (a model), in [the fix that paces such a batch](short-transaction-delays-site.md).

**How it showed.** Beside 2,700 small changes a second, a transaction of 1,500 keys got `overloaded` after 7 s, although both together were within the floor.

**Cause.** A batch that was behind its schedule got a sixth of what the small writes left, however far behind it was. The test had only batches that fit into one second with those writes.

**Fix.** It gets all of the unused floor while it is behind. The schedule alone bounds it. The tester's batch commits in 5.9 s.

**Test.** Two more cases of `TestSingleBatchWithinTheFloorMeetsItsTimeoutWhileASiteLags`.
