# A short incompressible transaction beside the rated load delays a narrow site

**Open. Found by** an independent tester (a model).

**How it shows.** With one unversioned transaction of 2.4 MB beside the rated load, a site at 6.8 Mbit/s was 3.3 to 8.3 s stale in four of seven runs with a queue of 15 or 500 ms. Queues of 50 and 200 ms passed.
Before commit 5f07869, two of seven runs failed.

**Probable cause.** Such a transaction gets the reserve and the rest of the floor, and pulls recover badly with those queues. There was no time to trace or fix it.

**Test.** It has none of its own, because the sequencer's model of a site has no link queue. `TestVersionedIncompressibleFloorLeavesTheSiteFresh` shows the versioned case of the same known issue.
