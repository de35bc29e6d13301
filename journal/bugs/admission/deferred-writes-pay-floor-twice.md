# Writes that waited for a lock paid the floor twice

**Found by** an independent tester (a model). Beside one transaction of 7 MB and a site at 6.8 Mbit/s, 6 to 15 versioned batches of the rated load failed with `overloaded`, in four of five runs.
Commit 5f07869 probably made that more frequent.

**Cause.** `resumeDeferred` charged the floor again for a write that admission had charged. Released writes get half of the burst and new ones all of it, so the released ones starved.

**Fix.** The floor is charged in one place, when a write has passed the locks. In three runs of the tester's script every batch then committed, within 0.32 s.

**What failed.** Charging only at admission passed too, but no longer paced the release after a long lock. A separate bucket for released writes was not built: with the new ones, it would admit twice the floor.

**Test.** `TestVersionedBatchesDoNotStarveAfterARuleSet` failed before, with a batch that took 5.1 s.
