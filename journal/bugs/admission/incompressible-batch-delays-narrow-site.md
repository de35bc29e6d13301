# One incompressible batch left a narrow site over 3 s behind

**Found by** an independent tester (a model). It is a regression of [an earlier fix](short-transaction-delays-site.md), which c5e0326f removed. That commit also gave the test a link eight times as wide.

**How it showed.** After 2.2 MB of random values in a rule set, a site with the documented link for JSON was 3.4 to 3.7 s behind. In the model it was 5.9 s, and 25 to 58 s for a writer that kept sending one batch after another for 8 s.

**Cause.** A batch within a second of the guaranteed rate ignored the window.

**Fix.** Batches wait for the window once they compress to over 1 MiB together, for as long as their default timeout allows. [The decision](../../admission-incompressible.md) has the other exceptions, and the options.

**Cost.** Beside such a site, the batch takes as long as its link needs. A writer that waits for each reply gets that link's rate instead of the guaranteed one.

**Tests.** `TestSingleIncompressibleBatchLeavesTheSiteFresh` is as it was at 2d8a7d4, and `TestSeriesOfIncompressibleBatchesLeavesTheSiteFresh` has its narrow link and its 3 s again. Both failed, as did
`TestIncompressibleBatchesOfWaitingWritersLeaveTheSiteFresh`. The case of the wide link is now `TestIncompressibleBatchHardlyDelaysASiteWithTheLinkForIt`.
