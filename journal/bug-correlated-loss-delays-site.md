# Heavy loss in bursts can delay a site beside a large log (open)

**Found by** an independent tester (a model), as a regression since the third release. With 20% loss in intervals of 10 ms and 2 MB of log a second, four of six runs passed 3 s, and one reached 15 s.

**Cause.** One interval takes most of a block, so the site suspends push although its link is not full. Samples of such loss vary widely. Each low one cut the estimate, and the next then passed for overflow and lowered the pace.

**Partial fix.** A low sample now lowers the estimate by a quarter of the difference, or by half after a calibration. The table has twelve simulated runs with 25% loss.

| Build | Runs past 3 s | Worst |
|---|---|---|
| Before | 10 | 15.6 s |
| With [the stricter calibration](bug-overflow-raises-pace.md), as are the rest | 10 | 13.1 s |
| Three times the tolerance for a sample (not kept) | 11 | 10.6 s |
| The slower estimate | 6 | 4.6 s |
| Both (not kept) | 5 | 4.6 s |

On real processes, one run with 20% loss then peaked at 1.6 s. Two of the six earlier runs had also stayed under 3 s.

**What remains.** The needless suspension: without a queue, this loss looks like that of a full link with a short one. Both copies of a pull are also lost together.

**Tests.** `TestNoisyLossSamplesDoNotKeepSiteBehind` guards the estimate. `TestSiteStaysFreshWithHeavyCorrelatedLoss` is expected to fail.
