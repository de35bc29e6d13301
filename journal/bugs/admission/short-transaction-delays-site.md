# A short incompressible transaction beside the rated load delayed a narrow site

**Found by** an independent tester (a model). With one unversioned transaction of 2.4 MB beside the rated load, a site at 6.8 Mbit/s was 3.3 to 8.3 s stale in four of seven runs with a queue of 15 or 500 ms.
Before commit 5f07869, two of seven runs failed.

**Causes.** A transaction within a second of the floor used the floor whatever the sites reported. And [pulls recovered badly](../gossip/responses-overflow-short-queue.md) with those queues.

**Fix.** A single such transaction of over 1 MiB is paced as a long one is. It keeps the part of the floor with which it meets its default timeout, so a load within the floor is still accepted.
A series of them gets all of the floor, as before.

| Incompressible changes, in the model of a site with a quarter to spare | Lag before | Lag now | Commit now |
|---|---|---|---|
| 3,300 beside the rated load | 2.9 s | 1.7 s | 11.4 s |
| 1,350 with versions, beside the rated load | 2.6 s | 1.7 s | 6.4 s |
| 2,000 with versions, alone | 3.9 s | 1.9 s | 3.2 s |

On real processes, 3,000 with versions committed in 5.3 s and left the site 2.0 s stale, in one run. In the three rounds of the tester's script, the site stayed within 1.9 s.

**What failed.** Granting that part of the floor from the start, and not only while the transaction is behind its schedule, gave a lag of 2.4 s in the last row.

**Cost.** Beside such a site, the tester's transaction takes 4 to 6 s instead of 3 to 4. If other writes fill the floor, the total is above it, and the transaction can time out, as in the first row.

**Tests.** `TestSingleIncompressibleBatchLeavesTheSiteFresh` failed in its four cases. `TestSingleBatchWithinTheFloorMeetsItsTimeoutWhileASiteLags` and `TestConsecutiveLargeBatchesGetTheFloorWhileASiteLags` guard the floor.
