# The rated load was refused when it came in large transactions

**Found by** an independent tester (a model). With incompressible values in transactions over 96 KiB and one busy site, a fifth of the rated load was refused, and the rest took 10 s.

**Cause.** Only small writes could use the floor. Staging had 1.75 times the rated cost, and incompressible values cost 3.7. A block also held only one transaction's
fragment, so at 40 ms between blocks at most 25 transactions a second could finish.

**Fix.** Staging may also fill the log up to the floor, counted in the keys and bytes of requests. It has its own buckets, which small writes are charged to as well.
Sharing the writes' buckets was rejected: a fast staging would leave them full, and small writes would then be refused. After a fragment that ends a transaction early, the next block comes sooner.
The tester's load now commits completely, with a median latency of 46 ms.

A fixed limit that an operator sets below the floor still wins, as a token's write rate does. The manual had not said which.

**Cost.** An incompressible transaction now reaches a lagging site at up to 2.8 MB/s, which that site must carry. There can be up to twice as many blocks.

**Test.** `TestFloorIsCommittedHoweverItIsBatched` failed at 9de40e7 in each of its five cases.

**A regression,** found by an independent tester (a model): one incompressible transaction of 29 MB then ran at the floor too, and left a site with 2.3 times the rated link 7 s behind.
While a site lags, only a transaction within a second of the floor then used it. Larger ones fall to 1.2 times the rated cost. `TestAdmissionFollowsTheReportedLag` has that case.

**Later.** The fix missed [versioned prefixes](floor-refused-on-versioned-prefix.md), and it [cut the staging reserve](lagging-site-cuts-staging-reserve.md) sooner than freshness needs.
