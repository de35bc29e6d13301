# Writes that wait for a lock pay the floor twice

**Open. Found by** an independent tester (a model).

**How it shows.** Beside one transaction of 7 MB and a site at 6.8 Mbit/s, 6 to 15 versioned batches of the rated load failed with `overloaded`, in four of five runs. Commit 5f07869 probably made that more frequent.

**Cause.** `resumeDeferred` charges the floor again for a write that admission has charged. Released writes get half of the burst and new ones all of it, so the released ones starve.

**Tried.** A build without that charge passed three of three runs, but no longer paces the release after a long lock. There was no time for a separate bucket that would.

**Test.** `TestVersionedBatchesDoNotStarveAfterARuleSet` is expected to fail.
