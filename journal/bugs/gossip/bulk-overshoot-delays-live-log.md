# A download on a slow link sometimes delayed the live log by over 50 ms

**Found by** CI. `TestBulkFillsLinkWithoutQueueing` failed once at 5 Mbit/s, with a p99 delay of 51.6 ms.

**Cause.** On a slow link the rate grew by 5% in each interval until the first sign of a queue, which lost acknowledgements delay. The order of goroutines decides which packets the test loses.
Over 240 runs, the median p99 was 34 ms and the highest 47, both at this commit and at the third release.

**Wrong guess.** Probes have a minimum size, which is long on such a link. Shorter ones left the median at 34 ms.

**Fix.** The rate grows by at most 4%. The median is then 31 ms, and the highest of 414 runs 42. The lowest throughput of the test's other links changed by at most 2 points. The test is unchanged.
