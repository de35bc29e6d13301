# Heavy loss in bursts can delay a site beside a large log

**Closed** by [measuring the rate of the link](../../link-rate.md). The rest of this entry describes the design before that.

**Found by** an independent tester (a model), as a regression since the third release. With 20% loss in intervals of 10 ms and 2 MB of log a second, four of six runs passed 3 s, and one reached 15 s.

**Cause.** One interval takes most of a block, so the site suspends push although its link is not full. Samples of such loss vary widely. Each low one cut the estimate, and the next then passed for overflow and lowered the pace.

**Partial fix.** A low sample now lowers the estimate by a quarter of the difference, or by half after a calibration. The table has twelve simulated runs with 25% loss.

| Build | Runs past 3 s | Worst |
|---|---|---|
| Before | 10 | 15.6 s |
| With [the stricter calibration](overflow-raises-pace.md), as are the rest | 10 | 13.1 s |
| Three times the tolerance for a sample (not kept) | 11 | 10.6 s |
| The slower estimate | 6 | 4.6 s |
| Both (not kept) | 5 | 4.6 s |

On real processes, one run with 20% loss then peaked at 1.6 s. Two of the six earlier runs had also stayed under 3 s.

**Second partial fix.** The site waits 1.5 s instead of 0.3 s before it suspends push, if most blocks beyond its head have arrived and fewer than four gaps are half complete.
A link that is slightly too narrow drops a little of many blocks, and a narrower one leaves few complete.

| Build | Simulated runs past 3 s | A link narrowed to 70%, worst of ten |
|---|---|---|
| Before | 13 of 24, up to 14.2 s | 1.5 s |
| Only the share of missing blocks, at a third (not kept) | 10 of 24 | 1.5 s |
| Only that share, at half (not kept) | 0 of 24 | 2.9 s |
| Also the half-complete gaps | 0 of those 24, and 3 of 64, up to 6.9 s | 1.5 s |

On real processes with 20% loss, three runs peaked at 0.9 to 1.2 s, and two without the change at 0.4 and 1.2 s. With 28%, two runs reached 2.6 and 9.5 s, and two without it 24 s.

The narrow links in the simulator were no worse, and the burst simulations passed on 48 seeds. But the scenario `feeder-loss` failed in three of three runs with it, and passed in two of two without.
In the two that were read, a replica on a busy core did not become a leaf with two feeders within a minute. The machine was overloaded. On a later commit, with five cores to itself, the scenario passed
in two of two runs with the change and in one without. The failures came from the host: a replica becomes a leaf only if the mesh has a quarter of a core to spare, since a change of roles gains nothing otherwise.
One build timed out in the same wait on three cores that were 1% idle, and passed on eight. The timeout of `rolling-upgrade` was that wait too.

**Cost.** In 460 simulated floods of narrow links, as many runs passed 3 s as before. Behind a queue of 500 ms, the mean peak rose by up to 0.2 s.

**What remains.** A gap can still outlast 1.5 s. Pulls then carry less than the log for as long as the loss lasts: their estimate misses a response that is lost whole, and both copies of a pull are lost together.

**Tests.** `TestCorrelatedLossDoesNotPassForAFullLink` failed without the second fix. `TestNoisyLossSamplesDoNotKeepSiteBehind` and `TestOneLowSampleDoesNotReplaceTheLossEstimate` guard the estimate. `TestSiteStaysFreshWithHeavyCorrelatedLoss` is expected to fail.
